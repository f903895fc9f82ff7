package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
)

// Gate holds back the answers to a host's writes, reads and tasks while the host checks whether it is still allowed to
// answer. The replicas go on meanwhile, so it causes no election. The zero value is open, and so is nil. It is safe for
// concurrent use.
type Gate struct {
	holds atomic.Int32 // changed under mu
	mu    sync.Mutex
	held  []heldAnswer
	ended error
	// refusal is nil unless the host refuses requests: see hold.go.
	refusal atomic.Pointer[standingRefusal]
	// failedWrites counts the writes that the host has admitted, and then failed through no fault of the caller. A
	// forwarded write counts at its leader too, since a rollout judges a host by this number.
	failedWrites atomic.Uint64
	// errors counts each failed write or read once, on the host that its caller asked.
	errors errorCounts
}

// FailedWrites returns how many writes have ended by overload, a timeout, a full disk or a replica that stopped.
func (g *Gate) FailedWrites() uint64 { return g.failedWrites.Load() }

func (g *Gate) countFailure(err error) {
	if g != nil && causeOf(err) >= 0 {
		g.failedWrites.Add(1)
	}
}

type heldAnswer struct {
	group  backend.GroupID
	write  bool
	result Result
	err    error
	done   func(Result, error)
}

// withdraw ends the request without its answer. A write may have taken effect.
func (a *heldAnswer) withdraw(why error) {
	if a.write {
		why = unknown(why)
	}
	a.done(Result{}, why)
}

// Hold shuts the gate until every hold has been released. A release may be repeated.
func (g *Gate) Hold() (release func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds.Add(1)
	return sync.OnceFunc(func() {
		var freed []heldAnswer
		g.mu.Lock()
		if g.holds.Add(-1) == 0 {
			freed, g.held = g.held, nil
		}
		g.mu.Unlock()
		for _, a := range freed {
			a.done(a.result, a.err)
		}
	})
}

// End fails the requests whose answers are held, and those whose answers arrive while the gate stays shut.
func (g *Gate) End(why error) {
	g.mu.Lock()
	held := g.held
	g.held, g.ended = nil, why
	g.mu.Unlock()
	for _, a := range held {
		a.withdraw(why)
	}
}

// drop fails the requests of one group whose answers are held.
func (g *Gate) drop(group backend.GroupID, why error) {
	if g == nil {
		return
	}
	var dropped []heldAnswer
	g.mu.Lock()
	g.held = slices.DeleteFunc(g.held, func(a heldAnswer) bool {
		if a.group == group {
			dropped = append(dropped, a)
		}
		return a.group == group
	})
	g.mu.Unlock()
	for _, a := range dropped {
		a.withdraw(why)
	}
}

// pass delivers an answer now if the gate is open, and otherwise holds it until the gate opens.
func (g *Gate) pass(a heldAnswer) {
	if g == nil || g.holds.Load() == 0 {
		a.done(a.result, a.err)
		return
	}
	g.mu.Lock()
	open, ended := g.holds.Load() == 0, g.ended
	if !open && ended == nil {
		a.result.Data = slices.Clone(a.result.Data)
		g.held = append(g.held, a)
	}
	g.mu.Unlock()
	if open {
		a.done(a.result, a.err)
	} else if ended != nil {
		a.withdraw(ended)
	}
}

// answerRead delivers a query's result through the gate.
func (s *Shard) answerRead(q *Read, result Result, err error) {
	s.config.Gate.CountError(err)
	s.config.Gate.pass(heldAnswer{group: q.Group, result: result, err: err, done: q.Done})
}
