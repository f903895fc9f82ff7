package state

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// Values and idempotency keys are nearly all that a busy group stores, so they are stored in bulk. A group's values lie on one shelf,
// and each generation of its keys on another. A shelf is some runs of package sorted, and above those its loose rows, which are Pebble's.
//
// A small write-back only adds loose rows, so a quiet group costs no file. Once those would be too many, it makes a run of its rows
// and all loose ones. Runs are merged in the background (merge.go).
//
// Pebble has the list of a group's shelves in one row, which changes in the same batch as the loose rows and the head. A run is
// durable before a batch names it, and is deleted only once a batch that drops it is durable. So each crash leaves a whole state.

// shelf is never changed once it is on a [shelving].
type shelf struct {
	// name is what the keys of its rows begin with.
	name string
	// These count all that was written to its loose rows since it last had none.
	looseRows, looseBytes uint64
	// looseKeys has the xxHash64 of their keys, so that few lookups of other rows reach Pebble.
	looseKeys sorted.Filter
	// runs has the newest first.
	runs []*sorted.Run
}

// shelving is a group's shelves between two commits, in the order of their names. It holds their runs for as long as it is held itself.
type shelving struct {
	shelves []shelf
	refs    atomic.Int64
}

func isShelved(s space) bool { return s == valueSpace || s == idSpace }

// shelfName is for the key of a row in a space that is shelved.
func shelfName(key []byte) []byte {
	if space(key[0]) == idSpace {
		return key[:min(idOffset, len(key))]
	}
	return key[:1]
}

// shelfIn returns an empty shelf if there is none with the name.
func shelfIn(shelves []shelf, name []byte) shelf {
	for _, s := range shelves {
		if s.name == string(name) {
			return s
		}
	}
	return shelf{name: string(name)}
}

// withShelf returns a copy of some shelves, with one put in its place.
func withShelf(shelves []shelf, s shelf) []shelf {
	shelves = append(slices.DeleteFunc(slices.Clone(shelves), func(other shelf) bool { return other.name == s.name }), s)
	slices.SortFunc(shelves, func(a, b shelf) int { return strings.Compare(a.name, b.name) })
	return shelves
}

func runsOn(shelves []shelf) (runs []*sorted.Run) {
	for _, s := range shelves {
		runs = append(runs, s.runs...)
	}
	return runs
}

// newShelving returns one that the caller holds.
func newShelving(shelves []shelf) *shelving {
	for _, r := range runsOn(shelves) {
		r.Hold()
	}
	return (&shelving{shelves: shelves}).hold()
}

func (s *shelving) hold() *shelving {
	s.refs.Add(1)
	return s
}

// release drops a reference to a shelving, and deletes the runs that nobody then holds.
func (db *DB) release(s *shelving) {
	if s.refs.Add(-1) > 0 {
		return
	}
	for _, r := range runsOn(s.shelves) {
		if r.Release() {
			db.watching.Go(r.Delete)
		}
	}
}

// shelvesKey is that of the row which lists the shelves. Each replica has its own, so it is in no snapshot.
func shelvesKey() []byte { return append(headSpace.key(), 1) }

func appendShelves(b []byte, shelves []shelf) []byte {
	b = field.AppendUint(b, len(shelves))
	for _, s := range shelves {
		b = field.AppendUint(field.AppendUint(field.AppendBytes(b, s.name), s.looseRows), s.looseBytes)
		b = field.AppendUint(field.AppendBytes(b, s.looseKeys), len(s.runs))
		for _, r := range s.runs {
			for _, n := range [...]uint64{r.Number, r.Bytes, r.Root, r.Rows, r.Deletions} {
				b = field.AppendUint(b, n)
			}
		}
	}
	return b
}

func readShelves(row []byte, folder *sorted.Folder) (shelves []shelf, _ error) {
	r := field.NewReader(row)
	for range r.Count(5) {
		s := shelf{name: string(r.Bytes()), looseRows: r.Uint(), looseBytes: r.Uint(), looseKeys: r.Bytes()}
		for range r.Count(5) {
			s.runs = append(s.runs, folder.Run(sorted.Info{Number: r.Uint(), Bytes: r.Uint(), Root: r.Uint(), Rows: r.Uint(), Deletions: r.Uint()}))
		}
		shelves = append(shelves, s)
	}
	return shelves, r.End()
}

// A loose row has one byte more than its value. An empty one is a deletion, which hides any row in the runs.

func appendLoose(b, value []byte) []byte {
	if value == nil {
		return b
	}
	return append(append(b, value...), 0)
}

func valueInLoose(row []byte) []byte {
	if len(row) == 0 {
		return nil
	}
	return row[:len(row)-1]
}

// overlaps reports whether the shelf could have a key from lower to just below upper.
func (s *shelf) overlaps(lower, upper []byte) bool {
	return s.name < string(upper) && (string(lower) < s.name || bytes.HasPrefix(lower, []byte(s.name)))
}
