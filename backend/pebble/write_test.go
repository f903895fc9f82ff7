package pebble

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// onSync calls a hook for each sync of a file whose name ends in a suffix.
func onSync(sim *disk.Sim, suffix string, hook func() error) {
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && strings.HasSuffix(op.Path, suffix) {
			return hook()
		}
		return nil
	})
}

func TestApplyAndReadsDoNotWaitForASyncWhoseFailureIsReported(t *testing.T) {
	l, sim := simLogs(t, small)
	started, fail := make(chan struct{}), make(chan struct{})
	onSync(sim, ".log", func() error {
		close(started)
		<-fail
		return syscall.EIO
	})
	l.add(1, 1, 10)
	check(t, l.apply())
	result := make(chan error)
	go func() { result <- l.Sync() }()
	<-started
	for range 100 { // which fill several blocks of the log
		l.add(1, 1, 1000)
		check(t, l.apply())
	}
	must(l.Entries(1, 1, 101, 0))
	close(fail)
	if err := <-result; !errors.Is(err, syscall.EIO) || l.apply() == nil {
		t.Fatalf("the sync gave %v", err)
	}
}

// Nothing else syncs the log of so small an instance. Beside a load, each full memtable does, and may hide a Sync that did not.
func TestEachSyncWaitsForTheLog(t *testing.T) {
	l, sim := simLogs(t, Driver())
	var syncs atomic.Int64
	onSync(sim, ".log", func() error {
		syncs.Add(1)
		return nil
	})
	for range 10 {
		before := syncs.Load()
		l.add(1, 1, 10)
		if check(t, l.apply(), l.Sync()); syncs.Load() == before {
			t.Fatal("it returned before the log was synced")
		}
	}
}

func TestASyncBesideApplyCoversEveryBatchThatWasAppliedBeforeIt(t *testing.T) {
	l, sim := simLogs(t, small)
	var applied atomic.Uint64
	result := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 3000 && err == nil; i++ {
			l.keep = 20
			l.add(backend.GroupID(i%3), 1, 1000)
			if err = l.apply(); err == nil {
				applied.Store(l.batch.Sequence)
				_, err = l.Reclaim()
			}
		}
		result <- err
	}()
	for ended := false; !ended; {
		ended = len(result) > 0
		owed := applied.Load()
		check(t, l.Sync())
		image := sim.Clone()
		image.PowerLoss()
		b := must(openSim(image))
		if check(t, backend.Export(io.Discard, b), b.Close()); b.Sequence() < owed {
			t.Fatalf("batch %d was synced, and a power loss left %d", owed, b.Sequence())
		}
	}
	check(t, <-result)
}

func TestTheNewestBatchIsReadBackWithoutTheDisk(t *testing.T) {
	for _, driver := range []backend.Driver{Driver(), withRuns(Driver())} {
		l, sim := simLogs(t, driver)
		for group := range backend.GroupID(3) {
			l.add(group, 5, 100)
		}
		check(t, l.commit(), l.Close())
		l.Backend = must(driver.Open(l.options))
		l.add(1, 5, 100)
		check(t, l.commit())
		sim.SetFault(func(disk.Op) error { return syscall.EIO })
		if entries := must(l.Entries(1, 7, 9, 1<<20)); len(entries) != 3 || entries[0].Index != 7 {
			t.Fatalf("read %v", entries)
		}
	}
}
