package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// maxLooseBytes is how many bytes of changes one LSM tree may keep in Pebble before they are moved into a sorted file.
// It is generous, because Pebble's cost depends more on the number of rows than on their size.
const maxLooseBytes = 8 << 20

// store atomically commits a table's dirty rows and headRows. It also drops the LSM trees of the idempotency keys that
// have expired, which are those not in generations.
//
// Calls for one group must not overlap. store relies on that: meanwhile nothing else changes the trees' rows in Pebble,
// or adds a sorted file to a tree that has none.
func (s stored) store(t *table, headRows []change, generations []generation) error {
	changes := slices.DeleteFunc(t.flagged(make([]record, 0, len(t.dirty)), t.dirty, dirty), func(c record) bool { return c.is(absent) && c.is(onlyHere) })
	sortRecords(changes)
	isGone := func(name string) bool {
		return space(name[0]) == idSpace && !slices.ContainsFunc(generations, func(g generation) bool { return string(idSpace.at(g.end)) == name })
	}
	b, before := s.db.engine.NewBatch(), s.shelving().shelves
	s.unlock()
	var added []shelf
	for len(changes) > 0 {
		key, n := changes[0].key(), 1
		if !isShelved(space(key[0])) {
			s.addRow(b, key, changes[0].value())
		} else if name := shelfName(key); isGone(string(name)) {
			n = countOn(name, changes)
		} else {
			n = countOn(name, changes)
			more, err := s.shelve(b, shelfIn(before, name), changes[:n])
			if added = append(added, more); err != nil {
				return err
			}
		}
		changes = changes[n:]
	}
	for _, row := range headRows {
		s.addRow(b, row.key, row.value)
	}
	if len(runsOn(added)) > 0 {
		s.db.runs.Sync()
	}
	return s.commit(b, func(shelves []shelf) ([]shelf, bool) {
		for _, more := range added {
			more.runs = append(more.runs, shelfIn(shelves, []byte(more.name)).runs...)
			shelves = withShelf(shelves, more)
		}
		return slices.DeleteFunc(append([]shelf{}, shelves...), func(on shelf) bool {
			gone := isGone(on.name)
			if gone {
				s.dropLoose(b, on)
			}
			return gone
		}), true
	})
}

// countOn returns how many of the leading records, which are sorted, have keys with the prefix name.
func countOn(name []byte, records []record) int {
	n, _ := slices.BinarySearchFunc(records, after(name), func(r record, end []byte) int { return bytes.Compare(r.key(), end) })
	return n
}

// addRow adds to a batch the write of one row in Pebble, or its deletion if value is nil. It ignores errors, since only
// an indexed batch can return one.
func (s stored) addRow(b *pebble.Batch, key, value []byte) {
	var room [128]byte
	if full := append(s.appendPrefix(room[:0], space(key[0])), key...); value == nil {
		_ = b.Delete(full, nil)
	} else {
		_ = b.Set(full, value, nil)
	}
}

func (s stored) dropLoose(b *pebble.Batch, on shelf) {
	if name := []byte(on.name); on.looseRows > 0 { // A deleted range slows every read down until it is compacted.
		_ = b.DeleteRange(s.fullKey(name), s.keyIn(space(name[0]), after(name)), nil)
	}
}

// shelve stores changes in one LSM tree. If they are few, it adds them to the Pebble batch. Otherwise it writes a new
// sorted file of them and of the tree's rows in Pebble. It returns the tree as the batch will leave it, except that
// only the new file is listed.
func (s stored) shelve(b *pebble.Batch, on shelf, changes []record) (shelf, error) {
	more := shelf{name: on.name, looseRows: on.looseRows + uint64(len(changes)), looseBytes: on.looseBytes}
	for i := 0; i < len(changes) && more.looseRows < s.db.maxLoose; i++ {
		more.looseBytes += uint64(changes[i].bytes())
	}
	if more.looseRows < s.db.maxLoose && more.looseBytes < maxLooseBytes {
		if more.looseKeys = slices.Clone(on.looseKeys); on.looseRows == 0 {
			more.looseKeys = sorted.NewFilter(int(s.db.maxLoose))
		}
		row := []byte{}
		for _, c := range changes {
			more.looseKeys.Add(xxhash.Sum64(c.key()))
			if row = appendLoose(row[:0], c.value()); c.is(absent) && len(on.runs) == 0 {
				s.addRow(b, c.key(), nil)
			} else {
				s.addRow(b, c.key(), row)
			}
		}
		return more, nil
	}
	sources := []sorted.Rows{&recordRows{rest: changes}}
	if on.looseRows > 0 {
		loose, err := s.rowsBetween([]byte(on.name), after([]byte(on.name)))
		if err != nil {
			return more, err
		}
		defer loose.it.Close()
		sources = append(sources, loose)
		s.dropLoose(b, on)
	}
	s.db.awaitMerges(on)
	run, err := s.db.runs.Write(sorted.Merge(sources...), sorted.Placing{Oldest: len(on.runs) == 0})
	if run == nil {
		return shelf{name: on.name}, err
	}
	return shelf{name: on.name, runs: []*sorted.Run{run}}, nil
}

// recordRows implements [sorted.Rows].
type recordRows struct {
	present record
	rest    []record
}

func (r *recordRows) Next() bool {
	if len(r.rest) == 0 {
		return false
	}
	r.present, r.rest = r.rest[0], r.rest[1:]
	return true
}

func (r *recordRows) Row() (key, value []byte) { return r.present.key(), r.present.value() }

func (*recordRows) Err() error { return nil }

// sortRecords sorts records by key. Comparing two records misses the CPU's cache, so it sorts integers instead, each of
// which packs a few bytes of a key and the record's position. Records that tie on those bytes are then sorted by their
// next bytes.
func sortRecords(records []record) {
	const positionBits, stepBytes, fewRecords, maxDepth = 24, 5, 8, 60
	byKey := func(a, b record) int { return bytes.Compare(a.key(), b.key()) }
	if len(records) >= 1<<positionBits {
		slices.SortFunc(records, byKey)
		return
	}
	const position = 1<<positionBits - 1
	var sortFrom func(numbers []uint64, depth int)
	sortFrom = func(numbers []uint64, depth int) {
		if len(numbers) <= fewRecords || depth >= maxDepth {
			slices.SortFunc(numbers, func(a, b uint64) int { return byKey(records[a&position], records[b&position]) })
			return
		}
		for i, n := range numbers {
			var padded [8]byte
			if key := records[n&position].key(); depth+len(padded) <= len(key) {
				padded = [8]byte(key[depth:])
			} else if depth < len(key) {
				copy(padded[:], key[depth:])
			}
			numbers[i] = binary.BigEndian.Uint64(padded[:])&^position | n&position
		}
		slices.Sort(numbers)
		for n := 1; len(numbers) > 0; numbers, n = numbers[n:], 1 {
			for n < len(numbers) && numbers[n]^numbers[0] <= position {
				n++
			}
			if n > 1 {
				sortFrom(numbers[:n], depth+stepBytes)
			}
		}
	}
	numbers := make([]uint64, len(records))
	for i := range numbers {
		numbers[i] = uint64(i)
	}
	sortFrom(numbers, 0)
	for first := range numbers { // Each cycle of the permutation is followed once.
		at, moved := first, records[first]
		for from := int(numbers[at] & position); from != first; from = int(numbers[at] & position) {
			records[at], numbers[at], at = records[from], uint64(at), from
		}
		records[at], numbers[at] = moved, uint64(at)
	}
}
