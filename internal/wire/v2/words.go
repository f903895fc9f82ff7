package v2

import (
	"encoding/binary"
	"math/bits"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// These are the indexes into words. The fields that change most often come first.
const (
	wordGroup = iota
	wordIndex
	wordCommit
	wordTerm
	wordToken
	wordLogTerm
	wordBoot
	wordState
	wordLevels
	wordIncarnation
	wordCredit
	// The four numbers of a message's [backend.Ticket] change together, so they share one bit in the mask of changed
	// fields.
	wordTicket
	wordCount = wordTicket + 4
	maskBits  = wordTicket + 1
)

// words is every fixed-size field of a message but its type, as numbers that can be
// subtracted. All arithmetic on them wraps, so any value comes back as it was.
type words [wordCount]uint64

func (w *words) load(m *raft.Message) {
	w[wordGroup], w[wordIndex], w[wordCommit] = uint64(m.Group), m.Index, m.Commit
	w[wordTerm], w[wordToken], w[wordLogTerm] = m.Term, m.Token, m.LogTerm
	w[wordBoot], w[wordState], w[wordLevels] = m.Boot, stateWord(m), levelsWord(m)
	w[wordIncarnation], w[wordCredit] = uint64(m.Incarnation), uint64(m.Credit)
	*w.ticket() = ticketWords(m)
	if m.Type == raft.MsgAppend {
		// Commit and LogTerm are stored relative to Index and Term. They are close to those in every group, but far
		// from the values in another group's message.
		w[wordCommit] -= m.Index
		w[wordLogTerm] -= m.Term
	}
}

// store is the inverse of load. m must have its type.
func (w *words) store(m *raft.Message) {
	m.Group, m.Index, m.Commit = backend.GroupID(w[wordGroup]), w[wordIndex], w[wordCommit]
	m.Term, m.Token, m.LogTerm, m.Boot = w[wordTerm], w[wordToken], w[wordLogTerm], w[wordBoot]
	m.Incarnation, m.Credit = backend.Incarnation(w[wordIncarnation]), uint32(w[wordCredit])
	t := w.ticket()
	m.Ticket.Began, m.Ticket.Proof = backend.Position{Index: t[0], Term: t[1]}, backend.Position{Index: t[2], Term: t[3]}
	state, levels := w[wordState], w[wordLevels]
	wire.SetFlags(m, byte(state))
	m.Standing, m.Fitness = backend.Standing(state>>8), raft.Fitness(state>>16)
	m.Needs, m.Supports, m.Pinned = unpackLevel(state>>32), unpackLevel(levels), unpackLevel(levels>>32)
	if m.Type == raft.MsgAppend {
		m.Commit += m.Index
		m.LogTerm += m.Term
	}
}

// describe reports whether w already equals the fixed-size fields of m. m must not be an append.
func (w *words) describe(m *raft.Message) bool {
	return w[wordIndex] == m.Index && w[wordCommit] == m.Commit && w[wordToken] == m.Token &&
		w[wordGroup] == uint64(m.Group) && w[wordTerm] == m.Term && w[wordLogTerm] == m.LogTerm &&
		w[wordBoot] == m.Boot && w[wordState] == stateWord(m) && w[wordLevels] == levelsWord(m) &&
		w[wordIncarnation] == uint64(m.Incarnation) && w[wordCredit] == uint64(m.Credit) && *w.ticket() == ticketWords(m)
}

func (w *words) ticket() *[4]uint64 { return (*[4]uint64)(w[wordTicket:]) }

func ticketWords(m *raft.Message) [4]uint64 {
	t := &m.Ticket
	return [4]uint64{t.Began.Index, t.Began.Term, t.Proof.Index, t.Proof.Term}
}

func stateWord(m *raft.Message) uint64 {
	return uint64(wire.Flags(m)) | uint64(m.Standing)<<8 | uint64(m.Fitness)<<16 | packLevel(m.Needs)<<32
}

func levelsWord(m *raft.Message) uint64 { return packLevel(m.Supports) | packLevel(m.Pinned)<<32 }

func packLevel(l backend.Level) uint64 { return uint64(l.Protocol) | uint64(l.App)<<16 }

func unpackLevel(w uint64) backend.Level {
	return backend.Level{Protocol: uint16(w), App: uint16(w >> 16)}
}

// appendChanges appends a mask, made of flags and of the words in which m differs from
// w, and then those differences. It leaves w describing m.
func (w *words) appendChanges(b []byte, m *raft.Message, flags uint16) []byte {
	var next words
	next.load(m)
	at, mask := len(b), flags
	b = append(b, 0, 0)
	newTicket := *next.ticket() != *w.ticket()
	for i := range w {
		if next[i] != w[i] || (i >= wordTicket && newTicket) {
			mask |= 1 << min(i, wordTicket)
			b = appendDifference(b, next[i], w[i])
			w[i] = next[i]
		}
	}
	binary.LittleEndian.PutUint16(b[at:], mask)
	return b
}

// readChanges applies what appendChanges wrote, and returns the mask.
func (w *words) readChanges(r *field.Reader, allowed uint16) uint16 {
	b := r.Take(2)
	if b == nil || binary.LittleEndian.Uint16(b)&^allowed != 0 {
		r.Fail()
		return 0
	}
	mask := binary.LittleEndian.Uint16(b)
	for changed := mask & wordBits; changed != 0; changed &= changed - 1 {
		w[bits.TrailingZeros16(changed)] += readDifference(r)
	}
	for i := wordTicket + 1; i < wordCount && mask&(1<<wordTicket) != 0; i++ {
		w[i] += readDifference(r)
	}
	return mask
}

func appendDifference(b []byte, value, base uint64) []byte {
	return binary.AppendVarint(b, int64(value-base))
}

func readDifference(r *field.Reader) uint64 {
	zigzag := r.Uint()
	return zigzag>>1 ^ -(zigzag & 1)
}
