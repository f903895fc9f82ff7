// Package leadership decides who should lead. Package raft decides who may, and carries the decisions out.
//
// Raft replaces a leader that is silent. But a leader can send heartbeats and get little done, and a group's own
// timers cannot tell that from overload. So each cause is judged where it can be seen:
//
//   - Distance, a starved processor and a slow state machine show in what each replica would add to a write (cost.go, echo.go).
//   - A disk or state machine that cannot keep up shows as a follower that is well ahead of its leader (lag.go).
//   - A path that loses entries shows in the transport, and followers then distrust their leader (path.go, distrust.go).
//   - Slow links show when they are timed with probes (speed.go).
//   - A member that is cut off from the leader alone shows in its requests for votes (partition.go).
//
// A shard has one [Policy], which owns what is known of its host and of the paths to other hosts. Each replica keeps
// a [Group], and a leader keeps a [Record] for each member; only this package reads those. A leader shows the policy
// a [View] of its group on each tick, and gets one [Verdict]. A replica that is not ticked costs the policy nothing.
//
// Safety rests on nothing here: a wrong verdict costs an election at worst. The package has no I/O, goroutine
// or randomness, and it allocates only when it first meets a host, compares costs or blames a path.
package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// Policy judges the leaders of one shard's groups. All calls come from that shard's goroutine.
type Policy struct {
	self   backend.HostID
	clock  *ticks.Clock
	prober Prober

	// leaving means that this host wants to be rid of its leaderships.
	leaving bool
	// backlogUntil is a while after the disk last had a backlog.
	backlogUntil time.Duration
	// late is the total by which the shard's rounds have begun late.
	late time.Duration

	paths   map[backend.HostID]*path
	echoes  uint32
	traffic traffic
	cost    hostCost
	// strains has when writes of any group last took much longer than their round trip.
	strains event
	// thisBeat and lastBeat are when the last two beats began.
	thisBeat, lastBeat time.Duration
	blame              blame
	stalls             stalls
}

// New returns the policy of a shard on host self.
func New(self backend.HostID, clock *ticks.Clock, prober Prober) *Policy {
	return &Policy{self: self, clock: clock, prober: prober, paths: map[backend.HostID]*path{}}
}

// SetLeaving says whether this host's leaders should pass their leaderships to followers on fitter hosts.
func (p *Policy) SetLeaving(leaving bool) { p.leaving = leaving }

// Leaving returns what SetLeaving last said.
func (p *Policy) Leaving() bool { return p.leaving }

// Beat runs once on each beat of the shard, before any group is judged.
//
// The shards of a host share its links, so they pool some counts. share adds n to a count and returns the host's total.
// Under a peer's id it counts that peer's acknowledgements of entries, under this host's own id the bytes of traffic, and under 0 the strains.
func (p *Policy) Beat(share func(host backend.HostID, n uint64) uint64) {
	p.traffic.update(share(p.self, p.traffic.here))
	p.thisBeat, p.lastBeat = p.clock.Now, p.thisBeat
	p.cost.lateness.note(p.clock, p.late-p.cost.lateBefore)
	p.cost.lateBefore = p.late
	p.strains.update(p.clock.Now, share(0, p.strains.here))
	p.watchBlamed()
	for to, path := range p.paths {
		p.endTiming(&path.timing)
		path.carried.update(p.clock.Now, share(to, path.carried.here))
	}
}

// Group is the policy's memory of one replica's current term. The zero value is that of a new term.
type Group struct {
	// These matter while the replica follows.
	distrust    distrust
	partitioned partitioned
	// strain is kept in any role. A leader adds what its followers report.
	strain strain
	leading
}

// leading is the part of a Group that matters while the replica leads.
type leading struct {
	pace pace
	// comparison is nil until the leader first asks for a cost.
	comparison *comparison
	// failingUntil is a while after a write was last given up: see tooSlowToLead.
	failingUntil time.Duration
	// backOffUntil is when the policy may propose a transfer again, after one has failed.
	backOffUntil time.Duration
	// nextForPartition is when it may propose another transfer for a partially partitioned member.
	nextForPartition time.Duration
	// outdoneAt, unless 0, is when the present successor first showed more quick paths than this leader has.
	outdoneAt time.Duration
}

// Elected says that a replica has become leader, with a log that ends at index last.
func (p *Policy) Elected(g *Group, last uint64) {
	inherited := race{last, p.inheritedAt()}
	g.leading = leading{pace: pace{disk: inherited, machine: inherited}}
}

// Judge returns the verdict on a leader: Stay, Transfer or Resign. Call it on each of the leader's ticks.
// The rules that measure something run only on beats.
func (p *Policy) Judge(v *View) Verdict {
	if v.Beat && p.tooSlowToLead(v) {
		p.blameLinks(v, func(backend.HostID) bool { return true })
		return Verdict{Action: Resign, Reason: WritesFail, To: v.Heir()} // a transfer would wait for the entry that is stuck
	}
	if heir := p.trustedHeir(v); heir != 0 {
		return Verdict{Action: Resign, Reason: Withholds, To: heir}
	}
	verdict := p.considerTransfer(v)
	if !v.Beat {
		return verdict
	}
	p.watchProgress(v)
	if next := p.compareCosts(v); next != nil && verdict.Action == Stay && p.mayBeginTransfer(v) {
		return v.transferTo(next, Slower, Terms{Contacts: AsMany, Slower: true})
	}
	if goal, slow := p.watchSpeed(v); slow && verdict.Action == Stay && p.mayBeginTransfer(v) {
		v.Group.outdoneAt = 0
		return v.transferTo(v.successor(Stalled), SlowPaths, Terms{Contacts: MoreQuick, QuickBytes: goal})
	}
	return verdict
}

// considerTransfer applies the rules that can begin a transfer on any tick, the most pressing first.
func (p *Policy) considerTransfer(v *View) Verdict {
	// A leader that only copies, or is in a stall like its last ones, can go on. So it leaves no member cut off by giving way.
	lags, terms := p.lags(v), Terms{Contacts: AsMany}
	if !v.Votes || lags && !p.isUsualStall(v, ticks.Memory) || p.leaving && v.Fitness >= Full || v.Fitness >= Damaged {
		terms = Terms{}
	}
	if v.Terms.Contacts != AnyQuorum && terms.Contacts == AnyQuorum {
		return Verdict{Action: Transfer, Reason: Urgent, To: v.Successor, Terms: Terms{QuickBytes: v.Terms.QuickBytes}}
	}
	if !p.mayBeginTransfer(v) {
		return Verdict{}
	}
	if v.Removed {
		return v.transferTo(v.successor(Draining+1), Removed, Terms{})
	}
	if lags {
		if next := v.successor(Draining); next != nil {
			return v.transferTo(next, Lags, terms)
		}
	}
	if p.leaving || v.Fitness >= Damaged {
		limit := v.Fitness
		if limit == Stalled {
			limit = Copying // A host that copies will stall in its turn.
		}
		return v.transferTo(v.successor(limit), Unfit, terms)
	}
	if v.RejoinOverdue {
		if next := v.laterVouching(); next != nil {
			return v.transferTo(next, RejoinWaits, Terms{})
		}
	}
	return p.transferForPartition(v)
}

func (p *Policy) mayBeginTransfer(v *View) bool {
	return v.Successor == 0 && p.clock.Now >= v.Group.backOffUntil
}
