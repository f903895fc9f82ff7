package pebble

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestInterleavedAppendsAreWrittenLessThanThreeTimes(t *testing.T) {
	l, _ := simLogs(t, small)
	for range 400 {
		for group := range backend.GroupID(33) {
			l.add(group, 1, 1024)
		}
		check(t, l.commit())
	}
	if got := l.amplification(); got > 3 {
		t.Fatalf("%.2f bytes were written for each of payload", got)
	}
}

func TestASlowGroupDoesNotPinTheSpaceOfBusyOnes(t *testing.T) {
	testenv.RunOnFakeClock(t, func(t *testing.T) {
		l, _ := simLogs(t, small)
		// The work that is under way is waited for, but no time passes, since idle time earns more sweeps.
		settledBytes := func() int64 { synctest.Wait(); return l.DiskBytes() }
		check(t, l.churn(800))
		// A sweep may be nearly due at one moment, so go on until one is good.
		for limit := l.payload / 3; settledBytes() > limit; check(t, l.churn(10)) {
			if l.payload > 12*limit {
				t.Fatalf("under 1 MiB of live entries take %d MiB", l.DiskBytes()>>20)
			}
		}
		l.readAll()
	})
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

// Few entries are dropped, among many that stay, and those that stay lie in every value file.
func TestTheSpaceOfAChurnOfLargeValuesComesBackWithoutAnotherWrite(t *testing.T) {
	l, _ := simLogs(t, small)
	for range 200 {
		l.add(1, 20, 40)
		l.add(2, 1, 100<<10)
		check(t, l.commit())
	}
	l.keep = 1
	l.add(2, 0, 0)
	check(t, l.commit())
	for deadline := time.Now().Add(time.Minute); l.DiskBytes() > 800<<10; time.Sleep(time.Millisecond) {
		if must(l.Reclaim()); time.Now().After(deadline) {
			t.Fatalf("under 300 KiB of entries take %d KiB", l.DiskBytes()>>10)
		}
	}
	l.readAll()
}

// The live values fill many tables at the bottom, and a copy must reach them all.
func TestASweepLeavesAtMostAThirdOfTheValueFilesDead(t *testing.T) {
	l, _ := simLogs(t, small)
	b, random := l.Backend.(*instance), rand.New(rand.NewPCG(1, 1))
	for i := range 3000 {
		l.keep = 0
		l.add(backend.GroupID(i%3), 1, 40)
		l.keep = 10
		l.add(backend.GroupID(3+random.IntN(30)), 1, 8<<10)
		if check(t, l.commit()); i%300 < 299 {
			continue
		}
		check(t, b.sweep(t.Context(), false))
		if m := b.db.Metrics().BlobFiles; m.ValueSize > m.ReferencedValueSize*3/2+b.sweeper.slackBytes {
			t.Fatalf("%d KiB of values take %d", m.ReferencedValueSize>>10, m.ValueSize>>10)
		}
	}
	l.readAll()
}

func TestCompactionsArePacedAndTheLogAndFlushesAreNot(t *testing.T) {
	l, _ := simLogs(t, small)
	db := l.Backend.(*instance).db
	for range 2 {
		l.add(1, 10, 1000)
		l.add(2, 10, 1000)
		check(t, l.commit(), db.Flush())
	}
	if l.paced.Load() != 0 {
		t.Fatalf("%d bytes of the log or of flushes were paced", l.paced.Load())
	}
	if check(t, db.Compact(t.Context(), key(0), key(entryPrefix+1), false)); l.paced.Load() == 0 {
		t.Fatal("nothing was paced")
	}
}

// Each of these flushes overlaps only the one before. Level 0 then has many sublevels, but is not deep.
func TestAWriterNeverWaitsForACompactionThatPebbleDoesNotWant(t *testing.T) {
	l, _ := simLogs(t, small)
	for range 2 * pebbledb.StopDepth {
		l.add(1, 1, 100)
		check(t, l.commit(), l.Backend.(*instance).db.Flush())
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
	for !b.scheduler.HoldsWrites() {
		select {
		case err := <-result:
			b.fuse.Blow(syscall.EIO)
			t.Fatalf("the writer never waited (%v)", err)
		default:
		}
		time.Sleep(time.Millisecond)
	}
	b.fuse.Blow(syscall.EIO)
	if err := <-result; !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
}

// The batch that empties the files is not synced, as in a mirror.
func TestAPowerLossWhileSpaceIsGivenBackLosesNoEntry(t *testing.T) {
	testenv.RunOnFakeClock(t, cutPowerWhileSpaceIsGivenBack)
}

func cutPowerWhileSpaceIsGivenBack(t *testing.T) {
	l, sim := simLogs(t, eager)
	b := l.Backend.(*instance)
	for range 3 {
		l.add(1, 1, 1000)
		l.add(2, 50, 1000)
		check(t, l.commit(), b.db.Flush())
	}
	synced, pinned := l.batch.Sequence, find(sim, valuesSuffix)
	l.batch.Updates = append(l.batch.Updates, backend.Update{Group: 2, Erase: true})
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
	check(t, b.sweep(t.Context(), true), b.emptySpareLogs())
	// Pebble removes files from a goroutine that Close cuts off from the disk, and does not wait for.
	isPinned := func(f disk.Info) bool {
		return slices.ContainsFunc(pinned, func(p disk.Info) bool { return p.Name == f.Name })
	}
	if testenv.Settle(); slices.ContainsFunc(find(sim, valuesSuffix), isPinned) {
		t.Fatalf("the value files are still %v", find(sim, valuesSuffix))
	}
	check(t, l.Close())
	sim.SetFault(nil)
	mu.Lock()
	defer mu.Unlock()
	for _, image := range images {
		for seed := range uint64(8) {
			crashed := image.Clone()
			crashed.Reseed(seed)
			crashed.PowerLoss()
			b := must(openSim(crashed))
			if check(t, backend.Export(io.Discard, b), b.Close()); b.Sequence() < synced {
				t.Fatalf("batch %d was synced, and a power loss left %d", synced, b.Sequence())
			}
		}
	}
}
