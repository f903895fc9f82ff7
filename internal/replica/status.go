package replica

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

// Status and Counts are documented in package status.
type (
	Status = status.Group
	Counts = status.Replicas
)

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
	st := r.node.Status()
	st.OtherHistory = r.strangerHosts()
	if err := r.stopped(); err != nil {
		st.Stopped = err.Error()
	}
	return st
}
