package record

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Kept is a former authority whose mirror was taken up stale, or a mirror that was newer than its authority (newer_mirror.go). If the same was done on
// other hosts, it may hold the last copy of an acknowledged write. So it is only ever
// opened for reading, and nothing but releaseKept and DiscardKept takes it out of STORE.
type Kept struct {
	Place
	// Limit is the highest standing that its replicas may have again. Whatever lowers
	// the authority's replicas lowers this too, since they may have made promises meanwhile.
	Limit backend.Standing
	// Sequence is a sync number that it is known to have reached. If it has less, it is an old copy.
	Sequence uint64
	// Boot is its last run, or 0 once the authority has come level with it. See inheritMark.
	Boot uint64
}

// KeepAuthority makes the mirror the authority, and keeps the former one.
func (r *Record) KeepAuthority(sequence uint64) {
	r.Kept = append(r.Kept, Kept{r.Authority, backend.Proven, sequence, r.Boot})
	r.Authority, r.Mirror, r.Checksum = r.Mirror, Place{}, ""
	r.DropMirror()
}

// KeepAsStale keeps an instance that is the mirror, or was. Its replicas can never count again.
func (r *Record) KeepAsStale(p Place, sequence uint64) {
	if r.Mirror.Instance == p.Instance {
		r.DropMirror()
	}
	r.Dropping = slices.DeleteFunc(r.Dropping, func(other Place) bool { return other.Instance == p.Instance })
	p.Created = true
	r.Kept = append(r.Kept, Kept{Place: p, Limit: backend.Stale, Sequence: sequence})
}

func (r *Record) LowerKept(limit backend.Standing) (changed bool) {
	for i := range r.Kept {
		if r.Kept[i].Limit > limit {
			r.Kept[i].Limit, changed = limit, true
		}
	}
	return changed
}

// LastKept returns the index of the newest former authority on a backend, or with "" on any. It returns -1 if there is none.
func (r *Record) LastKept(name string) int {
	i := len(r.Kept) - 1
	for i >= 0 && name != "" && r.Kept[i].Backend != name {
		i--
	}
	return i
}

// JustTakenUp reports whether the host has not run since a stale take-up.
func (r *Record) JustTakenUp() bool {
	return len(r.Kept) > 0 && r.Kept[len(r.Kept)-1].Boot == r.Boot
}
