package runs

import (
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
)

// maxRuns is how many of a store's starts a History lists.
const maxRuns = 4096

// History lists the runs of a store, each from one start to the next stop, that have led to this disk, and how much of
// each the disk holds. The zero History covers no position.
type History struct {
	// last is the id of the store's most recent start. How many writes the store synced after that start is recorded
	// only at the next one.
	last uint64
	// ends has the position that the store reached after each earlier start, oldest first, without the store's id.
	ends []Point
	// forgotten is the position that the disk had reached before the first listed start.
	forgotten Point
}

// Forgotten returns the history of a disk that has reached the position upTo, and whose earlier starts are not known.
func Forgotten(upTo Point) History { return History{forgotten: upTo} }

// Begin returns the history with one more start of the store, whose id is run, and which found the disk at the given
// generation and sequence. The starts of a build that keeps no history count as a part of the start before them.
func (h History) Begin(run, generation, sequence uint64) History {
	if h.last != 0 {
		h.ends = append(slices.Clip(h.ends), Point{Run: h.last, Generation: generation, Sequence: sequence})
	}
	if len(h.ends) > maxRuns {
		h.forgotten, h.ends = h.ends[0], h.ends[1:]
	}
	h.last = run
	return h
}

// Has reports whether the store's start with the id run is listed.
func (h History) Has(run uint64) bool {
	return run == h.last || slices.ContainsFunc(h.ends, func(end Point) bool { return end.Run == run })
}

// IsNew reports whether no start of the store is listed before the latest.
func (h History) IsNew() bool { return len(h.ends) == 0 }

// Covers reports whether the disk may hold everything that its store had at point p. If not, the disk is an old copy.
func (h History) Covers(p Point) bool {
	if i := slices.IndexFunc(h.ends, func(end Point) bool { return end.Run == p.Run }); i >= 0 {
		return h.ends[i].Reaches(p)
	}
	return p.Run == h.last || p.Generation <= h.forgotten.Generation && p.Sequence <= h.forgotten.Sequence
}

// Append encodes the history.
func (h History) Append(b []byte) []byte {
	b = field.AppendUint(field.AppendUint(field.AppendUint(b, h.last), h.forgotten.Generation), h.forgotten.Sequence)
	return AppendPoints(b, h.ends)
}

// ReadHistory decodes what Append wrote.
func ReadHistory(in *field.Reader) History {
	return History{last: in.Uint(), forgotten: Point{Generation: in.Uint(), Sequence: in.Uint()}, ends: ReadPoints(in)}
}
