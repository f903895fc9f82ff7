package bolt

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/grouptable"
)

// rereadAll goes on in small steps until it is done, and returns how much it has read.
func rereadAll(next func(int) (int, bool, error)) (total int, err error) {
	for done := false; !done && err == nil; {
		var n int
		n, done, err = next(pageBytes)
		total += n
	}
	return total, err
}

func TestRereadGoesOnWithOnlyThePagesThatWereWrittenSince(t *testing.T) {
	b := create(t)
	next := b.Reread()
	for n := range uint64(200) {
		check(t, b.Apply(round(n)), b.Sync(), second(b.Reclaim()), b.Sync())
		check(t, b.Apply(backend.Batch{Updates: []backend.Update{{Group: 2, State: &backend.State{Group: 2, Term: n}}}})) // and not synced
		if read := must(rereadAll(next)); read < 30*300 || read > 30*300+6*pageBytes {
			t.Fatalf("round %d: %d bytes were read", n, read)
		}
	}
}

// Each byte is one that the last commit has written, after the rest was read.
func TestRereadFindsAllThatWouldKeepTheFileFromOpening(t *testing.T) {
	b := create(t)
	for n := range uint64(4) {
		check(t, b.Apply(round(n)), b.Sync())
	}
	next, before := b.Reread(), b.image().db
	check(t, second(rereadAll(next)), b.Apply(round(4)), b.Sync())
	whole, known := b.image(), b.sound
	f := must(os.OpenFile(b.path, os.O_WRONLY, 0))
	defer f.Close()
	refused := 0
	for at := range int(b.tx.Size()) {
		page := at - at%pageBytes
		if at%pageBytes > 300 || at%5 != 0 || page < len(before) && string(before[page:][:pageBytes]) == string(whole.db[page:][:pageBytes]) {
			continue
		}
		b.sound = maps.Clone(known)
		check(t, second(f.WriteAt([]byte{whole.db[at] ^ 4}, int64(at))))
		_, found := rereadAll(next)
		copied := &instance{options: b.options, path: b.path, groups: grouptable.NewPacked(), garbage: map[backend.GroupID]struct{}{}}
		if err := copied.withFile(copied.load); err != nil {
			if refused++; !errors.Is(found, backend.ErrDamaged) {
				t.Errorf("byte %d: a start finds %q, and Reread %v", at, err, found)
			}
		}
		check(t, second(f.WriteAt(whole.db[at:][:1], int64(at))))
	}
	if refused == 0 {
		t.Fatal("nothing was harmed")
	}
	check(t, second(rereadAll(next)), os.WriteFile(filepath.Join(b.options.Dir, "INSTANCE"), []byte("rot"), 0o600))
	if _, err := rereadAll(next); !errors.Is(err, backend.ErrDamaged) {
		t.Fatalf("with INSTANCE damaged: %v", err)
	}
}
