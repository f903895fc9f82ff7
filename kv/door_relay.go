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
)

// taggedTurn is how long an overload may keep a tagged command back, whose client sends it again by itself. Any other may wait for half
// of its time. If it were sent later, it might not be answered in time, and its outcome would be unknown.
const taggedTurn = time.Second

// doorBackend runs a door's commands through its one Client. A group remembers only
// so many clients, so all of a door's connections share that Client's id.
type doorBackend struct{ *Door }

// relay is one flight on its way through the Client.
type relay struct {
	flight *front.Flight
	heard  answer // the last
}

// Err ends the retries at the flight's deadline.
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
	// A read from every group gives the Client their indexes, so that not even the first write to a group must ask for one.
	d.warmUp.Do(func() { d.client.spawn(func() { d.checkQuorum() }) })
	if f.Entry[0] == command.MSet {
		if group := d.client.routes[d.client.Topology().IndexOf(f.Slot)]; !group.msets.Load() && !group.batches.Load() {
			d.probeMSet(f, group)
			return
		}
	}
	r := &relay{flight: f}
	op := opOf(f.Slot, f.Entry)
	op.own, op.heard = f.ID, &r.heard
	now := time.Now()
	if op.lastTurn = now.Add(f.Deadline.Sub(now) / 2); f.Tagged {
		op.lastTurn = now.Add(taggedTurn)
	}
	d.client.start(r, op, r.ended)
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
	r.flight.Land(text, r.heard.index, r.heard.leader)
}

// explain passes on a host's refusal only if no attempt can have taken effect.
func (r *relay) explain(err error) []byte {
	switch word, _, _ := strings.Cut(r.heard.failure, " "); {
	case errors.Is(err, afloat.ErrResultLost):
		return replyResultLost
	case !errors.Is(err, afloat.ErrNotApplied):
		return replyUnknown(err)
	case errors.Is(err, ErrAuth):
		return resp.Error("ERR not run: the hosts refuse the door's password")
	case word == "ERR", word == "FEATURE", word == "DISKFULL", word == "TOOOLD":
		return resp.Error(r.heard.failure)
	case word == "TRYAGAIN", errors.Is(err, afloat.ErrBusy):
		return front.ReplyBusy
	}
	return resp.Error("CLUSTERDOWN no leader with a quorum answered in time")
}
