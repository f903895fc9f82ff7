package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A shard bounds how many of its replicas campaign, transfer their leadership or are woken from sleep at a time, so
// that no number of groups can cause more work than the hosts get through before their timers fire. Each such replica
// holds a permit, and the others wait in a queue, where they cost nothing. A permit is given back when the work is
// done, so new requests are sent only as fast as the earlier ones are answered. See journal/design/permits.md.

// line identifies a queue of replicas that wait for a permit, which allows one to campaign, transfer its leadership or
// be woken. Each queue has Limits.Permits permits of its own, so that none holds up another. The exception is
// lineLater, which gets only the permits that lineFirst leaves unused.
type line uint8

const (
	noLine    line = iota
	lineBusy       // The group has requests.
	lineFirst      // The replica is the first in rank to campaign, or is to transfer its leadership.
	lineLater      // Another voter is due to campaign first, and will most likely have won by this one's turn.
	lineAgain      // The replica has had a permit, and has found no leader with it.
	lineRouse      // The replica sleeps, and is to make sure of the other members.
	lines
)

// permits limits how many of an event loop's replicas campaign or wake at once. It holds the queues of waiting
// replicas, and how many permits of each queue are in use.
type permits struct {
	waiting [lines][]*replica
	held    [lines]int
	askers  map[backend.HostID]asker
}

// permitHolder is a replica's state in the queues for permission (a permit) to campaign, transfer its leadership or be
// woken.
type permitHolder struct {
	// permit is the queue that has given the replica permission to campaign, transfer its leadership or wake, or
	// noLine. permittedAt is when it got that permission.
	permit      line
	permittedAt time.Duration
	// ledThen means that the replica led when it got its permit, which is therefore for a leadership transfer.
	ledThen bool
	// inLine says which queues the replica waits in for permission to campaign or wake. It may no longer need that when
	// its turn comes.
	inLine [lines]bool
	// searchedInVain means that the replica's last permission to campaign expired before it had found a leader.
	searchedInVain bool
}

func (r *replica) joinLine(l line) {
	if !r.inLine[l] {
		waiting := &r.shard.permits.waiting[l]
		r.inLine[l], *waiting = true, append(*waiting, r)
	}
}

// campaignLine returns the queue in which the replica waits for permission to campaign, or to transfer its leadership.
func (r *replica) campaignLine() line {
	switch {
	case r.inUse():
		return lineBusy
	case r.searchedInVain:
		return lineAgain
	case r.node.Leads() || r.node.CampaignsFirst():
		return lineFirst
	}
	return lineLater
}

// managePermit runs each time the event loop has processed the replica. It queues the replica for permission (a permit)
// to campaign or transfer its leadership, or gives its permit back.
//
// An idle group keeps the permit until its members have caught up, or sleep, so that the permits pace that work too. So
// does a busy group while other busy groups wait. If clients send requests to every group, all would otherwise be awake
// at once, and their heartbeats would crowd out the work.
func (r *replica) managePermit() {
	n := r.node
	if r.searchedInVain = r.searchedInVain && n.Searching(); r.permit == noLine {
		if n.WantsPermit() {
			r.joinLine(r.campaignLine())
		}
	} else if !n.Searching() && !n.Electing() && r.isThrough() {
		r.returnPermit()
	}
}

// isThrough reports whether a replica that has a leader has finished the work that follows an election, a leadership
// transfer or a wake-up, so that another replica may have its turn.
func (r *replica) isThrough() bool {
	if r.inUse() {
		gaveWay := r.ledThen && !r.node.Leads() // It must not wait for its own state machine, which may be why it went.
		return len(r.shard.permits.waiting[lineBusy]) == 0 || gaveWay || r.node.TookOver()
	}
	return r.node.Asleep() || !r.maySleep() && r.node.CaughtUp()
}

// expirePermit runs on each slow timer tick, and takes back a permission to campaign or wake that has been held for too
// long. So groups that make no progress, for example for lack of a quorum, do not hold up the others.
func (r *replica) expirePermit() {
	if r.permit == noLine {
		return
	}
	s, searching := r.shard, r.node.Searching()
	lease := raft.Timeout
	if r.permit >= lineAgain || r.node.Electing() {
		lease = raft.Memory
	} else if searching {
		lease = raft.FirstSearchTime
	}
	awaited := len(s.permits.waiting[r.permit]) > 0 || r.permit == lineFirst && len(s.permits.waiting[lineLater]) > 0
	if s.host.Elapsed(lease, r.permittedAt) && (awaited || !searching && !r.node.Electing()) {
		r.searchedInVain = searching
		r.returnPermit()
	}
}

func (r *replica) returnPermit() {
	if r.permit != noLine {
		r.shard.permits.held[r.permit]--
		r.permit = noLine
		r.node.TakePermit()
	}
}

// pool returns the queue whose allowance of permits serves l. Each queue has its own, except that lineLater shares that
// of lineFirst.
func (l line) pool() line {
	if l == lineLater {
		return lineFirst
	}
	return l
}

func (s *Shard) hasPermit(l line) bool { return s.permits.held[l.pool()] < s.host.Limits.Permits }

func (r *replica) takePermit(l line) {
	r.permit, r.permittedAt, r.ledThen = l.pool(), r.shard.host.Now, r.node.Leads()
	r.shard.permits.held[r.permit]++
}

// askPermit lets a replica campaign or transfer its leadership at once, if the limit on replicas doing so allows, and
// no other is waiting.
func (s *Shard) askPermit(group backend.GroupID) bool {
	r := s.replicas[group]
	l := r.campaignLine()
	free := s.hasPermit(l) && len(s.permits.waiting[l])+len(s.permits.waiting[l.pool()]) == 0
	if free {
		r.takePermit(l)
	}
	return free
}

// grantPermits lets the replicas that have waited longest campaign, transfer their leadership or wake, as far as the
// limits allow.
func (s *Shard) grantPermits() {
	for l := lineBusy; l < lines; l++ {
		for waiting := &s.permits.waiting[l]; len(*waiting) > 0 && s.hasPermit(l); {
			r := (*waiting)[0]
			*waiting, r.inLine[l] = dropFront(*waiting, 1), false
			if r.alive() && r.permit == noLine && (r.node.WantsPermit() || r.node.Alarm() != raft.NoAlarm) {
				r.takePermit(l)
				r.node.GivePermit()
				s.touch(r)
			}
		}
	}
}

// A host of an earlier build does not limit how many of its replicas campaign at a time. It campaigns for all of its
// groups at once, wins more than it can then lead, loses them, and begins again. So an event loop ignores most
// pre-votes of a peer that asks far more often than the limit would allow, and elects leaders without that peer.

// asker counts one peer's pre-votes.
type asker struct {
	// total is how many pre-votes the peer has sent, and recent how many of them came during the slow timer tick
	// numbered beat.
	total, recent int
	beat          uint64
	floodsUntil   time.Duration
}

// A peer counts as flooding if it sends more than floodFactor times Limits.Permits pre-votes in one beat (slow tick).
// Only one in floodShare of its pre-votes is then answered.
const floodFactor, floodShare = 8, 61

// ignoresPreVote counts a pre-vote, and reports whether to leave it unanswered because its sender is flooding. A
// candidate with a longer log is always answered, since it may be the only one that can win.
func (r *replica) ignoresPreVote(m *raft.Message) bool {
	s, h := r.shard, &r.shard.host
	if !s.dense() || m.IsRehearsal() {
		return false
	}
	a := s.permits.askers[m.From]
	if a.beat != h.Beats {
		a.recent, a.beat = 0, h.Beats
	}
	if a.total, a.recent = a.total+1, a.recent+1; a.recent > floodFactor*h.Limits.Permits {
		a.floodsUntil = h.In(raft.Timeout)
	}
	s.permits.askers[m.From] = a
	return h.Now < a.floodsUntil && a.total%floodShare != 0 && m.VoteRequest().Last.Index <= r.node.Last()
}
