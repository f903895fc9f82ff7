package state

import (
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/statemachine"
)

// Changes stay in memory until the host asks for a Sync, or memory runs short. Until then the log has them, so a crash loses nothing.
// They are written back as of the end of some entry, all in one batch with the head. So the database always has the state after a whole entry.
//
// A write-back takes tens of milliseconds, so it runs while the machine goes on, one at a time. Until it has ended, its rows are read from memory.
// They hide the same rows in the database, so it does not matter whether a snapshot or an iterator is from before its commit or after.
// A host runs only a few at once, unless they are waited for. All groups cut their logs at about the same time, and would take every core.

const (
	// A machine writes its changes back once they have maxDirtyBytes, or it lists maxDirtyRows.
	maxDirtyBytes, maxDirtyRows = 4 << 20, 1 << 16
	// A Sync with lagBytes of changes does not wait for them.
	lagBytes = 64 << 10
)

// writeBack is some changes on their way to the database. Nothing changes its rows.
type writeBack struct {
	rows table
	// indexed is how many of its dirty rows the index has.
	indexed int
	// err is set when committed is closed.
	committed chan struct{}
	err       error
	// hurry tells it that somebody waits.
	hurry chan struct{}
	// These say which of its rows [rows.order] has taken.
	orderedCached, orderedOthers bool
}

// indexCopies must come before the cache evicts a row. Until then the cache has all of its own, and to index their copies would only hold Apply up.
func (w *writeBack) indexCopies() {
	for ; w.indexed < len(w.rows.dirty); w.indexed++ {
		w.rows.enter(w.rows.dirty[w.indexed])
	}
}

// durability is what a machine knows of its write-backs.
type durability struct {
	// unwritten means that some entry is in none. writeBacks counts them.
	unwritten  bool
	writeBacks uint64
	// durable is zero, or the stamp of a state that no crash can take back. No write-back up to durableNumber has a later one.
	durable       afloat.Stamp
	durableNumber uint64
}

// awaitWriteBack returns once the database has all but the dirty rows. After an error it never will.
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

// endWriteBack follows a commit. The order of the changes begins again, without those that are now stored.
func (r *rows) endWriteBack() {
	if r.writing = nil; r.ordered != nil {
		r.ordered = nil
		r.cached.disorder()
		r.pending.disorder()
	}
}

func (m *Machine) mustWriteBack() bool {
	return m.pending.chunkedBytes+m.cached.dirtyBytes > maxDirtyBytes || len(m.cached.dirty) > maxDirtyRows
}

// beginWriteBack begins to store the changes, the head and the stamp in one atomic step, and with sync to make that durable.
func (m *Machine) beginWriteBack(sync bool) error {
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

// takeChanges returns a table of all dirty rows, which are clean from now on. Those that stay in the cache are not in its index: see [writeBack.indexCopies].
func (r *rows) takeChanges() table {
	changes, t := r.pending, &r.cached
	for _, p := range t.dirty {
		if c := t.at(p); c != nil && c.is(dirty) {
			changes.add(c.key(), c.value(), c[0]&(dirty|onlyHere|unordered))
			c[0] &^= dirty | onlyHere | unordered
		}
	}
	t.dirty, t.unordered, t.dirtyBytes = t.dirty[:0], t.unordered[:0], 0
	r.pending = table{expected: changes.count}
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

// writeBackAs writes the state back under a point's stamp. If that would take long, it leaves it and the sync to the background, and returns the last stamp that is durable.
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
