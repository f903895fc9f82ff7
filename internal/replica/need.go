package replica

import (
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica takes a snapshot by itself when its log has grown long enough (compaction.go). Code that needs a snapshot
// at another time, or needs it to include the state that the application keeps in its own files, calls requestSnapshot.

// need is a request for a snapshot.
type need struct {
	// index, unless 0, asks for a new snapshot that covers the entry at this index.
	index uint64
	// dropLog allows all the log that the snapshot covers to be dropped. A replica would otherwise keep its newest
	// part.
	dropLog bool
	// urgent means that somebody waits for the snapshot. It is taken even if it may not fit on the disk, and is tried
	// again until some snapshot covers index. Any other request waits for room, and ends with the first attempt.
	urgent bool
	// weighed means that the state was measured, and found to fit on the disk.
	weighed bool
	// full asks that the current snapshot hold the whole state for the next few election timeouts. The caller must keep
	// asking for as long as it needs that. See thin.go.
	full bool
}

// needs are the requests for snapshots that a replica has not met yet.
type needs struct {
	// asked combines the requests that have an index.
	asked need
	// fullUntil is when the last request for a snapshot that includes the application's state lapses.
	fullUntil time.Duration
}

// requestSnapshot adds a request to the earlier ones. One snapshot then meets them all.
func (r *replica) requestSnapshot(n need) {
	// A replica without any entry ignores a request for a full snapshot, since the group's first snapshot must not be
	// replaced before every initial member has it.
	if n.full && !r.node.Blank() && r.claimRoomForCopy() {
		r.fullUntil = r.shard.host.In(raft.Memory)
	}
	if n.index == 0 || n.urgent && n.index <= r.node.Snapshot().Index {
		return
	}
	old := r.pendingNeed()
	r.asked = need{
		index: max(old.index, n.index), dropLog: old.dropLog || n.dropLog, urgent: old.urgent || n.urgent, weighed: old.weighed || n.weighed,
	}
}

// pendingNeed returns the combined requests for a new snapshot, or the zero need if there are none. It returns none
// while the replica's forced recovery is unconfirmed: see provisional.
func (r *replica) pendingNeed() need {
	if r.asked.urgent && r.asked.index <= r.node.Snapshot().Index || r.provisional() {
		return need{}
	}
	return r.asked
}

// mustSnapshot reports whether somebody needs a snapshot of the state at an index, and it may be taken now.
func (r *replica) mustSnapshot(index uint64) bool {
	if r.repairDue(index) || r.wrongForm() {
		return true
	}
	n := r.pendingNeed()
	return n.index != 0 && index >= n.index && (n.urgent || n.weighed || r.snapshotFits())
}

// endAttemptAtSnapshot is called after each attempt to store a snapshot, successful or not. It returns the requests
// that were pending, and clears them unless they are urgent.
func (r *replica) endAttemptAtSnapshot() need {
	n := r.pendingNeed()
	if !n.urgent {
		r.asked = need{}
	}
	return n
}
