package folder

import (
	"errors"
	"io/fs"
	"math/bits"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/disk"
)

// The disk space that is reserved for a full disk is counted in ReservePieces equal pieces. Only a small part of a
// piece, a crumb, is freed at a time, because the program that filled the disk may take whatever the store does not use
// at once.
const ReservePieces, crumbsPerPiece = 64, 32

// Allowance is how many pieces of the reserved disk space may be used up before one kind of write is refused more.
type Allowance int64

const (
	// MirrorAllowance gives the second backend of a migration none of the reserved space, since it can wait for room
	// and catch up afterwards.
	MirrorAllowance Allowance = 0
	// AppendAllowance is for new log entries. The replicas stop appending once it is used up.
	AppendAllowance Allowance = 12
	// BulkAllowance is for snapshots and compactions, which need a little room in order to free more.
	BulkAllowance Allowance = 22
	// LogAllowance is for every write to the log, and so leaves some room for terms and votes once entries have
	// stopped. A start flushes Pebble's log into tables. So the rest of the reserve must hold a second copy of what
	// this allowance let through, and of what the log held before, which is an eighth of the reserve at most.
	LogAllowance Allowance = 26
	// EvictionAllowance lets the batch in flight finish when the second backend is to be deleted to free space. The
	// deletion waits for a check of the primary backend, and that check could wait for locks which the primary holds
	// during the batch.
	EvictionAllowance Allowance = 48
	// StartAllowance lets writes of the STORE file, a start and the offline tools use all of the reserved space. Unless
	// a second backend was deleted to free space, over half of it is left for them.
	StartAllowance Allowance = ReservePieces
)

// Reserve is a file whose blocks are allocated and never written. A store has one on each disk that it uses.
//
// Another program can fill the disk at any moment, and a backend whose write has failed cannot go on.
// So when a write finds no space, the store shrinks this file, and [PatientFS] repeats the write.
type Reserve struct {
	FS   disk.FS
	Path string
	// Spares are the inodes that are reserved on the same disk.
	Spares *Spares

	// mu is held across changes to the file. heldBytes is its size, and wantedBytes
	// the size that it should have. Both may be read without the lock.
	mu                     sync.Mutex
	heldBytes, wantedBytes atomic.Int64
	// loggedBytes is how many of the freed bytes went to writes of the log. It too may be read without the lock.
	loggedBytes atomic.Int64
	// allocated is false until this process has allocated the file's blocks. A file that was copied may be sparse.
	allocated bool
}

// HeldBytes returns the size of the file.
func (r *Reserve) HeldBytes() int64 { return r.heldBytes.Load() }

// WantedBytes returns the size that the file has when none of it is used.
func (r *Reserve) WantedBytes() int64 { return r.wantedBytes.Load() }

// Measure learns the size of the file that an earlier process has left, if there is one. It changes nothing on disk.
func (r *Reserve) Measure() {
	if f, err := r.FS.Open(r.Path); err == nil {
		size, _ := f.Size() // if this fails, the next Refill finds the size
		r.heldBytes.Store(size)
		if size > 0 { // The full size was a power of two, and a running store leaves over half of it.
			r.wantedBytes.Store(1 << bits.Len64(uint64(size-1)))
			r.loggedBytes.Store(r.wantedBytes.Load() - size) // Assume that the log has used all that is gone.
		}
		_ = f.Close()
	}
}

// Pieces returns the size of n pieces, in bytes.
func (r *Reserve) Pieces(n Allowance) int64 { return r.wantedBytes.Load() / ReservePieces * int64(n) }

// Left returns how many bytes of the reserved disk space may still be used by a kind of write whose limit is c. It is
// negative once writes with a higher limit have used more.
func (r *Reserve) Left(c Allowance) int64 { return r.heldBytes.Load() - r.Pieces(ReservePieces-c) }

// LeftForEntries returns how many bytes new log entries may still use. Bytes that were freed for other work do not count against AppendAllowance.
// Another program may have taken most of those, and even the entries that delete data would then be refused.
func (r *Reserve) LeftForEntries() int64 {
	return min(r.Pieces(AppendAllowance)-r.loggedBytes.Load(), r.Left(LogAllowance-2))
}

// Release frees disk space by shrinking the reserve file by the given bytes, or by a small minimum (a crumb) if that is
// more, within the limit c. It reports whether it has freed anything.
func (r *Reserve) Release(c Allowance, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := max(int64(bytes), r.Pieces(1)/crumbsPerPiece, 1)
	if r.Pieces(1) >= disk.PageBytes { // a part of a page frees nothing, but the simulator has reserves of less than one
		n += -n & (disk.PageBytes - 1)
	}
	n = min(n, r.Left(c))
	released := c != MirrorAllowance && n > 0 && r.resize(r.heldBytes.Load()-n) == nil
	if released && c == LogAllowance {
		r.loggedBytes.Add(n)
	}
	return released
}

// Refill brings the file to the wanted size, as far as the free space allows.
func (r *Reserve) Refill(wantedBytes, freeBytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func() { r.loggedBytes.Store(min(r.loggedBytes.Load(), max(0, -r.Left(MirrorAllowance)))) }()
	held, before := r.heldBytes.Load(), r.wantedBytes.Load()
	// The reserve's target size grows only as far as the disk can supply. Otherwise every kind of write would seem to
	// have used up its share of the reserve.
	for wantedBytes > before && wantedBytes-held > freeBytes/2 {
		wantedBytes = max(before, wantedBytes/2)
	}
	r.wantedBytes.Store(wantedBytes)
	size := min(wantedBytes, held+freeBytes)
	if r.allocated && (size == held || size < wantedBytes && size-held < r.Pieces(1)) {
		return nil
	}
	err := r.resize(size)
	if disk.OutOfSpace(err) && before > 0 { // A quota refuses what the free space would allow.
		r.wantedBytes.Store(min(before, wantedBytes))
	}
	return err
}

// TakeBack refills a reserve that is partly used. It is called after a file was deleted, before another program can take the freed space.
func (r *Reserve) TakeBack() {
	if wanted := r.wantedBytes.Load(); r.heldBytes.Load() < wanted {
		if free, err := r.FS.Free(filepath.Dir(r.Path)); err == nil {
			_ = r.Refill(wanted, free) // The store calls Refill again soon.
		}
	}
}

func (r *Reserve) resize(size int64) error {
	f, err := r.FS.Edit(r.Path)
	if errors.Is(err, fs.ErrNotExist) {
		if f, err = r.FS.Create(r.Path); err == nil {
			err = r.FS.SyncDir(filepath.Dir(r.Path))
		}
	}
	if f == nil {
		return err
	}
	defer f.Close()
	if size >= r.heldBytes.Load() {
		err = errors.Join(err, f.Allocate(size))
		r.allocated = r.allocated || err == nil
	} else {
		err = errors.Join(err, f.Truncate(size)) // even after a failure
	}
	// A journaling file system does not reuse the freed blocks until this sync.
	err = errors.Join(err, f.Sync()) // even after a failure
	if actual, err := f.Size(); err == nil {
		r.heldBytes.Store(actual)
	}
	return err
}
