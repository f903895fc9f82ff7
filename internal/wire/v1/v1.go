// Package v1 is the first dialect: one frame for each message, with every field
// at a fixed width. No frame depends on another. Its bytes are frozen, and are
// described in docs/internals/formats/wire.md.
package v1

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A frame's body is a fixed-size head, then a fixed-size head for each entry, and then the bytes of Kind, of Data and
// of each entry.
const (
	headBytes      = 128
	entryHeadBytes = 25
)

var (
	le           = binary.LittleEndian
	errMalformed = fmt.Errorf("%w: not a message of dialect 1", wire.ErrDamaged)
)

// Dialect returns dialect 1.
func Dialect() wire.Dialect { return dialect{} }

type dialect struct{}

func (dialect) Number() uint16           { return 1 }
func (dialect) NewEncoder() wire.Encoder { return encoder{} }
func (dialect) NewDecoder() wire.Decoder { return new(decoder) }

type encoder struct{}

func (encoder) Encode(dst []byte, msgs []raft.Message) []byte {
	for i := range msgs {
		start := len(dst)
		dst = appendMessage(wire.BeginFrame(dst), &msgs[i])
		wire.SealFrame(dst[start:])
	}
	return dst
}

func appendMessage(b []byte, m *raft.Message) []byte {
	b = append(b, byte(m.Type), wire.Flags(m), byte(m.Standing), byte(m.Fitness))
	b = appendLevel(appendLevel(appendLevel(b, m.Supports), m.Pinned), m.Needs)
	b = le.AppendUint64(le.AppendUint64(b, uint64(m.Group)), m.Boot)
	b = le.AppendUint64(le.AppendUint64(b, m.Term), m.Index)
	b = le.AppendUint64(le.AppendUint64(b, m.LogTerm), m.Commit)
	b = le.AppendUint64(b, m.Token)
	b = le.AppendUint32(b, uint32(len(m.Entries)))
	b = le.AppendUint32(le.AppendUint32(b, uint32(len(m.Kind))), uint32(len(m.Data)))
	b = le.AppendUint64(b, uint64(m.Incarnation))
	b = le.AppendUint32(b, m.Credit)
	b = appendPosition(appendPosition(b, m.Ticket.Began), m.Ticket.Proof)
	for i := range m.Entries {
		e := &m.Entries[i]
		b = le.AppendUint64(le.AppendUint64(b, e.Index), e.Term)
		b = appendLevel(append(b, byte(e.Kind)), e.Level)
		b = le.AppendUint32(b, uint32(len(e.Data)))
	}
	b = append(append(b, m.Kind...), m.Data...)
	for i := range m.Entries {
		b = append(b, m.Entries[i].Data...)
	}
	return b
}

func appendPosition(b []byte, p backend.Position) []byte {
	return le.AppendUint64(le.AppendUint64(b, p.Index), p.Term)
}

func readPosition(b []byte) backend.Position {
	return backend.Position{Index: le.Uint64(b), Term: le.Uint64(b[8:])}
}

func appendLevel(b []byte, l backend.Level) []byte {
	return le.AppendUint16(le.AppendUint16(b, l.Protocol), l.App)
}

func readLevel(b []byte) backend.Level {
	return backend.Level{Protocol: le.Uint16(b), App: le.Uint16(b[2:])}
}

type decoder struct {
	kind string // the last Kind read, kept so that a repeat costs no allocation
}

// Decode checks all the whole frames first, so that one slab of entries, of the right size, serves all of their messages.
func (d *decoder) Decode(dst []raft.Message, src []byte) ([]raft.Message, int, error) {
	used, entries, err := survey(src)
	if err != nil {
		return dst, 0, err
	}
	frames := src[:used]
	slab := make([]backend.Entry, entries)
	for len(frames) > 0 {
		size := wire.FrameSize(frames)
		if body := frames[wire.FrameHeaderBytes:size]; wire.HoldsMessages(body) {
			dst = append(dst, raft.Message{})
			slab = d.readMessage(&dst[len(dst)-1], body, slab)
		}
		frames = frames[size:]
	}
	return dst, used, nil
}

// survey checks the whole frames at the front of src, and returns their total size and the number of entries in them.
func survey(src []byte) (used, entries int, err error) {
	for {
		body, size, err := wire.NextFrame(src[used:])
		if size == 0 {
			return used, entries, err
		}
		used += size
		if len(body) == 0 {
			continue
		}
		if !wellFormed(body) {
			return 0, 0, errMalformed
		}
		entries += int(le.Uint32(body[72:]))
	}
}

// wellFormed reports whether the lengths in body add up to exactly the length of body. If so, readMessage cannot read
// out of bounds.
func wellFormed(body []byte) bool {
	if len(body) < headBytes || !wire.KnownType(raft.Type(body[0])) || body[1] > wire.AllFlags {
		return false
	}
	headsEnd := headBytes + uint64(le.Uint32(body[72:]))*entryHeadBytes
	if headsEnd > uint64(len(body)) {
		return false
	}
	total := headsEnd + uint64(le.Uint32(body[76:])) + uint64(le.Uint32(body[80:]))
	for heads := body[headBytes:headsEnd]; len(heads) > 0; heads = heads[entryHeadBytes:] {
		total += uint64(le.Uint32(heads[21:]))
	}
	return total == uint64(len(body))
}

// readMessage fills m from a well-formed body, and returns what is left of slab.
func (d *decoder) readMessage(m *raft.Message, body []byte, slab []backend.Entry) []backend.Entry {
	h := body[:headBytes]
	m.Type, m.Credit = raft.Type(h[0]), le.Uint32(h[92:])
	wire.SetFlags(m, h[1])
	m.Standing, m.Fitness = backend.Standing(h[2]), raft.Fitness(h[3])
	m.Supports, m.Pinned, m.Needs = readLevel(h[4:]), readLevel(h[8:]), readLevel(h[12:])
	m.Group, m.Boot = backend.GroupID(le.Uint64(h[16:])), le.Uint64(h[24:])
	m.Term, m.Index = le.Uint64(h[32:]), le.Uint64(h[40:])
	m.LogTerm, m.Commit = le.Uint64(h[48:]), le.Uint64(h[56:])
	m.Token, m.Incarnation = le.Uint64(h[64:]), backend.Incarnation(le.Uint64(h[84:]))
	m.Ticket.Began, m.Ticket.Proof = readPosition(h[96:]), readPosition(h[112:])

	count := int(le.Uint32(h[72:]))
	heads, payload := body[headBytes:], bytes.Clone(body[headBytes+count*entryHeadBytes:])
	take := func(length []byte) (b []byte) {
		if n := le.Uint32(length); n > 0 {
			b, payload = payload[:n:n], payload[n:]
		}
		return b
	}
	if kind := take(h[76:]); kind != nil {
		if string(kind) != d.kind {
			d.kind = string(kind)
		}
		m.Kind = d.kind
	}
	m.Data = take(h[80:])
	if count > 0 {
		m.Entries = slab[:count:count]
	}
	for i := range m.Entries {
		e := heads[i*entryHeadBytes:][:entryHeadBytes]
		m.Entries[i] = backend.Entry{
			Index: le.Uint64(e), Term: le.Uint64(e[8:]),
			Kind: backend.EntryKind(e[16]), Level: readLevel(e[17:]), Data: take(e[21:]),
		}
	}
	return slab[count:]
}
