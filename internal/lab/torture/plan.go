package torture

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// reversibleShare is the part of a run that comes before the commit, in percent.
const reversibleShare = 65

// round is one change to the fleet together with one fault.
type round struct {
	*run
	random *rand.Rand
	// hosts are the members in a random order. The first is the victim.
	hosts  []afloat.HostID
	victim afloat.HostID
	// flipped is the victim, if its bits were flipped.
	flipped afloat.HostID
	// old is the last host whose disk was wiped or restored.
	old afloat.HostID
	// rewound is set once a disk was wiped or restored in this round. short is set while a group may lack one more
	// voter.
	rewound, short bool
	// rebooted is set once a host has lost its power.
	rebooted atomic.Bool
}

// followPlan plays rounds until the time is up. Each half of the run has a random
// source of its own, so that the seed decides both, however many rounds the first had time for.
func (r *run) followPlan() {
	r.clients.flow()
	before := newDealer(r, 1)
	before.play(forward, switchFault)
	before.play(back, before.fault())
	before.play(pick(before.random, []change{replaceHost, moveReplica}), before.fault())
	before.play(partly(forward), amnesiaFault)
	for r.now() < r.For*reversibleShare/100 && r.ctx.Err() == nil {
		before.play(pick(before.random, reversibleChanges), before.fault())
	}
	after := newDealer(r, 2)
	after.play(forward, after.fault())
	after.play(commit, pinFault)
	for r.now() < r.For && r.ctx.Err() == nil {
		after.play(pick(after.random, committedChanges), after.fault())
	}
	after.play(commit, blackoutFault) // a restored host may have slipped back
}

// dealer deals the faults like cards, so that a run sees each before it sees any twice.
type dealer struct {
	*run
	random *rand.Rand
	deck   []fault
}

func newDealer(r *run, half uint64) *dealer {
	return &dealer{run: r, random: rand.New(rand.NewPCG(r.Seed, half<<32))}
}

func (d *dealer) fault() fault {
	if only, ok := findFault(d.Fault); ok {
		return only
	}
	if len(d.deck) == 0 {
		d.deck = shuffled(d.random, faults)
	}
	next := d.deck[0]
	d.deck = d.deck[1:]
	return next
}

func shuffled[T any](random *rand.Rand, all []T) []T {
	all = slices.Clone(all)
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func (r *run) newRound(source *rand.Rand) *round {
	random := rand.New(rand.NewPCG(source.Uint64(), 0))
	hosts := shuffled(random, r.members)
	return &round{run: r, random: random, hosts: hosts, victim: hosts[0]}
}

func (d *dealer) play(c change, f fault) {
	if d.ctx.Err() != nil {
		return
	}
	r := d.newRound(d.random)
	r.tell("%s, with %s (hosts %v)", c.name, f.name, r.hosts)

	work := c.prepare(r)
	begin := func() { r.operator.Go(work) }
	if f.severe {
		r.clients.excused.Add(1)
		defer r.clients.excused.Add(-1)
	}
	if f.aim != nil {
		f.aim(r, begin)
	} else {
		begin()
		r.linger(0, c.lasts)
		f.strike(r)
	}
	if r.coin() {
		r.clients.excused.Add(1)
		defer r.clients.excused.Add(-1)
		r.aftershock()
	}
	r.operator.Wait()
	if r.ctx.Err() == nil {
		r.reach("fault: "+f.name, 1)
		r.reach("operator: "+c.name, 1)
	}
	r.dismiss()
	r.heal()
	r.readLogs(r.flipped, r.rewound)
}

func (r *round) coin() bool { return r.random.IntN(2) == 0 }

func (r *round) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)))
}

func (r *round) linger(least, most time.Duration) { r.sleep(r.between(least, most)) }

// endure waits, with the fault in force, until every group has shown that it still takes writes, and a little longer.
func (r *round) endure() {
	r.clients.flow()
	if r.clients.excused.Load() == 0 {
		r.checked(Available, groupCount)
	}
	r.linger(0, time.Second)
}
