//go:build known_failures

package afloat_test

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
)

// Only a store that the old build has run on knows of that build. Here every disk is replaced, one at a time, before the commit.
func TestAGroupWhoseStoresAreAllNewSinceItMovedToDiskCanBeTakenBack(t *testing.T) {
	var disks [4]ownDisk
	inMemory := afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: kindOf(1, tally{})}
	onDisk := afloattest.Build{Release: afloat.V2(flat.Driver()), Configure: func(c *afloat.Config) {
		c.Kinds = []afloat.Kind{disks[c.ID].kind()}
	}}
	c := startGroup(t, 3, 3, inMemory)
	write(t, c.Leader(1), 3)
	for _, id := range c.IDs() {
		c.Stop(id)
		c.Wipe(id)
		check(t, c.Start(id, onDisk))
		c.WaitHealthy(1, id)
		c.Accept(id)
	}
	time.Sleep(5 * time.Second) // a snapshot that a peer has needed stays full for a while
	write(t, c.Leader(1), 2)
	for _, id := range c.IDs() {
		wantCount(t, c.Host(id).Group(1), 5)
		check(t, c.Host(id).Group(1).Snapshot(t.Context()))
	}
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, inMemory))
	}
	for ctx := within(t, 10*time.Second); ; time.Sleep(50 * time.Millisecond) {
		if _, err := c.Host(1).Group(1).Read(ctx, nil); err == nil {
			break
		} else if ctx.Err() != nil {
			t.Fatalf("the old build does not serve: %s", statusOf(t, c.Host(1).Group(1)).Stopped)
		}
	}
	wantCount(t, c.Host(1).Group(1), 5)
}
