// Package state is the kit's state machine, without the application's types. It owns all that the kit stores or puts
// in the log, as docs/formats/kit.md describes it.
//
// A group's state is a head and a set of rows, in a Pebble database that all groups of a host share. The package assumes
// that the application's [Rules] are deterministic. It guarantees that the rows depend only on the log, and that
// after a crash they are as they were after some whole command, whose stamp is in the head.
package state

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// These are the names in a DB's folder. The file damageNote asks the next start to set the engine's folder aside.
const engineFolder, damageNote, asidePrefix = "pebble", "DAMAGED", "set-aside-"

// DB holds the state of all of a host's groups.
type DB struct {
	engine *pebble.DB
	files  vfs.FS
	dir    string
	log    *slog.Logger
	opened atomic.Bool
	// health ends, with the cause, when the engine has found damage or could not write.
	health context.Context
	fail   context.CancelCauseFunc
}

// OpenDB opens or creates a database. It sets a damaged one aside and begins again, so that the replicas are refilled from their peers.
func OpenDB(files vfs.FS, dir string, cacheBytes int64, log *slog.Logger) (*DB, error) {
	db := &DB{files: files, dir: dir, log: log}
	err := db.open(cacheBytes)
	if pebble.IsCorruptionError(err) {
		log.Error("the kit's database is damaged, so it is set aside, and its groups will be refilled", "dir", dir, "err", err)
		if err = db.setAside(engineFolder, engineFolder); err == nil {
			err = db.open(cacheBytes)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the kit's database in %s: %w", dir, err)
	}
	db.opened.Store(true)
	return db, nil
}

func (db *DB) path(names ...string) string {
	return db.files.PathJoin(append([]string{db.dir}, names...)...)
}

func (db *DB) open(cacheBytes int64) (err error) {
	if _, err := db.files.Stat(db.path(engineFolder, damageNote)); err == nil {
		return pebble.ErrCorruption
	}
	db.health, db.fail = context.WithCancelCause(context.Background())
	memtableBytes := min(max(cacheBytes/4, 256<<10), 64<<20)
	o := &pebble.Options{
		FS: fusedFS{db.files, db}, Logger: engineLog{db},
		// The format is named, so that a newer Pebble cannot raise it behind an older build's back.
		FormatMajorVersion: pebble.FormatValueSeparation,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { db.noteDamage(info.Details) },
			BackgroundError: db.noteFailure,
		},
		// Pebble takes the room for its memtables out of the cache.
		CacheSize: cacheBytes + 2*memtableBytes, MemTableSize: uint64(memtableBytes), MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 40, LBaseMaxBytes: 4 * memtableBytes,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 4 },
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Nearly every idempotency key is new. The other levels inherit this.
	db.engine, err = pebble.Open(db.path(engineFolder), o)
	return err
}

// noteDamage stops the database. One damaged table stops compaction for every group, so no group can be mended alone.
func (db *DB) noteDamage(cause error) {
	if db.Err() == nil {
		err := db.writeFile(func(io.Writer) error { return nil }, engineFolder, damageNote)
		db.fail(errors.Join(fmt.Errorf("the kit's database is damaged; start the host again, and its peers will refill it: %w", cause), err))
	}
}

// noteFailure stops the database after a flush or a compaction has failed. Pebble would try again for ever, and hold up every write.
func (db *DB) noteFailure(cause error) {
	if pebble.IsCorruptionError(cause) {
		db.noteDamage(cause)
	} else if !errors.Is(cause, pebble.ErrCancelledCompaction) {
		db.fail(fmt.Errorf("%w: %w", errWedged, cause))
	}
}

// Failed is closed once the database can no longer be used, and Err then says why.
func (db *DB) Failed() <-chan struct{} { return db.health.Done() }

// Err returns nil unless the database has failed.
func (db *DB) Err() error {
	if db.health.Err() == nil {
		return nil
	}
	return context.Cause(db.health)
}

// Close closes the database. Its machines must be closed first.
func (db *DB) Close() error {
	if err := db.Err(); errors.Is(err, errWedged) {
		return err
	}
	return db.engine.Close()
}

// commit writes a batch, and closes it. Pebble's log keeps batches in order, so a crash loses only the last ones.
func (db *DB) commit(b *pebble.Batch, o *pebble.WriteOptions) error {
	if err := db.Err(); err != nil {
		return err
	}
	return errors.Join(b.Commit(o), b.Close())
}

// writeFile makes a file whose bytes are durable, though its name may not be yet.
func (db *DB) writeFile(write func(io.Writer) error, names ...string) error {
	f, err := db.files.Create(db.path(names...), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Sync(), f.Close())
}

// setAside durably gives a file or a folder the first free name such as set-aside-label-1.
func (db *DB) setAside(name, label string) error {
	for n := 1; ; n++ {
		aside := db.path(fmt.Sprint(asidePrefix, label, "-", n))
		if _, err := db.files.Stat(aside); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := db.files.Rename(db.path(name), aside); err != nil {
			return err
		}
		dir, err := db.files.OpenDir(db.dir)
		if err != nil {
			return err
		}
		return errors.Join(dir.Sync(), dir.Close())
	}
}

type engineLog struct{ db *DB }

func (l engineLog) Infof(format string, args ...any) {
	l.db.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l engineLog) Errorf(format string, args ...any) {
	if l.db.Err() == nil {
		l.db.log.Warn("pebble: " + fmt.Sprintf(format, args...))
	}
}

func (l engineLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
