package raft

import (
	"math"

	"github.com/afloat-raft/afloat/backend"
)

// durability tracks which of the node's state has reached the disk.
type durability struct {
	// Each change to the state record gets the next version.
	version, savedVersion, syncedVersion uint32
	promisedVersion                      uint32 // that of the latest term and vote

	// These become standing, ticket and pinned once they are synced.
	saveStanding      backend.Standing
	saveTicket        backend.Ticket
	savePin, askedPin backend.Level
}

// Write is what a node wants stored.
type Write struct {
	// Pin, unless zero, is a floor that must be durable before Update is.
	Pin    backend.Level
	Update backend.Update
	// Supplanted says that the store must lose its acceptance before Update is durable: see folder.go.
	Supplanted bool
	// Receipt goes to Synced once both are durable. Receipts must come back in order.
	Receipt Receipt
}

// Receipt names a write.
type Receipt struct {
	last          uint64
	cuts, version uint32
	pin           backend.Level
	standing      backend.Standing
	ticket        backend.Ticket
}

func (n *Node) stateChanged() { n.version++ }

// promise records a change of incarnation, term or vote, which replies must wait for.
func (n *Node) promise() {
	n.stateChanged()
	n.promisedVersion = n.version
}

// PromiseSynced reports whether the incarnation, the term and the vote are durable.
func (n *Node) PromiseSynced() bool { return n.syncedVersion >= n.promisedVersion }

// TakeWrite fills in what has changed since the last call, and reports whether anything has.
func (n *Node) TakeWrite(w *Write) bool {
	l := &n.log
	if l.saved == l.last && n.savedVersion == n.version && n.askedPin == n.savePin {
		return false
	}
	*w = Write{
		Update:  backend.Update{Group: n.group, Cut: l.cut, Entries: l.inMemory(l.saved+1, l.last, math.MaxInt)},
		Receipt: Receipt{last: l.last, cuts: l.cuts, version: n.version, pin: n.savePin, standing: n.saveStanding, ticket: n.saveTicket},
	}
	if n.askedPin != n.savePin {
		w.Pin = n.savePin
	}
	w.Supplanted = n.host.Accepted && n.isSupplanted()
	if n.savedVersion != n.version {
		w.Update.State = &backend.State{
			Group: n.group, Incarnation: n.incarnation, Kind: n.kind, Since: n.since,
			Standing: n.saveStanding, Ticket: n.saveTicket, Term: n.term, Vote: n.vote,
			Base: l.base, Snapshot: l.snapshot, Terms: l.terms, Changes: l.changes,
		}
	}
	l.saved, l.cut, n.savedVersion, n.askedPin = l.last, 0, n.version, n.savePin
	return true
}

// Synced tells the node that a write is durable.
func (n *Node) Synced(r Receipt) {
	// If entries were replaced since, the write says nothing of their
	// replacements, even where index and term are the same again.
	if r.cuts == n.log.cuts {
		n.log.synced = r.last
	}
	n.syncedVersion = r.version
	if n.failure != nil {
		return
	}
	if r.standing != n.standing || r.ticket != n.ticket || r.pin != n.pinned {
		n.standing, n.ticket, n.pinned = r.standing, r.ticket, r.pin
		if n.role == follower && n.leader != 0 {
			HeartbeatReply{Applied: n.applied}.Pack(n.reply(n.leader)) // the leader may be waiting for this
		} else if n.role == preCandidate {
			n.countPreVotes() // its own may be all that was missing
		}
	}
	if n.owedVote.boot != 0 && n.PromiseSynced() {
		n.castVote()
	}
}

// Committed returns committed entries from first on, up to about maxBytes. If
// they are not in memory it returns none, and the last index to read from the store.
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
