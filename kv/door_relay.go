package kv

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/front"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// taggedTurn is how long an overload may hold back a command from the Go client, which has the prefix TAG, before it is
// refused. It is short because that client retries by itself. Any other command may be held back for half of the time
// until its deadline. If it were sent later, it might not be answered in time, and its outcome would be unknown.
const taggedTurn = time.Second

// maxTagged bounds a proxy's commands with the prefix TAG, which do not wait for a turn as those of stock clients do. A
// group takes no more of them once it has as many as are still free, so that a stalled group leaves room for the others.
const maxTagged = 1 << 16

// doorBackend runs a proxy's commands through its one Client. A group remembers only a limited number of clients, so
// all of the proxy's connections share that Client's id.
type doorBackend struct{ *Door }

// relay is the state of one request ([front.Flight]) while the proxy's Client forwards it to the hosts.
type relay struct {
	client *Client
	flight *front.Flight
	heard  dispatch.Answer[Reply] // the last
}

// Err implements [dispatch.Lifetime]. It ends the retries at the request's deadline.
func (r *relay) Err() error {
	if time.Until(r.flight.Deadline) <= 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func (d doorBackend) Start(f *front.Flight) {
	if !d.isConnected() {
		go d.startWhenReady(f)
		return
	}
	group := d.client.routeOf(f.Slot)
	if f.Tagged && group.Pending() >= maxTagged-d.client.calls.InFlight() {
		f.Land(front.ReplyBusy, 0, 0)
		return
	}
	d.client.askAround(group)
	if f.Entry[0] == command.MSet && !group.msets.Load() && !group.batches.Load() {
		d.probeMSet(f, group)
		return
	}
	r := &relay{client: d.client, flight: f}
	op := opOf(f.Slot, f.Entry)
	op.endsAtOverload = f.Tagged && f.Reads() // Its client retries by itself, and could not back off if the proxy hid the refusal.
	req := op.request()
	req.ID, req.Heard = f.ID, &r.heard
	now := time.Now()
	if req.LastTurn = now.Add(f.Deadline.Sub(now) / 2); f.Tagged {
		req.LastTurn = now.Add(taggedTurn)
	}
	d.client.calls.Submit(r, &req, r.ended)
}

func (d doorBackend) startWhenReady(f *front.Flight) {
	ctx, cancel := context.WithTimeout(context.Background(), min(time.Until(f.Deadline), quorumPatience))
	defer cancel()
	if err := d.Ready(ctx); err != nil {
		f.Land(resp.Error("CLUSTERDOWN "+err.Error()), 0, 0)
		return
	}
	d.Start(f)
}

func (r *relay) ended(reply Reply, err error) {
	var text []byte
	switch op := r.flight.Entry[0]; {
	case err != nil:
		text = r.explain(err)
	case op == command.Del, op == command.IncrBy:
		text = redcon.AppendInt(nil, reply.N)
	case !reply.OK:
		text = resp.Nil
	case op == command.Get, op == command.Batch:
		text = resp.Bulk(reply.Value)
	default:
		text = resp.OK
	}
	if f := r.flight; err == nil && f.Tagged && f.MovedTo != r.client.movedTo(f.Slot) { // Its client believes that the slot is in another group.
		f.Land(text, 0, 0)
		return
	}
	r.flight.Land(text, r.heard.Index, r.heard.Leader)
}

// explain turns the Client's error into a reply. It passes on a host's refusal only if no attempt can have taken
// effect.
func (r *relay) explain(err error) []byte {
	failure := (*answer)(&r.heard).failure()
	switch word, _, _ := strings.Cut(failure, " "); {
	case errors.Is(err, afloat.ErrResultLost):
		return replyResultLost
	case !errors.Is(err, afloat.ErrNotApplied):
		return replyUnknown(err)
	case errors.Is(err, ErrAuth):
		return resp.Error("ERR not run: the hosts refuse the door's password")
	case word == "CLUSTERDOWN" && strings.Contains(failure, "is fenced"), word == "ERR", word == "FEATURE", word == "DISKFULL", word == "TOOOLD":
		return resp.Error(failure)
	case word == "TRYAGAIN", errors.Is(err, afloat.ErrBusy):
		return front.ReplyBusy
	}
	return resp.Error("CLUSTERDOWN no leader with a quorum answered in time")
}
