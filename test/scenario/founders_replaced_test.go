package scenario

import (
	"context"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The group has moved from its three founders to three other hosts, which are up and within reach. The founders'
// machines are then replaced, and their new disks accepted, as they should be. "Calling again is safe", says CreateGroup.
func TestCreateDoesNotFoundAgainAGroupThatHasLeftItsThreeFounders(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// The founders cannot tell this from a new group beside three hosts that are down, so they must wait.
func TestCreateDoesNotFoundAgainAGroupWhoseHostsAreAllSilent(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

func TestAFoundingNamesTheSilentPeerThatItWaitsForAndCanBeToldToDoWithout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 4, oldBuild)
		c.Kill(4)
		c.Eventually("the founders have answered", func() bool {
			_, err := c.Host(1).Create(within(t, 300*time.Millisecond), 1, "tally", 1, 2, 3)
			if err == nil {
				t.Fatal("the group was founded without host 4's answer")
			}
			return strings.Contains(err.Error(), "waits for hosts [4]")
		})
		_, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), NeverServed: true})
		check(t, err)

		c.Host(1).BanPeer(4)
		_, err = c.Host(1).Create(c.Context(), 2, "tally", 1, 2, 3)
		check(t, err)
	})
}

// Host 1 is started without peers, so all that it knows of the group's hosts is from a founding of another group.
func TestAHostThatAnotherFoundingHasNamedMustAnswerToo(t *testing.T) {
	for name, other := range map[string]afloat.NewGroup{
		"only by its address": {ID: 2, Kind: "tally", Founders: ids(1, 2, 3), NeverServed: true},
		"as a founder":        {ID: 2, Kind: "tally", Founders: ids(1, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startCluster(t, 4, oldBuild)
				c.Create(1, "tally", 4)
				write(t, c.Leader(1), 3)
				other.Addresses = map[afloat.HostID]string{2: c.Host(2).Addr(), 3: c.Host(3).Addr(), 4: c.Host(4).Addr()}
				c.Kill(4)
				c.Restart(1, with(oldBuild, func(c *afloat.Config) { c.Peers = nil }))
				_, _ = c.Host(1).CreateGroup(within(t, time.Second), other)
				if _, err := c.Host(1).Create(within(t, 2*time.Second), 1, "tally", 1, 2, 3); err == nil {
					t.Fatal("group 1 was founded a second time")
				}
			})
		})
	}
}

func TestAFounderThatWasMistypedAndCorrectedHoldsUpNoLaterFounding(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		mistyped := afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 33), Addresses: map[afloat.HostID]string{33: "127.0.0.1:1"}}
		_, err := c.Host(1).CreateGroup(within(t, 300*time.Millisecond), mistyped)
		wantErr(t, err, afloat.ErrUnknown)
		c.Create(1, "tally")
		c.Create(2, "tally")
	})
}
