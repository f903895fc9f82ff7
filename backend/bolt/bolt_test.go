package bolt

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/backend/grouptable"
	"github.com/afloat-raft/afloat/disk"
)

func TestContract(t *testing.T) {
	backendtest.Run(t, backendtest.Suite{Driver: Driver(), RealFiles: true})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func create(t testing.TB) *instance {
	b := must(open(backend.Options{Dir: t.TempDir(), Instance: 1, Create: true, FS: disk.OS()}))
	t.Cleanup(func() { _ = b.Close() })
	return b
}

// round replaces the last ten entries of a log with thirty of a new term.
func round(n uint64) backend.Batch {
	u := backend.Update{Group: 1, Cut: 20*n + 1, State: &backend.State{Group: 1, Term: n, Base: backend.Position{Index: 5 * n}}}
	for i := range uint64(30) {
		u.Entries = append(u.Entries, backend.Entry{Index: u.Cut + i, Term: n, Data: bytes.Repeat([]byte{byte(n)}, 300)})
	}
	return backend.Batch{Sequence: n + 1, Updates: []backend.Update{u}}
}

func export(b backend.Backend) string {
	var s strings.Builder
	return must(&s, backend.Export(&s, b)).String()
}

// image is an instance's file and its SYNCED.
type image struct{ db, synced []byte }

func (b *instance) image() image {
	return image{must(os.ReadFile(b.path)), must(os.ReadFile(filepath.Join(b.options.Dir, "SYNCED")))}
}

// exportImage opens a copy of b with other bytes in it.
func exportImage(t *testing.T, b *instance, im image) (string, error) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(b.options.Dir)),
		os.WriteFile(filepath.Join(dir, fileName), im.db, 0o600), os.WriteFile(filepath.Join(dir, "SYNCED"), im.synced, 0o600))
	copied, err := open(backend.Options{Dir: dir, Instance: 1, FS: disk.OS()})
	if err != nil {
		return "", err
	}
	defer copied.Close()
	return export(copied), nil
}

// The simulated disk cannot run bbolt, so this builds by hand what a power loss
// can leave of a commit: any of its sectors, but those of its meta page only
// after all the others. That bbolt syncs between the two is taken on trust.
func TestATornCommitLeavesTheOneBefore(t *testing.T) {
	b, random := create(t), rand.New(rand.NewPCG(1, 1))
	for n := range uint64(12) {
		before, want := b.image(), export(b)
		check(t, b.Apply(round(n)), second(b.Reclaim()))
		if !bytes.Equal(b.image().db, before.db) {
			t.Fatal("a batch reached the file before its sync")
		}
		check(t, b.Sync())
		after := b.image()
		torn := image{make([]byte, len(after.db)), before.synced}
		copy(torn.db, before.db)
		for at := 2 * pageBytes; at < len(torn.db); at += 512 {
			if random.IntN(2) == 0 {
				copy(torn.db[at:at+512], after.db[at:])
			}
		}
		if got, err := exportImage(t, b, torn); got != want {
			t.Fatalf("round %d: a torn commit changed what was synced (%v)", n, err)
		}
		if got, err := exportImage(t, b, image{after.db, before.synced}); got != export(b) {
			t.Fatalf("round %d: a whole commit was lost (%v)", n, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

// bbolt by itself would quietly go back to the commit before.
func TestADamagedMetaPageDoesNotUndoACommit(t *testing.T) {
	b := create(t)
	check(t, b.Apply(round(0)), b.Sync(), b.Apply(round(1)), b.Sync())
	im := b.image()
	im.db[(b.tx.ID()-1)%2*pageBytes+headerBytes+20] ^= 1
	if _, err := exportImage(t, b, im); !errors.Is(err, backend.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestAnOutOfDateValueIsDamage(t *testing.T) {
	b := create(t)
	check(t, b.Apply(round(0)), b.Apply(round(1)), b.Sync())
	key, old := entryKey(1, 21), &round(0).Updates[0].Entries[20]
	im := b.image()
	im.db = bytes.ReplaceAll(im.db, b.bucket.Get(key), seal(key, backend.AppendEntry(nil, old)))
	if _, err := exportImage(t, b, im); !errors.Is(err, backend.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestUnsyncedBatchesTakeBoundedMemory(t *testing.T) {
	b := create(t)
	for n := range uint64(500) {
		if check(t, b.Apply(round(n))); b.heldBytes >= maxHeldBytes {
			t.Fatalf("%d bytes are held", b.heldBytes)
		}
	}
	if got, err := exportImage(t, b, b.image()); err != nil || len(got) < maxHeldBytes/4 {
		t.Fatalf("the file has %d bytes of the log (%v)", len(got), err)
	}
}

func TestReclaimedPagesAreUsedAgain(t *testing.T) {
	b := create(t)
	for n := range uint64(60) {
		batch := round(n)
		batch.Updates[0].State.Base.Index = 20 * n
		check(t, b.Apply(batch), second(b.Reclaim()), b.Sync())
	}
	if size := b.DiskBytes(); size > 128<<10 {
		t.Fatalf("30 small entries take %d bytes", size)
	}
}

func TestASimulatedDiskIsRefused(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "absent")
	if _, err := open(backend.Options{Dir: dir, Create: true, FS: disk.NewSim(1)}); err == nil || !strings.Contains(err.Error(), "real files") {
		t.Fatalf("got %v", err)
	}
}

func TestRecordsKeepTheirBytes(t *testing.T) {
	b := create(t)
	check(t, b.Apply(backend.Batch{Sequence: 9, Updates: []backend.Update{{
		Group: 7, State: &backend.State{Group: 7, Term: 3}, Entries: []backend.Entry{{Index: 1, Term: 3, Data: []byte("hi")}},
	}}}), b.Sync())
	var got strings.Builder
	check(t, b.bucket.ForEach(func(key, value []byte) error {
		return second(fmt.Fprintln(&got, hex.EncodeToString(key), hex.EncodeToString(value)))
	}))
	const want = `01 0209cfcae4fb0b59dbcf53
020000000000000007 0700000000000000000000030000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000044e82ee
0300000000000000070000000000000001 0103000000026869bb2aa261
`
	if got.String() != want {
		t.Fatalf("the records are\n%s", &got)
	}
}

func FuzzWalk(f *testing.F) {
	b := create(f)
	check(f, b.Apply(round(0)), b.Sync(), b.Apply(round(1)), b.Sync())
	whole := b.image().db[:b.tx.Size()]
	for page := range len(whole) / pageBytes {
		for _, offset := range []int{0, 8, 10, 11, 15, 16, 23, 24, 31} {
			f.Add(page*pageBytes+offset, []byte{0x80})
		}
	}
	f.Fuzz(func(t *testing.T, offset int, mask []byte) {
		harmed := bytes.Clone(whole)
		for i, m := range mask {
			harmed[(uint(offset)+uint(i))%uint(len(harmed))] ^= m
		}
		m, err := newestMeta(bytes.NewReader(harmed), int64(len(harmed)))
		var w *walker
		if err == nil {
			w, err = newWalker(bytes.NewReader(harmed), int64(len(harmed)), m)
		}
		if err == nil {
			err = w.walk(func(key, value []byte) error {
				_, _ = decodeHead(value)
				return second(unseal(key, value))
			})
		}
		if err != nil && !errors.Is(err, backend.ErrDamaged) {
			t.Fatal(err)
		}
	})
}

// FuzzRecords loads a record whose checksum is good, after a group's state.
func FuzzRecords(f *testing.F) {
	state := backend.AppendState(nil, &backend.State{Group: 7})
	f.Add(stateKey(7), state)
	f.Add(entryKey(7, 1), []byte{})
	f.Add(headKey, []byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, key, body []byte) {
		b := &instance{groups: grouptable.NewPacked(), garbage: map[backend.GroupID]struct{}{}}
		check(t, b.loadRecord(stateKey(7), state))
		if b.loadRecord(key, body) != nil {
			return
		}
		for group, r := range b.groups.Table {
			if r.Group != group || r.Last-r.Base.Index > 1 {
				t.Fatalf("one record made %+v of group %d", r, group)
			}
		}
	})
}
