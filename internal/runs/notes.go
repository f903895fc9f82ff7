package runs

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// maxStores is for how many of a peer's stores a host keeps notes. The one that comes back may not be the last.
const maxStores = 8

// Notes has the last point that each store of each peer has told, with the store that began a run last at the end.
type Notes map[backend.HostID][]Point

// Change is what a point has done to the notes.
type Change int

// The changes.
const (
	Unchanged Change = iota
	// Advanced means that the noted run has come further.
	Advanced
	// NewRun means that another run has taken the note. That should be durable before the run's messages are heeded.
	NewRun
	// Contested means that the note is of another run, and the sender has not checked its history against it. It needs a new handshake.
	Contested
)

// Take notes a point that a peer has told, on a connection in whose handshake the peer has found itself to cover the notes in shown.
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
