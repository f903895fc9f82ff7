package main

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// walk is one random schedule. It is a series of periods (spells), in each of which only some stores reach each other.
type walk struct {
	*model
	s     state
	rng   *rand.Rand
	trace []action
	at    [maxHosts]uint8 // the store on which each host runs

	// Each schedule draws its own rates, in percent.
	empties, reboots, copies, accepts, changes, away, swap, lossy, late int
}

// walks runs the schedules with the seeds from 1 to n.
func (m *model) walks(n int64) *result {
	var r result
	var all sync.WaitGroup
	var next atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		all.Go(func() {
			w := new(walk)
			for seed := next.Add(1); seed <= n; seed = next.Add(1) {
				*w = walk{model: m, s: m.start(), rng: rand.New(rand.NewPCG(uint64(seed), 1)), trace: w.trace[:0], at: firstStores}
				w.run()
				if v := m.check(&w.s); v != holds {
					r.fail(v, w.trace)
				}
			}
		})
	}
	all.Wait()
	return &r
}

var firstStores = [maxHosts]uint8{0, 1, 2, 3, 4}

func (w *walk) pick(n uint8) uint8      { return uint8(w.rng.UintN(uint(n))) }
func (w *walk) chance(percent int) bool { return w.rng.IntN(100) < percent }
func (w *walk) oneOf(values ...int) int { return values[w.rng.IntN(len(values))] }

func (w *walk) do(a action) bool {
	ok := w.s.broken == holds && w.try(&w.s, a)
	if ok {
		w.trace = append(w.trace, a)
	}
	return ok
}

func (w *walk) run() {
	w.empties, w.reboots, w.copies = w.oneOf(0, 20, 50, 80), w.oneOf(0, 0, 10, 40), w.oneOf(0, 20, 60)
	w.accepts, w.changes = w.oneOf(0, 20, 80), w.oneOf(2, 10, 30)
	w.away, w.swap, w.lossy, w.late = w.oneOf(5, 20, 35), w.oneOf(10, 30, 60), w.oneOf(0, 5, 25), w.oneOf(0, 5, 20)
	for spell := w.oneOf(4, 8, 16, 30); spell > 0 && w.s.broken == holds; spell-- {
		w.replaceDisks()
		w.disturb()
		w.dropTakenBack()
		on := w.reachable()
		if c, ok := w.leader(on); ok {
			for range w.oneOf(3, 8, 16, 40) * int(w.hosts) {
				w.exchange(c, on[w.rng.IntN(len(on))])
			}
			for x := uint8(1); x <= w.s.nEntries && w.s.used.cuts < w.most.cuts; x++ {
				if w.chance(70) {
					w.do(action{kind: doTakeBack, c: c, x: x})
				}
			}
		}
	}
}

// dropTakenBack lets some stores hear, however late, what former leaders have taken back.
func (w *walk) dropTakenBack() {
	for c := range w.s.nCampaigns {
		for i := range w.s.nStores {
			if w.s.campaigns[c].tookBack != 0 && w.chance(40) {
				w.do(action{kind: doDrop, i: i, c: c})
			}
		}
	}
}

func (w *walk) replaceDisks() {
	for range 1 + w.pick(2) {
		h := w.pick(w.hosts)
		a := action{kind: doEmpty, x: h}
		if w.chance(30) {
			a = action{kind: doLower, i: w.at[h], x: w.pick(2)}
		}
		if w.chance(w.empties) && w.do(a) {
			w.at[h] = w.s.nStores - 1
		}
		if w.chance(w.copies) {
			a := action{kind: doCopy, i: w.at[w.pick(w.hosts)], x: w.pick(3) / 2}
			if w.folders && w.chance(60) {
				a.x = toVolume
			}
			w.do(a)
		}
		if w.chance(w.accepts) {
			w.do(action{kind: doAccept, i: w.at[w.pick(w.hosts)]})
		}
	}
}

func (w *walk) disturb() {
	blackout := w.chance(w.reboots / 2)
	for i := range w.s.nStores {
		if w.chance(40) && w.do(action{kind: doWake, i: i}) {
			w.at[w.s.stores[i].host] = i
		}
		if blackout || w.chance(w.reboots/3) {
			w.do(action{kind: doReboot, i: i})
		}
		for _, odds := range [...][2]uint8{{doRelease, 80}, {doRetire, 20}, {doCrash, 3}, {doDelete, 30}} {
			if w.chance(int(odds[1])) {
				w.do(action{kind: odds[0], i: i})
			}
		}
		if w.chance(4) { // it goes by the log of some store, or by any that ever existed
			newest := w.s.stores[w.pick(w.s.nStores)].last
			if w.chance(25) {
				newest = w.pick(w.s.nEntries + 1)
			}
			_ = w.do(action{kind: doVouch, i: i, x: newest}) || w.do(action{kind: doVouch, i: i, x: w.s.stores[i].last})
		}
	}
}

// reachable moves some hosts to another of their stores, and returns the stores that take part in a spell.
func (w *walk) reachable() (on []uint8) {
	s := &w.s
	for i := range s.nStores {
		if t := &s.stores[i]; t.runs() && (s.stores[w.at[t.host]].gone || w.chance(w.swap/2)) {
			w.at[t.host] = i
		}
	}
	for i := range s.nStores {
		if (w.at[s.stores[i].host] == i && !w.chance(w.away)) || w.chance(3) {
			on = append(on, i)
		}
	}
	return on
}

// leader returns a leader among the stores, or a new campaign, which has mostly passed a pre-vote.
func (w *walk) leader(on []uint8) (c uint8, ok bool) {
	s, term := &w.s, uint8(0)
	for k := range s.nCampaigns {
		if o := &s.campaigns[k]; o.running && o.won && slices.Contains(on, o.store) && w.chance(85) {
			c, ok = k, true
		}
	}
	if ok {
		return c, true
	}
	for _, i := range on {
		term = max(term, s.stores[i].term)
	}
	for _, k := range w.rng.Perm(len(on)) {
		t := *s
		if _, won := w.elect(&t, on[k], on); (won || w.chance(4)) && w.do(action{kind: doStand, i: on[k], x: term + 1 + w.pick(4)/3}) {
			return s.nCampaigns - 1, true
		}
	}
	return 0, false
}

// exchange takes one step between campaign c and store i.
func (w *walk) exchange(c, i uint8) {
	s := &w.s
	if w.chance(w.late) {
		c = w.pick(s.nCampaigns)
	}
	a, k, host := action{i: i, c: c}, &s.campaigns[c], s.stores[i].host
	if w.chance(w.lossy) {
		a.fate = lost
	} else if w.held > 0 && w.chance(w.late) {
		a.fate = held + w.pick(w.held)
	}
	leader := func(kind, x uint8) bool { return w.do(action{kind: kind, c: c, x: x}) }
	switch {
	case w.held > 0 && w.chance(w.late/2):
		w.do(action{kind: doDeliver, x: w.pick(w.held)})
	case !k.won:
		a.kind = doVote
		w.do(a)
	case w.chance(50) && (leader(doRejoin, host) || leader(doConfirm, host)):
	case s.used.reseats < w.most.reseats && w.chance(5) && leader(doReseat, host):
	case s.used.revokes < w.most.revokes && w.chance(5) && leader(doRevoke, host):
	case w.chance(20) && leader(doLeave, 0):
	case w.chance(w.changes) && w.change(c):
	case w.chance(5) && leader(doRead, 0):
	case w.chance(2) && w.do(action{kind: doCompact, i: i}):
	case w.chance(70) && w.do(action{doInstall, i, c, 0, a.fate}):
	case w.chance(2) || (s.entries[k.last].term != k.term && w.chance(30)):
		leader(doWrite, 0)
	default:
		a.kind, a.x = doLearn, k.last
		if w.chance(30) {
			a.kind = doAppend
		}
		for a.x != 0 && w.chance(w.lossy) {
			a.x = s.entries[a.x].parent
		}
		w.do(a)
	}
}

// change asks for a change of membership. It favours growth, so that most groups keep several voters.
func (w *walk) change(c uint8) bool {
	h := w.pick(w.hosts)
	a := action{kind: doReplace, c: c, x: uint8(only(h))}
	switch e := &w.s.entries[w.s.campaigns[c].last]; {
	case !e.members.has(h):
		a.kind, a.x = doAdd, h
	case !e.votes(h) && w.chance(15):
		a.kind, a.x = doDismiss, h
	case e.votes(h) && w.chance(75):
		return false
	case w.chance(30):
		a.x |= w.pick(1 << w.hosts)
	case e.votes(h) && w.chance(50):
		a.kind, a.x = doDemote, h
	}
	return w.do(a)
}
