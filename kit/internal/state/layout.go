package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// space is the first byte of a row's key, and says what sort of row it is. In the database, the group's id comes before
// it.
type space byte

// These are the key spaces of a group's state. The keys of values and timers begin with a slot. Every idempotency key,
// message, and record for deduplicating messages (mark) names its slots. timerQueue only indexes other rows. So all
// that belongs to a range of slots can be picked out and moved.
const (
	headSpace     space = 0
	extentSpace   space = 'F'
	timerQueue    space = 'T'
	cursorSpace   space = 'c'
	eventSpace    space = 'f'
	progressSpace space = 'g'
	idSpace       space = 'i'
	markSpace     space = 'm'
	outbox        space = 'o'
	switchSpace   space = 's'
	timerSpace    space = 't'
	valueSpace    space = 'v'
	waitSpace     space = 'w'
	endSpace      space = 0xff
)

func (s space) key() []byte { return append(make([]byte, 0, 64), byte(s)) }

// of returns the prefix of the rows that an application's key owns in this space.
func (s space) of(key string) []byte { return appendOwner(s.key(), key) }

func appendOwner(b []byte, key string) []byte {
	return field.AppendBytes(binary.BigEndian.AppendUint16(b, uint16(route.SlotOf(key))), key)
}

// named returns the row key of a value or a timer.
func (s space) named(key, name, id string) []byte {
	return append(field.AppendBytes(s.of(key), name), id...)
}

// at returns the prefix of the rows under one number in this space: the messages with that number, the timers that are
// due at that time, or a generation of idempotency keys.
func (s space) at(n uint64) []byte { return binary.BigEndian.AppendUint64(s.key(), n) }

const numberBytes = 8

// slotOf returns the slot that a row moves with. moves is false for a row that stays with its group, or is derived from
// another row.
func slotOf(key []byte) (_ route.Slot, moves bool) {
	switch s := space(key[0]); {
	case (s == timerSpace || s == valueSpace) && len(key) > 3:
		return route.Slot(binary.BigEndian.Uint16(key[1:])), true
	case s == outbox && len(key) == 3+numberBytes || s == idSpace && len(key) > 3+numberBytes:
		return route.Slot(binary.BigEndian.Uint16(key[1+numberBytes:])), true
	}
	return 0, false
}

func numberIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// after returns the least key that is above all keys with the given prefix. The prefix must begin with a space byte
// other than endSpace.
func after(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// hashOf returns a row's contribution to the group's running checksum, [head.sum]. An absent row contributes 0.
func hashOf(key, value []byte) uint64 { return hashWith(xxhash.Sum64(key), value) }

func hashWith(keyHash uint64, value []byte) uint64 {
	if value == nil {
		return 0
	}
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], keyHash)
	binary.LittleEndian.PutUint64(both[8:], xxhash.Sum64(value))
	return xxhash.Sum64(both[:])
}

// headFormat is the format version with which a group's encoded [head], and so a snapshot, begins.
const headFormat = 1

// head is the part of a group's state that is not in key-value rows: its counters, its time and the slots that it
// serves.
type head struct {
	// founded is the number of groups that first shared the slots. owned are the slots that this group serves. The
	// group's first entry sets both.
	founded uint64
	owned   []route.Range
	// tenure counts the later changes of owned. moves is the group's encoded [move.State].
	tenure uint64
	moves  []byte
	// time is the group's replicated time, in nanoseconds since 1970.
	time uint64
	// seq is the number of the last message that was put in the outbox. queued counts the messages that are there now.
	seq, queued uint64
	// cut is the number of the last cross-group snapshot for which the group has captured its state: see cut.go.
	cut uint64
	// sum is the sum of the hashes of all rows. It is kept up to date with each change, and serves as their checksum.
	sum uint64
	// trail is a hash of all that the group has ever done: see trail.go.
	trail uint64
	ageing
	// generations summarise the idempotency keys (ids.go), sorted by their ends. The slice changes in place, but never
	// while a handler runs.
	generations []generation
}

func (h *head) numbers() [12]*uint64 {
	return [...]*uint64{&h.founded, &h.time, &h.seq, &h.queued, &h.tenure, &h.cut, &h.sum, &h.trail, &h.horizon, &h.keptUntil, &h.keep, &h.intakes}
}

func (h *head) appendTo(b []byte) []byte {
	b = append(b, headFormat)
	for _, n := range h.numbers() {
		b = field.AppendUint(b, *n)
	}
	return field.AppendBytes(appendRanges(appendGenerations(b, h.generations), h.owned), h.moves)
}

// slotsKey returns the key of the row that stores head.owned and head.moves, once the group has taken part in a move of
// slots. Those fields grow with each move, so they are kept apart from the rest of the head, and written only when they
// change.
func slotsKey() []byte { return append(headSpace.key(), 0) }

// headRows returns the rows that store the group's [head], and the stamp that names its last applied entry.
func (m *Machine) headRows() (rows []change) {
	h := m.head
	if len(h.moves) > 0 {
		if !m.slotsStored {
			rows = append(rows, change{slotsKey(), field.AppendBytes(appendRanges(nil, h.owned), h.moves)})
		}
		h.owned, h.moves, m.slotsStored = nil, nil, true
	}
	return append(rows, change{headSpace.key(), h.appendTo(append(make([]byte, 0, 256), m.stamp[:]...))})
}

func decodeHead(b []byte) (h head, err error) {
	r := field.NewReader(b)
	if format := r.Uint(); format != headFormat {
		return h, fmt.Errorf("the state has format %d, and this build knows only %d", format, headFormat)
	}
	for _, n := range h.numbers() {
		*n = r.Uint()
	}
	h.generations, h.owned, h.moves = readGenerations(&r), readRanges(&r), r.Bytes()
	return h, r.End()
}

func (h *head) owns(s route.Slot) bool { return route.Covered(h.owned, route.Range{First: s, Last: s}) }

// meet checks that a request assumes the same number of initial groups as this group does. A new group takes that
// number from its first request, and gets its initial slots from it.
func (h *head) meet(group afloat.GroupID, founded uint64) bool {
	if h.founded == 0 {
		if h.founded = founded; h.tenure == 0 { // After a forced recovery, tenure is not 0 and the slots are in doubt.
			h.owned = route.Map{Founded: int(founded)}.RangesOf(group)
		}
	}
	return h.founded == founded
}

func appendRange(b []byte, r route.Range) []byte {
	return field.AppendUint(field.AppendUint(b, r.First), r.Last)
}

func appendRanges(b []byte, ranges []route.Range) []byte {
	b = field.AppendUint(b, len(ranges))
	for _, r := range ranges {
		b = appendRange(b, r)
	}
	return b
}

func readSlot(r *field.Reader) route.Slot { return route.Slot(r.UpTo(route.Slots - 1)) }

func readRange(r *field.Reader) route.Range {
	return route.Range{First: readSlot(r), Last: readSlot(r)}
}

func readRanges(r *field.Reader) (ranges []route.Range) {
	for range r.Count(2) {
		ranges = append(ranges, readRange(r))
	}
	return ranges
}
