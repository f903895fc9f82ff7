package replica

const (
	// replayingEntries is how many entries may be unapplied before the size of the applied entries stops being a good
	// measure of the log's length.
	replayingEntries = 1024
	// rehearsalEntries is how much of a log is kept for a migration while the application's next level is still to be
	// turned on. If the group is idle by then, the commit's rehearsal has no other commands to try.
	rehearsalEntries = 128
)

// compactForMirror runs on each slow timer tick. During a migration, it shortens the logs that the store is waiting to
// copy to the new backend (the mirror).
func (s *Shard) compactForMirror() {
	for _, g := range s.store.WantsCompacted() {
		if r := s.replicas[g]; r != nil && (!r.alive() || r.compactForMirror()) {
			s.afterSync(func() { s.store.Compacted(g) })
		}
	}
}

// compactForMirror takes the next step in compacting the replica's log, so that a migration to another backend has less
// to copy. It reports whether the log is as short as is worthwhile.
func (r *replica) compactForMirror() (done bool) {
	current := *r.node.Snapshot()
	r.shard.touch(r)
	var keep uint64
	if r.shard.config.Rehearses && r.machine.Kind().Level > r.level.App {
		keep = rehearsalEntries
	}
	switch {
	case r.broken != nil, r.diverged != nil, r.job.replica != nil && r.shard.host.Now-r.job.startedAt >= r.shard.config.RequestTimeout:
		r.askedForMirror = false
		return true // no snapshot will come while its state machine fails or hangs
	case r.taking != nil || r.pendingNeed().urgent:
		return false
	case r.askedForMirror: // Ask only once, or a busy group would never be done.
	case r.logExceeds(r.shard.store.LogWorthCopying()):
		r.requestSnapshot(need{index: r.applied, dropLog: keep == 0, urgent: true})
		r.askedForMirror = true
		return false
	case max(r.node.Commit(), current.Index)-min(r.applied, r.node.Commit()) > replayingEntries:
		return false
	}
	r.askedForMirror = false
	last := r.node.Last()
	if upTo := min(current.Index, last-min(last, keep)); r.node.First() <= upTo {
		r.node.Compact(current, upTo, true) // Keep what followers lack: copying that to the mirror is cheaper than sending a snapshot.
	}
	return true
}

// logExceeds reports whether the log after the snapshot is longer than both Limits.MinKeepBytes and the snapshot's size
// divided by parts.
func (r *replica) logExceeds(parts int64) bool {
	return r.logBytes-r.bytesAtSnapshot > max(r.node.Snapshot().Size/parts, r.shard.host.Limits.MinKeepBytes)
}

// mayCompactEarly reports whether the log is so long that a migration to another backend would first ask for a
// snapshot, and the disk has room for one. It takes half the migration's own threshold, since the log keeps growing
// until it is copied.
func (r *replica) mayCompactEarly() bool {
	return r.alive() && r.logExceeds(2*r.shard.store.LogWorthCopying()) && r.snapshotFits()
}

// SnapshotLongLogs starts, ahead of a migration to another backend, the snapshots that would shorten the logs to be
// copied, as far as the disk has room. They are ordinary snapshots, so the usual amount of log is still kept for
// followers.
func (s *Shard) SnapshotLongLogs() {
	for _, r := range s.ordered {
		if r.mayCompactEarly() {
			r.requestSnapshot(need{index: r.applied})
			s.touch(r)
		}
	}
}

// EarlySnapshots returns how many of the snapshots that SnapshotLongLogs began are still to come.
func (s *Shard) EarlySnapshots() (count int) {
	for _, r := range s.ordered {
		if r.pendingNeed().index != 0 && r.mayCompactEarly() {
			count++
		}
	}
	return count
}
