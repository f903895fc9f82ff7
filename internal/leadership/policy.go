// Package leadership decides which replica should lead a group. Package raft decides which may, and carries the
// decisions out.
//
// Raft replaces a leader that is silent. But a leader can send heartbeats and get little done, and a group's own timers
// cannot tell that from overload. So each cause is detected where it is visible:
//
//   - A distant leader, a starved processor and a slow state machine show in the latency that each replica would add to
//     a write, which is its cost (cost.go, echo.go).
//   - A host whose time a hypervisor takes, or whose process is often stopped, sees that by itself (lost_time.go).
//   - A disk or state machine that cannot keep up shows as a follower that is well ahead of its leader (lag.go).
//   - A network path that loses entries shows in the transport, and followers then distrust their leader (path.go,
//     distrust.go).
//   - Slow links show when they are timed with probes (speed.go).
//   - A member that is cut off from the leader alone shows in its requests for votes (partition.go).
//
// A shard has one [Policy], which owns what is known of its host and of the paths to other hosts. Each replica keeps a
// [Group], and a leader keeps a [Record] for each member; only this package reads those. A leader gives the policy a
// [View] of its group on each tick, and gets one [Verdict]. A replica that is not ticked costs the policy nothing.
//
// A timeout here is the election timeout, and a beat is a tenth of it. A rehearsal is the trial pre-vote that the
// successor runs before a leadership transfer.
//
// Safety depends on nothing here: a wrong verdict costs an election at worst. The package has no I/O, goroutine or
// randomness, and it allocates only when it first meets a host, compares costs or marks a path as slow.
package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// Policy decides whether the leaders of one event loop's groups should keep leading. All calls come from that event
// loop's goroutine.
type Policy struct {
	self   backend.HostID
	clock  *ticks.Clock
	prober Prober

	// leaving means that this host wants to transfer its leaderships to other hosts.
	leaving bool
	// late is the total time by which the event loop's iterations have started late, which shows a busy or starved
	// processor.
	late time.Duration

	paths   map[backend.HostID]*path
	echoes  uint32
	traffic traffic
	cost    hostCost
	// strains records when the writes of any of the host's groups last took much longer than their round trip.
	strains event
	// thisBeat and lastBeat are when the last two slow timer ticks, a tenth of an election timeout apart, began.
	thisBeat, lastBeat time.Duration
	blame              blame
	stalls             stalls
	lost               lostTime
}

// New returns the policy for one event loop on host self.
func New(self backend.HostID, clock *ticks.Clock, prober Prober) *Policy {
	return &Policy{self: self, clock: clock, prober: prober, paths: map[backend.HostID]*path{}}
}

// SetLeaving says whether this host's leaders should pass their leaderships to followers on fitter hosts.
func (p *Policy) SetLeaving(leaving bool) { p.leaving = leaving }

// Leaving returns the value last passed to SetLeaving.
func (p *Policy) Leaving() bool { return p.leaving }

// Beat updates the policy's measurements. The host's event loop (shard) calls it once in each tenth of an election
// timeout, before it asks whether any group should change its leader.
//
// The shards of a host share its network links, so they pool some counters. share adds n to the counter with a given
// key, and returns the host's total. The key of a peer counts that peer's acknowledgements of entries. This host's own
// id counts the bytes of traffic, and the key 0 counts the calls of NoteQueue.
func (p *Policy) Beat(share func(host backend.HostID, n uint64) uint64) {
	p.traffic.update(share(p.self, p.traffic.here))
	p.thisBeat, p.lastBeat = p.clock.Now, p.thisBeat
	p.cost.lateness.note(p.clock, p.late-p.cost.lateBefore)
	p.cost.lateBefore = p.late
	p.watchLostTime()
	p.strains.update(p.clock.Now, share(0, p.strains.here))
	p.watchBlamed()
	for to, path := range p.paths {
		p.endTiming(&path.timing)
		path.carried.update(p.clock.Now, share(to, path.carried.here))
	}
}

// Group is the policy's state for one replica in its current term. Each term begins with the zero value.
type Group struct {
	// distrust and partitioned are used while the replica is a follower.
	distrust    distrust
	partitioned partitioned
	// strain records that the group's writes have recently queued or timed out, whatever the replica's role. A leader
	// includes what its followers report.
	strain strain
	leading
}

// leading is the part of a Group that matters while the replica leads.
type leading struct {
	pace pace
	// comparison holds the latency that each follower would add as leader. It is nil until the leader first asks for
	// that.
	comparison *comparison
	// failingUntil is the time until which the group's writes count as failing, after one has timed out. The leader may
	// then resign if its links carry no entries: see tooSlowToLead.
	failingUntil time.Duration
	// backOffUntil is when the policy may propose a transfer again, after one has failed.
	backOffUntil time.Duration
	// nextForPartition is when the policy may propose another transfer to a follower that reaches a member which is cut
	// off from the leader.
	nextForPartition time.Duration
	// outdoneAt, unless 0, is when the chosen successor first reported that its network paths are fast. The leader's
	// own paths must be measured again after that time before it steps down: see isOutdone.
	outdoneAt time.Duration
	// noTransferAt is the last tick on which no transfer was under way.
	noTransferAt time.Duration
}

// Elected tells the policy that a replica has become leader, with a log that ends at index last.
func (p *Policy) Elected(g *Group, last uint64) {
	inherited := race{last, p.inheritedAt()}
	g.leading = leading{pace: pace{disk: inherited, machine: inherited}}
}

// Judge decides whether a leader should Stay, Transfer or Resign. Call it on each of the leader's ticks. The rules that
// measure something run only on the slow ticks (View.Beat).
func (p *Policy) Judge(v *View) Verdict {
	if v.Beat && p.tooSlowToLead(v) {
		p.blameLinks(v, func(backend.HostID) bool { return true })
		return Verdict{Action: Resign, Reason: WritesFail, To: v.Heir()} // a transfer would wait for the entry that is stuck
	}
	if heir := p.trustedHeir(v); heir != 0 {
		return Verdict{Action: Resign, Reason: Withholds, To: heir}
	}
	if p.tooStarvedToTransfer(v) {
		return Verdict{Action: Resign, Reason: LosesTime, To: v.Successor}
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

// considerTransfer applies the rules that can begin a transfer on any tick, the most urgent first.
func (p *Policy) considerTransfer(v *View) Verdict {
	// A leader that is only copying its store, or is in a stall no longer than its recent ones, can go on leading. So
	// it transfers only to a successor that reaches as many members. In worse cases any successor will do.
	lags, terms := p.lags(v), Terms{Contacts: AsMany}
	if !v.Votes || lags && !p.isUsualStall(v, ticks.Memory) || p.leaving && v.Fitness >= Full || v.Fitness >= Damaged {
		terms = Terms{}
	}
	// A transfer that is under way must not have stricter conditions for the successor than one that began now.
	if v.Terms.Contacts > terms.Contacts && (lags || terms.Contacts == AnyQuorum) {
		terms.QuickBytes = v.Terms.QuickBytes
		return Verdict{Action: Transfer, Reason: Urgent, To: v.Successor, Terms: terms}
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
