package replica

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica on probation runs a build whose state machine is not trusted yet. It votes, acknowledges and applies, so that its state can
// be compared with the others'. But nothing that it has computed leaves its host: the leader answers its writes (forward.go) and its
// reads (remote_read.go), and it gives no peer a snapshot.
//
// It may still win an election, since it may have the only log that can. It then holds all requests, and transfers its leadership at once.
// If no trusted replica can take over, the group waits for one: see journal/limits/impossible-to-serve-without-a-trusted-state.md.

// BeginProbation marks the replicas of some kinds of state machine as not trusted yet. They go on voting and applying,
// but avoid leading, and answer nothing from their own state.
func (s *Shard) BeginProbation(kinds []string) {
	s.config.Probation = kinds
	for _, r := range s.ordered {
		r.judgeProbation()
		r.announceLead()
		s.touch(r)
	}
}

// EndProbation marks the states of all of the event loop's replicas as trusted again, so that they may lead and answer.
func (s *Shard) EndProbation() {
	s.config.Probation = nil
	for _, r := range s.ordered {
		if r.onProbation {
			r.judgeProbation()
			s.touch(r)
		}
	}
}

// SetProbation marks one replica's state as not trusted yet, whatever its kind, or ends that. Such a replica votes, but
// avoids leading, and answers nothing from its own state.
func SetProbation(on bool) Task {
	return Task{needsNoMachine: true, step: func(r *replica, _ bool) (raft.Progress, error) {
		groups := slices.DeleteFunc(slices.Clone(r.shard.config.ProbationGroups), func(g backend.GroupID) bool { return g == r.group })
		if on {
			groups = append(groups, r.group)
		}
		r.shard.config.ProbationGroups = groups
		r.judgeProbation()
		r.announceLead()
		r.shard.touch(r)
		return raft.Done, nil
	}}
}

// judgeProbation updates whether the replica's state counts as not trusted yet (on probation). A group's only member is
// always trusted, since the group has no other state.
func (r *replica) judgeProbation() {
	c := &r.shard.config
	r.onProbation = (slices.Contains(c.Probation, r.kind) || slices.Contains(c.ProbationGroups, r.group)) && len(r.node.Members()) != 1
	r.node.SetProbation(r.onProbation)
}

// withholds reports whether the replica must give out nothing that its state machine has computed, because its build is
// not trusted yet. A leader that is the only voter still serves, as an only member does, so that adding a learner does
// not stop its group.
func (r *replica) withholds() bool {
	return r.onProbation && (!r.node.Leads() || r.node.HasOtherVoters())
}

// seeksSuccessor reports whether the replica leads, but holds its requests because its state is not trusted yet. It
// must then try on every tick to transfer its leadership.
func (r *replica) seeksSuccessor() bool { return r.withholds() && r.node.Leads() }

// probationIntervals is how many times the usual amount of log a replica lets grow while it keeps a trusted snapshot.
const probationIntervals = 32

// keepsTrustedSnapshot reports whether the replica puts off the snapshots that nobody has asked for, because its state
// is not trusted yet. The former build may have to serve whatever it finds, if no peer is trusted either, or if it is
// version 0.0.6. From the earlier snapshot and the log it computes a state of its own. That cannot help a
// state machine with files of its own, and a disk that is filling needs the room.
func (r *replica) keepsTrustedSnapshot() bool {
	return r.onProbation && r.machine.Kind().Sync == nil && r.shard.space.Pressure == 0
}

// sharesSnapshots reports whether peers may be given this replica's snapshots.
func (r *replica) sharesSnapshots() bool { return !r.withholds() && r.diverged == nil }

// sharesFirstSnapshot reports whether a blob is the group's first snapshot, which a replica gives out even while its
// state is not trusted. No command has run in it, and the other initial members can get it nowhere else, so the
// bootstrap would otherwise never finish.
func (r *replica) sharesFirstSnapshot(blob uint64) bool {
	return r.diverged == nil && r.node.HasFirstSnapshot() && r.node.Snapshot().Blob == blob
}
