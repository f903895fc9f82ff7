package runs

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// maxStores is for how many of a peer's stores a host records the last reported position. It keeps several, since a
// peer may return on an earlier store than its last.
const maxStores = 8

// Notes has, for each peer, the last position that each of its stores has reported. The store that started most
// recently comes last.
type Notes map[backend.HostID][]Point

// Change says how a peer's newly reported position has changed the record of that peer's store.
type Change int

// These are the outcomes of [Notes.Take].
const (
	Unchanged Change = iota
	// Advanced means that the peer's store has synced more writes, without having restarted.
	Advanced
	// NewRun means that the record is now of another start of the peer's store. The record should be durable before any
	// message from that start is processed.
	NewRun
	// Contested means that the record is of another start of the peer's store, and the sender has not checked its own
	// history against that record. It needs a new handshake.
	Contested
)

// Take records the store position that a peer has reported on a connection. shown has the earlier positions that were
// sent to the peer in that connection's handshake, and that it found its disk to have passed.
func (n Notes) Take(host backend.HostID, p Point, shown []Point) Change {
	notes := n[host]
	switch i := slices.IndexFunc(notes, func(note Point) bool { return note.Store == p.Store }); {
	case i < 0:
	case notes[i].Run == p.Run && notes[i].Reaches(p):
		return Unchanged
	case notes[i].Run == p.Run:
		notes[i] = p
		return Advanced
	case !slices.Contains(shown, notes[i]):
		return Contested
	default:
		notes = slices.Delete(notes, i, i+1)
	}
	n[host] = append(notes[max(0, len(notes)+1-maxStores):], p)
	return NewRun
}

// Append encodes the notes.
func (n Notes) Append(b []byte) []byte {
	b = field.AppendUint(b, len(n))
	for _, host := range slices.Sorted(maps.Keys(n)) {
		b = AppendPoints(field.AppendUint(b, host), n[host])
	}
	return b
}

// ReadNotes decodes what Append wrote.
func ReadNotes(in *field.Reader) Notes {
	n := Notes{}
	for range in.Count(2) {
		host := backend.HostID(in.Uint())
		n[host] = ReadPoints(in)
	}
	return n
}

// AppendDetails encodes the Ancestry and WentBack fields of each recorded position, which Append leaves out.
func (n Notes) AppendDetails(b []byte) []byte {
	for _, host := range slices.Sorted(maps.Keys(n)) {
		b = AppendDetails(b, n[host])
	}
	return b
}

// ReadDetails decodes what AppendDetails wrote.
func (n Notes) ReadDetails(in *field.Reader) {
	for _, host := range slices.Sorted(maps.Keys(n)) {
		ReadDetails(in, n[host])
	}
}
