package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// ordeal is a phase in which a cluster that has healed suffers one impairment, and nothing else.
// The promise is that no group then pauses for more than two election timeouts.
type ordeal struct {
	*world
	impairment impairment
	// struck are the impaired hosts, which are voters of target. bad is the first of them, and is usually the leader of
	// target.
	target *group
	struck []*host
	bad    *host
	// away, unless nil, is a host that has been kept down so that it lacks entries.
	away *host
	// judged are the groups with enough voters to do without the struck hosts.
	judged []*group
	until  time.Duration
	// Under a slowdown, slowerBy is the delay that was drawn, and offered are the writes that goodput is judged by.
	slowerBy time.Duration
	offered  []offer
}

// pauses measures the longest pause of one group's writes during an ordeal.
type pauses struct {
	group *group
	// healthy are the members that writes go through, and writes has the one that is open at each.
	healthy []*host
	writes  []*operation
	turn    int
	// waitingSince is the time since which some write has been waiting, and none has completed. It is the constant
	// never if no write waits.
	waitingSince time.Duration

	longest, longestEnd time.Duration
	firstTerm           uint64
}

// maybeImpair puts some of the runs through an ordeal.
func (w *world) maybeImpair() {
	// Damage that has yet to be found would be a second impairment.
	if !w.hasOrdeal || slices.ContainsFunc(w.hosts, func(h *host) bool { return h.flipped }) {
		return
	}
	if o := w.newOrdeal(pick(w, impairments...)); o != nil {
		o.judge(o.undergo(6*w.electionTimeout, w.electionTimeout/10))
		o.end()
		w.probeAll()
	}
}

// newOrdeal returns nil if no group has enough voters for the impairment.
func (w *world) newOrdeal(i impairment) *ordeal {
	o := &ordeal{world: w, impairment: i}
	for _, g := range w.groups {
		if !g.dissolved && len(g.voterHosts()) > 2*i.hosts {
			o.judged = append(o.judged, g)
		}
	}
	if len(o.judged) == 0 {
		return nil
	}
	w.makeSound()
	o.target = pick(w, o.judged...)
	voters := o.target.voterHosts()
	w.random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	if leader := slices.Index(voters, o.target.leader().host); leader > 0 && w.chance(0.6) {
		voters[0], voters[leader] = voters[leader], voters[0]
	}
	o.struck, o.bad = voters[:i.hosts], voters[0]
	return o
}

func (g *group) voterHosts() (voters []*host) {
	for _, m := range g.head().members {
		if m.Role != backend.Learner {
			voters = append(voters, g.world.host(m.Host))
		}
	}
	return voters
}

// makeSound gives the cluster what the bound assumes of its healthy part: clocks that keep
// time, and a network and disks that are quick next to an election timeout.
func (w *world) makeSound() {
	quick, underWay := w.electionTimeout/100, max(w.laggingUntil-w.now, 2*w.latency, 3*w.syncTime)
	w.latency = min(w.latency, quick)
	w.syncTime = min(w.syncTime, quick)
	w.roundGap = min(w.roundGap, quick/5)
	w.trueClocks = true
	for _, h := range w.hosts {
		if h.running != nil {
			h.running.setSpeed(100)
		}
	}
	w.pass(underWay)
	w.undrainAll()
	w.pass(w.between(ms, 3*w.electionTimeout)) // so that the groups may be at rest, or not yet
	w.awaitWithHelp(w.amiss)
}

func (w *world) undrainAll() {
	for _, h := range w.hosts {
		if p := h.running; p != nil {
			p.enqueue(p.shard.Undrain)
		}
	}
}

func (o *ordeal) left() time.Duration { return o.until - o.now }

func (o *ordeal) healthyMembers(g *group) []*host {
	return slices.DeleteFunc(g.liveMembers(), func(h *host) bool { return slices.Contains(o.struck, h) })
}

// undergo applies the impairment for length, and sends each judged group a write in every gap. It returns the pauses of
// those groups.
func (o *ordeal) undergo(length, gap time.Duration) (all []*pauses) {
	if o.impairment.prepare != nil {
		o.impairment.prepare(o)
	}
	for _, g := range o.judged {
		healthy := o.healthyMembers(g)
		all = append(all, &pauses{group: g, healthy: healthy, writes: make([]*operation, len(healthy)), waitingSince: never})
	}
	run := func(until time.Duration) {
		for o.now < until {
			for _, p := range all {
				p.send(o.until)
			}
			o.pass(min(gap, until-o.now))
			for _, p := range all {
				p.collect()
			}
		}
	}
	// The impairment begins either while the groups are idle, or while a write is in flight.
	lead := pick(o.world, 0, 3*gap+o.between(o.latency/2, 4*(o.latency+o.syncTime)))
	o.until = o.now + lead + length
	run(o.now + lead)
	for _, p := range all {
		p.firstTerm = p.term()
	}
	o.bad.handicapUntil = o.until
	o.bad.note("impaired: "+o.impairment.name, "until %.3f", o.until.Seconds())
	o.impairment.begin(o)
	run(o.until)
	return all
}

// elections counts the terms that began under the impairment, whether or not anybody won them.
func (p *pauses) elections() uint64 {
	g, last := p.group, p.term()
	if last-p.firstTerm < raft.TermLeap {
		return last - p.firstTerm
	}
	began := map[uint64]bool{} // the terms that a leap has skipped did not
	for _, h := range g.world.hosts {
		for _, process := range h.processes {
			for b := range process.stood {
				if b == g.ballot(b.term) && p.firstTerm < b.term && b.term <= last {
					began[b.term] = true
				}
			}
		}
	}
	return uint64(len(began))
}

// term returns the highest term that a healthy member has stored.
func (p *pauses) term() (term uint64) {
	for _, h := range p.healthy {
		term = max(term, h.stored[p.group.id].Term)
	}
	return term
}

// send starts a write through the next healthy member, unless that one has a write open.
// Each is large, and is retried under one id until it is answered.
func (p *pauses) send(until time.Duration) {
	w := p.group.world
	if p.turn = (p.turn + 1) % len(p.healthy); p.writes[p.turn] != nil {
		return
	}
	op := w.newWrite(p.group, replica.Request{}, true)
	op.request.ID.After, op.padding = p.group.commit(), largeBytes
	op.insistOn, op.insistUntil = p.healthy[p.turn], until
	p.writes[p.turn], p.waitingSince = op, min(p.waitingSince, w.now)
	w.try(op, op.insistOn)
}

// collect updates the longest pause from the writes that have ended, and from the time that has passed.
func (p *pauses) collect() {
	var answers []time.Duration
	for i, op := range p.writes {
		if op == nil || !op.ended {
			continue
		}
		if p.writes[i] = nil; op.answerTime != 0 {
			answers = append(answers, op.answerTime)
		}
	}
	slices.Sort(answers)
	for _, at := range answers {
		p.waitedUntil(at)
		p.waitingSince = at
	}
	if len(answers) > 0 && cmp.Or(p.writes...) == nil {
		p.waitingSince = never
	}
	p.waitedUntil(p.group.world.now)
}

func (p *pauses) waitedUntil(end time.Duration) {
	if pause := end - p.waitingSince; pause > p.longest {
		p.longest, p.longestEnd = pause, end
	}
}

// judge fails the run if the goodput or a pause is worse than promised.
func (o *ordeal) judge(all []*pauses) {
	o.judgeGoodput()
	name := o.impairment.name
	for _, p := range all {
		switch {
		case p.longest > 2*o.electionTimeout:
			o.traceReplicas()
			o.fail("with host %d impaired (%s), group %d completed no write for %v, until %.3fs; the election timeout is %v",
				o.bad.id, name, p.group.id, p.longest.Round(ms), p.longestEnd.Seconds(), o.electionTimeout)
		case len(o.struck) == 2 && p.elections() > 1:
			o.fail("with hosts %d and %d impaired (%s), group %d took %d elections", o.bad.id, o.struck[1].id, name, p.group.id, p.elections())
		}
	}
}

// end lifts the impairment, and demands that the cluster heals.
func (o *ordeal) end() {
	for _, h := range o.hosts {
		h.handicap, h.retired = handicap{}, false
	}
	o.undrainAll()
	o.calm()
}
