package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A TLS handshake costs both ends about a millisecond of processor time, also if it times out. When a whole fleet
// starts on busy machines, so many can run at once that most time out and are repeated, which keeps the machines busy.
// Two rules end that. See journal/design/handshakes-after-a-blackout.md.
//
// First, while handshakes succeed slowly, all are given longer. Silence alone stretches nothing, since a fresh
// connection is the quickest way to find that a path has healed.
//
// Second, once a handshake with a peer has timed out, each dial of that peer takes one of a few turns, which the host's
// other such peers share. A peer that answers, or whose machine does not, needs no turn. So a dead or frozen peer never
// holds up a sound one.

var errSlowHandshake = errors.New("the handshake did not finish")

// patienceFactor is how many times as long as the slowest recent success a handshake may take.
const patienceFactor = 8

// slowest remembers the longest of the handshakes that have lately succeeded.
type slowest struct {
	mu    sync.Mutex
	took  time.Duration
	until time.Time
}

func (s *slowest) note(took, remember time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); took >= s.took || now.After(s.until) {
		s.took, s.until = took, now.Add(remember)
	}
}

func (s *slowest) recent() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.until) {
		return 0
	}
	return s.took
}

// withPatience returns a context that ends after least, or later while handshakes succeed slowly.
func (t *Transport) withPatience(least time.Duration) (context.Context, context.CancelFunc) {
	began := time.Now()
	ctx, cancel := context.WithCancelCause(t.ctx)
	go func() {
		for left := least; left > 0; left = min(patienceFactor*t.slowest.recent(), t.limits.patientDialTimeout) - time.Since(began) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(left):
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

// Congested reports whether handshakes are slow, so that any which can wait should.
func (t *Transport) Congested() bool {
	return t.slowest.recent() > t.limits.dialTimeout/2 || t.calls.Load() >= int64(t.limits.redials)
}

// awaitTurn waits until a host may be dialled, or ctx ends. The caller must then call end with the outcome of its dial
// and handshake.
func (t *Transport) awaitTurn(ctx context.Context, host backend.HostID) (end func(error)) {
	p := t.ensurePeer(host)
	p.mu.Lock()
	prompt := p.prompt
	p.mu.Unlock()
	if prompt == nil {
		return p.noteHandshake
	}
	select {
	case t.turns <- struct{}{}:
	case <-prompt:
		return p.noteHandshake
	case <-ctx.Done():
		return func(error) {}
	}
	turn, leave := t.withPatience(t.limits.dialTimeout + t.limits.acceptTimeout) // A patient dial of a dead machine needs none.
	context.AfterFunc(turn, func() { <-t.turns })
	return func(err error) {
		p.noteHandshake(err)
		leave()
	}
}

// noteHandshake records the outcome of a dial and its handshake.
func (p *peer) noteHandshake(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !errors.Is(err, errSlowHandshake) {
		p.waiveTurns()
	} else if p.prompt == nil {
		p.prompt = make(chan struct{})
	}
}

// waiveTurns lets the peer be dialled without a turn. The caller holds p.mu.
func (p *peer) waiveTurns() {
	if p.prompt != nil {
		close(p.prompt)
		p.prompt = nil
	}
}
