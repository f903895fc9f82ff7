package replica

import "slices"

// coroutine is a call into a state machine that spans many jobs, since it reads or writes a streamed snapshot at a
// peer's pace. The call has its own goroutine, but that runs only while a job waits in step. So no job waits for the
// network, and the simulator stays deterministic.
//
// iter.Pull would do the same, but yielding from it on a locked OS thread is a fatal error, and a state machine written
// in C may do that.
type coroutine struct {
	run func() error
	// turn passes control back and forth between the job and the call's goroutine. It is nil before the first step.
	turn            chan struct{}
	cancelled, done bool
	err             error
}

// step lets the call run until it pauses or returns.
func (c *coroutine) step() {
	switch {
	case c.done:
		return
	case c.turn != nil:
		c.turn <- struct{}{}
	default:
		c.turn = make(chan struct{})
		go func() {
			defer close(c.turn)
			c.err = c.run()
			c.done = true
		}()
	}
	<-c.turn
}

// pause is called on the coroutine's own goroutine. It returns control to the job, and waits for the next step. It
// returns errCancelled if the call should give up.
func (c *coroutine) pause() error {
	if !c.cancelled {
		c.turn <- struct{}{}
		<-c.turn
	}
	if c.cancelled {
		return errCancelled
	}
	return nil
}

// cancel makes every pause fail from now on, and runs the call until it returns. c may be nil.
func (c *coroutine) cancel() {
	if c != nil {
		c.cancelled = true
		c.step()
	}
}

// beginCoroutine counts a coroutine as a running job until endCoroutine, so that the state machine is not closed while
// the coroutine uses it.
func (r *replica) beginCoroutine(c *coroutine) {
	r.coroutine = c
	r.running++
}

// endCoroutine cancels the replica's coroutine, and calls then with its error once it has returned. No job may be
// running the coroutine.
func (r *replica) endCoroutine(then func(error)) {
	c := r.coroutine
	r.background(c.cancel, func() {
		r.coroutine = nil
		r.running--
		then(c.err)
	})
}

// CancelStreams ends the goroutines of a shard that will never be closed, as when the simulator has killed its host. No job may be running.
func (s *Shard) CancelStreams() {
	for _, r := range slices.Concat(s.ordered, s.departed) {
		r.coroutine.cancel()
	}
}
