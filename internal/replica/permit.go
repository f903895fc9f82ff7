package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A shard bounds how many of its replicas campaign, transfer their leadership or are roused from sleep at a time, so that no number
// of groups can make more work than the hosts get through before their timers fire. Each such replica holds a permit, and the rest
// wait in line, where they cost nothing. A permit is given back when the work is done, so new questions are asked only as fast as the
// earlier ones are answered. See journal/design/permits.md.

// line is a queue for permits. Each has Limits.Permits of its own, so that none holds up another, except that lineLater gets only
// those that lineFirst leaves.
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

// permits are a shard's.
type permits struct {
	waiting [lines][]*replica
	held    [lines]int
	askers  map[backend.HostID]asker
}

// permitHolder is a replica's part in that.
type permitHolder struct {
	// permit is the line whose permit the replica holds, since permittedAt.
	permit      line
	permittedAt time.Duration
	// inLine says which lines have the replica. It may have ceased to need a permit since it joined them.
	inLine [lines]bool
	// searchedInVain means that the replica's last permit ran out before it had a leader.
	searchedInVain bool
}

func (r *replica) joinLine(l line) {
	if !r.inLine[l] {
		waiting := &r.shard.permits.waiting[l]
		r.inLine[l], *waiting = true, append(*waiting, r)
	}
}

// campaignLine returns where the replica waits to campaign, or to transfer its leadership.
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

// managePermit ends each advance. It puts the replica in line, or gives its permit back.
//
// An idle group keeps the permit until its members have caught up, or sleep, so that the permits pace that work too. So does a busy one while
// other busy ones wait: if clients ask at every group, all would otherwise be awake at once, and their heartbeats would crowd out the work.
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

// isThrough reports whether a replica that has a leader has done the work that its permit was for.
func (r *replica) isThrough() bool {
	if r.inUse() {
		return len(r.shard.permits.waiting[lineBusy]) == 0 || r.node.TookOver()
	}
	return r.node.Asleep() || !r.maySleep() && r.node.CaughtUp()
}

// expirePermit runs on each beat. It keeps the groups that can get no further, as for want of a quorum, from holding up the rest.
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

// pool returns the line whose permits a line gives out.
func (l line) pool() line {
	if l == lineLater {
		return lineFirst
	}
	return l
}

func (s *Shard) hasPermit(l line) bool { return s.permits.held[l.pool()] < s.host.Limits.Permits }

func (r *replica) takePermit(l line) {
	r.permit, r.permittedAt = l.pool(), r.shard.host.Now
	r.shard.permits.held[r.permit]++
}

// askPermit gives a replica a permit if one is free, and nobody waits for it.
func (s *Shard) askPermit(group backend.GroupID) bool {
	r := s.replicas[group]
	l := r.campaignLine()
	free := s.hasPermit(l) && len(s.permits.waiting[l])+len(s.permits.waiting[l.pool()]) == 0
	if free {
		r.takePermit(l)
	}
	return free
}

// grantPermits gives the free permits to the replicas that have waited longest.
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

// A host of an earlier build has no permits. It campaigns for all of its groups at once, wins more than it can then lead, loses them,
// and begins again. So a shard ignores most pre-votes of a peer that asks far more often than permits would let it, and elects without it.

// asker counts one peer's pre-votes.
type asker struct {
	// total is how many it has sent, and recent how many since beat number beat.
	total, recent int
	beat          uint64
	floodsUntil   time.Duration
}

// A peer floods if it sends floodFactor times Limits.Permits in one beat. One in floodShare is then answered.
const floodFactor, floodShare = 8, 61

// ignoresPreVote counts a pre-vote, and reports whether to leave it unanswered. A candidate with a longer log may be the only one that can win.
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
