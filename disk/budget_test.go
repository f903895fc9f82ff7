package disk

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// These tests run on synctest's clock, against a model, so their times are exact.

const mib = 1 << 20

// quotaDisk lets through a tenth of its rate every 100 ms, as a cgroup's limit does.
type quotaDisk struct {
	mu        sync.Mutex
	rate      time.Duration // bytes a second
	latency   time.Duration
	busyUntil time.Time
	// hiccups makes the last 30 ms of every half second a stall that nobody caused.
	hiccups bool
	// noise, if set, makes one transfer in 250 take up to 30 ms longer. It is under mu.
	noise *rand.Rand
}

// transfer returns how long it takes to move bytes, from now.
func (d *quotaDisk) transfer(bytes int) time.Duration {
	const period = 100 * time.Millisecond
	d.mu.Lock()
	if start := time.Now().Truncate(period); d.busyUntil.Before(start) {
		d.busyUntil = start
	}
	d.busyUntil = d.busyUntil.Add(time.Duration(bytes) * time.Second / d.rate)
	wait := max(time.Until(d.busyUntil.Truncate(period)), 0) + d.latency
	if d.noise != nil && d.noise.IntN(250) == 0 {
		wait += time.Duration(d.noise.IntN(30)) * time.Millisecond
	}
	d.mu.Unlock()
	if left := time.Until(time.Now().Truncate(5 * period).Add(5 * period)); d.hiccups && left < 30*time.Millisecond {
		wait += left
	}
	return wait
}

// tenant is one host on a disk: a log that syncs all the time, and a bulk copy.
type tenant struct {
	budget      *Budget
	copiedBytes atomic.Int64
	// slow is the time spent in syncs that took over 20 ms.
	slow atomic.Int64
}

func enforced(options BudgetOptions) *Budget {
	began := time.Now()
	b := NewBudget(options, func() time.Duration { return time.Since(began) })
	b.Enforce(time.Sleep)
	return b
}

// share runs up to five tenants on a disk, in the order that the seed gives. Each starts to copy a second after the last, and all copy for a minute.
func share(t *testing.T, d *quotaDisk, count int, options BudgetOptions, seed uint64) (tenants []*tenant) {
	const logBytes = 8 << 10
	synctest.Test(t, func(*testing.T) {
		var running sync.WaitGroup
		from := time.Now().Add(time.Duration(count) * time.Second)
		until := from.Add(time.Minute)
		for i := range count {
			h := &tenant{budget: enforced(options)}
			logSleep, copySleep := testenv.Sleeper(seed, 2*i), testenv.Sleeper(seed, 2*i+1)
			h.budget.Enforce(copySleep)
			tenants = append(tenants, h)
			running.Go(func() {
				for logSleep(time.Microsecond); time.Now().Before(until); logSleep(10 * time.Millisecond) {
					h.budget.SyncStarted()
					logSleep(d.transfer(logBytes))
					if took := h.budget.SyncEnded(logBytes); took > 20*time.Millisecond {
						h.slow.Add(int64(took))
					}
				}
			})
			running.Go(func() {
				for copySleep(time.Duration(i+1) * time.Second); time.Now().Before(until); {
					h.budget.Spend(mib)
					if copySleep(d.transfer(mib)); time.Now().After(from) {
						h.copiedBytes.Add(mib)
					}
				}
			})
		}
		running.Wait()
	})
	return tenants
}

func (h *tenant) mibPerSecond() int64 { return h.copiedBytes.Load() / 60 / mib }
func (h *tenant) slowPercent() float64 {
	return 100 * float64(h.slow.Load()) / float64(time.Minute)
}

func TestTheBudgetFindsMostOfACappedDiskAndSparesTheLog(t *testing.T) {
	run := func(options BudgetOptions) *tenant {
		h := share(t, &quotaDisk{rate: 100 * mib, latency: time.Millisecond}, 1, options, 1)[0]
		t.Logf("%+v: %d MiB/s, the log stalled %.1f%% of the time", options, h.mibPerSecond(), h.slowPercent())
		return h
	}
	if h := run(BudgetOptions{}); h.mibPerSecond() < 75 || h.slowPercent() > 3 {
		t.Error("with pacing, the copy must get three quarters of the disk and seldom stall the log")
	}
	if h := run(BudgetOptions{Off: true}); h.slowPercent() < 50 {
		t.Error("without pacing there is no harm, so the model proves nothing")
	}
	if h := run(BudgetOptions{MaxBytesPerSecond: 4 * mib}); h.mibPerSecond() > 4 {
		t.Error("the cap was passed")
	}
}

// With seed 445 one budget comes to tolerate more than the others, which must not take its harm for the disk's own noise.
func TestBudgetsOnOneDiskShareIt(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 445} {
		var rates []int64
		for _, h := range share(t, &quotaDisk{rate: 200 * mib, latency: time.Millisecond}, 5, BudgetOptions{}, seed) {
			t.Logf("seed %d: %d MiB/s, the log stalled %.1f%% of the time", seed, h.mibPerSecond(), h.slowPercent())
			if rates = append(rates, h.mibPerSecond()); h.slowPercent() > 10 {
				t.Error("together the copies stall the log")
			}
		}
		if slices.Min(rates) < 20 || slices.Max(rates) > 3*slices.Min(rates) {
			t.Errorf("the shares are %v MiB/s", rates)
		}
	}
}

func TestADiskThatIsSlowAtRestIsNotMistakenForHarm(t *testing.T) {
	h := share(t, &quotaDisk{rate: 1000 * mib, latency: 15 * time.Millisecond}, 1, BudgetOptions{}, 1)[0]
	if h.mibPerSecond() < 60 { // one chunk at a time can do no more than 66
		t.Errorf("%d MiB/s", h.mibPerSecond())
	}
}

func TestStallsThatBulkWorkDoesNotCauseDoNotPinItToTheFloor(t *testing.T) {
	h := share(t, &quotaDisk{rate: 1000 * mib, latency: time.Millisecond, hiccups: true}, 1, BudgetOptions{}, 1)[0]
	if t.Logf("%d MiB/s", h.mibPerSecond()); h.mibPerSecond() < 50 {
		t.Fail()
	}
}

func TestANeighboursNoiseCostsACopyLessThanAThirdOfACappedDisk(t *testing.T) {
	h := share(t, &quotaDisk{rate: 100 * mib, latency: time.Millisecond, noise: rand.New(rand.NewPCG(1, 1))}, 1, BudgetOptions{}, 1)[0]
	if t.Logf("%d MiB/s", h.mibPerSecond()); h.mibPerSecond() < 67 {
		t.Fail()
	}
}

func TestASyncThatHangsHoldsBulkWorkToTheFloorButNeverStopsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := enforced(BudgetOptions{})
		b.SyncStarted()
		time.Sleep(20 * time.Millisecond)
		began := time.Now()
		for range 81 {
			b.Spend(mib)
		}
		if took := time.Since(began); took < 9900*time.Millisecond || took > 10100*time.Millisecond {
			t.Errorf("80 MiB took %v at a floor of 8 MiB/s", took)
		}
	})
}

func TestTheFloorRisesWithTheLogSoThatSnapshotsAndTheMirrorKeepUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := enforced(BudgetOptions{})
		b.SetMirrored(true)
		for i := range 50 { // 50 MiB/s, and ever slower
			b.SyncStarted()
			took := time.Duration(1+i*i) * time.Millisecond
			time.Sleep(took)
			b.SyncEnded(int(took.Seconds() * 50 * mib))
		}
		if b.Rate() < 100*mib {
			t.Errorf("the budget is %d MiB/s", b.Rate()/mib)
		}
	})
}

func TestBulkWorkThatGoesToTheLogDoesNotRaiseItsOwnFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := enforced(BudgetOptions{})
		for range 50 {
			b.SpendOnLog(mib)
			b.SyncStarted()
			time.Sleep(10 * time.Millisecond)
			b.SyncEnded(mib)
		}
		if rate := b.LogRate(); rate != 0 {
			t.Errorf("%d bytes a second are taken for the log's own", rate)
		}
	})
}

func TestAPacedFileIsFreedAPieceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim, truncations := NewSim(1), 0
		err := ReplaceFile(sim, "/f", make([]byte, 5*freePieceBytes))
		sim.SetFault(func(op Op) error {
			if op.Kind == OpTruncate {
				truncations++
			}
			return nil
		})
		paced := Paced(sim, enforced(BudgetOptions{}), func() Pacing { return PaceWrites })
		if err = errors.Join(err, RemoveInSteps(paced, "/f")); err != nil || truncations != 5 {
			t.Errorf("five pieces were freed in %d steps: %v", truncations, err)
		}
	})
}

func TestAPacedFileIsSyncedAsItGoesAndKeepsTheErrorOfThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim, unsynced := NewSim(1), 0
		var fault error
		sim.SetFault(func(op Op) error {
			if op.Kind == OpSync {
				unsynced = 0
				return fault
			}
			if unsynced += op.Bytes; unsynced > pieceBytes {
				t.Errorf("%d bytes are unsynced", unsynced)
			}
			return nil
		})
		f, _ := Paced(sim, enforced(BudgetOptions{MaxBytesPerSecond: mib}), func() Pacing { return PaceWrites }).Create("/f")
		began := time.Now()
		if n, err := f.WriteAt(make([]byte, 4*mib), 0); n != 4*mib || err != nil || time.Since(began) < 3*time.Second {
			t.Fatalf("wrote %d bytes in %v: %v", n, time.Since(began), err)
		}
		fault = syscall.EIO
		_, err := f.WriteAt([]byte{1}, 0)
		if fault = nil; !errors.Is(err, syscall.EIO) || !errors.Is(f.Sync(), syscall.EIO) {
			t.Errorf("a failed sync was forgotten: %v", err)
		}
	})
}

// While it waited, its owner would pass for sound, and a mirror could be made the authority.
func TestAPacedSyncThatFailsDoesNotWaitForTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim, budget := NewSim(1), enforced(BudgetOptions{MaxBytesPerSecond: mib})
		f, _ := Paced(sim, budget, func() Pacing { return PaceWrites }).Create("/f")
		budget.Spend(10 * mib)
		sim.SetFault(func(Op) error { return syscall.EIO })
		began := time.Now()
		if err := f.Sync(); !errors.Is(err, syscall.EIO) || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAPacedViewWaitsOnlyForWhatItIsToldTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacing Pacing
		f, _ := Paced(NewSim(1), enforced(BudgetOptions{MaxBytesPerSecond: mib}), func() Pacing { return pacing }).Create("/f")
		waits := func(transfer func([]byte, int64) (int, error)) bool {
			began := time.Now()
			if n, err := transfer(make([]byte, 2*mib), 0); n != 2*mib || err != nil {
				t.Fatal(n, err)
			}
			return time.Since(began) > 0
		}
		for _, pacing = range []Pacing{PaceAll, PaceWrites, PaceNothing} {
			if write, read := waits(f.WriteAt), waits(f.ReadAt); write != (pacing >= PaceWrites) || read != (pacing == PaceAll) {
				t.Errorf("with pacing %d, a write waits: %v, and a read: %v", pacing, write, read)
			}
		}
	})
}

func TestBulkWorkIsNotPacedWhileTheLogIsIdleUnlessItHasJustDoneHarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := enforced(BudgetOptions{})
		timeToSpend := func(mibs int) time.Duration {
			began := time.Now()
			for range mibs {
				b.Spend(mib)
			}
			return time.Since(began)
		}
		if took := timeToSpend(1000); took > 2*budgetWindow {
			t.Errorf("beside an idle log, the work has waited for %v", took)
		}
		b.SyncStarted()
		time.Sleep(2 * budgetWindow)
		b.SyncEnded(1)
		if took := timeToSpend(100); took < time.Second {
			t.Errorf("after it has stalled the log, the work has waited only for %v", took)
		}
	})
}

// On a busy core every window has a sync or two that take several times as long as the rest, whatever the disk does.
func TestASyncThatIsSlowAsAWindowEndsCountsNoMoreThanAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, random := enforced(BudgetOptions{}), rand.New(rand.NewPCG(1, 1))
		until := time.Now().Add(30 * time.Second)
		var log sync.WaitGroup
		log.Go(func() {
			for n := 0; time.Now().Before(until); n++ {
				took := time.Duration(500+random.IntN(2000)) * time.Microsecond
				if n%25 == 0 {
					took = 8 * time.Millisecond
				}
				b.SyncStarted()
				time.Sleep(took)
				b.SyncEnded(4 << 10)
			}
		})
		copied := 0
		for ; time.Now().Before(until); copied++ {
			b.Spend(mib)
		}
		if log.Wait(); copied/30 < 150 {
			t.Errorf("%d MiB/s", copied/30)
		}
		t.Logf("%d MiB/s", copied/30)
	})
}
