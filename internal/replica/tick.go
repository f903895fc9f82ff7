package replica

import (
	"github.com/afloat-raft/afloat/internal/try"
	"time"

	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// This file decides which replicas run their timers, and when. A replica is on no list unless it has a timer to run:
//
//   - A replica that sleeps, or waits for a permit to campaign, is dormant, and is not ticked at all.
//   - Any other replica is ticked on each beat. But a dense shard, which has more than Limits.SweepReplicas, ticks its
//     idle replicas only when heartbeats are due. It does the same with its busy replicas beyond that number.
//   - On a dense shard, a replica that has requests but waits for a permit to campaign is ticked once per election
//     timeout, so that the requests time out.
//   - A replica whose timer may fire before the next beat is ticked between the beats too.
//
// A long list is worked through in slices, spread over its period. So the replies to one slice's heartbeats are read
// before the next slice sends more, and no request waits for more than a few slices.

// sweep is a list of replicas that are each ticked once in a period.
type sweep struct {
	// due lists the replicas to tick in this period, and done is how many of them have been ticked. next is the list
	// for the next period.
	due, next []*replica
	done      int
	began     time.Duration
	period    time.Duration
}

// slicesPerRound bounds how many batches of Limits.SweepReplicas replicas are ticked in one iteration of the event
// loop, when ticking has fallen behind.
const slicesPerRound = 4

// begin starts a new period. The replicas that the last period did not reach go first.
func (w *sweep) begin(h *raft.Host, period raft.Ticks) {
	w.due = append(dropDone(w.due, w.done), w.next...)
	w.next, w.done, w.began, w.period = emptied(w.next), 0, h.Now, h.Span(period)
}

func dropDone(list []*replica, done int) []*replica {
	left := copy(list, list[done:])
	clear(list[left:])
	return list[:left]
}

// nextAt returns when the next batch (slice) of replicas is due to be ticked. If none is left, it returns the argument
// never.
func (w *sweep) nextAt(never time.Duration) time.Duration {
	if w.done == len(w.due) {
		return never
	}
	return w.began + w.period/time.Duration(len(w.due))*time.Duration(w.done)
}

// take returns the replicas that are due to be ticked, and counts them as done.
func (w *sweep) take(h *raft.Host) []*replica {
	first := w.done
	for i := 0; i < slicesPerRound && w.nextAt(h.Now+1) <= h.Now; i++ {
		w.done = min(w.done+h.Limits.SweepReplicas, len(w.due))
	}
	return w.due[first:w.done]
}

// timers holds an event loop's lists of replicas to tick. Those in beating are ticked ten times per election timeout,
// those in resting once per heartbeat interval, and those in queueing once per election timeout.
type timers struct {
	beating, resting, queueing sweep
	// ticking has the replicas whose timers may fire before the next slow tick, and which therefore get the fast ticks
	// too.
	ticking            []*replica
	nextTick, nextBeat time.Duration
}

// tickState records when a replica's timers run.
type tickState struct {
	// beating, resting, queueing and ticking say whether the replica is in the lists of the same names in timers.
	// dormant means that it needs no ticks.
	beating, resting, queueing, ticking bool
	dormant                             bool
	// onlyBeats means that the replica is idle, on an event loop with very many replicas, and has nothing to do but
	// heartbeats.
	onlyBeats bool
	// usedUntil is the time until which the group counts as busy, after its last request here or on a peer. usedSince
	// is when the present burst of requests began.
	usedSince, usedUntil time.Duration
}

func (s *Shard) dense() bool { return len(s.ordered) > s.host.Limits.SweepReplicas }

// servesRequest reports whether a message is part of a client's request, which shows that the group is busy.
func servesRequest(m *raft.Message) bool {
	if m.Type == raft.MsgAppend {
		return len(m.Entries) > 0 && m.Token != raft.Background && machine.IsCommand(&m.Entries[len(m.Entries)-1])
	}
	return m.Type == raft.MsgForward || m.Type == raft.MsgRead || m.Type == raft.MsgChange
}

// noteUse records a request. The group then counts as busy for as long again as requests have been coming, within
// bounds. So a single request wakes a group only briefly.
func (r *replica) noteUse() {
	h := &r.shard.host
	if h.Elapsed(raft.Patience, r.usedUntil) {
		r.usedSince = h.Now
	}
	r.usedUntil = h.Now + min(max(h.Now-r.usedSince, h.Span(raft.PutOffTime)), h.Span(raft.Patience))
}

// inUse reports whether the group is busy, as opposed to idle.
func (r *replica) inUse() bool { return r.hasRequests() || r.shard.host.Now < r.usedUntil }

func (r *replica) hasRequests() bool { return r.pendingBytes > 0 || len(r.tasks) > 0 }

// idle reports whether the replica can wait for the next beat (slow tick).
func (r *replica) idle() bool { return r.node.Idle() && len(r.tasks) == 0 && !r.seeksSuccessor() }

// hasTimers reports whether anything but the protocol needs the replica to be ticked.
func (r *replica) hasTimers() bool { return r.hasRequests() || r.hasOwnTimers() }

// hasOwnTimers reports whether the replica needs ticks for its jobs, snapshot transfers, repairs or retries. Unlike
// hasTimers, it ignores the timeouts of requests.
func (r *replica) hasOwnTimers() bool {
	return r.running > 0 || r.pull != nil || r.outflow != nil || len(r.served) > 0 ||
		r.broken != nil || r.damage != nil || r.diverged != nil || r.freed || r.reweigh ||
		r.shard.host.Now < max(r.retryAt, r.createAt, r.fullUntil) || len(r.strangerHosts()) > 0
}

// schedule runs each time the event loop has processed the replica, and puts it on the tick lists that it needs. The
// replica leaves a list when it is next ticked.
func (r *replica) schedule() {
	s, n := r.shard, r.node
	r.onlyBeats = false
	waits := n.Asleep() || n.WantsPermit() && n.Leader() == 0
	if r.dormant = waits && r.failure == nil && !r.hasTimers(); r.dormant {
		r.recentBytes = 0
		return
	}
	dense := s.dense()
	if dense && waits && !n.Asleep() && r.failure == nil && !r.hasOwnTimers() {
		if !r.queueing {
			r.queueing, s.queueing.next = true, append(s.queueing.next, r)
		}
		return
	}
	r.onlyBeats = dense && !r.maySleep() && !r.inUse() && !r.hasTimers() && n.Rest()
	if !r.beating && (!dense || r.permit != noLine || r.inUse() && len(s.beating.next) < s.host.Limits.SweepReplicas) {
		r.beating, s.beating.next = true, append(s.beating.next, r)
	}
	if !r.resting && dense {
		r.resting, s.resting.next = true, append(s.resting.next, r)
	}
	if r.ticking || waits || r.idle() {
		return
	}
	// A replica that finds no room in the list for fast ticks runs its timers only on the slow ones, and so repeats its
	// requests less often.
	if room := s.host.Limits.SweepReplicas; len(s.ticking) < room/8 || len(s.ticking) < room && (!dense || r.inUse()) {
		r.ticking, s.ticking = true, append(s.ticking, r)
	}
}

// restsOn reports whether a timer tick or a heartbeat has left an idle replica unchanged, so that the event loop need
// not process it further.
func (r *replica) restsOn() bool {
	return r.onlyBeats && r.node.Leader() == r.leader && r.node.Term() == r.term && r.node.Rest()
}

// tick runs the timers that are due.
func (s *Shard) tick() {
	h := &s.host
	if h.Now < s.nextTimer() {
		return
	}
	s.judgeFitness()
	beat := h.Now >= s.nextBeat
	if beat {
		s.beat()
	}
	for _, r := range s.beating.take(h) {
		r.beating = false
		r.beat(h.HeartbeatsDue() && !r.resting)
	}
	for _, r := range s.resting.take(h) {
		r.resting = false
		r.beat(true)
	}
	for _, r := range s.queueing.take(h) {
		if r.queueing = false; !r.resting && !r.beating {
			r.beat(false)
		}
	}
	if !beat && h.Now < s.nextTick {
		return
	}
	for _, r := range s.ticking {
		r.ticking = false
		r.node.Tick(false)
		s.touch(r)
	}
	s.ticking, s.nextTick = emptied(s.ticking), h.In(raft.Tick)
	if try.Now().Tick {
		s.nextTick = h.In(10 * raft.Tick)
	}
}

// longestStep returns how far the protocol's clock may advance in one iteration of the event loop. The clock never runs
// more than a tenth of an election timeout ahead of the pass that ticks the idle replicas. So hosts that have no time
// for all their heartbeats also wait longer for each other, and do not add elections to their work.
func (s *Shard) longestStep() time.Duration {
	h := &s.host
	limit := h.In(raft.LongestStep)
	return max(0, min(limit, s.resting.nextAt(limit)+h.Span(raft.Beat))-h.Now)
}

// nextTimer returns when tick next has something to do.
func (s *Shard) nextTimer() time.Duration {
	next := min(s.nextBeat, s.beating.nextAt(s.nextBeat), s.resting.nextAt(s.nextBeat), s.queueing.nextAt(s.nextBeat))
	if len(s.ticking) > 0 {
		next = min(next, s.nextTick)
	}
	return next
}

// beat runs the event loop's periodic work, once in each tenth of an election timeout, and begins the passes that tick
// its replicas.
func (s *Shard) beat() {
	h := &s.host
	s.nextBeat = h.In(raft.Beat)
	h.Beats++
	h.BeatIsLate, s.beatAt = s.wall.Elapsed(raft.LongestStep, s.beatAt), s.wall.Now
	h.Policy.Beat(s.config.Carried.add)
	h.KeepInTouch()
	s.pollDamage()
	s.compactForMirror()
	s.patrol()
	s.tickDeparted()
	s.tickAnnouncements()
	eachTimeout := h.Beats%uint64(raft.Timeout/raft.Beat) == 1
	if s.tickFoundings(eachTimeout); eachTimeout {
		s.scheduler.Sweep()
		s.announcePeers()
		s.queueing.begin(h, raft.Timeout)
	}
	if eachTimeout || s.space.Pressure > 0 {
		s.watchRoom()
	}
	if s.beating.begin(h, raft.Beat); h.HeartbeatsDue() {
		s.resting.begin(h, raft.HeartbeatTime)
	}
}

// beat runs the replica's timers. If heartbeats is set, a leader sends its regular heartbeats.
func (r *replica) beat(heartbeats bool) {
	if r.gone {
		return
	}
	r.expirePermit()
	if r.node.Beat(heartbeats); r.failure != nil {
		r.giveUpOnMachine()
		r.askIfDissolved()
		if !r.gone && r.node.DoubtsRemoval() {
			r.setAside()
		}
		r.schedule()
		return
	}
	if r.restsOn() {
		if s := r.shard; !r.resting {
			r.resting, s.resting.next = true, append(s.resting.next, r)
		}
		return
	}
	r.recentBytes /= 2
	r.shard.touch(r)
	r.expireProposals()
	r.expireReads()
	r.refuseStarvedReads()
	r.shedBehindLeader()
	r.tickTransfer()
}
