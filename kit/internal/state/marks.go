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

// A parcel raises one mark, which is found by the names of its sending and its receiving slots. So its cost depends neither on how many
// ranges those have, nor on how many other marks there are.
//
// Only a move makes marks overlap. The first parcel of a lane after one therefore looks at all marks, and cuts out of the others what its own
// has come to imply. Once none overlaps it, its mark is alone, and later parcels look at no other.

// SlotSet is some ranges in order, and their name, which is a hash of them.
type SlotSet struct {
	Ranges []route.Range
	name   uint64
}

// SetOf names some ranges. That takes time for each of them, so the set is worth keeping.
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

// shortSet is how many ranges a set may have for an entry to list them in any case.
const shortSet = 4

// appendTo appends the ranges, or else an empty list and the name.
func (s SlotSet) appendTo(b []byte, inFull bool) []byte {
	if inFull || len(s.Ranges) <= shortSet {
		return appendRanges(b, s.Ranges)
	}
	return field.AppendUint(appendRanges(b, nil), s.name)
}

// readSet returns a set without ranges if it was only named.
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

// mark says that every message from some slots to some others has been run, up to a number.
type mark struct {
	from, to SlotSet
	seq      uint64
	// These only save looking, so replicas need not agree on them. alone means that no other mark overlaps this one.
	// servedIn is one more than the tenure in which the group was last seen to serve all of the receiving slots.
	alone    bool
	servedIn uint64
	// key is nil until numberKey is first called.
	key []byte
}

// markName is the names of a mark's sending and receiving slots.
type markName [2]uint64

func (k *mark) name() markName { return markName{k.from.name, k.to.name} }

// A mark has two rows, since its number changes with each parcel, and its ranges never do.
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

// raiseMark makes a mark's number at least seq, and adds the mark if it is new. The caller must see to the marks that a new one overlaps.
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

// overlapping returns the other marks that speak of some of the same messages as one.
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

// supersede cuts what a mark implies out of those that overlap it. No piece that is left overlaps it, so their order does not matter.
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

// heldSlots are those that the group may yet serve without being given any more marks. It needs none for the others.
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

// packMarks appends a count, and the marks for some receiving slots.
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
