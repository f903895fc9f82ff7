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
	// Epoch is the fencing token. It grows whenever the claim changes hands, and with each pause. Every order names
	// both Epoch and Driver, because a directory that was recovered from a lagging replica gives out the same epochs
	// again.
	Epoch  uint64 `json:"epoch"`
	Driver string `json:"driver"`
	// Held is false once the controller has released the claim. It stays true if the controller was killed.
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
	// Working has the hosts that are being worked on, and those with learners that an unfinished move has added.
	// After the controller has released the claim, the hosts whose failure halted it have [PhaseHalted].
	Working map[afloat.HostID]Phase `json:"working,omitempty"`
	// Commands are the restart commands, of this controller or earlier ones, that may still stop a host.
	Commands []OpenCommand `json:"commands,omitempty"`
	Paused   bool          `json:"paused,omitempty"`
	// Halted says why the controller stopped before it had finished.
	Halted string `json:"halted,omitempty"`
	// Extensions has what later controllers have added. A controller that does not name a tag leaves it as it is.
	Extensions Extensions `json:"extensions,omitempty"`
}

// holder names a driver and the claim that it acts under. It is zero in an operator's own order.
type holder struct {
	Epoch  uint64 `json:"epoch,omitzero"`
	Driver string `json:"driver,omitzero"`
}

func (c Claim) holder() holder { return holder{Epoch: c.Epoch, Driver: c.Driver} }

// admits checks that an order or a command comes from the claim's present holder.
func (c Claim) admits(sender holder) error {
	if sender != c.holder() || !c.Held {
		return fmt.Errorf("%w: the claim is now that of %s (%s)", ErrSuperseded, c.Driver, c.Action)
	}
	return nil
}

// sameBeat reports whether a claim has had no beat since it was c, which may be nil.
func (c *Claim) sameBeat(now Claim) bool {
	return c != nil && c.holder() == now.holder() && c.Beat == now.Beat
}

func (c Claim) taken() error {
	return fmt.Errorf("%w: %s is running %q; let it finish, or pause the rollout", ErrClaimed, c.Driver, c.Action)
}

// driver holds the claim, and works under it.
type driver struct {
	*Client
	holder  holder
	onEvent func(Event)
	halt    context.CancelCauseFunc
	stir    chan struct{} // asks for a beat ahead of time

	silent atomic.Bool // it has left out beats, because it was held up

	eventMu longLock // puts calls of onEvent in a row
	mu      sync.Mutex
	claim   Claim
	blamed  map[afloat.HostID]Phase // the hosts whose failure halts the run; see crashes.go
	joining replicaSet              // the learners that the claim records; see learners.go

	displaced *Claim // set by a healer, which puts it back; see healer_claim.go

	// These say what the operator has asked for, and are set before a move begins.
	chosen  afloat.HostID   // the host that was named to get votes, even where it holds the application's learners
	leaving []afloat.HostID // the hosts that were named to leave, with any learners that they hold
	planned *Relocation     // unless nil, no unfinished change is finished that this plan does not cover
}

// drive runs work under the claim. Its context ends if the claim is lost. A pause since the call began stops it.
func (c *Client) drive(ctx context.Context, action string, goal Goal, onEvent func(Event),
	work func(context.Context, *driver) error,
) error {
	return c.driveSince(ctx, c.datedOutset(ctx, nil, 0), action, goal, onEvent, work)
}

// driveSince is drive for a command that began when the claim was outset, which may be nil. A pause since then stops it.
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

	if _, err = c.Directory(ctx); err == nil { // read after the swap, so no other driver can change it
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

// takeClaim swaps in a claim, once the last is let go or has been silent for a
// lease. The lease is only manners: taking over from a live driver is safe.
func (c *Client) takeClaim(ctx context.Context, outset *Claim, next Claim) (Claim, error) {
	last, held, err := c.watchClaim(ctx)
	judged := last
	if held && last.automatic() && !next.automatic() {
		healers := last
		last, held, err = c.awaitHealer(ctx)
		if judged = last; last.holder() == healers.holder() { // The healer has failed or died, and the mark of a pause is this command's own.
			judged.Paused = healers.Paused
		}
	}
	own := c.lastClaim.Load()
	switch untouched := judged.hasOnlyBeenHealedSince(outset); {
	case err != nil:
		return Claim{}, err
	case !untouched && judged.pausedSince(outset):
		return Claim{}, errPausedEarly
	case held && last.Held, next.automatic() && outset != nil && last.holder() != outset.holder(): // A healer changes the epoch as it lets go.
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

// outset returns the claim as it was when a plan was begun, or without a plan, as it is now.
// If the directory does not answer, it goes by what its replicas report. That may lag or be missing, so an earlier pause may then count as a later one.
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

// clockSlack is how far the clocks of two operators are taken to differ.
const clockSlack = 5 * time.Second

// datedOutset is outset for a step that cannot be undone. A look that was slow may show a pause which came after the command began, so one counts
// that is dated no more than slack before that. Only a commit has any slack: the other commands often follow a pause at once.
func (c *Client) datedOutset(ctx context.Context, p *Plan, slack time.Duration) *Claim {
	began := time.Now()
	if seen := c.outset(ctx, p); time.Since(began) < c.timeout || seen.Seen.Before(began.Add(-slack)) {
		return seen
	}
	return &Claim{}
}

// pausedSince reports whether a pause has been asked for since the claim was earlier. It is false if that is nil.
func (c *Claim) pausedSince(earlier *Claim) bool {
	return earlier != nil && c.Paused && (!earlier.Paused || c.holder() != earlier.holder())
}

// mayHidePause reports whether there can have been a pause since the claim was earlier, and then another driver, whose swap clears the mark.
// Each takes an epoch, but for the first pause of a claim that is held. It is false if earlier is nil or unknown.
func (c *Claim) mayHidePause(earlier *Claim) bool {
	return earlier != nil && earlier.Epoch > 0 && (c.Epoch > earlier.Epoch+1 || earlier.Held && c.Epoch > earlier.Epoch)
}

// rivals returns a blocker for a plan if a live driver holds the claim. A directory that does not answer is a blocker of its own.
func (c *Client) rivals(ctx context.Context) []string {
	if h, err := c.headOnce(ctx); err != nil || !h.Claim.Held {
		return nil
	}
	if claim, held, err := c.watchClaim(ctx); err == nil && held {
		return []string{claim.taken().Error()}
	}
	return nil
}

// swapClaim succeeds only if last is still the claim, and has not had another beat.
func (c *Client) swapClaim(ctx context.Context, last, next Claim) (Claim, error) {
	next.Beat, next.Seen, next.Working = last.Beat, time.Now().UTC(), withJoining(nil, last.joining())
	h, err := c.submit(ctx, command{Op: opTake, holder: holder{Epoch: last.Epoch}, Claim: next})
	return h.Claim, err
}

// lateBeats is how far apart the beats that a killed driver left on their way may arrive.
const lateBeats = 200 * time.Millisecond

// watchClaim reports whether a live driver holds the claim. One beat proves nothing:
// the last of a driver that was killed a moment ago may still be on its way. So it
// takes another, and not one that came together with the first.
// A look that is slow counts for little of the lease: whatever held it up may have held up the beats too.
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

// beatGap is the least time between two beats that only show progress, for each host of the wave.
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
		// Each step of each host asks for a beat, and a beat names every host of the wave. The pause keeps their product from growing with the square of the wave.
		_ = sleep(ctx, min(time.Duration(len(d.inherited()))*beatGap, d.lease/6))
	}
}

// beat changes the claim, and returns once the directory has recorded that, which
// it does only while the claim is still this driver's.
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

// confirm returns just after the directory has found the claim to be this driver's.
// An answer that was a lease on its way proves nothing: that is time enough to be superseded.
func (d *driver) confirm(ctx context.Context) error {
	return retry(ctx, d.patience, func() error {
		asked := time.Now()
		if err := d.beat(ctx, func(*Claim) {}); err != nil || time.Since(asked) < d.lease {
			return err
		}
		return errors.New("the directory is too slow to confirm the claim")
	})
}

// letGo frees the claim, so that the next driver need not wait out the lease.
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

// lastChanceToPause precedes a step that cannot be undone. The beat brings word of a pause.
func (d *driver) lastChanceToPause(ctx context.Context) error {
	return cmp.Or(d.confirm(ctx), d.paused())
}

// inherited returns the hosts of the claimed wave, which at first is the last driver's.
func (d *driver) inherited() []afloat.HostID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.claim.Hosts)
}

// emit tells the caller of a step, and through the claim, everyone who asks for status.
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

// PauseRollout asks the controller to stop, and waits until it has. A host that is restarting finishes its restart,
// and copies are paused. Running the command again resumes the work. PauseRollout also stops a repair, or any other
// change of hosts. A command that has been planned or begun, but holds no claim yet, ends with [ErrPaused].
//
// If the controller is still at work after ten times [ClientOptions.Patience], PauseRollout fails, but the request
// stays in force.
func (c *Client) PauseRollout(ctx context.Context) error {
	before, err := c.head(ctx)
	if err != nil {
		return err
	}
	return c.insist(ctx, restlessFactor*c.patience, func() error {
		if _, err := c.submit(ctx, command{Op: opPause}); err != nil { // at each try, since a driver that takes the claim clears the mark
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

// sealOfPause returns the command that ends a pause, once no live driver has the claim. It defeats a swap or a commit that is on its way.
// The mark is one bit, which an earlier pause may have left, so a new epoch tells this pause from that.
// A silent driver may only be held up, and needs the claim to see a restart through. So the first pause of a run that restarts hosts, and does nothing for good, only adds a beat.
func (c Claim) sealOfPause(before *Claim) command {
	keeps := c.Held && slices.Contains([]string{actionForward, actionBack, actionRestart}, c.Action) && c.pausedSince(before)
	if c.Paused, c.Seen = true, time.Now().UTC(); keeps {
		c.Beat++
		return command{Op: opBeat, holder: c.holder(), Claim: c}
	}
	return command{Op: opTake, holder: holder{Epoch: c.Epoch}, Claim: c}
}
