package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

// fitness is what makes this host a poor place for a leader. It decides who should lead
// next. Whether the present leader is good enough is for package leadership.
type fitness struct {
	replayingUntil time.Duration
	draining       bool
}

// noteSync is told when a sync that has just ended began.
func (s *Shard) noteSync(since time.Duration) {
	if h := &s.host; h.Elapsed(raft.SlowDisk, since) {
		h.Policy.NoteSlowSync(h.Now - since)
	}
}

// syncHasWaited reports whether the oldest sync that is under way has taken so long.
func (s *Shard) syncHasWaited(t raft.Ticks) bool {
	return len(s.syncing) > 0 && s.host.Elapsed(t, s.syncing[0].sentAt)
}

// judgeFitness decides whether this host is a good place for a leader. One that is
// only slow, or catching up, keeps the leaderships that it has while they make progress.
func (s *Shard) judgeFitness() {
	h := &s.host
	copying := s.store.Copying()
	switch {
	case s.draining:
		h.Fitness = raft.Draining
	case s.space.Full:
		h.Fitness = raft.Full
	case h.Policy.DiskIsSlow() || s.syncHasWaited(raft.SlowDisk):
		h.Fitness = raft.Stalled
	case copying || h.Now < s.replayingUntil || s.scheduler.Count(background.Restore, background.Pull, background.Refill) > 0:
		h.Fitness = raft.Copying
	default:
		h.Fitness = raft.Fit
	}
	h.Policy.SetCopying(copying)
	h.Policy.SetLeaving(s.draining || s.space.Full || copying || s.syncHasWaited(raft.Patience))
}

func (s *Shard) logVerdict(group backend.GroupID, v raft.Verdict) {
	s.config.Logger.Debug("this leader gives way", "group", group, "action", v.Action, "reason", v.Reason, "to", v.To)
}
