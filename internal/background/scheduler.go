// Package background decides when a host's background work may run: restoring state
// machines, replaying the log, catching followers up, and taking and sending snapshots.
//
// A [Scheduler] bounds how much of each kind runs at once, and lets the work that a
// quorum waits for go first. It has no goroutine or clock, so the simulator runs it.
// The rest is paced as it runs: on the disk by disk.Budget, and on the processors by [Yield].
package background

import (
	"slices"
	"sync/atomic"
)

// Kind is a kind of work.
type Kind uint8

// The kinds of work.
const (
	Restore  Kind = iota // opening or restoring a state machine
	Replay               // reading the stored log, to apply it
	Load                 // reading the stored log for a follower
	Refill               // catching up as a follower, paced by the disk's budget
	Pull                 // pulling a snapshot from a peer
	Snapshot             // taking a snapshot
	Hash                 // hashing a state machine, to compare it
	kinds
)

// Priority says whether requests wait for a piece of work. Each priority has its own limit on concurrent work, so
// urgent work never queues behind normal work.
type Priority uint8

// The priorities.
const (
	// Normal work holds up no request. It is rate-limited.
	Normal Priority = iota
	// Urgent work holds up requests. It runs at full speed.
	Urgent
	// Leading is only for the restore of a replica that leads, or soon will. Every request of its group waits for it.
	Leading
	priorities
)

// UrgentIf returns Urgent if the condition holds, and otherwise Normal.
func UrgentIf(condition bool) Priority {
	if condition {
		return Urgent
	}
	return Normal
}

// Client is one replica that asks the scheduler for permits to run background work. Only Wake needs to be set.
type Client struct {
	// Wake is called when it is the client's turn for a permit. The client must then call [Scheduler.Enter] again,
	// before EndTurn.
	Wake           func()
	queued, called [kinds][priorities]bool
}

// EndTurn gives up any turn that the client has not used.
func (c *Client) EndTurn() { c.called = [kinds][priorities]bool{} }

// Place is a permit to run one piece of work. Each kind and priority has a limited number.
type Place struct {
	queue *queue
	// stirred is set by the work as it makes progress, and cleared by Sweep.
	stirred atomic.Bool
}

// Stir records that the work is making progress. It may be called from any goroutine.
func (p *Place) Stir() { p.stirred.Store(true) }

// Leave returns the permit when the work has ended.
func (p *Place) Leave() {
	p.queue.inside = slices.DeleteFunc(p.queue.inside, func(other *Place) bool { return other == p })
	p.queue.sweeps = 0
}

type queue struct {
	places  int
	inside  []*Place
	waiting []*Client // in the order that they asked
	// sweeps counts the sweeps that have found work here since a piece of it last ended.
	sweeps int
	// ahead, unless nil, is a queue to which this one gives way. While that has work, this one begins a piece only if the
	// two then run no more than shared pieces.
	ahead  *queue
	shared int
}

// mostSweepsAhead is for how many sweeps a queue gives way to another in which no work ends. So a state machine that is
// very slow holds up the others only that long.
const mostSweepsAhead = 8

func (q *queue) open() bool {
	if a := q.ahead; a != nil && a.sweeps < mostSweepsAhead {
		if busy := min(len(a.inside)+len(a.waiting), a.places); busy > 0 && len(q.inside)+busy >= q.shared {
			return false
		}
	}
	return len(q.inside) < q.places
}

// Scheduler hands out permits (Place) to run background work. It must be used by one goroutine, and Resize must be
// called before its first use.
type Scheduler struct{ queues [kinds][priorities]queue }

// Resize sets how many pieces of each kind of work may run at once, from the numbers of replicas and cores.
func (s *Scheduler) Resize(replicas, cores int) {
	normal := [kinds]int{
		Restore: min(4, 2*cores), Load: 2, Refill: 2, Pull: 2,
		// Replays of the log are not rate-limited. A few long logs are therefore read one at a time for each core, or
		// their reads would queue ahead of every sync. Many short logs are scattered over the disk, and are faster to
		// read concurrently.
		Replay: min(max(cores, 1+replicas/64), 4*cores),
		// With many replicas, snapshots are small and frequent, and spend their time waiting for syncs.
		Snapshot: 2 + replicas/128,
	}
	// A permit changes hands at most once in each round of the event loop. With few permits, tens of thousands of small
	// replicas would be limited by the rate of rounds and not by the disk. Each waiting replica also keeps its group
	// sending heartbeats, which make the rounds longer still. See journal/design/dense-restarts.md.
	many := min(max(0, replicas-4096), 1<<16)
	least := [kinds]int{
		Hash: min(replicas/16, 512), Restore: replicas/2048 + many/256, Pull: replicas / 2048, Replay: replicas/512 + many/64, Load: replicas/1024 + many/256,
	}
	for kind := range kinds {
		s.queues[kind][Normal].places = max(normal[kind], least[kind])
		s.queues[kind][Urgent].places = max(4*cores, least[kind])
	}
	// A group serves once its leader is restored, so the other restores take only what the leaders' leave of the
	// processors. It takes two restores to keep a core busy, since each also waits for the disk.
	restores := &s.queues[Restore]
	restores[Leading].places = restores[Urgent].places
	for priority := range Leading {
		restores[priority].ahead, restores[priority].shared = &restores[Leading], 2*max(cores, least[Restore])
	}
}

// Enter returns a permit for the client to run one piece of work. If none is free, it queues the client and returns
// nil, and Wake is called when the client's turn comes.
func (s *Scheduler) Enter(c *Client, kind Kind, priority Priority) *Place {
	q := &s.queues[kind][priority]
	if q.open() && (len(q.waiting) == 0 || c.called[kind][priority]) {
		c.called[kind][priority] = false
		place := &Place{queue: q}
		place.Stir()
		q.inside = append(q.inside, place)
		return place
	}
	if !c.queued[kind][priority] {
		c.queued[kind][priority] = true
		q.waiting = append(q.waiting, c)
	}
	return nil
}

// CallNext wakes the first client of each queue that has room, the urgent ones first.
func (s *Scheduler) CallNext() {
	for _, priority := range [...]Priority{Leading, Urgent, Normal} {
		for kind := range kinds {
			if q := &s.queues[kind][priority]; len(q.waiting) > 0 && q.open() {
				c := q.waiting[0]
				q.waiting[0], q.waiting = nil, q.waiting[1:]
				c.queued[kind][priority], c.called[kind][priority] = false, true
				c.Wake()
			}
		}
	}
}

// Sweep takes back the permits of state machine work that has reported no progress (Stir) since the last Sweep, so that
// a stuck state machine holds up no other. That work goes on without a permit.
func (s *Scheduler) Sweep() {
	for _, kind := range [...]Kind{Restore, Snapshot, Hash} {
		for priority := range priorities {
			q := &s.queues[kind][priority]
			q.inside = slices.DeleteFunc(q.inside, func(p *Place) bool { return !p.stirred.Swap(false) })
			if q.sweeps++; len(q.inside)+len(q.waiting) == 0 {
				q.sweeps = 0
			}
		}
	}
}

// Count returns how many pieces of work of some kinds are running or waiting, or of all kinds if none is named.
func (s *Scheduler) Count(of ...Kind) (n int) {
	for kind := range kinds {
		if len(of) == 0 || slices.Contains(of, kind) {
			for priority := range priorities {
				n += len(s.queues[kind][priority].inside) + len(s.queues[kind][priority].waiting)
			}
		}
	}
	return n
}
