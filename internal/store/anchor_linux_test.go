package store

import (
	"os"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/store/record"
)

func TestNoBackendIsOnTheFileSystemOfTheAnchor(t *testing.T) {
	r := newRig(t, 1)
	other, err := os.MkdirTemp("/dev/shm", "anchor")
	r.must(err)
	t.Cleanup(func() { r.must(os.RemoveAll(other)) })
	wantRefusal := func(what string, err error) {
		if err == nil || !strings.Contains(err.Error(), "one restore would put both back") {
			t.Fatalf("%s ended with %v", what, err)
		}
	}
	r.options.FS, r.options.Dir, r.options.AnchorDir = nil, t.TempDir(), other
	r.open()
	wantRefusal("the migration", r.Migrate("twin", other))

	r.must(r.amend(func(next *record.Record) error { // as by a migration from before the store had its anchor
		next.Mirror = record.Place{Backend: "twin", Instance: 1, Parent: other}
		return nil
	}))
	r.stopCleanly()
	_, err = Open(r.options)
	wantRefusal("the start", err)
}
