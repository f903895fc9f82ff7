package sim

import (
	"cmp"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// A seat is the record in a group's log of which store is a member's, and a ticket is a replica's copy of that record.
// The engine can only match tickets with seats, since it cannot see which disk a message comes from. The observer can.
// It works out the seats from the entries by itself, and checks each against the store that was really given it.

// seat is a member's seat, together with the process whose boot id the seat names.
type seat struct {
	backend.Seat
	holder *process
	// former is the host's last accepted seat, while the present one is not accepted. Snapshots keep it.
	former backend.Seat
}

// seat returns the zero seat if the host has none.
func (e *entry) seat(host backend.HostID) seat {
	if i := slices.IndexFunc(e.seats, func(s seat) bool { return s.Host == host }); i >= 0 {
		return e.seats[i]
	}
	return seat{}
}

func (s seat) isHeldBy(l *lineage) bool { return s.holder != nil && s.holder.lineage == l }

// booted returns the process that a host's boot id belongs to. The boot ids of a process's replicas count up from the
// one that the process was given.
func (w *world) booted(id backend.HostID, boot uint64) *process {
	var nearest *process
	for _, p := range w.host(id).processes {
		if boot-p.boot < 1<<32 && (nearest == nil || p.boot > nearest.boot) {
			nearest = p
		}
	}
	if nearest == nil {
		w.fail("no process of host %d has had the boot %x", id, boot)
	}
	return nearest
}

// subject returns the host that a Rejoin or an Accept is about.
func subject(e *backend.Entry) backend.HostID {
	data := field.NewReader(e.Data)
	return backend.HostID(data.Uint())
}

func takesAcceptanceBack(e *backend.Entry) bool {
	return len(e.Data) > len(field.AppendUint(nil, subject(e)))
}

// reseat works out the seats after an entry, and checks what it changes.
func (g *group) reseat(e *entry) {
	w, at := g.world, backend.Position{Index: e.Index, Term: e.Term}
	switch e.Kind {
	case backend.EntryMembers:
		e.seats = slices.DeleteFunc(slices.Clone(e.seats), func(s seat) bool { return !isMember(e.members, s.Host) })
	case backend.EntryRejoin:
		data := field.NewReader(e.Data)
		next := seat{Seat: backend.Seat{Host: backend.HostID(data.Uint()), Boot: data.Uint(), Began: at, Proof: at}}
		next.holder = w.booted(next.Host, next.Boot)
		last := e.seat(next.Host)
		if next.former = last.former; data.Bool() {
			if next.Began, next.Accepted = last.Began, last.Accepted; !last.isHeldBy(next.holder.lineage) {
				w.charge("group %d: entry %d lets another store keep the seat of host %d", g.id, e.Index, next.Host)
			}
		} else if last.Accepted {
			next.former = last.Seat
		}
		e.put(next)
		g.rejoins = append(slices.DeleteFunc(g.rejoins, func(e *entry) bool { return !g.mayCommit(e) }), e)
	case backend.EntryAccept:
		next := e.seat(subject(&e.Entry))
		if takesAcceptanceBack(&e.Entry) {
			next.former, next.Accepted = next.Seat, false
			e.put(next)
			break
		}
		next.former = backend.Seat{}
		if next.Accepted = true; next.holder == nil || !g.isAccepted(next.holder.lineage) {
			w.charge("group %d: entry %d accepts a store of host %d that the operator has not", g.id, e.Index, next.Host)
		}
		e.put(next)
	default:
		return
	}
	g.checkAcceptedMajority(e)
}

func (e *entry) put(next seat) {
	e.seats = append(slices.DeleteFunc(slices.Clone(e.seats), func(s seat) bool { return s.Host == next.Host }), next)
}

// isAccepted reports whether the operator has accepted a store, or has chosen it to recover this history from.
func (g *group) isAccepted(l *lineage) bool { return l.accepted || l == g.recoveredFrom }

func (g *group) checkAcceptedMajority(e *entry) {
	var accepted []backend.HostID
	for _, s := range e.seats {
		if s.Accepted && s.holder != nil && g.isAccepted(s.holder.lineage) {
			accepted = append(accepted, s.Host)
		}
	}
	if !majority(e.members, accepted) {
		g.world.charge("group %d: after entry %d, only hosts %v have seats on accepted stores", g.id, e.Index, accepted)
	}
}

// hasSeats reports whether a snapshot's seats are those of the log that ends in the entry.
func (e *entry) hasSeats(seats []backend.Seat) bool {
	total := 0
	for _, s := range e.seats {
		want := []backend.Seat{s.Seat}
		if s.former != (backend.Seat{}) {
			want = append(want, s.former)
		}
		if total += len(want); !slices.Equal(want, slices.DeleteFunc(slices.Clone(seats), func(o backend.Seat) bool { return o.Host != s.Host })) {
			return false
		}
	}
	return total == len(seats)
}

// heldTicket is a ticket that a replica has had on its disk. The replica goes on sending it until it learns that the
// next ticket is synced.
type heldTicket struct {
	group       backend.GroupID
	incarnation backend.Incarnation
	backend.Ticket
}

// checkTicket checks a stored change of a replica's standing or ticket. The standing may rise only by a committed entry
// that names this very process, or because the operator has vouched for it.
func (h *host) checkTicket(g *group, before, after *backend.Replica) {
	w, p, ticket := h.world, h.running, after.Ticket
	if after.Standing == backend.Stale || (after.Standing <= before.Standing && ticket == before.Ticket) {
		return
	}
	if before.Standing != backend.Stale {
		p.givenUp = append(p.givenUp, heldTicket{g.id, before.Incarnation, before.Ticket})
	}
	record := g.entries[ticket.Proof]
	if record != nil && record.mayBeLastCommit && record.Index > g.commit() && g.leaders[record.Term] == p {
		g.advance(ticket.Proof, nil)
	}
	isOwn := record != nil && record.seat(h.id).Proof == ticket.Proof ||
		record == nil && slices.Contains(g.quoted, backend.Seat{Host: h.id, Began: ticket.Began, Proof: ticket.Proof})
	switch {
	case p.vouched && before.Standing != backend.Stale && ticket.Began == before.Ticket.Began && isOwn:
	case after.Standing == backend.Unproven && before.Standing == backend.Unproven && ticket.Began == before.Ticket.Began && isOwn &&
		record != nil && record.seat(h.id).isHeldBy(p.lineage) && record.seat(h.id).holder.folder != p.folder && p.lineage.accepted:
		w.reach("copy inherits the record that it was made with") // and counts for no more than before
	case after.Standing == backend.Unproven && before.Standing != backend.Stale && ticket.Began == before.Ticket.Began && ticket.Proof == backend.Position{Index: before.Ticket.Proof.Index} &&
		w.group(g.id).incarnation.Replaces(after.Incarnation) && !ticket.Vouched:
		w.reach("replica that meets a recovery gives up its proof")
	case record == nil || record.committedIn == 0 || record.seat(h.id).holder != p || record.seat(h.id).Began != ticket.Began:
		w.fail("host %d is proven in group %d, with no Rejoin committed since it started", h.id, g.id)
	case before.Standing != backend.Stale && ticket.Began != before.Ticket.Began && after.Incarnation == before.Incarnation:
		w.reach("store that was replaced gets a new seat")
	}
	if after.Standing > before.Standing {
		w.reach(before.Standing.String() + " replica becomes proven")
		w.ambush(h)
	}
}

// mayCommit reports whether an entry is not committed, and still could be.
func (g *group) mayCommit(e *entry) bool { return e.Index > g.commit() && e.Term >= g.head().Term }

// keepsSeat reports whether the host's replica still holds its seat in every log that could yet be committed: its
// ticket must match the seat, and a copy of its store must not have been proven since.
func (g *group) keepsSeat(h *host) bool {
	r := h.stored[g.id]
	loses := func(e *entry) bool {
		s := e.seat(h.id)
		left := r.Standing == backend.Unproven && s.holder != nil && s.holder.folder != h.folder &&
			cmp.Or(cmp.Compare(s.Proof.Term, r.Ticket.Proof.Term), cmp.Compare(s.Proof.Index, r.Ticket.Proof.Index)) > 0
		return s.Began != r.Ticket.Began || left
	}
	return r.Incarnation == g.incarnation && !loses(g.head()) &&
		!slices.ContainsFunc(g.rejoins, func(e *entry) bool { return g.mayCommit(e) && subject(&e.Entry) == h.id && loses(e) })
}

// hasTakenBack reports whether the group is done with any other store that ran under the host's id. That is false while
// the leader has last heard from the other store, since the leader may still give it the seat.
func (g *group) hasTakenBack(h *host) bool {
	leader := g.leader()
	if leader == nil {
		return false
	}
	st, _ := leader.shard.Status(g.id)
	i := slices.IndexFunc(st.Members, func(m status.Member) bool { return m.Host == h.id })
	pending := slices.ContainsFunc(g.rejoins, func(e *entry) bool { return g.mayCommit(e) && subject(&e.Entry) == h.id })
	return i < 0 || (st.Members[i].Standing == status.Proven && !pending && h.stored[g.id].Ticket.Proof == g.head().seat(h.id).Proof)
}

// accept has the operator accept the host's store, but only if the host really runs on its own volume.
func (h *host) accept() {
	if p := h.running; p != nil && h.volume == h.own && h.original == nil && !p.store.Accepted() {
		p.lineage.accepted = true
		p.command("accept its store", p.store.AcceptOld)
	}
}

func (w *world) acceptAll() {
	for _, h := range w.hosts {
		h.accept()
	}
}

// acceptAwaited accepts the stores that a host's status names, and no others.
func (p *process) acceptAwaited() {
	var counts replica.Counts
	p.shard.Count(&counts)
	for _, id := range counts.AwaitsAcceptance {
		p.world.reach("replica waits for another store to be accepted")
		p.world.host(id).accept()
	}
	if len(p.inquiry.Unanswered()) < 2 || !slices.ContainsFunc(p.shard.Statuses(), func(st replica.Status) bool { return strings.Contains(st.Withholds, "accept those") }) {
		return
	}
	for _, id := range p.inquiry.Unanswered() {
		if q := p.world.host(id).running; q != nil && q.store.ClusterID() != 0 {
			q.host.accept()
		}
	}
}
