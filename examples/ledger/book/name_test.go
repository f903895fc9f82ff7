package book

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestABookThatWasPutInThePlaceOfAnOpenOneIsKept(t *testing.T) {
	for _, removed := range []bool{false, true} {
		saved, kind := filled(t), Kind(t.TempDir())
		want := accounts(t, saved)
		sm, _, err := kind.Open(1)
		check(t, err)
		b := sm.(*Book)
		var empty bytes.Buffer
		check(t, errors.Join(b.Snapshot(afloat.Point{})(&empty), saved.Close(), os.Rename(saved.path, b.path)))

		if _, err := b.Sync(afloat.Point{}); err == nil || errors.Is(err, afloat.ErrStateDamaged) {
			t.Errorf("a sync of the file without a name gave %v", err)
		}
		if err := b.Restore(afloat.Point{}, &empty); err == nil || errors.Is(err, afloat.ErrStateDamaged) {
			t.Errorf("a restore over the saved book gave %v", err)
		}
		kind.Close(b, removed)
		if got := accounts(t, open(t, b.path, afloat.Stamp{})); !bytes.Equal(got, want) {
			t.Errorf("the saved book had %s, and now has %s", want, got)
		}
	}
}
