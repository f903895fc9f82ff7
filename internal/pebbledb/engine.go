// Package pebbledb is the only way in which Afloat opens Pebble, both for the backend's log and for the kit's state.
//
// Pebble alone would end the process on some I/O errors, retry others forever, and open without complaint after losing
// the middle of its history to damage. Here it reaches the disk only through package disk (files.go), is never told of
// a failed write (fuse.go), compacts only when and as fast as it is allowed to (schedule.go), and has its commits
// numbered, so that a missing one is detected (chain.go).
//
// One more hazard is left to the caller, who knows which commits matter to which reads. Pebble can begin to flush a
// batch before that batch is visible. A snapshot or an iterator that is created at that instant may later read, for the
// batch's keys, the values from before the flushed memtable. So create either only while no commit to the keys of
// interest is under way. See journal/design/one-pebble.md.
package pebbledb

import (
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Engine guards one Pebble database.
type Engine struct {
	Files *Files
	log   *slog.Logger
	// gate is held for reading by each Use, and for writing by Close.
	gate sync.RWMutex
}

// New returns an engine on files, and gives files its guard against failed writes (Fuse) and its compaction Scheduler.
func New(files *Files, log *slog.Logger) *Engine {
	files.Fuse, files.Scheduler = NewFuse(), newScheduler()
	return &Engine{Files: files, log: log}
}

// Options returns the options that every database needs. The caller adds its sizes, and listeners for DataCorruption
// and BackgroundError. Pebble's default for DataCorruption ends the process. The listener for BackgroundError must cut
// Pebble off from the disk ([Fuse]) or remove the cause, since Pebble retries at once.
func (e *Engine) Options() *pebble.Options {
	files := e.Files
	o := &pebble.Options{
		FS: files, ReadOnly: files.ReadOnly, Logger: logger{e.log},
		// The version is fixed, so that a newer Pebble cannot raise it beyond what an older release can read.
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Periodic syncs are off. The paced file system already syncs a compaction's output as it is written, and a
		// flush would only be delayed.
		BytesPerSync:          math.MaxInt32,
		L0CompactionThreshold: 2 * compactDepth, // Pebble counts the depth twice
		L0StopWritesThreshold: math.MaxInt32,    // see Scheduler
		EventListener: &pebble.EventListener{
			TableCreated:    func(t pebble.TableCreateInfo) { files.created(t.Path, t.Reason) },
			BlobFileCreated: func(v pebble.BlobFileCreateInfo) { files.created(v.Path, v.Reason) },
			// Some compactions only delete tables. They bypass the scheduler, so it is told here that the tree has
			// changed.
			CompactionEnd: func(pebble.CompactionInfo) { signal(files.Scheduler.stale) },
		},
	}
	o.Experimental.CompactionScheduler = files.Scheduler
	return o
}

// Open opens Pebble. Unless a write or a read was refused, its error matches backend.ErrDamaged. Call Close in any case.
func (e *Engine) Open(o *pebble.Options) (db *pebble.DB, err error) {
	err = e.Use(func() (err error) {
		db, err = pebble.Open(e.Files.Dir, o)
		return Classify(err)
	})
	return db, err
}

// Use runs f, which may call Pebble, unless Pebble has been cut off from the disk ([Fuse]). Failed writes are hidden
// from Pebble, so f's success counts only if it has still not been cut off afterwards.
func (e *Engine) Use(f func() error) (err error) {
	e.gate.RLock()
	defer e.gate.RUnlock()
	fuse := e.Files.Fuse
	if err := fuse.Cause(); err != nil {
		return err
	}
	defer func() {
		if r := recover(); r != nil {
			fuse.panicked.Store(true)
			cause := fmt.Errorf("pebble panicked: %v", r)
			if e.Files.ReadOnly { // A read-only Pebble panics only because of its files, as with some damage to its log.
				cause = Classify(cause)
			}
			fuse.Blow(cause)
		}
		if cause := fuse.Cause(); cause != nil {
			err = cause
		}
	}()
	return f()
}

// Watch runs the compaction scheduler until Pebble is cut off from the disk, by a failure or for closing. It calls
// measured whenever the LSM tree has changed.
func (e *Engine) Watch(db *pebble.DB, measured func(*pebble.Metrics)) {
	for fuse, scheduler := e.Files.Fuse, e.Files.Scheduler; fuse.Cause() == nil; {
		_ = e.Use(func() error {
			metrics := db.Metrics()
			measured(metrics)
			scheduler.step(metrics)
			return nil
		})
		select {
		case <-scheduler.stale:
		case <-fuse.Done():
		}
	}
}

// Close closes the database, which may be nil, and all its files. Pebble must already be cut off from the disk
// ([Fuse]), and Watch must have returned. So the files are left as if the process had been killed. That avoids waiting
// for compactions, and makes every Open take the same recovery path.
func (e *Engine) Close(db *pebble.DB) {
	e.gate.Lock()
	defer e.gate.Unlock()
	defer e.Files.closeAll()
	fuse := e.Files.Fuse
	defer func() {
		if r := recover(); r != nil {
			fuse.panicked.Store(true)
			e.log.Error("pebble panicked while closing, and was abandoned", "panic", r)
		}
	}()
	// After a panic Pebble may hold its own locks, so it is abandoned instead.
	if db != nil && !fuse.Panicked() {
		_ = db.Close() // it no longer reaches the disk
	}
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return. Failed writes are hidden from Pebble ([Fuse]), so no I/O error leads here, and Pebble has
// found a bug of its own.
func (l logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
