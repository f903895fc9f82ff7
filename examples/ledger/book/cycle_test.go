//go:build known_failures

package book

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"runtime/debug"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat"
)

// One wrong bit can make a branch its own child. bbolt then recurses until the stack overflows, which no program can recover from.
func TestABookWhoseTreeHasACycleIsCalledDamaged(t *testing.T) {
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
	check(t, b.Close())
	harm(t, b.path, func(f []byte) []byte {
		binary.NativeEndian.PutUint64(f[root*os.Getpagesize()+24:], uint64(root)) // the page of its first child
		return f
	})
	if _, _, err := Open(b.path); !errors.Is(err, afloat.ErrStateDamaged) {
		t.Fatalf("opening it gave %v", err)
	}
}
