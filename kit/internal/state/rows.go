package state

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// maxCells bounds the rows that are kept in memory between commands, and so the cost of a scan.
const maxCells = 1024

// rows is a group's state while a batch is applied: the stored rows, and the changes that are not written yet.
type rows struct {
	stored stored
	head   head
	cells  map[string]cell
	// undo has what each change since the last savepoint replaced.
	undo []change
}

// cell is a row that was read or changed. Its value is nil if there is no such row.
type cell struct {
	value []byte
	dirty bool
}

type change struct {
	key string
	was cell
}

func (r *rows) get(key []byte) ([]byte, error) {
	if c, known := r.cells[string(key)]; known {
		return c.value, nil
	}
	value, err := r.stored.get(key)
	if err == nil {
		r.cells[string(key)] = cell{value: value}
	}
	return value, err
}

// replace changes a row whose present value the caller knows. A nil value stands for no row.
func (r *rows) replace(key, old, value []byte) {
	name := string(key)
	r.undo = append(r.undo, change{name, cell{old, r.cells[name].dirty}})
	r.cells[name] = cell{value, true}
	r.head.sum += hashOf(key, value) - hashOf(key, old)
}

// set changes a row, or with nil deletes it.
func (r *rows) set(key, value []byte) error {
	old, err := r.get(key)
	if err == nil && (old != nil || value != nil) {
		r.replace(key, old, value)
	}
	return err
}

// savepoint begins changes that rollBack can undo.
func (r *rows) savepoint() head {
	r.undo = r.undo[:0]
	return r.head
}

func (r *rows) rollBack(to head) {
	for _, c := range slices.Backward(r.undo) {
		r.cells[c.key] = c.was
	}
	r.head = to
}

// scan is [stored.scan] for the rows as they are when it is called, so visit may change them.
func (r *rows) scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	var changed []change
	for key, c := range r.cells {
		if c.dirty && key >= string(lower) && key < string(upper) {
			changed = append(changed, change{key, c})
		}
	}
	slices.SortFunc(changed, func(a, b change) int { return strings.Compare(a.key, b.key) })
	more := true
	visitChanged := func() {
		if c := changed[0]; c.was.value != nil {
			more = visit([]byte(c.key), c.was.value)
		}
		changed = changed[1:]
	}
	err := r.stored.scan(lower, upper, func(key, value []byte) bool {
		replaced := false
		for more && len(changed) > 0 && changed[0].key <= string(key) {
			replaced = changed[0].key == string(key)
			visitChanged()
		}
		more = more && (replaced || visit(key, value))
		return more
	})
	for err == nil && more && len(changed) > 0 {
		visitChanged()
	}
	return err
}

// copyInto adds the changes to a batch, and returns their keys. It sorts them, since Pebble inserts neighbours faster.
func (r *rows) copyInto(b *pebble.Batch) []string {
	keys := make([]string, 0, len(r.cells))
	for key, c := range r.cells {
		if c.dirty {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	full := r.stored.fullKey(nil)
	for _, key := range keys {
		full = append(full[:numberBytes], key...)
		if value := r.cells[key].value; value == nil {
			_ = b.Delete(full, nil) // Only an indexed batch can fail.
		} else {
			_ = b.Set(full, value, nil)
		}
	}
	return keys
}

// forgetCells follows the write of the changes.
func (r *rows) forgetCells() {
	clear(r.cells)
	clear(r.undo)
	r.undo = r.undo[:0]
}
