package state

import (
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/statemachine"
)

// Changes stay in memory until the host calls Sync, or memory runs short. Until then the Raft log has them, so a crash
// loses nothing. A write-back stores all changes up to the end of some entry, in one batch with the head. So the
// database always has the state after a whole entry.
//
// A write-back takes tens of milliseconds, so it runs in the background, and each machine has at most one. Until it has
// ended, its rows are read from memory. They hide the same rows in the database, so it does not matter whether a
// snapshot or an iterator was taken before or after its commit.
//
// A host runs only a few write-backs at once, except for those that somebody is waiting for. All groups truncate their
// logs at about the same time, and their write-backs would otherwise take every core.

const (
	// A machine starts a write-back once its changes exceed maxDirtyBytes, or its cache lists more than maxDirtyRows
	// changed rows.
	maxDirtyBytes, maxDirtyRows = 4 << 20, 1 << 16
	// lagBytes is the amount of unwritten changes from which Sync writes them to the database in the background, and
	// does not wait.
	lagBytes = 64 << 10
)

// writeBack is a batch of changes that is being written to the database. Its rows are immutable.
type writeBack struct {
	rows table
	// indexed is how many of rows.dirty have been entered in the table's hash index so far. [writeBack.indexCopies]
	// enters the others when they are needed.
	indexed int
	// err is set when committed is closed.
	committed chan struct{}
	err       error
	// hurry is signalled when somebody waits for the write-back, which then runs without waiting for its turn.
	hurry chan struct{}
	// These say whether [rows.order] has already sorted this batch's rows: those for which [isCached] is true, and the
	// others.
	orderedCached, orderedOthers bool
}

// indexCopies adds the rows that were copied from the cache to the write-back's index. It must be called before the
// cache evicts a row. Until then lookups find those rows in the cache, so indexing them earlier would only slow Apply
// down.
func (w *writeBack) indexCopies() {
	for ; w.indexed < len(w.rows.dirty); w.indexed++ {
		w.rows.enter(w.rows.dirty[w.indexed])
	}
}

// durability tracks how much of a machine's state has been written back and synced.
type durability struct {
	// unwritten means that some applied entry is not in any write-back yet. writeBacks counts the write-backs that have
	// begun.
	unwritten  bool
	writeBacks uint64
	// durable names the last entry of a state that will survive a crash, or is zero. No write-back numbered
	// durableNumber or lower includes a later entry.
	durable       afloat.Stamp
	durableNumber uint64
}

// awaitWriteBack waits for the write-back in progress, if any. The database then lacks only the dirty rows. An error is
// permanent.
func (r *rows) awaitWriteBack() error {
	if r.writing == nil {
		return nil
	}
	select {
	case r.writing.hurry <- struct{}{}:
	default:
	}
	if <-r.writing.committed; r.writing.err != nil {
		return r.writing.err
	}
	r.endWriteBack()
	return nil
}

// endWriteBack drops a write-back that has been committed. It also discards the sorted changes, so that order rebuilds
// them without those that are now stored.
func (r *rows) endWriteBack() {
	r.newTimers.dropWritten()
	if r.writing = nil; r.ordered != nil {
		r.ordered = nil
		r.cached.disorder()
		r.pending.disorder()
	}
}

func (m *Machine) mustWriteBack() bool {
	return m.pending.chunkedBytes+m.cached.dirtyBytes > maxDirtyBytes || len(m.cached.dirty) > maxDirtyRows
}

// beginWriteBack waits for the previous write-back, and then starts one in the background. It stores the changed rows,
// the group's counters and the position of the last applied entry in one atomic batch, and makes that durable if sync
// is set.
func (m *Machine) beginWriteBack(sync bool) error { return m.writeBackThen(func(error) {}, sync) }

// writeBackThen is beginWriteBack, but calls committed with the outcome before any later write-back begins. It does not
// call it if it returns an error.
func (m *Machine) writeBackThen(committed func(error), sync bool) error {
	if err := m.awaitWriteBack(); err != nil {
		return err
	}
	w := &writeBack{indexed: len(m.pending.dirty), committed: make(chan struct{}), hurry: make(chan struct{}, 1)}
	w.rows = m.takeChanges()
	m.writeBacks++
	head, stamp, generations, number := m.headRows(), m.stamp, slices.Clone(m.head.generations), m.writeBacks
	m.writing, m.unwritten, m.forgotten = w, false, false
	m.db.watching.Go(func() {
		select {
		case m.db.writers <- struct{}{}:
			w.err = m.stored.store(&w.rows, head, generations)
			<-m.db.writers
		case <-w.hurry:
			w.err = m.stored.store(&w.rows, head, generations)
		}
		committed(w.err)
		close(w.committed)
		isDurable := w.err == nil && sync && m.db.sync() == nil

		m.mu.Lock()
		defer m.mu.Unlock()
		if m.writing == w && w.err == nil {
			m.endWriteBack()
			m.account()
		}
		if m.writing != w { // No handler is running, so none has one of its rows in hand.
			w.rows.free()
		}
		if isDurable && number > m.durableNumber {
			m.durable, m.durableNumber = stamp, number
		}
	})
	return nil
}

// writeBackNow returns once the database has the machine's state, which is not durable yet.
func (m *Machine) writeBackNow() error {
	if err := m.beginWriteBack(false); err != nil {
		return err
	}
	return m.awaitWriteBack()
}

// takeChanges returns a table of all dirty rows, and marks them clean. The rows that are copied from the cache are not
// yet in that table's index: see [writeBack.indexCopies].
func (r *rows) takeChanges() table {
	changes, t := r.pending, &r.cached
	for _, p := range t.dirty {
		if c := t.at(p); c != nil && c.is(dirty) {
			changes.add(c.key(), c.value(), c[0]&(dirty|onlyHere|unordered))
			c[0] &^= dirty | onlyHere | unordered
		}
	}
	t.dirty, t.unordered, t.dirtyBytes = t.dirty[:0], t.unordered[:0], 0
	r.pending, r.newTimers.writing = table{expected: changes.count}, len(r.newTimers.keys)
	return changes
}

// Sync implements statemachine.OnDisk. Groups that sync together share one sync of the database's log.
func (m *Machine) Sync(at afloat.Point) (afloat.Stamp, error) {
	if durable, err := m.writeBackAs(at); err != nil {
		return durable, err
	}
	if err := m.db.sync(); err != nil {
		return afloat.Stamp{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.durable, m.durableNumber = at.Stamp, m.writeBacks
	return at.Stamp, nil
}

// writeBackAs writes the state to the database, labelled as the state at the log position at. If there are lagBytes of
// changes or more, it leaves the write and the sync to the background. It then returns the position of the last durable
// state, and statemachine.ErrLags.
func (m *Machine) writeBackAs(at afloat.Point) (durable afloat.Stamp, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.account()
	if m.failure != nil {
		return durable, m.failure
	}
	if m.stamp = at.Stamp; m.pending.dirtyBytes+m.cached.dirtyBytes < lagBytes {
		return durable, m.writeBackNow()
	}
	if at.Level > m.level { // All groups hear of a new level at once, and the kit has no files to convert.
		m.level, m.unwritten = at.Level, true
	} else if err := m.beginWriteBack(true); err != nil {
		return durable, err
	}
	return m.durable, statemachine.ErrLags
}
