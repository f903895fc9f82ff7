package state

import (
	"bytes"
	"slices"

	"github.com/google/btree"
)

// layers are stored rows, and some changes above them.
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

// scan is [stored.scan] with the changes, which may be nil.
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

// scanAdjacent is scan for rows that [stored.open] can give. It reports whether visit wants more.
func (l layers) scanAdjacent(lower, upper []byte, visit func(key, value []byte) bool) (more bool, err error) {
	rows, closeRows, err := l.stored.open(lower, upper)
	if err != nil {
		return false, err
	}
	defer closeRows()
	valid, more := rows.Next(), true
	// storedUpTo visits the stored rows below a key, and passes over any that has it.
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

// view is a group's state as it was between two changes. Any goroutine may read it while the machine goes on, and must close it.
type view struct {
	layers
	head head
	// While the machine's version is still this one, its cache has the same rows.
	machine *Machine
	version uint64
}

// viewLocked returns a view. Without all, that has only the rows of cached spaces right.
func (m *Machine) viewLocked(all bool) *view {
	v := &view{layers{m.stored.snapshot(), m.order(all)}, m.head, m, m.version}
	v.head.generations = slices.Clone(v.head.generations)
	return v
}

// view waits for a batch that is being applied, so it has every command for which Apply has returned.
func (m *Machine) view(all bool) (*view, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.check(); err != nil {
		return nil, err
	}
	return m.viewLocked(all), nil
}

func (v *view) close() { v.stored.close() }

// withCache calls f if the machine is idle, and still in the view's state.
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
