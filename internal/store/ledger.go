package store

import (
	"math"

	"github.com/afloat-raft/afloat/backend"
)

const (
	// followBytes of queued entries wake the mirror before its tick.
	followBytes = 1 << 20
	// maxTailBytes bounds the entries queued for the mirror.
	maxTailBytes = 16 << 20
	// everything is an index beyond any log.
	everything = math.MaxUint64
)

// extent is what a backend holds of a group. A nil state is nothing at all.
// States are immutable, so two extents that are == hold the same record.
type extent struct {
	state *backend.State
	last  uint64
}

func extentOf(r backend.Replica) extent { return extent{&r.State, r.Last} }

func (e extent) replica() backend.Replica { return backend.Replica{State: *e.state, Last: e.last} }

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

func rewritesLog(u *backend.Update) bool { return u.Erase || u.Cut != 0 }

// ledger is what the authority has synced, and how that has changed since the
// mirror last looked. It is all that the writer does for the mirror.
//
// It keeps a net change for each group, not a list of operations, so it cannot
// overflow: only the tails are bounded, and they are a cache of what the mirror
// could read from the authority instead. It is under Store.mu.
type ledger struct {
	groups map[backend.GroupID]*account
	// watched is set while a mirror collects the changes.
	watched   bool
	changed   []backend.GroupID
	tailBytes int
}

type account struct {
	extent
	changed bool
	// intact is the index up to which no entry has been replaced since the
	// mirror last looked. erased says that the whole group was dropped.
	intact uint64
	erased bool
	// rewriting says that a batch which replaces entries is being applied. It is
	// visible to reads before it is posted here.
	rewriting bool
	// rewrites counts the updates that have replaced entries, for readers other than the mirror.
	rewrites uint64
	// tail is the end of the log, or empty.
	tail []backend.Entry
}

// announce comes before a batch is applied.
func (l *ledger) announce(updates []backend.Update) {
	for i := range updates {
		if a := l.groups[updates[i].Group]; a != nil && rewritesLog(&updates[i]) {
			a.rewriting = true
		}
	}
}

// post enters a synced update, and returns the blob that it stops naming, if any.
func (l *ledger) post(u *backend.Update) (superseded backend.BlobID) {
	a := l.groups[u.Group]
	if a == nil {
		a = &account{intact: everything}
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
		if a.state == nil {
			delete(l.groups, u.Group)
		}
		return superseded
	}
	if !a.changed {
		a.changed = true
		l.changed = append(l.changed, u.Group)
	}
	a.erased = a.erased || u.Erase
	if u.Cut != 0 {
		a.intact = min(a.intact, u.Cut-1)
	}
	bytes := entryBytes(u.Entries)
	fits := l.tailBytes+bytes <= maxTailBytes
	if rewritesLog(u) || !fits || a.last != before.last+uint64(len(u.Entries)) {
		l.tailBytes -= entryBytes(a.tail)
		a.tail = nil
	}
	if fits {
		a.tail = append(a.tail, u.Entries...)
		l.tailBytes += bytes
	}
	return superseded
}

// collect hands over each changed account, and starts it afresh.
func (l *ledger) collect(visit func(backend.GroupID, *account)) {
	for _, g := range l.changed {
		a := l.groups[g]
		visit(g, a)
		a.changed, a.intact, a.erased, a.tail = false, everything, false, nil
		if a.state == nil {
			delete(l.groups, g)
		}
	}
	l.changed, l.tailBytes = l.changed[:0], 0
}

// unwatch stops keeping changes.
func (l *ledger) unwatch() {
	l.collect(func(backend.GroupID, *account) {})
	l.watched = false
}

// rewritten reports whether any of a group's entries up to last may have been
// replaced since the mirror last looked. If not, all that was read of them
// meanwhile is of one log.
func (l *ledger) rewritten(g backend.GroupID, last uint64) bool {
	a := l.groups[g]
	return a == nil || a.rewriting || a.erased || a.intact < last
}

// names reports whether a durable state names a blob.
func (l *ledger) names(id backend.BlobID) bool {
	a := l.groups[id.Group]
	return a != nil && a.blob() == id
}

// savedState returns nil if the store has no replica of the group.
func (s *Store) savedState(g backend.GroupID) *backend.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.ledger.groups[g]; a != nil {
		return a.state
	}
	return nil
}

// HasSaved reports whether a group's durable state names a blob.
func (s *Store) HasSaved(g backend.GroupID, blob uint64) bool {
	return extent{state: s.savedState(g)}.blob().Number == blob
}
