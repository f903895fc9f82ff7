package fleet

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// Among a hundred machines, one is always several times slower than the rest. If each wave waited for its last host, a
// rollout would take as long as if all hosts were that slow. So once the canary has passed, and unless the operator has
// asked for an observation period between waves, a host waits only for the hosts of earlier waves that share a group with
// it. Each cell then goes at its own pace. The hosts that are being worked on never share a group, and the fencing lock
// lists all of them. See journal/design/stragglers.md.

// A quiet cell is quick, and tests a build least. It must not be finished before a busy one has been compared at all, since
// a rollback needs replicas of the old build. So a wave that brings a new build to some group may leave only one host in
// stragglerShare behind.
const stragglerShare = 10

// crew tracks the hosts whose waves have begun and that are not finished yet.
type crew struct {
	jobs  errgroup.Group
	slots chan struct{} // one for each host that counts against the limit
	ended chan struct{} // is nudged when a turn ends

	mu sync.Mutex
	// turns keeps the turn of a host that has failed or was interrupted, so that the next run begins with that host.
	turns map[afloat.HostID]*turn
}

// turn tracks the update of one host during a rollout's wave.
type turn struct {
	job *hostJob
	// after has the updates of the host's peers that were unfinished when its wave began. The host waits for them.
	after []*turn
	// inHand means that the host no longer waits for a peer from an earlier wave, and so may be restarted. The crew's
	// lock guards it.
	inHand bool
	// heldUp means that the host's update was postponed because of a dead host. It may be read once ended is closed.
	heldUp bool
	ended  chan struct{}
}

func newCrew(limit int) *crew {
	return &crew{slots: make(chan struct{}, limit), ended: make(chan struct{}, 1), turns: map[afloat.HostID]*turn{}}
}

// admit registers each host of a wave as unfinished, and returns the record that tracks each host's update.
func (c *crew) admit(r *roller, wave []afloat.HostID) (turns []*turn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range wave {
		t := &turn{job: r.jobFor(id), ended: make(chan struct{})}
		for _, peer := range t.job.circle {
			if c.turns[peer] != nil {
				t.after = append(t.after, c.turns[peer])
			}
		}
		t.inHand, turns = len(t.after) == 0, append(turns, t)
	}
	for _, t := range turns {
		c.turns[t.job.id] = t
	}
	return turns
}

// claimed returns the hosts that may be restarted now.
func (c *crew) claimed() []afloat.HostID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.turns)), func(id afloat.HostID) bool { return !c.turns[id].inHand })
}

// end lets the peers of a turn's host go on. Unless the host is settled, it stays claimed.
func (c *crew) end(t *turn, settled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if settled {
		delete(c.turns, t.job.id)
	}
	close(t.ended)
	nudge(c.ended)
}

// hasOpening reports whether the later waves should begin, since one of their hosts would have no peer to wait for.
// A host without any peers does not count, as it would always be such a host.
func (c *crew) hasOpening(later [][]afloat.HostID, peers map[afloat.HostID][]afloat.HostID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := map[afloat.HostID]bool{}
	for _, id := range slices.Concat(later...) {
		if len(peers[id]) > 0 && !slices.ContainsFunc(peers[id], func(peer afloat.HostID) bool { return before[peer] || c.turns[peer] != nil }) {
			return true
		}
		before[id] = true
	}
	return len(c.turns) == 0
}

// peersIn returns, for each host of the groups, the other hosts that share one with it.
func peersIn(groups []Placement) map[afloat.HostID][]afloat.HostID {
	peers := map[afloat.HostID][]afloat.HostID{}
	for _, p := range groups {
		for _, id := range p.Hosts {
			peers[id] = append(peers[id], p.Hosts...)
		}
	}
	for id, all := range peers {
		peers[id] = except(slices.Compact(slices.Sorted(slices.Values(all))), id)
	}
	return peers
}

// mayOverlap reports whether later waves may begin before a wave has ended.
func (r *roller) mayOverlap(wave []afloat.HostID) bool {
	tested := r.course.action != actionForward || r.proven.Load()
	return tested && r.Soak == 0 && r.Limit > 1 && len(r.course.only) == 0 && len(except(wave, r.trials...)) == len(wave)
}

// mostLeftBehind returns how many hosts of waves[0] may be unfinished when the next wave begins.
func (r *roller) mostLeftBehind(waves [][]afloat.HostID) int {
	first, waiting := map[afloat.HostID]bool{}, map[afloat.HostID]bool{}
	mark(first, waves[0])
	mark(waiting, slices.Concat(waves...))
	getsItsFirst := func(p Placement) bool {
		return slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return first[id] }) &&
			!slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return !waiting[id] })
	}
	if r.course.action == actionForward && slices.ContainsFunc(r.groups, getsItsFirst) {
		return len(waves[0]) / stragglerShare
	}
	return len(waves[0])
}

func countUnfinished(turns []*turn) (count int) {
	for _, t := range turns {
		select {
		case <-t.ended:
		default:
			count++
		}
	}
	return count
}

// runWave records waves[0] in the fencing lock's state, and takes its hosts through their steps. If waves may overlap, it
// returns no hosts as soon as a later wave has one that can begin. Otherwise it waits for every unfinished host, and
// returns the hosts of the wave that were not postponed because of a dead host.
func (r *roller) runWave(ctx context.Context, c *crew, number int, waves [][]afloat.HostID) (taken []afloat.HostID, err error) {
	if r.failing.Load() { // A host of an earlier wave has failed, or has met a pause.
		return nil, cmp.Or(c.jobs.Wait(), r.interrupted())
	}
	overlaps := len(waves) > 1 && r.mayOverlap(waves[0])
	turns := c.admit(r, waves[0])
	err = r.beat(ctx, func(claim *Claim) { claim.Wave, claim.Waves, claim.Hosts = number, number-1+len(waves), c.claimed() })
	if err != nil {
		return nil, err
	}
	r.emit(Event{Phase: PhaseWave, Detail: listed("host", waves[0])})
	for _, t := range turns {
		if len(t.after) > 0 {
			c.jobs.Go(func() error { return r.takeLateTurn(ctx, c, t) })
			continue
		}
		c.slots <- struct{}{}
		c.jobs.Go(func() error { return r.takeTurn(ctx, c, t) })
	}
	if r.Soak > 0 && len(waves) > 1 {
		r.ahead.urge(waves[1][:min(len(waves[1]), r.Limit)])
	}
	for peers, most := peersIn(r.groups), r.mostLeftBehind(waves); overlaps && r.interrupted() == nil; <-c.ended {
		if countUnfinished(turns) <= most && c.hasOpening(waves[1:], peers) {
			return nil, nil
		}
	}
	err = c.jobs.Wait()
	for _, t := range turns {
		if !t.heldUp {
			taken = append(taken, t.job.id)
		}
	}
	return taken, err
}

// takeTurn updates one host. The caller must hold one of the tokens in c.slots that limit concurrency, which takeTurn
// releases. After a host fails, no other host begins a step, but none is canceled, so a restart in progress is
// completed.
func (r *roller) takeTurn(ctx context.Context, c *crew, t *turn) error {
	settled := true
	defer func() { c.end(t, settled) }()
	leaveSlot, id := sync.OnceFunc(func() { <-c.slots }), t.job.id
	defer leaveSlot()
	if t.job.leaveSlot = leaveSlot; r.Limit == 1 { // One host at a time means that the next begins only once this one is done.
		t.job.leaveSlot = func() {}
	}
	r.ahead.noteTurn(id)
	err := t.job.roll(ctx)
	if t.heldUp = errors.Is(err, errHeldUp); t.heldUp {
		r.emit(Event{Host: id, Phase: PhasePassedOver, Detail: err.Error()})
		return nil
	}
	if err == nil {
		r.unclaim(c, t)
	}
	if settled = r.passOver(ctx, id, err) || err == nil; settled || errors.Is(err, errAnotherFailed) {
		return nil
	}
	r.failing.Store(true)
	return err
}

// unclaim takes a host that is done out of the fencing lock's state, with the next heartbeat. A controller that takes
// over undrains the hosts that are listed there, and up to version 0.1.0 a host then also ends an operator's drain.
func (r *roller) unclaim(c *crew, t *turn) {
	c.mu.Lock()
	t.inHand = false
	c.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claim.Hosts = except(r.claim.Hosts, t.job.id)
}

// takeLateTurn rolls a host after its peers of earlier waves have finished, and after the check that comes between
// waves. If one of those peers is postponed because of a dead host, this host is postponed too, and both are planned
// again.
func (r *roller) takeLateTurn(ctx context.Context, c *crew, t *turn) error {
	for _, earlier := range t.after {
		<-earlier.ended
		t.heldUp = t.heldUp || earlier.heldUp
	}
	if t.heldUp || r.failing.Load() {
		c.end(t, true)
		return nil
	}
	err := r.paused()
	if err == nil {
		err = r.checkService(ctx)
	}
	if err == nil {
		c.mu.Lock()
		t.inHand = true
		c.mu.Unlock()
		err = r.beat(ctx, func(claim *Claim) { claim.Hosts = c.claimed() })
	}
	if err != nil {
		r.failing.Store(true)
		c.end(t, true)
		return err
	}
	c.slots <- struct{}{}
	return r.takeTurn(ctx, c, t)
}
