package state

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// Values and idempotency keys are nearly all that a busy group stores, so they are stored in bulk, on shelves. A shelf
// is a small LSM tree: some runs of package sorted, and above them its loose rows, which are its newest changes and are
// kept in Pebble. A group has one shelf for its values, and one for each generation of its idempotency keys.
//
// A small write-back only adds loose rows, so a quiet group needs no file. If there would be too many loose rows, the
// write-back makes a run of its own rows and all the loose ones. Runs are merged in the background (merge.go).
//
// The list of a group's shelves is one row in Pebble, which changes in the same batch as the loose rows and the head. A
// run is durable before a batch names it, and is deleted only once a batch that drops it is durable. So a crash always
// leaves a consistent state.

// shelf describes a small LSM tree that holds a group's values, or those of its idempotency keys that expire together.
// It is immutable once it is part of a [shelving].
type shelf struct {
	// name is the common prefix of the keys of the tree's rows.
	name string
	// looseRows and looseBytes count the writes that the tree has kept in Pebble since it last moved them all into a
	// sorted file.
	looseRows, looseBytes uint64
	// looseKeys is a Bloom filter, by xxHash64, of the keys that the tree keeps in Pebble rather than in sorted files.
	// So few lookups of other keys reach Pebble.
	looseKeys sorted.Filter
	// runs are the tree's sorted files, newest first.
	runs []*sorted.Run
}

// shelving describes a group's LSM trees as of one commit, sorted by name. It is reference-counted, and keeps their
// sorted files from being deleted while it is held.
type shelving struct {
	shelves []shelf
	refs    atomic.Int64
}

func isShelved(s space) bool { return s == valueSpace || s == idSpace }

// shelfName returns the key prefix that names the LSM tree for a row. The row must be a value or an idempotency key.
func shelfName(key []byte) []byte {
	if space(key[0]) == idSpace {
		return key[:min(idOffset, len(key))]
	}
	return key[:1]
}

// shelfIn returns the LSM tree with the given name, or an empty one if there is none.
func shelfIn(shelves []shelf, name []byte) shelf {
	for _, s := range shelves {
		if s.name == string(name) {
			return s
		}
	}
	return shelf{name: string(name)}
}

// withShelf returns a sorted copy of a list of LSM trees, in which s is added or replaces the tree of the same name.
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

// newShelving returns a reference-counted list of LSM trees that keeps their files from being deleted. The caller holds
// its one reference.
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

// release drops a reference to a list of LSM trees, and deletes the sorted files that nobody then holds.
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

// shelvesKey returns the key of the row that lists the group's LSM trees and their files. The row differs between
// replicas, so it is in no snapshot.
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

// appendLoose appends the form in which Pebble stores a row that is not yet in a sorted file: the value and one extra
// byte, or nothing for a deletion. A deletion must be stored, because it hides any older row in the sorted files.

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

// overlaps reports whether the LSM tree could have a key from lower to just below upper.
func (s *shelf) overlaps(lower, upper []byte) bool {
	return s.name < string(upper) && (string(lower) < s.name || bytes.HasPrefix(lower, []byte(s.name)))
}
