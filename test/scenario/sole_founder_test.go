package scenario

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// grow brings a group that host 1 founded alone to three voters, and gives it 100 writes.
func grow(t *testing.T, c *afloattest.Cluster) {
	for _, id := range c.IDs()[1:] {
		check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
	}
	write(t, c.Leader(1), 100)
	c.WaitHealthy(1, c.IDs()...)
}

// restartWiped brings host 1 back with an empty disk, and cut off from its peers.
func restartWiped(t *testing.T, c *afloattest.Cluster) (acknowledged uint64) {
	c.Kill(1)
	c.Wipe(1)
	c.Isolate(1)
	check(t, c.Start(1, oldBuild))
	return foundAgain(t, c, time.Second)
}

// foundAgain has host 1 do what it did at its first start, as an application should not, and sends it ten writes.
func foundAgain(t *testing.T, c *afloattest.Cluster, patience time.Duration) (acknowledged uint64) {
	within := func(f func(context.Context)) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		f(ctx)
	}
	within(func(ctx context.Context) { _ = c.Host(1).Init(ctx) })
	within(func(ctx context.Context) { _, _ = c.Host(1).Create(ctx, 1, "tally", 1) })
	within(func(ctx context.Context) {
		for range 10 {
			if _, err := c.Host(1).Group(1).Propose(ctx, nil); err == nil {
				acknowledged++
			}
		}
	})
	return acknowledged
}

func countAt(t *testing.T, g *afloat.Group) uint64 {
	t.Helper()
	got, err := g.Read(t.Context(), nil)
	check(t, err)
	return binary.BigEndian.Uint64(got)
}

func TestAWipedSoleFounderDoesNotStartASecondHistory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 1, oldBuild)
		grow(t, c)
		extra := restartWiped(t, c)
		c.Heal()
		c.WaitHealthy(1, 1, 2, 3)
		for _, id := range c.IDs() {
			if n := countAt(t, c.Host(id).Group(1)); n != 100+extra {
				t.Errorf("host %d reads %d, after %d acknowledged writes; its members are %v",
					id, n, 100+extra, statusOf(t, c.Host(id).Group(1)).Members)
			}
		}
	})
}

func TestAWipedSoleFounderDoesNotDeleteTheOtherReplicas(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 1, oldBuild)
		grow(t, c)
		restartWiped(t, c)
		c.Heal()
		c.WaitHealthy(1, 1, 2, 3)

		leader := c.Leader(1).Leader() // later, the leader's process is restarted
		c.Kill(leader)
		time.Sleep(time.Second)
		check(t, c.Start(leader, oldBuild))
		time.Sleep(2 * time.Second)
		for _, id := range c.IDs() {
			if _, err := c.Host(id).Group(1).Status(t.Context()); err != nil {
				t.Errorf("host %d: %v", id, err)
			}
		}
		t.Logf("the count is %d", countAt(t, c.Host(1).Group(1)))
	})
}

func TestABackupFromWhenItWasTheOnlyVoterDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	restoreSoleVoter(t, 3)
}

// Two silent hosts would by themselves keep it from voting. With one, only the rule for a quorum does.
func TestABackupFromWhenItWasTheOnlyVoterDoesNotServeWithoutItsOnePeer(t *testing.T) {
	t.Parallel()
	restoreSoleVoter(t, 2)
}

// restoreSoleVoter grows a group from one voter to all hosts, and starts the first on its earliest disk, cut off. It must not serve.
func restoreSoleVoter(t *testing.T, hosts int) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, hosts, 1, oldBuild)
		backup := filepath.Join(t.TempDir(), "backup")
		c.Kill(1)
		check(t, os.CopyFS(backup, os.DirFS(c.Dir(1))))
		check(t, c.Start(1, oldBuild))
		grow(t, c)

		c.Kill(1)
		c.Wipe(1)
		check(t, os.CopyFS(c.Dir(1), os.DirFS(backup)))
		c.Reboot(1)
		c.Isolate(1)
		check(t, c.Start(1, oldBuild))
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // an unproven replica first listens for a while
		defer cancel()
		if got, err := c.Host(1).Group(1).Read(ctx, nil); err == nil {
			t.Errorf("a linearizable read gave %d after 100 writes", binary.BigEndian.Uint64(got))
		}
		ctx, cancel = context.WithTimeout(t.Context(), time.Second) // the read has used up its time
		defer cancel()
		if _, err := c.Host(1).Group(1).Propose(ctx, nil); err == nil {
			t.Errorf("one voter of %d acknowledged a write by itself", hosts)
		}
	})
}

// With no partition it is a race with the leader's next dial. After a reboot, not even the mark helps.
func TestAWipedSoleFounderThatIsNotCutOffDoesNotStartASecondHistory(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted=", rebooted), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startGroup(t, 3, 1, oldBuild)
				grow(t, c)
				c.Kill(1)
				c.Wipe(1)
				if rebooted {
					c.Reboot(1)
				}
				write(t, c.Host(2).Group(1), 1)
				time.Sleep(2*time.Second + time.Duration(time.Now().UnixNano()%300)*time.Millisecond)
				check(t, c.Start(1, oldBuild))
				n := 101 + foundAgain(t, c, 3*time.Second)
				c.WaitHealthy(1, 1, 2, 3)
				for _, id := range c.IDs() {
					if got := countAt(t, c.Host(id).Group(1)); got != n {
						t.Fatalf("host %d reads %d of %d", id, got, n)
					}
				}
			})
		})
	}
}

func TestASoleFounderThatWasWipedAndRebootedWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 1, oldBuild)
		grow(t, c)
		cluster := c.Host(1).ClusterID()
		c.Kill(1)
		c.Wipe(1)
		c.Reboot(1)
		c.Isolate(1)
		check(t, c.Start(1, oldBuild))
		if n := foundAgain(t, c, 300*time.Millisecond); n != 0 {
			t.Fatalf("it acknowledged %d writes without knowing its cluster", n)
		}
		check(t, c.Host(1).Join(cluster))
		if n := foundAgain(t, c, 300*time.Millisecond); n != 0 {
			t.Fatalf("it acknowledged %d writes without asking its peers", n)
		}
		c.Heal()
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(1).Group(1), 100)
	})
}
