package replica

import (
	"errors"
	"iter"
	"maps"
	"slices"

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

// Replicas returns how many replicas the shard has.
func (s *Shard) Replicas() int { return len(s.ordered) }

// Groups yields the groups of which the shard has a replica, in any order.
func (s *Shard) Groups() iter.Seq[backend.GroupID] { return maps.Keys(s.replicas) }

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
		if c.Total++; r.dormant && r.leader != 0 && !r.dirty { // It sleeps, and so has none of the troubles below.
			c.Asleep++
			count(&c.OnProbation, r.onProbation)
			count(&c.Leading, r.leader == s.host.ID)
			continue
		}
		awaited := r.node.AwaitsAcceptance()
		c.AwaitsAcceptance = withHosts(c.AwaitsAcceptance, awaited)
		count(&c.Asleep, r.node.Asleep())
		count(&c.Leading, r.node.ServingLeader() == s.host.ID)
		count(&c.Leaderless, r.node.ServingLeader() == 0)
		count(&c.Unproven, r.node.Standing() == backend.Unproven)
		count(&c.Stale, r.node.Standing() == backend.Stale)
		count(&c.Stopped, r.stopped() != nil)
		count(&c.Removed, errors.Is(r.failure, ErrRemovalInDoubt))
		count(&c.Behind, r.node.HeardCommit() > r.node.Last())
		count(&c.OnProbation, r.onProbation)
		count(&c.Diverged, r.diverged != nil)
		count(&c.OtherHistory, len(r.strangerHosts()) > 0)
		count(&c.Waiting, awaited != nil)
		c.ApplyLag += r.node.Commit() - min(r.node.Commit(), r.applied)
	}
	c.RestoredBytes += s.restoredBytes.Load()
	c.Draining = s.draining
	if c.Elections == nil {
		c.Elections = map[string]uint64{}
	}
	for cause, n := range s.host.Elections {
		c.Elections[raft.Cause(cause).String()] += n
	}
}

// withHosts adds more hosts to a sorted list.
func withHosts(hosts, more []backend.HostID) []backend.HostID {
	for _, host := range more {
		if at, found := slices.BinarySearch(hosts, host); !found {
			hosts = slices.Insert(hosts, at, host)
		}
	}
	return hosts
}

// sayWhatIsAwaited logs which hosts' stores an operator must confirm (accept) before waiting replicas can count in
// quorums, whenever that list changes.
func (s *Shard) sayWhatIsAwaited() {
	if hosts := s.lap.awaited; len(hosts) > 0 && !slices.Equal(hosts, s.lastLap.awaited) {
		s.config.Logger.Warn("replicas wait, since too many of their groups' other voters are on stores that nobody has accepted; "+
			"if those hosts are on their real volumes, accept their stores; if not, read afloat status before you mount one", "command", raft.AcceptCommand(hosts))
	}
}

// AwaitsOwnAcceptance reports whether some replica that counts in quorums, and has a leader, does not yet see in its
// log that an operator has confirmed (accepted) this host's store.
func (s *Shard) AwaitsOwnAcceptance() bool {
	return slices.ContainsFunc(s.ordered, func(r *replica) bool { return r.alive() && r.leader != 0 && r.node.SeatUnaccepted() })
}

// HasUnacceptedSeat reports whether some replica that counts in quorums does not see in its log that an operator has
// confirmed (accepted) this host's store. Unlike AwaitsOwnAcceptance, it includes the replicas that have no leader.
func (s *Shard) HasUnacceptedSeat() bool {
	return slices.ContainsFunc(s.ordered, func(r *replica) bool { return r.alive() && r.node.SeatUnaccepted() })
}

func (r *replica) status() Status {
	r.node.Recall()
	st := r.node.Status()
	st.OtherHistory, st.Files, st.Rates = r.strangerHosts(), r.filesBeyondLog(), r.rates()
	st.Received = r.received
	st.SnapshotBytes, st.LogBytes = r.node.Snapshot().Size, r.logBytes-r.bytesAtSnapshot
	st.FileBytes = r.fileBytes()
	st.PackedBytes = r.packedBytes
	if p := r.pull; p != nil {
		st.PulledBytes = p.pulledBytes(r.shard.host.Limits.ChunkBytes)
	}
	if st.OnProbation = r.onProbation; r.diverged != nil {
		st.Diverged = r.diverged.Reason
	}
	if err := r.stopped(); err != nil {
		st.Stopped, st.Recovery = err.Error(), r.recoveryPhase()
		st.StoredBeforeFailure = r.storedBeforeFailure()
	}
	if r.noRoomAside != nil {
		st.Stopped += "; " + r.noRoomAside.Error()
	}
	return st
}
