package backend

import (
	"bytes"
	"fmt"
	"math"

	"github.com/afloat-raft/afloat/internal/field"
)

// This file encodes entries, states and snapshot headers as bytes that do not depend on the storage engine (the
// canonical form). The encoding must never change: see docs/internals/formats/canonical.md. Every number is an unsigned
// varint.

// AppendLevel appends l's canonical bytes.
func AppendLevel(b []byte, l Level) []byte {
	return field.AppendUint(field.AppendUint(b, l.Protocol), l.App)
}

// AppendEntry appends e's canonical bytes.
func AppendEntry(b []byte, e *Entry) []byte {
	b = appendPosition(b, Position{e.Index, e.Term})
	b = AppendLevel(field.AppendUint(b, e.Kind), e.Level)
	return field.AppendBytes(b, e.Data)
}

// These flags are added to a member's encoded role. hasAddress means that an address follows, and isStandby marks a
// standby learner.
const hasAddress, isStandby = 4, 8

// AppendMembership appends the canonical bytes of ms.
func AppendMembership(b []byte, ms Membership) []byte {
	b = field.AppendUint(b, len(ms))
	for _, m := range ms {
		b = field.AppendUint(b, m.Host)
		if m.Standby {
			m.Role |= isStandby
		}
		if m.Address == "" {
			b = field.AppendUint(field.AppendUint(b, m.Role), m.Since)
		} else {
			b = field.AppendUint(field.AppendUint(b, m.Role|hasAddress), m.Since)
			b = field.AppendBytes(b, m.Address)
		}
	}
	return b
}

// thinBit is set in the encoded size of a snapshot that omits the application's state ([Snapshot.Thin]).
const thinBit = 1 << 63

// AppendSnapshot appends the canonical bytes of a snapshot's header.
func AppendSnapshot(b []byte, s *Snapshot) []byte {
	b = AppendMembership(appendPosition(b, s.Position), s.Members)
	b = field.AppendUint(b, len(s.Seats))
	for _, seat := range s.Seats {
		b = field.AppendUint(field.AppendUint(b, seat.Host), seat.Boot)
		b = field.AppendBool(appendPosition(appendPosition(b, seat.Began), seat.Proof), seat.Accepted)
	}
	b = AppendLevel(AppendLevel(b, s.Levels.Active), s.Levels.Pending)
	size := uint64(s.Size)
	if s.Thin {
		size |= thinBit
	}
	b = field.AppendUint(field.AppendUint(b, s.Blob), size)
	return append(b, s.Sum[:]...)
}

// AppendState appends the canonical bytes of s.
func AppendState(b []byte, s *State) []byte {
	b = field.AppendUint(field.AppendUint(b, s.Group), s.Incarnation)
	b = field.AppendBytes(b, s.Kind)
	b = field.AppendUint(field.AppendUint(b, s.Since), s.Removed)
	b = field.AppendUint(b, s.Standing)
	b = field.AppendBool(appendPosition(appendPosition(b, s.Ticket.Began), s.Ticket.Proof), s.Ticket.Vouched)
	b = field.AppendUint(field.AppendUint(b, s.Term), s.Vote)
	b = AppendSnapshot(appendPosition(b, s.Base), &s.Snapshot)
	b = field.AppendUint(b, len(s.Terms))
	for _, p := range s.Terms {
		b = appendPosition(b, p)
	}
	b = field.AppendUint(b, len(s.Changes))
	for i := range s.Changes {
		b = AppendEntry(b, &s.Changes[i])
	}
	return b
}

func appendPosition(b []byte, p Position) []byte {
	return field.AppendUint(field.AppendUint(b, p.Index), p.Term)
}

// DecodeEntry reads one entry from the front of b, and returns what follows it.
// The entry's data points into b.
func DecodeEntry(b []byte) (e Entry, rest []byte, err error) {
	r := field.NewReader(b)
	e = readEntry(&r)
	if err := r.Err(); err != nil {
		return Entry{}, nil, fmt.Errorf("entry: %w", err)
	}
	return e, r.Rest(), nil
}

// DecodeLevel reads what AppendLevel wrote.
func DecodeLevel(b []byte) (Level, error) { return decode("level", b, readLevel) }

// DecodeMembership reads what AppendMembership wrote.
func DecodeMembership(b []byte) (Membership, error) { return decode("membership", b, readMembership) }

// DecodeSnapshot reads what AppendSnapshot wrote.
func DecodeSnapshot(b []byte) (Snapshot, error) { return decode("snapshot header", b, readSnapshot) }

// DecodeState reads what AppendState wrote. The result does not point into b.
func DecodeState(b []byte) (State, error) { return decode("replica state", b, readState) }

func decode[T any](what string, b []byte, read func(*field.Reader) T) (T, error) {
	r := field.NewReader(b)
	v := read(&r)
	if err := r.End(); err != nil {
		var zero T
		return zero, fmt.Errorf("%s: %w", what, err)
	}
	return v, nil
}

func readPosition(r *field.Reader) Position { return Position{Index: r.Uint(), Term: r.Uint()} }

func readLevel(r *field.Reader) Level {
	return Level{Protocol: uint16(r.UpTo(math.MaxUint16)), App: uint16(r.UpTo(math.MaxUint16))}
}

func readEntry(r *field.Reader) Entry {
	return Entry{
		Index: r.Uint(), Term: r.Uint(),
		Kind: EntryKind(r.UpTo(math.MaxUint8)), Level: readLevel(r), Data: r.Bytes(),
	}
}

func readMembership(r *field.Reader) (ms Membership) {
	for range r.Count(3) {
		m := Member{Host: HostID(r.Uint()), Role: Role(r.UpTo(uint64(Outgoing | hasAddress | isStandby))), Since: r.Uint()}
		if m.Standby = m.Role&isStandby != 0; m.Standby {
			if m.Role &^= isStandby; m.Role&^hasAddress != Learner {
				r.Fail()
			}
		}
		if m.Role&hasAddress != 0 {
			m.Role &^= hasAddress
			if m.Address = string(r.Bytes()); m.Address == "" {
				r.Fail() // otherwise a member without an address would have two encodings
			}
		}
		ms = append(ms, m)
	}
	return ms
}

func readSeats(r *field.Reader) (seats []Seat) {
	for range r.Count(7) {
		seats = append(seats, Seat{
			Host: HostID(r.Uint()), Boot: r.Uint(), Began: readPosition(r), Proof: readPosition(r), Accepted: r.Bool(),
		})
	}
	return seats
}

func readSnapshot(r *field.Reader) Snapshot {
	s := Snapshot{
		Position: readPosition(r), Members: readMembership(r), Seats: readSeats(r),
		Levels: Levels{Active: readLevel(r), Pending: readLevel(r)},
		Blob:   r.Uint(),
	}
	size := r.Uint()
	if s.Size, s.Thin = int64(size&^thinBit), size&thinBit != 0; s.Size > math.MaxInt64-ChunkBytes {
		r.Fail()
	}
	copy(s.Sum[:], r.Take(len(s.Sum)))
	return s
}

func readState(r *field.Reader) State {
	s := State{
		Group: GroupID(r.Uint()), Incarnation: Incarnation(r.Uint()),
		Kind: string(r.Bytes()), Since: r.Uint(), Removed: r.Uint(),
		Standing: Standing(r.UpTo(uint64(Proven))),
		Ticket:   Ticket{Began: readPosition(r), Proof: readPosition(r), Vouched: r.Bool()},
		Term:     r.Uint(), Vote: HostID(r.Uint()),
		Base: readPosition(r), Snapshot: readSnapshot(r),
	}
	for range r.Count(2) {
		s.Terms = append(s.Terms, readPosition(r))
	}
	for range r.Count(6) {
		e := readEntry(r)
		e.Data = bytes.Clone(e.Data)
		s.Changes = append(s.Changes, e)
	}
	return s
}
