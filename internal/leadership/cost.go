package leadership

import (
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A leader may be far from its quorum, or have a slow state machine, or a slow or starved processor. It then keeps up
// with its followers, and yet delays every write. One comparison detects all three causes. Each replica knows its Cost,
// which is the latency that it would add to a write if it led. A leader whose own cost is noticeable asks its followers
// for theirs. It transfers to a follower whose cost stays below half of its own for comparingTime.
//
// The leader's cost is its recent minimum, and a follower's is its mean, so noise causes no transfer. A replica that
// has stepped down keeps reporting the cost that it had as leader, for as long as its successors are slow too. So a
// cost that comes with leading never makes the leadership circulate.

const (
	// roundsPerWrite is how many iterations of its leader's event loop a write waits for: to be sent, synced, committed
	// and answered.
	roundsPerWrite = 4
	// usualStarvation is the factor by which a host's own load can slow its threads down. Only a higher factor counts
	// against its processor.
	usualStarvation = 4
	// mostDoublings caps the exponential back-off in owedUntil, so that it cannot overflow.
	mostDoublings = 20
)

// Cost is the latency that a replica would add to each write if it led.
type Cost struct {
	// Trip is the replica's round-trip time to a quorum, or 0 if it is not known yet. Preferred means that the operator
	// prefers this host as leader, so Trip does not count against it.
	Trip      time.Duration
	Preferred bool
	// Work is the time that the replica's state machine takes for a batch, or the time that a write waits for its
	// processor, whichever is longer. AsLeader is the value that Work had when the replica last stepped down for being
	// slow, and is 0 only if it has not. AsLeader keeps that value until the cause may have been fixed, and Work
	// includes it for much longer.
	Work, AsLeader time.Duration
	// Sync is the time that the replica's disk takes to sync. A commit waits for the disks of a quorum whoever leads,
	// so this time is added to both sides when a leader's cost is compared with a follower's.
	Sync time.Duration
	// Slowness is how many microseconds the replica's host takes for a fixed piece of work, including its waits for a
	// processor. It is 0 only in the zero Cost.
	Slowness uint32
}

func (c *Cost) distance() time.Duration {
	if c.Preferred {
		return 0
	}
	return c.Trip
}

// gauge holds the last four durations of some wait, in ticks, the newest first.
type gauge [4]uint16

func (g *gauge) note(clock *ticks.Clock, took time.Duration) {
	*g = gauge{uint16(min(max(took, 0)/max(clock.Span(ticks.Tick), 1), math.MaxUint16)), g[0], g[1], g[2]}
}

// least returns the minimum of the newest three durations. Leaving out the oldest lets it follow a rise sooner.
func (g *gauge) least() ticks.Ticks { return ticks.Ticks(slices.Min(g[:3])) }

func (g *gauge) mean() (sum ticks.Ticks) {
	for _, t := range g {
		sum += ticks.Ticks(t)
	}
	return sum / ticks.Ticks(len(g))
}

// Processor reports how fast this host's processors are, and how contended.
type Processor interface {
	// Starvation returns the factor by which waiting for a processor has recently slowed the host's threads down.
	Starvation() float64
	// Pace returns how long a thread takes, without waits, for a fixed piece of work that is the same on every host.
	Pace() time.Duration
	// Used returns the processor time that the process has used so far. It is cheap.
	Used() time.Duration
	// Delays returns two totals, if the system keeps them: how long the process's threads have waited for a processor,
	// and how long a hypervisor has withheld the average processor.
	Delays() (waited, stolen time.Duration, known bool)
}

// hostCost holds the sources of write latency that all of an event loop's replicas share: the processor, and the disk's
// syncs.
type hostCost struct {
	// processor reports how fast and how contended this host's processors are. It may be nil.
	processor Processor
	preferred bool
	// lateness holds, for each recent slow timer tick, the total time by which the event loop's iterations started
	// late. syncs holds recent sync times. lateBefore is the running total of that lateness (Policy.late) as of the
	// last slow tick.
	lateness, syncs gauge
	lateBefore      time.Duration
}

// DescribeHost gives the policy the host's processor, or nil, and says whether the operator prefers this host as a leader.
func (p *Policy) DescribeHost(processor Processor, preferred bool) {
	p.cost.processor, p.cost.preferred = processor, preferred
}

// NoteSync tells the policy how long a write to the store has taken.
func (p *Policy) NoteSync(took time.Duration) { p.cost.syncs.note(p.clock, took) }

func (p *Policy) processorWait() time.Duration {
	return p.clock.Span(roundsPerWrite * p.cost.lateness.mean())
}

func (p *Policy) slowness() uint32 {
	processor := p.cost.processor
	if processor == nil {
		return usualStarvation
	}
	return uint32(min(max(processor.Starvation(), usualStarvation)*float64(max(processor.Pace().Microseconds(), 1)), math.MaxUint16))
}

// Replica is the policy's state for one replica, which lasts across terms.
type Replica struct {
	// batches holds the times that the state machine took for its last few batches. The latest ended at appliedAt.
	batches   gauge
	appliedAt time.Duration
	// asLeader is the time, in ticks, that the replica's state machine or processor added to a write when it last
	// stepped down. So that it is not chosen again at once, the replica keeps reporting that latency until blameTime
	// after remindedAt.
	remindedAt time.Duration
	asLeader   uint16
	// gaveWay counts how many times in a row the replica has stepped down for being slow. gaveWayAt is the last of
	// those times.
	gaveWay   uint8
	gaveWayAt time.Duration
}

// owedUntil returns when the replica may be asked to lead again. The wait doubles each time that it steps down for
// being slow.
func (r *Replica) owedUntil(clock *ticks.Clock) time.Duration {
	return r.gaveWayAt + clock.Span(ticks.LongestBackOff)/2<<r.gaveWay
}

// NoteSlowLeader tells the policy that a replica's present leader is slow too. The latency that the replica added when
// it led may then come with leading, so the replica reports it for longer.
func (p *Policy) NoteSlowLeader(r *Replica) {
	if !p.clock.Elapsed(blameTime, r.remindedAt) {
		r.remindedAt = p.clock.Now
	}
}

// NoteBatch tells the policy how long a replica's state machine has taken for a batch of entries.
func (p *Policy) NoteBatch(r *Replica, took time.Duration) {
	r.batches.note(p.clock, took)
	r.appliedAt = p.clock.Now
}

// Cost returns the latency that this replica would add to a write if it led. It pings the other voters to measure round
// trips, so a later call may be more accurate.
func (p *Policy) Cost(v *Voting) Cost {
	p.TimeTrips(v, p.self, askingGap)
	c := Cost{
		Trip: p.quorumTrip(v.Members), Preferred: p.cost.preferred, Work: max(p.clock.Span(v.Replica.batches.mean()), p.processorWait()),
		Sync: p.clock.Span(p.cost.syncs.mean()), Slowness: p.slowness(),
	}
	r, asLeader := v.Replica, p.clock.Span(ticks.Ticks(v.Replica.asLeader))
	if !p.clock.Elapsed(blameTime, r.remindedAt) {
		c.Work = max(c.Work, asLeader)
	}
	if r.gaveWay > 0 {
		if c.AsLeader = max(p.clock.Span(r.batches.least()), 1); p.clock.Now < r.owedUntil(p.clock) {
			c.AsLeader = max(c.AsLeader, asLeader)
		}
	}
	return c
}

// comparison holds the latency (cost) that each follower has reported it would add to a write if it led, and when the
// leader last asked.
type comparison struct {
	rivals  map[backend.HostID]rival
	askedAt time.Duration
}

type rival struct {
	// cost is the latency that the follower would add as leader, as it reported at toldAt. It is zero if the follower's
	// build does not report that.
	cost   Cost
	toldAt time.Duration
	// aheadSince and aheadAt are the first and last slow timer tick of an unbroken series on which the follower would
	// have added under half of the leader's latency. aheadSince is 0 if there has been none.
	aheadSince, aheadAt time.Duration
}

// NoteCost records, on a leader, the latency that a follower has reported it would add to a write if it led.
func (p *Policy) NoteCost(g *Group, from backend.HostID, cost Cost) {
	if c := g.comparison; c != nil {
		r := c.rivals[from]
		r.cost, r.toldAt = cost, p.clock.Now
		c.rivals[from] = r
	}
}

// askCosts pings the voters to ask what latency each would add as leader, and also to measure the leader's own round
// trips. It returns the leader's own Cost, without its Slowness.
func (p *Policy) askCosts(v *View) Cost {
	if v.Group.comparison == nil {
		v.Group.comparison = &comparison{rivals: map[backend.HostID]rival{}}
	}
	if c := v.Group.comparison; c.askedAt == 0 || p.clock.Elapsed(askingGap, c.askedAt) {
		c.askedAt = p.clock.Now
		slow := p.ownWork(v) > p.clock.Span(ticks.Noticeable)
		for i := range v.Members {
			if m := &v.Members[i]; !m.Self && m.Answers && m.Role != backend.Learner {
				p.prober.SendEcho(Echo{To: m.Host, Origin: v.Origin, SentAt: p.clock.Now, AsksCost: true, Slow: slow})
			}
		}
	}
	return Cost{Trip: p.quorumTrip(v.Membership), Preferred: p.cost.preferred, Work: p.ownWork(v)}
}

func (p *Policy) ownWork(v *View) time.Duration {
	return max(p.clock.Span(v.Replica.batches.least()), p.processorWait())
}

// compareCosts runs on each slow timer tick. It returns the best follower that, as leader, would have added under half
// of this leader's write latency throughout the last comparingTime, or nil.
func (p *Policy) compareCosts(v *View) (best *Member) {
	clock, noticeable := p.clock, p.clock.Span(ticks.Noticeable)
	writes := v.Commit > v.TermStart && !clock.Elapsed(comparingTime, v.Replica.appliedAt)
	isBack := v.Replica.gaveWay > 0 && !clock.Elapsed(ticks.LongestBackOff, v.Replica.gaveWayAt)
	if !writes || isBack || p.ownWork(v)+p.quorumTrip(v.Membership) <= noticeable {
		return nil
	}
	own, slowness, least := p.askCosts(v), time.Duration(p.slowness()), time.Duration(math.MaxInt64)
	for i := range v.Members {
		m := &v.Members[(v.FirstInRank+i)%len(v.Members)]
		r := v.Group.comparison.rivals[m.Host]
		if m.Self || m.Fitness > Fit || r.cost.Trip == 0 || clock.Elapsed(ticks.Timeout, r.toldAt) {
			continue
		}
		// The load that keeps this leader's processor busy would move with the leadership, so scale it to the
		// follower's speed.
		work := max(r.cost.Work, p.processorWait()*time.Duration(r.cost.Slowness)/slowness)
		distance := r.cost.distance()
		if p.writesQueue() { // Echoes queue on a full link too, as they would on the next leader's.
			distance = max(distance, own.distance())
		}
		theirs := distance + work + noticeable/2
		if own.distance()+own.Work+r.cost.Sync <= 2*(theirs+r.cost.Sync) {
			continue
		}
		if r.aheadSince == 0 || r.aheadAt != p.lastBeat {
			r.aheadSince = clock.Now
		}
		r.aheadAt = p.thisBeat
		v.Group.comparison.rivals[m.Host] = r
		if m.MaySucceed && clock.Elapsed(comparingTime, r.aheadSince) && theirs < least-noticeable { // Near ties go by rank, so that leaderships scatter.
			best, least = m, theirs
		}
	}
	return best
}

// GivesWay tells the policy that a leader's successor is prepared, so the leader is about to step down. A leader that
// steps down for being slow is not asked to lead again for a time, which doubles with each repeat.
func (p *Policy) GivesWay(v *View) {
	r := v.Replica
	if r.remindedAt = p.clock.Now; p.clock.Elapsed(blameTime, r.owedUntil(p.clock)) {
		r.gaveWay = 0
	}
	if !v.Terms.Slower {
		r.asLeader = uint16(r.batches.least())
		return
	}
	r.asLeader = uint16(min(p.ownWork(v)/p.clock.Span(ticks.Tick), math.MaxUint16))
	r.gaveWayAt, r.gaveWay = p.clock.Now, min(r.gaveWay+1, mostDoublings)
}

// WouldBeSlower reports whether a voter would probably soon give up the leadership again, because it is much further
// from a quorum than the leader is, or has recently led slowly. If known is false, the voter has been asked for its
// cost, and the caller should call again.
func (p *Policy) WouldBeSlower(v *View, host backend.HostID) (slower, known bool) {
	own, noticeable := p.askCosts(v), p.clock.Span(ticks.Noticeable)
	r, told := v.Group.comparison.rivals[host]
	if !told || p.clock.Elapsed(ticks.Memory, r.toldAt) {
		return false, false
	}
	// A host that is near this one is equally near to the quorum, so there is no need to wait for it to measure its own
	// round trip to a quorum.
	if r.cost.Trip == 0 || own.Trip == 0 {
		if r.cost != (Cost{}) && p.path(host).distance.trip(p.clock) > noticeable/2 {
			return false, false
		}
		r.cost.Trip = own.Trip
	}
	// A host with a starved processor may have lost the leadership in an election, and so have no record of how slow it
	// was as leader. So its processor's speed is compared too.
	stillSlow := (r.cost.AsLeader != 0 || r.cost.Work > noticeable) && r.cost.Slowness > 2*p.slowness()
	return stillSlow || 2*(r.cost.distance()+r.cost.AsLeader) > 3*(own.distance()+noticeable/2), true
}
