package store

import (
	"testing"
	"time"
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
