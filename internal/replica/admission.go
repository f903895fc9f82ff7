package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Writes that do not fit their flow's windows (flow.go) are held, where they can still be refused. A burst, such as the
// backlog of a failover, is worked off. But once a write has queued for so long that it might not finish in time, its flow is
// overloaded. It then holds no more than half of what it has in flight, and refuses the rest at once, until it has refused none for a timeout.

// admission bounds a replica's requests.
type admission struct {
	flows  [classes]*flow
	logged logged
	travel travel
	// backlog is how old the oldest write was when it began to wait for nothing but a window. While a group keeps up, none gets older.
	backlog time.Duration

	pendingBytes int
	// refusedBytes, unless 0, is the size from which new writes are refused before they reach the shard.
	refusedBytes int32
	// queues means that some held write waits for a window.
	queues bool
}

// admit holds a proposal, or refuses it at once.
func (r *replica) admit(p *Proposal) {
	h := &r.shard.host
	p.group, p.gate, p.bytes = r.group, r.shard.config.Gate, p.Bytes()
	p.class = r.shard.classOf(p.bytes)
	if f := r.flow(p.class); f.refuses() && !(p.insists() && r.hasRoom(f.class)) {
		r.refuseFrom(r.leastRefused())
		p.fail(ErrBusy)
		return
	}
	p.startedAt = h.Now
	r.flow(p.class).charge(p.bytes)
	r.held = append(r.held, p)
}

// insists reports whether a write is refused only for want of memory.
func (p *Proposal) insists() bool { return p.ambiguous || p.overdue }

func (f *flow) overloaded() bool { return f.replica.shard.host.Now < f.overloadedUntil }

// isCrowded reports whether a flow is overloaded, and holds all that it then may.
func (f *flow) isCrowded() bool {
	return f.overloaded() && f.waits && 2*f.pendingBytes > 3*f.window.inFlight()
}

func (f *flow) refuses() bool { return !f.replica.hasRoom(f.class) || f.isCrowded() }

// hasRoom reports whether there is memory for another request of a class. Busy groups share half of the shard's, and the rest
// is kept for groups that ask for little. Against smaller requests, large writes count for half, and make no group a busy one.
func (r *replica) hasRoom(c class) bool {
	used, limit := r.shard.pendingBytes, r.shard.config.MaxPendingBytes
	shared, own := used, r.pendingBytes
	if c < large {
		if shared -= r.shard.largeBytes / 2; r.flows[large] != nil {
			own -= r.flows[large].pendingBytes
		}
	}
	return used <= limit && (shared <= limit/raft.BusyParts || own <= limit/raft.ModestParts)
}

// hasSmaller reports whether a write of a smaller class than a flow's may be held.
func (f *flow) hasSmaller() bool {
	return slices.ContainsFunc(f.replica.flows[:f.class], func(f *flow) bool { return f != nil && f.pendingBytes > 0 })
}

func (f *flow) noteOverload() {
	h := &f.replica.shard.host
	f.overloadedUntil, h.OverloadedUntil = h.In(raft.Timeout), h.In(raft.Memory)
	f.replica.node.Strained(f.replica.onTheirWay())
}

// shed runs on each beat, and refuses the held writes that have queued for too long while others got through.
func (r *replica) shed() {
	s, h, overloaded := r.shard, &r.shard.host, false
	for _, f := range r.flows {
		if f != nil && f.isCrowded() {
			f.noteOverload()
			overloaded = true
		}
	}
	if len(r.held) == 0 || !overloaded && (!r.queues || r.held[0].insists()) {
		r.startQueueing()
		return
	}
	if h.Elapsed(raft.Beat, r.held[0].startedAt) {
		r.node.Strained(r.onTheirWay())
	}
	r.held = slices.DeleteFunc(r.held, func(p *Proposal) bool {
		if p.insists() || s.movedAt <= p.startedAt || h.Now-p.startedAt < r.backlog+r.queueTime(p) {
			return false
		}
		r.backlog = 0
		r.flow(p.class).noteOverload()
		r.release(p)
		p.fail(ErrBusy)
		return true
	})
}

// queueTime returns how long a write may wait for its windows. Until its flow is found overloaded, that includes the two round
// trips in which a window opens. A small write that has come straight to the leader has no other queue before it, and may outwait a stall.
func (r *replica) queueTime(p *Proposal) time.Duration {
	limit := r.shard.pace(raft.QueueTime)
	switch {
	case r.flow(p.class).overloaded():
		return limit
	case p.class == small && p.forward == nil && r.node.Leads():
		limit *= 3
	}
	return limit + 2*r.trip()
}

// isTooLate reports whether a write has waited for a window, and might now run out of time.
// That follows a time in which nothing got through, and so nothing was shed.
func (r *replica) isTooLate(p *Proposal) bool {
	s := r.shard
	if !r.flow(p.class).waits || p.insists() || !s.host.Elapsed(raft.Beat, p.startedAt) {
		return false
	}
	return s.host.Now-p.startedAt+s.route(r.leader)[p.class].took*3/2 > s.config.RequestTimeout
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
	r.backlog = 0
	for _, p := range r.held {
		r.excuse(p)
	}
}

// excuse counts a write's age so far as a backlog.
func (r *replica) excuse(p *Proposal) {
	r.backlog = max(r.backlog, min(r.shard.host.Now-p.startedAt, r.shard.config.RequestTimeout/2))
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

// refuseFrom tells the shard's owner, which can then refuse writes before they cost anything.
func (r *replica) refuseFrom(bytes int) {
	if on := r.shard.config.OnFull; on != nil && bytes != int(r.refusedBytes) {
		on(r.group, bytes)
	}
	r.refusedBytes = int32(bytes)
}

// reviewRefusals runs whenever the replica advances.
func (r *replica) reviewRefusals() {
	if r.refusedBytes != 0 {
		r.refuseFrom(r.leastRefused())
	}
}

func (f *flow) charge(bytes int) {
	f.replica.charge(bytes)
	if f.pendingBytes += bytes; f.class == large {
		f.replica.shard.largeBytes += bytes
	}
}

func (r *replica) charge(bytes int) {
	r.pendingBytes += bytes
	r.shard.pendingBytes += bytes
}
