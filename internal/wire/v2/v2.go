// Package v2 is the second dialect. A frame holds many messages, of any groups,
// each written as its difference from an earlier one on the same connection. A round
// of heartbeats that repeats the last takes a few bytes however many groups it is
// for, and snapshot chunks are compressed.
//
// Encoder and decoder each keep a [history], and change it by the same steps, so
// they agree as long as every frame arrives, in order. Its size is bounded whatever
// a peer sends. The bytes are frozen, and are described in docs/internals/formats/wire.md.
package v2

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// Dialect returns dialect 2.
func Dialect() wire.Dialect { return dialect{} }

type dialect struct{}

func (dialect) Number() uint16           { return 2 }
func (dialect) NewEncoder() wire.Encoder { return new(encoder) }
func (dialect) NewDecoder() wire.Decoder { return new(decoder) }

// A record starts with the type of its message, or with one of these.
const (
	opRepeat  = 0x80 + iota // a count of heartbeats, each from the next slot, unchanged
	opChanged               // a heartbeat from the next slot, with changes
	opJump                  // the next slot is this one instead
	opNew                   // a heartbeat that takes a new slot
)

// A record's mask has a bit for each fixed-size field of the message that has changed, and then these bits.
const (
	hasEntries = 1 << (maskBits + iota)
	hasKind
	hasData
	hasPackedData

	wordBits = 1<<maskBits - 1
	allBits  = hasPackedData<<1 - 1
)

// The last byte of a frame says whether it has only records, or also payloads and a
// trailer with their length and the number of entries.
const (
	endBare = iota
	endWithPayload

	trailerBytes = 4 + 4 + 1
)

// A few bytes can stand for many messages, so the format bounds what one frame may
// unpack to: this many messages, and one compressed chunk.
const maxFrameMessages = 4096

// history is what both ends remember of the connection.
type history struct {
	last      [raft.LastType + 1]words // the last message of each type that had no slot
	kind      string
	entryKind backend.EntryKind
	level     backend.Level
	beats     beats
}

// firstEntry returns the position that m's first entry most likely has.
func firstEntry(m *raft.Message) backend.Position {
	if m.Type == raft.MsgAppend {
		return backend.Position{Index: m.Index + 1, Term: m.Term}
	}
	return backend.Position{}
}
