package salvage

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// addCopies adds what the store's copies of the last batches hold. The Index may already have all or part of those
// batches, and even part of a later one. So nothing is replayed: a state is taken only if it is newer than the one that was
// found, and an entry only if the group's state describes it.
func (x *Index[Place]) addCopies(batches []backend.Batch) {
	x.Gap()
	states := map[backend.GroupID]*backend.State{}
	for _, batch := range batches {
		for _, u := range batch.Updates {
			g := x.group(u.Group)
			if u.Erase {
				g.copied, states[u.Group] = nil, nil
			}
			if u.State != nil {
				states[u.Group] = u.State
			}
			g.copied = append(slices.DeleteFunc(g.copied, func(e backend.Entry) bool { return u.Cut != 0 && e.Index >= u.Cut }), u.Entries...)
			if n := len(g.copied) - len(u.Entries); n > 0 && len(u.Entries) > 0 && g.copied[n-1].Index+1 != u.Entries[0].Index {
				g.copied = g.copied[n:] // a snapshot came between them
			}
		}
	}
	for id, g := range x.groups {
		state := states[id]
		if state != nil && (g.state == nil || isNewer(state, g.state)) {
			x.SetState(state)
		}
		switch {
		case g.state == nil:
			if len(g.runs) == 0 && len(g.copied) == 0 && len(batches) > 0 { // The copies have erased the group.
				delete(x.groups, id)
			}
		case state != nil && state.Incarnation != g.state.Incarnation, state == nil && mayFollowCopies(g):
			g.copied = nil
		default:
			g.copied = slices.DeleteFunc(g.copied, func(e backend.Entry) bool { return e.Index <= g.state.Base.Index })
			if n := slices.IndexFunc(g.copied, func(e backend.Entry) bool { return !describes(g.state, &e) }); n >= 0 {
				g.copied = g.copied[:n]
			}
		}
	}
}

// isNewer reports whether a replica had state a after state b, or the two describe the same log.
func isNewer(a, b *backend.State) bool {
	if a.Incarnation != b.Incarnation {
		return a.Incarnation.Epoch() > b.Incarnation.Epoch()
	}
	progress := func(s *backend.State) []uint64 {
		return []uint64{s.Removed, s.Term, s.Snapshot.Index, s.Snapshot.Blob, s.Base.Index, lastOf(s.Terms).Term, lastOf(s.Changes).Index}
	}
	return slices.Compare(progress(a), progress(b)) >= 0
}

// mayFollowCopies reports whether a group's state may have begun a new history in the batch after the copies. Their entries
// would then belong to the former history, whose terms and indexes can recur. Such a history begins with a snapshot alone.
func mayFollowCopies[Place any](g *group[Place]) bool {
	return IsRecovered(g.state) && len(g.state.Terms) == 0 && g.last() <= g.state.Snapshot.Index
}

func (g *group[Place]) lastCopied() uint64 { return lastOf(g.copied).Index }

func lastOf[T any](list []T) (last T) {
	if len(list) > 0 {
		last = list[len(list)-1]
	}
	return last
}
