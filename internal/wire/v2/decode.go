package v2

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// maxFrameEntries is more than any frame of valid messages holds.
const maxFrameEntries = wire.MaxMessageBytes/32 + frameBytes

var errMalformed = fmt.Errorf("%w: not a frame of dialect 2", wire.ErrDamaged)

type decoder struct {
	history

	// These are the unread parts of the frame that is being decoded.
	records, payload field.Reader
	entries          []backend.Entry
	unpacked         bool // it has had its one compressed chunk
}

// Decode stops early, after a compressed chunk or a frame's worth of messages, so that
// a short input cannot make one call allocate without end.
func (d *decoder) Decode(dst []raft.Message, src []byte) (msgs []raft.Message, used int, err error) {
	msgs, d.unpacked = dst, false
	for len(msgs)-len(dst) < maxFrameMessages && !d.unpacked {
		body, size, err := wire.NextFrame(src[used:])
		if err != nil {
			return dst, 0, err
		}
		if size == 0 {
			break
		}
		used += size
		if len(body) == 0 {
			continue
		}
		if !d.open(body) {
			return dst, 0, errMalformed
		}
		msgs = d.readRecords(msgs)
		if d.records.End() != nil || d.payload.End() != nil || len(d.entries) > 0 {
			return dst, 0, errMalformed
		}
	}
	d.records, d.payload, d.entries = field.Reader{}, field.Reader{}, nil // hold on to nobody's memory
	return msgs, used, nil
}

// open splits a frame's body, and makes the one slab of entries that its messages share.
func (d *decoder) open(body []byte) bool {
	if body[len(body)-1] == endBare {
		d.records = field.NewReader(body[:len(body)-1])
		return true
	}
	if body[len(body)-1] != endWithPayload || len(body) < trailerBytes {
		return false
	}
	body, trailer := body[:len(body)-trailerBytes], body[len(body)-trailerBytes:]
	payload, entries := int64(binary.LittleEndian.Uint32(trailer)), int64(binary.LittleEndian.Uint32(trailer[4:]))
	records := int64(len(body)) - payload
	if entries > min(records, maxFrameEntries) { // each entry has a byte in the records
		return false
	}
	d.records = field.NewReader(body[:records])
	d.payload = field.NewReader(body[records:])
	d.entries = make([]backend.Entry, entries)
	return true
}

func (d *decoder) readRecords(msgs []raft.Message) []raft.Message {
	r, limit := &d.records, len(msgs)+maxFrameMessages
	for r.Len() > 0 {
		op, hasSlots := r.Take(1)[0], len(d.beats.slots) > 0
		switch {
		case len(msgs) == limit:
			r.Fail()
		case wire.KnownType(raft.Type(op)):
			msgs = append(msgs, raft.Message{Type: raft.Type(op)})
			d.readMessage(&msgs[len(msgs)-1])
		case op == opRepeat && hasSlots:
			count := int(r.UpTo(uint64(limit - len(msgs))))
			msgs = slices.Grow(msgs, count)
			for range count {
				msgs = appendBeat(msgs, d.beats.advance())
			}
		case op == opChanged && hasSlots:
			s := d.beats.advance()
			s.words.readChanges(r, wordBits)
			msgs = appendBeat(msgs, s)
		case op == opJump && hasSlots:
			d.beats.link(uint32(r.UpTo(uint64(len(d.beats.slots) - 1))))
		case op == opNew:
			s := d.beats.add(raft.Type(r.UpTo(math.MaxUint8)))
			s.words.readChanges(r, wordBits)
			if msgs = appendBeat(msgs, s); !isBeat(&msgs[len(msgs)-1]) {
				r.Fail()
			}
		default:
			r.Fail()
		}
	}
	return msgs
}

func appendBeat(msgs []raft.Message, s *slot) []raft.Message {
	msgs = append(msgs, raft.Message{})
	m := &msgs[len(msgs)-1]
	m.Type = s.typ
	s.words.store(m)
	return msgs
}

func (d *decoder) readMessage(m *raft.Message) {
	r, last := &d.records, &d.last[m.Type]
	mask := last.readChanges(r, allBits)
	last.store(m)
	if mask&hasEntries != 0 {
		d.readEntries(m)
	}
	if mask&hasKind != 0 {
		if kind := r.Bytes(); kind != nil {
			d.kind = string(kind)
		}
		m.Kind = d.kind
	}
	if mask&hasData != 0 {
		m.Data = bytes.Clone(d.payload.Take(int(r.UpTo(wire.MaxMessageBytes))))
	} else if mask&hasPackedData != 0 {
		m.Data = d.readPacked()
	}
}

func (d *decoder) readEntries(m *raft.Message) {
	r := &d.records
	count := r.UpTo(uint64(len(d.entries)))
	if count == 0 {
		r.Fail()
		return
	}
	m.Entries, d.entries = d.entries[:count:count], d.entries[count:]
	at, start := firstEntry(m), d.payload
	for i := range m.Entries {
		head := r.UpTo(wire.MaxMessageBytes<<1 | 1)
		if head&1 != 0 {
			at.Index += readDifference(r)
			at.Term += readDifference(r)
			d.entryKind = backend.EntryKind(r.UpTo(math.MaxUint8))
			d.level = backend.Level{Protocol: uint16(r.UpTo(math.MaxUint16)), App: uint16(r.UpTo(math.MaxUint16))}
		}
		e := &m.Entries[i]
		e.Index, e.Term, e.Kind, e.Level = at.Index, at.Term, d.entryKind, d.level
		e.Data = d.payload.Take(int(head >> 1))
		at.Index++
	}
	own := field.NewReader(bytes.Clone(start.Take(start.Len() - d.payload.Len())))
	for i := range m.Entries {
		m.Entries[i].Data = own.Take(len(m.Entries[i].Data))
	}
}

func (d *decoder) readPacked() []byte {
	r := &d.records
	if length := r.Take(4); length != nil && !d.unpacked {
		d.unpacked = true
		packed := r.Take(int(binary.LittleEndian.Uint32(length)))
		if size, err := s2.DecodedLen(packed); err == nil && size > 0 && size <= backend.ChunkBytes {
			if data, err := s2.Decode(nil, packed); err == nil {
				return data
			}
		}
	}
	r.Fail()
	return nil
}
