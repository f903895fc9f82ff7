package sim

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/status"
)

// crashIntoOldRelease starts the old release on a store that has switched, after a crash.
func (w *world) crashIntoOldRelease() {
	if p := w.victim().running; p != nil && p.store.Status().Authority == newBackend {
		p.host.release = w.oldest()
		if w.chance(0.3) {
			if w.chance(0.5) { // this detaches the mirror, so the crash may come as it is attached again
				p.command("verify", p.store.Verify)
			}
			p.stepsToCrash = 1 + w.random.IntN(30)
		} else if how := pick(w, killed, rebooted); p.host.mayLose(false) && w.chance(0.7) {
			p.crash(rebooted) // only that can make the mirror stale
		} else {
			p.crash(how)
		}
	}
}

// noteWayBack records, as the process ends, whether its status showed the rollback mirror (the way back) as attached.
func (p *process) noteWayBack() {
	if p.ending {
		return
	}
	p.ending, p.attachedOn = true, nil
	if st := p.store.Status(); st.MirrorAttached && st.Mirror == oldBackend {
		p.attachedOn = p.volume
	}
}

// hasWayBack reports whether the old release must be able to roll the store back without losing anything.
func (h *host) hasWayBack() bool { return h.attachedOn == h.volume && !h.replaced && !h.flipped }

// checkStillAttached demands that a start attaches a rollback mirror that was attached at the kill. Otherwise the host
// would take writes that the mirror lacks, and a second kill would make the rollback impossible.
func (h *host) checkStillAttached(st *store.Store) {
	if !h.hasWayBack() || h.hadError || h.full {
		return
	}
	switch status := st.Status(); {
	case status.Mirror != oldBackend || status.Stage == store.Paused:
	case status.MirrorAttached:
		h.world.reach("start finds its way back attached")
	default:
		h.world.fail("host %d was killed with its mirror attached, and starts with it detached: %+v", h.id, status)
	}
}

// checkStandingsKept demands that a kill with the rollback mirror attached has lowered no replica's standing, whichever
// backend the host starts on.
func (h *host) checkStandingsKept(found, withDoubtful replicas) {
	for _, g := range h.world.groups {
		if had := min(h.stored[g.id].Standing, withDoubtful[g.id].Standing); h.hasWayBack() && found[g.id].Standing < had {
			h.world.fail("host %d was killed with its mirror attached, and was %v in group %d, and is now %v", h.id, had, g.id, found[g.id].Standing)
		}
	}
}

// goBackOrForward rolls a switched store back offline, or else starts the new release again.
func (h *host) goBackOrForward() {
	w := h.world
	// A stale rollback is seldom allowed, so most chances of one are taken.
	seizes := !h.hasWayBack() && h.mayLose(false) && w.chance(0.8)
	if !seizes && w.chance(0.3) {
		h.release = w.newest()
		return
	}
	// The old release cannot read the authority, and on a full disk the new release cannot copy it. With AllowStale,
	// either may then roll back to an incomplete mirror, which counts as a lost disk.
	tool := pick(w, w.newest(), w.oldest())
	if seizes {
		tool = w.oldest()
		_ = store.ForgetWitness(h.disk, "/data") // as if it could not be written; with it the mirror would seldom be stale
	}
	o, flagRate := h.toolOptions(tool), 0.9
	if h.hasWayBack() {
		flagRate = 0.1
	}
	o.AllowStale = (tool == w.oldest() || h.full) && w.chance(flagRate) && h.mayLose(false)
	h.rollBack(tool, o)
}

func (h *host) rollBack(tool *release, o store.Options) {
	w := h.world
	if o.AllowStale {
		restorable := h.restorable()
		if h.former, h.undone = nil, false; !h.replaced && !h.flipped {
			h.takenUp, h.former = true, &holdings{restorable, h.withDoubtful(), nil}
		}
		h.keptUnseen = h.keptUnseen || h.replaced && !h.takenUp
		h.lost, h.replaced = true, true
	}
	h.synced = 0 // a mirror is complete if it has all that was acknowledged, so it may lack a batch in doubt
	switch err := store.Rollback(o, oldBackend); {
	case err == nil:
		h.note("offline rollback", "by release %q", tool.Name)
		if h.hasWayBack() && tool == w.oldest() {
			w.reach("old release takes up an attached mirror without the flag")
		}
		if o.AllowStale && w.chance(0.8) {
			w.inStorm(w.between(ms, w.longestOutage), h.undoTakeUp)
		}
	case h.hasWayBack() && !h.dying && !h.hadError && !errors.Is(err, store.ErrFloor):
		w.fail("host %d was killed with its mirror attached, and release %q cannot go back: %v", h.id, tool.Name, err)
	case errors.Is(err, store.ErrNoAnchor) && h.original != nil:
		w.reach("rollback of a copy is refused for want of its anchor")
		h.giveUpAnchor(err)
	case errors.Is(err, store.ErrStale) && !o.AllowStale && (tool == w.oldest() || h.full):
		w.reach("stale take-up is refused without the flag")
		h.release = w.newest()
	case tool == w.oldest() && (errors.Is(err, store.ErrUnknownBackend) || errors.Is(err, store.ErrFloor)): // there is no way back
		h.release = w.newest()
	case h.full && errors.Is(err, store.ErrNoSpace): // the mirror was dropped, and a new copy does not fit
	case !h.dying && !h.hadError && !h.flipped:
		w.fail("host %d cannot roll back: %v", h.id, err)
	default:
		h.release = w.newest()
	}
}

// restorable returns the replicas that an undo may bring back after one more stale rollback. An earlier authority is
// kept as long as a replica has not caught up. So a replica that is still stale may become what that authority has, as
// it may after a single rollback.
func (h *host) restorable() replicas {
	rs := maps.Clone(h.stored)
	if h.former == nil {
		return rs
	}
	for id, r := range rs {
		if earlier, ok := h.former.stored[id]; ok && r.Standing == backend.Stale && earlier.Standing != backend.Stale {
			rs[id] = earlier
		}
	}
	return rs
}

// toolOptions are for an offline tool, which has a clock of its own.
func (h *host) toolOptions(tool *release) store.Options {
	w := h.world
	o, clock := h.storeOptions(tool), w.now
	o.Now = func() time.Duration {
		if clock += ms; clock > w.now+time.Hour {
			w.fail("host %d: the offline rollback does not end", h.id)
		}
		return clock
	}
	return o
}

// undoTakeUp undoes a stale rollback (take-up), whether or not the host has run on the stale backend meanwhile.
func (h *host) undoTakeUp() {
	w := h.world
	if h.volume != h.own || h.former == nil || h.flipped || h.full || h.double != nil {
		return
	}
	h.crash(killed)
	h.release, h.synced = w.newest(), 0
	ran := !h.takenUp
	h.takenUp, h.undone, h.replaced, h.stateLost = false, true, true, true
	switch err := store.Rollback(h.toolOptions(w.newest()), newBackend); {
	case h.dying:
		h.crashInCall()
	case err == nil || h.isOfAnOlderStaleKept(err):
		h.note("take-up is undone", "")
		h.undoneAtOnce = !ran
	case !h.hadError:
		w.fail("host %d cannot undo its take-up: %v", h.id, err)
	}
}

// isOfAnOlderStaleKept reports whether err is a rightful refusal by an undo. Such an undo has undone the last stale
// rollback, and has then refused to trust a backend that an earlier rollback had kept, or that was kept of an old copy.
func (h *host) isOfAnOlderStaleKept(err error) bool {
	if !strings.Contains(err.Error(), "may have made promises since") {
		return false
	}
	report, _ := store.Inspect(h.toolOptions(h.world.newest())) // failing that, it lists nothing
	older := report.Kept
	if h.keptAnew && !h.shownOld {
		older = older[:max(len(older)-1, 0)]
	}
	return slices.ContainsFunc(older, func(k status.Kept) bool { return k.Stale && strings.Contains(err.Error(), k.Dir) })
}

// isUndone reports whether an undo has left valid replicas. Each replica that is not stale must be either the one that
// ran last, or the former authority's, if the one that ran last has promised nothing.
func (h *host) isUndone(found, withDoubtful replicas) bool {
	for _, g := range h.world.groups {
		r, last := found[g.id], h.stored[g.id]
		is := func(rs replicas) bool { return replicas{g.id: r}.recovers(replicas{g.id: rs[g.id]}) }
		switch wasFormer := is(h.former.stored) || is(h.former.withDoubtful); {
		case h.undoneAtOnce && min(last.Standing, withDoubtful[g.id].Standing) != backend.Stale && (!wasFormer || r.Standing == backend.Stale):
			return false // nothing has run in between, so all that counted must count again
		case is(h.stored) || is(withDoubtful):
		case last.Standing != backend.Stale && !(replicas{g.id: last}).recovers(replicas{g.id: h.former.stored[g.id]}):
			return false // it has caught up since, and forgotten that
		case r.Standing == backend.Stale:
		case wasFormer:
			h.world.reach("replica that was stale counts again after an undo")
		case h.keptUnseen && r.Standing == backend.Unproven: // as a start on the restored disk would have found it
		default:
			return false
		}
	}
	return true
}
