package raft

import (
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A write or a read needs only a quorum. So while the group is healthy, a leader sends at once only to its quickest
// followers, which are called prompt. The other followers are called late. They get their entries with the next append
// that any group sends to their host, or after LateTime, so that many entries share one packet and one sync. They are
// not asked to confirm reads.
//
// A leader sends to its late followers too as soon as the prompt ones take twice their usual time, any voter is unfit
// or behind, or the protocol has appended an entry of its own. Safety does not depend on any of this, since any message
// may be delayed or lost anyway.

// demand is the kind of response that a leader needs from a quorum.
type demand uint8

const (
	acknowledgement demand = iota // of entries up to an index
	confirmation                  // of a read round
	demands
)

// roundsPerSurvey says how often the heartbeats that confirm a read go to every follower, and not only to a quorum, so
// that the leader knows which followers are the quickest.
const roundsPerSurvey = 64

// reached returns the highest log index that the peer has acknowledged, or the highest round of heartbeats that it has
// confirmed, depending on d.
func (p *peer) reached(d demand) uint64 {
	if d == confirmation {
		return p.readRound
	}
	return p.match
}

// goal is something that a leader needs a quorum to reach in one term. mark is a log index or the number of a round of
// heartbeats for reads, depending on demand.
type goal struct {
	node   *Node
	demand demand
	term   uint64
	mark   uint64
}

func (n *Node) goal(d demand, mark uint64) goal { return goal{n, d, n.term, mark} }

// stands reports whether the node still leads in the goal's term.
func (g *goal) stands() bool { return g.node != nil && g.node.sendsEntries() && g.node.term == g.term }

// met reports whether a quorum has reached the goal.
func (g *goal) met() bool {
	if waiting := g.node.rounds.waiting; g.demand == confirmation {
		return len(waiting) == 0 || waiting[0].round > g.mark
	}
	return g.node.commit >= g.mark
}

func (n *Node) sendsEntries() bool { return n.role == leader && !n.halted() }

// lateFollowers is the state that an event loop's leaders share in order to delay sending to the followers that their
// quorums do not need.
type lateFollowers struct {
	routes map[backend.HostID]*route
	// owing lists the routes to the hosts from which entries are being held back.
	owing []*route
	// bets lists the writes and reads that were sent only to the quickest followers, in order of deadline. If one has
	// no quorum at its deadline, it is sent to the other followers too.
	bets []bet
	// calm counts, for writes and for reads, the batches since a batch was last slowed down because it was not sent to
	// every follower.
	calm [demands]int
	// rolloutUntil is when a rolling upgrade is assumed to be over: RolloutTime after this host or a follower was last
	// seen draining or copying its store. Until then, entries are sent to every follower at once.
	rolloutUntil time.Duration
	// appendGap is a moving average of the time between the rounds in which the shard's leaders append. The last was at appendedAt.
	appendGap, appendedAt time.Duration
}

// appendsOverlap notes an event-loop round with new entries, and reports whether more than two such rounds occur during
// one sync on this host. The followers' disks are then never idle either, so holding entries back would save them no
// sync, and would only add tail latency.
func (n *Node) appendsOverlap(self *peer) bool {
	l, now := &n.host.late, n.host.Now
	sync := n.route(self).timers[acknowledgement].usual
	if now > l.appendedAt {
		l.appendGap += (min(now-l.appendedAt, 2*sync) - l.appendGap) / 8
		l.appendedAt = now
	}
	return 2*l.appendGap < sync
}

// noteFitness stops the holding back of entries from followers for RolloutTime when a host is draining or copying its
// store. That time also covers the steps of a rolling upgrade in between, in which every host is fit.
func (h *Host) noteFitness(f Fitness) {
	if f == Draining || f == Copying {
		h.late.rolloutUntil = h.In(RolloutTime)
	}
}

type bet struct {
	goal
	deadline time.Duration
}

func (l *lateFollowers) place(b bet) {
	at := len(l.bets)
	for at > 0 && l.bets[at-1].deadline > b.deadline {
		at--
	}
	l.bets = slices.Insert(l.bets, at, b)
}

// SendLate runs at the end of each event-loop round. Leaders that have waited too long for their quickest followers now
// ask the others too, and entries that are no longer worth holding back are sent. It returns the time by which it must
// be called again.
func (h *Host) SendLate() (next time.Duration) {
	l := &h.late
	h.noteFitness(h.Fitness)
	next = math.MaxInt64
	settled := 0
	for ; settled < len(l.bets); settled++ {
		if b := &l.bets[settled]; b.stands() && !b.met() {
			if h.Now < b.deadline {
				next = b.deadline
				break
			}
			b.node.wakeLate(b.demand)
		}
	}
	l.bets = slices.Delete(l.bets, 0, settled)

	l.owing = slices.DeleteFunc(l.owing, func(r *route) bool {
		if r.sentAt < h.Now && h.Now < r.dueAt && r.owedBytes < h.Limits.LateBytes {
			next = min(next, r.dueAt)
			return false
		}
		r.pay()
		return true
	})
	return next
}

// chooseLate decides from which followers to hold back the entries that were appended since the last call.
func (n *Node) chooseLate() {
	first := n.chosenUpTo + 1
	if n.chosenUpTo = n.log.last; first > n.log.last {
		if n.hasLate && !n.steady() {
			n.makeAllPrompt()
		}
		return
	}
	n.makeAllPrompt()
	self, heir := n.peer(n.host.ID), n.firstHeir()
	overlap := self != nil && n.appendsOverlap(self)
	// Some members are never delayed. The leader syncs anyway. Its heir, the first voter to campaign, needs a log that
	// can be elected, or a failover would have to wait for the next voter in rank.
	anyway := func(p *peer) bool { return overlap || p == self || p == heir || p.role == backend.Learner }
	n.betOnQuickest(n.goal(acknowledgement, n.log.last), anyway, func(p *peer) {
		p.late, n.hasLate = true, true
		n.route(p).owe(n, p, SizeOf(n.log.inMemory(first, n.log.last, n.host.Limits.LateBytes)))
	})
	if self != nil {
		n.startTiming(self, n.goal(acknowledgement, n.log.last), n.hasLate)
	}
}

// startReadRound is like startRound, but usually sends heartbeats only to the quickest quorum, which is all that a read
// needs.
func (n *Node) startReadRound() {
	n.rounds.begin()
	n.observeSelf()
	round := n.goal(confirmation, n.rounds.current)
	spared := make([]*peer, 0, 8)
	if round.mark%roundsPerSurvey != 0 {
		n.betOnQuickest(round, n.isSelf, func(p *peer) { spared = append(spared, p) })
	}
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) && !slices.Contains(spared, p) {
			n.heartbeat(p)
			n.startTiming(p, round, len(spared) > 0)
		}
	}
}

// betOnQuickest finds the quickest quorum for a goal, and calls spare for each peer outside it, except those for which
// anyway is true. The caller delays its messages to the spared peers. No peer is spared unless every voter is healthy
// (see steady), and sparing peers has not recently slowed a batch down.
func (n *Node) betOnQuickest(g goal, anyway func(*peer) bool, spare func(*peer)) {
	l := &n.host.late
	if l.calm[g.demand]++; l.calm[g.demand] <= n.host.Limits.CalmBatches || !n.steady() {
		return
	}
	// A peer that is asked anyway is preferred, unless it is much slower.
	speed := func(p *peer) uint64 {
		delay := n.route(p).timers[g.demand].expected(n.host)
		if anyway(p) {
			delay -= delay / 3
		}
		return ^uint64(delay)
	}
	needed, slowest, spared := n.quorumValue(0, speed), time.Duration(0), false
	for i := range n.peers {
		if p := &n.peers[i]; speed(p) >= needed {
			slowest = max(slowest, p.route.timers[g.demand].usual)
		} else if !anyway(p) {
			spare(p)
			spared = true
		}
	}
	if spared {
		l.place(bet{g, n.host.Now + 2*slowest})
	}
}

// steady reports whether every voter is fit and keeps up, and only the application's entries are in flight. So a group
// that a rollout is working on delays no follower.
func (n *Node) steady() bool {
	for i := range n.peers {
		if p := &n.peers[i]; p.role != backend.Learner && (p.fitness != Fit || !n.acknowledges(p)) {
			return false
		}
	}
	return !n.HandingOver() && n.announceAt <= n.commit && n.host.Now >= n.host.late.rolloutUntil
}

// firstHeir returns the voter that would campaign first if this leader failed, or nil: see rank.
func (n *Node) firstHeir() *peer {
	start := n.firstInRank()
	for i := range n.peers {
		if p := &n.peers[(start+i)%len(n.peers)]; p.role != backend.Learner && !n.isSelf(p) {
			return p
		}
	}
	return nil
}

func (n *Node) makeAllPrompt() {
	n.hasLate = false
	for i := range n.peers {
		n.peers[i].late = false
	}
}

// wakeLate sends the delayed followers the entries, or the heartbeat for a read, that the quickest followers have
// already been sent.
func (n *Node) wakeLate(d demand) {
	for i := range n.peers {
		switch p := &n.peers[i]; {
		case d == confirmation && p.readRound < n.rounds.current:
			n.heartbeat(p)
		case d == acknowledgement && p.late:
			p.late, n.hasLate = false, false
			n.replicate(p)
		}
	}
}
