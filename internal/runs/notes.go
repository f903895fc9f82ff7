package runs

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// maxStores is for how many of a peer's stores a host keeps notes. It keeps several, since a peer may return on an
// earlier store than its last.
const maxStores = 8

// Notes has, for each peer, the last point that each of its stores has reported. The store that most recently began a
// run comes last.
type Notes map[backend.HostID][]Point

// Change is what a point has done to the notes.
type Change int

// The changes.
const (
	Unchanged Change = iota
	// Advanced means that the noted run has come further.
	Advanced
	// NewRun means that the note is now of another run. The note should be durable before that run's messages are
	// processed.
	NewRun
	// Contested means that the note is of another run, and the sender has not checked its history against it. It needs a new handshake.
	Contested
)

// Take records a point that a peer has reported on a connection. shown has the notes that were sent in that
// connection's handshake, and that the peer found its history to cover.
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

// AppendDetails encodes what Append has left out.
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
