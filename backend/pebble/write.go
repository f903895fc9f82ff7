package pebble

import (
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/syncguard"
)

// writer is what Apply and Sync keep between calls.
//
// A store's authority syncs every batch. For such a caller Apply starts the sync
// itself, so that the disk works while the memtable is filled, and Sync only waits.
// A caller that applies several batches for each sync, as a mirror may, gets none early.
type writer struct {
	stager
	// applies counts the batches since the last Sync. eager means that it covered just one.
	applies int
	eager   bool
	// inFlight, unless 0, is the number of the commit whose sync Apply has started.
	// Pebble holds on to the batch until that has been waited for.
	inFlight uint64
	// lastFile is the log file that the last runs went to.
	lastFile fileID
}

// write is use for changes: any error is the instance's last.
func (b *instance) write(f func() error) error {
	if b.options.ReadOnly {
		return errReadOnly
	}
	return b.use(func() error {
		if err := f(); err != nil {
			b.fuse.blow(fmt.Errorf("pebble has stopped: %w", err))
		}
		return nil
	})
}

func (b *instance) Apply(batch backend.Batch) error {
	b.scheduler.awaitRoom(b.fuse.Done())
	b.writing.Lock()
	defer b.writing.Unlock()
	return b.write(func() error {
		if err := b.awaitSync(); err != nil {
			return err
		}
		if b.files.log.bytes() >= b.logBytes {
			if _, err := b.db.AsyncFlush(); err != nil {
				return err
			}
		}
		w := &b.writer
		w.applies++
		early := w.eager && w.applies == 1
		w.begin(b.db, batch.Updates)
		defer w.end()
		file, offset := b.writeRuns()

		b.mu.Lock()
		defer b.mu.Unlock()
		if err := b.stageAll(file, offset); err != nil {
			b.fuse.blow(err) // before the lock goes, since the table of groups is now wrong
			return err
		}
		if !early {
			return b.commit(w.batch, batch.Sequence, pebble.NoSync)
		}
		_ = w.batch.LogData(b.witness(), nil)
		err := b.commit(w.batch, batch.Sequence, pebble.Sync)
		w.inFlight = b.head.commits
		return err
	})
}

// writeRuns appends the batch's runs to the log, if it has any, and returns the place of their frame.
func (b *instance) writeRuns() (file fileID, offset int64) {
	w := &b.writer
	if len(w.runs) == 0 {
		return 0, 0
	}
	if file, offset = b.files.log.appendRuns(w.frame, b.fuse.Done()); file != w.lastFile {
		w.lastFile = file
		_ = w.batch.Set(fileKey(file), nil, nil)
	}
	return file, offset
}

// stageAll fills the writer's batch. A batch without an index returns no errors.
func (b *instance) stageAll(file fileID, offset int64) error {
	w := &b.writer
	if offset+int64(len(w.frame)) > math.MaxInt32 {
		return fmt.Errorf("a batch of %d bytes is too large", len(w.frame))
	}
	b.activity.writtenBytes += int64(len(w.frame))
	b.scheduler.applied.Add(int64(len(w.frame)))
	b.activity.writtenAt = time.Now()
	runs := w.runs
	for _, u := range w.updates {
		if err := b.stage(u.Update); err != nil {
			return err
		}
		for ; len(runs) > 0 && runs[0].place == u.place; runs = runs[1:] {
			w.setRun(&runs[0], file, offset)
		}
	}
	return nil
}

// stage adds all of an update but its entries.
func (b *instance) stage(u *backend.Update) error {
	effect, err := b.groups.Apply(u)
	if err != nil {
		return err
	}
	w, a := &b.writer, &b.activity
	a.liveEntries += uint64(len(u.Entries)) - effect.Dropped
	a.droppedEntries += effect.Dropped
	if a.rewritten != nil && (effect.Erased || effect.Cut != 0) {
		a.rewritten[u.Group] = true
	}
	if effect.Erased {
		_ = w.batch.Delete(stateKey(u.Group), nil)
		dropRuns(w.batch, run{group: u.Group}, endOfRuns(u.Group))
		delete(b.garbage, u.Group)
		b.erasures++
	}
	if effect.Cut != 0 {
		cut := run{group: u.Group, first: effect.Cut}
		dropRuns(w.batch, cut, endOfRuns(u.Group))
		_ = w.batch.Set(cut.key(), nil, nil)
	}
	if u.State != nil {
		w.setState(u.Group, u.State)
	}
	if effect.Compacted {
		b.garbage[u.Group] = struct{}{}
	}
	return nil
}

func dropRuns(batch *pebble.Batch, from, before run) {
	_ = batch.DeleteRange(from.key(), before.key(), nil)
}

// commit makes a batch visible, and never waits for its sync. The caller holds mu.
func (b *instance) commit(batch *pebble.Batch, sequence uint64, options *pebble.WriteOptions) error {
	next := head{tally: 1, commits: b.head.commits + 1, sequence: sequence}
	_ = batch.Merge(headKey, next.append(make([]byte, 0, 32)), nil)
	b.scheduler.applied.Add(int64(batch.Len()))
	apply := b.db.Apply
	if options.Sync {
		apply = b.db.ApplyNoSyncWait
	}
	if err := apply(batch, options); err != nil {
		return err
	}
	b.head = next
	return nil
}

// witness goes into the log with each sync, and bears witness to the one before:
// see lastWitness. It has the stamp twice, as a block of the log may split one.
func (b *instance) witness() []byte {
	once := syncguard.AppendStamp(make([]byte, 0, 2*syncguard.StampBytes), b.options.Instance, b.folder.Synced())
	return append(once, once...)
}

// awaitSync waits for the sync that Apply started, if there is one.
func (b *instance) awaitSync() error {
	commits := b.writer.inFlight
	if commits == 0 {
		return nil
	}
	b.writer.inFlight = 0
	if err := b.writer.batch.SyncWait(); err != nil {
		return err
	}
	b.fuse.change(func() error { return b.folder.Raise(commits) })
	return nil
}

func (b *instance) Sync() error {
	b.writing.Lock()
	defer b.writing.Unlock()
	return b.write(func() error {
		w := &b.writer
		if w.applies > 0 {
			w.eager, w.applies = w.applies == 1, 0
		}
		// Any later commit is one of Reclaim's or a sweep's, which a crash may undo.
		if w.inFlight != 0 {
			return b.awaitSync()
		}
		b.mu.RLock()
		commits := b.head.commits
		b.mu.RUnlock()
		if commits == b.folder.Synced() {
			return nil
		}
		if err := b.db.LogData(b.witness(), pebble.Sync); err != nil {
			return err
		}
		b.fuse.change(func() error { return b.folder.Raise(commits) })
		return nil
	})
}
