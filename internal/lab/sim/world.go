package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

const ms = time.Millisecond

// world is the state of one run: its clock, its random source, and its hosts, groups, network and clients.
type world struct {
	// failure is the run's first failure. fail panics with it, but it is also kept here, since a replica recovers from
	// a panic in its state machine.
	failure *Failure
	// charged describes the first breach of the rule on seats, or is "". Such a breach fails the run only at its end.
	charged string

	Options
	plan
	seed   uint64
	random *rand.Rand

	now    time.Duration
	agenda agenda
	// stormy is true while faults are injected.
	stormy bool
	// laggingUntil is when the last step that the storm has slowed will be over.
	laggingUntil time.Duration
	// busyUntil is when keepBusy sends its last request.
	busyUntil time.Duration
	// target, unless nil, is the host at which an ambush aims its fault.
	target *host
	// delicate is the last host that was at a moment worth an ambush, such as just after a vote.
	delicate *host
	// overtime is the extra time that snapshot transfers have earned for the latest call of await.
	overtime overtime
	// folders counts the folders that stores have been put in, and so gives each a unique number.
	folders uint64

	releases []*release // oldest first
	hosts    []*host    // host n is at n-1
	doubles  []*host    // second machines that run under their ids
	groups   []*group   // and so is group n: the history that clients use
	// histories has all incarnations of each group, oldest first. wanted has the one that the application last asked to
	// bootstrap.
	histories [][]*group
	wanted    []*group
	// hadCopiedFounder has the groups in which an initial member has run on an old copy of its disk since the bootstrap
	// was first requested.
	hadCopiedFounder map[backend.GroupID]bool
	network
	clients
	// raised is set once any group has been asked to raise its level.
	raised bool

	hash    uint64
	reached Counts
}

func newWorld(seed uint64, o Options) *world {
	return &world{Options: o, seed: seed, random: rand.New(rand.NewPCG(seed, 0x61666c6f6174)), reached: Counts{}, hadCopiedFounder: map[backend.GroupID]bool{}}
}

func (w *world) host(id backend.HostID) *host    { return w.hosts[id-1] }
func (w *world) group(id backend.GroupID) *group { return w.groups[id-1] }

// after schedules do to run after a delay. Events that are due at the same time run in the order in which they were
// scheduled.
func (w *world) after(delay time.Duration, do func()) { w.agenda.push(w.now+max(0, delay), do) }

// pass advances the clock by d, and runs the events that fall due.
func (w *world) pass(d time.Duration) {
	end := w.now + d
	for len(w.agenda.events) > 0 && w.agenda.events[0].at <= end {
		e := w.agenda.pop()
		w.now = e.at
		w.mix(uint64(e.at) + e.order)
		e.do()
	}
	w.now = end
}

// await advances the clock until amiss returns nil. It fails the run if that takes longer than patience, plus any
// overtime that snapshot transfers earn (see chunks.go).
func (w *world) await(patience time.Duration, amiss func() error) {
	deadline := w.now + patience
	w.overtime = overtime{arrived: map[puller]uint64{}, installed: map[puller]bool{}, movedAt: w.now}
	for err := amiss(); err != nil; err = amiss() {
		if w.isLate(deadline) {
			w.traceReplicas()
			w.fail("no progress in %v: %v", patience, err)
		}
		w.pass(w.electionTimeout / 10)
	}
}

// mix adds to the hash of the run.
func (w *world) mix(n uint64) { w.hash = mixed(w.hash, n) }

func mixed(hash, n uint64) uint64 {
	hash = (hash ^ n) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29
}

// fail records a broken promise, and ends the run with a panic that judge recovers.
func (w *world) fail(format string, args ...any) {
	reason := fmt.Sprintf(format, args...)
	w.tracef("FAILED: %s", reason)
	if w.charged != "" {
		reason += "; earlier, " + w.charged
	}
	if w.failure == nil {
		w.failure = &Failure{w.seed, fmt.Sprintf("at %.6fs, %s", w.now.Seconds(), reason)}
	}
	panic(w.failure)
}

// charge records a breach that fails the run at its end. The run goes on until then, so that the report shows what harm
// the breach does.
func (w *world) charge(format string, args ...any) {
	if w.charged == "" {
		w.charged = fmt.Sprintf("at %.6fs, %s", w.now.Seconds(), fmt.Sprintf(format, args...))
		w.tracef("WILL FAIL: %s", w.charged)
	}
}

// reach counts that the run has reached a situation. The tests demand that a sweep reaches certain situations.
func (w *world) reach(situation string) { w.reached[situation]++ }

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

// around returns a time between half and one and a half of typical.
func (w *world) around(typical time.Duration) time.Duration {
	return typical/2 + time.Duration(w.random.Int64N(int64(typical)+1))
}

// between returns a time from a range, in which every order of magnitude is as likely as another.
func (w *world) between(low, high time.Duration) time.Duration {
	// Integers only, so that every machine draws the same.
	doublings := 0
	for low<<(doublings+1) < high {
		doublings++
	}
	low <<= w.random.IntN(doublings + 1)
	return min(high, low+time.Duration(w.random.Int64N(int64(low))))
}

// lag returns the duration of a step. That is about typical, except that a storm now and then makes it up to two
// election timeouts.
func (w *world) lag(typical time.Duration) time.Duration {
	if w.stormy && w.chance(w.lagRate) {
		lag := w.between(10*ms, 2*w.electionTimeout)
		w.laggingUntil = max(w.laggingUntil, w.now+2*lag) // a sync has two halves
		return lag
	}
	return w.around(typical)
}

func pick[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

const never = time.Duration(math.MaxInt64)

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.order < other.order)
}

// agenda is a binary heap of events. container/heap would allocate for each.
type agenda struct {
	events []event
	pushed uint64
}

func (a *agenda) push(at time.Duration, do func()) {
	a.pushed++
	a.events = append(a.events, event{at, a.pushed, do})
	h := a.events
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) pop() event {
	first, last := a.events[0], len(a.events)-1
	a.events[0], a.events[last] = a.events[last], event{}
	a.events = a.events[:last]
	for h, i := a.events, 0; ; {
		child := 2*i + 1
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if child >= last || !h[child].before(&h[i]) {
			return first
		}
		h[i], h[child], i = h[child], h[i], child
	}
}
