package afloat_test

import (
	"testing"

	"github.com/afloat-raft/afloat"
)

// Both groups are on one shard, whose loop is held up while large writes to group 1 arrive.
func TestLargeWritesThatFillTheInboxGetNoSmallWriteOfAnotherGroupRefused(t *testing.T) {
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
}
