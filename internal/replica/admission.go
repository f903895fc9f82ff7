package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Writes that do not fit the windows (window.go) are held, where they can still be refused. A burst, such as the
// backlog of a failover, is worked off. But once a write has queued for so long that it might not finish
// in time, the group is overloaded. Until its queue is empty, it then holds no more than half of what it has in flight.
// No backlog excuses a write that could no longer end in time, at its follower or at the leader.

// admission bounds a replica's requests.
type admission struct {
	window window
	logged logged
	// distance is the node's, as of the last time that writes were dispatched.
	distance time.Duration
	// timedAt is the last beat in which it has sent echoes.
	timedAt uint64
	// queues means that the first held write waits for a window. waitsFor is that window, if it is a shared one.
	queues   bool
	waitsFor *sharedWindow
	// lastTurn is the shard's count of turns as of the last write that this replica sent.
	lastTurn int
	// backlog is how old the oldest write was when it began to wait for nothing but a window. While a group keeps up, none gets older.
	backlog time.Duration

	pendingBytes int
	overloaded   bool
	// full means that new writes are refused before they reach the shard.
	full bool
}

// admit holds a proposal, or refuses it at once.
func (r *replica) admit(p *Proposal) {
	p.group, p.gate = r.group, r.shard.config.Gate
	if r.refuses() && !(p.insists() && r.hasRoom()) {
		r.setFull(true)
		p.fail(ErrBusy)
		return
	}
	p.startedAt, p.arrivedAt, p.bytes = r.shard.host.Now, r.shard.wall.Now, p.Bytes()
	r.charge(p.bytes)
	r.held = append(r.held, p)
}

// insists reports whether a write is refused only for want of memory.
func (p *Proposal) insists() bool { return p.ambiguous || p.overdue }

// isOverloaded reports whether the shard has lately refused a write as overload.
func (s *Shard) isOverloaded() bool { return s.host.Now < s.host.OverloadedUntil }

func (r *replica) refuses() bool {
	return !r.hasRoom() || r.overloaded && len(r.held) > 0 && 2*r.pendingBytes >= 3*r.window.inFlight()
}

// hasRoom reports whether there is memory for another request. Busy groups share
// half of the shard's; the rest is kept for groups that ask for little.
func (r *replica) hasRoom() bool {
	used, limit := r.shard.pendingBytes, r.shard.config.MaxPendingBytes
	return used <= limit/raft.BusyParts || (used <= limit && r.pendingBytes <= limit/raft.ModestParts)
}

// shed runs on each beat, and refuses the held writes that have queued for too long while others got through.
func (r *replica) shed() {
	s, h := r.shard, &r.shard.host
	if len(r.held) == 0 || !r.queues && !r.overloaded {
		r.startQueueing()
		return
	}
	if r.overloaded {
		h.OverloadedUntil = h.In(raft.Memory)
		r.node.Strained(r.onTheirWay())
	} else if r.held[0].overdue { // the others wait behind a follower's backlog
		r.excuse(r.held[0])
	}
	if h.Policy.NoteQueue(); !r.overloaded && s.wall.Elapsed(raft.Beat, r.held[0].arrivedAt) {
		r.node.Strained(r.onTheirWay()) // The leader's links may be slow.
	}
	limit := r.backlog + r.distance + s.pace(raft.QueueTime)
	r.held = slices.DeleteFunc(r.held, func(p *Proposal) bool {
		waits := p.overdue || s.wall.Now-p.arrivedAt < limit
		if p.ambiguous || s.movedAt <= p.arrivedAt || waits && r.hasTimeFor(p) {
			return false
		}
		r.overloaded, r.backlog, h.OverloadedUntil = true, 0, h.In(raft.Memory)
		r.node.Strained(r.onTheirWay())
		r.release(p)
		p.fail(ErrBusy)
		return true
	})
}

// hasTimeFor reports whether a write that was sent now would end before its caller gives it up.
func (r *replica) hasTimeFor(p *Proposal) bool {
	s := r.shard
	need := r.flightTime() + s.pace(raft.ApplyTime)
	return p.allowed == 0 || s.wall.Now+need < p.arrivedAt+p.allowed
}

// flightTime is how long a write is expected to take once it is sent, under overload. Large ones can take longer than the windows aim at.
func (r *replica) flightTime() time.Duration {
	return min(max(r.aim(), r.window.shown.took), r.shard.config.RequestTimeout/2)
}

// shedBehindLeader runs on each beat, and refuses the reads, and the writes at a barrier, that wait for entries which are queued
// behind an overload. The leader goes at the pace of its quorum, so any other follower can fall seconds behind.
func (r *replica) shedBehindLeader() {
	if !r.node.LeaderIsOverloaded() {
		return
	}
	s := r.shard
	lags := func(index uint64, since time.Duration) bool {
		return index > r.node.Commit() && s.host.Now-since >= s.pace(raft.LaggingReadTime)
	}
	r.failReads(ErrBusy, func(w *waitingRead) bool { return lags(w.index, w.startedAt) })
	r.failProposals(ErrBusy, func(p *Proposal) bool {
		return p.forward == nil && p.entry.Index == 0 && lags(p.barrierIndex, p.startedAt)
	})
}

// startQueueing follows each moment at which the held writes wait for something else than a window, such as a leader.
func (r *replica) startQueueing() {
	r.overloaded, r.backlog = r.overloaded && len(r.held) > 0, 0
	for _, p := range r.held {
		r.excuse(p)
	}
}

// excuse counts a write's age so far as a backlog.
func (r *replica) excuse(p *Proposal) {
	r.backlog = max(r.backlog, min(r.shard.wall.Now-p.arrivedAt, r.shard.config.RequestTimeout/2))
}

// setFull tells the shard's owner, which can then refuse writes before they cost anything.
func (r *replica) setFull(full bool) {
	if on := r.shard.config.OnFull; on != nil && full != r.full {
		on(r.group, full)
	}
	r.full = full
}

func (r *replica) charge(bytes int) {
	r.pendingBytes += bytes
	r.shard.pendingBytes += bytes
}
