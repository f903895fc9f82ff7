package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

const (
	// quickRetries is how many retries are made without a pause. That is enough to try each member of a group, and a
	// new leader is usually there sooner than any backoff would end.
	quickRetries = 4
	maxBackoff   = 50 * time.Millisecond
	// A busy host must read a whole request before it can refuse it. So the wait after such a refusal is
	// multiplied by the request's size in units of busyUnitBytes, up to maxBusyBackoff. See journal/design/client-recovery.md.
	busyUnitBytes, maxBusyBackoff = 2 << 10, 2 * time.Second
	// After the verdict Overloaded, the backoff begins at leastOverloadBackoff, and may double up to
	// maxOverloadBackoff.
	leastOverloadBackoff, maxOverloadBackoff = 16 * time.Millisecond, 600 * time.Millisecond
	// shedGap is how long a group must go without refusing a request for its overload to count as over.
	shedGap = 250 * time.Millisecond
	// retryByteTime holds a client's retries at an overloaded group to about 100 KB a second.
	retryByteTime = 10 * time.Microsecond
	// forgottenPatience is how long a write waits for a silent host's answer, once the group has refused a retry as too
	// old, and so only that host can say whether it ran.
	forgottenPatience = 2 * time.Second
)

var errNoRoute = errors.New("no host is known to hold the group")

// call is one request, over all its attempts. Its group's mutex guards it.
type call[O, R any] struct {
	group *Group[O, R]
	ctx   Lifetime
	Request[O, R]
	done func(R, error)

	began          time.Time // zero while it is held
	seq, after     uint64
	afterAt        time.Time // when after was heard
	previous, next *call[O, R]

	// open counts the attempts that have not been answered. uncertain is set once an attempt is lost, or is answered as
	// unknown. Only an answer from the group itself can then say whether the write ran.
	open      int
	uncertain bool
	forgotten time.Time // when the group first called this number too old, while an attempt was open

	latest   *Host[O, R] // where the last attempt went; nil while waiting to retry
	sent     time.Time
	failures int
	busyWait time.Duration // the last backoff, if the last attempt was refused as overload
	round    *round[O, R]  // nil until a failure was [FailedHere]
	moves    int           // how often it left a host that had not answered
	cause    error         // why the last attempt failed

	// reusable means that the caller keeps no pointer to the call. After the call has ended, it means that nothing else
	// does either, so the call can go back to the pool.
	reusable bool
	ended    bool
	reply    R
	err      error
	// successor, unless nil, is the group to which the call's key has moved, and at which the request continues.
	successor *Group[O, R]
}

// finish passes an ended call's outcome to its caller, or continues the request at its successor. The group must not be
// locked.
func (c *call[O, R]) finish() {
	if c.successor != nil {
		c.goOn()
		return
	}
	c.done(c.reply, c.err)
	if c.reusable {
		spare := &c.group.dispatcher.spareCalls
		*c = call[O, R]{}
		spare.Put(c)
	}
}

// step runs f with the group locked, unless the call has ended.
func (c *call[O, R]) step(f func()) {
	c.group.mu.Lock()
	if !c.ended {
		f()
	}
	c.group.unlock()
}

func (c *call[O, R]) begin() {
	c.step(func() {
		if c.Numbered() {
			c.group.held = append(c.group.held, c)
		} else {
			c.start()
		}
	})
}

func (c *call[O, R]) start() {
	c.began = time.Now()
	c.group.enter(c)
	c.attemptAt(c.began)
}

func (c *call[O, R]) giveUp(why error) { c.step(func() { c.expire(why) }) }

// attempt makes a retry. If the key has moved to another group, it ends this call instead, and finish continues the
// request there.
func (c *call[O, R]) attempt() {
	if now := c.group.protocol.GroupOf(&c.Op); now != c.group {
		if c.successor = now; c.mayBeApplied() && c.Numbered() {
			c.group.departed = append(c.group.departed, c.seq)
			slices.Sort(c.group.departed)
		}
		c.end(nil)
		return
	}
	c.attemptAt(time.Now())
}

// goOn continues a request as a new call to the group to which its key has moved. A write keeps its request id if any
// attempt has or may yet take effect. Otherwise it gets a new id from that group.
func (c *call[O, R]) goOn() {
	next := &call[O, R]{group: c.successor, ctx: c.ctx, Request: c.Request, done: c.done, uncertain: c.mayBeApplied(), failures: c.failures, cause: c.cause}
	if next.uncertain && c.Numbered() {
		next.ID = afloat.RequestID{Client: c.group.clientID, Seq: c.seq, After: c.after}
		next.done = func(reply R, err error) {
			c.group.noteEnded(c.seq)
			c.done(reply, err)
		}
	}
	c.group.dispatcher.inFlight.Add(1)
	next.begin()
}

func (c *call[O, R]) attemptAt(now time.Time) {
	g := c.group
	if why := c.overdue(); why != nil {
		c.expire(why)
		return
	}
	id := c.ID
	if c.Numbered() {
		id = afloat.RequestID{Client: g.clientID, Seq: c.seq, Done: g.done(), After: c.after}
	}
	to, err := g.pick(), errNoRoute
	if c.round != nil {
		to = cmp.Or(c.nextInRound(), to)
	}
	if to != nil {
		err = to.wire.Send(&c.Op, id, c)
	}
	if err != nil {
		if g.moveOn(to); c.round != nil {
			c.noteInRound(to, true)
		}
		if !c.ended {
			c.retry(err, c.backoff())
		}
		return
	}
	c.open++
	if c.latest, c.sent = to, now; c.round != nil {
		to.wire.Ping() // A slow query must not pass for a silent host.
	}
}

func (c *call[O, R]) overdue() error {
	if err := c.group.protocol.Closed(); err != nil {
		return err
	}
	return c.ctx.Err()
}

// backoff returns the longest wait after one more failure.
func (c *call[O, R]) backoff() time.Duration {
	return min(maxBackoff, time.Millisecond<<min((c.failures+1)/2, 6))
}

// missedTurn reports whether the call's [Request.LastTurn] has passed, and it can still be refused cleanly because no
// attempt can have taken effect.
func (c *call[O, R]) missedTurn() bool {
	return !c.LastTurn.IsZero() && !c.mayBeApplied() && time.Until(c.LastTurn) <= 0
}

// shed reports whether a call that was refused as overload should end, and not be retried. The first to end has missed
// its turn. The overload is then known to last, so later calls end at their first refusal, until refusals have stopped
// for shedGap. Much smaller calls are still retried, since they may find a gap.
func (c *call[O, R]) shed() bool {
	g, now := c.group, time.Now()
	switch {
	case c.missedTurn():
		g.shedBytes = c.Bytes
	case c.LastTurn.IsZero() || c.mayBeApplied() || now.After(g.shedUntil) || 2*c.Bytes < g.shedBytes:
		return false
	}
	g.shedUntil = now.Add(shedGap)
	return true
}

// longestBusyWait returns the cap on the backoff under overload. It is long if the group's calls are large or many,
// since their retries would feed the overload. A few small calls retry quickly, so that they find a gap in it.
func (c *call[O, R]) longestBusyWait() time.Duration {
	return min(max(maxBackoff, time.Duration(c.group.calls*c.Bytes)*retryByteTime), maxOverloadBackoff)
}

// backoffAfter returns the wait before the next attempt, given the verdict on the last one.
func (c *call[O, R]) backoffAfter(verdict Verdict) time.Duration {
	switch {
	case verdict == Overloaded:
		return max(c.busyWait, c.backoff())
	case verdict == Busy:
		return min(maxBusyBackoff, c.backoff()*time.Duration(max(1, c.Bytes/busyUnitBytes)))
	case c.failures < quickRetries:
		return 0
	}
	return c.backoff()
}

func (c *call[O, R]) retry(cause error, backoff time.Duration) {
	c.cause, c.latest = cause, nil
	c.failures++
	if backoff == 0 {
		c.attempt()
		return
	}
	jitter := backoff / 2
	if c.busyWait > maxBackoff { // this wait limits the bytes that a busy host must read, so jitter must not halve it
		jitter = backoff / 4
	}
	time.AfterFunc(backoff-jitter+rand.N(jitter), func() { c.step(c.attempt) })
}

// Answered implements [Waiter]. It handles the outcome of one attempt.
func (c *call[O, R]) Answered(from *Host[O, R], a Answer[R]) {
	c.step(func() {
		if c.open--; c.Heard != nil {
			*c.Heard = a
		}
		c.group.sawIndex(a.Index)
		if a.Refusal == nil && a.Lost == nil {
			if c.group.follow(from, a.Leader); a.Index == 0 && a.Leader == 0 { // Another group has answered, to which the key has moved.
				c.group.protocol.Doubt()
			}
			c.reply = a.Reply
			c.end(nil)
			return
		}
		c.failed(from, &a)
	})
}

func (c *call[O, R]) failed(from *Host[O, R], a *Answer[R]) {
	g := c.group
	j := g.protocol.Judge(&c.Request, *a)
	if a.Lost != nil && a.Sent || j.Verdict == Unknown {
		c.uncertain = true
	}
	busyWait := c.busyWait
	switch c.busyWait = 0; j.Verdict {
	case Unknown, Unavailable:
		g.moveOn(from)
	case Misrouted:
		if g.protocol.Doubt(); j.To != nil {
			g.target = j.To
		} else {
			g.moveOn(from)
		}
	case Busy: // The same host is tried again, later.
	case Overloaded:
		if c.shed() {
			c.fail(afloat.ErrBusy)
		} else {
			c.busyWait = min(max(leastOverloadBackoff, 2*busyWait), c.longestBusyWait())
		}
	case TooOld:
		if c.Numbered() {
			g.distrustIndex(c.began.Sub(c.afterAt))
		}
		if !c.renumber() && (c.uncertain || c.open == 0 || !c.awaitsOpenAttempt()) {
			c.fail(j.Err)
		}
	case Invalid:
		if !c.aheadOf(a.Index) || !c.renumber() {
			c.fail(j.Err)
		}
	case Failed:
		c.fail(j.Err)
	case FailedHere:
		if c.round == nil {
			c.round = &round[O, R]{err: j.Err, began: time.Now()}
		}
	case Refused:
		c.open, c.uncertain = 0, false
		c.fail(j.Err)
	case Answered:
		c.reply = j.Reply
		c.end(j.Err)
	}
	if c.round != nil && !c.ended {
		c.noteInRound(from, j.Verdict == FailedHere || a.Lost != nil)
	}
	// If an earlier attempt fails while a later one is under way, there is no need to retry yet.
	if !c.ended && c.latest != nil && (from == c.latest || c.open == 0) {
		c.retry(j.Err, c.backoffAfter(j.Verdict))
	}
}

// renumber gives a write a new request id, and reports whether it has. That is safe only if no attempt under the old one did or can take effect.
func (c *call[O, R]) renumber() bool {
	if c.mayBeApplied() || !c.Numbered() {
		return false
	}
	c.group.leave(c)
	c.group.enter(c)
	c.forgotten = time.Time{}
	return true
}

// awaitsOpenAttempt reports whether a write that was refused as too old should wait a little longer for an earlier
// attempt that is still open. Only that attempt's answer can tell whether the write ran. The wait is limited, because
// that host may be gone, and later writes may be held behind this one.
func (c *call[O, R]) awaitsOpenAttempt() bool {
	if c.forgotten.IsZero() {
		c.forgotten = time.Now()
	}
	return time.Since(c.forgotten) < forgottenPatience
}

// aheadOf reports whether the log index in a write's request id (After) is one that the group has not reached, as can
// happen after a forced recovery.
func (c *call[O, R]) aheadOf(index uint64) bool { return c.Write && index != 0 && index <= c.after }

func (c *call[O, R]) mayBeApplied() bool { return c.Write && (c.uncertain || c.open > 0) }

func (c *call[O, R]) expire(why error) {
	if read := c.group.indexRead; c.began.IsZero() && read != nil {
		c.cause = read.cause
	}
	if c.cause != nil {
		why = fmt.Errorf("%w (the last failure: %s)", why, c.cause.Error())
	}
	c.fail(why)
}

// fail ends the call with an error that matches exactly one of ErrUnknown and ErrNotApplied.
func (c *call[O, R]) fail(why error) {
	switch name, refusal := c.group.options.Name, errors.Is(why, afloat.ErrNotApplied); {
	case c.mayBeApplied() && refusal:
		// ErrNotApplied holds for the last attempt only. So the refusal is kept as text, where errors.Is cannot find
		// it.
		c.end(fmt.Errorf("%s: %w, since an earlier attempt got no answer; a later one got: %s", name, afloat.ErrUnknown, why.Error()))
	case c.mayBeApplied():
		c.end(fmt.Errorf("%s: %w: %w", name, why, afloat.ErrUnknown))
	case refusal:
		c.end(fmt.Errorf("%s: %w", name, why))
	default:
		c.end(fmt.Errorf("%s: %w: %w", name, why, afloat.ErrNotApplied))
	}
}

func (c *call[O, R]) end(err error) {
	c.ended, c.err = true, err
	c.reusable = c.reusable && err == nil && c.open == 0 && c.failures == 0 // Otherwise a link, a timer or the held writes may have it.
	if c.successor == nil {
		var none O
		c.Op = none // A silent host's connection may hold on to the call for long.
	}
	g := c.group
	if !c.began.IsZero() {
		g.leave(c)
	}
	if c == g.indexRead {
		g.indexReadEnded()
		return
	}
	g.dispatcher.inFlight.Add(-1)
	c.next, g.ended = g.ended, c
}
