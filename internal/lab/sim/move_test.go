package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// An operator may move a host to a byte copy of its store, and vouch for the copy, if the original never starts again.
// That loses no disk, so it may happen to any number of hosts, and the observer holds the copy to all that the original had synced.
// These are searches of their own, so that the seeds of the sweep draw nothing for them.

func TestMovesToCopiesThatAreVouchedForKeepThePromises(t *testing.T) {
	searchReaching(t, 5000, "unproven copy is vouched for", runWithMoves)
}

// A store that is copied amid a Rejoin may be taken for an original that was left (core-45). That may stop its groups, and do no worse.
func TestMovesAmidRejoinsLoseNoWrite(t *testing.T) {
	searchReaching(t, 5000, "unproven copy is vouched for", runWithHastyMoves)
}

func runWithMoves(w *world) {
	w.stormWithMoves(func(h *host) {
		if !slices.ContainsFunc(w.groups, h.awaitsRejoin) {
			h.moveToCopy()
		}
	})
	w.calm()
	w.finish()
}

func runWithHastyMoves(w *world) {
	w.stormWithMoves((*host).moveToCopy)
	w.endFaults()
	for range 3 {
		w.pass(3 * w.electionTimeout)
		for _, h := range w.hosts {
			h.vouch()
		}
		for _, g := range w.groups {
			w.read(g, g.anyHost())
		}
	}
	w.pass(w.requestTimeout)
	w.checkHistory()
}

// stormWithMoves adds moves to a seed's faults: of one host, or of all, together or in turn.
func (w *world) stormWithMoves(move func(*host)) {
	p := w.drawPlan()
	one := action{"move", 1, func(w *world) { move(w.victim()) }}
	all := action{"move every host", 1, func(w *world) {
		gap := pick(w, 0, w.between(ms, 2*w.electionTimeout))
		for i, id := range w.someHosts(len(w.hosts)) {
			w.inStorm(gap*time.Duration(i), func() { move(w.host(id)) })
		}
	}}
	p.faults = append(p.faults, slices.Repeat([]action{pick(w, one, one, all)}, 1+len(p.faults)/pick(w, 1, 3, 10))...)
	w.populate(p)
	w.storm()
}

// moveToCopy ends the host's process, and has the next one start on a copy, which is vouched for soon or late.
func (h *host) moveToCopy() {
	w := h.world
	if h.original != nil || h.double != nil || h.volume != h.own || !h.honest() || h.displaced() {
		return
	}
	h.crash(pick(w, killed, killed, rebooted))
	h.disk = h.disk.Clone()
	h.disk.SetFault(h.onDiskOp)
	if w.chance(0.7) { // only its files were copied
		w.folders++
		h.folder = w.folders
	}
	if w.chance(0.8) { // to another machine
		h.loseMark()
		h.attachedOn = nil
	}
	h.note("host moves to a copy", "in folder %d", h.folder)
	h.vouchOnceUp(pick(w, 0, w.between(ms, 3*w.electionTimeout)))
}

// awaitsRejoin reports whether a Rejoin of the host's replica is on its way, or is due since it has rebooted, been vouched for or moved.
// A sole voter is given none after a vouching or a move.
func (h *host) awaitsRejoin(g *group) bool {
	r, seat := h.stored[g.id], g.head().seat(h.id)
	due := len(g.head().members) > 1 && (r.Ticket.Vouched || (seat.holder != nil && seat.holder.folder != h.folder))
	return !g.dissolved && (due || r.Standing == backend.Unproven || r.Ticket.Proof != seat.Proof ||
		slices.ContainsFunc(g.rejoins, func(e *entry) bool { return g.mayCommit(e) && subject(&e.Entry) == h.id }))
}

func (h *host) vouchOnceUp(delay time.Duration) {
	w := h.world
	if h.running == nil {
		w.inStorm(5*ms, func() { h.vouchOnceUp(delay) })
		return
	}
	w.inStorm(delay, func() {
		if slices.ContainsFunc(w.groups, func(g *group) bool { return h.standing(g) == backend.Unproven }) {
			w.reach("unproven copy is vouched for")
		}
		h.vouch()
	})
}
