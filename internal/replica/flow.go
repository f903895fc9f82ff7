package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A flow is one group's writes of one class of size. Flows are admitted, and refused, each by itself. All share the queues
// of links and disks, so the larger a class, the shorter the queue that it aims at, and small writes get through a flood of large ones.
// A write must fit three windows (window.go).
//
//   - The groups of a shard share disks, links and processors, and so they take turns at a window of bytes that are not yet committed.
//   - A group may be slower than its neighbours, so the flow has its own window of bytes, which aims at twice the time.
//   - If this host leads the group, the flow has a window of entries for the state machine.

// class is a range of sizes.
type class uint8

const (
	small class = iota
	medium
	large
	classes
)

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

// pace returns the length of one of the times that admission aims at. Together they must fit a request's time.
func (s *Shard) pace(t raft.Ticks) time.Duration {
	return min(s.host.Span(t), s.config.RequestTimeout*time.Duration(t)/time.Duration(raft.RequestTime))
}

// aim is pace for a class.
func (s *Shard) aim(t raft.Ticks, c class) time.Duration {
	return s.pace(t) * time.Duration(classes-c) / time.Duration(classes)
}

type flow struct {
	replica         *replica
	class           class
	window, machine window
	// pendingBytes counts the flow's writes that have no answer yet.
	pendingBytes int
	// waits means that the last write that was tried found no room. waitsFor is the window at which the flow stands in line, if any.
	waits    bool
	waitsFor *sharedWindow
	// sentAt is when the flow last sent a write.
	sentAt time.Duration
	// overloadedUntil is a while after one of its writes was last refused: see admission.go.
	overloadedUntil time.Duration
}

// flow returns the flow of a class. A replica that is never written to has none.
func (r *replica) flow(c class) *flow {
	if r.flows[c] == nil {
		r.flows[c] = &flow{replica: r, class: c}
	}
	return r.flows[c]
}

// route is where writes go: to the leader on another host, or with this host's id into its own logs.
type route [classes]sharedWindow

// sharedWindow is one at which flows take turns.
type sharedWindow struct {
	window
	class class
	// perBeat is what gets through in a beat.
	perBeat int
	// took is how long the last write was in flight.
	took time.Duration
	// inTurn is how much had been sent with the last write that did not overtake.
	inTurn int
	// waiting is the line, in the order of turn.
	waiting []waiter
	// turn is the flow that has just been called from waiting.
	turn *flow
}

type waiter struct {
	flow *flow
	rank time.Duration
}

// windows are a shard's.
type windows struct {
	routes map[backend.HostID]*route
	// contended are those for which some flow waits.
	contended []*sharedWindow
	rounds    int
	// burst is what has been sent, by any route, in this round.
	burst [classes]int
	// movedAt is when a write of any group last got through.
	movedAt time.Duration
	// largeBytes is the part of the shard's pendingBytes that large writes take.
	largeBytes int
}

// hasWindow starts afresh if nothing has finished for long though the disk is quick, since all that is in flight may belong to groups that are stuck.
func (s *Shard) hasWindow(w *sharedWindow) bool {
	if w.inFlight() > 0 && s.host.Elapsed(raft.QuietTime, w.movedAt) && s.host.Now >= s.slowUntil {
		w.finished = w.sent
	}
	return w.hasRoom(s.host.Limits.WindowBytes)
}

// beginSending runs once in each round, before any write is sent.
func (s *Shard) beginSending() {
	s.burst = [classes]int{}
	s.host.SendOversize(s.route(s.host.ID)[large].perBeat)
}

func (s *Shard) route(leader backend.HostID) *route {
	way := s.routes[leader]
	if way == nil {
		way = &route{{class: small}, {class: medium}, {class: large}}
		s.routes[leader] = way
	}
	return way
}

// maySend also keeps a round to one beat's worth of writes. Where the processor is the limit, heartbeats then still leave in time.
func (s *Shard) maySend(w *sharedWindow) bool {
	if w.class == large && s.host.SentOversize() {
		return false
	}
	return s.hasWindow(w) && s.burst[w.class] <= max(w.perBeat, s.host.Limits.WindowBytes)
}

// wantsRound reports whether some write waits only for the next round.
func (s *Shard) wantsRound() bool {
	return s.host.SentOversize() || slices.ContainsFunc(s.contended, s.hasWindow)
}

// flight is a write's place in the windows of bytes. It is zero while the write is not in flight.
type flight struct {
	flow             *flow
	shared           *sharedWindow
	inFlow, inShared place
}

// takeOff gives a write its place in the windows, or reports false if it must wait for one.
func (r *replica) takeOff(p *Proposal) (_ flight, ok bool) {
	s, h, f := r.shard, &r.shard.host, r.flow(p.class)
	if least := h.Limits.WindowBytes; !f.window.hasRoom(least) || !f.machine.hasRoom(least/len(s.ordered)/p.bytes) {
		f.wait()
		return flight{}, false
	}
	w := &s.route(r.leader)[f.class]
	// A flow with nothing in flight may overtake a little. The others may be slow for reasons that are only theirs.
	if s.maySend(w) && (len(w.waiting) == 0 || w.turn == f) {
		w.inTurn = w.sent + p.bytes
	} else if f.window.inFlight() > 0 || w.sent+p.bytes > max(w.inTurn, w.finished)+h.Limits.OvertakeBytes {
		f.waitFor(w, p.insists())
		return flight{}, false
	}
	if w.took > h.Span(raft.Noticeable) {
		if r.timeTrip(raft.Timeout); w.took > r.trip()+s.aim(raft.FlightTime, large) {
			h.Policy.NoteQueue()
		}
	}
	s.burst[f.class] += p.bytes
	f.waits, f.sentAt = false, h.Now
	return flight{f, w, f.window.enter(h, p.bytes), w.enter(h, p.bytes)}, true
}

// travel is how long a replica's writes spend on the wire.
type travel struct {
	// trip holds while the policy has had so many echoes. askedAt, unless 0, is when the replica last asked for more.
	trip, askedAt time.Duration
	echoes        uint32
}

// timeTrip has the round trip timed, unless that was done within gap. A host whose writes are quick and do not wait never does it.
func (r *replica) timeTrip(gap raft.Ticks) {
	if h := &r.shard.host; r.travel.askedAt == 0 || h.Elapsed(gap, r.travel.askedAt) {
		r.node.TimeTrips(gap)
		r.travel.trip, r.travel.askedAt = r.node.WriteTrip(), h.Now
	}
}

func (r *replica) trip() time.Duration {
	if echoes := r.shard.host.Policy.Echoes(); r.travel.echoes != echoes {
		r.travel.trip, r.travel.echoes = r.node.WriteTrip(), echoes
	}
	return r.travel.trip
}

// onTheirWay returns how many bytes this shard has in flight to the replica's leader, or as that leader.
func (r *replica) onTheirWay() (bytes int) {
	if way := r.shard.routes[r.leader]; way != nil {
		for c, f := range r.flows {
			if f != nil {
				bytes += max(way[c].inFlight(), f.window.inFlight())
			}
		}
	}
	return bytes
}

// leaveShared ends a flight that has got through, as far as the shared window goes.
func (f *flight) leaveShared(h *raft.Host, trip, aim time.Duration) {
	f.shared.took = h.Now - f.inShared.train.since
	f.shared.perBeat = int(f.shared.leave(h, &f.inShared, trip, aim)) / int(raft.Timeout/raft.Beat)
}

// land ends a forwarded write's flight, if it has one.
func (r *replica) land(f *flight, gotThrough bool) {
	switch s, h := r.shard, &r.shard.host; {
	case f.flow == nil:
		return
	case gotThrough:
		trip, aim := r.trip(), s.aim(raft.ForwardTime, f.flow.class)
		f.flow.window.leave(h, &f.inFlow, trip, 2*aim)
		f.leaveShared(h, trip, aim)
		s.movedAt = h.Now
	default:
		f.flow.window.drop(h, &f.inFlow)
		f.shared.drop(h, &f.inShared)
	}
	*f = flight{}
}

func (f *flow) wait() {
	f.waits, f.replica.queues = true, true
	f.replica.timeTrip(raft.Beat)
}

// waitFor puts the flow in line, behind those that have sent nothing for longer. So a flow whose writes are refused while it waits loses no turn.
// One whose write can no longer be refused waits only behind others of its kind.
func (f *flow) waitFor(w *sharedWindow, insists bool) {
	if f.wait(); f.waitsFor == w {
		return
	}
	if len(w.waiting) == 0 && w.turn == nil {
		f.replica.shard.contended = append(f.replica.shard.contended, w)
	}
	rank := f.sentAt
	if insists {
		rank = -1
	}
	at, _ := slices.BinarySearchFunc(w.waiting, rank+1, func(w waiter, rank time.Duration) int { return cmp.Compare(w.rank, rank) })
	f.waitsFor, w.waiting = w, slices.Insert(w.waiting, at, waiter{f, rank})
}

// callWaiting gives their turns to the flows that wait for a window, and to the replicas that wait for background work or a permit.
func (s *Shard) callWaiting() {
	for i := 0; i < len(s.contended); {
		w := s.contended[i]
		for len(w.waiting) > 0 && s.maySend(w) {
			f := w.waiting[0].flow
			if w.waiting = dropFront(w.waiting, 1); f.waitsFor == w {
				f.waitsFor, w.turn = nil, f
				f.replica.advance()
				w.turn = nil
			}
		}
		if len(w.waiting) > 0 {
			i++
		} else {
			s.contended = slices.Delete(s.contended, i, i+1)
		}
	}
	s.scheduler.CallNext()
	s.grantPermits()
	s.beginFoundings()
}

// logged are the entries that this leader has appended, and no voter has applied.
type logged struct {
	flights []loggedFlight
	// committed counts those at the front of flights that are.
	committed int
}

// loggedFlight stands for a short run of one flow's entries that were appended in one round. It has the index and the places of the last.
type loggedFlight struct {
	flight
	index     uint64
	inMachine place
	round     int
}

func (r *replica) noteLogged(index uint64, f flight) {
	l, s := &r.logged, r.shard
	if n, runBytes := len(l.flights), s.host.Limits.WindowBytes; n > l.committed {
		if last := &l.flights[n-1]; last.flow == f.flow && last.round == s.rounds && last.inFlow.sent/runBytes == f.inFlow.sent/runBytes {
			l.flights = l.flights[:n-1]
		}
	}
	l.flights = append(l.flights, loggedFlight{f, index, f.flow.machine.enter(&s.host, 1), s.rounds})
}

// landLogged ends the flights of the entries that are committed, and applied. It is enough that a follower has applied them,
// so a leader whose own state machine is slow does not hold its group back. It falls behind instead, and then hands over.
func (r *replica) landLogged() {
	l, s, h := &r.logged, r.shard, &r.shard.host
	if len(l.flights) == 0 {
		return
	}
	trip := r.trip()
	for ; l.committed < len(l.flights) && l.flights[l.committed].index <= r.node.Commit(); l.committed++ {
		f := &l.flights[l.committed]
		f.leaveShared(h, trip, s.aim(raft.FlightTime, f.flow.class))
		f.inMachine.flight.since = h.Now
	}
	n, applied := 0, r.node.FurthestApplied()
	for ; n < l.committed && l.flights[n].index <= applied; n++ {
		f := &l.flights[n]
		f.flow.window.leave(h, &f.inFlow, trip, 2*s.aim(raft.FlightTime, f.flow.class))
		f.flow.machine.leave(h, &f.inMachine, 0, s.aim(raft.ApplyTime, f.flow.class))
		s.movedAt = h.Now
	}
	l.flights, l.committed = dropFront(l.flights, n), l.committed-n
}

// forgetLogged follows the end of a leadership.
func (r *replica) forgetLogged() {
	for i := range r.logged.flights {
		f := &r.logged.flights[i]
		f.flow.machine = window{}
		r.land(&f.flight, false)
	}
	r.logged, r.travel = logged{}, travel{}
}
