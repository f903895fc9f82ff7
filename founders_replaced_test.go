//go:build known_failures

package afloat_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// The group has moved from its three founders to three other hosts, which are up and within reach. The founders'
// machines are then replaced, and their new disks accepted, as they should be. "Calling again is safe", says CreateGroup.
func TestCreateDoesNotFoundAgainAGroupThatHasLeftItsThreeFounders(t *testing.T) {
	c := startGroup(t, 6, 3, oldBuild)
	write(t, c.Leader(1), 3)
	for _, id := range ids(4, 5, 6) {
		check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
	}
	check(t, transfer(c, 4))
	for _, id := range ids(1, 2, 3) {
		check(t, change(c, afloat.Change{Remove: ids(id)}))
		c.Kill(id)
		c.Wipe(id)
		c.Reboot(id)
		check(t, c.Start(id, oldBuild))
		check(t, c.Host(id).Join(c.Host(4).ClusterID()))
		c.Accept(id)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	again, err := c.Host(1).Create(ctx, 1, "tally", 1, 2, 3)
	if err != nil {
		return
	}
	got, err := again.Read(ctx, nil)
	check(t, err)
	wantCount(t, c.Host(4).Group(1), 3)
	time.Sleep(time.Second)
	t.Fatalf("group 1 was founded a second time: host 1 reads %d, and host 4 reads 3. They report %v and %v as strangers",
		binary.BigEndian.Uint64(got), statusOf(t, again).OtherHistory, statusOf(t, c.Host(4).Group(1)).OtherHistory)
}
