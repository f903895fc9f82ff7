// Package dispatch is the part of a client that is the same for every protocol. It follows each group's leader, passes over hosts
// that are down or silent, gives writes request ids, and retries under them. The clients of packages route and kv are built on it.
// Use it directly only for a client with a protocol of your own.
//
// O is the protocol's operation, and R its reply. The package does no I/O and starts no goroutine, except for its timers.
package dispatch

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/afloat-raft/afloat"
)

// Protocol is what differs between clients. Its methods must not block, and must not call a [Group], since its lock may be held.
type Protocol[O, R any] interface {
	// GroupOf returns the group that an operation is for. It is called again before each retry, so a request follows a
	// key that moves. A write that may have run keeps its request id at the new group, with a Done of 0.
	GroupOf(op *O) *Group[O, R]
	// Probe returns a cheap read without effects, for the same group as the operation near. Its answer must name the
	// leader and a committed index. forIndex says whether the dispatcher needs the index, or only wants to find out who
	// leads.
	Probe(near *O, forIndex bool) O
	// Judge classifies an answer that has a Refusal, or was Lost.
	Judge(*Request[O, R], Answer[R]) Judgement[O, R]
	// Doubt tells the protocol that the groups' members may have changed, so that it fetches them again.
	Doubt()
	// Closed returns an error once the client is closed.
	Closed() error
}

// Options describe a [Dispatcher]. All are required.
type Options struct {
	// Name begins every error.
	Name string
	// Patience is how long a group may go without serving a request before the dispatcher asks its other members who
	// leads. If the host answers nothing at all, for any group, the dispatcher waits only a quarter of that.
	Patience time.Duration
	// MaxInFlight bounds the requests under way. Beyond it they fail with [afloat.ErrBusy].
	MaxInFlight int
}

// Dispatcher routes and retries a client's requests until they end. It is safe for concurrent use.
type Dispatcher[O, R any] struct {
	options  Options
	protocol Protocol[O, R]
	// spareCalls reuses calls, because garbage collection is what limits a client with a small heap.
	spareCalls sync.Pool

	// Every request writes inFlight twice, so the padding keeps it off the cache line of the fields that every request
	// reads.
	_        cpu.CacheLinePad
	inFlight atomic.Int64
}

// New returns a dispatcher.
func New[O, R any](p Protocol[O, R], o Options) *Dispatcher[O, R] {
	return &Dispatcher[O, R]{options: o, protocol: p, spareCalls: sync.Pool{New: func() any { return new(call[O, R]) }}}
}

// Request is an operation, and what must be known of it to retry it safely.
type Request[O, R any] struct {
	Op    O
	Write bool
	// Repeatable means that a write needs no request id, because the state machine deduplicates it by itself.
	Repeatable bool
	// ID, unless zero, is the caller's own request id. The dispatcher then assigns none, and never holds the write back
	// (hold.go).
	ID afloat.RequestID
	// Bytes is about the size of the operation. A large one waits longer before it is sent to a busy host again.
	Bytes int
	// ResultBytes is the largest possible size of the result. Set it if that is large. It reduces how many writes are
	// in flight, so that the group can keep every result for retries.
	ResultBytes int
	// Heard, unless nil, is overwritten with the answer to each attempt as it arrives.
	Heard *Answer[R]
	// LastTurn, unless zero, is a deadline for overload. If the request is still being held back or refused as overload
	// then, it fails with [afloat.ErrBusy]. While that overload lasts, like requests fail at their first refusal.
	LastTurn time.Time
}

// Numbered reports whether the dispatcher gives the request an id.
func (r *Request[O, R]) Numbered() bool { return r.Write && !r.Repeatable && r.ID.Seq == 0 }

// Lifetime is all that a request needs of its context.
type Lifetime interface{ Err() error }

// Do retries a request until it has an answer, or ctx ends. Unless the protocol has judged the request [Answered], an error
// matches [afloat.ErrNotApplied] if no attempt can have taken effect, and otherwise [afloat.ErrUnknown].
func (d *Dispatcher[O, R]) Do(ctx context.Context, req *Request[O, R]) (reply R, err error) {
	answered := make(chan struct{})
	call := d.newCall(ctx, req, func(r R, e error) {
		reply, err = r, e
		close(answered)
	})
	if call == nil {
		return reply, err
	}
	call.begin()
	select {
	case <-answered:
	case <-ctx.Done():
		call.giveUp(ctx.Err())
		<-answered
	}
	return reply, err
}

// Submit is Do without waiting. It calls done exactly once, perhaps before it returns. done must not block, but may call Submit.
// The end of ctx is noticed within a quarter of [Options.Patience].
func (d *Dispatcher[O, R]) Submit(ctx Lifetime, req *Request[O, R], done func(R, error)) {
	if call := d.newCall(ctx, req, done); call != nil {
		call.reusable = true
		call.begin()
	}
}

// InFlight counts the requests under way.
func (d *Dispatcher[O, R]) InFlight() int { return int(d.inFlight.Load()) }

// newCall returns the call for a request. If it refuses the request, it calls done with the error, and returns nil.
func (d *Dispatcher[O, R]) newCall(ctx Lifetime, req *Request[O, R], done func(R, error)) *call[O, R] {
	var err error
	switch inFlight := d.inFlight.Add(1); {
	case ctx.Err() != nil:
		err = fmt.Errorf("%s: %w: %w", d.options.Name, ctx.Err(), afloat.ErrNotApplied)
	case inFlight > int64(d.options.MaxInFlight):
		err = fmt.Errorf("%s: %d requests are in flight: %w", d.options.Name, d.options.MaxInFlight, afloat.ErrBusy)
	}
	if err != nil {
		var none R
		d.inFlight.Add(-1)
		done(none, err)
		return nil
	}
	call := d.spareCalls.Get().(*call[O, R]) //nolint:forcetypeassert // nothing else is put there
	call.ctx, call.Request, call.done = ctx, *req, done
	call.group = d.protocol.GroupOf(&call.Op)
	return call
}
