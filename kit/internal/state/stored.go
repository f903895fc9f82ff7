package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// stored reads one group's rows from the database, or from a snapshot of it.
type stored struct {
	db     *DB
	group  afloat.GroupID
	series *series
	from   pebble.Reader
	// held is the list of sorted files that a snapshot keeps from being deleted. It is nil when reading the live
	// database.
	held *shelving
}

func (db *DB) storedOf(group afloat.GroupID) stored {
	return stored{db: db, group: group, series: db.seriesOf(group), from: db.engine}
}

// snapshot returns the rows as of one of the group's commits. It includes every commit that had returned before the
// call. The caller must close it.
func (s stored) snapshot() stored {
	s.series.mu.RLock()
	defer s.series.mu.RUnlock()
	s.from, s.held = s.db.engine.NewSnapshot(), s.series.shelving.hold()
	return s
}

func (s stored) close() {
	_ = s.from.Close() // A snapshot's Close cannot fail.
	s.db.release(s.held)
}

// shelving returns the list of the group's sorted files that matches Pebble's contents. Unless s is a snapshot, it
// blocks the group's commits until the caller calls unlock.
func (s *stored) shelving() *shelving {
	if s.held != nil {
		return s.held
	}
	s.series.mu.RLock()
	return s.series.shelving
}

func (s *stored) unlock() {
	if s.held == nil {
		s.series.mu.RUnlock()
	}
}

// idsApart is added to the group id in the database keys of idempotency keys. They then fill Pebble tables of their
// own, which no lookup of a value opens.
const idsApart = 1 << 63

// appendPrefix appends what comes before the keys of a space in the database.
func (s stored) appendPrefix(b []byte, in space) []byte {
	if in == idSpace {
		return binary.BigEndian.AppendUint64(b, uint64(s.group)+idsApart)
	}
	return binary.BigEndian.AppendUint64(b, uint64(s.group))
}

func (s stored) keyIn(in space, key []byte) []byte {
	return append(s.appendPrefix(make([]byte, 0, numberBytes+len(key)), in), key...)
}

func (s stored) fullKey(key []byte) []byte { return s.keyIn(space(key[0]), key) }

// get returns a stored row's value, or nil if there is no such row.
func (s stored) get(key []byte) ([]byte, error) {
	if !isShelved(space(key[0])) {
		return s.getRow(key)
	}
	on := shelfIn(s.shelving().shelves, shelfName(key))
	defer s.unlock()
	if on.looseRows > 0 && on.looseKeys.MayHave(xxhash.Sum64(key)) {
		if row, err := s.getRow(key); row != nil || err != nil {
			return valueInLoose(row), err
		}
	}
	return sorted.Get(on.runs, key)
}

// getRow reads a row from Pebble alone, and returns nil if it is not there.
func (s stored) getRow(key []byte) ([]byte, error) {
	value, closer, err := s.from.Get(s.fullKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// pebbleRows implements [sorted.Rows].
type pebbleRows struct {
	it             *pebble.Iterator
	loose, started bool
	value          []byte
	err            error
}

// rowsBetween iterates over Pebble's rows from lower to just below upper. The range must be contiguous in the database,
// so it must not mix idempotency keys with other rows. The caller must close the iterator.
func (s stored) rowsBetween(lower, upper []byte) (*pebbleRows, error) {
	it, err := s.from.NewIter(&pebble.IterOptions{LowerBound: s.fullKey(lower), UpperBound: s.keyIn(space(lower[0]), upper)})
	return &pebbleRows{it: it, loose: isShelved(space(lower[0]))}, err
}

func (p *pebbleRows) Next() bool {
	if p.started && !p.it.Next() || !p.started && !p.it.First() {
		return false
	}
	p.started = true
	if p.value, p.err = p.it.ValueAndErr(); p.loose {
		p.value = valueInLoose(p.value)
	} else if p.value == nil { // That would stand for no row.
		p.value = []byte{}
	}
	return p.err == nil
}

func (p *pebbleRows) Row() (key, value []byte) { return p.it.Key()[numberBytes:], p.value }

func (p *pebbleRows) Err() error { return cmp.Or(p.err, p.it.Error()) }

// open returns an iterator over the rows and deletions from lower on. It may run past upper, but is complete only below
// upper. Values and idempotency keys are stored in LSM trees of their own, so the range must lie within one of those
// two key spaces, or include neither.
func (s stored) open(lower, upper []byte) (_ sorted.Rows, closeRows func(), _ error) {
	held := s.shelving().hold()
	defer s.unlock()
	var sources []sorted.Rows
	inPebble := !isShelved(space(lower[0]))
	for _, on := range held.shelves {
		if on.overlaps(lower, upper) {
			inPebble = inPebble || on.looseRows > 0
			for _, r := range on.runs {
				sources = append(sources, r.From(bytes.Clone(lower)))
			}
		}
	}
	if !inPebble {
		return sorted.Merge(sources...), func() { s.db.release(held) }, nil
	}
	own, err := s.rowsBetween(lower, upper)
	if err != nil {
		s.db.release(held)
		return nil, nil, err
	}
	return sorted.Merge(slices.Insert(sources, 0, sorted.Rows(own))...), func() {
		_ = own.it.Close() // Its error is that of the rows.
		s.db.release(held)
	}, nil
}

// scan visits the rows from lower to just below upper in order, until visit returns false. The bytes are valid only during the call.
func (s stored) scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return layers{stored: s}.scan(lower, upper, visit)
}

// head reads the group's stored [head] record, and the stamp that names its last applied entry. Both are zero if the
// group has no state.
func (s stored) head() (h head, stamp afloat.Stamp, err error) {
	value, err := s.get(headSpace.key())
	if value == nil {
		return h, stamp, err
	}
	if h, err = decodeHead(value[copy(stamp[:], value):]); err != nil || len(h.owned) > 0 {
		return h, stamp, err
	}
	if value, err = s.get(slotsKey()); value == nil {
		return h, stamp, err
	}
	r := field.NewReader(value)
	h.owned, h.moves = readRanges(&r), r.Bytes()
	return h, stamp, r.End()
}
