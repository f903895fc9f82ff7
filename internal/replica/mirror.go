package replica

import (
	"os"

	"github.com/afloat-raft/afloat/internal/store"
)

// replayingEntries is how many entries may be unapplied while the rest still tell how long the log is.
const replayingEntries = 1024

// mirrorStart selects one of the ways that journal/cheap-migration.md compares.
var mirrorStart = os.Getenv("AFLOAT_MIRROR_START")

// compactForMirror runs once a heartbeat. It shortens the logs that a new mirror is waiting to copy.
func (s *Shard) compactForMirror() {
	for _, g := range s.store.WantsCompacted() {
		if r := s.replicas[g]; r != nil && (!r.alive() || r.compactForMirror()) {
			s.afterSync(func() { s.store.Compacted(g) })
		}
	}
}

// compactForMirror takes the next step, and reports whether the log is as short as is worth while.
func (r *replica) compactForMirror() (done bool) {
	current, trifle := *r.node.Snapshot(), r.shard.host.Limits.MinKeepBytes
	fresh := r.logBytes - r.bytesAtSnapshot
	worthReplacing := fresh > max(current.Size/store.LogWorthCopying, trifle)
	switch mirrorStart {
	case "everything":
		return true
	case "trim":
		worthReplacing = false
	case "fresh":
		worthReplacing = fresh > trifle
	case "wait":
		if worthReplacing = false; r.mirrorWaitsAt == 0 {
			r.mirrorWaitsAt = current.Index + 1
		}
		if fresh > trifle && current.Index < r.mirrorWaitsAt {
			r.shard.store.Compacted(0) // so that the mirror stays patient
			return false
		}
	}
	r.shard.touch(r)
	switch {
	case r.taking != nil || r.wanted > current.Index:
		return false
	case r.compactedForMirror: // once, or a busy group would never be done
	case worthReplacing:
		r.wanted, r.compactedForMirror = r.applied, true
		return false
	case max(r.node.Commit(), current.Index)-min(r.applied, r.node.Commit()) > replayingEntries:
		return false
	}
	r.compactedForMirror = false
	if r.node.First() <= current.Index {
		r.node.Compact(current, current.Index, false)
	}
	return true
}
