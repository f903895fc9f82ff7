package raft

import (
	"math"

	"github.com/afloat-raft/afloat/backend"
)

// durability tracks which of the node's state has reached the disk.
type durability struct {
	versions versions
	floor    floor
	// saveStanding (how far the disk is trusted) and saveTicket (the copy of the log record that makes this store the
	// member's) go into the next write. They take effect once that write is synced.
	saveStanding backend.Standing
	saveTicket   backend.Ticket
	// staleSince, unless 0, is the version of the state record in which MakeStale marked the disk as old. Synced must
	// not let an earlier write undo that mark.
	staleSince uint32
}

// versions numbers the changes to a replica's state record, which holds all of its durable state except the entries.
// Always synced <= saved <= latest, and promised <= latest.
type versions struct {
	// latest is the version in memory, saved is the last that was handed to the store, and synced is the last that is durable.
	latest, saved, synced uint32
	// promised is the version that last changed the group's history id (incarnation), the term or the vote.
	promised uint32
}

// change notes a change to the state record, and returns its new version.
func (v *versions) change() uint32 {
	v.latest++
	return v.latest
}

func (v *versions) promise()                     { v.promised = v.change() }
func (v *versions) unsaved() bool                { return v.saved != v.latest }
func (v *versions) noteSaved()                   { v.saved = v.latest }
func (v *versions) noteSynced(version uint32)    { v.synced = version }
func (v *versions) isSynced(version uint32) bool { return version <= v.synced }

// floor is the feature level that this replica makes its store promise to support (pin), so that no release which lacks
// that level opens the store. Always wanted >= saved >= pinned, and none of them ever falls.
type floor struct {
	// wanted is the feature level that the replica needs, saved is the level that it has asked the store to promise,
	// and pinned is the level whose promise is durable.
	wanted, saved, pinned backend.Level
}

func (f *floor) raise(level backend.Level)      { f.wanted = f.wanted.Join(level) }
func (f *floor) unsaved() bool                  { return f.saved != f.wanted }
func (f *floor) noteSaved()                     { f.saved = f.wanted }
func (f *floor) noteSynced(level backend.Level) { f.pinned = level }

// Write is what a node wants its owner to store.
type Write struct {
	// Pin, unless zero, is a feature level that the store must durably promise to support before Update is durable.
	Pin    backend.Level
	Update backend.Update
	// Supplanted means that another store of this host has replaced this one. The operator's confirmation of this store
	// (its acceptance) must then be revoked before Update is durable: see folder.go.
	Supplanted bool
	// Ticketless means that the replica has no record of its own admission to the group, and so cannot tell whether the
	// store that seems to have replaced its own really came earlier.
	Ticketless bool
	// Receipt must be passed to Synced once Pin and Update are durable. Receipts must come back in order.
	Receipt Receipt
}

// Receipt describes a write, so that the node knows what has become durable when the write is synced.
type Receipt struct {
	last          uint64
	cuts, version uint32
	pin           backend.Level
	standing      backend.Standing
	ticket        backend.Ticket
}

func (n *Node) stateChanged() { n.versions.change() }

// promise notes a change of the group's history id (incarnation), the term or the vote. No vote or acknowledgement is
// sent until that change is synced.
func (n *Node) promise() { n.versions.promise() }

// PromiseSynced reports whether the term, the vote and the incarnation are durable. The incarnation is an id that
// the group gets at its bootstrap, and that changes with each forced recovery.
func (n *Node) PromiseSynced() bool { return n.versions.isSynced(n.versions.promised) }

// TakeWrite fills w with what has changed since the last call, and reports whether anything has.
func (n *Node) TakeWrite(w *Write) bool {
	l := &n.log
	if l.saved == l.last && !n.versions.unsaved() && !n.floor.unsaved() {
		return false
	}
	*w = Write{
		Update:  backend.Update{Group: n.group, Cut: l.cut, Entries: l.inMemory(l.saved+1, l.last, math.MaxInt)},
		Receipt: Receipt{last: l.last, cuts: l.cuts, version: n.versions.latest, pin: n.floor.wanted, standing: n.saveStanding, ticket: n.saveTicket},
	}
	if n.floor.unsaved() {
		w.Pin = n.floor.wanted
	}
	w.Supplanted = n.host.Accepted && n.isSupplanted()
	w.Ticketless = n.saveTicket == backend.Ticket{}
	if n.versions.unsaved() {
		w.Update.State = &backend.State{
			Group: n.group, Incarnation: n.incarnation, Kind: n.kind, Since: n.since,
			Standing: n.saveStanding, Ticket: n.saveTicket, Term: n.term, Vote: n.ballot.vote,
			Base: l.base, Snapshot: l.snapshot, Terms: l.terms, Changes: l.changes,
		}
	}
	l.saved, l.cut = l.last, 0
	n.versions.noteSaved()
	n.floor.noteSaved()
	return true
}

// Synced tells the node that a write is durable.
func (n *Node) Synced(r Receipt) {
	// If entries have been replaced since the write was taken, it says nothing of their replacements, even where the index and the
	// term are the same again.
	if r.cuts == n.log.cuts {
		n.log.synced = r.last
	}
	n.versions.noteSynced(r.version)
	if n.failure != nil {
		return
	}
	if r.version < n.staleSince {
		r.standing, r.ticket = n.standing, n.ticket
	}
	if r.standing != n.standing || r.ticket != n.ticket || r.pin != n.floor.pinned {
		n.standing, n.ticket = r.standing, r.ticket
		n.floor.noteSynced(r.pin)
		if n.role == follower && n.leader != 0 {
			HeartbeatReply{Applied: n.applied}.Pack(n.reply(n.leader)) // The leader may be waiting for the new standing or floor.
		} else if n.role == preCandidate {
			n.countPreVotes() // The node's own pre-vote may be all that was missing.
		}
	}
	if n.ballot.owed() && n.PromiseSynced() {
		n.castVote()
	}
}

// Committed returns the committed entries from index first on, up to about maxBytes. If those are not in memory, it returns no
// entries, and the last index that the caller should read from the store instead.
func (n *Node) Committed(first uint64, maxBytes int) (entries []backend.Entry, loadUpTo uint64) {
	if start := n.log.firstInMemory(); first < start {
		return nil, min(n.commit, start-1)
	}
	return n.log.inMemory(first, n.commit, maxBytes), 0
}

// First returns the index of the oldest entry in the log.
func (n *Node) First() uint64 { return n.log.base.Index + 1 }

// Forget frees the node's share of its host's memory. The node must not be used again.
func (n *Node) Forget() { n.log.dropTail(n.log.last) }
