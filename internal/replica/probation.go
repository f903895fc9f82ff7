package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica on probation runs a build whose state machine is not trusted yet. It votes, acknowledges and applies, so that its state can
// be compared with the others'. But nothing that it has computed leaves its host: the leader answers its writes (forward.go) and its
// reads (remote_read.go), and it gives no peer a snapshot.
//
// It may still win an election, since it may have the only log that can. It then holds all requests, and transfers its leadership at once.
// The one exception is a replica that has led for probationGrace and found no successor. Its group would otherwise not serve, so it does.
// A kind with StrictProbation has no such exception, and its group waits for a trusted replica.

// probationGrace is long enough for a leader to bring any follower that is well up to date, and to hand over to it.
// A leader that hears no trusted voter at all waits only for loneGrace, so that its group pauses little longer than for the election.
const probationGrace, loneGrace = 2 * raft.Timeout, raft.Timeout / 2

// probation is a replica's part in that.
type probation struct {
	onProbation bool
	// leadsSince is when the replica last learned of a leader. It matters only while that leader is the replica itself.
	leadsSince time.Duration
}

// BeginProbation puts the replicas of some kinds on probation. One that leads gets its full time to hand over.
func (s *Shard) BeginProbation(kinds []string) {
	s.config.Probation = kinds
	for _, r := range s.ordered {
		r.leadsSince = s.host.Now
		r.judgeProbation()
		r.announceLead()
		s.touch(r)
	}
}

// EndProbation lets all of the shard's replicas lead and answer.
func (s *Shard) EndProbation() {
	s.config.Probation = nil
	for _, r := range s.ordered {
		if r.onProbation {
			r.judgeProbation()
			s.touch(r)
		}
	}
}

// judgeProbation exempts a group of one or two members, since no other replicas of such a group could agree on its state.
// A strict probation exempts only a sole member, so that it does not end when a dead member is removed.
func (r *replica) judgeProbation() {
	members := len(r.node.Members())
	r.onProbation = slices.Contains(r.shard.config.Probation, r.kind) && members != 1 && (members != 2 || r.strictProbation())
	r.node.SetProbation(r.onProbation)
}

func (r *replica) strictProbation() bool {
	kind := r.machine.Kind()
	return kind != nil && kind.StrictProbation
}

// withholds reports whether probation keeps the replica from giving out anything that its state machine has computed.
func (r *replica) withholds() bool {
	if !r.onProbation || !r.node.Leads() || r.leader != r.shard.host.ID || r.term != r.node.Term() {
		return r.onProbation
	}
	if r.strictProbation() {
		return true
	}
	grace := loneGrace
	if r.node.HearsTrustedVoter() {
		grace = probationGrace
	}
	return r.node.HasOtherVoters() && !r.shard.host.Elapsed(grace, r.leadsSince)
}

// seeksSuccessor reports whether the replica leads and holds requests, so that it must try on every tick to hand over.
func (r *replica) seeksSuccessor() bool { return r.withholds() && r.node.Leads() }

// sharesSnapshots reports whether peers may be given this replica's snapshots.
func (r *replica) sharesSnapshots() bool { return !r.withholds() && r.diverged == nil }

// sharesFirstSnapshot reports whether a blob is the group's first snapshot, which even a replica on probation gives out. No command
// has run in it, and the other founders can get it nowhere else, so the group would never be founded.
func (r *replica) sharesFirstSnapshot(blob uint64) bool {
	return r.diverged == nil && r.node.HasFirstSnapshot() && r.node.Snapshot().Blob == blob
}
