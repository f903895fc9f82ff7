package replica

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
)

// A state machine's files record which history of the group they belong to, but not which build has computed them. Only
// the store records that a build which was not trusted yet has run. So with Config.DistrustFiles, if the store is new
// or an old copy, files that go beyond its log are quarantined.
//
// The quarantine waits until a peer can supply the state. Until then the files may be the last copy, which a forced
// recovery would use.

// unknownFiles is a replica's state for quarantining state machine files that go beyond the log of a new or restored
// store, since an untrusted build may have written them.
type unknownFiles struct {
	// storeKnows is the last index that the files may hold, if the store turns out to be new or an old copy. It is
	// math.MaxUint64 if no check is pending.
	storeKnows uint64
	// storeForgot means that the store has turned out to be new or an old copy.
	storeForgot bool
	// filesCleared means that, before a pulled snapshot was stored, any files from before this store were quarantined:
	// see clearUnknownFiles.
	filesCleared atomic.Bool
}

// noteWhatStoreKnows records, as the replica starts, the last index that the state machine's files may hold if the
// store turns out to be new or old. A store that was rolled back offline to its earlier backend is exempt: it has lost
// entries, but none of its records of which builds have run.
func (r *replica) noteWhatStoreKnows() {
	if r.storeKnows = math.MaxUint64; r.shard.config.DistrustFiles && !(r.found && r.shard.store.KeepsFormerAuthority()) {
		r.storeKnows, r.storeForgot = r.node.Last(), !r.found
		if end, isOld := r.shard.config.OldLogEnd(r.group); isOld {
			r.storeKnows, r.storeForgot = min(end, r.storeKnows), true
		}
	}
}

// checkFilesKnown quarantines state machine files that go beyond a new or old store, once another replica leads.
func (r *replica) checkFilesKnown() {
	if r.storeKnows == math.MaxUint64 {
		return
	}
	r.storeForgot = r.storeForgot || r.node.Standing() == backend.Stale
	switch {
	case r.recovery != nil, r.filesCleared.Load(), r.applied > 0 && r.kept.Index <= r.storeKnows:
		r.storeKnows = math.MaxUint64 // A later machine opens files that this process has written.
		r.shard.config.OnFilesKnown(r.group)
	case r.storeForgot && r.kept.Index > r.storeKnows && r.leader != 0 && r.leader != r.shard.host.ID:
		r.machineFailed(machine.Foreign("they end with entry %d, and the store, which is new or was restored, does not know which build has applied that", r.kept.Index), 0)
	}
}

// clearUnknownFiles returns a function, to be run in a job, that quarantines the state machine's files of a replica
// that has no log. It must run before a peer's snapshot is installed, since a restart would afterwards assume that the
// files belong to this store.
func (r *replica) clearUnknownFiles() func() error {
	if r.storeKnows != 0 || r.filesCleared.Load() || !r.node.Empty() || r.machine.Kind().Open == nil || r.shard.proposers[r.group] != nil {
		return func() error { return nil }
	}
	m := r.shard.newMachine(r.kind, r.group, r.node.Incarnation())
	return func() error {
		err := errors.Join(m.OpenUpTo(0), m.Close(false))
		r.filesCleared.Store(err == nil)
		return err
	}
}
