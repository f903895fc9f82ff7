package store

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// A disk that is filling costs, in this order: kept log, the mirror, and new writes.
// This file measures the disk and drops the mirror. The replicas give up the other
// two, by what [Store.Space] tells them. docs/storage.md has the thresholds.

// spaceInterval is how often a backend is asked for its size, and failed upkeep tried again.
const spaceInterval = time.Second

// Space says how much room the authority's disk has.
type Space struct {
	// Pressure is how much of their usual log the replicas should do without: 0 while
	// there is plenty of room, and 1 before the mirror is dropped or a write refused.
	Pressure float64
	// Full means that what is left is needed for compaction, so writes that add data should be refused.
	Full bool
	// Exhausted means that no entry at all should be appended. It implies Full.
	Exhausted bool
	// SnapshotBytes is the largest snapshot that would fit.
	SnapshotBytes int64
}

// space is what is known of the authority's disk. It is under Store.mu.
type space struct {
	usedBytes, freeBytes int64
	measureAt, tidyAt    time.Duration
	// loggedBytes were saved since usedBytes was measured, and unwatchedBytes since freeBytes was.
	loggedBytes, unwatchedBytes int64
	// unfinishedBytes are in snapshots that are being written.
	unfinishedBytes int64
	judged          bool // there has been a verdict since the start
	// expected has the size of the largest snapshot that each caller of ExpectSnapshot may take.
	expected map[any]int64
	// undeletable has the former mirrors whose deletion has ever failed, and when each is tried again.
	undeletable map[place]time.Duration
}

// Space never waits.
func (s *Store) Space() Space { return *s.verdict.Load() }

// ExpectSnapshot has the store keep room for a snapshot of so many bytes, since a
// replica can drop its log only after it has written one. It replaces the caller's last figure.
func (s *Store) ExpectSnapshot(caller any, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.expected[caller] = bytes
}

func (s *space) largestSnapshot() (largest int64) {
	for _, bytes := range s.expected {
		largest = max(largest, bytes)
	}
	return largest
}

// hasRoomForAnotherSnapshot reports whether one more fits beside those that are being
// written, and the old ones that they have replaced. It needs mu.
func (s *Store) hasRoomForAnotherSnapshot() bool {
	others := int64(s.blobs.writers + len(s.authority.garbage))
	return others == 0 || (others+2)*s.space.largestSnapshot() <= s.Space().SnapshotBytes
}

// measureSpace asks the authority for its size.
func (s *Store) measureSpace(authority *instance) {
	used := authority.DiskBytes()
	free, _ := s.fs.Free(authority.dir) // only for show
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.usedBytes, s.space.freeBytes = used, free
	s.space.loggedBytes = 0
	s.space.measureAt = s.options.Now() + spaceInterval
}

// noteLogged has the disk watched more closely the faster the log grows. It needs mu.
func (s *Store) noteLogged(bytes int) {
	s.space.loggedBytes += int64(bytes)
	if s.space.unwatchedBytes += int64(bytes); s.space.unwatchedBytes > s.authority.reserve.pieces(4) {
		signal(s.spaceWake)
	}
}

// watchSpace refills the reserve, and judges the room that is left. It has a goroutine
// to itself, since any other may be waiting for the budget, or for room.
func (s *Store) watchSpace() {
	s.mu.Lock()
	var authority *instance
	if s.serving {
		authority = s.borrowForBackground()
	}
	measureAt := s.space.measureAt
	s.mu.Unlock()
	if authority == nil {
		return
	}
	defer s.giveBack(authority)

	if s.options.Now() >= measureAt {
		s.measureSpace(authority)
	}
	if authority.reserve != s.reserve {
		_, _ = s.refill(s.reserve, s.options.Dir, 0) // for STORE alone
	}
	s.mu.Lock()
	stored := s.space.usedBytes + s.space.loggedBytes
	s.space.unwatchedBytes = 0
	s.mu.Unlock()
	free, err := s.refill(authority.reserve, authority.dir, stored)
	if err != nil {
		return // the last verdict stands. If the disk is gone, the writer will find out.
	}
	if s.starved.Load() {
		signal(s.writerWake)
	}
	if s.judgeSpace(authority, free) {
		s.evictMirror()
	}
}

// refill keeps a reserve at eight to sixteen times the bytes that it protects, within its
// bounds, so that a small store holds little. It returns the free space that is left.
func (s *Store) refill(r *reserve, dir string, storedBytes int64) (freeBytes int64, err error) {
	if freeBytes, err = s.fs.Free(dir); err != nil {
		return 0, err
	}
	most := s.options.ReserveBytes
	wanted := min(max(1<<bits.Len64(uint64(8*storedBytes)), most/32), most)
	if before := r.wantedBytes.Load(); before == 2*wanted && before <= most && storedBytes > wanted/12 {
		wanted = before // or a store near a power of two would resize it again and again
	}
	held := r.heldBytes.Load()
	if err := r.refill(wanted, freeBytes); err != nil && !disk.OutOfSpace(err) {
		s.log.Debug("could not refill the reserve; will try again", "err", err)
	}
	return max(0, freeBytes+held-r.heldBytes.Load()), nil
}

// judgeSpace publishes a verdict, and reports whether the mirror must go.
func (s *Store) judgeSpace(authority *instance, freeBytes int64) (evict bool) {
	r, reserve, last := s.current(), authority.reserve, s.Space()
	// Free space beyond a whole reserve. It is negative once the reserve is in use.
	room := freeBytes + reserve.left(mirrorAllowance)
	mirrorRoom := room
	if r.mirror.exists() && r.mirror.parent != r.authority.parent {
		var err error
		if mirrorRoom, err = s.fs.Free(cmp.Or(r.mirror.parent, s.options.Dir)); err != nil {
			mirrorRoom = 1 << 62 // the mirror's own I/O will say what is wrong
		}
	}

	s.mu.Lock()
	s.space.freeBytes = freeBytes
	first := !s.space.judged // the last run may have been full, and a little garbage should not hide that
	s.space.judged = true
	// The room for compaction is the largest snapshot, less what is being written now.
	headroom := max(0, s.space.largestSnapshot()-s.space.unfinishedBytes)
	comfort := max(s.space.usedBytes/4, 2*reserve.pieces(reservePieces), 1)
	deleting := len(authority.garbage) > 0 && room > 0
	dropping := slices.ContainsFunc(r.dropping, func(p place) bool {
		return p.parent == r.authority.parent && s.space.undeletable[p] == 0
	})
	// A snapshot gives back what it borrows from the reserve, once the one before it is deleted.
	borrowed := s.space.unfinishedBytes
	if len(authority.garbage) > 0 {
		borrowed += s.space.largestSnapshot()
	}
	s.mu.Unlock()

	margin := reserve.pieces(reservePieces / 8)
	mirrorNeeds, writesNeed := headroom+2*margin, headroom+margin
	if last.Full {
		writesNeed = mirrorNeeds // so that the verdict does not flap
	}
	// Nothing more is given up while what was given up before is still being deleted.
	evict = r.mirror.exists() && mirrorRoom < mirrorNeeds && !deleting
	relief := evict || dropping || deleting && !first

	next := Space{Pressure: min(max(1-float64(room-mirrorNeeds)/float64(comfort), 0), 1)}
	next.Exhausted = freeBytes+min(reserve.left(appendAllowance)+borrowed, reserve.left(logAllowance-2)) <= 0 || s.starved.Load()
	next.Full = next.Exhausted || room < writesNeed && (last.Full || !relief)
	next.SnapshotBytes = max(0, freeBytes+reserve.left(bulkAllowance))
	s.verdict.Store(&next)
	switch {
	case next.Full && !last.Full:
		s.log.Error("the disk is full, or out of inodes, so this host takes no more data; reads and deletes go on", "free_bytes", freeBytes)
	case last.Full && !next.Full:
		s.log.Info("the disk has room again", "free_bytes", freeBytes)
	}
	return evict
}

// evictMirror drops the mirror to make room, and records why there is none.
func (s *Store) evictMirror() {
	doomed := s.current().mirror
	err := s.amend(func(r *record) error {
		if r.mirror.instance != doomed.instance || !doomed.exists() {
			return errUnchanged
		}
		pending := r.pending
		r.dropMirror()
		r.evicted, r.abandoned = doomed.backend, pending
		s.log.Error("the disk is nearly full, so the mirror is deleted; to switch to it now needs a new copy", "backend", doomed.backend)
		return nil
	})
	if err != nil {
		s.log.Warn("could not drop the mirror to make room; will try again", "err", err)
	}
}
