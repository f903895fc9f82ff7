package batching

import (
	"math/rand/v2"
	"slices"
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

func releases(b *Batcher, w Waiting) bool {
	_, writes, _ := b.Release(w)
	return writes
}

func batching(t *testing.T) *Batcher {
	t.Helper()
	b := new(Host).NewBatcher()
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
		b := &Batcher{host: new(Host), usual: c.usual}
		for range 600 {
			run(b, 100*ms+c.stallEvery, c.usual, c.stallEvery, c.stall)
			if !releases(b, Waiting{Writes: 1}) || b.SyncDelay(1) != 0 {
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
		b.Release(Waiting{Writes: 1})
		if _, _, deadline := b.Release(Waiting{Writes: 1}); deadline-b.now != maxPeriod {
			t.Fatalf("the deadline is %v away", deadline-b.now)
		}
		b.Advance(b.now + c.after)
		if got := releases(b, Waiting{Writes: c.waiting, PeerBatch: c.peerBatch}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestBatchingEndsSoonAfterStallsThatDoNotReturn(t *testing.T) {
	for _, length := range []time.Duration{0, time.Second, 3 * time.Second, time.Minute} {
		b := batching(t)
		run(b, length, ms, 100*ms, 40*ms)
		if run(b, 2500*ms, ms, 0, 0); b.Period() != 0 {
			t.Errorf("after %v more of stalls, the period is still %v", length, b.Period())
		}
	}
}

// runOnAQuota is run with stalls whenever the period is short. It returns for how long that was so.
func runOnAQuota(b *Batcher, length time.Duration) (stalling time.Duration) {
	for end := b.now + length; b.now < end; {
		if began := b.now; b.Period() < 2*ms {
			run(b, 110*ms, ms, 60*ms, 40*ms)
			stalling += b.now - began
		} else {
			run(b, 100*ms, ms, 0, 0)
		}
	}
	return stalling
}

func TestBatchingLastsThroughALongScarcityAndEndsAfterIt(t *testing.T) {
	b := new(Host).NewBatcher()
	runOnAQuota(b, 10*time.Second)
	if stalling := runOnAQuota(b, 5*time.Minute); stalling > 3*time.Second {
		t.Errorf("the host stalled for %v of five minutes", stalling)
	}
	if run(b, maxHold*3/2, ms, 0, 0); b.Period() != 0 {
		t.Errorf("the period is still %v", b.Period())
	}
}

func TestRareStallsDoNotKeepUpASpellThatABurstHasBegun(t *testing.T) {
	b := batching(t)
	if run(b, 5*time.Second, ms, 700*ms, 40*ms); b.Period() != 0 {
		t.Errorf("the period is still %v", b.Period())
	}
}

// Batching halves these stalls, which no probe could tell from chance.
func TestBatchingLastsThroughAScarcityThatItOnlyEases(t *testing.T) {
	b, unbatched := new(Host).NewBatcher(), 0
	for range 600 {
		stall := 40 * ms
		if b.Period() < firstPeriod {
			stall, unbatched = 80*ms, unbatched+1
		}
		run(b, 100*ms, ms, 100*ms-stall, stall)
	}
	if unbatched > 30 {
		t.Errorf("the host did not batch in %d rounds of 600", unbatched)
	}
}

func TestThePeriodDoublesOnceMoreOnAQuotaThatItStillExceeds(t *testing.T) {
	b := new(Host).NewBatcher()
	for b.Period() <= maxPeriod && b.now < 5*time.Second {
		run(b, 110*ms, ms, 50*ms, 50*ms)
	}
	if b.Period() != direPeriod {
		t.Errorf("the period is %v", b.Period())
	}
}

// A neighbour's bursts come at random, whatever this host does.
func TestAHostSeldomBatchesBetweenANeighboursBursts(t *testing.T) {
	for _, c := range []struct{ burst, meanGap time.Duration }{{500 * ms, 3 * time.Second}, {2 * time.Second, 10 * time.Second}, {5 * time.Second, 30 * time.Second}} {
		b, r := new(Host).NewBatcher(), rand.New(rand.NewPCG(1, 2))
		var calm, batched int
		for b.now < time.Hour {
			run(b, c.burst, ms, 100*ms, time.Duration(20+r.IntN(60))*ms)
			for end := b.now + time.Duration(r.ExpFloat64()*float64(c.meanGap)); b.now < end; calm++ {
				if run(b, 100*ms, ms, 0, 0); b.Period() >= ms {
					batched++
				}
			}
		}
		t.Logf("%+v: the host batches in %d%% of the calm time", c, 100*batched/calm)
		if batched > calm/4 {
			t.Error("that is more than a quarter")
		}
	}
}

func TestSparseStallsThatBatchingCuresKeepItOn(t *testing.T) {
	b, unbatched := new(Host).NewBatcher(), 0
	for range 120 {
		stallEvery := 900 * ms
		if b.Period() >= ms {
			stallEvery = 0
		} else {
			unbatched++
		}
		run(b, time.Second, ms, stallEvery, 20*ms)
	}
	if unbatched > 25 {
		t.Errorf("the host did not batch for %d s of 120", unbatched)
	}
}

func TestClientsThatWaitForTheirAnswersAreNotHeld(t *testing.T) {
	for arrivesAfter, want := range map[time.Duration]time.Duration{ms: 0, 6 * ms: maxPeriod} {
		b := batching(t)
		for range arrivalsToJudge {
			b.Release(Waiting{Writes: 1})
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

func TestACrowdedDiskHoldsWritesButNotReads(t *testing.T) {
	b := new(Host).NewBatcher()
	b.Advance(time.Second)
	b.Release(Waiting{Writes: 1})
	reads, writes, deadline := b.Release(Waiting{Reads: 1, Writes: 1000, QueuedBytes: queueShare << 20})
	if !reads || writes || deadline != b.now+maxQueueWait {
		t.Fatalf("reads leave: %v; writes leave: %v, or by %v", reads, writes, deadline)
	}
	if !releases(b, Waiting{Writes: 1}) || !releases(b, Waiting{Writes: 1, WriteBytes: 1 << 20, QueuedBytes: queueShare << 20}) {
		t.Error("writes were held although the disk had caught up, or they needed no more company")
	}
	if b.Advance(deadline); !releases(b, Waiting{Writes: 1, QueuedBytes: queueShare << 20}) {
		t.Error("a write was held beyond its deadline")
	}
}

// device returns when a sync that begins now will end.
type device func(now time.Duration) time.Duration

const syncTime = 300 * time.Microsecond

// withQuota serves 50 syncs in each 100 ms, and then none.
func withQuota() device {
	const slice, quota = 100 * ms, 50
	spent := map[time.Duration]int{}
	return func(now time.Duration) time.Duration {
		if spent[now/slice] == quota {
			now += slice - now%slice
		}
		spent[now/slice]++
		return now + syncTime
	}
}

// withHiccups makes the last 30 ms of every half second a stall that nobody caused.
func withHiccups() device {
	return func(now time.Duration) time.Duration {
		if left := 500*ms - now%(500*ms); left < 30*ms {
			now += left
		}
		return now + syncTime
	}
}

// shape is a host's number of shards, and of peers.
type shape struct{ shards, peers int }

var shapes = []shape{{1, 4}, {1, maxPeers + 1}, {4, 4}, {4, maxPeers + 1}}

// trickle has a write arrive every 200 µs, at each shard in turn. It returns the mean and the longest wait of a write, after the first ten seconds.
func trickle(s shape, disk device, learns bool) (mean, longest time.Duration) {
	const step = 100 * time.Microsecond
	host, batchers, waiting := new(Host), []*Batcher{}, make([][]time.Duration, s.shards)
	for range s.shards {
		batchers = append(batchers, &Batcher{host: host, peers: s.peers})
	}
	var queued, syncing []time.Duration
	var dueAt, syncEnd, count time.Duration
	for now := time.Duration(0); now < 20*time.Second; now += step {
		for i, b := range batchers {
			if b.Advance(now); int(now/step)%(2*s.shards) == 2*i {
				waiting[i] = append(waiting[i], now)
				b.Arrived(1)
			}
			if releases(b, Waiting{Writes: len(waiting[i])}) && len(waiting[i]) > 0 {
				if due := now + b.SyncDelay(len(waiting[i])); len(queued) == 0 || due < dueAt {
					dueAt = due
				}
				queued, waiting[i] = append(queued, waiting[i]...), nil
			}
			if learns && now >= syncEnd && len(syncing) > 0 { // A replica reports the oldest write of each commit.
				b.Committed(now - slices.Min(syncing))
			}
		}
		for ; now >= syncEnd && len(syncing) > 0; syncing = syncing[1:] {
			if wait := now - syncing[0]; syncing[0] > 10*time.Second {
				mean, longest, count = mean+wait, max(longest, wait), count+1
			}
		}
		if now >= max(syncEnd, dueAt) && len(queued) > 0 {
			syncing, queued, syncEnd = queued, nil, disk(now)
		}
	}
	return mean / count, longest
}

func TestSmallSyncsAreSpacedToStayWithinAQuota(t *testing.T) {
	for _, s := range shapes {
		mean, longest := trickle(s, withQuota(), true)
		meanOff, longestOff := trickle(s, withQuota(), false)
		t.Logf("%+v: a write waits %v, and at most %v, against %v and %v", s, mean, longest, meanOff, longestOff)
		if mean > meanOff/10 || longest > longestOff/3 {
			t.Error("spacing must spare writes most of the stalls")
		}
	}
}

func TestStallsThatSpacingCannotCureDelayNoSync(t *testing.T) {
	for _, s := range shapes {
		mean, _ := trickle(s, withHiccups(), true)
		if meanOff, _ := trickle(s, withHiccups(), false); mean > meanOff {
			t.Errorf("%+v: a write waits %v, against %v without batching", s, mean, meanOff)
		}
	}
}

func TestAQuotaIsStillMetAfterStallsThatCouldNotBeCured(t *testing.T) {
	for _, s := range shapes {
		hiccups, quota := withHiccups(), withQuota()
		mean, _ := trickle(s, func(now time.Duration) time.Duration {
			if now < 8500*ms {
				return hiccups(now)
			}
			return quota(now)
		}, true)
		if meanOff, _ := trickle(s, withQuota(), false); mean > meanOff/10 {
			t.Errorf("%+v: a write waits %v, against %v without batching", s, mean, meanOff)
		}
	}
}
