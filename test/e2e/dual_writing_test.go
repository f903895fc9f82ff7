package e2e

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// counters is a load that may fail. Each worker increments a key of its own, and notes the last answer.
type counters struct {
	acknowledged, sent [32]atomic.Int64
}

func counterKey(n int) string { return fmt.Sprint("counter-", n) }

// killUnderLoad kills every host once each counter has taken some more increments, while all are taking more.
func (c *counters) killUnderLoad(f crashedFleet, increments int64) {
	ctx, stop := context.WithCancel(f.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	var served atomic.Int64
	client := f.dial()
	for n := range c.sent {
		workers.Go(func() {
			for done := int64(0); ctx.Err() == nil; {
				c.sent[n].Add(1)
				value, err := client.IncrBy(ctx, counterKey(n), 1)
				if err != nil {
					continue
				}
				if before := c.acknowledged[n].Swap(value); value <= before {
					f.Errorf("%s went from %d to %d", counterKey(n), before, value)
				}
				if done++; done == increments {
					served.Add(1)
				}
			}
		})
	}
	f.eventually("every counter has been incremented", func() bool { return served.Load() == int64(len(c.sent)) })
	f.killAll()
}

func (c *counters) expectEveryIncrement(f crashedFleet) {
	client := f.dial()
	for n := range c.sent {
		text, _, err := client.Get(f.ctx, counterKey(n))
		f.check(err)
		got, _ := strconv.ParseInt(string(text), 10, 64)
		if least, most := c.acknowledged[n].Load(), c.sent[n].Load(); got < least || got > most {
			f.Fatalf("%s reads %q; %d increments were acknowledged, of %d", counterKey(n), text, least, most)
		}
	}
}

// This is what the mirror is for: the new release has crashed everywhere, and its program is not trusted with anything.
func TestTheOldProgramAloneTakesAKilledFleetBack(t *testing.T) {
	t.Parallel()
	for name, afterwards := range map[string]func(crashedFleet, *counters){
		"at once": func(crashedFleet, *counters) {},
		"after it has been killed again moments after each start": func(f crashedFleet, c *counters) {
			for range 3 {
				f.startAll(local.New)
				c.killUnderLoad(f, 1)
			}
			f.startAll(local.New)
			f.killAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, c := crashedFleet{rig: newRig(t, local.Options{Hosts: 5, Groups: 8, HostArgs: []string{"--keep-log", "4KiB"}})}, new(counters)
			f.operate("rollout forward", "--yes")
			f.awaitDualWriting()
			c.killUnderLoad(f, 100)
			afterwards(f, c)

			f.rollBackAll(oldProgram)
			f.startAll(local.Old)
			c.expectEveryIncrement(f)
			f.expectFleet("v1", "flat", "pebble", 1)
		})
	}
}
