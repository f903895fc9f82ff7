package store

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

const outpacedEntry = 2000

// outpaced is a pending switch whose mirror gets through less in a step than a leader with full credit sends meanwhile.
type outpaced struct{ *rig }

func newOutpaced(t *testing.T) outpaced {
	r := newRig(t, 1)
	r.options.StepBytes = 64 << 10
	r.open()
	r.write(r.create(1, 100, outpacedEntry))
	r.must(r.Migrate("twin", ""))
	return outpaced{r}
}

func (r outpaced) step(entries int) {
	r.write(r.extend(1, entries, outpacedEntry))
	r.pass(50 * time.Millisecond)
	r.Work()
}

func (r outpaced) stepUntilLimited() {
	r.t.Helper()
	for steps := 0; r.Credit() == 0; steps++ {
		if r.step(30); steps > 200 {
			r.t.Fatalf("the mirror is left behind, and the leaders keep their credit: %+v", r.Status())
		}
	}
}

// Here nobody ends a hold, so it is what is left for the hold that shows whether a real writer would have waited.
func TestASwitchGetsAheadOfALeaderThatWouldSendMoreThanTheMirrorCanCopy(t *testing.T) {
	t.Parallel()
	r := newOutpaced(t)
	var left int64
	for steps := 0; r.Status().Authority != "twin"; steps++ {
		left = r.Status().TotalBytes - r.Status().DoneBytes
		entries := 30
		if credit := r.Credit(); credit > 0 {
			entries = min(entries, max(credit/outpacedEntry, 1))
		}
		if r.step(entries); steps > 1000 {
			t.Fatalf("no switch: %+v", r.Status())
		}
	}
	if left > nearBytes {
		t.Fatalf("the switch left %d bytes to be done while the writer was held", left)
	}
	if credit := r.Credit(); credit != 0 {
		t.Fatalf("after the switch the credit is still %d", credit)
	}
	r.check()
}

func TestAMirrorThatHangsIsPausedOrNeverGainsDoesNotKeepTheCreditLow(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(outpaced){
		"hangs":     func(r outpaced) { r.pass(sprintLapse) },
		"is paused": func(r outpaced) { r.must(r.Pause()); r.step(1) },
		"never gains": func(r outpaced) {
			for until := r.options.Now() + sprintTime; r.options.Now() < until; {
				r.step(30)
			}
		},
	} {
		r := newOutpaced(t)
		r.stepUntilLimited()
		if event(r); r.Credit() != 0 {
			t.Errorf("the mirror %s, and the credit is still %d", name, r.Credit())
		}
	}
}

// What is left is an estimate, which grows as the mirror comes to longer entries. A sprint would only make the replicas lag.
func TestASwitchThatTheWritesDoNotHoldUpLeavesTheCreditAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.options.StepBytes = 16 << 10
	r.open()
	r.write(r.create(1, 500, 10))
	r.write(r.extend(1, 1000, outpacedEntry))
	r.must(r.Migrate("twin", ""))
	for steps := 0; r.Status().Authority != "twin"; steps++ {
		r.write(r.extend(1, 1, 10))
		r.pass(100 * time.Millisecond)
		if r.Work(); r.Credit() != 0 || steps > 1000 {
			t.Fatalf("after %d steps the credit is %d: %+v", steps, r.Credit(), r.Status())
		}
	}
}

// Pebble's new tables are read again as they are written. That is no headway, unless it is far more than was logged.
func TestReadingAgainWhatWasJustLoggedIsNoGain(t *testing.T) {
	t.Parallel()
	const logged = 10 << 20
	for reread, sprints := range map[int64]bool{logged: true, 10 * logged: false} {
		r := newOutpaced(t)
		r.workUntil("the mirror is open", func() bool { return r.mirror.session != nil })
		for n := range int64(3) {
			r.pass(strainInterval)
			r.sprint.logged += logged
			r.mirror.approach.rereadBytes += reread
			r.mirror.considerSprint(r.options.Now(), 3<<20, (n+1)*2*logged)
		}
		if got := r.sprint.began != 0; got != sprints {
			t.Errorf("as much is left as before, and %d bytes are read again for %d that are logged: it sprints: %v", reread, logged, got)
		}
	}
}

// wayBackLeftBehind returns a store whose way back lacks a long log of group 1, and a short one of group 2.
func wayBackLeftBehind(t *testing.T) *rig {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 5, 64<<10), r.create(2, 5, 64<<10))
	r.snapshot(2, 1<<20)
	r.migrate("twin")
	r.drain()
	r.Store.options.Compacts = true
	r.detach()
	r.write(r.extend(1, 2*closeBytes>>16, 64<<10), r.extend(2, 1, 64<<10))
	if r.mirrorStep(); !slices.Equal(r.WantsCompacted(), []backend.GroupID{1}) {
		t.Fatalf("it asks for the logs of %v to be dropped: %+v", r.WantsCompacted(), r.Status())
	}
	return r
}

func TestAWayBackThatIsFarBehindHasLongLogsDroppedAndNotCopied(t *testing.T) {
	t.Parallel()
	r := wayBackLeftBehind(t)
	before := r.Status().CopiedBytes
	r.snapshot(1, 500)
	state := r.replica(1).State
	state.Base = state.Snapshot.Position
	r.write(backend.Update{Group: 1, State: &state})
	r.Compacted(1)
	r.workUntil("the way back is attached", func() bool { return r.Status().MirrorAttached })
	if copied := r.Status().CopiedBytes - before; copied > 1<<20 {
		t.Fatalf("%d bytes were copied", copied)
	}
	r.check()
}

// No replica answers any more then.
func TestAStopCompletesAWayBackThatWaitsForLogsToBeDropped(t *testing.T) {
	t.Parallel()
	r := wayBackLeftBehind(t)
	r.stopCleanly()
	r.options.AllowStale = false
	r.must(Rollback(r.oldRelease(), "flat"))
}

// A replica whose state machine hangs takes no snapshot, and goes on storing its log. Other replicas may be taking theirs all the while.
func TestAWayBackCopiesALogThatIsNotDropped(t *testing.T) {
	t.Parallel()
	for name, othersAnswer := range map[string]bool{"alone": false, "beside others": true} {
		t.Run(name, func(t *testing.T) {
			r := wayBackLeftBehind(t)
			for waited := time.Duration(0); !r.Status().MirrorAttached; waited += time.Second {
				if waited > 4*compactionPatience {
					t.Fatalf("after %v it still asks for %v: %+v", waited, r.WantsCompacted(), r.Status())
				}
				if r.pass(time.Second); othersAnswer {
					r.Compacted(2)
				}
				for range 10 {
					r.Work()
				}
			}
			r.check()
		})
	}
}
