package state

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// A write that fails stops the database for good, so none may fail for lack of space. Three things see to that:
//
//   - [DB.Room] has the host refuse new data while the disk can still take the changes in memory, and the largest merge.
//   - A merge that does not fit is put off until its group's next commit.
//   - Another program can fill the disk at any moment. A write then shrinks a file of reserved space, and waits once
//     it has used its share. The rest of that file is for a start, which copies Pebble's log into a table.

const (
	reserveName = "RESERVE"
	// roomPause is how long a write waits before it tries a full disk again.
	roomPause = 50 * time.Millisecond
	// Between two measurements of what each group has in Pebble lie weighInterval, and weighRest times as long as the
	// first one took.
	weighInterval, weighRest = time.Second, 50
)

// diskSpace is what a database knows of its disk.
type diskSpace struct {
	reserve folder.Reserve
	// opened means that the start is over. patient means that a write which finds no space should wait for some.
	opened, patient atomic.Bool
	// waiters counts the writes that wait for space.
	waiters atomic.Int64
	// forMerges is the space that merges may take, as of the last call of Room. mergingBytes is the size of those in
	// progress.
	forMerges, mergingBytes atomic.Int64
	// scarce means that the last call of Room found too little.
	scarce atomic.Bool
	// reshaped means that Pebble's tables have changed since they were measured. weighing means that a measurement is
	// in progress, and weighAt is the earliest time for the next.
	reshaped, weighing atomic.Bool
	weighAt            atomic.Int64
}

// drawingOnReserve returns the view of files through which the database writes.
func (db *DB) drawingOnReserve(files disk.FS) disk.FS {
	s := &db.diskSpace
	s.reserve.FS, s.reserve.Path = files, db.path(reserveName)
	s.forMerges.Store(math.MaxInt64)
	return &folder.PatientFS{FS: files, Freed: s.reserve.TakeBack, AwaitDescriptor: func() bool { return false }, MakeRoom: s.makeRoom}
}

// makeRoom is called for a write that has found no space, and reports whether to try it again.
func (s *diskSpace) makeRoom(bytes int) bool {
	allowance := folder.StartAllowance
	if s.opened.Load() {
		allowance = folder.LogAllowance
	}
	if s.reserve.Release(allowance, bytes) {
		return true
	} else if !s.patient.Load() {
		return false
	}
	s.waiters.Add(1)
	defer s.waiters.Add(-1)
	time.Sleep(roomPause)
	return true
}

// WaitForSpace sets whether a write that finds the disk full waits until it has room, instead of stopping the database.
// A host turns that off before it closes its machines.
func (db *DB) WaitForSpace(wait bool) { db.patient.Store(wait) }

// Room implements [afloat.Kind.Room]. It also keeps the file of reserved space at its size.
func (db *DB) Room() int64 {
	var stored, largest int64
	for _, found := range db.series.Range {
		s := found.(*series) //nolint:forcetypeassert // nothing else is put there
		stored, largest = stored+s.bytes(), max(largest, s.runBytes.Load())
	}
	db.weighInBackground()
	// A change is written twice at most: to Pebble's log, and to a table.
	unwritten := 2 * db.unwritten.used.Load()
	free, err := db.refill(stored + unwritten)
	if err != nil {
		return math.MaxInt64 // If the disk is gone, the next write will find out.
	}
	room := free + min(0, db.reserve.Left(folder.MirrorAllowance)) - unwritten
	db.forMerges.Store(room + db.reserve.Pieces(folder.AppendAllowance)) // Merges are what frees the space of deleted rows.
	if room -= max(0, largest-db.mergingBytes.Load()); db.waiters.Load() > 0 {
		room = min(room, -1)
	}
	db.scarce.Store(room < 0)
	return room
}

// refill gives the file of reserved space eight to sixteen times storedBytes, so that a small database reserves little,
// and at most four of Pebble's memtables. It returns the free space that is left.
func (db *DB) refill(storedBytes int64) (freeBytes int64, err error) {
	r := &db.reserve
	if freeBytes, err = r.FS.Free(db.dir); err != nil {
		return 0, err
	}
	most := int64(1) << bits.Len64(uint64(max(4*db.memtableBytes(), 4<<20)-1))
	wanted, held := min(max(1<<bits.Len64(uint64(8*storedBytes)), most/32, r.WantedBytes()), most), r.HeldBytes()
	if err := r.Refill(wanted, freeBytes); disk.OutOfSpace(err) {
		return 0, nil // A quota does not show in the free space.
	}
	return max(0, freeBytes+held-r.HeldBytes()), nil
}

// ifMergeFits calls merge, unless the disk lacks room for a file of that size beside the merges in progress.
func (s *diskSpace) ifMergeFits(bytes int64, merge func()) {
	defer s.mergingBytes.Add(-bytes)
	if s.mergingBytes.Add(bytes) <= s.forMerges.Load() {
		merge()
	}
}

// Size implements [afloat.Kind.Size].
func (db *DB) Size(group afloat.GroupID) int64 { return db.seriesOf(group).bytes() }

func (s *series) bytes() int64 { return s.runBytes.Load() + s.pebbleBytes.Load() }

// setShelves replaces the list of a group's sorted files. The caller holds s.mu, unless the database is being opened.
func (s *series) setShelves(shelves []shelf) {
	var bytes uint64
	for _, r := range runsOn(shelves) {
		bytes += r.Bytes
	}
	s.shelving = newShelving(shelves)
	s.runBytes.Store(int64(bytes))
}

// weighInBackground measures what each group has in Pebble's tables, if those have changed. That may read their indexes.
func (db *DB) weighInBackground() {
	now := int64(db.Elapsed())
	if !db.reshaped.Load() || now < db.weighAt.Load() || db.weighing.Swap(true) {
		return
	}
	db.reshaped.Store(false)
	db.watching.Go(func() {
		defer db.weighing.Store(false)
		for _, group := range db.Held() {
			_ = db.guard.Use(db.storedOf(group).weigh) // The last figure stands.
		}
		took := int64(db.Elapsed()) - now
		db.weighAt.Store(now + int64(weighInterval) + weighRest*took)
	})
}

func (s stored) weigh() error {
	var sum uint64
	for _, part := range [...]space{headSpace, idSpace} {
		bytes, err := s.db.engine.EstimateDiskUsage(s.keyIn(part, nil), s.keyIn(part, endSpace.key()))
		if err != nil {
			return err
		}
		sum += bytes
	}
	s.series.pebbleBytes.Store(int64(sum))
	return nil
}
