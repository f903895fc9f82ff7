package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// This file is admission control. A flow is one group's writes of one size class, and its windows bound the bytes in
// flight (flow.go). A write that does not fit is held in a queue, where it can still be refused. A burst, such as the
// backlog after a failover, is worked off. But once a write has queued for so long that it might not finish in time,
// its flow is overloaded. The flow then queues no more than half of what it has in flight, and refuses further writes
// at once, until it has refused none for an election timeout.
//
// Even during a backlog, a write is refused if it could no longer finish in time, at its follower or at the leader.

// admission is a replica's state for admission control, which bounds its pending requests.
type admission struct {
	flows  [classes]*flow
	logged logged
	// distance is the network time of a write ([raft.Node.Distance]), as of the last time that writes were dispatched.
	distance time.Duration
	// timedAt is the number of the last slow timer tick in which the replica has pinged its peers to measure round-trip
	// times.
	timedAt uint64
	// backlog is how long the oldest write had already waited, for example for a leader, when it began to wait only for
	// the limits on bytes in flight. That time does not count as overload. While a group keeps up, no write gets older
	// than this.
	backlog time.Duration

	pendingBytes int
	// refusedBytes, unless 0, is the size from which new writes are refused before they reach the event loop.
	refusedBytes int32
	// queues means that some write is held because too many bytes are already in flight.
	queues bool
}

// admit adds a proposal to the queue of held writes, or refuses it at once with ErrBusy.
func (r *replica) admit(p *Proposal) {
	p.group, p.gate, p.bytes = r.group, r.shard.config.Gate, p.Bytes()
	if r.hinders(p) {
		return
	}
	p.class = r.shard.classOf(p.bytes)
	f := r.flow(p.class)
	if f.refuses() && !(p.insists() && r.hasRoom(p.class)) {
		r.refuseFrom(r.leastRefused())
		p.fail(ErrBusy)
		return
	}
	p.startedAt, p.arrivedAt = r.shard.host.Now, r.shard.wall.Now
	f.charge(p.bytes)
	r.held = append(r.held, p)
}

// insists reports whether a write has been sent before or is part of a backlog, and so is refused only when memory is
// short.
func (p *Proposal) insists() bool { return p.ambiguous || p.overdue }

// isOverloaded reports whether this event loop has lately refused a write because of overload.
func (s *Shard) isOverloaded() bool { return s.host.Now < s.host.OverloadedUntil }

// isCrowded reports whether a group's writes of one size class are overloaded, and their queue is full. Under overload,
// the queue may hold half as many bytes as are in flight.
func (f *flow) isCrowded() bool {
	return f.waits && f.replica.shard.host.Now < f.overloadedUntil && 2*f.pendingBytes > 3*f.window.inFlight()
}

func (f *flow) refuses() bool { return !f.replica.hasRoom(f.class) || f.isCrowded() }

// hasRoom reports whether there is memory for another request of a size class, where reads count as small. Busy groups
// may use half of the event loop's MaxPendingBytes, and groups that have little pending may use three quarters. The
// requests of other classes count at half their size, so a flood of one class leaves room for the rest.
func (r *replica) hasRoom(c class) bool {
	s, limit := r.shard, r.shard.config.MaxPendingBytes
	share := limit / raft.BusyParts
	if r.pendingBytes <= limit/raft.ModestParts {
		share += share / 2
	}
	return s.pendingBytes <= limit && (s.pendingBytes+s.classBytes[c])/2 <= share
}

// hasSmaller reports whether the replica has unanswered writes of a smaller size class than f's. Those writes may still
// be queued.
func (f *flow) hasSmaller() bool {
	return slices.ContainsFunc(f.replica.flows[:f.class], func(f *flow) bool { return f != nil && f.pendingBytes > 0 })
}

func (f *flow) noteOverload() {
	h := &f.replica.shard.host
	f.overloadedUntil, h.OverloadedUntil = h.In(raft.Timeout), h.In(raft.Memory)
	f.replica.node.Strained(f.replica.onTheirWay())
}

// shed runs on each beat (slow tick), and refuses the held writes that have queued for too long while other writes got
// through.
func (r *replica) shed() {
	s, overloaded := r.shard, false
	for _, f := range r.flows {
		if f != nil && f.isCrowded() {
			f.noteOverload()
			overloaded = true
		}
	}
	if len(r.held) == 0 || !r.queues && !overloaded {
		r.startQueueing()
		return
	}
	if !overloaded && r.held[0].overdue { // The other writes wait behind a follower's backlog, which is not overload.
		r.excuse(r.held[0])
	}
	if s.host.Policy.NoteQueue(); s.wall.Elapsed(raft.Beat, r.held[0].arrivedAt) {
		r.node.Strained(r.onTheirWay()) // The leader's links may be slow.
	}
	limit, movedAt := r.backlog+r.distance+s.pace(raft.QueueTime), r.lastMoved()
	r.held = slices.DeleteFunc(r.held, func(p *Proposal) bool {
		waits := p.overdue || s.wall.Now-p.arrivedAt < limit
		if p.ambiguous || movedAt <= p.arrivedAt || waits && r.hasTimeFor(p) {
			return false
		}
		r.backlog = 0
		r.flow(p.class).noteOverload()
		r.release(p)
		p.fail(ErrBusy)
		return true
	})
}

// lastMoved returns when a write last got through that this replica's writes may have queued behind.
func (r *replica) lastMoved() time.Duration {
	p := r.shard.route(r.leader)[large].pool
	p.lock()
	defer p.unlock()
	if p.landedFor == r.shard {
		return r.shard.movedAt
	}
	return max(r.shard.movedAt, p.landedAt)
}

// hasTimeFor reports whether a write that was sent now would finish before its caller's deadline.
func (r *replica) hasTimeFor(p *Proposal) bool {
	s := r.shard
	need := r.flightTime(p) + s.pace(raft.ApplyTime)
	return p.allowed == 0 || s.wall.Now+need < p.arrivedAt+p.allowed
}

// flightTime returns how long a write is expected to take once it is sent, under overload. Large writes can take longer
// than the latency that admission control aims for.
func (r *replica) flightTime(p *Proposal) time.Duration {
	return min(max(r.aim(), r.flow(p.class).window.shown.took), r.shard.config.RequestTimeout/2)
}

// shedBehindLeader runs on each beat (slow tick). If the leader is overloaded, it refuses the requests that have waited
// too long for this follower to catch up: reads, and writes that wait for a read index (see Proposal.barrier). The
// leader goes at the pace of its quorum, so any other follower can fall seconds behind.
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

// startQueueing restarts the measurement of queueing time. It is called whenever the held writes have been waiting for
// something other than the limits on bytes in flight, such as a leader.
func (r *replica) startQueueing() {
	r.backlog = 0
	for _, p := range r.held {
		r.excuse(p)
	}
}

// excuse adds a write's waiting time so far to the backlog, so that it does not count as overload.
func (r *replica) excuse(p *Proposal) {
	r.backlog = max(r.backlog, min(r.shard.wall.Now-p.arrivedAt, r.shard.config.RequestTimeout/2))
}

// leastRefused returns the size of the smallest write that would be refused now, or 0.
func (r *replica) leastRefused() int {
	for _, f := range r.flows {
		if f != nil && f.refuses() {
			return r.shard.leastBytes(f.class)
		}
	}
	return 0
}

// refuseFrom tells the host, through Config.OnFull, the size from which this group's writes are refused, or 0 for none.
// The host can then refuse them before they cost anything.
func (r *replica) refuseFrom(bytes int) {
	if on := r.shard.config.OnFull; on != nil && bytes != int(r.refusedBytes) {
		on(r.group, bytes)
	}
	r.refusedBytes = int32(bytes)
}

// reviewRefusals runs whenever the event loop processes the replica, and tells the host if the size from which writes
// are refused has changed.
func (r *replica) reviewRefusals() {
	if r.refusedBytes != 0 {
		r.refuseFrom(r.leastRefused())
	}
}

func (f *flow) charge(bytes int) {
	f.pendingBytes += bytes
	f.replica.chargeClass(f.class, bytes)
}

// charge counts the bytes of a read.
func (r *replica) charge(bytes int) { r.chargeClass(small, bytes) }

func (r *replica) chargeClass(c class, bytes int) {
	r.pendingBytes += bytes
	r.shard.pendingBytes += bytes
	r.shard.classBytes[c] += bytes
}
