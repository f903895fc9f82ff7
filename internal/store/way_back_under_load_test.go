package store

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// runPatiently is run, for a test in which nothing hangs, however busy the machine is.
func (r *rig) runPatiently() {
	r.Store.options.hangPatience = time.Hour
	r.run()
}

// wantOldProgramGoesBack cuts the power at once. The old release alone must then have every write.
func (r *rig) wantOldProgramGoesBack() {
	r.t.Helper()
	r.options.AllowStale, r.options.TrustDisk = false, true
	r.reboot()
	r.goBackAlone()
	r.check()
}

func delay(slow *atomic.Bool, call string, by time.Duration) func(string) error {
	return func(made string) error {
		if made == call && slow.Load() {
			time.Sleep(by)
		}
		return nil
	}
}

var waysBack = map[string]func(*testing.T) (*rig, *hooks){
	"beside the authority": func(t *testing.T) (*rig, *hooks) { return wayBackSpied(t, nil) },
	"on another disk":      switchedToSecond,
}

func TestASlowWayBackHasEveryWriteThatIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, switched := range waysBack {
		for _, call := range []string{"Apply", "Sync"} {
			t.Run(name+", "+call, func(t *testing.T) {
				t.Parallel()
				var slow atomic.Bool
				r, mirror := switched(t)
				mirror.before = delay(&slow, call, mirrorPatience+tick)
				r.runPatiently()
				slow.Store(true)
				for range 3 {
					r.write(r.extend(1, 1, 10))
				}
				r.wantOldProgramGoesBack()
			})
		}
	}
}

func TestTheWriterWaitsLessThanAnElectionForAWayBackThatHangs(t *testing.T) {
	for where, switched := range waysBack {
		for when, await := range map[string]func(*testing.T, *rig){
			"in a batch": func(t *testing.T, r *rig) {
				hung := &delivery{to: r.attached, done: make(chan error)}
				if _, err := hung.await(time.Millisecond); !errors.Is(err, errSlow) {
					t.Fatalf("the wait ended with %v", err)
				}
			},
			"as it is opened": func(_ *testing.T, r *rig) {
				r.Store.mu.Lock()
				defer r.Store.mu.Unlock()
				r.running, r.attached, r.wayBackWake = true, nil, nil
				r.awaitWayBack()
				r.running = false
			},
			"as it catches up": func(_ *testing.T, r *rig) {
				r.setOutrun(true)
				r.beginHold(lastPatience)
				r.Store.mu.Lock()
				defer r.Store.mu.Unlock()
				r.awaitSwitch()
			},
		} {
			t.Run(where+", "+when, func(t *testing.T) {
				r, _ := switched(t)
				synctest.Test(t, func(t *testing.T) {
					began := time.Now()
					if await(t, r); time.Since(began) == 0 || time.Since(began) >= time.Second {
						t.Fatalf("it waited for %v", time.Since(began))
					}
				})
			})
		}
	}
}

// Load slows the authority too.
func TestTheWriterWaitsLongerForAWayBackWhenTheAuthorityIsSlow(t *testing.T) {
	for where, switched := range waysBack {
		t.Run(where, func(t *testing.T) {
			r, _ := switched(t)
			synctest.Test(t, func(t *testing.T) {
				slow := &delivery{to: r.attached, done: make(chan error, 1)}
				time.AfterFunc(5*time.Second, func() { slow.done <- nil })
				if _, err := slow.await(time.Second); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// The store has gone back to flat, perhaps because the other backend was slow.
func TestASlowMirrorThatNoReleaseNeedsIsDetachedWhileWritesGoOnAndIsAttachedAgain(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	r := newRig(t, 1)
	r.spyOn("twin").before = delay(&slow, "Apply", mirrorPatience/5)
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.migrate("flat")
	r.drain()
	r.run()
	slow.Store(true)
	r.writeUntilDetached()
	r.churn(20)
	r.check()
	slow.Store(false)
	r.awaitAttached()
	r.migrate("twin")
	r.check()
}

// A verification reopens the mirror. Meanwhile a quorum is in a hurry, for which the mirror's work would stand back.
func TestNoWriteIsAcknowledgedWithoutAWayBackThatIsBeingReopened(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		r := dualWriting(t, 1, shares)
		r.drain()
		var reopening atomic.Bool
		hurried, open := make(chan func()), r.options.Drivers[0].Open
		r.options.Drivers[0].Open = func(o backend.Options) (backend.Backend, error) {
			if reopening.Swap(false) {
				hurried <- r.Hurry()
			}
			return open(o)
		}
		reopening.Store(true)
		r.runPatiently()
		r.must(r.Verify())
		defer (<-hurried)()
		r.write(r.create(7, 5, 10))
		r.wantOldProgramGoesBack()
	})
}

func TestTheWriterGivesTheWayBackASnapshotThatItLacks(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		r := dualWriting(t, 1, shares)
		r.write(r.create(1, 5, 10))
		r.drain()
		state := r.replica(1).State
		r.must(r.Pause())
		w := r.storeSnapshot(1, &state.Snapshot, 100)
		r.must(r.Resume())
		defer r.Hurry()()
		r.runPatiently()
		r.write(backend.Update{Group: 1, State: &state})
		w.Release()
		r.wantOldProgramGoesBack()
	})
}

// A start does not itself open a mirror on a disk of its own.
func TestTheFirstWriteAfterAStartWaitsForAWayBackOnAnotherDisk(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig){"a stop": (*rig).stopCleanly, "a kill": func(r *rig) { r.crash(false) }, "a power loss": (*rig).reboot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			r.options.TrustDisk = true
			r.openWithWayBackOnSecond()
			r.snapshot(1, 100)
			end(r)
			r.open()
			defer r.Hurry()()
			r.runPatiently()
			r.write(r.extend(1, 1, 10))
			r.wantOldProgramGoesBack()
		})
	}
}

// The way back lacks more than it can copy in the longest hold of a fixed length.
func TestWritesThatOutrunADetachedWayBackWaitUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	r, _ := wayBackSpied(t, delay(&slow, "Apply", lastPatience/2))
	r.detach()
	for g := range backend.GroupID(8) {
		r.write(r.create(2+g, 1, 10))
	}
	r.Store.options.StepBytes, r.mirror.attachTries = 1, patientTries
	r.mirrorMu.Lock() // the test takes the mirror's step
	r.runPatiently()
	slow.Store(true)
	attached := make(chan bool, 1)
	go func() {
		defer r.mirrorMu.Unlock()
		attached <- r.mirror.tryAttach() == nil && r.Status().MirrorAttached
	}()
	r.workUntil("a hold", func() bool { return !r.Store.holds(nil) || len(attached) > 0 })
	if r.write(r.extend(1, 8, 10)); !<-attached {
		t.Fatal("the write has left the way back behind")
	}
	r.wantOldProgramGoesBack()
}

func TestWritesThatOutrunTheSnapshotsAreRefusedBeforeTheyCostTheWayBack(t *testing.T) {
	r := withWayBack(t)
	w, err := r.CreateSnapshot(1)
	r.must(err)
	r.leave(100_000)
	for r.drain(); !r.Space().Full; r.drain() {
		r.wantMirror("flat")
		r.write(r.extend(1, 1, 1000))
	}
	w.Release()
	r.makeRoom()
	if r.workFor(spaceInterval); r.Space().Full {
		t.Fatalf("writes are still refused: %+v", r.Status())
	}
	r.wantOldProgramGoesBack()
}

func TestTheOldProgramGoesBackAfterProbes(t *testing.T) {
	for _, switched := range waysBack {
		r, _ := switched(t)
		r.idle()
		for range 3 {
			r.must(r.try(Write{Probe: true}))
		}
		r.wantOldProgramGoesBack()
	}
}
