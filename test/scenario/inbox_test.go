package scenario

import (
	"fmt"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Both groups are on one shard, whose loop is held up while large writes to group 1 arrive.
func TestLargeWritesThatFillTheInboxGetNoSmallWriteOfAnotherGroupRefused(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, with(oldBuild, func(c *afloat.Config) { c.MaxPendingBytes, c.Shards = 4<<20, 1 }))
		c.Create(2, "tally")
		host, held, release := c.Host(1), make(chan struct{}), make(chan struct{})
		// It is the loop that refuses a write to a group which is not there.
		host.Group(3).Submit(afloat.Request{}, func(afloat.Result, error) { close(held); <-release })
		<-held
		for range 10 {
			host.Group(1).Submit(afloat.Request{Command: make([]byte, 900<<10)}, func(afloat.Result, error) {})
		}
		small := make(chan error, 1)
		host.Group(2).Submit(afloat.Request{}, func(_ afloat.Result, err error) { small <- err })
		close(release)
		check(t, <-small)
	})
}

// BenchmarkRefusal is what a write costs that is refused, because its group's state machine hangs and its memory is full.
func BenchmarkRefusal(b *testing.B) {
	for _, bytes := range []int{100, 64 << 10} {
		b.Run(fmt.Sprint(bytes), func(b *testing.B) {
			release := make(chan struct{})
			defer close(release)
			c := afloattest.Start(b, 1, waiters(func(afloat.HostID, afloat.GroupID) { <-release }, func(c *afloat.Config) { c.MaxPendingBytes = 1 << 20 }))
			c.Create(1, "tally")
			group, request := c.Host(1).Group(1), afloat.Request{Command: make([]byte, bytes)}
			b.ReportAllocs()
			for b.Loop() {
				group.Submit(request, func(afloat.Result, error) {})
			}
		})
	}
}
