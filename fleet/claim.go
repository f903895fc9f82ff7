package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// Claim is the fencing lock that a controller must hold to change the fleet, together with a record of what the
// holder is doing. The directory has one claim, which stays there after its controller has ended.
type Claim struct {
	// Epoch is the fencing token. It grows whenever the lock changes hands, and with each pause. Every order names both
	// Epoch and Driver, because a fleet directory that was recovered from a lagging replica gives out the same epochs
	// again.
	Epoch  uint64 `json:"epoch"`
	Driver string `json:"driver"`
	// Held is false once the controller has released this lock. It stays true if the controller was killed.
	Held bool `json:"held"`
	// Beat counts the controller's heartbeats. Seen is the controller's clock at the last one, or the operator's
	// clock at a later pause.
	Beat uint64    `json:"beat"`
	Seen time.Time `json:"seen"`

	// Action is "forward", "back", "commit", "restart", "automatic repair", or a change of membership.
	Action string `json:"action"`
	Goal   Goal   `json:"goal,omitzero"`
	// Wave is the current wave, from 1 to Waves. Hosts lists its hosts, and no other host may be restarted.
	Wave  int             `json:"wave,omitempty"`
	Waves int             `json:"waves,omitempty"`
	Hosts []afloat.HostID `json:"hosts,omitempty"`
	// Working has the hosts that are being worked on, and those with learners that an unfinished move has added. After
	// the controller has released this lock, the hosts whose failure halted it have [PhaseHalted].
	Working map[afloat.HostID]Phase `json:"working,omitempty"`
	// Commands are the restart commands, of this controller or earlier ones, that may still stop a host.
	Commands []OpenCommand `json:"commands,omitempty"`
	Paused   bool          `json:"paused,omitempty"`
	// Halted says why the controller stopped before it had finished.
	Halted string `json:"halted,omitempty"`
	// Extensions holds fields that controllers of later builds have added, by name. A controller keeps any field that
	// it does not set itself.
	Extensions Extensions `json:"extensions,omitempty"`
}

// holder identifies a controller and the epoch of its fencing lock. It is zero in an order that an operator gives
// directly.
type holder struct {
	Epoch  uint64 `json:"epoch,omitzero"`
	Driver string `json:"driver,omitzero"`
}

func (c Claim) holder() holder { return holder{Epoch: c.Epoch, Driver: c.Driver} }

// admits checks that an order or a command comes from the controller that now holds the fencing lock.
func (c Claim) admits(sender holder) error {
	if sender != c.holder() || !c.Held {
		return fmt.Errorf("%w: the claim is now that of %s (%s)", ErrSuperseded, c.Driver, c.Action)
	}
	return nil
}

// sameBeat reports whether the fencing lock in its current state, now, has the same holder and heartbeat count as c,
// which may be nil.
func (c *Claim) sameBeat(now Claim) bool {
	return c != nil && c.holder() == now.holder() && c.Beat == now.Beat
}

func (c Claim) taken() error {
	return fmt.Errorf("%w: %s is running %q; let it finish, or pause the rollout", ErrClaimed, c.Driver, c.Action)
}

// driver is a running controller. It holds the fencing lock, renews it with heartbeats, and gives orders under it.
type driver struct {
	*Client
	holder  holder
	onEvent func(Event)
	halt    context.CancelCauseFunc
	stir    chan struct{} // requests an early heartbeat

	silent atomic.Bool // heartbeats were skipped because an operator's callback was blocked

	eventMu longLock // serializes calls of onEvent
	mu      sync.Mutex
	claim   Claim
	blamed  map[afloat.HostID]Phase // the hosts whose failure halts the run; see crashes.go
	joining replicaSet              // the learners that the claim records; see learners.go

	displaced *Claim // the claim that a healer replaced, and restores when it ends; see healer_claim.go

	// These fields hold the operator's request, and are set before replicas are moved.
	chosen  afloat.HostID   // the host that was named to get votes, even where it holds the application's learners
	leaving []afloat.HostID // the hosts that were named to leave, with any learners that they hold
	planned *Relocation     // unless nil, only the unfinished changes that this plan covers are completed
}

// drive takes the fencing lock, runs work, and releases the lock. The context of work is canceled if the lock is lost.
// A pause that was requested after the call began stops it.
func (c *Client) drive(ctx context.Context, action string, goal Goal, onEvent func(Event),
	work func(context.Context, *driver) error,
) error {
	return c.driveSince(ctx, c.datedOutset(ctx, nil, 0), action, goal, onEvent, work)
}

// driveSince is like drive, for an operator's command that began before this call. outset is the state of the fencing
// lock when the command began, or nil. A pause that was requested since then stops the command.
func (c *Client) driveSince(ctx context.Context, outset *Claim, action string, goal Goal, onEvent func(Event),
	work func(context.Context, *driver) error,
) error {
	claim, err := c.takeClaim(ctx, outset, Claim{Driver: c.driverName(), Held: true, Action: action, Goal: goal})
	if err != nil {
		return err
	}
	ctx, halt := context.WithCancelCause(ctx)
	d := &driver{
		Client: c, holder: claim.holder(), claim: claim, joining: claim.joining(),
		onEvent: onEvent, halt: halt, stir: make(chan struct{}, 1),
	}
	d.claim.Working = nil
	var beating sync.WaitGroup
	beating.Go(func() { d.keepBeating(ctx) })

	if _, err = c.Directory(ctx); err == nil { // read under the lock, so that no other controller can change it
		err = work(ctx, d)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	halt(nil)
	beating.Wait()
	if err != nil {
		d.emit(Event{Phase: PhaseHalted, Detail: err.Error()})
	}
	d.letGo(ctx, err)
	return err
}

// takeClaim acquires the fencing lock, once the previous controller has released it or has sent no heartbeat for a
// lease. The lease only avoids needless takeovers: taking over from a live controller is safe.
func (c *Client) takeClaim(ctx context.Context, outset *Claim, next Claim) (Claim, error) {
	last, held, err := c.watchClaim(ctx)
	judged := last
	if held && last.automatic() && !next.automatic() {
		healers := last
		last, held, err = c.awaitHealer(ctx)
		if judged = last; last.holder() == healers.holder() { // The healer has failed or died, and it was this command that asked it to pause.
			judged.Paused = healers.Paused
		}
	}
	own := c.lastClaim.Load()
	switch untouched := judged.hasOnlyBeenHealedSince(outset); {
	case err != nil:
		return Claim{}, err
	case !untouched && judged.pausedSince(outset):
		return Claim{}, errPausedEarly
	case held && last.Held, next.automatic() && outset != nil && last.holder() != outset.holder(): // A healer changes the epoch when it releases the claim.
		return Claim{}, last.taken()
	case !untouched && last.mayHidePause(outset) && (own == nil || last.Driver != own.Driver): // a caller may carry out several plans in a row
		return Claim{}, fmt.Errorf("%w: other commands have run since this one began, and one may have been a pause; nothing was changed. Run it again to go on", ErrRefused)
	}
	claim, err := c.swapClaim(ctx, last, next)
	if errors.Is(err, ErrClaimed) && c.outset(ctx, nil).pausedSince(&last) {
		err = errPausedEarly
	} else if err == nil {
		c.lastClaim.Store(&claim)
	}
	return claim, err
}

var errPausedEarly = fmt.Errorf("%w since this command began; nothing was changed. Run it again to go on", ErrPaused)

// outset returns the state of the fencing lock when plan p was made, or its current state if there is no plan. It is
// the baseline for detecting a later request to pause. If the fleet directory does not answer, outset uses the state
// that the directory's replicas report. That may be stale or missing, so an old pause may then be mistaken for a new
// one.
func (c *Client) outset(ctx context.Context, p *Plan) *Claim {
	if p != nil && p.outset != nil {
		return p.outset
	}
	if h, err := c.headOnce(ctx); err == nil {
		return &h.Claim
	}
	if s, err := c.surveyToShow(ctx); err == nil && s.claim() != nil {
		return s.claim()
	}
	return &Claim{}
}

// clockSlack is the assumed maximum difference between two operators' clocks.
const clockSlack = 5 * time.Second

// datedOutset returns the baseline for detecting a request to pause, like outset, but for a step that cannot be undone.
// A slow read of the fencing lock may already include a pause that was requested after the command began. So after a
// slow read, a pause counts as new unless it is dated more than slack before the command began. Only `rollout commit`
// uses any slack, since other commands are often run right after a pause.
func (c *Client) datedOutset(ctx context.Context, p *Plan, slack time.Duration) *Claim {
	began := time.Now()
	if seen := c.outset(ctx, p); time.Since(began) < c.timeout || seen.Seen.Before(began.Add(-slack)) {
		return seen
	}
	return &Claim{}
}

// pausedSince reports whether a pause was requested between two states of the fencing lock, earlier and c. It is false
// if earlier is nil.
func (c *Claim) pausedSince(earlier *Claim) bool {
	return earlier != nil && c.Paused && (!earlier.Paused || c.holder() != earlier.holder())
}

// mayHidePause reports whether a pause, followed by another controller that cleared the Paused flag, could have
// happened between two states of the fencing lock, earlier and c. Each of those raises the epoch, except for the first
// pause of a held lock. It is false if earlier is nil or unknown.
func (c *Claim) mayHidePause(earlier *Claim) bool {
	return earlier != nil && earlier.Epoch > 0 && (c.Epoch > earlier.Epoch+1 || earlier.Held && c.Epoch > earlier.Epoch)
}

// rivals returns a blocker for a plan if a live controller holds the fencing lock. It returns nothing if the fleet
// directory does not answer, since that is reported as a separate blocker.
func (c *Client) rivals(ctx context.Context) []string {
	if h, err := c.headOnce(ctx); err != nil || !h.Claim.Held {
		return nil
	}
	if claim, held, err := c.watchClaim(ctx); err == nil && held {
		return []string{claim.taken().Error()}
	}
	return nil
}

// swapClaim takes the fencing lock by compare-and-swap from the state last to next. It fails if the lock has changed
// hands or had another heartbeat since last was read.
func (c *Client) swapClaim(ctx context.Context, last, next Claim) (Claim, error) {
	next.Beat, next.Seen, next.Working = last.Beat, time.Now().UTC(), withJoining(nil, last.joining())
	h, err := c.submit(ctx, command{Op: opTake, holder: holder{Epoch: last.Epoch}, Claim: next})
	return h.Claim, err
}

// lateBeats is how far apart the heartbeats that were in flight when a controller was killed may arrive.
const lateBeats = 200 * time.Millisecond

// watchClaim reports whether a live controller holds the fencing lock. One heartbeat does not prove that, since the
// last heartbeat of a controller that was just killed may still be in flight. So it waits for a second heartbeat that
// arrives distinctly later than the first. A slow read counts as at most a quarter of the lease, because whatever
// delayed it may have delayed the heartbeats too.
func (c *Client) watchClaim(ctx context.Context) (claim Claim, held bool, err error) {
	last, err := c.head(ctx)
	now, stirred := last, false
	var silence time.Duration
	for since := time.Now(); err == nil && now.Claim.Held; {
		switch moved := now.Claim.Beat != last.Claim.Beat; {
		case now.Claim.Epoch != last.Claim.Epoch, moved && stirred && time.Since(since) >= min(c.lease/12, lateBeats):
			return now.Claim, true, nil
		case moved && !stirred:
			stirred, since, silence = true, time.Now(), 0
		case silence >= c.lease, c.lapsed.Load().sameBeat(now.Claim): // a run need not wait again after its plan
			c.lapsed.Store(&now.Claim)
			return now.Claim, false, nil
		}
		last = now
		began := time.Now()
		if err = sleep(ctx, min(c.lease/4, 50*time.Millisecond)); err == nil {
			now, err = c.head(ctx)
		}
		silence += min(time.Since(began), c.lease/4)
	}
	return now.Claim, false, err
}

func (c *Client) driverName() string {
	if c.self != 0 {
		return healerName(c.self) + rand.Text()[:6]
	}
	machine, _ := os.Hostname()
	return fmt.Sprintf("%s/%d/%s", cmp.Or(machine, "unknown"), os.Getpid(), rand.Text()[:6])
}

// beatGap, times the number of hosts in the wave, is the minimum time between two heartbeats that only report progress.
const beatGap = 2 * time.Millisecond

func (d *driver) keepBeating(ctx context.Context) {
	tick := time.NewTicker(d.lease / 6)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		case <-d.stir:
		}
		if d.heldUp.Load() > 0 {
			d.silent.Store(true)
		} else if err := d.keepClaim(ctx); err != nil {
			d.halt(err)
			return
		}
		// Every step of every host requests a heartbeat, and every heartbeat lists all hosts of the wave. This pause
		// keeps the traffic from growing with the square of the wave's size.
		_ = sleep(ctx, min(time.Duration(len(d.inherited()))*beatGap, d.lease/6))
	}
}

// beat applies change to the controller's record in the fencing lock, and sends it as a heartbeat. It returns once the
// fleet directory has recorded it, which the directory does only while this controller still holds the fencing lock.
func (d *driver) beat(ctx context.Context, change func(*Claim)) error {
	d.mu.Lock()
	change(&d.claim)
	d.claim.Beat += 2 // a pause may have used the number between
	d.claim.Seen = time.Now().UTC()
	claim := d.claim
	claim.Working = withJoining(claim.Working, d.joining)
	claim.Commands = slices.Clone(claim.Commands)
	d.mu.Unlock()

	h, err := d.submit(ctx, command{Op: opBeat, holder: d.holder, Claim: claim})
	if err == nil && h.Claim.Paused {
		d.mu.Lock()
		d.claim.Paused = true
		d.mu.Unlock()
	}
	return err
}

// confirm returns just after the fleet directory has confirmed that this controller holds the fencing lock. It asks
// again if the answer took a whole lease, since another controller could have taken over in that time.
func (d *driver) confirm(ctx context.Context) error {
	return retry(ctx, d.patience, func() error {
		asked := time.Now()
		if err := d.beat(ctx, func(*Claim) {}); err != nil || time.Since(asked) < d.lease {
			return err
		}
		return errors.New("the directory is too slow to confirm the claim")
	})
}

// letGo releases the fencing lock, so that the next controller need not wait for the lease to expire.
func (d *driver) letGo(ctx context.Context, outcome error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), d.lease)
	defer cancel()
	if d.displaced != nil && (outcome == nil || errors.Is(outcome, ErrPaused)) {
		_ = d.putBack(ctx) // if this fails, the next healer does it
		return
	}
	_ = d.beat(ctx, func(c *Claim) { // if this fails, the lease runs out
		c.Held, c.Working = false, d.blamed
		if outcome != nil {
			c.Halted = outcome.Error()
		}
	})
}

// paused returns ErrPaused once the operator has asked for a pause.
func (d *driver) paused() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.claim.Paused {
		return fmt.Errorf("%w; run it again to go on", ErrPaused)
	}
	return nil
}

// lastChanceToPause is called before a step that cannot be undone. It confirms the fencing lock with a heartbeat, whose
// reply also says whether a pause was requested.
func (d *driver) lastChanceToPause(ctx context.Context) error {
	return cmp.Or(d.confirm(ctx), d.paused())
}

// inherited returns the hosts of the wave that the fencing lock records. Until this controller begins a wave, that is
// the previous controller's wave.
func (d *driver) inherited() []afloat.HostID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.claim.Hosts)
}

// emit reports a step to the caller's onEvent. It also records the host's phase in the fencing lock's record, where
// status shows it.
func (d *driver) emit(e Event) {
	d.mu.Lock()
	e.Time, e.Wave, e.Waves = time.Now(), d.claim.Wave, d.claim.Waves
	if e.Host != 0 && d.claim.Working[e.Host] != e.Phase {
		if d.claim.Working == nil {
			d.claim.Working = map[afloat.HostID]Phase{}
		}
		if d.claim.Working[e.Host] = e.Phase; e.Phase == PhaseDone || e.Phase == PhasePassedOver {
			delete(d.claim.Working, e.Host)
		}
		nudge(d.stir)
	}
	d.mu.Unlock()

	if d.onEvent != nil {
		d.eventMu.Lock()
		defer d.eventMu.Unlock()
		d.callOperator(func() { d.onEvent(e) })
	}
}

// PauseRollout asks the controller to stop, and waits until it has. A host that is restarting finishes its restart, and
// copies are paused. Running the command again resumes the work. PauseRollout also stops a repair, or any other change
// of hosts. A command that has been planned or begun, but does not hold the fencing lock yet, ends with [ErrPaused].
//
// If the controller is still at work after ten times [ClientOptions.Patience], PauseRollout fails, but the request
// stays in force.
func (c *Client) PauseRollout(ctx context.Context) error {
	before, err := c.head(ctx)
	if err != nil {
		return err
	}
	return c.insist(ctx, restlessFactor*c.patience, func() error {
		if _, err := c.submit(ctx, command{Op: opPause}); err != nil { // repeated at each try, since a controller that takes the claim clears the Paused flag
			return final(err)
		}
		claim, held, err := c.watchClaim(ctx)
		if err != nil {
			return err
		}
		if held {
			return fmt.Errorf("%s has been asked to pause, and is still running %q", claim.Driver, claim.Action)
		}
		if _, err = c.submit(ctx, claim.sealOfPause(&before.Claim)); errors.Is(err, ErrClaimed) || errors.Is(err, ErrSuperseded) {
			return errors.New("a driver has just taken the claim")
		}
		return err
	})
}

// sealOfPause returns the command that completes a pause, once no live controller holds the fencing lock. The command
// makes any takeover or commit that is in flight fail. It normally raises the epoch, because the Paused flag is one bit
// that an earlier pause may have left set.
//
// A silent controller may only be stalled, and needs the lock to finish restarting a host. So the first pause of a
// rollout, rollback or rolling restart, none of which is irreversible, only adds a heartbeat.
func (c Claim) sealOfPause(before *Claim) command {
	keeps := c.Held && slices.Contains([]string{actionForward, actionBack, actionRestart}, c.Action) && c.pausedSince(before)
	if c.Paused, c.Seen = true, time.Now().UTC(); keeps {
		c.Beat++
		return command{Op: opBeat, holder: c.holder(), Claim: c}
	}
	return command{Op: opTake, holder: holder{Epoch: c.Epoch}, Claim: c}
}
