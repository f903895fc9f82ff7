package v2

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// frameBytes is the size at which a frame is ended. Frames are kept small because the receiver can use none of a frame
// until all of it has arrived.
const frameBytes = 128 << 10

type encoder struct {
	history
	slotOf map[beatKey]uint32
}

type beatKey struct {
	group backend.GroupID
	typ   uint64 // as wide as group, so that the key is hashed as plain memory
}

// frame is a frame that is being built. Its records are followed by all of their payloads, so that the decoder can copy
// each message's payloads in one piece.
type frame struct {
	records  []byte
	repeats  int // unchanged heartbeats that have no record yet
	entries  int
	payload  int
	hasChunk bool
	packed   bool // the chunk is in its record, and not among the payloads
}

func (e *encoder) Encode(dst []byte, msgs []raft.Message) []byte {
	for len(msgs) > 0 {
		var n int
		dst, n = e.appendFrame(dst, msgs[:min(len(msgs), maxFrameMessages)])
		msgs = msgs[n:]
	}
	return dst
}

// appendFrame appends one frame, and returns how many of msgs it holds.
func (e *encoder) appendFrame(dst []byte, msgs []raft.Message) (_ []byte, n int) {
	start := len(dst)
	f := frame{records: wire.BeginFrame(dst)}
	for n < len(msgs) && len(f.records)-start+f.payload < frameBytes && !f.hasChunk {
		if repeats := e.skipRepeats(msgs[n:]); repeats > 0 {
			f.repeats += repeats
			n += repeats
			continue
		}
		if m := &msgs[n]; isBeat(m) {
			e.addBeat(&f, m)
		} else {
			e.addMessage(&f, m)
		}
		n++
	}
	dst = f.finish(msgs[:n])
	wire.SealFrame(dst[start:])
	return dst, n
}

// finish appends the payloads of msgs, and the trailer that says what to allocate for.
func (f *frame) finish(msgs []raft.Message) []byte {
	f.endRepeats()
	if f.entries == 0 && f.payload == 0 {
		return append(f.records, endBare)
	}
	dst := slices.Grow(f.records, f.payload+trailerBytes)
	for i := range msgs {
		m := &msgs[i]
		for j := range m.Entries {
			dst = append(dst, m.Entries[j].Data...)
		}
		if !f.packed || i < len(msgs)-1 {
			dst = append(dst, m.Data...)
		}
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(f.payload))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(f.entries))
	return append(dst, endWithPayload)
}

// skipRepeats counts and skips the heartbeats at the front of msgs that repeat the previous round exactly, in both
// order and content. That is nearly all that an idle host sends.
func (e *encoder) skipRepeats(msgs []raft.Message) (n int) {
	for ; n < len(msgs) && isBeat(&msgs[n]) && len(e.beats.slots) > 0; n++ {
		if s := e.beats.peek(); s.typ != msgs[n].Type || !s.words.describe(&msgs[n]) {
			break
		}
		e.beats.advance()
	}
	return n
}

func (f *frame) endRepeats() {
	if f.repeats > 0 {
		f.records, f.repeats = field.AppendUint(append(f.records, opRepeat), f.repeats), 0
	}
}

// addBeat adds a heartbeat that has changed, is out of turn, or is the first of its group.
func (e *encoder) addBeat(f *frame, m *raft.Message) {
	f.endRepeats()
	if !e.isNext(m) {
		key := beatKey{m.Group, uint64(m.Type)}
		number, known := e.slotOf[key]
		if !known {
			s := e.beats.add(m.Type)
			if e.beats.at == 0 {
				e.slotOf = map[beatKey]uint32{} // the table has started afresh
			}
			e.slotOf[key] = e.beats.at
			f.records = s.words.appendChanges(append(f.records, opNew, byte(m.Type)), m, 0)
			return
		}
		e.beats.link(number)
		f.records = field.AppendUint(append(f.records, opJump), number)
	}
	if s := e.beats.advance(); s.words.describe(m) {
		f.repeats++
	} else {
		f.records = s.words.appendChanges(append(f.records, opChanged), m, 0)
	}
}

func (e *encoder) isNext(m *raft.Message) bool {
	return len(e.beats.slots) > 0 && e.beats.peek().typ == m.Type && e.beats.peek().words[wordGroup] == uint64(m.Group)
}

func (e *encoder) addMessage(f *frame, m *raft.Message) {
	f.endRepeats()
	var flags uint16
	if len(m.Entries) > 0 {
		flags |= hasEntries
	}
	if m.Kind != "" {
		flags |= hasKind
	}
	if len(m.Data) > 0 {
		flags |= hasData
	}
	maskAt := len(f.records) + 1
	f.records = e.last[m.Type].appendChanges(append(f.records, byte(m.Type)), m, flags)

	if len(m.Entries) > 0 {
		e.addEntries(f, m)
	}
	if m.Kind != "" && m.Kind == e.kind {
		f.records = append(f.records, 0)
	} else if m.Kind != "" {
		f.records, e.kind = field.AppendBytes(f.records, m.Kind), m.Kind
	}
	if m.Type == raft.MsgChunk && len(m.Data) > 0 && len(m.Data) <= backend.ChunkBytes {
		f.hasChunk = true
		f.records, f.packed = appendPacked(f.records, m.Data)
	}
	if f.packed {
		mask := f.records[maskAt:]
		binary.LittleEndian.PutUint16(mask, binary.LittleEndian.Uint16(mask)&^hasData|hasPackedData)
	} else if len(m.Data) > 0 {
		f.records = field.AppendUint(f.records, len(m.Data))
		f.payload += len(m.Data)
	}
}

// addEntries writes only the length of an entry that follows on from the one before
// and is of the same term, kind and level.
func (e *encoder) addEntries(f *frame, m *raft.Message) {
	b := field.AppendUint(f.records, len(m.Entries))
	want := firstEntry(m)
	for i := range m.Entries {
		entry := &m.Entries[i]
		if entry.Index == want.Index && entry.Term == want.Term && entry.Kind == e.entryKind && entry.Level == e.level {
			b = field.AppendUint(b, len(entry.Data)<<1)
		} else {
			b = field.AppendUint(b, len(entry.Data)<<1|1)
			b = appendDifference(appendDifference(b, entry.Index, want.Index), entry.Term, want.Term)
			b = backend.AppendLevel(field.AppendUint(b, entry.Kind), entry.Level)
			e.entryKind, e.level = entry.Kind, entry.Level
		}
		want = backend.Position{Index: entry.Index + 1, Term: entry.Term}
		f.payload += len(entry.Data)
	}
	f.records = b
	f.entries += len(m.Entries)
}

// appendPacked appends data compressed, after its length, if that saves a sixteenth.
// S2 takes ever longer strides through bytes that do not match, so failing is cheap.
func appendPacked(b, data []byte) (_ []byte, worthwhile bool) {
	b = slices.Grow(b, 4+s2.MaxEncodedLen(len(data)))
	packed := s2.Encode(b[len(b)+4:cap(b)], data)
	if 4+len(packed) >= len(data)-len(data)/16 {
		return b, false
	}
	b = binary.LittleEndian.AppendUint32(b, uint32(len(packed)))
	return b[:len(b)+len(packed)], true
}
