package sim

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A group that is bootstrapped again, or recovered by force, has more than one history. The observer keeps a group
// value for each, and checks every message and record against the history of its incarnation.

// origin is where a history comes from.
type origin struct {
	// incarnation is 0 for a group that is still to be bootstrapped.
	incarnation backend.Incarnation
	// first is the state before any write that was sent to this history.
	first image
	// attemptAt, unless nil, marks this history as a bootstrap attempt. It is the group that the attempt becomes if it
	// commits an entry.
	attemptAt *group
	// ticketed has the initial members' stores that have been proven.
	ticketed []*lineage

	// parent is nil unless the history comes from a recovery.
	parent        *group
	recoveredFrom *lineage
	// recorded means that the operator has put the recovery on record.
	recorded bool
	// forgotSessions means that the history's first state was ahead of its session table, so request ids may have been
	// forgotten.
	forgotSessions bool
}

func (w *world) newHistory(id backend.GroupID, c charter) *group {
	g := &group{
		world: w, id: id, charter: c,
		leaders: map[uint64]*process{}, images: map[uint64]image{}, blobLevels: map[blobOffer]backend.Level{},
		ranUnder: map[[2]uint64]*attempt{}, firstOf: map[uint64]*entry{}, countedAt: map[*lineage]time.Duration{},
	}
	root := &entry{active: backend.FirstLevel}
	for _, host := range c.founders {
		root.members = append(root.members, backend.Member{Host: host, Role: backend.Voter})
	}
	g.entries, g.committed = map[backend.Position]*entry{{}: root}, []*entry{root}
	return g
}

// begin starts the log with an incarnation's first snapshot, which stands in for every index up to its own.
func (g *group) begin(r *backend.Replica) {
	w, s := g.world, &r.Snapshot
	e := &entry{Entry: backend.Entry{Index: s.Index, Term: s.Term, Kind: backend.EntryNoop}, previous: g.head(), committedIn: s.Term}
	e.change, e.members, e.active = e, s.Members, s.Levels.Active
	for _, record := range s.Seats {
		e.seats = append(e.seats, seat{Seat: record, holder: w.booted(record.Host, record.Boot)})
	}
	g.incarnation, g.entries[s.Position], g.hadSoleVoter = r.Incarnation, e, len(s.Members) == 1
	g.committed = append(g.committed, slices.Repeat([]*entry{e}, int(s.Index))...)
	g.checkAcceptedMajority(e)
	w.histories[g.id-1] = append(w.histories[g.id-1], g)
}

// history returns the history that a message or a record belongs to. If no
// replica has stored its incarnation yet, it returns the group that clients use.
func (w *world) history(id backend.GroupID, incarnation backend.Incarnation) *group {
	for _, g := range w.histories[id-1] {
		if g.incarnation == incarnation {
			return g
		}
	}
	return w.group(id)
}

// checkIncarnation allows a stored replica a new history only if the operator asked for one.
func (h *host) checkIncarnation(r *backend.Replica, lastIndex uint64) {
	if r.Group == 0 {
		return
	}
	isNew := h.lastHeld[r.Group] != r.Incarnation
	if h.lastHeld[r.Group] = r.Incarnation; r.Removed != 0 { // A start may open a tombstone's state machine, to delete its files.
		return
	}
	switch g := h.world.history(r.Group, r.Incarnation); {
	case g.incarnation == r.Incarnation:
	case g.survivor == h && r.Incarnation.Replaces(g.incarnation):
		h.world.groups[g.id-1] = g.fork(h, r, lastIndex)
		h.note("group recovered", "%s", describeReplica(r))
	default:
		h.beginAttempt(r)
	}
	if p := h.running; isNew && p != nil && p.shard != nil {
		p.awaitRecord(h.world.history(r.Group, r.Incarnation))
	}
	if g := h.world.history(r.Group, r.Incarnation); g.attemptAt != nil && r.Standing != backend.Stale {
		g.ticketed = append(g.ticketed, h.lineage)
	}
}

// stateAt returns the state after the command at the given index.
func (g *group) stateAt(index uint64) image {
	if index == g.first.Index {
		return g.first
	}
	return g.images[index]
}
