package sim

import (
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// A group can complete a write now and then, and so never pause, while one slow replica holds it to a fraction of what
// the others could do. The clients of an ordeal cannot show that, since each waits for its answer. So under a slowdown
// the target group is also offered writes at a fixed rate, and must get nine tenths of them done.

const (
	// writesPerTimeout is the rate that is offered. A sound group does all of it, since simulated work takes no processor.
	writesPerTimeout = 200
	// A slowdown has three spans, whose lengths are given here in election timeouts. In the first, the group may find a
	// better leader. The writes of the second are judged. The third is how long each write has for its answer, which
	// equals the bound on a pause.
	settlingTimeouts, judgedTimeouts, answerTimeouts = 4, 4, 2
)

// slowdown returns an impairment that leaves a host working, but slower. It draws the given delay from between a 500th
// of an election timeout and mostPercent of one. Mild slowdowns are the harder to handle, because the slow replica
// never falls far behind.
func slowdown(name string, delay func(*ordeal) *time.Duration, mostPercent time.Duration) impairment {
	return impairment{name, 1, nil, func(o *ordeal) {
		*delay(o) = o.between(o.electionTimeout/500, o.electionTimeout*mostPercent/100)
		o.bad.tracef("is slower by %v", *delay(o))
		o.slowerBy = *delay(o)
		// Small limits allow so little in flight that any delay sets the pace. Such a run is judged only by its pauses.
		if o.limits == raft.DefaultLimits() {
			o.offerSteadily()
		}
	}}
}

// offer is a write of the steady load, and the time by which it must be acknowledged.
type offer struct {
	write *operation
	dueAt time.Duration
}

// offerSteadily sends writes through the healthy members in turn, whatever becomes of the earlier ones. None is retried.
func (o *ordeal) offerSteadily() {
	timeout, healthy, sent := o.electionTimeout, o.healthyMembers(o.target), 0
	judgedFrom := o.now + settlingTimeouts*timeout
	o.until = judgedFrom + (judgedTimeouts+answerTimeouts)*timeout
	o.bad.handicapUntil = o.until
	o.reach("goodput is judged")
	o.every(timeout/writesPerTimeout, func() {
		op := o.newWrite(o.target, replica.Request{}, false)
		op.padding = largeBytes
		o.try(op, healthy[sent%len(healthy)])
		sent++
		if dueAt := o.now + answerTimeouts*timeout; o.now >= judgedFrom && dueAt < o.until {
			o.offered = append(o.offered, offer{op, dueAt})
		}
	})
}

func (o *ordeal) judgeGoodput() {
	done := 0
	for _, offered := range o.offered {
		done += count(offered.write.answerTime != 0 && offered.write.answerTime <= offered.dueAt)
	}
	if 10*done < 9*len(o.offered) {
		o.traceReplicas()
		o.fail("with host %d impaired (%s, by %v), group %d did only %d of %d writes in time; the election timeout is %v",
			o.bad.id, o.impairment.name, o.slowerBy, o.target.id, done, len(o.offered), o.electionTimeout)
	}
}
