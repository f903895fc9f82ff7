package pebble

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func TestInterleavedAppendsAreWrittenOnce(t *testing.T) {
	l, _ := simLogs(t, small)
	for range 400 {
		for group := range backend.GroupID(33) {
			l.add(group, 1, 1024)
		}
		check(t, l.commit())
	}
	if got := l.amplification(); got > 1.5 {
		t.Fatalf("%.2f bytes were written for each of payload", got)
	}
}

func TestASlowGroupDoesNotPinTheSpaceOfBusyOnes(t *testing.T) {
	l, _ := simLogs(t, small)
	check(t, l.churn(800))
	// How far compactions lag at one moment depends on timing, so go on until one is good.
	for limit := l.payload / 3; l.DiskBytes() > limit; check(t, l.churn(10)) {
		if l.payload > 12*limit {
			t.Fatalf("under 1 MiB of live entries take %d MiB", l.DiskBytes()>>20)
		}
	}
	l.readAll()
}

func TestAnIdleInstanceGivesBackTheSpaceOfDroppedEntries(t *testing.T) {
	l, _ := simLogs(t, small)
	for i := range 500 {
		l.add(backend.GroupID(i%5), 20, 1024)
		check(t, l.commit())
	}
	for group, last := range l.last {
		l.batch.Updates = append(l.batch.Updates, backend.Update{Group: group, State: &backend.State{Group: group, Base: backend.Position{Index: last - 1}}})
	}
	check(t, l.commit())
	for deadline := time.Now().Add(30 * time.Second); l.DiskBytes() > l.payload/4; time.Sleep(time.Millisecond) {
		if must(l.Reclaim()); time.Now().After(deadline) {
			t.Fatalf("five entries take %d KiB", l.DiskBytes()>>10)
		}
	}
	l.readAll()
}

func TestOnlyCompactionsBelowLevel0ArePaced(t *testing.T) {
	l, _ := simLogs(t, small)
	b := l.Backend.(*instance)
	compact := func() { check(t, b.db.Compact(context.Background(), headKey, []byte{runPrefix + 1}, false)) }
	check(t, l.churn(3), b.db.Flush(), l.churn(3))
	if compact(); l.paced.Load() != 0 {
		t.Fatalf("%d bytes of the log, flushes or level 0 were paced", l.paced.Load())
	}
	for l.paced.Load() == 0 {
		if l.payload > 64<<20 {
			t.Fatal("nothing was paced")
		}
		for group := range backend.GroupID(33) {
			l.add(group, 1, 1024)
		}
		check(t, l.commit())
		// Writes that outrun compactions make them all urgent, and rightly unpaced.
		for b.scheduler.running.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

// With compactions stuck, writes must come to wait, and must not wait for ever.
func TestAFailureWakesAWriterThatWaitsForLevel0(t *testing.T) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead { // only compactions and statistics read
			<-b.fuse.Done()
		}
		return nil
	})
	result := make(chan error)
	go func() {
		var err error
		for err == nil && l.payload < 32<<20 {
			l.add(1, 10, 1000)
			l.add(2, 10, 1000)
			err = l.commit()
		}
		result <- err
	}()
	// Only a writer that waits takes the signal.
	for b.scheduler.depth.Load() < stopDepth || len(b.scheduler.measured) > 0 {
		select {
		case err := <-result:
			b.fuse.blow(syscall.EIO)
			t.Fatalf("the writer never waited (%v)", err)
		default:
		}
		time.Sleep(time.Millisecond)
	}
	b.fuse.blow(syscall.EIO)
	if err := <-result; !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
}

// Reclaim reads without the lock. A cut at that moment can put a shorter run
// under the same first index, which must not be taken for garbage.
func TestReclaimSparesWhatIsWrittenWhileItLooks(t *testing.T) {
	entry := func(index uint64) []backend.Entry { return []backend.Entry{{Index: index, Term: 2}} }
	for name, u := range map[string]backend.Update{
		"cut":   {Group: 1, Cut: 6, Entries: entry(6)},
		"erase": {Group: 1, Erase: true, State: &backend.State{Group: 1}, Entries: entry(1)},
	} {
		t.Run(name, func(t *testing.T) {
			l, sim := simLogs(t, small)
			l.add(1, 5, 10)
			l.add(1, 5, 10)
			l.batch.Updates = append(l.batch.Updates, backend.Update{Group: 1, State: &backend.State{Group: 1, Base: backend.Position{Index: 5}}})
			db := l.Backend.(*instance).db
			check(t, l.commit(), db.Flush())
			for !db.Metrics().Table.InitialStatsCollectionComplete || db.Metrics().Table.PendingStatsCollectionCount > 0 {
				time.Sleep(time.Millisecond)
			}
			var interfered atomic.Bool
			interfere := sync.OnceValue(func() error { return l.Apply(backend.Batch{Updates: []backend.Update{u}}) })
			sim.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpRead && strings.HasSuffix(op.Path, ".sst") {
					interfered.Store(true)
					return interfere()
				}
				return nil
			})
			if must(l.Reclaim()); !interfered.Load() {
				t.Fatal("Reclaim read nothing")
			}
			index := u.Entries[0].Index
			if got, err := l.Entries(1, index, index, 0); err != nil || got[0].Term != 2 {
				t.Fatalf("got %v, %v", got, err)
			}
		})
	}
}

// wasteful returns an instance whose oldest files are pinned by one entry each of group 1.
func wasteful(t *testing.T) (*logs, *disk.Sim) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	b.options.Scarce = func() bool { return true } // so that runs are moved at once
	for range 3 {
		l.add(1, 1, 10)
		l.add(2, 50, 1000)
		check(t, l.commit(), b.db.Flush())
	}
	for len(b.files.values.takeFinished()) < 3 {
		time.Sleep(time.Millisecond)
	}
	l.batch.Updates = append(l.batch.Updates, backend.Update{Group: 2, Erase: true})
	return l, sim
}

func reclaimAll(t *testing.T, b backend.Backend) {
	for more := true; more; {
		var err error
		more, err = b.Reclaim()
		check(t, err)
	}
}

func TestAMoveBringsBackNoRunThatWasReplacedMeanwhile(t *testing.T) {
	replacement := []backend.Entry{{Index: 1, Term: 2}}
	for name, u := range map[string]backend.Update{
		"cut":   {Group: 1, Cut: 1, Entries: replacement},
		"erase": {Group: 1, Erase: true, State: &backend.State{Group: 1}, Entries: replacement},
	} {
		t.Run(name, func(t *testing.T) {
			l, sim := wasteful(t)
			check(t, l.commit())
			interfere := sync.OnceValue(func() error { return l.Apply(backend.Batch{Updates: []backend.Update{u}}) })
			sim.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpCreate && strings.HasSuffix(op.Path, movedSuffix) {
					return interfere()
				}
				return nil
			})
			reclaimAll(t, l)
			if got, err := l.Entries(1, 1, 1, 0); err != nil || got[0].Term != 2 {
				t.Fatalf("got %v, %v", got, err)
			}
		})
	}
}

// The batch that empties the files is not synced, as in a mirror.
func TestAPowerLossWhileSpaceIsGivenBackLosesNoRun(t *testing.T) {
	l, sim := wasteful(t)
	check(t, l.apply())
	var images []*disk.Sim
	var mu sync.Mutex
	sim.SetFault(func(op disk.Op) error {
		if mu.Lock(); op.Kind.Changes() {
			images = append(images, sim.Clone())
		}
		mu.Unlock()
		return nil
	})
	reclaimAll(t, l)
	if sim.SetFault(nil); len(find(sim, movedSuffix)) == 0 || len(find(sim, logSuffix)) > 1 {
		t.Fatalf("the files are %v", dataFiles(sim))
	}
	check(t, l.Close())
	for _, image := range images {
		for seed := range uint64(8) {
			crashed := image.Clone()
			crashed.Reseed(seed)
			crashed.PowerLoss()
			b, err := openSim(crashed)
			check(t, err)
			check(t, backend.Export(io.Discard, b), b.Close())
		}
	}
}

func TestRunsThatComeJustBeforeTheLogMovesOnAreSynced(t *testing.T) {
	for seed := range uint64(8) {
		sim := disk.NewSim(seed)
		fsys := &files{dir: "/", fs: sim, fuse: newFuse()}
		f := must(fsys.Create("/000001.log", ""))
		check(t, f.Sync(), sim.SyncDir("/"))
		frame := append(make([]byte, frameHeaderBytes), "a run"...)
		id, _ := fsys.log.appendRuns(frame, nil)
		check(t, f.Close())
		sim.PowerLoss()
		if _, end := walkFrames(id, must(disk.ReadFile(sim, "/000001.log"))); end != len(frame) {
			t.Fatalf("%d bytes are left", end)
		}
	}
}
