package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A write that is in the log can no longer be refused, and every later read waits for it.
// So a leader appends only as much as its group gets through in a moment, whether the disks,
// the network, the processors or the state machine are the limit. It finds that window as
// TCP does, from how long its writes take. The rest are held, and once they have queued
// for long, they and all new ones are refused with ErrBusy. A follower does the same with
// what it forwards, or the queue would grow in the network, where nothing can be refused.
// Windows count bytes, and come down to one write, since many groups may share one limit.

// admission bounds a replica's requests.
type admission struct {
	// window bounds unappliedBytes, which this leader has appended, and forwardedBytes. One write may pass it.
	window, unappliedBytes, forwardedBytes int

	pendingBytes int
	// full means that new writes are refused before they reach the shard.
	full bool
	// Time in the queue counts from queueingSince at the earliest. That is when the leader became
	// known, or the last beat at which the writes that had waited for it were being worked off.
	queueingSince time.Duration
	// oldestAge is that of the first held write, at the last beat. answeredAt is when a write last got through.
	oldestAge, answeredAt time.Duration
}

// congestion is what a shard knows of the queues that its groups share, at disks and in the network. While writes get
// through slowly, one that waits for about as long is not lost, and its leader is not to blame. To send it
// again, or to another leader, would only make those queues longer.
type congestion struct {
	// slowWrite is how long the slowest of the recent writes took. It is forgotten at congestedUntil.
	slowWrite, congestedUntil time.Duration
	// slowGroup is the last that had a slow write. One group may be slow for reasons of its own, so
	// the others count it only until sharedUntil, which two slow groups set.
	slowGroup   backend.GroupID
	sharedUntil time.Duration
}

// queueTime is how much longer than usual a write may take now.
func (r *replica) queueTime() time.Duration {
	s := r.shard
	if s.host.Now >= s.congestedUntil || (s.slowGroup != r.group && s.host.Now >= s.sharedUntil) {
		return 0
	}
	return 2 * s.slowWrite
}

// noteSlowWrite follows the answer to a write that has taken longer than it should.
func (s *Shard) noteSlowWrite(p *Proposal) {
	now := s.host.Now
	if now >= s.congestedUntil {
		s.congestion = congestion{slowGroup: p.group}
	}
	took := now - p.sentAt
	s.slowWrite = max(took, (s.slowWrite+took)/2) // it rises at once, and falls by degrees
	s.congestedUntil = max(s.congestedUntil, s.host.In(raft.Patience+p.transferTime()), now+took)
	if p.group != s.slowGroup {
		s.slowGroup, s.sharedUntil = p.group, s.congestedUntil
	}
}

// admit holds a proposal, or refuses it at once.
func (r *replica) admit(p *Proposal) {
	if r.overloaded() {
		r.setFull(true)
		p.fail(ErrBusy)
		return
	}
	p.startedAt, p.bytes = r.shard.host.Now, p.Bytes()
	r.charge(p.bytes)
	r.held = append(r.held, p)
}

func (r *replica) overloaded() bool {
	return !r.hasRoom() || (len(r.held) > 0 && r.queuedFor(raft.Patience, r.held[0]))
}

// hasRoom reports whether there is memory for another request. Busy groups share
// half of the shard's; the rest is kept for groups that ask for little.
func (r *replica) hasRoom() bool {
	used, limit := r.shard.pendingBytes, r.shard.config.MaxPendingBytes
	return used <= limit/raft.BusyParts || (used <= limit && r.pendingBytes <= limit/raft.ModestParts)
}

// queuedFor reports whether a held write has spent some time behind others. If those
// are not getting through either, that is no overload, and it waits for a better leader.
func (r *replica) queuedFor(t raft.Ticks, p *Proposal) bool {
	h := &r.shard.host
	moving := r.answeredAt > r.queueingSince && !h.Elapsed(raft.Patience+p.transferTime(), r.answeredAt)
	return h.Elapsed(t, max(p.startedAt, r.queueingSince)) && (moving || (r.leader != 0 && r.queueTime() > 0))
}

// shed refuses the held writes that have queued for too long. One that may have been applied waits on.
func (r *replica) shed() {
	if h := &r.shard.host; len(r.held) > 0 {
		age := h.Now - r.held[0].startedAt
		if age < r.oldestAge && !h.Elapsed(raft.Patience, r.queueingSince) {
			r.queueingSince = h.Now
		}
		r.oldestAge = age
	}
	r.held = slices.DeleteFunc(r.held, func(p *Proposal) bool {
		if p.ambiguous || !r.queuedFor(raft.ShedTime, p) {
			return false
		}
		r.release(p)
		p.fail(ErrBusy)
		return true
	})
}

// hasWindow reports whether a leader may append another write.
func (r *replica) hasWindow() bool {
	if r.applied >= r.node.Last() {
		r.unappliedBytes = 0
	}
	return r.unappliedBytes < r.window
}

// resizeWindow follows the answers to some writes, of which p was the last. They should take between once and twice the target.
func (r *replica) resizeWindow(p *Proposal, answeredBytes int, target raft.Ticks) {
	h := &r.shard.host
	r.answeredAt = h.Now
	took, aim := h.Now-p.sentAt, h.Span(target)
	if h.Elapsed(raft.AppendTime, p.sentAt) {
		r.shard.noteSlowWrite(p)
	}
	switch {
	case took > 2*aim:
		r.shrinkWindow(int(int64(p.backlog) * aim.Microseconds() / max(1, took.Microseconds())))
	case took < aim && 2*p.backlog >= r.window:
		r.window += answeredBytes
	}
}

func (r *replica) shrinkWindow(to int) {
	least := max(1, r.shard.host.Limits.MinWindowBytes/max(1, len(r.shard.ordered)))
	r.window = max(least, min(r.window, to))
}

// overdue reports whether the oldest write here, or the oldest read that the leader has yet to confirm, has waited for long enough to count against it.
func (r *replica) overdue() bool {
	answered, _ := r.node.ReadAnswer()
	i := slices.IndexFunc(r.reads, func(w waitingRead) bool { return w.question > answered })
	if i >= 0 && r.shard.host.Elapsed(raft.Patience, r.reads[i].startedAt+r.queueTime()) {
		return true
	}
	for _, list := range [...][]*Proposal{r.appended, r.forwarded, r.held} {
		if len(list) > 0 {
			return r.shard.host.Elapsed(raft.Patience+list[0].transferTime(), list[0].startedAt+r.queueTime())
		}
	}
	return false
}

// transferTime is what a large write is allowed for crossing a slow network.
func (p *Proposal) transferTime() raft.Ticks {
	return raft.Timeout * raft.Ticks(p.bytes) / raft.SlowLinkBytes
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
