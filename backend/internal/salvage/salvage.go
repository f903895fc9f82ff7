// Package salvage reassembles replicas from the pieces of a damaged instance that can still be read.
//
// A backend reports to an [Index] every change that it can read, in order, and each gap between those. A lost change
// may have been any group's, so nothing is inferred from what is absent. An entry is trusted only if the group's newest
// readable state has the same term for the entry's index. By Log Matching the entry is then the one that the state's
// log had at that index, or appended there later, because a replica stores a new state together with the first entry of
// each term. So a series of trusted entries is a log that the replica once had.
//
// Log Matching holds only within one incarnation. The Index therefore drops entries if a forced recovery may have come
// between them and the state.
package salvage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
)

// Index collects the readable changes. A Place is whatever the backend needs to read one entry. The zero Index is empty.
type Index[Place any] struct {
	groups map[backend.GroupID]*group[Place]
	// gaps counts the places so far at which changes may be missing. If two changes were added at the same count,
	// nothing was lost between them.
	gaps int
}

type group[Place any] struct {
	state     *backend.State // nil until one is read
	stateGaps int
	runs      []run[Place] // by index, and they do not overlap
	// foundUpTo is the index of the last entry that was dropped because it may be from the other side of a forced
	// recovery of the group. It is kept so that the loss can be reported.
	foundUpTo uint64
	// copied has consecutive entries from the store's copies of the last batches, all of which state describes.
	copied []backend.Entry
}

func (g *group[Place]) last() uint64 {
	if n := len(g.runs); n > 0 {
		return g.runs[n-1].end() - 1
	}
	return 0
}

// run is some consecutive entries that were stored with no gap between them.
type run[Place any] struct {
	first  uint64
	places []Place
	gaps   int
}

func (r *run[Place]) end() uint64 { return r.first + uint64(len(r.places)) }

func (x *Index[Place]) group(id backend.GroupID) *group[Place] {
	if x.groups == nil {
		x.groups = map[backend.GroupID]*group[Place]{}
	}
	if x.groups[id] == nil {
		x.groups[id] = &group[Place]{}
	}
	return x.groups[id]
}

// Gap says that changes may be missing here.
func (x *Index[Place]) Gap() { x.gaps++ }

// Erase drops a group's state and entries.
func (x *Index[Place]) Erase(id backend.GroupID) { delete(x.groups, id) }

// Cut drops a group's entries from an index on.
func (x *Index[Place]) Cut(id backend.GroupID, index uint64) {
	g := x.group(id)
	for n := len(g.runs); n > 0 && g.runs[n-1].end() > index; n = len(g.runs) {
		if last := &g.runs[n-1]; last.first < index {
			last.places = last.places[:index-last.first]
		} else {
			g.runs = g.runs[:n-1]
		}
	}
}

// Add records an entry, and drops any recorded entries from its index on. The replica must have truncated those,
// perhaps in a change that was lost.
func (x *Index[Place]) Add(id backend.GroupID, index uint64, at Place) {
	x.Cut(id, index)
	g := x.group(id)
	if n := len(g.runs); n > 0 && g.runs[n-1].end() == index && g.runs[n-1].gaps == x.gaps {
		g.runs[n-1].places = append(g.runs[n-1].places, at)
	} else {
		g.runs = append(g.runs, run[Place]{index, []Place{at}, x.gaps})
	}
}

// SetState replaces a group's state.
func (x *Index[Place]) SetState(state *backend.State) {
	g := x.group(state.Group)
	otherHistory := g.state != nil && g.state.Incarnation != state.Incarnation
	mayBeOtherHistory := g.state == nil && IsRecovered(state)
	g.runs = slices.DeleteFunc(g.runs, func(r run[Place]) bool {
		return otherHistory || mayBeOtherHistory && r.gaps < x.gaps || r.end() <= state.Base.Index+1
	})
	g.state, g.stateGaps = state, x.gaps
}

// IsRecovered reports whether the group's present history began with a forced recovery, in which case the store may
// once have held entries of another history.
func IsRecovered(state *backend.State) bool { return state.Incarnation>>32 != 0 }

// Reader reads a group's consecutive entries from their places. It returns at least the first or else an error, and stops once it has about maxBytes.
type Reader[Place any] func(id backend.GroupID, first uint64, places []Place, maxBytes int) ([]backend.Entry, error)

// Remains ends the collection, and returns the replicas that were found. Closing the result calls release.
func (x *Index[Place]) Remains(o backend.Options, blobs *blobdir.Dir, read Reader[Place], release func() error) (backend.Remains, error) {
	stored, err := blobs.Blobs()
	if err != nil {
		return nil, err
	}
	x.addCopies(o.Copies)
	for _, blob := range stored {
		// After a forced recovery, the group's new history arrives as a snapshot. So a finished snapshot that is newer
		// than the group's state may mean that the state of a new history was among the unreadable changes. The entries
		// after those may then not belong to the state that was found, and are dropped.
		g := x.group(blob.Group)
		if g.state == nil || o.IsLastHistory != nil && o.IsLastHistory(blob.Group, g.state.Incarnation) {
			continue
		}
		if blob.Number > g.state.Snapshot.Blob && !isUnfinished(blobs, blob) {
			g.foundUpTo = max(g.foundUpTo, g.last(), g.lastCopied())
			g.copied = nil
			g.runs = slices.DeleteFunc(g.runs, func(r run[Place]) bool { return r.gaps > g.stateGaps })
		}
	}
	var leftOut []backend.GroupID
	for _, id := range slices.Sorted(maps.Keys(x.groups)) {
		if x.groups[id].state == nil {
			leftOut = append(leftOut, id)
			delete(x.groups, id)
		}
	}
	return &remains[Place]{blobs, x.groups, leftOut, read, release}, nil
}

// isUnfinished reports whether a snapshot was still being written, so that no state can have referred to it. Only the
// last chunk of a finished snapshot is short, so a blob that ends with a full chunk counts as unfinished. That is wrong
// for one finished snapshot in 2²⁰.
func isUnfinished(blobs *blobdir.Dir, blob backend.Blob) bool {
	last, err := blobs.Chunk(blob.BlobID, max(blob.Chunks-1, 0))
	return err == nil && len(last) == backend.ChunkBytes
}

type remains[Place any] struct {
	*blobdir.Dir
	groups  map[backend.GroupID]*group[Place]
	leftOut []backend.GroupID
	read    Reader[Place]
	release func() error
}

func (r *remains[Place]) Close() error { return r.release() }

// LeftOut implements [backend.LossLister].
func (r *remains[Place]) LeftOut() []backend.GroupID { return r.leftOut }

func (r *remains[Place]) Replicas() (replicas []backend.Replica, _ error) {
	for _, g := range r.groups {
		replica := backend.Replica{State: *g.state, Last: max(g.state.Base.Index, g.state.Snapshot.Index)}
		if g.state.Removed == 0 {
			replica.Last = max(replica.Last, g.last(), g.lastCopied(), g.foundUpTo)
		}
		replicas = append(replicas, replica)
	}
	slices.SortFunc(replicas, func(a, b backend.Replica) int { return cmp.Compare(a.Group, b.Group) })
	return replicas, nil
}

func (r *remains[Place]) Entries(id backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	g := r.groups[id]
	if g == nil {
		return nil, backend.ErrNotFound
	}
	if len(g.copied) > 0 && first <= g.lastCopied() {
		from := g.copied[0].Index
		if first >= from {
			return slices.Clone(g.copied[first-from : min(last, g.lastCopied())-from+1]), nil
		}
		last = min(last, from-1)
	}
	i := slices.IndexFunc(g.runs, func(r run[Place]) bool { return r.first <= first && first < r.end() })
	if i < 0 {
		return nil, fmt.Errorf("%w: entry %d of group %d is lost", backend.ErrDamaged, first, id)
	}
	at := g.runs[i]
	entries, err := r.read(id, first, at.places[first-at.first:min(last+1, at.end())-at.first], maxBytes)
	for i := range entries {
		if !describes(g.state, &entries[i]) {
			return nil, fmt.Errorf("%w: entry %d of group %d is not of the log that the group's last readable state describes", backend.ErrDamaged, entries[i].Index, id)
		}
	}
	return entries, err
}

// describes reports whether an entry belongs to a state's log. The state must have the entry's term for that index. If
// the entry changes the membership, a member's store or the feature level, it must also be in state.Changes or be
// covered by the snapshot.
func describes(state *backend.State, e *backend.Entry) bool {
	term := state.Base.Term
	for _, p := range state.Terms {
		if p.Index <= e.Index {
			term = p.Term
		}
	}
	switch e.Kind {
	case backend.EntryMembers, backend.EntryPropose, backend.EntryActivate, backend.EntryRejoin, backend.EntryAccept:
		listed := slices.ContainsFunc(state.Changes, func(change backend.Entry) bool { return change.Index == e.Index })
		return e.Term == term && (listed || e.Index <= state.Snapshot.Index)
	default:
		return e.Term == term
	}
}
