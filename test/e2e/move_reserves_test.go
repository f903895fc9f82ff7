package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// keysIn returns some keys of a range of slots.
func keysIn(slots route.Range, count int) (keys []string) {
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Sprint("key-", i); slots.Has(route.Slot(kv.Slot(key))) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Both tables are nearly full of clients that have gone, as those of old groups are. Seven more clients never say that they are done.
func TestAWriteThatIsSentAgainGetsItsReplyBeforeDuringAndAfterAMoveBetweenFullTables(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2, Release: local.New})
	door := redis.NewClient(&redis.Options{Addr: r.ClientAddrs()[0], MaxRetries: -1, DisableIdentity: true, ReadTimeout: -1})
	t.Cleanup(func() { door.Close() })
	moving, staying := route.Range{First: 0, Last: 4095}, route.Range{First: 8192, Last: kv.Slots - 1}
	writeAll := func(keys []string, count int, id func(i int) (client, seq int)) {
		for low := 0; low < count; low += len(keys) {
			_, err := door.Pipelined(r.ctx, func(p redis.Pipeliner) error {
				for i, key := range keys {
					client, seq := id(low + i)
					p.Do(r.ctx, "ONCE", client, seq, 0, 0, "INCR", key)
				}
				return nil
			})
			r.check(err)
		}
	}
	givers, takers := keysIn(moving, 501), keysIn(staying, 501)
	writeAll(givers[1:], 3500, func(i int) (int, int) { return 10_000 + i, 1 })
	writeAll(takers[1:], 3500, func(i int) (int, int) { return 20_000 + i, 1 })
	// One client counts its requests in each group by itself.
	pay := func() error {
		for _, key := range []string{givers[0], takers[0]} {
			for seq := 1; seq <= 16; seq++ {
				if sum, err := door.Do(r.ctx, "ONCE", 77, seq, 0, 0, "INCRBY", key, 100).Int(); err != nil || sum != 100*seq {
					return fmt.Errorf("payment %d to slot %d gives %d, %v", seq, kv.Slot(key), sum, err)
				}
			}
		}
		return nil
	}
	r.check(pay())
	writeAll(givers[1:], 500, func(i int) (int, int) { return 30_000 + i, 1 })
	writeAll(takers[1:], 500, func(i int) (int, int) { return 40_000 + i, 1 })
	writeAll(givers[1:], 70_000, func(i int) (int, int) { return 1 + i/10_000, 1 + i%10_000 })

	growth, err := kv.NewGrowth(r.ctx, r.Fleet())
	r.check(err)
	resending, stop := context.WithCancel(r.ctx)
	var resender sync.WaitGroup
	defer resender.Wait()
	defer stop()
	resender.Go(func() {
		for resending.Err() == nil && !t.Failed() {
			if err := pay(); err != nil {
				t.Error(err)
			}
		}
	})
	for _, plan := range []move.Plan{
		{Add: []afloat.GroupID{3}, Moves: []move.Move{{Slots: moving, From: 1, To: 2}}},
		{Moves: []move.Move{{Slots: moving, From: 2, To: 3}}},
		{Moves: []move.Move{{Slots: moving, From: 3, To: 1}}},
	} {
		r.check(growth.Run(r.ctx, plan, nil))
		r.check(pay())
	}
}
