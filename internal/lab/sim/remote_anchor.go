package sim

import (
	"context"
	"errors"
	"time"

	"github.com/afloat-raft/afloat/anchor"
	"github.com/afloat-raft/afloat/anchor/anchortest"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store"
)

// sharedAnchor is the anchor of all hosts, in a run with Options.Anchor.
type sharedAnchor struct {
	anchortest.Memory
	downUntil, slowUntil time.Duration
	// isRestored says that this run restores the anchor. It then puts no disk back, since both together are outside the fault model.
	isRestored bool
	// hasForgotten says that the anchor has been emptied or restored.
	hasForgotten bool
}

var anchorFaults = []action{
	{"planned reboot", 4, func(w *world) { w.victim().rebootInGoodOrder() }},
	{"all are rescheduled", 2, func(w *world) {
		for _, h := range w.hosts {
			h.rebootInGoodOrder()
		}
	}},
	{"anchor is down", 1, func(w *world) { w.anchor.downUntil = w.now + w.outage() }},
	{"anchor is slow", 1, func(w *world) { w.anchor.slowUntil = w.now + w.outage() }},
	{"anchor forgets", 1, (*world).restoreAnchor},
}

// withAnchorFaults adds to a plan after all else is drawn, so that a seed has the same cluster with an anchor as without.
func (w *world) withAnchorFaults(p plan) plan {
	if w.Anchor {
		p.faults, w.anchor.isRestored = append(p.faults, w.drawActions(anchorFaults)...), w.chance(0.3)
	}
	return p
}

// restoreAnchor empties the anchor soon, or restores it to what it holds now.
func (w *world) restoreAnchor() {
	var backup map[string]string
	if w.anchor.isRestored {
		backup = w.anchor.Backup()
	}
	w.inStorm(w.between(20*ms, 4*time.Second), func() {
		w.tracef("the anchor goes back to %d earlier values", len(backup))
		if w.anchor.Restore(backup); backup != nil {
			w.reach("anchor is restored")
		}
		w.anchor.hasForgotten = true
	})
}

func (h *host) rebootInGoodOrder() {
	p := h.running
	if p == nil {
		return
	}
	p.exiting = true
	p.drain(h.world.now+h.world.electionTimeout, func() {
		hadError := p.hadError || p.stepsToError > 0 || p.stepsToCrash > 0 || p.full
		p.stop()
		h.note("planned reboot", "")
		h.end(rebooted)
		if !hadError && p.store.Status().AnchorError == "" {
			h.stoppedOn = h.volume
		}
	})
}

// anchorMayDemote reports whether the anchor may name another run than this store's last, and so rightly overrule its mark.
func (h *host) anchorMayDemote() bool {
	return h.world.anchor.hasForgotten || h.world.host(h.id).sharedItsAnchor
}

// checkAnchorProves is for a start. A stop in good order that the anchor was told of costs no replica its standing.
func (h *host) checkAnchorProves(found replicas) {
	w, stoppedOn := h.world, h.stoppedOn
	if h.stoppedOn = nil; stoppedOn != h.volume || h.replaced || h.flipped || h.anchorMayDemote() {
		return
	}
	for _, g := range w.groups {
		if had := h.stored[g.id].Standing; found[g.id].Standing < had {
			w.fail("host %d stopped in good order as %v in group %d, and is now %v", h.id, had, g.id, found[g.id].Standing)
		} else if had == backend.Proven && !w.trustDisk {
			w.reach("anchor proves a disk after a reboot")
		}
	}
}

// unanchor is the operator's answer to an anchor that has lost the store's value.
func (h *host) unanchor() {
	o := h.toolOptions(h.release)
	o.Anchor, h.attachedOn = nil, nil
	switch err := store.Unanchor(o); {
	case !h.world.anchor.hasForgotten:
		h.world.fail("host %d finds no value in an anchor that has lost none", h.id)
	case err == nil:
		h.note("store leaves a lost anchor", "")
	case !h.dying && !h.hadError && !h.full && !h.flipped:
		h.world.fail("host %d cannot leave its anchor: %v", h.id, err)
	case h.flipped && !h.dying && !h.hadError:
		h.wipe()
	}
}

// anchorLink is one host's way to the anchor.
type anchorLink struct{ *host }

var errNoAnswer = errors.New("the anchor does not answer")

func (h *host) anchorLink() anchor.Anchor {
	if !h.world.Anchor {
		return nil
	}
	return anchorLink{h}
}

func (l anchorLink) isCut() bool {
	return l.dying || l.world.stormy && l.world.now < l.world.anchor.downUntil
}

func (l anchorLink) Load(ctx context.Context, name string) (string, error) {
	if l.isCut() {
		return "", errNoAnswer
	}
	return l.world.anchor.Load(ctx, name)
}

// CompareAndSwap fails while the anchor is slow, and takes effect all the same: at once, or perhaps after its process has died.
func (l anchorLink) CompareAndSwap(ctx context.Context, name, old, next string) (bool, error) {
	w := l.world
	switch {
	case l.isCut():
	case !w.stormy || w.now >= w.anchor.slowUntil:
		return w.anchor.CompareAndSwap(ctx, name, old, next)
	case w.chance(0.5):
		_, _ = w.anchor.CompareAndSwap(ctx, name, old, next)
	default:
		w.after(w.between(ms, 3*time.Second), func() {
			if swapped, _ := w.anchor.CompareAndSwap(ctx, name, old, next); swapped {
				w.reach("swap arrives late")
			}
		})
	}
	return false, errNoAnswer
}
