package replica

import "github.com/afloat-raft/afloat/internal/store"

// replayingEntries is how many entries may be unapplied while the rest still tell how long the log is.
const replayingEntries = 1024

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
	current, fresh := *r.node.Snapshot(), r.logBytes-r.bytesAtSnapshot
	r.shard.touch(r)
	switch {
	case r.taking != nil || r.wanted > current.Index:
		return false
	case r.compactedForMirror: // once, or a busy group would never be done
	case fresh > max(current.Size/store.LogWorthCopying, r.shard.host.Limits.MinKeepBytes):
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
