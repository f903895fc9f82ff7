package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// A mark is a receiver's record of the messages that it has run, by which it drops duplicates: see message.go.
//
// Each batch of messages from one group (a parcel) raises one mark, which is looked up by the hashes of its sending and
// its receiving slots. So a parcel's cost depends neither on how many ranges those slots form, nor on how many other
// marks there are.
//
// Marks overlap only after slots have moved. So the first parcel between two groups after a move looks at all marks,
// and removes from the others whatever its own mark now implies. Once no other mark overlaps it, its mark is flagged as
// alone, and later parcels look at no other.

// SlotSet is a sorted list of ranges of slots, and the set's name, which is a hash of the ranges.
type SlotSet struct {
	Ranges []route.Range
	name   uint64
}

// SetOf returns the set of the given ranges. Hashing them takes time, so callers should keep the set.
func SetOf(ranges []route.Range) SlotSet {
	return SlotSet{ranges, xxhash.Sum64(appendRanges(make([]byte, 0, 16), ranges))}
}

func (s SlotSet) has(slot route.Slot) bool {
	return route.Covered(s.Ranges, route.Range{First: slot, Last: slot})
}

func (s SlotSet) overlaps(other SlotSet) bool {
	few, many := s.Ranges, other.Ranges
	if len(few) > len(many) {
		few, many = many, few
	}
	return slices.ContainsFunc(few, func(r route.Range) bool { return route.Touched(many, r) })
}

// shortSet is the number of ranges up to which an entry always lists a set of slots in full, instead of giving only its
// hash.
const shortSet = 4

// appendTo appends the set's ranges if the set is short or inFull is true. Otherwise it appends an empty list and the
// set's name.
func (s SlotSet) appendTo(b []byte, inFull bool) []byte {
	if inFull || len(s.Ranges) <= shortSet {
		return appendRanges(b, s.Ranges)
	}
	return field.AppendUint(appendRanges(b, nil), s.name)
}

// readSet reads what appendTo wrote. A set that was given only by its name has no Ranges.
func readSet(r *field.Reader) SlotSet {
	ranges := readRanges(r)
	if len(ranges) == 0 {
		return SlotSet{name: r.Uint()}
	}
	for i, slots := range ranges {
		if !slots.Valid() || i > 0 && slots.First <= ranges[i-1].Last {
			r.Fail()
		}
	}
	return SetOf(ranges)
}

// mark records that this group has run every message from the slots in from to the slots in to whose number is at most
// seq.
type mark struct {
	from, to SlotSet
	seq      uint64
	// These fields only save lookups, so replicas need not agree on them. alone means that no other deduplication
	// record covers any of the same pairs of slots. servedIn is head.tenure+1 as of the last time that the group was
	// seen to serve all of the receiving slots.
	alone    bool
	servedIn uint64
	// key is nil until numberKey is first called.
	key []byte
}

// markName identifies a record for deduplicating messages by the hashes of its sending and its receiving slots.
type markName [2]uint64

func (k *mark) name() markName { return markName{k.from.name, k.to.name} }

// numberKey returns the key of the row that stores k.seq, the highest message number that has run. The slot ranges are
// in a second row, since the number changes with each delivery and the ranges never do.
func (k *mark) numberKey() []byte {
	if k.key == nil {
		k.key = slices.Clip(binary.BigEndian.AppendUint64(markSpace.at(k.from.name), k.to.name))
	}
	return k.key
}

func (k *mark) number() []byte { return binary.BigEndian.AppendUint64(nil, k.seq) }

func (k *mark) rangesKey() []byte { return append(k.numberKey(), 0) }

func (k *mark) ranges() []byte { return appendRanges(appendRanges(nil, k.from.Ranges), k.to.Ranges) }

func (k *mark) covers(from, to route.Slot, seq uint64) bool {
	return seq <= k.seq && k.from.has(from) && k.to.has(to)
}

func (m *Machine) loadMarks() error {
	m.marks = map[markName]*mark{}
	return scanMarks(m, func(k *mark) { m.marks[k.name()] = k })
}

func scanMarks(from reader, visit func(*mark)) error {
	var seq uint64
	return from.scan(markSpace.key(), after(markSpace.key()), func(key, value []byte) bool {
		if len(key) == 1+2*numberBytes {
			seq = binary.BigEndian.Uint64(value)
			return true
		}
		r := field.NewReader(value)
		visit(&mark{from: readSet(&r), to: readSet(&r), seq: seq})
		return true
	})
}

// raiseMark records that every message from one set of slots to another has run, up to the number seq. It creates the
// record if it is new, and leaves overlapping records to the caller.
func (m *Machine) raiseMark(from, to SlotSet, seq uint64) *mark {
	k := m.marks[markName{from.name, to.name}]
	if k == nil {
		k = &mark{from: from, to: to, seq: seq}
		m.marks[k.name()] = k
		m.replace(k.numberKey(), nil, k.number())
		m.replace(k.rangesKey(), nil, k.ranges())
	} else if seq > k.seq {
		both := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(m.scratch.numbers[:0], k.seq), seq)
		k.seq = seq
		m.replace(k.numberKey(), both[:numberBytes], both[numberBytes:])
	}
	return k
}

// overlapping returns the other deduplication records that cover some of the same pairs of sending and receiving slots
// as k.
func (m *Machine) overlapping(k *mark) (others []*mark) {
	if k.alone {
		return nil
	}
	for _, other := range m.marks {
		if other != k && other.from.overlaps(k.from) && other.to.overlaps(k.to) {
			other.alone, others = false, append(others, other)
		}
	}
	return others
}

// supersede removes from the overlapping deduplication records in others whatever k implies, and keeps the rest of each
// as smaller records. None of those pieces overlaps k, so the order of others does not matter.
func (m *Machine) supersede(k *mark, others []*mark) {
	k.alone = true
	for _, old := range others {
		if old.seq > k.seq {
			k.alone = false
			continue
		}
		delete(m.marks, old.name())
		m.replace(old.numberKey(), old.number(), nil)
		m.replace(old.rangesKey(), old.ranges(), nil)
		to := route.Common(old.to.Ranges, m.heldSlots())
		m.addPiece(route.Minus(old.from.Ranges, k.from.Ranges), to, old.seq)
		m.addPiece(route.Common(old.from.Ranges, k.from.Ranges), route.Minus(to, k.to.Ranges), old.seq)
	}
}

func (m *Machine) addPiece(from, to []route.Range, seq uint64) {
	if len(from) > 0 && len(to) > 0 {
		m.raiseMark(SetOf(from), SetOf(to), seq)
	}
}

// heldSlots returns the slots that the group serves, or may come to serve through a move in progress. The group needs
// no records to deduplicate messages to other slots, since a later move would bring those records along.
func (m *Machine) heldSlots() []route.Range {
	s := m.moves.State()
	held := route.Union(m.head.owned, s.Owned)
	if s.Out.Phase != move.Idle {
		held = route.With(held, s.Out.Slots)
	}
	if s.In.From != 0 {
		held = route.With(held, s.In.Slots)
	}
	return held
}

// packMarks appends a count, and then the records that deduplicate messages to a range of slots which is moving to
// another group.
func (m *Machine) packMarks(b []byte, slots route.Range) []byte {
	var packed [][]byte
	for _, k := range m.marks {
		if to := route.Common(k.to.Ranges, []route.Range{slots}); len(to) > 0 {
			packed = append(packed, field.AppendUint(appendRanges(appendRanges(nil, k.from.Ranges), to), k.seq))
		}
	}
	slices.SortFunc(packed, bytes.Compare)
	return append(field.AppendUint(b, len(packed)), bytes.Join(packed, nil)...)
}

func (m *Machine) unpackMarks(r *field.Reader) {
	for range r.Count(7) {
		m.addPiece(readSet(r).Ranges, readSet(r).Ranges, r.Uint())
	}
	for _, k := range m.marks {
		k.alone = false
	}
}
