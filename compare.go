package afloat

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// These errors are causes of [ErrStopped]. They concern one replica, so try the request on another host.
var (
	// ErrProbation refuses a read on a replica whose new build is not yet trusted to answer, when the leader's build is
	// too old to run the read in its place. See [Config.Probation].
	ErrProbation = replica.ErrProbation
	// ErrDiverged refuses every request after [Group.SetStateAside], until the replica has a peer's state.
	ErrDiverged = replica.ErrDiverged
)

// StartChecksum makes every replica compute a checksum of its state at one log index, and returns that index. Writes
// go on meanwhile. Call it on the leader, and then call [Group.Checksum] on each host.
func (g *Group) StartChecksum(ctx context.Context) (index uint64, err error) {
	var marker atomic.Uint64
	err = g.run(ctx, replica.StartChecksum(&marker))
	return marker.Load(), err
}

// StartPlannedChecksum is [Group.StartChecksum], but only the replicas in the plan hash their state, and more quickly.
// Call [Group.ChecksumWithResults] on those.
func (g *Group) StartPlannedChecksum(ctx context.Context, plan status.ChecksumPlan) (index uint64, err error) {
	var marker atomic.Uint64
	err = g.run(ctx, replica.StartPlannedChecksum(plan, &marker))
	return marker.Load(), err
}

// Checksum waits for the SHA-256 of this replica's state, at the index that [Group.StartChecksum] returned. It hashes
// the state machine's snapshot, unless the kind has its own Checksum. It fails with [ErrBusy] if the replica was
// taking a snapshot at that index which it could not abandon. Call StartChecksum again in that case.
func (g *Group) Checksum(ctx context.Context, index uint64) ([]byte, error) {
	sum, err := g.ChecksumWithResults(ctx, index)
	if err != nil {
		return nil, err
	}
	if sum.State == [len(sum.State)]byte{} {
		return nil, fmt.Errorf("%w: the plan of the checksum at entry %d asked this replica for no SHA-256", ErrInvalid, index)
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

// SetStateAside quarantines the state of a replica that differs from the other replicas. The replica still votes. But
// it refuses requests with [ErrDiverged] and the reason, and sends its state to no peer, even after a restart. Its
// snapshot and log are copied to set-aside/ in the store's folder, and [Kind].SetAside is called for a state
// machine's own files. The work goes on even if ctx ends.
//
// While the host runs this build, the replica waits for [Group.Refill]. Any other build fetches a peer's state as
// soon as it starts. Call SetStateAside only once other replicas are known to have the right state: a group whose
// replicas are all quarantined must be restored by hand.
func (g *Group) SetStateAside(ctx context.Context, reason string) error {
	return g.run(ctx, replica.SetStateAside(reason))
}

// Refill replaces a state that [Group.SetStateAside] has quarantined with that of one of the members in from, or of any
// member if from is empty. It uses no member whose own state is quarantined, or whose new build is not trusted yet. It
// returns once the replica serves again, and at once if nothing was quarantined.
func (g *Group) Refill(ctx context.Context, from ...HostID) error {
	return g.run(ctx, replica.Refill(slices.Clone(from)))
}

// BeginProbation replaces [Config.Probation] on a running host, for an application that learns only after [Start]
// that its build is not trusted. Requests that are already in progress may still be answered from this host's state.
func (h *Host) BeginProbation(ctx context.Context, kinds ...string) error {
	kinds = slices.Clone(kinds)
	return h.eachShard(ctx, func(s *replica.Shard) { s.BeginProbation(kinds) })
}

// EndProbation declares this build trusted, so that the replicas of the kinds in [Config.Probation] may lead and
// answer.
func (h *Host) EndProbation(ctx context.Context) error {
	return h.eachShard(ctx, (*replica.Shard).EndProbation)
}

// SetProbation begins or ends this one replica's probation, in which it votes but neither leads nor answers from its
// own state. [Config.ProbationGroups] does the same at the start. A replica whose whole kind is on probation stays on
// it.
func (g *Group) SetProbation(ctx context.Context, on bool) error {
	return g.run(ctx, replica.SetProbation(on))
}
