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
	f := must(os.OpenFile(b.path, os.O_WRONLY, 0))
	check(t, second(f.Write(bytes.ReplaceAll(b.image().db, record, harmed))), f.Close())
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
