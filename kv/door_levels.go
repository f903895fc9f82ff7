package kv

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/front"
)

// A proxy finds out a group's application level by probing it with writes that have no effect. It cannot probe with
// real commands: if one attempt were lost and the next refused for its level, the command's outcome would be unknown. A
// level never falls, so one successful probe is enough.

// probeBatchesEvery is how often a group that has not accepted a batch yet is probed again, while commands queue up for
// it.
const probeBatchesEvery = 2 * time.Second

// probeMSet checks that a group's application level allows MSET, and then sends the client's request f. It checks with
// a write whose request id names a log index that no group reaches, so that the write never runs. The reply is FEATURE
// if the level is too low, and ERR otherwise.
func (d doorBackend) probeMSet(f *front.Flight, group *groupRoute) {
	r := &relay{client: d.client, flight: f}
	near := readIn(f.Slot, indexPrefix)
	op := opOf(near.slot, command.Entry(command.MSet, command.Key(near.entry), nil))
	req := op.request()
	req.ID, req.Heard = afloat.RequestID{Client: group.ClientID(), Seq: math.MaxInt64, After: math.MaxInt64}, &r.heard
	d.client.calls.Submit(r, &req, func(_ Reply, err error) {
		if err != nil && !strings.HasPrefix((*answer)(&r.heard).failure(), "ERR ") {
			f.Land(r.explain(errors.Join(err, afloat.ErrNotApplied)), r.heard.Index, r.heard.Leader)
			return
		}
		group.msets.Store(true)
		d.Start(f)
	})
}

// CanBatch reports whether a slot's group is known to accept batches. If not, it probes the group in the background
// with an empty batch.
func (d doorBackend) CanBatch(slot int) bool {
	if !d.isConnected() {
		return false
	}
	r := d.client.routeOf(slot)
	if r.batches.Load() {
		return true
	}
	now, last := int64(time.Since(d.client.epoch)+probeBatchesEvery), r.probedAt.Load()
	if (last == 0 || now-last >= int64(probeBatchesEvery)) && r.probedAt.CompareAndSwap(last, now) {
		d.client.spawn(func() {
			ctx, cancel := context.WithTimeout(d.client.life, probeBatchesEvery)
			defer cancel()
			near := readIn(slot, indexPrefix)
			if _, err := d.client.Do(ctx, opOf(near.slot, command.Entry(command.Batch, command.Key(near.entry)))); err == nil {
				r.batches.Store(true)
			}
		})
	}
	return false
}

func (d doorBackend) GroupOf(slot int) int { return d.client.Topology().groupOf(slot) }
