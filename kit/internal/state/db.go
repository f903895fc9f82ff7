// Package state is the kit's state machine, without the application's types. It owns all that the kit stores or puts
// in the log, as docs/internals/formats/kit.md describes it.
//
// A group's state is a head and a set of rows, in a database that all groups of a host share, and in memory above it. That database is Pebble,
// and the runs that its rows name (shelves.go). The package assumes that the application's [Rules] are deterministic. It guarantees that the rows depend only on the log, and that
// after a crash they are as they were after some whole command, whose stamp is in the head.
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

// These are the names in a DB's folder. The file damageNote asks the next start to set the engine's folder aside.
const engineFolder, newFolder, damageNote, asidePrefix = "pebble", "pebble.new", "DAMAGED", "set-aside-"

var (
	errClosed = errors.New("the kit's database is closed")
	// errDamaged is not backend.ErrDamaged, since it reaches the host, whose own store is sound.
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
	// maxLoose is how many loose rows a shelf may have been given.
	maxLoose  uint64
	merging   merging
	series    sync.Map // afloat.GroupID to *series
	watching  sync.WaitGroup
	closeOnce sync.Once
}

// opening is Pebble, from one Open to its Close. Its fuse blows when it has found damage or could not write.
type opening struct {
	engine *pebble.DB
	guard  *pebbledb.Engine
	runs   *sorted.Folder
}

// OpenDB opens or creates a database. It sets a damaged one aside and begins again, so that the replicas are refilled from their peers.
func OpenDB(files disk.FS, dir string, cacheBytes int64, log *slog.Logger) (*DB, error) {
	opened := time.Now()
	db := &DB{Elapsed: func() time.Duration { return time.Since(opened) }, files: files, dir: dir, cacheBytes: cacheBytes, log: log}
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
	if err = db.open(); errors.Is(err, errDamaged) || errors.Is(err, backend.ErrDamaged) {
		log.Error("the kit's database is damaged, so it is set aside, and its groups will be refilled", "dir", dir, "err", err)
		if err = db.setAside(engineFolder, engineFolder); err == nil {
			err = db.open()
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the kit's database in %s: %w", dir, err), db.lock.Close())
	}
	db.watching.Go(func() { db.guard.Watch(db.engine, func(*pebble.Metrics) {}) })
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
		// Pebble deletes the tables that a damaged manifest has lost, and they may be the last copy. To open it for reading changes nothing.
		if err = db.openEngine(engineFolder, true); err == nil {
			db.opening.close()
		}
	}
	if err != nil {
		return err
	}
	return db.openEngine(engineFolder, false)
}

// create gives the folder its name only once it holds a whole database. So one that lacks a file is damaged, and is never taken for a new one.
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

// leastBlockBytes is the least memory for Pebble's blocks, and for the guides of runs. Without it each lookup reads its indexes and filters again.
const leastBlockBytes = 4 << 20

// openEngine opens Pebble, and checks that no group lacks a commit.
func (db *DB) openEngine(folder string, readOnly bool) (err error) {
	files := &pebbledb.Files{Dir: db.path(folder), FS: db.files, Bulk: pacedFS{db.files, db}, ReadOnly: readOnly}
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
	memtableBytes := min(max(db.cacheBytes/8, 256<<10), 64<<20)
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

// noteDamage stops the database. One damaged table stops compaction for every group, so no group can be mended alone.
func noteDamage(files *pebbledb.Files, cause error) {
	if files.Fuse.Cause() == nil {
		err := errors.Join(writeFile(files.FS, filepath.Join(files.Dir, damageNote), func(io.Writer) error { return nil }), files.FS.SyncDir(files.Dir))
		files.Fuse.Blow(errors.Join(fmt.Errorf("%w: %w", errDamaged, cause), err))
	}
}

// noteFailure stops the database after a flush, a compaction or a read of a run has failed. Pebble would try again for ever, and hold up every write.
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
		_ = db.sync() // A failure is in Err.
		db.guard.Files.Fuse.Blow(errClosed)
		db.watching.Wait()
		db.opening.close()
		_ = db.lock.Close() // Nothing was written through it.
	})
	return db.Err()
}

// Pace has compactions, deletions and the scrub wait for a budget from now on.
func (db *DB) Pace(budget *disk.Budget) { db.budget.Store(budget) }

// pacedFS is the disk for bulk work. The database is opened before the host whose budget it shares.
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
	return errors.Join(write(io.NewOffsetWriter(f, 0)), f.Sync(), f.Close())
}

// setAside durably gives a file or a folder the first free name such as set-aside-label-1.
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
