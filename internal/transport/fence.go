package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// fenceWidth is how many hosts are asked at once to record this store's watermark: see [Transport.Fence].
const fenceWidth = 64

var errNoPoint = errors.New("this host's store has no point to tell")

// FenceOutcome is the result of [Transport.Fence].
type FenceOutcome struct {
	// Noted are the hosts that have durably recorded the watermark, and whose own store an operator has confirmed to be
	// on the real volume.
	Noted []backend.HostID
	// Empty are the hosts that are up, but whose store no operator has confirmed to be on the real volume. A starting
	// host ignores their answers anyway.
	Empty []backend.HostID
	// Missed are the other hosts that were tried.
	Missed []backend.HostID
}

// Fence asks some hosts to durably record the watermark of this host's store, so that they can recognise any older copy
// of the store (see package runs). It returns once enough of them have, or once all have been tried.
func (t *Transport) Fence(hosts []backend.HostID, enough int) (outcome FenceOutcome) {
	type attempt struct {
		host backend.HostID
		err  error
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	waiting, ended, running := runs.Ranked(t.opts.Host, hosts), make(chan attempt, len(hosts)), 0
	for len(outcome.Noted) < enough && len(waiting)+running > 0 {
		for ; running < fenceWidth && len(waiting) > 0; running, waiting = running+1, waiting[1:] {
			go func(host backend.HostID) { ended <- attempt{host, t.tellDurably(ctx, host)} }(waiting[0])
		}
		running--
		switch a := <-ended; {
		case a.err == nil:
			outcome.Noted = append(outcome.Noted, a.host)
		case errors.Is(a.err, errUnaccepted) || errors.Is(a.err, ErrNotJoined):
			outcome.Empty = append(outcome.Empty, a.host)
		default:
			outcome.Missed = append(outcome.Missed, a.host)
		}
	}
	slices.Sort(outcome.Missed)
	return outcome
}

// tellDurably sends the store's current watermark to a host, and returns nil once that host has synced its record of
// it. ctx cancels only the dial.
func (t *Transport) tellDurably(ctx context.Context, host backend.HostID) error {
	c, err := t.openLine(ctx, host, t.limits.dialTimeout)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.ctx, t.limits.acceptTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { c.close(errIdle) })
	point, ok := t.opts.Notebook.Reached()
	if !ok {
		return errNoPoint
	}
	c.writeOnLine(wire.AppendKeepalive(wire.AppendPoint(nil, point)))
	if reply, err := wire.ReadLineFrame(c.stream); err != nil || reply.Kind != wire.LineSync {
		return cmp.Or(err, errNotALine)
	}
	if c.hello.Unaccepted {
		return errUnaccepted
	}
	return nil
}

// succeedFormerStore sends this store's watermark to every known host, if a handshake shows that this host last ran on
// another store. keepers is that handshake, from one of the peers that track this host's watermark. It does so once for
// each store id. Otherwise the hosts would keep only their record of the former store, and their answers would count
// for less when this host next checks whether its disk is an old copy: see [runs.Inquiry].
func (t *Transport) succeedFormerStore(keepers *wire.Hello) {
	point, ok := t.opts.Notebook.Reached()
	if !ok || !answerOf(keepers).RanOnAnother(point.Store) || t.introduced.Swap(point.Store) == point.Store {
		return
	}
	if known := t.Known(); runs.FenceSize(len(known)+1) > 0 {
		t.running.Go(func() { t.Fence(known, len(known)) })
	}
}

func answerOf(theirs *wire.Hello) runs.Answer {
	return runs.Answer{Notes: theirs.Notes, Hosts: theirs.Hosts}
}
