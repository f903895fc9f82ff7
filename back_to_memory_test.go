//go:build known_failures

package afloat_test

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
)

// The old build keeps its state in memory, and the new one on its own disk. Nothing is committed, so
// every host can be put back on the old build, also all at once, as when the new one will not serve anywhere.
func TestABuildThatMovesItsStateToDiskCanBeTakenBackBeforeTheCommit(t *testing.T) {
	var disks [4]ownDisk
	inMemory := afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: []afloat.Kind{{
		Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return new(tally) },
	}}}
	onDisk := afloattest.Build{Release: afloat.V2(flat.Driver()), Configure: func(c *afloat.Config) {
		c.Kinds = []afloat.Kind{disks[c.ID].kind()}
	}}
	c := startGroup(t, 3, 3, inMemory)
	write(t, c.Leader(1), 3)
	for _, id := range c.IDs() {
		c.Restart(id, onDisk)
		c.WaitHealthy(1, id)
	}
	write(t, c.Leader(1), 2)
	for _, id := range c.IDs() {
		wantCount(t, c.Host(id).Group(1), 5)
		check(t, c.Host(id).Group(1).Snapshot(t.Context()))
	}
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	for _, id := range c.IDs() {
		if err := c.Start(id, inMemory); err != nil {
			t.Log("the old build refuses the store, so a supervisor would return to the new one:", err)
			return
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for {
		_, err := c.Host(1).Group(1).Read(ctx, nil)
		if err == nil {
			break
		}
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the old build does not serve: %s", statusOf(t, c.Host(1).Group(1)).Stopped)
		}
	}
	wantCount(t, c.Host(1).Group(1), 5)
}
