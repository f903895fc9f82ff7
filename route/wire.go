package route

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// attemptTime is the timeout of a call to another host, and pingTime that of a ping. A request does not wait that long
// if other members serve.
const attemptTime, pingTime = 16 * time.Second, 2 * time.Second

// Each call to another host takes a connection, so a burst must queue, or it would use up the file descriptors of both ends.
// One group gets only some of a host's connections, so that its election does not hold up the other groups.
const connectionsPerHost, connectionsPerGroup = 128, 64

var errQueued = errors.New("every connection to the host was busy")

// wire sends a client's calls to one host: through its admin port, or by a direct call if that is this host.
type wire struct {
	*dispatch.Host[op, afloat.Result]
	client  *Client
	to      atomic.Pointer[fleet.Host]
	local   bool
	pinging atomic.Bool

	connections *semaphore.Weighted
	shares      sync.Map // afloat.GroupID to *semaphore.Weighted
}

// wireTo returns the wire to a host, and creates it on first use. Wires are kept for good, and take the address that
// dir has.
func (c *Client) wireTo(dir *fleet.Directory, id afloat.HostID) *wire {
	found, ok := c.wires.Load(id)
	if !ok {
		w := &wire{client: c, connections: semaphore.NewWeighted(connectionsPerHost), local: c.agent != nil && id == c.agent.Self().ID}
		w.to.Store(new(fleet.Host))
		w.Host = dispatch.NewHost(w)
		found, _ = c.wires.LoadOrStore(id, w)
	}
	w := found.(*wire) //nolint:forcetypeassert // nothing else is put there
	if to, listed := dir.Host(id); listed && (dir == c.knownDirectory() || w.to.Load().ID == 0) {
		w.to.Store(&to)
	}
	return w
}

func (w *wire) Send(o *op, id afloat.RequestID, waiter dispatch.Waiter[op, afloat.Result]) error {
	attempt := *o
	if o.Write != nil && o.Write.ID != id {
		attempt.Write = new(*o.Write)
		attempt.Write.ID = id
	}
	go func() { waiter.Answered(w.Host, w.exchange(attempt.ctx, attemptTime, &attempt.call)) }()
	return nil
}

// Ping sends a call for group 0, which does not exist, so the host refuses it at once.
func (w *wire) Ping() {
	if !w.pinging.Swap(true) {
		go func() {
			defer w.pinging.Store(false)
			w.exchange(context.Background(), pingTime, new(call))
		}()
	}
}

func (w *wire) exchange(ctx context.Context, timeout time.Duration, c *call) dispatch.Answer[afloat.Result] {
	a, err := w.ask(ctx, timeout, c)
	switch {
	case errors.Is(err, fleet.ErrDenied):
		a = answer{Failure: denied, Message: err.Error()}
	case errors.Is(err, errQueued):
		return dispatch.Answer[afloat.Result]{Lost: err}
	case ctx.Err() != nil && (err != nil || a.Failure != ""):
		return dispatch.Answer[afloat.Result]{Lost: ctx.Err(), Sent: true}
	case err != nil:
		w.Failed()
		dial, isNet := errors.AsType[*net.OpError](err)
		return dispatch.Answer[afloat.Result]{Lost: err, Sent: !isNet || dial.Op != "dial"}
	}
	if w.Heard(); a.Edition != 0 && w.client.agent == nil && a.Edition != w.client.edition() {
		protocol{w.client}.Doubt() // The client must hear of new hosts while it can still reach an old one.
	}
	return dispatch.Answer[afloat.Result]{Reply: afloat.Result{Data: a.Data, Index: a.Index}, Refusal: a.err(), Index: a.Index, Leader: a.Leader}
}

func (w *wire) ask(ctx context.Context, timeout time.Duration, c *call) (answer, error) {
	if w.local {
		return w.client.answer(ctx, c, nil), nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	share, ok := w.shares.Load(c.Group)
	if !ok {
		share, _ = w.shares.LoadOrStore(c.Group, semaphore.NewWeighted(connectionsPerGroup))
	}
	for _, limit := range [...]*semaphore.Weighted{share.(*semaphore.Weighted), w.connections} { //nolint:forcetypeassert // nothing else is put there
		if limit.Acquire(ctx, 1) != nil {
			return answer{}, errQueued
		}
		defer limit.Release(1) //nolint:gocritic // both are held until the call has ended
	}
	var a answer
	err := w.client.admin.Call(ctx, *w.to.Load(), timeout, endpoint, c, &a)
	return a, err
}
