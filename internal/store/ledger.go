package store

import (
	"maps"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// everything is an index beyond any log.
const everything = math.MaxUint64

// extent is what a backend holds of a group: its state and its last index. A nil state means that the group is not
// stored. States are immutable, so two extents that are == hold the same record.
type extent struct {
	state *backend.State
	last  uint64
}

func extentOf(r backend.Replica) extent { return extent{&r.State, r.Last} }

func (e extent) replica() backend.Replica { return backend.Replica{State: *e.state, Last: e.last} }

// replicas returns the group's record as a list of one, or nil if the group is not stored.
func (e extent) replicas() []backend.Replica {
	if e.state == nil {
		return nil
	}
	return []backend.Replica{e.replica()}
}

// blob names the snapshot's bytes. Its number is 0 if there are none.
func (e extent) blob() backend.BlobID {
	if e.state == nil {
		return backend.BlobID{}
	}
	return backend.BlobID{Group: e.state.Group, Number: e.state.Snapshot.Blob}
}

// after returns the extent that an update leaves, by the backend contract.
func (e extent) after(u *backend.Update) extent {
	if u.Erase {
		e = extent{}
	}
	if u.Cut != 0 && e.state != nil {
		e.last = max(min(e.last, u.Cut-1), e.state.Base.Index)
	}
	if u.State != nil {
		e = extent{u.State, max(e.last, u.State.Base.Index)}
	}
	if n := len(u.Entries); n > 0 {
		e.last = u.Entries[n-1].Index
	}
	return e
}

// holds returns those of the given consecutive entries whose index is above e's base, and at most last.
func (e extent) holds(entries []backend.Entry, last uint64) []backend.Entry {
	if e.state == nil || len(entries) == 0 {
		return nil
	}
	countUpTo := func(index uint64) uint64 { return min(index-min(index, entries[0].Index-1), uint64(len(entries))) }
	return entries[countUpTo(min(e.state.Base.Index, last)):countUpTo(last)]
}

func rewritesLog(u *backend.Update) bool   { return u.Erase || u.Cut != 0 }
func changesRecord(u *backend.Update) bool { return rewritesLog(u) || u.State != nil }

// leavesIntact returns the index up to which an update replaces no entry.
func leavesIntact(u *backend.Update) uint64 {
	if u.Erase {
		return 0
	}
	return u.Cut - 1 // which is everything if there is no cut
}

// ledger is an in-memory index of what the primary backend has synced of each group. It also has the changes that the
// copy to a second backend has yet to collect. It keeps a net change for each group, not a list of operations, so it
// cannot overflow. It is under Store.mu.
type ledger struct {
	groups map[backend.GroupID]*account
	// tombstones has the removed groups compactly, in place of entries in groups. It is empty while changes are
	// recorded for a second backend, since all groups are then in groups.
	tombstones tombstones.Set
	// watched is set while changes are recorded for the copy to a second backend. attachment is the latest period of
	// writing each batch to that backend, or nil.
	watched    bool
	attachment *attachment
	changed    []backend.GroupID
	// retired are blobs that the second backend no longer refers to, because of batches that the writer gave it. bytes
	// is the size of the entries saved since the last collect.
	retired []backend.BlobID
	bytes   int
}

type account struct {
	extent
	change
	// rewriting says that a batch which does more than append is being applied. Reads can see that batch before post
	// has entered it here.
	rewriting bool
	// rewrites counts the updates that have replaced entries, so that a reader can tell that the log has changed. The
	// copy to a second backend uses change instead.
	rewrites uint64
}

// change is what has happened to a group since the copy to the second backend last collected its changes.
type change struct {
	// intact is the index up to which no entry has been replaced. erased says that the whole group was dropped.
	intact uint64
	erased bool
	// given says that the writer has sent some of the group's updates to the second backend too, and mirrored is what
	// that backend holds as a result. withheld says that later updates were not sent to it.
	given, withheld bool
	mirrored        extent
}

var noChange = change{intact: everything}

// find returns the index's entry for a group, or nil. For a tombstone it may build a temporary one.
func (l *ledger) find(g backend.GroupID) *account {
	a := l.groups[g]
	if a == nil {
		if t, found := l.tombstones.Get(g); found {
			return &account{extent: extent{state: t.State()}, change: noChange}
		}
	}
	return a
}

// all returns every group, with those that have only a tombstone, in no order.
func (l *ledger) all() []backend.GroupID {
	groups := slices.Collect(maps.Keys(l.groups))
	for t := range l.tombstones.All() {
		groups = append(groups, t.Group)
	}
	return groups
}

// enter adds an account for a record that the primary backend had when it was opened.
func (l *ledger) enter(r backend.Replica) {
	a := &account{extent: extentOf(r), change: noChange}
	l.tombstones.Take(r.Group)
	l.groups[r.Group] = a
	l.settle(r.Group, a)
}

// settle drops a group's entry from the index if it holds only a tombstone, which is stored compactly instead, or
// nothing. Changes must not be being recorded for a second backend.
func (l *ledger) settle(g backend.GroupID, a *account) {
	if t, ok := tombstones.Of(a.state); ok && a.last == 0 {
		l.tombstones.Put(t)
	} else if a.state != nil {
		return
	}
	delete(l.groups, g)
}

func (l *ledger) extentOf(g backend.GroupID) extent {
	if a := l.find(g); a != nil {
		return a.extent
	}
	return extent{}
}

// announce sets rewriting for each group to which a batch does more than append. It is called before the batch is
// applied.
func (l *ledger) announce(updates []backend.Update) {
	for i := range updates {
		if changesRecord(&updates[i]) {
			if a := l.groups[updates[i].Group]; a != nil {
				a.rewriting = true
			}
		}
	}
}

// post records a synced update in the index. given says that the second backend was given it too. It returns the
// snapshot that the group no longer refers to, if any.
func (l *ledger) post(u *backend.Update, given bool) (superseded backend.BlobID) {
	a := l.groups[u.Group]
	if a == nil {
		a = &account{extent: l.extentOf(u.Group), change: noChange}
		l.tombstones.Take(u.Group)
		l.groups[u.Group] = a
	}
	before := a.extent
	a.extent, a.rewriting = before.after(u), false
	if a.state != before.state && a.blob() != before.blob() {
		superseded = before.blob()
	}
	if rewritesLog(u) {
		a.rewrites++
	}
	if !l.watched {
		l.settle(u.Group, a)
		return superseded
	}
	if a.change == noChange {
		l.changed = append(l.changed, u.Group)
	}
	a.erased, a.intact = a.erased || u.Erase, min(a.intact, leavesIntact(u))
	if a.withheld = !given; given {
		a.given, a.mirrored = true, a.extent
	}
	if given && superseded.Number != 0 {
		l.retired = append(l.retired, superseded)
	}
	return superseded
}

// collect calls visit for each group that has changed since the last call, and then resets its record of changes.
func (l *ledger) collect(visit func(backend.GroupID, *account)) {
	for _, g := range l.changed {
		a := l.groups[g]
		visit(g, a)
		if a.change = noChange; a.state == nil {
			delete(l.groups, g)
		}
	}
	l.changed, l.retired, l.bytes = l.changed[:0], nil, 0
}

// watch begins to record changes for a second backend.
func (l *ledger) watch() {
	for t := range l.tombstones.All() {
		l.groups[t.Group] = l.find(t.Group)
	}
	l.watched, l.tombstones = true, tombstones.Set{}
}

// unwatch stops recording changes.
func (l *ledger) unwatch() {
	l.collect(func(backend.GroupID, *account) {})
	l.watched, l.attachment = false, nil
	for _, g := range slices.Sorted(maps.Keys(l.groups)) {
		l.settle(g, l.groups[g])
	}
}

// moved reports whether any of a group's entries from first to last may have been replaced or dropped since the last
// collect. If not, all that was read of them meanwhile, from either backend, is of one log.
func (l *ledger) moved(g backend.GroupID, first, last uint64) bool {
	a := l.groups[g]
	return a == nil || a.rewriting || a.intact < last || a.state.Base.Index >= first
}

// names reports whether a group's durable state refers to the blob.
func (l *ledger) names(id backend.BlobID) bool {
	a := l.groups[id.Group]
	return a != nil && a.blob() == id
}

// savedState returns a group's durable state, or nil if the store has no replica of the group.
func (s *Store) savedState(g backend.GroupID) *backend.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.extentOf(g).state
}

// HasSaved reports whether a group's durable state refers to the given blob.
func (s *Store) HasSaved(g backend.GroupID, blob uint64) bool {
	return extent{state: s.savedState(g)}.blob().Number == blob
}
