//go:build known_failures

package afloat_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 3 cannot tell this from never having been in group 2. Storage.BackupWith, which package fleet uses, is told.
func TestAPlainBackupIsPartialIfAnAcceptedStoreLacksOneOfItsGroups(t *testing.T) {
	c := startGroup(t, 5, 3, oldBuild)
	c.Create(2, "tally", 4, 5, 3)
	write(t, c.Leader(2), 3)
	c.Isolate(4, 5)
	restartEmpty(t, c, 3)
	c.WaitHealthy(1, 1, 2, 3)
	c.Accept(3)
	if c.Host(3).Storage().Backup(io.Discard) == nil {
		t.Fatal("the backup has succeeded without group 2")
	}
}

// The founders cannot tell this from a new group, beside three hosts that have nothing to do with it and are down.
func TestCreateDoesNotFoundAgainAGroupWhoseHostsAreAllSilent(t *testing.T) {
	c := startGroup(t, 6, 3, oldBuild)
	write(t, c.Leader(1), 3)
	for _, id := range ids(4, 5, 6) {
		check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
	}
	check(t, transfer(c, 4))
	for _, id := range ids(1, 2, 3) {
		check(t, change(c, afloat.Change{Remove: ids(id)}))
		restartEmpty(t, c, id)
		check(t, c.Host(id).Join(c.Host(4).ClusterID()))
		c.Accept(id)
	}
	c.Isolate(4, 5, 6)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := c.Host(1).Create(ctx, 1, "tally", 1, 2, 3); err == nil {
		t.Fatal("group 1 was founded a second time")
	}
}
