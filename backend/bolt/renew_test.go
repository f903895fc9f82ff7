package bolt

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// flipLastByte harms the checksum of a key's value, wherever the file has it.
func flipLastByte(t *testing.T, b *instance, key []byte) {
	record := slices.Concat(key, b.bucket.Get(key))
	harmed := bytes.Clone(record)
	harmed[len(harmed)-1] ^= 1
	harm(t, b, record, harmed)
}

func renew(t *testing.T, b *instance) {
	for {
		_, done, err := b.Renew()
		if check(t, err); done {
			return
		}
	}
}

func TestRenewMendsAStateAndTheInstanceFile(t *testing.T) {
	b := create(t)
	check(t, b.Apply(round(0)), b.Sync())
	want := export(b)
	flipLastByte(t, b, stateKey(1))
	check(t, os.WriteFile(filepath.Join(b.options.Dir, "INSTANCE"), []byte("rot"), 0o600))
	renew(t, b)
	if got, err := exportImage(t, b, b.image()); got != want {
		t.Fatal(err)
	}
}

// The device may lose any page while the mapped file still shows it. So no entry may be left on a page that was not written again.
func TestRenewMovesEveryEntryToAFreshPage(t *testing.T) {
	b := create(t)
	u := backend.Update{Group: 1, State: &backend.State{Group: 1}}
	for i := range uint64(3000) { // several steps' worth
		u.Entries = append(u.Entries, backend.Entry{Index: i + 1, Data: bytes.Repeat([]byte{byte(i)}, 3000)})
	}
	check(t, b.Apply(backend.Batch{Updates: []backend.Update{u}}), b.Sync())
	want, before := export(b), b.db.Stats().TxStats
	renew(t, b)
	after := b.db.Stats().TxStats
	if written := after.GetPageAlloc() - before.GetPageAlloc(); written < 3000*3000 {
		t.Errorf("only %d bytes were written", written)
	}
	if got, err := exportImage(t, b, b.image()); got != want {
		t.Fatal(err)
	}
}

func TestAnEntryWhoseChecksumHasRottedCostsNothingOnceItIsDropped(t *testing.T) {
	b := create(t)
	check(t, b.Apply(round(0)), b.Sync())
	flipLastByte(t, b, entryKey(1, 3))
	check(t, b.Apply(round(1)), second(b.Reclaim()), b.Close())
	check(t, must(open(backend.Options{Dir: b.options.Dir, Instance: 1, FS: disk.OS()})).Close())
}

// harm replaces some bytes, wherever the file has them.
func harm(t *testing.T, b *instance, sound, harmed []byte) {
	f := must(os.OpenFile(b.path, os.O_WRONLY, 0))
	check(t, second(f.Write(bytes.ReplaceAll(b.image().db, sound, harmed))), f.Close())
}

// logOf is a batch that appends entries of 3,000 bytes to a group's log.
func logOf(group backend.GroupID, after, count uint64) backend.Batch {
	u := backend.Update{Group: group, State: &backend.State{Group: group}}
	for index := after + 1; index <= after+count; index++ {
		u.Entries = append(u.Entries, backend.Entry{Index: index, Data: bytes.Repeat([]byte{byte(index)}, 3000)})
	}
	return backend.Batch{Updates: []backend.Update{u}}
}

// One bit makes the key of an entry that of another group's.
func TestRenewDoesNotSpreadTheRotOfAKey(t *testing.T) {
	for _, groups := range [][2]backend.GroupID{{1, 3}, {3, 1}} {
		b, harmed, sound := create(t), groups[0], groups[1]
		check(t, b.Apply(logOf(1, 0, 40)), b.Apply(logOf(3, 0, 40)), b.Sync())
		value := b.bucket.Get(entryKey(harmed, 20))[:8]
		harm(t, b, slices.Concat(entryKey(harmed, 20), value), slices.Concat(entryKey(sound, 20), value))
		for steps, done := 0, false; !done; steps++ {
			if _, done, _ = b.Renew(); steps > 3 {
				t.Fatal("it goes round, so the scrub never reads an entry again")
			}
		}
		for index := uint64(1); index <= 40; index++ {
			check(t, second(b.Entries(sound, index, index, 1)))
		}
	}
}

// The scrub reads nothing until it has ended, and paces its steps while the log may grow as fast as the disk allows.
func TestRenewEndsHoweverFastTheLogGrows(t *testing.T) {
	const perStep = 2 * maxHeldBytes / 3000
	b := create(t)
	for steps, done := uint64(0), false; !done; steps++ {
		check(t, b.Apply(logOf(1, steps*perStep, perStep)), b.Sync())
		if _, done, _ = b.Renew(); steps > 5 {
			t.Fatal("it chases the end of the log")
		}
	}
}

// shortFS says that little room is left.
type shortFS struct{ disk.FS }

func (shortFS) Free(string) (int64, error) { return maxHeldBytes, nil }

// No reserve covers bbolt's own writes, and one that fails is the instance's last. A scrub begins at each start.
func TestRenewLeavesTheLastRoomOfADiskToTheLog(t *testing.T) {
	b := create(t)
	check(t, b.Apply(logOf(1, 0, 3000)), b.Sync())
	b.options.FS = shortFS{b.options.FS}
	before := b.head.commits
	if _, _, err := b.Renew(); !disk.OutOfSpace(err) || b.head.commits != before {
		t.Fatalf("it made %d commits, and gave %v", b.head.commits-before, err)
	}
	check(t, b.Apply(logOf(1, 3000, 1)), b.Sync())
}
