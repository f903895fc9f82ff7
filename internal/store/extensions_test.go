package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend/flat"
)

func TestAStoreKeepsTheExtensionsOfALaterBuildUnlessOneIsRequired(t *testing.T) {
	c, later := newChronicle(t, 1, flat.Driver()), []extension{{tag: "later", value: "\x00\x01"}}
	c.must(c.amend(func(r *record) error { r.extensions = later; return nil }))
	for range 2 { // Each start writes the record again.
		c.stopCleanly()
		c.open()
	}
	if got := c.current().extensions; !slices.Equal(got, later) {
		t.Fatalf("the record has the extensions %v", got)
	}
	c.must(c.amend(func(r *record) error { r.extensions = []extension{{tag: "vital", required: true}}; return nil }))
	c.stopCleanly()
	if _, err := Open(c.options); !errors.Is(err, ErrFloor) {
		t.Fatalf("the start has ended with %v", err)
	}
}
