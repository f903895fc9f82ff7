package replica

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Status is one replica's view of its group.
type Status struct {
	raft.Status
	// Stopped says why the replica has stopped, if it has.
	Stopped string `json:"stopped,omitempty"`
	// OtherHistory lists the hosts that have lately shown another history of this group.
	OtherHistory []backend.HostID `json:"other_history,omitempty"`
}

// Counts sums up a host's replicas.
type Counts struct {
	Total      int `json:"total"`
	Leading    int `json:"leading"`
	Leaderless int `json:"leaderless"`
	Unproven   int `json:"unproven"`
	Stale      int `json:"stale"`
	Stopped    int `json:"stopped"`
	// ApplyLag is the number of entries that are committed and not yet applied.
	ApplyLag uint64 `json:"apply_lag"`
	Draining bool   `json:"draining"`
	// Elections counts the terms that this host has campaigned in since it
	// started, by cause: "start", "timeout", "leader_down", "handover" or "no_progress".
	Elections map[string]uint64 `json:"elections"`
}

// Status describes one replica.
func (s *Shard) Status(group backend.GroupID) (Status, error) {
	r := s.replicas[group]
	if r == nil {
		return Status{}, ErrNoReplica
	}
	return r.status(), nil
}

// Statuses describes every replica.
func (s *Shard) Statuses() []Status {
	all := make([]Status, len(s.ordered))
	for i, r := range s.ordered {
		all[i] = r.status()
	}
	return all
}

// Count adds this shard's replicas to c.
func (s *Shard) Count(c *Counts) {
	count := func(n *int, condition bool) {
		if condition {
			*n++
		}
	}
	for _, r := range s.ordered {
		c.Total++
		count(&c.Leading, r.node.Leads())
		count(&c.Leaderless, r.node.Leader() == 0)
		count(&c.Unproven, r.node.Standing() == backend.Unproven)
		count(&c.Stale, r.node.Standing() == backend.Stale)
		count(&c.Stopped, r.stopped() != nil)
		c.ApplyLag += r.node.Commit() - min(r.node.Commit(), r.applied)
	}
	c.Draining = s.draining
	if c.Elections == nil {
		c.Elections = map[string]uint64{}
	}
	for cause, n := range s.host.Elections {
		c.Elections[raft.Cause(cause).String()] += n
	}
}

func (r *replica) status() Status {
	st := Status{Status: r.node.Status(), OtherHistory: r.strangerHosts()}
	if err := r.stopped(); err != nil {
		st.Stopped = err.Error()
	}
	return st
}
