package pebble

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func rereadAll(next func(int) (int, bool, error)) (err error) {
	for done := false; !done && err == nil; {
		_, done, err = next(1)
	}
	return err
}

func TestRereadFindsDamageInWhatOnlyAStartWouldRead(t *testing.T) {
	lastByte := func(word string) func(*disk.Sim) error {
		return func(sim *disk.Sim) error { return sim.FlipBit(newest(sim, word).Name, newest(sim, word).Size-1) }
	}
	for name, harm := range map[string]func(*disk.Sim) error{
		"the manifest":          lastByte("MANIFEST"),
		"the options":           lastByte("OPTIONS"),
		"a table's footer":      lastByte(".sst"),
		"a value file's footer": lastByte(valuesSuffix),
		"INSTANCE":              func(sim *disk.Sim) error { return sim.FlipBit(simDir+"/INSTANCE", 10) },
	} {
		t.Run(name, func(t *testing.T) {
			l, sim := simLogs(t, small)
			b := l.Backend.(*instance)
			l.add(1, 3, 200)
			check(t, l.commit(), b.Flush(), rereadAll(b.Reread()))
			l.readAll() // after which Pebble has the files open
			check(t, harm(sim))
			if err := rereadAll(b.Reread()); !errors.Is(err, backend.ErrDamaged) {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestRereadGoesOnBesideWritesAndReadsTheValuesThatACompactionHasCopied(t *testing.T) {
	l, sim := simLogs(t, small)
	b, copied := l.Backend.(*instance), ""
	next := b.Reread()
	for copied == "" {
		check(t, l.churn(1), rereadAll(next))
		for _, path := range must(b.filesInUse()) {
			if _, ok := b.files.copiedValues.Load(path); ok {
				copied = path
			}
		}
	}
	// A sweep may yet replace the file, which then no longer matters.
	if sim.FlipBit(copied, 100) != nil {
		return
	}
	if err := rereadAll(b.Reread()); !errors.Is(err, backend.ErrDamaged) && slices.Contains(must(b.filesInUse()), copied) {
		t.Fatalf("got %v", err)
	}
}

// Pebble makes the file of its next log, syncs the folder, and only then counts that log.
func TestRereadFindsADamagedLogWhileTheNextIsBeingBegun(t *testing.T) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	l.add(1, 3, 200)
	check(t, l.commit())
	logs := must(b.liveLogs())
	check(t, sim.FlipBit(logs[len(logs)-1].path, 100))
	var once sync.Once
	var err error
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSyncDir {
			once.Do(func() { err = rereadAll(b.Reread()) })
		}
		return nil
	})
	if check(t, b.db.Flush()); !errors.Is(err, backend.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

// On a full disk that write waits for room, and only the deletion of a mirror, which waits for the reading, may make any.
func TestRereadDoesNotWaitForAWriteToTheManifest(t *testing.T) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	l.add(1, 3, 200)
	check(t, l.commit())
	var once sync.Once
	err := errors.New("the manifest was not written")
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.Contains(op.Path, "MANIFEST") {
			once.Do(func() {
				read := make(chan error, 1)
				go func() { read <- rereadAll(b.Reread()) }()
				select {
				case err = <-read:
				case <-time.After(time.Minute):
					err = errors.New("the reading waits")
				}
			})
		}
		return nil
	})
	check(t, b.db.Flush())
	check(t, err)
}

func TestRereadPassesDamageInALogThatIsKeptOnlyForReuse(t *testing.T) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	l.add(1, 3, 200)
	check(t, l.commit())
	logs := b.files.synced.all()
	check(t, b.db.Flush(), sim.FlipBit(logs[len(logs)-1].path, 100), rereadAll(b.Reread()))
}
