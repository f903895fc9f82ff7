package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// This file is what replicas do when the store says that its disk is full. The leader's side is in room.go of package
// raft. Before the disk gets that full, compaction.go keeps less log.

// watchRoom tells the store how much free space the largest next snapshot of this event loop's replicas may need. While
// the disk has plenty of room, once per election timeout is enough. With very many replicas it checks only the active
// ones, and leaves the idle ones to the slow periodic pass over all replicas (see patrol).
func (s *Shard) watchRoom() {
	watched, largest := s.ordered, int64(0)
	if s.dense() {
		watched = s.beating.next
	}
	for _, r := range watched {
		if r.alive() {
			largest = max(largest, r.watchRoom())
		}
	}
	if s.dense() {
		s.lap.largestSnapshot = max(s.lap.largestSnapshot, largest)
		largest = max(s.lap.largestSnapshot, s.lastLap.largestSnapshot)
	}
	s.store.ExpectSnapshot(s, largest)
}

// watchRoom marks old log as expendable even if nothing is being written, and returns the most bytes that the replica's
// next snapshot may take.
func (r *replica) watchRoom() int64 {
	r.ageLog()
	if t := r.taking; t != nil && t.writer != nil {
		return cmp.Or(t.bound, r.snapshotBound())
	}
	return r.snapshotBound()
}

// refusesForRoom reports whether a leader must refuse a proposal for lack of disk space. A full leader whose followers
// have room refuses nothing, since it is about to transfer its leadership to one of them.
func (r *replica) refusesForRoom(p *Proposal) bool {
	s := r.shard
	if !r.node.OutOfRoom() {
		return false
	}
	// A compaction may be about to make room, so a delete waits a while.
	noRoomAtAll := s.space.Exhausted && s.host.Now-p.startedAt >= s.config.RequestTimeout/2 ||
		r.node.OutOfReserve() && s.host.Now-p.startedAt >= min(s.config.RequestTimeout/2, s.host.Span(raft.Memory))
	return !machine.Frees(p.entry.Data) || noRoomAtAll
}

// lacksRoomFor reports whether a follower must drop an append because its disk has no room at all. It still takes the
// protocol's own entries, without which a new leader could answer no read. And it takes the first Limits.GraceBytes,
// since its leaders admitted those before they could learn that it has no room.
func (s *Shard) lacksRoomFor(m *raft.Message) bool {
	if !s.space.Exhausted {
		s.graceUsed = 0
		return false
	}
	if len(m.Entries) == 0 || slices.ContainsFunc(m.Entries, func(e backend.Entry) bool { return !machine.IsCommand(&e) }) {
		return false
	}
	used := s.graceUsed + raft.SizeOf(m.Entries)
	if used > s.host.Limits.GraceBytes {
		return true
	}
	s.graceUsed = used
	return false
}

// fileBytes returns the size of the state that the state machine keeps in its own files, or 0 if it does not say.
func (r *replica) fileBytes() int64 {
	if size := r.machine.Kind().Size; size != nil {
		return size(r.group)
	}
	return 0
}

// claimRoomForCopy reports whether the store has room for a full snapshot, in place of one that omits the state
// machine's own files. Until it has, the replica goes on taking thin ones.
func (r *replica) claimRoomForCopy() bool {
	h, bytes := &r.shard.host, r.fileBytes()
	if bytes == 0 || !r.thins() || r.shard.store.ClaimCopy(r.group, bytes, h.Span(raft.Memory)) || r.holdsCopy() {
		r.roomlessUntil = 0
		return true
	}
	r.roomlessUntil = h.In(raft.Memory)
	return false
}

// hasRoomToPull reports whether an offered snapshot fits on the disk. A full host takes only a snapshot that frees
// space, or repairs damage.
func (r *replica) hasRoomToPull(offer *backend.Snapshot) bool {
	needed := offer.Size
	if r.machine.Kind().Size != nil { // The state machine's own files then grow to that size too.
		needed += max(0, offer.Size-r.fileBytes())
	}
	switch space := &r.shard.space; {
	case space.Full && !r.blocked():
		return needed <= space.SnapshotBytes && offer.Size <= r.storedBytes()+r.fileBytes()
	case needed > space.SnapshotBytes:
		r.createLater(fmt.Errorf("the disk has no room for the leader's snapshot of %d MiB", offer.Size>>20))
		return false
	}
	return true
}

// refuseStarvedReads fails the reads that wait for entries which this follower is not being sent, because its disk is
// full.
func (r *replica) refuseStarvedReads() {
	if s := r.shard; s.space.Full && !r.node.Leads() {
		r.failReads(ErrDiskFull, func(w *waitingRead) bool {
			return w.index > r.node.Commit() && s.host.Elapsed(raft.Patience, w.startedAt)
		})
	}
}
