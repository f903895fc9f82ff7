package scenario

import (
	"os"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// waitForAcceptance waits until a host says that its replica will get no seat until some other hosts are accepted.
func waitForAcceptance(t *testing.T, c *afloattest.Cluster, id afloat.HostID, of ...afloat.HostID) {
	t.Helper()
	c.Eventually("the host says whose stores it waits for", func() bool {
		st, err := c.Host(id).Status(t.Context())
		return err == nil && !st.Accepted && st.Replicas.Waiting == 1 && slices.Equal(st.Replicas.AwaitsAcceptance, of)
	})
}

// A mount is broken, and the machines are rebooted one at a time, by an operator who heeds no warning.
// The mount is then mended, and all reboot together. No disk is ever lost, copied or restored.
func TestVolumesThatMissARollingRebootDoNotTakeTheGroupBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, oldBuild)
		write(t, c.Leader(1), 3)
		acknowledged := uint64(3)
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Reboot(id)
			check(t, os.Rename(c.Dir(id), c.Dir(id)+".volume"))
			check(t, c.Start(id, oldBuild))
			switch id {
			case 1, 2:
				c.WaitHealthy(1, c.IDs()...)
			case 3, 4:
				waitForAcceptance(t, c, id, 1, 2)
			case 5:
				continue // only the two disks beneath are left, and they are no quorum
			}
			write(t, c.Leader(1), 25)
			acknowledged += 25
		}
		if _, err := c.Host(1).Group(1).Propose(t.Context(), nil); err == nil {
			t.Fatal("a write was acknowledged that is on no volume")
		}
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Reboot(id)
			check(t, os.Rename(c.Dir(id), c.Dir(id)+".beneath"))
			check(t, os.Rename(c.Dir(id)+".volume", c.Dir(id)))
		}
		for _, id := range c.IDs() {
			check(t, c.Start(id, oldBuild))
		}
		wantCountOrNoAnswer(t, c.Host(1).Group(1), acknowledged)
		for _, id := range c.IDs() {
			_ = c.Host(id).Vouch(c.Context()) // one that has learned that it was replaced says so
		}
		c.WaitHealthy(1, c.IDs()...)
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), acknowledged)
		}
	})
}

func TestTheThirdDiskThatDiesWaitsUntilAnEarlierOneIsAccepted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, oldBuild)
		write(t, c.Leader(1), 3)
		for _, id := range ids(1, 2) {
			restartEmpty(t, c, id)
			c.WaitHealthy(1, c.IDs()...)
		}
		restartEmpty(t, c, 3)
		waitForAcceptance(t, c, 3, 1, 2)
		if _, err := c.Host(3).Group(1).Peek(t.Context(), nil); err == nil {
			t.Fatal("a replica without a seat has answered")
		}
		c.Accept(1)
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(3).Group(1), 3)
	})
}

func TestNeitherFoundingNorAddingAVoterAcceptsAStore(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 1, oldBuild)
		restartEmpty(t, c, 2, 3)
		_, err := c.Host(1).Create(c.Context(), 2, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrNotAccepted)
		wantErr(t, c.Leader(1).AddVoter(c.Context(), 2, c.Host(2).Addr()), afloat.ErrNotAccepted)
		c.Accept(2)
		check(t, c.Leader(1).AddVoter(c.Context(), 2, c.Host(2).Addr()))
		check(t, c.Leader(1).AddVoter(c.Context(), 3, c.Host(3).Addr())) // one of three may be on any store
		wantErr(t, c.Host(3).Group(1).Change(c.Context(), afloat.Change{Remove: ids(2)}), afloat.ErrNotAccepted)
		c.Create(2, "tally")
		for _, group := range []afloat.GroupID{1, 2} {
			for _, m := range statusOf(t, c.Leader(group)).Members {
				if m.Accepted != (m.Host != 3) {
					t.Errorf("group %d has %+v", group, m)
				}
			}
		}
	})
}
