package oldstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
	"github.com/hashicorp/raft-wal/metadb"
)

func TestALogOfManySegmentsIsReadAfterTruncationsAndATornWrite(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, meta := t.TempDir(), &metadb.BoltMetaDB{}
	log, err := wal.Open(dir, wal.WithSegmentSize(4096), wal.WithMetaStore(meta))
	must(err)
	want := map[uint64][]byte{}
	write := func(first, last, term uint64) {
		for i := first; i <= last; i++ {
			want[i] = bytes.Repeat([]byte{byte(term)}, int(i))
			must(log.StoreLog(&raft.Log{Index: i, Term: term, Data: want[i]}))
		}
	}
	write(1, 150, 2)
	must(log.DeleteRange(1, 59))
	must(log.DeleteRange(148, 150))
	write(148, 152, 3)
	must(errors.Join(log.Close(), meta.Close()))
	segments, _ := filepath.Glob(filepath.Join(dir, "*.wal"))
	tail := segments[len(segments)-1]
	data, err := os.ReadFile(tail)
	must(err)
	clear(data[bytes.LastIndex(data, want[152])+10:])
	must(os.WriteFile(tail, data, 0))

	store, err := WAL(dir, dir)()
	must(err)
	if last, err := store.LastIndex(); last != 151 {
		t.Fatalf("the log ends at %d: %v", last, err)
	}
	for i := uint64(60); i <= 151; i++ {
		var got raft.Log
		if must(store.GetLog(i, &got)); !bytes.Equal(got.Data, want[i]) {
			t.Fatalf("entry %d is %v", i, got)
		}
	}
	must(store.Close())

	must(os.Remove(tail))
	if _, err := WAL(dir, dir)(); !errors.Is(err, ErrDamaged) {
		t.Errorf("without the last segment: %v", err)
	}
}
