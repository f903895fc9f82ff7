package store

import (
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// As its disk fills, a host gives up three things, in this order: the log that it keeps behind its snapshots, the
// second (mirror) backend, and new writes. This file measures the disk, drops the mirror and makes it again. The
// replicas give up the other two, as [Store.Space] tells them. docs/internals/damage.md has the thresholds.

const (
	// spaceInterval is how often a backend is asked for its size, and failed upkeep tried again.
	spaceInterval = time.Second
	// lasting is how long a shortage of disk space must last before the second backend is deleted, and how long there
	// must be room before it is made again. The second time doubles with each repetition, up to an hour, in case that
	// backend itself caused the shortage.
	lasting = 20 * time.Second
	// foresight sets when Space.Pressure begins to rise: this long before the log would fill the disk, at its present
	// rate.
	foresight = time.Minute
	// brakingTime is about how long the files go on growing once writes are refused.
	brakingTime = 2 * time.Second
)

// Space says how much room the primary backend's disk has.
type Space struct {
	// Pressure is the share of their usual log that the replicas should drop to save space. It is 0 while there is
	// plenty of room, and reaches 1 before the second backend is dropped or a write is refused.
	Pressure float64
	// Full means that what is left is needed for compaction, so writes that add data should be refused.
	Full bool
	// Exhausted means that no entry at all should be appended. It implies Full.
	Exhausted bool
	// SnapshotBytes is the largest snapshot that would fit.
	SnapshotBytes int64
}

// space is what is known of the primary backend's disk. It is under Store.mu.
type space struct {
	usedBytes, freeBytes int64
	measureAt, tidyAt    time.Duration
	// loggedBytes counts the bytes written since usedBytes was measured, and unwatchedBytes those since freeBytes was.
	loggedBytes, unwatchedBytes int64
	// unfinishedBytes is the size so far of the snapshots that are being written, and admittedBytes their expected
	// final size.
	unfinishedBytes, admittedBytes int64
	judged                         bool // there has been a verdict since the start
	// lasted is how long, as of judgedAt, the disk has been too full for the second backend, or has had room again
	// after that was deleted. returns counts how often it was made again.
	lasted, judgedAt time.Duration
	returns          int
	// shortBytes counts the bytes written since the disk last had room for the second backend.
	shortBytes int64
	// refusedUntil is shortly after a write to the second backend last found no space. Until then space counts as
	// short, since nothing else reveals a quota on that backend's disk.
	refusedUntil time.Duration
	// expected has the size of the largest snapshot that each caller of ExpectSnapshot may take.
	expected map[any]int64
	// next reserves the next snapshot for the group with the oldest log, among those that were refused one for lack of
	// space.
	next claim
	// copies has the groups that store a copy of their state machine's own files. roomBytes is the space that one such
	// copy may take, and spareBytes the space that can be taken without refusing writes.
	copies                map[backend.GroupID]copyClaim
	roomBytes, spareBytes int64
	// undeletable has the abandoned backends whose deletion has ever failed, and when each is tried again.
	undeletable map[record.Place]time.Duration
}

// Space returns the latest assessment of the primary backend's disk. It never waits.
func (s *Store) Space() Space { return *s.verdict.Load() }

// ExpectSnapshot makes the store keep room for a snapshot of the given size, since a replica can drop its log only
// after it has written one. It replaces the same caller's last figure.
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

// claim is a group's place at the head of the queue of those that wait for disk space to take a snapshot. It lapses
// unless the group asks again. It holds the other groups back for a minute (foresight) at most, since whatever it waits
// for may be stuck.
type claim struct {
	// blob is the number of the group's last snapshot. A lower number means an older log.
	blob         uint64
	group        backend.GroupID
	since, until time.Duration
}

// admitSnapshot reports whether a group may begin a snapshot of the given size. The snapshot must fit twice, after
// allowing for those that are still being written and the dead ones that are not yet deleted, unless there are none of
// either. Of the groups that must wait, the one with the oldest log goes next: all groups share the log's files, so
// little is freed until that one has compacted. It needs mu.
func (s *Store) admitSnapshot(g backend.GroupID, bytes int64) bool {
	now, dead := s.options.Now(), s.deadSnapshots()
	mine, next := claim{group: g, since: now, until: now + spaceInterval}, &s.space.next
	if a := s.ledger.groups[g]; a != nil {
		mine.blob = a.blob().Number
	}
	first := now >= next.until || mine.blob <= next.blob
	if !first && now < next.since+foresight {
		return false
	} else if now < next.until && next.group == g {
		mine.since = next.since
	}
	toCome := max(0, s.space.admittedBytes-s.space.unfinishedBytes)
	if s.blobs.writers+dead > 0 && toCome+int64(dead+2)*bytes > s.Space().SnapshotBytes {
		if first {
			*next = mine
		}
		return false
	}
	if first {
		*next = claim{}
	}
	return true
}

// copyClaim is the room for one full snapshot of a state machine that keeps its own files. It lapses unless renewed.
type copyClaim struct {
	bytes int64
	until time.Duration
}

// ClaimCopy reports whether a group may store a full snapshot of a state that is otherwise only in its state machine's
// own files. Such a snapshot frees nothing, so several are stored at once only if the host does not become full by that.
// The claim lasts for the given time, and is renewed by each call.
func (s *Store) ClaimCopy(g backend.GroupID, bytes int64, lasts time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, copies := s.options.Now(), s.space.copies
	if mine, renews := copies[g]; s.space.judged && (!renews || now >= mine.until) {
		maps.DeleteFunc(copies, func(_ backend.GroupID, c copyClaim) bool { return now >= c.until })
		all, limit := bytes, s.space.roomBytes
		for _, c := range copies {
			all, limit = all+c.bytes, s.space.spareBytes
		}
		if all > limit {
			return false
		}
	}
	if copies == nil {
		s.space.copies = map[backend.GroupID]copyClaim{}
	}
	s.space.copies[g] = copyClaim{bytes, now + lasts}
	return true
}

// makingRoom reports whether snapshots are being written on a disk that is filling.
func (s *Store) makingRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blobs.writers > 0 && s.Space().Pressure > 0
}

// deadSnapshots counts the snapshots that are about to be deleted. A file that both backends share is freed only with
// its last hard link, so if an active second backend on the same disk has more such snapshots, its count is used. It
// needs mu.
func (s *Store) deadSnapshots() int {
	r, mirrored := s.current(), 0
	if s.follower != nil && s.ledger.watched && r.Mirror.Exists() && !r.Paused && r.Mirror.Parent == r.Authority.Parent {
		mirrored = len(s.follower.garbage)
		for id := range s.follower.blobs { // Unlike s.blobs.mirrored, this set has nothing for a group without a snapshot.
			if s.follower.blobs[id] && s.blobs.mirrored[id] && !s.blobLives(id) {
				mirrored++
			}
		}
	}
	return max(len(s.authority.garbage), mirrored)
}

// measureSpace asks the primary backend for its size.
func (s *Store) measureSpace(authority *instance) {
	used := authority.DiskBytes()
	free, _ := s.fs.Free(authority.dir) // only for the status
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.usedBytes, s.space.freeBytes = used, free
	s.space.loggedBytes = 0
	s.space.measureAt = s.options.Now() + spaceInterval
}

// noteLogged counts newly written bytes, and wakes watchSpace after enough of them, so that a faster log is watched
// more closely. It needs mu.
func (s *Store) noteLogged(bytes int) {
	s.space.loggedBytes += int64(bytes)
	s.space.shortBytes += int64(bytes)
	s.checks.loggedBytes += bytes
	if s.space.unwatchedBytes += int64(bytes); s.space.unwatchedBytes > s.authority.reserve.Pieces(4) {
		signal(s.spaceWake)
	}
}

// watchSpace refills the file that reserves disk space for emergencies, and assesses the space that is left. It has a
// goroutine to itself, since any other may be waiting for the I/O budget, or for space.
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
	s.reserve.Spares.Refill()
	if authority.reserve != s.reserve {
		authority.reserve.Spares.Refill()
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
	wasFull := s.Space().Full
	change := s.judgeSpace(authority, free)
	switch full := s.Space().Full; {
	case full && !wasFull:
		s.log.Error("the disk is full, or out of inodes, so this host takes no more data; reads and deletes go on", "free_bytes", free)
	case wasFull && !full:
		s.log.Info("the disk has room again", "free_bytes", free)
	}
	if change != nil {
		change()
	}
}

// refill keeps the file of reserved disk space at eight to sixteen times storedBytes, within its bounds, so that a
// small store reserves little. It returns the free space that is left.
func (s *Store) refill(r *folder.Reserve, dir string, storedBytes int64) (freeBytes int64, err error) {
	if freeBytes, err = s.fs.Free(dir); err != nil {
		return 0, err
	}
	most := s.options.ReserveBytes
	wanted := min(max(1<<bits.Len64(uint64(8*storedBytes)), most/32), most)
	if before := r.WantedBytes(); before == 2*wanted && before <= most && storedBytes > wanted/12 {
		wanted = before // or a store near a power of two would resize it again and again
	}
	held := r.HeldBytes()
	if err := r.Refill(wanted, freeBytes); disk.OutOfSpace(err) {
		return 0, nil // no space is left, whatever Free has said, since that does not show a quota
	} else if err != nil {
		s.log.Debug("could not refill the reserve; will try again", "err", err)
	}
	return max(0, freeBytes+held-r.HeldBytes()), nil
}

// judgeSpace computes and publishes the value of [Store.Space]. It returns the function that drops or remakes the
// second backend, if either is due.
func (s *Store) judgeSpace(authority *instance, freeBytes int64) (change func()) {
	r, reserve, last, now := s.current(), authority.reserve, s.Space(), s.options.Now()
	logRate := s.budget.LogRate()
	// room is the free space that would be left if the file of reserved space had its full size. It is negative once
	// that reserve is in use.
	room := freeBytes + reserve.Left(folder.MirrorAllowance)
	mirrorRoom, beside := room, r.Mirror.Parent == r.Authority.Parent
	_, awaited := s.options.driver(r.Evicted)
	if awaited = awaited && r.WayBack; !beside && (r.Mirror.Exists() || awaited) {
		var err error
		if mirrorRoom, err = s.fs.Free(cmp.Or(r.Mirror.Parent, s.options.Dir)); err != nil {
			mirrorRoom = 1 << 62 // the mirror's own I/O will say what is wrong
		}
	}
	if beside = beside && r.Mirror.Exists(); awaited {
		mirrorRoom -= s.mirrorBytes(record.Place{Backend: r.Evicted})
	}
	// A state machine's own files may be on this disk or on another. In both cases the smaller room decides on writes.
	ownRoom := room
	for _, otherRoom := range s.options.OtherRooms {
		room = min(room, otherRoom())
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.freeBytes = freeBytes
	first := !s.space.judged // the last run may have been full, and a little garbage should not hide that
	s.space.judged = true
	// The room for compaction is the largest snapshot, less what is being written now.
	headroom := max(0, s.space.largestSnapshot()-s.space.unfinishedBytes)
	// The log grows while snapshots are written, so the larger they are and the faster it grows, the earlier they must
	// begin. The store's size bounds that margin: a small store is rewritten quickly, and should not drop its log
	// because of one burst.
	growth, stored := logRate*int64(foresight/time.Second), s.space.usedBytes
	if beside {
		growth, stored = 2*growth, stored+s.progress.mirrorBytes
	}
	comfort := max(s.space.usedBytes/4, s.space.largestSnapshot(), min(growth, stored), 2*reserve.Pieces(folder.ReservePieces), 1)
	dead := s.deadSnapshots() > 0
	dropping := slices.ContainsFunc(r.Dropping, func(p record.Place) bool {
		return p.Parent == r.Authority.Parent && s.space.undeletable[p] == 0
	})
	forEntries := freeBytes + reserve.LeftForEntries()

	margin := reserve.Pieces(folder.ReservePieces / 8)
	mirrorNeeds, writesNeed := headroom+2*margin, headroom+margin
	if last.Full {
		writesNeed = mirrorNeeds // so that the verdict does not flap
	}
	// The second backend may have the only intact copy of what the primary backend cannot read, so it is not dropped
	// until that damage is repaired.
	expendable := s.knownFault() == nil
	// Writes are not newly refused while an abandoned backend or obsolete snapshots are still being deleted, since that
	// will free space.
	relief := dropping || dead && room > 0 && !first
	switch {
	case beside && needsWayBack(r) && (s.blobs.writers > 0 || dead): // writes that outrun the snapshots are refused, so that the rollback mirror is not dropped
		writesNeed, relief = writesNeed+growth/int64(foresight/brakingTime), dropping
	case beside && expendable: // the mirror's space counts as free, since it will be dropped before the reserve runs out
		writesNeed -= s.progress.mirrorBytes
	}

	next := Space{Pressure: min(max(1-float64(room-mirrorNeeds)/float64(comfort), 0), 1)}
	next.Exhausted = forEntries <= 0 || s.starved.Load()
	next.Full = next.Exhausted || room < writesNeed && (last.Full || !relief)
	next.SnapshotBytes = max(0, freeBytes+reserve.Left(folder.BulkAllowance))
	s.verdict.Store(&next)
	s.space.roomBytes, s.space.spareBytes = ownRoom, room-mirrorNeeds

	// A compaction takes space before it frees more, so that time does not count as a shortage, unless writes to the
	// primary backend or the second backend are being refused.
	compacting := (s.blobs.writers > 0 || dead) && !next.Full && now >= s.space.refusedUntil
	short := r.Mirror.Exists() && (mirrorRoom < mirrorNeeds || now < s.space.refusedUntil)
	roomy := awaited && !dropping && mirrorRoom >= mirrorNeeds
	switch {
	case !short && !roomy && !(awaited && compacting):
		s.space.lasted = 0
	case !compacting && !first:
		s.space.lasted += now - s.space.judgedAt
	}
	if s.space.judgedAt = now; !short {
		s.space.shortBytes = 0
	}
	// The second backend is deleted sooner if new entries are about to use up their share of the reserved disk space.
	half := reserve.Pieces(folder.AppendAllowance / 2)
	switch {
	case short && expendable && (s.space.lasted >= lasting || beside && forEntries <= half && s.space.shortBytes >= half):
		if r.Mirror.Created {
			s.prepareDeletion().urgent = true
		}
		return s.evictMirror
	case short && expendable && s.space.lasted >= lasting/2 && r.Mirror.Created:
		s.prepareDeletion()
	case roomy && s.space.lasted >= doubled(lasting, time.Hour, s.space.returns):
		s.space.lasted = 0
		s.space.returns++
		return s.remakeMirror
	}
	return nil
}

// evictMirror deletes the second backend to free space, once the primary has been checked to hold all the data. It
// records the deletion in the STORE file.
func (s *Store) evictMirror() {
	doomed, err := s.current().Mirror, error(nil)
	if doomed.Created {
		err = s.clearDeletion()
	}
	if errors.Is(err, errChecking) {
		return
	}
	s.mu.Lock()
	s.space.lasted, s.space.shortBytes = 0, 0
	s.mu.Unlock()
	if err != nil {
		s.log.Warn("the disk is nearly full, but the mirror is kept, since the authority may not be complete", "err", err)
		return
	}
	err = s.amend(func(r *record.Record) error {
		if r.Mirror.Instance != doomed.Instance || !doomed.Exists() {
			return errUnchanged
		}
		// A backend that was kept for a rollback, and is deleted for space, is normally made again automatically. The
		// STORE file cannot remember that it lay in another folder, was paused or differed from the primary, so in
		// those cases the operator must act.
		pending, returns := r.Pending, r.WayBack && doomed.Parent == "" && !r.Paused && r.Mismatch == ""
		r.DropMirror()
		r.Evicted, r.Abandoned, r.WayBack = doomed.Backend, pending, returns
		return nil
	})
	if err != nil {
		s.log.Warn("could not drop the mirror to make room; will try again", "err", err)
		return
	}
	s.log.Error("the disk is nearly full, so the mirror is deleted; to switch to it now needs a new copy", "backend", doomed.Backend)
}

// evictIfShort is for a second (mirror) backend that has failed for lack of space, and so is lost anyway. If the disk
// is still too full, it evicts the mirror at once, instead of letting it be copied afresh. It does nothing, and reports
// false, during a start or Close.
func (s *Store) evictIfShort() bool {
	s.mu.Lock()
	open := !s.closing && !s.starting
	if open {
		s.space.lasted = lasting
	}
	s.mu.Unlock()
	s.watchSpace()
	return open
}

// remakeMirror begins a new copy of the backend that was kept for a rollback, after evictMirror has deleted it to free
// space.
func (s *Store) remakeMirror() {
	err := s.amend(func(r *record.Record) error {
		if r.Evicted == "" || !r.WayBack {
			return errUnchanged
		}
		s.log.Info("the disk has had room for a while, so the mirror is made again", "backend", r.Evicted)
		r.Mirror = record.Place{Backend: r.Evicted, Instance: s.newID()}
		r.Evicted, r.Abandoned = "", false
		return nil
	})
	if err != nil {
		s.log.Warn("could not make the mirror again; will try later", "err", err)
	}
}

// mirrorLacksRoom reports whether a write to the second backend has just found no space. It needs mu.
func (s *Store) mirrorLacksRoom() bool { return s.options.Now() < s.space.refusedUntil }

// mirrorMayWait notes that a write to the second backend has found no space, and reports whether that backend is still
// wanted. If so the write waits, and the writer goes on without that backend, as it would if it were slow.
func (s *Store) mirrorMayWait(i *instance) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.refusedUntil = s.options.Now() + spaceInterval
	r := s.current()
	return r.Mirror.Dir(s.options.Dir) == i.dir || r.Authority.Dir(s.options.Dir) == i.dir // it may have been switched to meanwhile
}
