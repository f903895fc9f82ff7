package raft

import (
	"bytes"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// log knows the terms and the membership of the whole log, and holds its newest entries in memory. Writes and messages in flight share
// its slices, so no element is ever overwritten.
type log struct {
	host *Host
	// base is the position just before the first entry, and last is the index of the last entry. Always base.Index <=
	// snapshot.Index <= last.
	base     backend.Position
	last     uint64
	snapshot backend.Snapshot
	// terms has the position of the first entry of each term after base.
	terms []backend.Position
	// changes has copies of the entries after the snapshot that change the members, the records of their stores
	// (seats), or the feature levels.
	changes []backend.Entry

	// tail has the entries that are in memory. It ends at last, and includes every entry that is not synced.
	tail      []backend.Entry
	tailBytes int
	// droppedBytes is the size of the entries before the tail that the tail's array still keeps in memory.
	droppedBytes int

	saved  uint64 // The entries up to this index were handed to the store.
	synced uint64 // Up to this index, the disk holds the same entries as this log.
	cut    uint64 // Unless this is 0, the store must drop its entries from this index on before it takes more.
	cuts   uint32 // This counts the truncations, so that a receipt from before one can be recognised.
}

func restoreLog(host *Host, r backend.Replica) log {
	return log{
		host: host, base: r.Base, last: r.Last, snapshot: r.Snapshot,
		terms: slices.Clip(r.Terms), changes: slices.Clip(r.Changes), saved: r.Last, synced: r.Last,
	}
}

// term returns the term of the entry at an index from base to last.
func (l *log) term(index uint64) uint64 {
	for i := len(l.terms) - 1; i >= 0; i-- {
		if l.terms[i].Index <= index {
			return l.terms[i].Term
		}
	}
	return l.base.Term
}

func (l *log) lastPosition() backend.Position {
	return backend.Position{Index: l.last, Term: l.term(l.last)}
}

func (l *log) has(p backend.Position) bool {
	return l.base.Index <= p.Index && p.Index <= l.last && l.term(p.Index) == p.Term
}

// mayAgreeUpTo returns the highest index up to which this log may equal another that has an entry at p. It skips every term that is
// later than p's. The result may be below base.
func (l *log) mayAgreeUpTo(p backend.Position) uint64 {
	index := min(p.Index, l.last)
	for i := len(l.terms) - 1; i >= 0 && l.terms[i].Term > p.Term; i-- {
		index = min(index, l.terms[i].Index-1)
	}
	if l.base.Term > p.Term {
		index = min(index, l.base.Index-1)
	}
	return index
}

// append adds entries after last. It reports whether terms or changes have grown.
func (l *log) append(entries ...backend.Entry) (reshaped bool) {
	size := 0
	for i := range entries {
		e := &entries[i]
		size += e.Size()
		if len(l.terms) == 0 || l.terms[len(l.terms)-1].Term != e.Term {
			l.terms = append(l.terms, backend.Position{Index: e.Index, Term: e.Term})
			reshaped = true
		}
		if reconfigures(e) || e.Kind == backend.EntryRejoin || e.Kind == backend.EntryAccept {
			change := *e
			change.Data = bytes.Clone(e.Data) // Without the copy, the entry would keep a whole network frame in memory.
			l.changes = append(l.changes, change)
			reshaped = true
		}
	}
	if need := len(l.tail) + len(entries); need > cap(l.tail) {
		// The tail slides along its array, so the built-in append's gentle growth would copy each entry many times.
		l.tail, l.droppedBytes = append(make([]backend.Entry, 0, 2*need), l.tail...), 0
	}
	l.tail = append(l.tail, entries...)
	l.last += uint64(len(entries))
	l.account(size)
	return reshaped
}

// truncate drops the entries from index on.
func (l *log) truncate(index uint64) {
	keep := len(l.tail) - int(min(uint64(len(l.tail)), l.last+1-index))
	l.account(-SizeOf(l.tail[keep:]))
	l.tail = slices.Clip(l.tail[:keep])
	l.terms = slices.Clip(l.terms[:countBefore(l.terms, index, positionIndex)])
	l.changes = slices.Clip(l.changes[:countBefore(l.changes, index, entryIndex)])
	l.last = index - 1
	l.saved, l.synced = min(l.saved, l.last), min(l.synced, l.last)
	if l.cut == 0 || index < l.cut {
		l.cut = index
	}
	l.cuts++
}

// compact adopts a snapshot of this log, and forgets the entries up to upTo.
func (l *log) compact(s backend.Snapshot, upTo uint64) {
	l.snapshot = s
	l.changes = l.changes[countBefore(l.changes, s.Index+1, entryIndex):]
	if upTo <= l.base.Index {
		return
	}
	var terms []backend.Position
	if upTo < l.last {
		terms = append(terms, backend.Position{Index: upTo + 1, Term: l.term(upTo + 1)})
		terms = append(terms, l.terms[countBefore(l.terms, upTo+2, positionIndex):]...)
	}
	l.base, l.terms = backend.Position{Index: upTo, Term: l.term(upTo)}, terms
	l.saved = max(l.saved, upTo)
	l.dropTail(upTo)
}

// replace empties the log, and continues it from a snapshot that is beyond the commit index.
func (l *log) replace(s backend.Snapshot, commit uint64) {
	l.truncate(commit + 1)
	l.dropTail(l.last)
	l.snapshot, l.base, l.terms, l.changes = s, s.Position, nil, nil
	l.last, l.saved = s.Index, s.Index
}

// evict frees the synced entries that have been sent to every peer and applied. If memory is short, it also frees the other synced
// entries up to proposed, which must then be read back from the store.
func (l *log) evict(sent, applied, proposed uint64) {
	if len(l.tail) == 0 {
		return
	}
	upTo := min(l.synced, proposed)
	if l.tailBytes <= l.host.CacheBytes/2 && l.host.cachedBytes <= l.host.CacheBytes {
		upTo = min(upTo, sent, applied)
	}
	l.dropTail(upTo)
}

// dropTail frees the entries in memory up to an index.
func (l *log) dropTail(upTo uint64) {
	first := l.firstInMemory()
	if upTo < first {
		return
	}
	n := upTo + 1 - first
	size := SizeOf(l.tail[:n])
	l.account(-size)
	l.droppedBytes += size
	if l.tail = l.tail[n:]; len(l.tail) == 0 {
		l.tail = nil
	} else if l.droppedBytes > l.tailBytes+l.host.Limits.AppendBytes {
		l.tail = slices.Clip(l.tail) // The next append will then leave the old array behind.
	}
}

func (l *log) account(size int) {
	l.tailBytes += size
	l.host.cachedBytes += size
}

func (l *log) firstInMemory() uint64 { return l.last + 1 - uint64(len(l.tail)) }

// inMemory returns the entries from first to last, but stops once they reach maxBytes. It returns none if entry first must be read
// from the store.
func (l *log) inMemory(first, last uint64, maxBytes int) []backend.Entry {
	start := l.firstInMemory()
	if first < start || first > last {
		return nil
	}
	entries := l.tail[first-start : last+1-start]
	if l.tailBytes > maxBytes {
		for i := range entries {
			if maxBytes -= entries[i].Size(); maxBytes <= 0 {
				return slices.Clip(entries[:i+1])
			}
		}
	}
	return slices.Clip(entries)
}

// membersAt returns the membership as of an index at or after the snapshot.
func (l *log) membersAt(index uint64) backend.Membership {
	if e := l.membersEntry(index); e != nil {
		members, _ := backend.DecodeMembership(e.Data) // The entry was checked before it was appended.
		return members
	}
	return l.snapshot.Members
}

// lastJoined returns the index at which a host was last added, even if a later entry removes it.
func (l *log) lastJoined(host backend.HostID) uint64 {
	member, _ := l.snapshot.Members.Find(host)
	joined := member.Since
	for i := range l.changes {
		if e := &l.changes[i]; e.Kind == backend.EntryMembers {
			member, _ = l.membersAt(e.Index).Find(host)
			joined = max(joined, member.Since)
		}
	}
	return joined
}

// lastMembersChange returns the index of the newest membership entry after the snapshot, or 0.
func (l *log) lastMembersChange() uint64 {
	if e := l.membersEntry(l.last); e != nil {
		return e.Index
	}
	return 0
}

func (l *log) membersEntry(upTo uint64) *backend.Entry {
	for i := len(l.changes) - 1; i >= 0; i-- {
		if e := &l.changes[i]; e.Kind == backend.EntryMembers && e.Index <= upTo {
			return e
		}
	}
	return nil
}

// levelsAt returns the feature level state as of an index at or after the snapshot.
func (l *log) levelsAt(index uint64) backend.Levels {
	levels := l.snapshot.Levels
	for i := range l.changes {
		if e := &l.changes[i]; e.Index <= index {
			levels = NextLevels(levels, e)
		}
	}
	return levels
}

// lastChange returns the index of the newest entry that changes the members or the feature level, or 0.
func (l *log) lastChange() uint64 {
	for i := len(l.changes) - 1; i >= 0; i-- {
		if e := &l.changes[i]; reconfigures(e) {
			return e.Index
		}
	}
	return 0
}

func reconfigures(e *backend.Entry) bool {
	return e.Kind == backend.EntryMembers || e.Kind == backend.EntryPropose || e.Kind == backend.EntryActivate
}

// SizeOf adds up the sizes of some entries.
func SizeOf(entries []backend.Entry) (size int) {
	for i := range entries {
		size += entries[i].Size()
	}
	return size
}

// countBefore returns how many of the items lie before index. The items must be in order of their indexes.
func countBefore[T any](items []T, index uint64, indexOf func(T) uint64) int {
	n := len(items)
	for n > 0 && indexOf(items[n-1]) >= index {
		n--
	}
	return n
}

func positionIndex(p backend.Position) uint64 { return p.Index }
func entryIndex(e backend.Entry) uint64       { return e.Index }

// settledMembersChange returns the index of the second-last membership entry, which must be committed. It returns 0 if
// the log has fewer than two since its snapshot.
func (l *log) settledMembersChange() uint64 {
	if last := l.lastMembersChange(); last != 0 {
		if earlier := l.membersEntry(last - 1); earlier != nil {
			return earlier.Index
		}
	}
	return 0
}
