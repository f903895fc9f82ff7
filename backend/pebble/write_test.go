package pebble

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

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

func TestASyncThatApplyStartedIsWaitedForAndItsFailureReported(t *testing.T) {
	l, sim := simLogs(t, small)
	l.add(1, 1, 10)
	check(t, l.commit())
	started, fail := make(chan struct{}), make(chan struct{})
	onSync(sim, ".log", func() error {
		close(started)
		<-fail
		return syscall.EIO
	})
	l.add(1, 1, 10)
	check(t, l.apply())
	<-started
	must(l.Entries(1, 1, 2, 0)) // nothing that a read needs is held meanwhile
	go close(fail)
	if err := l.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the sync gave %v", err)
	}
}

func TestOnlyACallerThatSyncsEachBatchGetsSyncsEarly(t *testing.T) {
	l, sim := simLogs(t, small)
	var syncs atomic.Int64
	onSync(sim, ".log", func() error { syncs.Add(1); return nil })
	// The one that is not asked for is in the first group after single batches.
	for i, step := range []struct{ batches, syncs int64 }{{3, 1}, {3, 1}, {1, 1}, {1, 1}, {3, 2}, {3, 1}} {
		for range step.batches {
			l.add(1, 1, 10)
			check(t, l.apply())
		}
		check(t, l.Sync())
		if got := syncs.Swap(0); got != step.syncs {
			t.Fatalf("step %d, of %d batches, took %d syncs", i, step.batches, got)
		}
		image := sim.Clone()
		image.PowerLoss()
		b := must(openSim(image))
		if check(t, b.Close()); b.Sequence() != l.batch.Sequence {
			t.Fatalf("step %d synced batch %d, and a power loss left %d", i, l.batch.Sequence, b.Sequence())
		}
	}
}

func TestAGroupsAppendsInOneBatchShareARunUntilACut(t *testing.T) {
	l, _ := simLogs(t, small)
	for _, group := range []backend.GroupID{2, 1, 2, 1, 2} {
		l.add(group, 2, 10)
	}
	l.batch.Updates = append(l.batch.Updates, backend.Update{Group: 2, Cut: 6, Entries: []backend.Entry{{Index: 6, Term: 2}, {Index: 7, Term: 2}}})
	check(t, l.commit())
	var runs []run
	it := must(l.Backend.(*instance).db.NewIter(&pebble.IterOptions{LowerBound: []byte{runPrefix}, UpperBound: []byte{runPrefix + 1}}))
	for valid := it.First(); valid; valid = it.Next() {
		runs = append(runs, must(decodeRun(it.Key())))
	}
	if check(t, it.Close()); !slices.Equal(runs, []run{{1, 1, 4}, {2, 1, 6}, {2, 6, 0}, {2, 6, 2}}) {
		t.Fatalf("the runs are %v", runs)
	}
}

func TestAFlushIsSyncedInPiecesUnlessItIsBehind(t *testing.T) {
	const memtableBytes = 16 << 20
	for applied, want := range map[int64]int{0: 2 * syncBytes / trickleBytes, memtableBytes / 2: 2, memtableBytes: 0} {
		sim, syncs := disk.NewSim(1), 0
		onSync(sim, ".sst", func() error { syncs++; return nil })
		fsys := &files{dir: "/", fs: sim, bulk: sim, fuse: newFuse(), scheduler: newScheduler(memtableBytes)}
		fsys.scheduler.opened.Store(true)
		fsys.scheduler.applied.Store(applied)
		f := must(fsys.Create("/1.sst", "pebble-memtable-flush"))
		for range 2 * syncBytes / len(zeroPage) {
			must(f.Write(zeroPage[:]))
		}
		if check(t, f.Close(), fsys.fuse.err()); syncs != want {
			t.Errorf("with %d MiB applied meanwhile, it was synced %d times", applied>>20, syncs)
		}
	}
}
