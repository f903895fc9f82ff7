package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/store/record"
)

func TestAStoreKeepsTheExtensionsOfALaterBuildUnlessOneIsRequired(t *testing.T) {
	c, later := newChronicle(t, 1, flat.Driver()), []record.Extension{{Tag: "later", Value: "\x00\x01"}}
	c.must(c.amend(func(r *record.Record) error { r.Extensions = later; return nil }))
	for range 2 { // Each start writes the record again.
		c.stopCleanly()
		c.open()
	}
	if got := c.current().Extensions; !slices.Equal(got, later) {
		t.Fatalf("the record has the extensions %v", got)
	}
	c.must(c.amend(func(r *record.Record) error {
		r.Extensions = []record.Extension{{Tag: "vital", Required: true}}
		return nil
	}))
	c.stopCleanly()
	if _, err := Open(c.options); !errors.Is(err, ErrFloor) {
		t.Fatalf("the start has ended with %v", err)
	}
}
