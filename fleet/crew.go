package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// Among a hundred machines, one is always several times slower than the rest. If each wave waited for its last host, a
// rollout would take as long as if all hosts were that slow. So in a forward rollout with no observation period between
// waves, the next wave begins when all but a tenth of the current wave is done. A host that shares a group with a
// straggler waits for it. The hosts that are being worked on therefore never share a group, and the fencing lock lists
// all of them. See journal/design/stragglers.md.

// stragglerShare sets how many hosts may be unfinished when the next wave begins: one in every stragglerShare.
const stragglerShare = 10

// crew tracks the hosts whose waves have begun and that are not finished yet.
type crew struct {
	jobs  errgroup.Group
	slots chan struct{} // one for each host that counts against the limit

	mu    sync.Mutex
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
	return &crew{slots: make(chan struct{}, limit), turns: map[afloat.HostID]*turn{}}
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

func (c *crew) end(t *turn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.turns, t.job.id)
	close(t.ended)
}

// runWave records waves[0] in the fencing lock's state, and takes its hosts through their steps. It returns early, with
// no hosts, if it leaves stragglers behind. Otherwise it waits for every unfinished host, and returns the hosts of the
// wave that were not postponed because of a dead host.
func (r *roller) runWave(ctx context.Context, c *crew, number int, waves [][]afloat.HostID) (taken []afloat.HostID, err error) {
	turns, next := c.admit(r, waves[0]), slices.Concat(waves[1:min(2, len(waves))]...)
	err = r.beat(ctx, func(claim *Claim) { claim.Wave, claim.Waves, claim.Hosts = number, number-1+len(waves), c.claimed() })
	if err != nil {
		return nil, err
	}
	r.emit(Event{Phase: PhaseWave, Detail: listed("host", waves[0])})
	ended, begun, unhindered := make(chan struct{}, len(turns)), 0, next
	for _, t := range turns {
		if len(t.after) > 0 {
			unhindered = except(unhindered, t.job.circle...)
			c.jobs.Go(func() error { return r.takeLateTurn(ctx, c, t, next) })
			continue
		}
		c.slots <- struct{}{}
		begun++
		c.jobs.Go(func() error {
			defer func() { ended <- struct{}{} }()
			return r.takeTurn(ctx, c, t)
		})
	}
	r.snapshotAhead(ctx, unhindered)
	if r.course.action == actionForward && r.Soak == 0 && r.Limit > 1 && len(next) > 0 && begun >= stragglerShare {
		for range begun - begun/stragglerShare {
			<-ended
		}
		if r.interrupted() == nil {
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
	defer c.end(t)
	leaveSlot, id := sync.OnceFunc(func() { <-c.slots }), t.job.id
	defer leaveSlot()
	if t.job.leaveSlot = leaveSlot; r.Limit == 1 { // One host at a time means that the next begins only once this one is done.
		t.job.leaveSlot = func() {}
	}
	err := t.job.roll(ctx)
	if t.heldUp = errors.Is(err, errHeldUp); t.heldUp {
		r.emit(Event{Host: id, Phase: PhasePassedOver, Detail: err.Error()})
		return nil
	}
	if r.passOver(ctx, id, err) || err == nil || errors.Is(err, errAnotherFailed) {
		return nil
	}
	r.failing.Store(true)
	return err
}

// takeLateTurn rolls a host after its straggling peers have finished. If one of those is postponed because of a dead
// host, this host is postponed too, and both are planned again.
func (r *roller) takeLateTurn(ctx context.Context, c *crew, t *turn, next []afloat.HostID) error {
	for _, earlier := range t.after {
		<-earlier.ended
		t.heldUp = t.heldUp || earlier.heldUp
	}
	if t.heldUp || r.failing.Load() {
		c.end(t)
		return nil
	}
	c.mu.Lock()
	t.inHand = true
	c.mu.Unlock()
	if err := r.beat(ctx, func(claim *Claim) { claim.Hosts = c.claimed() }); err != nil {
		r.failing.Store(true)
		c.end(t)
		return err
	}
	c.slots <- struct{}{}
	r.snapshotAhead(ctx, slices.DeleteFunc(slices.Clone(next), func(id afloat.HostID) bool { return !slices.Contains(t.job.circle, id) }))
	return r.takeTurn(ctx, c, t)
}
