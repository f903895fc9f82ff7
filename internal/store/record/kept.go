package record

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Kept is a backend that is out of use but must not be deleted. It is a former primary backend that an offline rollback
// has replaced with an incomplete copy, or a second backend that turned out to be newer than the primary. If the same
// has happened on other hosts, it may hold the last copy of an acknowledged write. So it is opened only for reading,
// and stays in the record until all its replicas have caught up in the primary, or until an operator discards it.
type Kept struct {
	Place
	// Limit caps how far this backend's replicas are trusted to be up to date, if they are restored to the primary
	// backend. Whatever lowers the trust in the primary's replicas lowers Limit too, since those may have voted or
	// acknowledged entries meanwhile.
	Limit backend.Standing
	// Sequence is a batch number that the backend is known to have reached. If its files show less, they are an old
	// copy.
	Sequence uint64
	// Boot is the id of the store's last start in which this backend was the primary, or 0 if that no longer matters.
	Boot uint64
}

// KeepAuthority makes the second backend the primary. It protects the former primary, whose last batch number was
// sequence, from deletion by adding it to Kept.
func (r *Record) KeepAuthority(sequence uint64) {
	r.Kept = append(r.Kept, Kept{r.Authority, backend.Proven, sequence, r.Boot})
	r.Authority, r.Mirror, r.Checksum = r.Mirror, Place{}, ""
	r.DropMirror()
}

// KeepAsStale protects the second backend, or a former one, from deletion by adding it to Kept. Its replicas can only
// ever be restored as out of date.
func (r *Record) KeepAsStale(p Place, sequence uint64) {
	if r.Mirror.Instance == p.Instance {
		r.DropMirror()
	}
	r.Dropping = slices.DeleteFunc(r.Dropping, func(other Place) bool { return other.Instance == p.Instance })
	p.Created = true
	r.Kept = append(r.Kept, Kept{Place: p, Limit: backend.Stale, Sequence: sequence})
}

// LowerKept caps at limit how far the replicas of each backend in Kept may be trusted, if they are restored.
func (r *Record) LowerKept(limit backend.Standing) (changed bool) {
	for i := range r.Kept {
		if r.Kept[i].Limit > limit {
			r.Kept[i].Limit, changed = limit, true
		}
	}
	return changed
}

// LastKept returns the index in Kept of the newest instance of the named backend, or of any backend if name is "". It returns -1 if there is none.
func (r *Record) LastKept(name string) int {
	i := len(r.Kept) - 1
	for i >= 0 && name != "" && r.Kept[i].Backend != name {
		i--
	}
	return i
}

// JustTakenUp reports whether an offline rollback has switched to a backend that may lack acknowledged writes, and the
// host has not started since.
func (r *Record) JustTakenUp() bool {
	return len(r.Kept) > 0 && r.Kept[len(r.Kept)-1].Boot == r.Boot
}
