package sim

import (
	"cmp"
	"slices"
	"time"
)

// action is a fault, or something that an operator does.
type action struct {
	name   string
	weight int
	do     func(*world)
}

var faults = []action{
	{"cut", 2, (*world).cutOneWay},
	{"isolate", 2, func(w *world) { w.isolate(w.victim()) }},
	{"partition", 2, (*world).partition},
	{"pause", 2, func(w *world) { w.pause(w.victim()) }},
	{"false hint", 1, (*world).falseHint},
	{"reset", 1, (*world).resetConnections},
	{"strangers", 1, (*world).sendStrangers},
	{"kill", 2, func(w *world) { w.victim().crash(killed) }},
	{"power loss", 2, func(w *world) { w.victim().crash(pick(w, rebooted, rebooted, keptMarks)) }},
	{"crash in I/O", 3, func(w *world) { w.victim().stepsToCrash = 1 + w.random.IntN(pick(w, 4, 30)) }},
	{"blackout", 1, (*world).blackout},
	{"EIO", 2, func(w *world) { w.victim().stepsToError = 1 + w.random.IntN(pick(w, 4, 30)) }},
	{"full disk", 1, (*world).fillDisk},
	{"stalled disk", 2, func(w *world) { w.stall(w.victim()) }},
	{"failing state machine", 1, (*world).failMachine},
	{"garbling mirror", 1, (*world).garbleMirror},
	{"flip", 1, (*world).flipBit},
	{"wipe", 2, (*world).wipeHost},
	{"wipe the founders", 1, (*world).wipeFounders},
	{"spoiled files", 3, (*world).spoilFiles},
	{"restore", 4, (*world).restoreHost},
}

// absences are the faults that make a host run on a store other than its own.
var absences = []action{
	{"missing volume", 2, (*world).breakMount},
	{"every volume missing", 1, (*world).breakEveryMount},
	{"second machine", 2, func(w *world) { w.victim().runElsewhere(w.chance(1.0 / 3)) }},
	{"byte copy after a vouching", 1, (*world).vouchAndCopy},
}

var chores = []action{
	{"vouch", 1, func(w *world) { w.victim().vouch() }},
	{"accept", 1, func(w *world) { w.victim().accept() }},
	{"drain", 1, (*world).drainForAWhile},
	{"transfer", 2, (*world).transferAny},
	{"snapshot", 2, (*world).snapshotAny},
	{"change members", 4, (*world).changeAny},
	{"found or dissolve", 1, (*world).foundOrDissolve},
	{"change release", 3, (*world).changeRelease},
	{"crash into the old release", 2, (*world).crashIntoOldRelease},
	{"migrate", 3, (*world).migrateAny},
	{"raise level", 2, (*world).raiseAny},
}

// storm runs the clients, the operator and the faults together.
func (w *world) storm() {
	if !w.foundsInStorm {
		w.awaitWithHelp(w.amiss)
	}
	w.stormy = true
	w.repeatInStorm(w.faultGap, func() { pick(w, w.faults...).do(w) })
	w.repeatInStorm(w.choreGap, func() { pick(w, w.chores...).do(w) })
	w.repeatInStorm(w.requestGap, w.request)
	if w.founderCount != 0 {
		w.repeatInStorm(w.electionTimeout/4, w.growAny)
	}
	w.pass(w.stormTime)
	if w.casualty {
		w.awaitCasualty()
	}
	w.stormy = false
}

// awaitCasualty ends the storm with the death of a host, at a delicate moment if one comes soon.
func (w *world) awaitCasualty() {
	w.delicate = nil
	for end := w.now + w.electionTimeout; w.delicate == nil && w.now < end; {
		w.pass(w.latency)
	}
	w.pass(w.between(ms/10, 4*(w.latency+w.syncTime)))
	if h := cmp.Or(w.delicate, w.victim()); h.mayLose(false) {
		h.retired = true
		h.crash(pick(w, killed, keptMarks))
	}
}

// inStorm has something happen later, unless the storm is over by then.
func (w *world) inStorm(delay time.Duration, do func()) {
	w.after(delay, func() {
		if w.stormy {
			do()
		}
	})
}

// repeatInStorm calls do again and again until the storm ends, about once in each gap, but at times in bursts.
func (w *world) repeatInStorm(gap time.Duration, do func()) {
	w.inStorm(w.around(pick(w, gap/20, gap, 2*gap)), func() {
		do()
		w.repeatInStorm(gap, do)
	})
}

// ambush may inject a fault into a host that is at a delicate moment: it has just been elected, voted or pinned a
// level, or is about to switch backends. Faults at random times would seldom hit those moments.
func (w *world) ambush(h *host) {
	if w.delicate = h; !w.stormy || !w.chance(w.ambushRate) {
		return
	}
	w.inStorm(pick(w, 0, w.between(ms/10, 20*ms)), func() {
		w.reach("ambush")
		switch w.random.IntN(7) {
		case 0:
			h.crash(pick(w, killed, rebooted, keptMarks))
		case 1:
			h.stepsToCrash = 1 + w.random.IntN(8)
		case 2:
			w.isolate(h)
		case 3:
			w.pause(h)
		case 4:
			w.stall(h)
		default:
			w.target = h
			pick(w, pick(w, w.faults, w.chores)...).do(w)
			w.target = nil
		}
	})
}

// victim returns a host to harm, with leaders preferred.
func (w *world) victim() *host {
	if w.target != nil {
		return w.target
	}
	if p := pick(w, w.groups...).leader(); p != nil && w.chance(0.4) {
		return p.host
	}
	return pick(w, w.hosts...).anyMachine()
}

func (w *world) outage() time.Duration { return w.between(w.longestOutage/16, w.longestOutage) }

func (w *world) cutOneWay() {
	h, d, outward := w.victim(), w.outage(), w.chance(0.5)
	for _, id := range w.someHosts(1 + w.random.IntN(len(w.hosts))) {
		from, to := h, w.host(id).anyMachine()
		if !outward {
			from, to = to, from
		}
		from.note("one-way cut", "to host %d for %v", to.id, d)
		w.cut(from, to, d)
	}
}

func (w *world) isolate(h *host) { w.separate([]*host{h}) }

func (w *world) partition() {
	w.separate(slices.DeleteFunc(w.machines(), func(*host) bool { return w.chance(0.5) }))
}

func (w *world) separate(side []*host) {
	d := w.outage()
	for _, inside := range side {
		inside.note("partition", "for %v", d)
		for _, outside := range w.machines() {
			if !slices.Contains(side, outside) {
				w.cut(inside, outside, d)
				w.cut(outside, inside, d)
			}
		}
	}
}

func (w *world) pause(h *host) {
	h.pausedUntil = max(h.pausedUntil, w.now+w.outage())
	h.note("pause", "until %.3f", h.pausedUntil.Seconds())
}

func (w *world) stall(h *host) {
	h.stalledUntil = max(h.stalledUntil, w.now+w.outage())
	h.note("stalled disk", "until %.3f", h.stalledUntil.Seconds())
}

func (w *world) falseHint() {
	slandered := w.victim()
	slandered.note("false hint", "")
	for _, h := range w.hosts {
		if h.id != slandered.id && h.running != nil && w.chance(0.7) {
			w.hintDown(h.running, slandered.id)
		}
	}
}

func (w *world) blackout() {
	w.reach("blackout")
	for _, h := range w.machines() {
		h.crash(rebooted)
	}
}

func (w *world) fillDisk() {
	victims := []*host{w.victim()}
	if w.chance(0.3) {
		victims = w.hosts
	}
	for _, h := range victims {
		h.note("full disk", "")
		h.full = true
		h.disk.SetCapacity(h.disk.Used() + pick(w, w.random.Int64N(300), w.random.Int64N(reserveBytes)))
		w.after(w.outage(), h.volume.makeRoom)
	}
}

func (v *volume) makeRoom() {
	v.full = false
	v.disk.SetCapacity(diskBytes)
}
