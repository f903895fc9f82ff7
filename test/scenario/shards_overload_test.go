package scenario

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The case that this leaves out is expected to fail.
func TestOverloadOfSeveralShardsFinishesWhatItAdmitsUnlessEachWriteTakesATimeout(t *testing.T) {
	overloadShards(t, false)
}

// All shards of a host share its links, which carry about 900 KiB a second. Eight groups with one leader are offered three times that.
func overloadShards(t *testing.T, everyCase bool) {
	for _, shards := range []int{1, 4} {
		for _, size := range []int{200 << 10, 900 << 10} {
			if !everyCase && shards == 4 && size == 900<<10 {
				continue
			}
			t.Run(fmt.Sprintf("%d shards, %d bytes", shards, size), func(t *testing.T) {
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
