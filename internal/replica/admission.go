package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Writes that do not fit their flow's windows (flow.go) are held, where they can still be refused. A burst, such as the
// backlog of a failover, is worked off. But once a write has queued for so long that it might not finish in time, its flow is
// overloaded. It then holds no more than half of what it has in flight, and refuses the rest at once, until it has refused none for a timeout.
// No backlog excuses a write that could no longer end in time, at its follower or at the leader.

// admission bounds a replica's requests.
type admission struct {
	flows  [classes]*flow
	logged logged
	// distance is the node's, as of the last time that writes were dispatched.
	distance time.Duration
	// timedAt is the last beat in which it has sent echoes.
	timedAt uint64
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
	p.group, p.gate, p.bytes = r.group, r.shard.config.Gate, p.Bytes()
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

// insists reports whether a write is refused only for want of memory.
func (p *Proposal) insists() bool { return p.ambiguous || p.overdue }

// isOverloaded reports whether the shard has lately refused a write as overload.
func (s *Shard) isOverloaded() bool { return s.host.Now < s.host.OverloadedUntil }

// isCrowded reports whether a flow is overloaded, and holds all that it then may.
func (f *flow) isCrowded() bool {
	return f.waits && f.replica.shard.host.Now < f.overloadedUntil && 2*f.pendingBytes > 3*f.window.inFlight()
}

func (f *flow) refuses() bool { return !f.replica.hasRoom(f.class) || f.isCrowded() }

// hasRoom reports whether there is memory for another request of a class. Busy groups share half of the shard's, and the rest
// is kept for groups that ask for little. Against smaller requests, large writes count for half.
func (r *replica) hasRoom(c class) bool {
	used, limit := r.shard.pendingBytes, r.shard.config.MaxPendingBytes
	shared := used
	if c < large {
		shared -= r.shard.largeBytes / 2
	}
	return shared <= limit/raft.BusyParts || used <= limit && r.pendingBytes <= limit/raft.ModestParts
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
	if !overloaded && r.held[0].overdue { // the others wait behind a follower's backlog
		r.excuse(r.held[0])
	}
	if s.host.Policy.NoteQueue(); s.wall.Elapsed(raft.Beat, r.held[0].arrivedAt) {
		r.node.Strained(r.onTheirWay()) // The leader's links may be slow.
	}
	limit := r.backlog + r.distance + s.pace(raft.QueueTime)
	r.held = slices.DeleteFunc(r.held, func(p *Proposal) bool {
		waits := p.overdue || s.wall.Now-p.arrivedAt < limit
		if p.ambiguous || s.movedAt <= p.arrivedAt || waits && r.hasTimeFor(p) {
			return false
		}
		r.backlog = 0
		r.flow(p.class).noteOverload()
		r.release(p)
		p.fail(ErrBusy)
		return true
	})
}

// hasTimeFor reports whether a write that was sent now would end before its caller gives it up.
func (r *replica) hasTimeFor(p *Proposal) bool {
	s := r.shard
	need := r.flightTime(p) + s.pace(raft.ApplyTime)
	return p.allowed == 0 || s.wall.Now+need < p.arrivedAt+p.allowed
}

// flightTime is how long a write is expected to take once it is sent, under overload. Large ones can take longer than the windows aim at.
func (r *replica) flightTime(p *Proposal) time.Duration {
	return min(max(r.aim(), r.flow(p.class).window.shown.took), r.shard.config.RequestTimeout/2)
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
