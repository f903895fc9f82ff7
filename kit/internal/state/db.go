// Package state is the kit's state machine, without the application's types. It owns all that the kit stores or puts in
// the log, as docs/internals/formats/kit.md describes it.
//
// A group's state is a set of rows, which are key-value pairs, and a head, which is a small record of counters and
// owned slots (layout.go). All groups of a host share one database, which is Pebble together with sorted files called
// runs (shelves.go). Recent changes stay in memory until they are written back (writeback.go).
//
// The package assumes that the application's [Rules] are deterministic. It guarantees that the rows depend only on the
// log. After a crash they are as they were after some whole command, and the stamp that is stored with the head says
// which.
//
// These words recur:
//
//   - Keys are hashed into slots, and each slot belongs to one group. A move hands a range of slots from one group,
//     the giver, to another, the taker (move.go).
//   - A group's tenure counts the changes to the set of slots that it serves.
//   - The outbox has a group's messages to other groups, until they are known to have arrived (message.go).
//   - A tick is an entry that only advances the group's replicated time, and runs whatever is then due.
//   - A cut is a consistent snapshot across groups (cut.go).
//   - The database has a fuse (package pebbledb), which blows at the first failure and stops all further writes.
package state

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// These are the names in a DB's folder. A file named damageNote in Pebble's folder makes the next start quarantine that
// folder.
const engineFolder, newFolder, damageNote, asidePrefix = "pebble", "pebble.new", "DAMAGED", "set-aside-"

var (
	errClosed = errors.New("the kit's database is closed")
	// errDamaged is distinct from backend.ErrDamaged, which the host would take for damage to its own store.
	errDamaged = errors.New("the kit's database is damaged")
)

// DB holds the state of all of a host's groups.
type DB struct {
	// Elapsed reads the host's monotonic clock. A sandbox replaces it before it opens a machine.
	Elapsed func() time.Duration

	files      disk.FS
	dir        string
	cacheBytes int64
	log        *slog.Logger
	lock       io.Closer
	budget     atomic.Pointer[disk.Budget]

	*opening
	memory
	diskSpace
	// maxLoose is how many row changes one of a group's LSM trees may keep in Pebble before they are moved into a
	// sorted file: see shelves.go.
	maxLoose  uint64
	merging   merging
	series    sync.Map // afloat.GroupID to *series
	watching  sync.WaitGroup
	closeOnce sync.Once
}

// opening is the open database, from one Open of Pebble to its Close. guard stops all further writes once damage is
// found or a write fails.
type opening struct {
	engine *pebble.DB
	guard  *pebbledb.Engine
	runs   *sorted.Folder
}

// OpenDB opens or creates a database. If it is damaged, OpenDB quarantines it and creates an empty one, so that the
// replicas fetch their state from their peers.
func OpenDB(files disk.FS, dir string, cacheBytes int64, log *slog.Logger) (*DB, error) {
	opened := time.Now()
	db := &DB{Elapsed: func() time.Duration { return time.Since(opened) }, dir: dir, cacheBytes: cacheBytes, log: log}
	db.files = db.drawingOnReserve(files)
	db.cached.limit, db.pending.limit, db.filters.limit, db.building = cacheBytes, cacheBytes/2, cacheBytes/2, make(chan struct{}, 1)
	db.writers = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/8))
	db.maxLoose, db.merging = uint64(min(max(cacheBytes>>14, 64), 1024)), newMerging()
	err := files.MkdirAll(dir)
	if err == nil {
		db.lock, err = files.Lock(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("open the kit's folder: %w", err)
	}
	db.reserve.Measure()
	if err = db.open(); errors.Is(err, errDamaged) || errors.Is(err, backend.ErrDamaged) {
		log.Error("the kit's database is damaged, so it is set aside, and its groups will be refilled", "dir", dir, "err", err)
		if err = db.setAside(engineFolder, engineFolder); err == nil {
			err = db.open()
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the kit's database in %s: %w", dir, err), db.lock.Close())
	}
	db.opened.Store(true)
	db.watching.Go(func() { db.guard.Watch(db.engine, func(*pebble.Metrics) { db.reshaped.Store(true) }) })
	return db, nil
}

func (db *DB) path(names ...string) string { return filepath.Join(db.dir, filepath.Join(names...)) }

func hasName(list []disk.Info, name string) bool {
	return slices.ContainsFunc(list, func(f disk.Info) bool { return f.Name == name })
}

func (db *DB) open() error {
	list, err := db.files.List(db.path(engineFolder))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = db.create()
	case hasName(list, damageNote):
		err = fmt.Errorf("%w: that was found while it last ran", errDamaged)
	case err == nil:
		// Open read-only first, to check the database without changing it. A writable open would delete the tables that
		// a damaged manifest no longer lists, and they may be the last copy.
		if err = db.openEngine(engineFolder, true); err == nil {
			db.opening.close()
		}
	}
	if err != nil {
		return err
	}
	return db.openEngine(engineFolder, false)
}

// create builds an empty database under a temporary name, and then renames it. So a database that lacks a file is known
// to be damaged, and is never mistaken for a new one.
func (db *DB) create() error {
	err := disk.RemoveAll(db.files, db.path(newFolder))
	if err == nil {
		err = db.files.MkdirAll(db.path(newFolder))
	}
	if err == nil {
		err = db.openEngine(newFolder, false)
	}
	if err != nil {
		return err
	}
	db.opening.close()
	return db.rename(newFolder, engineFolder)
}

// leastBlockBytes is the minimum size of Pebble's block cache, and of the cache for the indexes of runs. With less,
// each lookup would read its indexes and filters again.
const leastBlockBytes = 4 << 20

func (db *DB) memtableBytes() int64 { return min(max(db.cacheBytes/8, 256<<10), 64<<20) }

// openEngine opens Pebble, and checks that no group lacks a commit.
func (db *DB) openEngine(folder string, readOnly bool) (err error) {
	files := &pebbledb.Files{Dir: db.path(folder), FS: db.files, Bulk: pacedFS{db.files, db}, ReadOnly: readOnly, Scarce: db.scarce.Load}
	files.OnRefusal = func(err error) {
		if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) { // Other errors, such as too many open files, say nothing of the file.
			noteDamage(files, err)
		}
	}
	db.opening = &opening{guard: pebbledb.New(files, db.log)}
	db.runs = sorted.NewFolder(files, int(max(db.cacheBytes/2, leastBlockBytes)), func(err error) { noteFailure(files, err) })
	o := db.guard.Options()
	o.ErrorIfNotExists = folder != newFolder
	o.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { noteDamage(files, info.Details) }
	o.EventListener.BackgroundError = func(err error) { noteFailure(files, err) }
	// Pebble takes the room for its memtables out of the cache.
	memtableBytes := db.memtableBytes()
	o.CacheSize, o.MemTableSize, o.MemTableStopWritesThreshold = max(db.cacheBytes/8, leastBlockBytes)+2*memtableBytes, uint64(memtableBytes), 4
	o.LBaseMaxBytes, o.CompactionConcurrencyRange = 4*memtableBytes, func() (lower, upper int) { return 1, 4 }
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Many a lookup finds nothing. The other levels inherit this.
	if db.engine, err = db.guard.Open(o); err == nil {
		err = db.guard.Use(db.loadSeries)
	}
	if err != nil {
		db.opening.close()
	}
	return err
}

func (o *opening) close() {
	o.guard.Files.Fuse.Blow(errClosed)
	o.guard.Close(o.engine)
}

// noteDamage stops the database, and leaves the file that makes the next start quarantine it. One damaged Pebble table
// stops compaction for every group, so no group can be repaired by itself.
func noteDamage(files *pebbledb.Files, cause error) {
	if files.Fuse.Cause() == nil {
		err := writeFile(files.FS, filepath.Join(files.Dir, damageNote), func(io.Writer) error { return nil })
		if err == nil {
			err = files.FS.SyncDir(files.Dir)
		}
		files.Fuse.Blow(errors.Join(fmt.Errorf("%w: %w", errDamaged, cause), err))
	}
}

// noteFailure stops the database after a flush, a compaction or a read of a run has failed. Otherwise Pebble would
// retry for ever, and hold up every write.
func noteFailure(files *pebbledb.Files, cause error) {
	switch {
	case errors.Is(cause, pebble.ErrCancelledCompaction):
	case errors.As(cause, new(pebbledb.ReadError)):
		files.Fuse.Blow(cause)
	default:
		noteDamage(files, cause)
	}
}

// Failed is closed once the database can no longer be used.
func (db *DB) Failed() <-chan struct{} { return db.guard.Files.Fuse.Done() }

// Err returns nil unless the database has failed, and then says why.
func (db *DB) Err() error {
	switch cause := db.guard.Files.Fuse.Cause(); {
	case cause == nil || errors.Is(cause, errClosed):
		return nil
	case errors.Is(cause, errDamaged):
		return fmt.Errorf("%w; start the host again, and its peers will refill it", cause)
	case errors.Is(cause, pebbledb.ErrFailedWrite):
		return fmt.Errorf("the kit's database cannot write: %w", cause)
	default:
		return fmt.Errorf("the kit's database has stopped: %w", cause)
	}
}

// Close syncs the database if it can, and closes it. Its machines must be closed first.
func (db *DB) Close() error {
	db.closeOnce.Do(func() {
		db.WaitForSpace(false)
		_ = db.sync() // A failure is in Err.
		db.guard.Files.Fuse.Blow(errClosed)
		db.watching.Wait()
		db.opening.close()
		_ = db.lock.Close() // Nothing was written through it.
	})
	return db.Err()
}

// Pace limits the I/O of compactions, deletions and the scrub by a budget from now on.
func (db *DB) Pace(budget *disk.Budget) { db.budget.Store(budget) }

// pacedFS is the file system for bulk I/O. It looks up the budget at each use, because the database is opened before
// the host that owns the budget.
type pacedFS struct {
	disk.FS
	db *DB
}

func (p pacedFS) view() disk.FS {
	if budget := p.db.budget.Load(); budget != nil {
		return disk.Paced(p.FS, budget, func() disk.Pacing { return disk.PaceWrites })
	}
	return p.FS
}

func (p pacedFS) Edit(path string) (disk.File, error) { return p.view().Edit(path) }
func (p pacedFS) Remove(path string) error            { return p.view().Remove(path) }

// writeFile makes a file whose bytes are durable, though its name may not be yet.
func writeFile(files disk.FS, path string, write func(io.Writer) error) error {
	f, err := files.Create(path)
	if err != nil {
		return err
	}
	if err = write(io.NewOffsetWriter(f, 0)); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// setAside quarantines a file or a folder, by durably renaming it to the first free name of the form set-aside-LABEL-N.
func (db *DB) setAside(name, label string) error {
	list, err := db.files.List(db.dir)
	for n := 1; err == nil; n++ {
		if aside := fmt.Sprint(asidePrefix, label, "-", n); !hasName(list, aside) {
			return db.rename(name, aside)
		}
	}
	return err
}

func (db *DB) rename(from, to string) error {
	if err := db.files.Rename(db.path(from), db.path(to)); err != nil {
		return err
	}
	return db.files.SyncDir(db.dir)
}
