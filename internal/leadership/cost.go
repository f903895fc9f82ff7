package leadership

import (
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A leader that is far from its quorum, or has a slow state machine or a slow or starved processor, keeps up with its followers, and yet every write
// waits for it. One comparison finds all three. Each replica knows its Cost: what it would add to a write if it led. A leader whose
// own is noticeable asks its followers for theirs, and gives way to one that would take under half as long, throughout comparingTime.
//
// The leader counts at its best of late, and a follower at its mean, so noise moves nothing. A replica that has given way goes on
// owning up to the cost that it had as leader for as long as its successors are slow too, so a cost that comes with leading never sends the leadership round.

const (
	// roundsPerWrite is how often a write waits for its leader's shard: to be sent, synced, committed and answered.
	roundsPerWrite = 4
	// usualStarvation is how much a host's own load can starve its threads. Only more than that counts against its processor.
	usualStarvation = 4
	// mostDoublings keeps the wait of a replica that keeps giving way from overflowing.
	mostDoublings = 20
)

// Cost is what a replica would add to each write if it led.
type Cost struct {
	// Trip is the round trip to its quorum, or 0 if it does not know that yet. Preferred means that the operator does not mind that trip.
	Trip      time.Duration
	Preferred bool
	// Work is what its state machine takes for a batch, or what a write waits for its processor, whichever is longer.
	// AsLeader is what that was when the replica last gave way, until it may have been mended. Work includes it for much longer.
	// It is 0 only if the replica has not given way for being slow.
	Work, AsLeader time.Duration
	// Sync is what its disk takes. A commit waits for the disks of a quorum whoever leads, so it counts on both sides.
	Sync time.Duration
	// Slowness is how many microseconds its host takes for a fixed piece of work, with its waits for a processor. It is 0 only in the zero Cost.
	Slowness uint32
}

func (c *Cost) distance() time.Duration {
	if c.Preferred {
		return 0
	}
	return c.Trip
}

// gauge has the last few lengths of some wait, in ticks.
type gauge [4]uint16

func (g *gauge) note(clock *ticks.Clock, took time.Duration) {
	*g = gauge{uint16(min(max(took, 0)/max(clock.Span(ticks.Tick), 1), math.MaxUint16)), g[0], g[1], g[2]}
}

// least leaves out the oldest, so that it follows a rise sooner.
func (g *gauge) least() ticks.Ticks { return ticks.Ticks(slices.Min(g[:3])) }

func (g *gauge) mean() (sum ticks.Ticks) {
	for _, t := range g {
		sum += ticks.Ticks(t)
	}
	return sum / ticks.Ticks(len(g))
}

// Processor says how quickly this host gets any work done.
type Processor interface {
	// Starvation returns how many times as long the host's threads have lately taken for their work, as they would have if none had waited for a processor.
	Starvation() float64
	// Pace returns what a thread that does not wait takes for a piece of work, which is the same on every host.
	Pace() time.Duration
}

// hostCost is the part of a Cost that a shard's replicas share.
type hostCost struct {
	// processor may be nil.
	processor Processor
	preferred bool
	// lateness has by how much the rounds of each beat began late. lateBefore is Policy.late as of the last beat.
	lateness, syncs gauge
	lateBefore      time.Duration
}

// DescribeHost gives the policy the host's processor, or nil, and says whether the operator prefers this host as a leader.
func (p *Policy) DescribeHost(processor Processor, preferred bool) {
	p.cost.processor, p.cost.preferred = processor, preferred
}

// NoteSync says how long a write to the store has taken.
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

// Replica is the policy's memory of one replica, through all its terms.
type Replica struct {
	// batches has what the state machine took for the last few, of which the latest ended at appliedAt.
	batches   gauge
	appliedAt time.Duration
	// asLeader is its work when it last gave way. It owns up to that until blameTime after remindedAt.
	remindedAt time.Duration
	asLeader   uint16
	// It has given way for being slow so many times in a row, and last at gaveWayAt.
	gaveWay   uint8
	gaveWayAt time.Duration
}

// owedUntil returns when the replica may be asked to lead again. The wait doubles each time that it gives way.
func (r *Replica) owedUntil(clock *ticks.Clock) time.Duration {
	return r.gaveWayAt + clock.Span(ticks.LongestBackOff)/2<<r.gaveWay
}

// NoteSlowLeader says that a replica's leader is slow, so that the cost which the replica had as leader may still come with leading.
func (p *Policy) NoteSlowLeader(r *Replica) {
	if !p.clock.Elapsed(blameTime, r.remindedAt) {
		r.remindedAt = p.clock.Now
	}
}

// NoteBatch says how long a replica's state machine has taken for some entries.
func (p *Policy) NoteBatch(r *Replica, took time.Duration) {
	r.batches.note(p.clock, took)
	r.appliedAt = p.clock.Now
}

// Cost returns a replica's own. It sends echoes, so a later call may know more.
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

// comparison is a leader's, with its followers.
type comparison struct {
	rivals  map[backend.HostID]rival
	askedAt time.Duration
}

type rival struct {
	// cost is what the follower said at toldAt. It is zero if that follower's build tells none.
	cost   Cost
	toldAt time.Duration
	// aheadSince, unless 0, is the first of the unbroken run of beats, up to aheadAt, on which it would have done twice as well.
	aheadSince, aheadAt time.Duration
}

// NoteCost gives a leader's policy a follower's answer to an echo.
func (p *Policy) NoteCost(g *Group, from backend.HostID, cost Cost) {
	if c := g.comparison; c != nil {
		r := c.rivals[from]
		r.cost, r.toldAt = cost, p.clock.Now
		c.rivals[from] = r
	}
}

// askCosts has the voters tell their costs, and times the leader's own trips. It returns the leader's cost, but for its slowness.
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

// compareCosts runs on each beat, and returns the best follower that has long been twice as good as its leader, or nil.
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
		// The load that keeps this leader's processor busy would go with the leadership.
		work := max(r.cost.Work, p.processorWait()*time.Duration(r.cost.Slowness)/slowness)
		distance := r.cost.distance()
		if p.strains.at != 0 && !clock.Elapsed(comparingTime, p.strains.at) { // Echoes queue on a full link too, as they would on the next leader's.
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

// GivesWay says that a leader's transfer is prepared. One that goes for being slow is not asked back for a while, which doubles each time.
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

// WouldBeSlower reports whether a voter is so much further from its quorum than the leader, or has lately led so slowly, that it
// might soon give the leadership up again. Unless that is known, it has asked, and the caller should call again.
func (p *Policy) WouldBeSlower(v *View, host backend.HostID) (slower, known bool) {
	own, noticeable := p.askCosts(v), p.clock.Span(ticks.Noticeable)
	r, told := v.Group.comparison.rivals[host]
	if !told || p.clock.Elapsed(ticks.Memory, r.toldAt) {
		return false, false
	}
	// A host that is near this one is as near to the quorum, so its trips need not be waited for.
	if r.cost.Trip == 0 || own.Trip == 0 {
		if r.cost != (Cost{}) && p.path(host).distance.trip(p.clock) > noticeable/2 {
			return false, false
		}
		r.cost.Trip = own.Trip
	}
	// A starved host may have lost the leadership to an election, and so have no cost as leader.
	stillSlow := (r.cost.AsLeader != 0 || r.cost.Work > noticeable) && r.cost.Slowness > 2*p.slowness()
	return stillSlow || 2*(r.cost.distance()+r.cost.AsLeader) > 3*(own.distance()+noticeable/2), true
}
