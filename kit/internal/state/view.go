package state

import (
	"bytes"
	"slices"

	"github.com/google/btree"
)

// layers reads stored rows through an overlay of sorted changes.
type layers struct {
	stored  stored
	changes *btree.BTreeG[change]
}

func (l layers) get(key []byte) ([]byte, error) {
	if c, found := l.changes.Get(change{key: key}); found {
		return c.value, nil
	}
	return l.stored.get(key)
}

// scan is [stored.scan] with the changes overlaid. l.changes may be nil.
func (l layers) scan(lower, upper []byte, visit func(key, value []byte) bool) (err error) {
	more := true
	for _, end := range [...][]byte{{byte(idSpace)}, {byte(idSpace + 1)}, {byte(valueSpace)}, {byte(valueSpace + 1)}, upper} {
		if bytes.Compare(upper, end) < 0 {
			end = upper
		}
		if more && err == nil && bytes.Compare(lower, end) < 0 {
			more, err = l.scanAdjacent(lower, end, visit)
			lower = end
		}
	}
	return err
}

// scanAdjacent is scan for a range that one call of [stored.open] can read. It reports whether visit wants more.
func (l layers) scanAdjacent(lower, upper []byte, visit func(key, value []byte) bool) (more bool, err error) {
	rows, closeRows, err := l.stored.open(lower, upper)
	if err != nil {
		return false, err
	}
	defer closeRows()
	valid, more := rows.Next(), true
	// storedUpTo visits the stored rows below limit, and skips a stored row whose key is limit.
	storedUpTo := func(limit []byte) {
		for more && valid {
			key, value := rows.Row()
			order := bytes.Compare(key, limit)
			if order > 0 {
				break
			}
			if more = order == 0 || value == nil || visit(key, value); more {
				valid = rows.Next()
			}
		}
		more = more && rows.Err() == nil
	}
	if l.changes != nil {
		l.changes.AscendRange(change{key: lower}, change{key: upper}, func(c change) bool {
			storedUpTo(c.key)
			more = more && (c.value == nil || visit(c.key, c.value))
			return more
		})
	}
	storedUpTo(upper)
	return more, rows.Err()
}

// view is an immutable snapshot of a group's state. Any goroutine may read it while the machine goes on applying
// entries, and must close it.
type view struct {
	layers
	head head
	// While machine.version still equals version, the machine's cache has the same rows as the view, so the view can
	// use it.
	machine *Machine
	version uint64
}

// viewLocked returns a view of the current state. Unless all is set, the view is correct only for the keys for which
// [isCached] is true. The caller holds m.mu.
func (m *Machine) viewLocked(all bool) *view {
	v := &view{layers{m.stored.snapshot(), m.order(all)}, m.head, m, m.version}
	v.head.generations = slices.Clone(v.head.generations)
	return v
}

// view returns a view of the current state. It waits for a batch that is being applied, so it includes every command
// for which Apply has returned.
func (m *Machine) view(all bool) (*view, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.check(); err != nil {
		return nil, err
	}
	return m.viewLocked(all), nil
}

func (v *view) close() { v.stored.close() }

// withCache calls f with the machine's cache, if the machine is idle and has not changed since the view was taken.
func (v *view) withCache(f func(*table)) {
	if m := v.machine; m.mu.TryLock() {
		defer m.mu.Unlock()
		if m.version == v.version {
			f(&m.cached)
			m.account()
		}
	}
}

func (v *view) peek(key []byte) ([]byte, error) { return v.get(key) }

func (v *view) get(key []byte) (value []byte, err error) {
	if !isCached(key) || len(key) > MaxRowBytes {
		return v.layers.get(key)
	}
	known := false
	v.withCache(func(t *table) {
		if r := t.get(key); r != nil {
			known, value = true, slices.Clone(r.value())
		}
	})
	if known {
		return value, nil
	}
	if value, err = v.layers.get(key); err == nil {
		v.withCache(func(t *table) {
			if t.get(key) == nil {
				t.put(key, value, 0)
			}
		})
	}
	return value, err
}
