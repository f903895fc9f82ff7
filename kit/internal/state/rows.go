package state

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"
)

// rows is a group's present state: the stored rows, and above them the changes that are not written back yet.
type rows struct {
	stored stored
	head   head
	// cached has the changes to rows that are likely to be used again (see isCached), and as many unchanged rows as
	// there is room for. pending has the changes to all other rows, and is emptied when they are written back.
	cached, pending table
	// writing, unless nil, is the write-back in progress. Its changes are older than those in cached and pending, and
	// newer than the stored rows.
	writing *writeBack
	// ordered has all changes in memory, from cached, pending and writing, sorted by key. Only scans and views need it,
	// so [rows.order] updates it lazily.
	ordered   *btree.BTreeG[change]
	newTimers newTimers

	// While undoable is set, undo has the previous value of each row that has changed since the savepoint. undoBytes is
	// the buffer for its keys and values.
	undoable  bool
	undo      []change
	undoBytes []byte
	// While tracksMoves is set, moved collects the keys of changed rows, for a move in progress.
	tracksMoves bool
	moved       [][]byte
}

// change is a row's key and value. A nil value means that the row is absent.
type change struct{ key, value []byte }

// isCached reports whether the rows of a key's space are worth keeping in memory once they are stored.
// Every space that a query's handler can read must be: see [Machine.viewLocked].
func isCached(key []byte) bool {
	s := space(key[0])
	return s == valueSpace || s == timerSpace || s == extentSpace || s == cursorSpace || s == switchSpace
}

func (r *rows) tableOf(key []byte) *table {
	if isCached(key) {
		return &r.cached
	}
	return &r.pending
}

// peek is get without the copy. The value is valid only until the next change.
func (r *rows) peek(key []byte) ([]byte, error) { return r.lookUp(key, touched) }

// lookUp returns a row's value from memory, or else from the database. If the row is in the cached or the pending
// table, it also sets flags on it.
func (r *rows) lookUp(key []byte, flags byte) ([]byte, error) {
	if known, _ := r.tableOf(key).find(key, tagOf(key)); known != nil {
		known[0] |= flags
		return known.value(), nil
	}
	if r.writing != nil {
		if known, _ := r.writing.rows.find(key, tagOf(key)); known != nil {
			return known.value(), nil
		}
	}
	value, err := r.stored.get(key)
	if err == nil && isCached(key) && len(key) <= MaxRowBytes {
		r.cached.put(key, value, 0)
	}
	return value, err
}

// inMemory returns a row's newest record in memory, or nil if only the database knows of the row.
func (r *rows) inMemory(key []byte) record {
	tag := tagOf(key)
	known, _ := r.tableOf(key).find(key, tag)
	if known == nil && r.writing != nil {
		known, _ = r.writing.rows.find(key, tag)
	}
	return known
}

func (r *rows) get(key []byte) ([]byte, error) {
	value, err := r.peek(key)
	return bytes.Clone(value), err
}

// replace changes a row whose present value the caller knows. A nil value stands for no row.
func (r *rows) replace(key, old, value []byte) {
	if r.undoable {
		r.undo = append(r.undo, change{r.keepForUndo(key), r.keepForUndo(old)})
	}
	if r.tracksMoves {
		r.moved = append(r.moved, bytes.Clone(key))
	}
	keyHash := xxhash.Sum64(key)
	r.head.sum += hashWith(keyHash, value) - hashWith(keyHash, old)
	flags := dirty | unordered
	if old == nil {
		flags |= onlyHere
	}
	r.tableOf(key).put(key, value, flags)
}

func (r *rows) keepForUndo(b []byte) []byte {
	if len(b) == 0 {
		return b
	}
	r.undoBytes = append(r.undoBytes, b...)
	return r.undoBytes[len(r.undoBytes)-len(b):]
}

// set changes a row, or with nil deletes it.
func (r *rows) set(key, value []byte) error {
	old, err := r.lookUp(key, 0) // A row that one command reads and changes has not been used twice.
	if err == nil && (old != nil || value != nil) {
		r.replace(key, old, value)
	}
	return err
}

// savepoint starts recording changes, so that rollBack can undo them, until release is called. It returns the head to
// pass to rollBack.
func (r *rows) savepoint() head {
	r.undoable = true
	return r.head
}

func (r *rows) rollBack(to head) {
	for _, c := range slices.Backward(r.undo) {
		r.tableOf(c.key).put(c.key, c.value, dirty|unordered)
	}
	r.head = to
}

func (r *rows) release() {
	if r.undoable, r.undo, r.undoBytes = false, r.undo[:0], r.undoBytes[:0]; cap(r.undoBytes) > chunkBytes {
		r.undo, r.undoBytes = nil, nil
	}
}

func newChanges() *btree.BTreeG[change] {
	return btree.NewG(8, func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 })
}

// order returns a snapshot of the changes in memory, sorted by key. Unless all is set, it is up to date only for the
// keys for which [isCached] is true.
func (r *rows) order(all bool) *btree.BTreeG[change] {
	if r.ordered == nil {
		r.ordered = newChanges()
	}
	if w := r.writing; w != nil && (!w.orderedCached || all && !w.orderedOthers) { // Its rows are older than the others, so they come first.
		for _, p := range w.rows.unordered {
			if changed := w.rows.at(p); changed.is(unordered) && (isCached(changed.key()) && !w.orderedCached || !isCached(changed.key()) && all) {
				r.orderRecord(changed)
			}
		}
		w.orderedCached, w.orderedOthers = true, all
	}
	if r.orderTable(&r.cached); all {
		r.orderTable(&r.pending)
	}
	return r.ordered.Clone()
}

func (r *rows) orderTable(t *table) {
	for _, changed := range t.flagged(nil, t.unordered, unordered) {
		if changed[0] &^= unordered; changed.is(absent) && changed.is(onlyHere) && r.writing == nil { // Otherwise the database may still have such a row.
			r.ordered.Delete(change{key: changed.key()})
		} else {
			r.orderRecord(changed)
		}
	}
	t.unordered = t.unordered[:0]
}

func (r *rows) orderRecord(changed record) {
	copied := slices.Clone(changed[:changed.bytes()])
	r.ordered.ReplaceOrInsert(change{copied.key(), copied.value()})
}

// scan is [stored.scan] for the rows as they are when it is called, so visit may change them.
func (r *rows) scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return layers{r.stored, r.order(!isCached(lower) || lower[0] != upper[0])}.scan(lower, upper, visit)
}
