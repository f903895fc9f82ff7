package replica

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

// fitness holds reasons why this host may be a poor place for a leader, which matter when a successor is chosen.
// Package leadership decides whether the present leader is good enough.
type fitness struct {
	replayingUntil time.Duration
	draining       bool
}

// noteSync is called when a sync ends, with the time at which it began. It reports a slow sync to the leadership
// policy.
func (s *Shard) noteSync(since time.Duration) {
	if h := &s.host; h.Elapsed(raft.SlowDisk, since) {
		h.Policy.NoteSlowSync(h.Now - since)
	}
}

// syncHasWaited reports whether the oldest sync in progress has taken at least t.
func (s *Shard) syncHasWaited(t raft.Ticks) bool {
	return len(s.syncing) > 0 && s.host.Elapsed(t, s.syncing[0].sentAt)
}

// backlogBytes is the amount of unsynced entries above which a slow sync may be due to the queue alone, and not to a
// bad disk.
const backlogBytes = 256 << 10

// diskQueuesFor reports whether more than backlogBytes are waiting for the disk, and the oldest sync has taken at least
// t.
func (s *Shard) diskQueuesFor(t raft.Ticks) bool {
	return s.unsyncedBytes > backlogBytes && s.syncHasWaited(t)
}

// judgeFitness decides how good a place for a leader this host is. A host that is only slow, or catching up, keeps the
// leaderships that it has while they make progress.
func (s *Shard) judgeFitness() {
	h := &s.host
	patience := raft.Patience
	if s.diskQueuesFor(raft.SlowDisk) && !s.diskBehind() { // The disk may only be overloaded, as any other would be.
		patience = raft.QuietTime
	}
	copying := s.store.Copying()
	switch {
	case s.draining:
		h.Fitness = raft.Draining
	case s.space.Full:
		h.Fitness = raft.Full
	case h.Policy.DiskIsSlow() || h.Policy.Starved() || s.syncHasWaited(raft.SlowDisk):
		h.Fitness = raft.Stalled
	case copying || h.Now < s.replayingUntil || s.scheduler.Count(background.Restore, background.Pull, background.Refill) > 0:
		h.Fitness = raft.Copying
	default:
		h.Fitness = raft.Fit
	}
	h.Policy.SetCopying(copying)
	h.Policy.SetLeaving(s.draining || s.space.Full || copying || h.Policy.Starved() || s.syncHasWaited(patience))
}

// answerTime is the time that an apply job is assumed to spend on answering each request.
const answerTime = 20 * time.Microsecond

// timeBatch tells the leadership policy how long a job took to apply its entries. It subtracts the time for answering
// requests, which any other leader would spend too.
func (r *replica) timeBatch(j *applyJob) {
	if len(j.reads) == 0 || r.costlyReads == nil {
		r.node.NoteBatch(r.shard.host.Now - j.startedAt - answerTime*time.Duration(len(j.winners)+len(j.reads)))
	}
}

// TransferUnlessSlower is Transfer, but fails with ErrInvalid if writes would be much slower with that voter as leader.
func TransferUnlessSlower(to backend.HostID) Task {
	transfer, approved := Transfer(to), false
	return Task{step: func(r *replica, started bool) (raft.Progress, error) {
		if member, _ := r.node.Members().Find(to); !approved && r.node.Leads() && to != r.shard.host.ID && member.Role != backend.Learner {
			switch slower, known := r.node.WouldBeSlower(to); {
			case !known:
				return raft.Waiting, nil
			case slower:
				return raft.Waiting, fmt.Errorf("host %d would be a much slower leader: %w", to, ErrInvalid)
			}
			approved = true
		}
		return transfer.step(r, started)
	}}
}

func (r *replica) nodeOrNil() *raft.Node {
	if r == nil {
		return nil
	}
	return r.node
}

func (s *Shard) logVerdict(group backend.GroupID, v raft.Verdict) {
	s.config.Logger.Debug("this leader gives way", "group", group, "action", v.Action, "reason", v.Reason, "to", v.To)
}
