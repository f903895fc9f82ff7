package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A flow is one group's writes of one size class. Each flow is admitted, and refused, independently. All flows share
// the queues of links and disks, so the larger a class, the shorter its target queueing time. Small writes therefore
// get through a flood of large ones. A write must fit three windows (window.go):
//
//   - The groups of a shard share disks, links and processors, so the flows of a class take turns at a shared window of
//     bytes that are not yet committed. For large writes, all of a host's shards share it (pool.go).
//   - A group may be slower than its neighbours, so the flow has its own window of bytes, with twice the target time.
//   - If this host leads the group, the flow has a window of entries that are not yet applied.

// class is a range of write sizes: see leastBytes.
type class uint8

const (
	small class = iota
	medium
	large
	classes
)

// share scales d, the target latency of small writes under overload, down to that of size class c.
func (c class) share(d time.Duration) time.Duration {
	return d * time.Duration(classes-c) / time.Duration(classes)
}

// leastBytes returns the size of the smallest write of a class.
func (s *Shard) leastBytes(c class) int {
	return [...]int{0, s.host.Limits.WindowBytes / 8, s.host.Limits.WindowBytes}[c] + 1
}

func (s *Shard) classOf(bytes int) (c class) {
	for c < large && bytes >= s.leastBytes(c+1) {
		c++
	}
	return c
}

type flow struct {
	replica         *replica
	class           class
	window, machine window
	// pendingBytes counts the bytes of this group's writes of this size class that have no answer yet.
	pendingBytes int
	// waits means that the last write that was tried did not fit a limit on bytes in flight (a window). waitsFor is the
	// window, shared with other groups, for which these writes are queued, if any.
	waits    bool
	waitsFor *sharedWindow
	// lastTurn is the value of the event loop's write counter (windows.turns) when this group last sent a write of this
	// size class. Groups that have sent least recently go first.
	lastTurn int
	// overloadedUntil is one election timeout after this group's writes of this size class were last found overloaded:
	// see admission.go.
	overloadedUntil time.Duration
}

// flow returns the admission state of the replica's writes of one size class, which it creates on first use. A replica
// that is never written to has none.
func (r *replica) flow(c class) *flow {
	if r.flows[c] == nil {
		r.flows[c] = &flow{replica: r, class: c}
	}
	return r.flows[c]
}

// route holds the limits on bytes in flight, one for each size class, that all writes to the leaders on one host share.
// The route with this host's id is for writes into its own logs.
type route [classes]sharedWindow

// sharedWindow is a limit on the bytes in flight that several groups take turns to use, for their writes of one size
// class.
type sharedWindow struct {
	*pool
	class class
	// distance is the network time of a write of the group that last asked for room.
	distance time.Duration
	waiting  []*flow
	// turn identifies the group whose writes have just been taken from waiting, and may be sent now.
	turn *flow
}

// windows is an event loop's state for admission control, which limits the bytes of writes in flight.
type windows struct {
	// wall is the real clock. The protocol's clock falls behind it while the event loop's iterations are long, which
	// would hide an overload of the processor.
	wall   ticks.Clock
	routes map[backend.HostID]*route
	pools  *Pools
	// storeCredit is [store.Store.Credit].
	storeCredit func() int
	// contended lists the shared limits on bytes in flight for which some group's writes are waiting.
	contended []*sharedWindow
	// turns counts the writes that were sent.
	turns int
	// bursts is how much this iteration of the event loop has sent of each size class, to all hosts together. Its unit
	// is the amount that gets through in a tenth of an election timeout.
	bursts [classes]float64
	// movedAt is when a write of any group last got through.
	movedAt time.Duration
	// followsLargeUntil is an election timeout after another leader last sent this shard a large write. This shard's own
	// writes may then queue behind that leader's, at the disks and links that they share.
	followsLargeUntil time.Duration
	// classBytes divides the shard's pendingBytes by size class.
	classBytes [classes]int
}

func (s *Shard) route(leader backend.HostID) *route {
	way := s.routes[leader]
	if way == nil {
		way = &route{{pool: new(pool), class: small}, {pool: new(pool), class: medium}, {pool: s.pools.of(leader), class: large}}
		s.routes[leader] = way
	}
	return way
}

// pace returns the length of one of the times that admission control allows for a stage of a write. It shortens them if
// the request timeout is below raft.RequestTime, since together they must fit within it.
func (s *Shard) pace(t raft.Ticks) time.Duration {
	return min(s.host.Span(t), s.config.RequestTimeout*time.Duration(t)/time.Duration(raft.RequestTime))
}

// hasWindow reports whether a shared limit on bytes in flight (a window) has room for another write. If nothing has
// finished for long, it resets the window, since all that is in flight may belong to groups that are stuck. A window
// follows only its own groups' commits, and does not see what other leaders send to this host. The disk does, so while
// the disk has a long queue, only small writes are admitted.
func (s *Shard) hasWindow(w *sharedWindow) bool {
	w.lock()
	defer w.unlock()
	return s.isOpen(w)
}

// isOpen is hasWindow for a caller that has locked the window.
func (s *Shard) isOpen(w *sharedWindow) bool {
	if s.wall.Elapsed(raft.QuietTime, w.movedAt) {
		w.finished = w.sent
	}
	return w.hasRoom(&s.wall, s.host.Limits.WindowBytes, w.distance) && (len(w.line) == 0 || w.line[0] == s) &&
		(w.class == small || !s.diskQueuesFor(raft.Timeout))
}

// maySend is hasWindow, but also limits one iteration of the event loop to the writes that get through in a tenth of an
// election timeout. Where the processor is the bottleneck, heartbeats are then still sent in time.
func (s *Shard) maySend(w *sharedWindow) bool { return s.hasWindow(w) && s.bursts[w.class] <= 1 }

// renewBursts runs at the start of each iteration of the event loop, and lets each size class send as much again as
// gets through in a tenth of an election timeout. One large write can use up many such allowances, and that many
// iterations then pass before the next is sent.
func (w *windows) renewBursts() {
	for c, burst := range w.bursts {
		w.bursts[c] = max(min(burst, float64(raft.Timeout/raft.Beat))-1, 0)
	}
}

// wantsRound reports whether some held write fits the limits on bytes in flight, and waits only for the event loop's
// next iteration.
func (s *Shard) wantsRound() bool { return slices.ContainsFunc(s.contended, s.hasWindow) }

// flight records what a write in flight occupies of two limits (windows): its group's own, and the one that groups
// share. It is zero while the write is not in flight.
type flight struct {
	flow             *flow
	shared           *sharedWindow
	aim              time.Duration
	inFlow, inShared place
}

// takeOff reserves room for a write within the limits on bytes in flight, or reports false if the write must wait.
func (r *replica) takeOff(p *Proposal) (_ flight, ok bool) {
	s, f, least := r.shard, r.flow(p.class), r.shard.host.Limits.WindowBytes/len(r.shard.ordered)
	c := &s.wall
	if !f.window.hasRoom(c, least, r.distance) || !f.machine.hasRoom(c, least/p.bytes, 0) {
		f.wait()
		return flight{}, false
	}
	w := &s.route(r.leader)[f.class]
	w.distance = r.distance
	// A group with no write of this size class in flight may overtake the queue by a few bytes, since the other groups
	// may be slow for reasons of their own. A write that has been sent before may overtake too: it has had its turn,
	// and can no longer be refused.
	w.lock()
	inTurn := s.isOpen(w) && s.bursts[f.class] <= 1 && (len(w.waiting) == 0 || w.turn == f)
	overtakes := f.window.inFlight() == 0 && w.sent+p.bytes <= max(w.inTurn, w.finished)+s.host.Limits.OvertakeBytes
	if inTurn {
		w.inTurn = w.sent + p.bytes
	} else if !overtakes && !p.repeated && !p.ambiguous {
		w.unlock()
		f.waitFor(w)
		return flight{}, false
	}
	s.bursts[f.class] += float64(p.bytes) / float64(max(w.perBeat(c), s.host.Limits.WindowBytes))
	inShared := w.enter(c, p.bytes, r.distance)
	w.unlock()
	s.turns++
	f.waits, f.lastTurn = false, s.turns
	if r.node.Leads() && max(r.distance, f.window.shown.took) > s.host.Span(raft.Noticeable) {
		r.node.TimeTrips(raft.Timeout) // A leader that is far from its quorum may give way to a nearer one.
	}
	if inShared.alone && r.timedAt != s.host.Beats {
		r.timedAt = s.host.Beats
		r.node.SendEchoes(func() time.Duration { return s.queuedBesides(w) }) // This echo waits behind no write of that window.
	}
	return flight{f, w, r.aim(), f.window.enter(c, p.bytes, r.distance), inShared}, true
}

// aim returns the target for how long the replica's writes are in flight under overload. It is at least twice their
// network time.
func (r *replica) aim() time.Duration {
	aim := raft.FlightTime
	if !r.node.Leads() {
		aim = raft.ForwardTime
	}
	return max(r.shard.pace(aim), 2*r.distance)
}

// queued returns how long it may take to work off all the writes that the event loop has in flight. It ignores the
// first Limits.WindowBytes for each host and size class. A light load measures only a low rate, and would otherwise
// always seem to queue for a whole round trip.
func (s *Shard) queued() time.Duration { return s.queuedBesides(nil) }

func (s *Shard) queuedBesides(other *sharedWindow) (total time.Duration) {
	for _, way := range s.routes {
		for c := range way {
			if w := &way[c]; w != other {
				w.lock()
				total += w.timeFor(&s.wall, max(w.inFlight()-s.host.Limits.WindowBytes, 0), w.distance)
				w.unlock()
			}
		}
	}
	return total
}

// inFlight returns how many bytes of the replica's writes are in flight.
func (r *replica) inFlight() (bytes int) {
	for _, f := range r.flows {
		if f != nil {
			bytes += f.window.inFlight()
		}
	}
	return bytes
}

// onTheirWay returns how many bytes this shard has in flight to the host of the replica's leader, which may be this
// host.
func (r *replica) onTheirWay() (bytes int) {
	if way := r.shard.routes[r.leader]; way != nil {
		for c := range way {
			way[c].lock()
			bytes += way[c].inFlight()
			way[c].unlock()
		}
	}
	return max(bytes, r.inFlight())
}

// land stops counting a write against the limits on bytes in flight (windows), if it is in flight. If the write got
// through, its latency updates the sizes of those limits.
func (r *replica) land(f *flight, gotThrough bool) {
	switch c := &r.shard.wall; {
	case f.flow == nil:
		return
	case gotThrough:
		const mayHaveQueued = true // A forwarded write may have queued at the leader.
		f.flow.window.leave(c, &f.inFlow, 2*f.aim, f.flow.class, mayHaveQueued)
		r.shard.land(f, true, mayHaveQueued)
		r.shard.movedAt = c.Now
	default:
		f.flow.window.drop(c, &f.inFlow)
		r.shard.land(f, false, false)
	}
	*f = flight{}
}

func (f *flow) wait() { f.waits, f.replica.queues = true, true }

// waitFor queues a group's writes of one size class for a shared limit on bytes in flight, ahead of the groups that
// have sent a write more recently. So a group does not lose its place when its writes are refused.
func (f *flow) waitFor(w *sharedWindow) {
	if f.wait(); f.waitsFor == w {
		return
	}
	if s := f.replica.shard; len(w.waiting) == 0 && w.turn == nil {
		s.contended = append(s.contended, w)
	}
	at := sort.Search(len(w.waiting), func(i int) bool { return w.waiting[i].lastTurn > f.lastTurn })
	f.waitsFor, w.waiting = w, slices.Insert(w.waiting, at, f)
}

// callWaiting lets waiting work go ahead as far as its limits now allow: held writes, background jobs, replicas that
// want to campaign or wake, and bootstraps.
func (s *Shard) callWaiting() {
	for i := 0; i < len(s.contended); {
		w, turns := s.contended[i], s.turns
		for len(w.waiting) > 0 && s.maySend(w) {
			f := w.waiting[0]
			if w.waiting = dropFront(w.waiting, 1); f.waitsFor == w {
				f.waitsFor, w.turn = nil, f
				f.replica.advance()
				w.turn = nil
			}
		}
		if w.lineUp(s, len(w.waiting) > 0, s.turns > turns); len(w.waiting) > 0 {
			i++
		} else {
			s.contended = slices.Delete(s.contended, i, i+1)
		}
	}
	s.scheduler.CallNext()
	s.grantPermits()
	s.beginFoundings()
}

// logged tracks the admitted entries that this leader has appended, and that no voter has applied yet.
type logged struct {
	flights []loggedFlight
	// committed is how many of the first elements of flights are committed.
	committed int
}

// loggedFlight stands for a short run of entries of one size class that were appended in one iteration of the event
// loop. It has the index of the last entry, and that entry's places in the admission windows. An entry that was alone
// in flight is a run by itself, since its time measures an empty queue.
type loggedFlight struct {
	flight
	index     uint64
	inMachine place
	round     int
}

func (r *replica) noteLogged(index uint64, f flight) {
	l, c := &r.logged, &r.shard.wall
	if n, run := len(l.flights), r.shard.host.Limits.WindowBytes; n > l.committed {
		last := &l.flights[n-1]
		if last.flow == f.flow && last.round == r.shard.rounds && !last.inFlow.alone && last.inFlow.sent/run == f.inFlow.sent/run {
			l.flights = l.flights[:n-1]
		}
	}
	l.flights = append(l.flights, loggedFlight{f, index, f.flow.machine.enter(c, 1, 0), r.shard.rounds})
}

// landLogged stops counting entries against the admission limits once they have been committed, or applied, depending
// on the limit. It is enough that a follower has applied them, so a leader whose own state machine is slow does not
// hold its group back. That leader falls behind instead, and then transfers its leadership.
func (r *replica) landLogged() {
	l, c := &r.logged, &r.shard.wall
	if len(l.flights) == 0 {
		return
	}
	mayHaveQueued := r.shard.isOverloaded() || c.Now < r.shard.followsLargeUntil
	for ; l.committed < len(l.flights) && l.flights[l.committed].index <= r.node.Commit(); l.committed++ {
		f := &l.flights[l.committed]
		r.shard.land(&f.flight, true, mayHaveQueued)
		f.inMachine.since = c.Now
	}
	n, applied, aim := 0, r.node.FurthestApplied(), r.shard.pace(raft.ApplyTime)
	for ; n < l.committed && l.flights[n].index <= applied; n++ {
		f := &l.flights[n]
		f.flow.window.leave(c, &f.inFlow, 2*f.aim, f.flow.class, mayHaveQueued)
		f.flow.machine.leave(c, &f.inMachine, aim, f.flow.class, mayHaveQueued)
		r.shard.movedAt = c.Now
	}
	l.flights, l.committed = dropFront(l.flights, n), l.committed-n
}

// forgetLogged stops counting all appended entries against the admission limits. It is called when the leadership
// changes.
func (r *replica) forgetLogged() {
	for i := range r.logged.flights {
		r.land(&r.logged.flights[i].flight, false)
	}
	for _, f := range r.flows {
		if f != nil {
			f.machine = window{}
		}
	}
	r.logged = logged{}
}
