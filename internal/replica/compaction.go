package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// This file decides when a replica takes a snapshot, and how much log it keeps.
// journal/design/space.md has the measurements behind its numbers.

const (
	// logPerSnapshot makes a replica take a snapshot once the log since its last snapshot is this many times that
	// snapshot's size. So it stores 1+logPerSnapshot times its data, and writes 1+1/logPerSnapshot times its log.
	logPerSnapshot = 0.84
	// snapshotSpread is the largest fraction by which a replica takes its snapshot early, so that a group's hosts, and
	// a host's groups, do not all write at once.
	snapshotSpread = 0.08
	// On a disk that is filling, both the interval between snapshots and the kept log shrink, but no further than to
	// these fractions.
	leastIntervalShare, leastKeptShare = 1.0 / 8, 1.0 / 64

	// thinPerKeep is how many snapshots without the application's state (thin ones: see thin.go) are taken while the
	// log grows by the amount that is kept for followers. They cost little, and a restart must read only the log after
	// the last one.
	thinPerKeep = 8
	// marksPerKeep is the number of equal parts into which the log that is kept for followers is divided. Old log is
	// dropped one part at a time.
	marksPerKeep = 16
	// maxChanges bounds the entries between two snapshots that change the members, the records of their stores, or the
	// feature levels. Each restart of a member may add one, and they are kept in memory and in the replica's state
	// record.
	maxChanges = 256
	// maxTerms bounds the number of terms in the log. The replica's state record lists them all, and each election
	// writes that record several times.
	maxTerms = 1024
)

// compaction is what a replica knows of its log's size.
type compaction struct {
	// logBytes is the size of all entries applied since the replica started. bytesAtSnapshot is its value at the
	// current snapshot.
	logBytes, bytesAtSnapshot int64
	appliedAt                 time.Duration
	// packedBytes is how many bytes compression has saved in the entries since the snapshot.
	packedBytes int64
	// marks are the points at which the log may be cut, oldest first. Each pairs a log index with the value of logBytes
	// there. The first is the newest point that has enough log after it for followers.
	marks []mark
	// expendable is the index up to which the log may be dropped, once a snapshot covers it.
	expendable uint64
	archiving

	// Only the state machine knows how much a delete has freed. To measure (weigh) its state, the replica has it write
	// a snapshot whose bytes are counted, and not stored.
	freed   bool          // a request that frees space was applied since the state was last measured
	reweigh bool          // the last measurement was taken during writes, so another follows once they end
	weighAt time.Duration // the earliest time for the next measurement
}

type mark struct {
	index uint64
	bytes int64
}

// capture is the purpose for which the state machine writes out its state.
type capture uint8

const (
	captureNothing capture = iota
	captureToWeigh
	captureToStore
	captureToHash
	captureToStream
	captureToBackUp
)

// usualKeepBytes is how much of its newest log a replica keeps for followers, on a disk with room.
func (r *replica) usualKeepBytes() int64 {
	c, limits := &r.shard.config, &r.shard.host.Limits
	if c.KeepLogBytes > 0 {
		return c.KeepLogBytes
	}
	return min(max(c.SharedLogBytes/int64(max(1, len(r.shard.ordered))), limits.MinKeepBytes), limits.MaxKeepBytes)
}

func (r *replica) keepBytes() int64 {
	return int64(float64(r.usualKeepBytes()) * max(1-r.shard.space.Pressure, leastKeptShare))
}

// snapshotBound returns an upper bound on the size of the next snapshot. It assumes that no command adds more to the
// state than its own size.
func (r *replica) snapshotBound() int64 {
	return r.node.Snapshot().Size + r.logBytes - r.bytesAtSnapshot
}

func (r *replica) snapshotFits() bool { return r.snapshotBound() <= r.shard.space.SnapshotBytes }

// storedBytes is about what the snapshot and the log take.
func (r *replica) storedBytes() int64 {
	bytes := r.snapshotBound()
	if len(r.marks) > 0 {
		bytes += max(0, r.bytesAtSnapshot-r.marks[0].bytes)
	}
	return bytes
}

// countLog adds newly applied entries to the replica's count of its log's size.
func (r *replica) countLog(entries []backend.Entry) {
	if len(entries) == 0 {
		return
	}
	if len(r.marks) == 0 || r.logBytes-r.marks[len(r.marks)-1].bytes >= r.keepBytes()/marksPerKeep {
		r.marks = append(r.marks, mark{entries[0].Index - 1, r.logBytes})
	}
	for i := range entries {
		e := &entries[i]
		r.logBytes += int64(e.Size())
		r.packedBytes += int64(machine.PackedBytes(e))
		if !r.freed && machine.IsCommand(e) && machine.Frees(e.Data) {
			r.freed = true
			r.weighAt = max(r.weighAt, r.shard.host.Now+r.quietTime()) // More deletes may follow.
		}
	}
	r.appliedAt = r.shard.host.Now
	r.ageLog()
}

// ageLog marks all but the newest entries as expendable. So the log that was kept from before a snapshot is dropped as
// new entries arrive, and does not add to the log's peak size.
func (r *replica) ageLog() {
	keep := r.keepBytes()
	for len(r.marks) > 1 && r.logBytes-r.marks[1].bytes >= keep && !r.keepsForArchive(r.marks[1], keep) {
		r.marks = r.marks[1:]
		r.expendable = max(r.expendable, r.marks[0].index)
	}
	r.expendable = max(r.expendable, r.node.BeforeTerms(maxTerms))
}

func (r *replica) mayTrim() bool { return min(r.expendable, r.node.Snapshot().Index) >= r.node.First() }

func (r *replica) quietTime() time.Duration { return r.shard.host.Span(raft.QuietTime) }

func (r *replica) quiet() bool { return r.shard.host.Now-r.appliedAt >= r.quietTime() }

func (r *replica) snapshotDue() bool {
	fresh, size := r.logBytes-r.bytesAtSnapshot, float64(r.node.Snapshot().Size)
	share := max(1-r.shard.space.Pressure, leastIntervalShare)
	own := float64((uint64(r.group)*31+uint64(r.shard.host.ID))*0x9e3779b97f4a7c15>>56) / 256 // from 0 to 1
	least := r.keepBytes()
	if r.takesThin() {
		least /= thinPerKeep
	}
	interval := max(float64(least), size*logPerSnapshot*share) * (1 - snapshotSpread*own)
	if r.keepsTrustedSnapshot() {
		interval *= probationIntervals
	}
	old := r.node.BeforeTerms(maxTerms)
	return fresh > 0 && !r.provisional() && (float64(fresh) >= interval || r.node.Changes() > maxChanges || r.node.Snapshot().Index < old && old <= r.applied)
}

// nextCapture returns the purpose for which the state should be captured now, if nobody has asked for a snapshot. If a
// snapshot may not fit on the disk, its size is measured first, since writing it could use up the last of the room in
// vain.
func (r *replica) nextCapture() capture {
	due := r.snapshotDue()
	switch {
	case r.outflow != nil && !r.shard.space.Full:
	case due && r.snapshotFits():
		return captureToStore
	case r.shard.host.Now >= r.weighAt && (due || r.freed || r.reweigh && r.quiet()):
		return captureToWeigh
	}
	return captureNothing
}

// weighed is given the measured size of the state, and requests a snapshot if one is worthwhile.
func (r *replica) weighed(size int64, afterDeletes bool) {
	s, stored := r.shard, r.storedBytes()
	r.reweigh = afterDeletes && !r.quiet()
	r.weighAt = s.host.Now + r.quietTime()
	if !s.space.Full {
		r.weighAt += s.host.ElectionTimeout * time.Duration(size/raft.WeighBytes)
	}
	// A busy replica's log soon grows back, so there a snapshot is worthwhile only if the state itself has shrunk.
	shrunk := size <= r.node.Snapshot().Size/4*3 || r.quiet() && size <= stored/4*3 || s.space.Full && size <= stored/16*15
	switch {
	case size > s.space.SnapshotBytes:
		r.reweigh = afterDeletes // there may be room later
	case afterDeletes && shrunk && !r.keepsTrustedSnapshot() && stored-size >= s.host.Limits.MinKeepBytes/4:
		r.requestSnapshot(need{index: r.applied, weighed: true, dropLog: true}) // The log holds what was deleted.
	case r.snapshotDue():
		r.requestSnapshot(need{index: r.applied, weighed: true})
	}
}
