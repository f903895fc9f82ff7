// Package wire owns what every release must agree on for ever: the frame, the
// handshake, and the interface behind which each dialect encodes messages.
//
// It does no I/O, and assumes a stream that keeps bytes in order. It guarantees
// that damaged or hostile bytes give an error: never a panic, and never an
// allocation sized by a length that was not checked. The bytes are described in
// docs/internals/formats/wire.md.
package wire

import (
	"io"
	"slices"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Dialect is one encoding of messages into frames. A release lists those that it
// knows, and each connection speaks the highest that both ends list.
type Dialect interface {
	Number() uint16
	NewEncoder() Encoder
	NewDecoder() Decoder
}

// Encoder writes one direction of one connection. It may remember what it has
// written, so all of its output must reach one Decoder, in order.
type Encoder interface {
	// Encode appends whole frames that hold msgs. Each must be of a [KnownType], and
	// its [Size] at most [MaxMessageBytes]. Every field then comes back as it was,
	// except that an empty slice comes back nil.
	// From and To are left out. It keeps no reference to its arguments.
	Encode(dst []byte, msgs []raft.Message) []byte
}

// Decoder reads what one Encoder wrote. After an error it must not be used again.
type Decoder interface {
	// Decode appends the messages of one or more whole frames at the front of src,
	// and returns how many bytes those took: 0 if the first has not all arrived.
	// Keepalives and echoes hold no messages. The messages never point into src, and their
	// Entries and Data are the caller's to keep. No two messages share a buffer of
	// bytes, or one group's small entries would hold another's large ones in memory.
	Decode(dst []raft.Message, src []byte) (msgs []raft.Message, used int, err error)
}

// DecodeAll appends the messages in src, which must end where a frame does.
func DecodeAll(d Decoder, dst []raft.Message, src []byte) ([]raft.Message, error) {
	for len(src) > 0 {
		msgs, used, err := d.Decode(dst, src)
		if err != nil {
			return dst, err
		}
		if used == 0 {
			return dst, io.ErrUnexpectedEOF
		}
		dst, src = msgs, src[used:]
	}
	return dst, nil
}

// Choose returns the highest of ours whose number is among theirs, or nil.
func Choose(ours []Dialect, theirs []uint16) (best Dialect) {
	for _, d := range ours {
		if slices.Contains(theirs, d.Number()) && (best == nil || d.Number() > best.Number()) {
			best = d
		}
	}
	return best
}

// MaxMessageBytes is the largest [Size] that every dialect must carry.
const MaxMessageBytes = 32 << 20

// Size is what a message counts for in limits: about the memory that it holds.
func Size(m *raft.Message) int {
	size := 160 + len(m.Kind) + len(m.Data)
	for i := range m.Entries {
		size += m.Entries[i].Size()
	}
	return size
}

// KnownType reports whether t is a type of message.
func KnownType(t raft.Type) bool { return t != 0 && t <= raft.LastType }

// A message's booleans travel as these bits.
const (
	flagReject = 1 << iota
	flagOverdue
	flagAccepted
	flagVouched
	// AllFlags has every bit that Flags can set.
	AllFlags = 1<<iota - 1
)

// Flags packs a message's booleans.
func Flags(m *raft.Message) (flags byte) {
	if m.Reject {
		flags |= flagReject
	}
	if m.Overdue {
		flags |= flagOverdue
	}
	if m.Accepted {
		flags |= flagAccepted
	}
	if m.Ticket.Vouched {
		flags |= flagVouched
	}
	return flags
}

// SetFlags is the inverse of Flags.
func SetFlags(m *raft.Message, flags byte) {
	m.Reject, m.Overdue = flags&flagReject != 0, flags&flagOverdue != 0
	m.Accepted, m.Ticket.Vouched = flags&flagAccepted != 0, flags&flagVouched != 0
}
