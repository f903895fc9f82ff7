package scenario

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// All shards of a host share its links, which carry about 900 KiB a second. Eight groups with one leader are offered three times that.
func TestOverloadOfSeveralShardsFinishesWhatItAdmits(t *testing.T) {
	for _, shards := range []int{1, 4} {
		for _, size := range []int{200 << 10, 900 << 10} {
			t.Run(fmt.Sprintf("%d shards, %d bytes", shards, size), func(t *testing.T) {
				if testenv.RealClock && shards == 4 && size == 900<<10 {
					t.Skip("on the real clock and busy cores, a write now and then misses its deadline")
				}
				t.Parallel()
				testenv.Run(t, func(t *testing.T) {
					const groups = 8
					build := limitedBy("network")
					configure := build.Configure
					build.Configure = func(c *afloat.Config) { configure(c); c.Shards = shards }
					c := startCluster(t, 3, build)
					for id := range afloat.GroupID(groups) {
						c.Create(id+1, "tally")
					}
					var o outcomes
					writes, command := 20*(2700<<10)/size, bytes.Repeat([]byte{'x'}, size)
					for i := range writes {
						time.Sleep(20 * time.Second / time.Duration(writes))
						c.Host(afloat.HostID(i%3+1)).Group(afloat.GroupID(i%groups+1)).Submit(afloat.Request{Command: command}, o.count)
					}
					c.Eventually("every write is answered", func() bool { return o.done.Load()+o.busy.Load()+o.other.Load() == int64(writes) })
					elections := uint64(0)
					for id := range afloat.GroupID(groups) {
						elections += statusOf(t, c.Leader(id+1)).Term - 1
					}
					if t.Logf("%d writes were done, %d refused and %d neither, with %d elections", o.done.Load(), o.busy.Load(), o.other.Load(), elections); o.other.Load() > 0 || elections > 0 {
						t.Fail()
					}
				})
			})
		}
	}
}

// Each host leads a group on each of its four shards. The disks take about 900 KiB a second, and are offered three times that.
func TestSmallPaymentsPassAFloodOfLargeWritesFromAllShardsAndLeaders(t *testing.T) {
	if testenv.RealClock {
		t.Skip("the payments have a time limit, which on the real clock would measure the machine")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups, payments, size = 12, 400, 64 << 10
		build := limitedBy("disk")
		configure := build.Configure
		build.Configure = func(c *afloat.Config) { configure(c); c.Shards = 4 }
		c := startCluster(t, 3, build)
		terms := func() (sum uint64) {
			for id := range afloat.GroupID(groups) {
				sum += statusOf(t, c.Leader(id+1)).Term
			}
			return sum
		}
		for id := range afloat.GroupID(groups) {
			c.Create(id+1, "tally")
			c.Eventually("the leaders are spread", func() bool { return c.Leader(id+1).Transfer(t.Context(), afloat.HostID(id%3+1)) == nil })
		}
		var flood, small outcomes
		var late atomic.Int64
		before, command := terms(), bytes.Repeat([]byte{'x'}, size)
		for i := range payments {
			time.Sleep(24 * time.Millisecond)
			group, began := c.Host(afloat.HostID(i%3+1)).Group(afloat.GroupID(i/3%groups+1)), time.Now()
			group.Submit(afloat.Request{Command: command}, flood.count)
			group.Submit(afloat.Request{Command: []byte("x")}, func(result afloat.Result, err error) {
				if time.Since(began) >= time.Second {
					late.Add(1)
				}
				small.count(result, err)
			})
		}
		c.Eventually("every write is answered", func() bool {
			return flood.done.Load()+flood.busy.Load()+flood.other.Load()+small.done.Load()+small.busy.Load()+small.other.Load() == 2*payments
		})
		if small.done.Load() != payments || late.Load() > payments/100 || terms() != before {
			t.Errorf("%d payments were done, and %d took an election timeout, with %d elections", small.done.Load(), late.Load(), terms()-before)
		}
		if flood.done.Load() < 90 || flood.other.Load() > 0 {
			t.Errorf("of the flood, %d writes were done, and %d neither done nor refused", flood.done.Load(), flood.other.Load())
		}
	})
}
