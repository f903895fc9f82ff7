package book

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat"
)

// withCycle makes a branch of a book its own child, as one wrong bit can, and calls use in a process of its own.
// bbolt then recurses until the stack overflows, which no program can recover from.
func withCycle(t *testing.T, use func(b *Book, spoil func()) error) {
	const childVariable = "BOOK_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.200s", err, out)
		}
		return
	}
	debug.SetMaxStack(8 << 20)
	b, root := filled(t), 0
	check(t, b.db.View(func(tx *bolt.Tx) error { root = int(tx.Bucket(bucketName).Root()); return nil }))
	err := use(b, func() {
		harm(t, b.path, func(f []byte) []byte {
			binary.NativeEndian.PutUint64(f[root*pageBytes+24:], uint64(root)) // the page of its first child
			return f
		})
	})
	if !errors.Is(err, afloat.ErrStateDamaged) {
		t.Fatalf("using it gave %v", err)
	}
}

func TestABookWhoseTreeHasACycleIsCalledDamaged(t *testing.T) {
	withCycle(t, func(b *Book, spoil func()) error {
		check(t, b.Close())
		spoil()
		_, _, err := Open(b.path)
		return err
	})
}

// Each copy is the file as a crash would leave it. The open snapshots keep pages that are neither in use nor free yet.
func TestTheCheckOfItsPagesPassesABookAfterEveryCommit(t *testing.T) {
	b := open(t, t.TempDir()+"/book", afloat.Stamp{})
	copied := t.TempDir() + "/copy"
	for round := range 60 {
		content, err := os.ReadFile(b.path)
		check(t, errors.Join(err, os.WriteFile(copied, content, 0o600)))
		check(t, open(t, copied, afloat.Stamp{}).Close())
		captured := b.Snapshot(afloat.Point{})
		var batch []*afloat.Command
		for n := range 1 + round*round%200 {
			batch = append(batch, &afloat.Command{Level: 1, Data: transfer(fmt.Sprint(n, "-", round), 1)})
		}
		check(t, errors.Join(b.Apply(batch), b.Apply(batch[:1]), captured(io.Discard)))
	}
}
