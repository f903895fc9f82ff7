package pebble

import (
	"errors"
	"os"
	"testing"

	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// Each flush makes a value file. Once a range of keys is spread over more of them than valuesDepth, an ordinary compaction
// copies the values. One that cannot read a value must only fail, as a sweep does.
func TestOneRottenValueAmongThousandsOfValueFilesDoesNotStopTheInstance(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this takes 40 s under the race detector; set AFLOAT_LONG=1")
	}
	l, sim := simLogs(t, Driver())
	db := l.Backend.(*instance).db
	for flushes := range valuesDepth + 500 {
		l.add(1, 1, 200)
		l.add(2, 1, 200)
		err := l.commit()
		if err == nil {
			err = db.Flush()
		}
		if err != nil {
			t.Fatalf("after %d flushes, a write that needs no old value has failed: %v", flushes, err)
		}
		if flushes == 0 {
			check(t, sim.FlipBit(newest(sim, valuesSuffix).Name, 100))
		}
	}
}

func TestAnOrdinaryCompactionCopiesValuesOnlyIfItMayFail(t *testing.T) {
	b := &instance{fuse: pebbledb.NewFuse(), files: &files{Files: new(pebbledb.Files)}}
	copies := func() bool { return b.valuePolicy().MaxBlobReferenceDepth <= valuesDepth }
	if copies() {
		t.Fatal("it may copy, though nothing has said that there are many files")
	}
	if b.sweeper.manyFiles.Store(true); !copies() {
		t.Fatal("value files would add up without end")
	}
	b.backgroundFailed(errors.New("a value cannot be read"))
	if check(t, b.fuse.Cause()); copies() {
		t.Fatal("it would fail again and again")
	}
}
