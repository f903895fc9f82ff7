package scenario

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// putBack reboots some hosts on old copies, as a restore of their volumes does.
func putBack(t *testing.T, c *afloattest.Cluster, build afloattest.Build, old map[afloat.HostID]string) {
	for id := range old {
		c.Kill(id)
	}
	for id, dir := range old {
		restoreDisk(t, c, id, dir)
		_ = os.Remove(c.Dir(id) + "/PEERS") // as if all were copied at one moment
	}
	for id := range old {
		check(t, c.Start(id, build))
	}
}

// No host outside the group has ever shared a group with those in it.
func TestAGroupWhoseEveryHostIsRestoredDoesNotAnswerWithoutItsWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 6, 3, oldBuild)
		old := copyDisks(t, c, oldBuild, 1, 2, 3)
		c.WaitHealthy(1, 1, 2, 3)
		write(t, c.Leader(1), 5)
		time.Sleep(5 * time.Second) // the promise is for copies that are older than a few seconds
		putBack(t, c, oldBuild, old)
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
		for id := range old {
			waitFoundOld(t, c, id)
		}
	})
}

// fenced founds its groups at the protocol level from which promotions are fenced.
var fenced = afloattest.Build{Release: newBuild.Release, Kinds: []afloat.Kind{{
	Name: "tally", MinProtocol: 3, New: func(afloat.GroupID) afloat.StateMachine { return new(tally) },
}}}

// blackOutBut reboots every host at once, and leaves some dead.
func blackOutBut(t *testing.T, c *afloattest.Cluster, build afloattest.Build, dead ...afloat.HostID) {
	for _, id := range c.IDs() {
		c.Kill(id)
		c.Reboot(id)
	}
	for _, id := range c.IDs() {
		if !slices.Contains(dead, id) {
			check(t, c.Start(id, build))
		}
	}
}

func waitWithholds(t *testing.T, c *afloattest.Cluster, id afloat.HostID, reason string) {
	t.Helper()
	c.Eventually("the host says that it waits for "+reason, func() bool {
		return strings.Contains(statusOf(t, c.Host(id).Group(1)).Withholds, reason)
	})
}

func TestAfterABlackoutOfFifteenHostsAGroupWaitsForAllButTwoOfThem(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 15, 3, fenced)
		write(t, c.Leader(1), 5)
		blackOutBut(t, c, fenced, 13, 14, 15)
		waitWithholds(t, c, 1, "[13 14 15]")
		check(t, c.Start(13, fenced))
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// A leader of 4e5f285d may have promoted without a fence.
func TestBelowTheLevelOfFencesAGroupWaitsForAllButOneHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 15, 3, oldBuild)
		write(t, c.Leader(1), 5)
		blackOutBut(t, c, oldBuild, 14, 15)
		waitWithholds(t, c, 1, "[14 15]")
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 0)
	})
}

func TestLearnersThatAreUpDoNotKeepAGroupFromDoingWithoutTwoHosts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 15, 3, fenced)
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		write(t, c.Leader(1), 5)
		c.WaitHealthy(1, 1, 2, 3, 4, 5)
		blackOutBut(t, c, fenced, 5, 15)
		c.WaitHealthy(1, 1, 2, 3, 4) // Host 5 is on standby until a promotion has begun.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		wantErr(t, c.Leader(1).Change(ctx, afloat.Change{Promote: ids(5)}), context.DeadlineExceeded)
		blackOutBut(t, c, fenced, 5, 15)
		waitWithholds(t, c, 1, "learners [5]")
		blackOutBut(t, c, fenced, 14, 15)
		c.WaitHealthy(1, 1, 2, 3, 4, 5)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The group moves to hosts 4 and 5, which are then silent. Its former hosts are restored, and five of their keepers with them.
func TestAFormerCellThatIsRestoredWithFiveKeepersAnswersNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 16, 3, fenced)
		old := copyDisks(t, c, fenced, 1, 2, 3, 6, 7, 8, 9, 10)
		c.WaitHealthy(1, 1, 2, 3)
		check(t, change(c, afloat.Change{Add: ids(4, 5), Promote: ids(4, 5)}))
		c.WaitHealthy(1, 1, 2, 3, 4, 5)
		check(t, transfer(c, 4))
		check(t, change(c, afloat.Change{Remove: ids(1, 2, 3)}))
		write(t, c.Leader(1), 5)
		c.Kill(4)
		c.Kill(5)
		putBack(t, c, fenced, old)
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
	})
}

func TestNoLearnerIsPromotedUntilMostHostsHaveNotedThatOrAreDeclaredDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 15, 3, fenced)
		for _, id := range c.IDs()[9:] {
			c.Kill(id)
		}
		check(t, change(c, afloat.Change{Add: ids(4)}))
		c.WaitHealthy(1, 1, 2, 3, 4)
		promote := func(ctx context.Context, g *afloat.Group) error { return g.Change(ctx, afloat.Change{Promote: ids(4)}) }
		if err := c.Lead(1, promote); err == nil || !strings.Contains(err.Error(), "9 of the 15 hosts") {
			t.Fatalf("with eight other hosts up, a promotion ends with: %v", err)
		}
		write(t, c.Leader(1), 5)
		for _, id := range ids(1, 2, 3) {
			c.Host(id).CountAsDead(15)
		}
		check(t, c.Lead(1, promote))
	})
}

// Host 1 has fenced, so hosts other than its keepers have a note of the store that it then loses.
func TestAHostOnANewStoreMayDoWithoutTwoHostsToo(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 20, 3, fenced)
		check(t, transfer(c, 1))
		check(t, change(c, afloat.Change{Add: ids(4), Promote: ids(4)}))
		c.Kill(1)
		c.Wipe(1)
		check(t, c.Start(1, fenced))
		c.WaitHealthy(1, 1, 2, 3, 4)
		c.Accept(1)
		write(t, c.Leader(1), 5)
		time.Sleep(4 * time.Second) // nothing shows when it has told every host
		blackOutBut(t, c, fenced, 19, 20)
		c.WaitHealthy(1, 1, 2, 3, 4)
	})
}

// The keepers start later than the two timeouts for which a start waits.
func TestAnOldDiskThatNeedsNoOtherHostWaitsForItsKeepers(t *testing.T) {
	for name, founders := range map[string]int{"it is the only voter": 1, "disks are trusted": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				trusting := with(oldBuild, func(c *afloat.Config) { c.TrustDisk = true })
				c := startGroup(t, 15, founders, trusting)
				old := copyDisks(t, c, trusting, c.IDs()[:founders]...)
				c.WaitHealthy(1, c.IDs()[:founders]...)
				write(t, c.Leader(1), 5)
				time.Sleep(5 * time.Second)
				for _, id := range c.IDs()[founders:] {
					c.Stop(id)
				}
				putBack(t, c, trusting, old)
				wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
				waitWithholds(t, c, 1, "have not answered")
				check(t, c.Start(15, trusting))
				waitFoundOld(t, c, 1)
			})
		})
	}
}

func TestASoleVoterThatIsVouchedForServesWithoutItsKeepers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 15, 1, oldBuild)
		write(t, c.Leader(1), 5)
		for _, id := range c.IDs() {
			c.Stop(id)
		}
		check(t, c.Start(1, oldBuild))
		waitWithholds(t, c, 1, "have not answered")
		check(t, c.Host(1).Vouch(c.Context()))
		c.WaitHealthy(1, 1)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// knowing has a host know only some of the cluster's hosts at its start.
func knowing(build afloattest.Build, hosts afloat.HostID) afloattest.Build {
	return with(build, func(c *afloat.Config) {
		maps.DeleteFunc(c.Peers, func(id afloat.HostID, _ string) bool { return id > hosts })
	})
}

// Hosts 16 to 30 would be enough for a fence by themselves. They leave with no ban, and the hosts that were down never hear of them.
func TestAFenceDoesNotRestOnHostsThatACopyNeverKnew(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		first := knowing(fenced, 15)
		c := startCluster(t, 30, fenced)
		for _, id := range c.IDs()[:15] {
			c.Stop(id)
			_ = os.Remove(c.Dir(id) + "/ROSTERS")
			check(t, c.Start(id, first))
		}
		c.Create(1, "tally", 1, 2, 3)
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		c.WaitHealthy(1, 1, 2, 3, 4, 5)
		for _, id := range c.IDs()[5:15] {
			c.Stop(id)
		}
		for _, id := range ids(1, 2, 3) {
			c.Restart(id, fenced)
			c.WaitHealthy(1, 1, 2, 3, 4, 5)
		}
		promote := func(ctx context.Context, g *afloat.Group) error { return g.Change(ctx, afloat.Change{Promote: ids(4)}) }
		if err := c.Lead(1, promote); err == nil || !strings.Contains(err.Error(), "9 of the 15 hosts") {
			t.Fatalf("with four of the first hosts up, a promotion ends with: %v", err)
		}
		for _, id := range c.IDs()[5:10] {
			check(t, c.Start(id, first))
		}
		check(t, c.Lead(1, promote))
	})
}

func TestInASmallFleetTooAnOldDiskThatNeedsNoOtherHostWaitsForItsKeepers(t *testing.T) {
	for name, founders := range map[string]int{"it is the only voter": 1, "disks are trusted": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				trusting := with(oldBuild, func(c *afloat.Config) { c.TrustDisk = true })
				c := startGroup(t, 2*founders+1, founders, trusting)
				old := copyDisks(t, c, trusting, c.IDs()[:founders]...)
				c.WaitHealthy(1, c.IDs()[:founders]...)
				write(t, c.Leader(1), 5)
				time.Sleep(3 * time.Second) // the promise is for copies that are older than a few seconds
				for _, id := range c.IDs()[founders:] {
					c.Stop(id)
				}
				putBack(t, c, trusting, old)
				wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
				waitWithholds(t, c, 1, "have not answered")
				check(t, c.Start(c.IDs()[founders], trusting))
				waitFoundOld(t, c, 1)
			})
		})
	}
}

// Hosts 1 to 5 have the group, and hosts 9 and 10 are dead.
func TestAmongTenHostsARebootedGroupWaitsForAllButOne(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 10, 5, fenced)
		write(t, c.Leader(1), 5)
		c.Kill(9)
		c.Kill(10)
		for id := afloat.HostID(1); id <= 3; id++ {
			c.Kill(id)
			c.Reboot(id)
		}
		for id := afloat.HostID(1); id <= 3; id++ {
			check(t, c.Start(id, fenced))
		}
		c.Eventually("host 1 has every answer that it can get, and waits for more", func() bool {
			st, err := c.Host(1).Status(t.Context())
			return err == nil && st.Answers.Answered == 7 && st.AwaitsAnswers
		})
		if _, err := c.Host(4).Group(1).Read(within(t, 3*time.Second), nil); err == nil {
			t.Error("the group serves, though two hosts that may know better are silent")
		}
		check(t, c.Start(9, fenced))
		c.WaitHealthy(1, 1, 2, 3, 4, 5)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

func TestAVouchingForOneGroupLeavesTheHostsOtherGroupsWaiting(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Create(2, "tally", 1, 2, 3)
		write(t, c.Leader(1), 5)
		c.WaitHealthy(2, 1, 2, 3)
		blackOutBut(t, c, oldBuild, 3)
		for _, id := range ids(1, 2) {
			check(t, c.Host(id).VouchFor(c.Context(), 1))
		}
		wantCount(t, c.Leader(1), 5)
		if st := statusOf(t, c.Host(1).Group(2)); st.Standing != status.Unproven || st.Leader != 0 {
			t.Errorf("in the other group the replica is %v, and has the leader %d", st.Standing, st.Leader)
		}
	})
}
