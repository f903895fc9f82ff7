package replica

import "slices"

// coroutine is a call into a state machine that lasts for many jobs, since it reads or writes a stream at a peer's pace. It has a
// goroutine, but that runs only while a job waits in step. So no job waits for the network, and the simulator stays deterministic.
//
// iter.Pull would do the same, but it is fatal to yield from it on a locked thread, as a state machine in C may.
type coroutine struct {
	run func() error
	// turn passes control back and forth. It is nil before the first step.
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

// pause is how the call waits for the next step. It returns errCancelled if the call should return instead.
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

// cancel is the last step, in which every pause fails.
func (c *coroutine) cancel() {
	if c != nil {
		c.cancelled = true
		c.step()
	}
}

// beginCoroutine counts a coroutine as one job until endCoroutine, so that nobody closes the state machine beneath it.
func (r *replica) beginCoroutine(c *coroutine) {
	r.coroutine = c
	r.running++
}

// endCoroutine cancels the replica's coroutine, which no job may be running, and passes on its error once it has returned.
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
