package replica

import (
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// fitness is what lately made this host a poor place for a leader.
type fitness struct {
	// The host reports a slow disk sooner than it acts on one, and for longer, so
	// that leadership does not go round among hosts that are all slow.
	slowUntil, stalledUntil time.Duration
	// replayingUntil is a little after a state machine was last fed from the stored log.
	replayingUntil time.Duration
	draining       bool
}

func (s *Shard) noteDiskWait(wait time.Duration) {
	timeout := s.host.ElectionTimeout
	if wait > timeout/4 {
		s.slowUntil = s.host.Now + 5*timeout
	}
	if wait > timeout/2 {
		s.stalledUntil = s.host.Now + timeout
	}
}

// judgeFitness decides whether this host is a good place for a leader. One that
// is only catching up, from snapshots or its own log, keeps the leaderships that it has.
func (s *Shard) judgeFitness() {
	h := &s.host
	if len(s.syncing) > 0 {
		s.noteDiskWait(h.Now - s.syncing[0].sentAt)
	}
	copying := s.store.Copying()
	switch {
	case s.draining:
		h.Fitness = raft.Draining
	case s.space.Full:
		h.Fitness = raft.Full
	case h.Now < s.slowUntil:
		h.Fitness = raft.Stalled
	case copying || s.gates[gatePull].busy() || s.gates[gateRestore].busy() || s.gates[gateRefill].busy() || h.Now < s.replayingUntil:
		h.Fitness = raft.Copying
	default:
		h.Fitness = raft.Fit
	}
	h.Leaving = s.draining || s.space.Full || copying || h.Now < s.stalledUntil
}
