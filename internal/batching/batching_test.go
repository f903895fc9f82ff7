package batching

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// run commits a write every 4 ms for a while. Every so often, unless that is 0, one stalls.
func run(b *Batcher, length, usual, stallEvery, stall time.Duration) {
	for end, next := b.now+length, b.now+stallEvery; b.now < end; {
		took := usual
		if stallEvery > 0 && b.now >= next {
			took, next = stall, next+stallEvery
		}
		b.Advance(b.now + max(4*ms, took-usual))
		b.Committed(took)
	}
}

func batching(t *testing.T) *Batcher {
	t.Helper()
	b := new(Batcher)
	run(b, 2*time.Second, ms, 100*ms, 40*ms)
	if b.Period() != maxPeriod {
		t.Fatalf("after two seconds of stalls the period is %v", b.Period())
	}
	return b
}

func TestRequestsLeaveAtOnceWhileNothingIsScarce(t *testing.T) {
	for name, c := range map[string]struct{ usual, stallEvery, stall time.Duration }{
		"quiet":                {ms, 0, 0},
		"rare stalls":          {ms, 3 * time.Second, 20 * ms},
		"an election each 5 s": {ms, 5 * time.Second, time.Second},
		"a distant quorum":     {70 * ms, 200 * ms, 110 * ms},
	} {
		b := &Batcher{usual: c.usual}
		for range 600 {
			run(b, 100*ms+c.stallEvery, c.usual, c.stallEvery, c.stall)
			if release, linger := b.Release(1, false); !release || linger != 0 {
				t.Fatalf("%s: a request was held at %v", name, b.now)
			}
		}
	}
}

func TestABatchLeavesOnceAPeriodOrWithAPeersOrWhenFull(t *testing.T) {
	for _, c := range []struct {
		after     time.Duration
		waiting   int
		peerBatch bool
		want      bool
	}{
		{maxPeriod - 1, 1, false, false},
		{maxPeriod, 1, false, true},
		{maxPeriod/2 - 1, 1, true, false},
		{maxPeriod / 2, 1, true, true},
		{0, fullBatch - 1, false, false},
		{0, fullBatch, false, true},
	} {
		b := batching(t)
		b.Release(1, false)
		if got := b.Deadline() - b.now; got != maxPeriod {
			t.Fatalf("the deadline is %v away", got)
		}
		b.Advance(b.now + c.after)
		if got, _ := b.Release(c.waiting, c.peerBatch); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestBatchingEndsSoonAfterABriefScarcityAndLastsThroughALongOne(t *testing.T) {
	b := new(Batcher)
	for b.Period() == 0 {
		run(b, 110*ms, ms, 100*ms, 40*ms)
	}
	if run(b, firstSpell, ms, 0, 0); b.Period() != 0 {
		t.Errorf("the period is still %v", b.Period())
	}

	b = batching(t)
	run(b, 3*time.Second, ms, 100*ms, 40*ms)
	if run(b, time.Minute, ms, 0, 0); b.Period() != maxPeriod {
		t.Errorf("the period is already %v", b.Period())
	}
	if run(b, maxSpell, ms, 0, 0); b.Period() != 0 {
		t.Errorf("the period is still %v", b.Period())
	}
}

func TestClientsThatWaitForTheirAnswersAreNotHeld(t *testing.T) {
	for arrivesAfter, want := range map[time.Duration]time.Duration{ms: 0, 6 * ms: maxPeriod} {
		b := batching(t)
		for range arrivalsToJudge {
			b.Release(1, false)
			b.Advance(b.now + arrivesAfter)
			b.Arrived(1)
			b.Advance(b.now + maxPeriod - arrivesAfter)
		}
		if b.Period() != want {
			t.Errorf("with requests that arrive %v after a batch, the period is %v", arrivesAfter, b.Period())
		}
	}
}

func TestAHostWithManyPeersHoldsNothing(t *testing.T) {
	b := batching(t)
	if b.SetPeers(maxPeers + 1); b.Period() != 0 {
		t.Errorf("the period is %v", b.Period())
	}
}
