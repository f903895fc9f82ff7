package afloat

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// These are causes of [ErrStopped], so another host may well serve the request.
var (
	// ErrProbation refuses a read on a replica that is on probation, if its leader's build cannot run the read in its place. See [Config.Probation].
	ErrProbation = replica.ErrProbation
	// ErrDiverged refuses every request from [Group.SetStateAside] on, until the replica has been refilled.
	ErrDiverged = replica.ErrDiverged
)

// StartChecksum has every replica compute a checksum of its state at one index, which it returns. Writes
// go on meanwhile. Ask each replica for its own with [Group.Checksum]. Only the leader can do it.
func (g *Group) StartChecksum(ctx context.Context) (index uint64, err error) {
	var marker atomic.Uint64
	err = g.run(ctx, replica.StartChecksum(&marker))
	return marker.Load(), err
}

// Checksum waits for the SHA-256 of this replica's state, at the index that [Group.StartChecksum] returned. What is hashed is the
// state machine's snapshot, unless the kind has a Checksum of its own.
// It fails with [ErrBusy] if the replica was busy with a snapshot that it could not give up at that index: start again.
func (g *Group) Checksum(ctx context.Context, index uint64) ([]byte, error) {
	sum, err := g.ChecksumWithResults(ctx, index)
	if err != nil {
		return nil, err
	}
	return sum.State[:], nil
}

// ChecksumWithResults is [Group.Checksum], and also returns what is needed to compare the results of the commands up to that index.
func (g *Group) ChecksumWithResults(ctx context.Context, index uint64) (status.Checksum, error) {
	var result atomic.Pointer[status.Checksum]
	if err := g.run(ctx, replica.AwaitChecksum(index, &result)); err != nil {
		return status.Checksum{}, err
	}
	return *result.Load(), nil
}

// SetStateAside is for a replica whose state differs from the other replicas'. From then on it refuses requests with [ErrDiverged] and the
// reason, and gives its state to no peer, also after a restart. It still votes. Its snapshot and log are copied to set-aside/ in the store's
// folder, and a state machine's own files go to [Kind].SetAside. The work goes on even if ctx ends.
//
// The replica waits for [Group.Refill] while its host runs this build. Any other build refills it from a peer as soon as it starts.
// Call this only once other replicas are known to have the right state: a group whose replicas are all set aside must be restored by hand.
func (g *Group) SetStateAside(ctx context.Context, reason string) error {
	return g.run(ctx, replica.SetStateAside(reason))
}

// Refill gives a replica whose state was set aside the state of one of some other members, or of any if none is named. It returns once
// the replica serves again, and at once if nothing was set aside. A member that is on probation or has diverged gives no state.
func (g *Group) Refill(ctx context.Context, from ...HostID) error {
	return g.run(ctx, replica.Refill(slices.Clone(from)))
}

// BeginProbation replaces [Config.Probation] on a host that runs, for an application that learns only then that its build is not trusted.
// Requests that are under way may still be answered from this host's state.
func (h *Host) BeginProbation(ctx context.Context, kinds ...string) error {
	kinds = slices.Clone(kinds)
	return h.eachShard(ctx, func(s *replica.Shard) { s.BeginProbation(kinds) })
}

// EndProbation lets the replicas of the kinds in [Config.Probation] lead and answer.
func (h *Host) EndProbation(ctx context.Context) error {
	return h.eachShard(ctx, (*replica.Shard).EndProbation)
}

// SetProbation puts this one replica on probation, or ends that. It changes [Config.ProbationGroups], and leaves the probation of its kind as it is.
func (g *Group) SetProbation(ctx context.Context, on bool) error {
	return g.run(ctx, replica.SetProbation(on))
}
