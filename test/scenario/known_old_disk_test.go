package scenario

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// copyDisk restarts a host, and returns a copy of its store from the moment between the two runs.
func copyDisk(t *testing.T, c *afloattest.Cluster, id afloat.HostID, build afloattest.Build) (old string) {
	return copyDisks(t, c, build, id)[id]
}

// copyDisks does so for some hosts at one moment, so that no copy knows of another's later run.
func copyDisks(t *testing.T, c *afloattest.Cluster, build afloattest.Build, hosts ...afloat.HostID) map[afloat.HostID]string {
	old := map[afloat.HostID]string{}
	for _, id := range hosts {
		old[id] = t.TempDir()
		c.Stop(id)
		check(t, os.CopyFS(old[id], os.DirFS(c.Dir(id))))
	}
	for _, id := range hosts {
		check(t, c.Start(id, build))
	}
	return old
}

// restoreDisk reboots a stopped host's machine on an old copy. The folder stays the same one, as when a volume is restored.
func restoreDisk(t *testing.T, c *afloattest.Cluster, id afloat.HostID, old string) {
	files, err := filepath.Glob(c.Dir(id) + "/*")
	check(t, err)
	for _, file := range files {
		check(t, os.RemoveAll(file))
	}
	check(t, os.CopyFS(c.Dir(id), os.DirFS(old)))
	c.Reboot(id)
}

func waitFoundOld(t *testing.T, c *afloattest.Cluster, id afloat.HostID) {
	t.Helper()
	c.Eventually("the host learns that its disk is old", func() bool {
		st, err := c.Host(id).Status(t.Context())
		return err == nil && st.OldDisk && !st.Accepted
	})
}

// In each case no log can tell the original from its copy.
func TestAnOriginalThatAPeerKnowsToBeOldCatchesUpAndIsNotAccepted(t *testing.T) {
	for name, test := range map[string]struct{ moves, spared, trusts bool }{
		"no group could spare its copy": {moves: true},
		"its copy has the same folder":  {spared: true},
		"disks are trusted":             {moves: true, spared: true, trusts: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				build := with(oldBuild, func(c *afloat.Config) { c.TrustDisk = test.trusts })
				c, up := startGroup(t, 3, 3, build), ids(1, 2, 3)
				if c.WaitHealthy(1, up...); !test.spared {
					c.Stop(3)
					up = ids(1, 2)
				}
				other := t.TempDir()
				c.Stop(2)
				check(t, os.CopyFS(other, os.DirFS(c.Dir(2))))
				check(t, c.Start(2, with(build, func(c *afloat.Config) {
					if test.moves {
						c.Dir = other
					}
				})))
				c.WaitHealthy(1, up...)
				write(t, c.Leader(1), 3)
				c.Kill(2)
				if c.Reboot(2); !test.moves {
					restoreDisk(t, c, 2, other)
				}
				if !test.spared {
					check(t, c.Start(3, build))
					c.WaitHealthy(1, 1, 3)
				}
				check(t, c.Start(2, build))

				waitFoundOld(t, c, 2)
				c.WaitHealthy(1, c.IDs()...)
				wantCount(t, c.Host(2).Group(1), 3)
				seatAccepted := func() bool {
					return slices.ContainsFunc(statusOf(t, c.Leader(1)).Members, func(m afloat.MemberStatus) bool { return m.Host == 2 && m.Accepted })
				}
				if wantErr(t, c.Host(2).Accept(c.Context()), afloat.ErrOldDisk); seatAccepted() {
					t.Fatal("the original has an accepted seat")
				}
				check(t, c.Host(2).AcceptOld(c.Context()))
				c.Eventually("its seat is accepted on the operator's word", seatAccepted)
				c.Restart(2, oldBuild)
				if got := statusOf(t, c.Host(2).Group(1)).Standing; got != status.Proven {
					t.Fatalf("after a restart it is %s, so its mark has not followed its new id", got)
				}
			})
		})
	}
}

// oldDiskBesideALaggard leaves three writes on host 1 alone, which is dead. Host 2 has an old disk, and host 3 has lagged; both are stopped.
// Host 4 has heard host 2 since that copy was made, and is no member of any group that the copy has.
func oldDiskBesideALaggard(t *testing.T, build afloattest.Build) *afloattest.Cluster {
	c := startGroup(t, 4, 3, build)
	c.WaitHealthy(1, 1, 2, 3)
	c.Stop(3)
	old := copyDisk(t, c, 2, build)
	c.WaitHealthy(1, 1, 2)
	write(t, c.Leader(1), 3)
	check(t, transfer(c, 2))
	check(t, change(c, afloat.Change{Add: ids(4)}))
	c.WaitHealthy(1, 1, 2, 4)
	c.Kill(1)
	c.Kill(2)
	c.Kill(4)
	c.Reboot(4) // its notes are durable
	check(t, c.Start(4, build))
	restoreDisk(t, c, 2, old)
	return c
}

func TestAVouchingIsRefusedForADiskThatAnyHostKnowsToBeOld(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := oldDiskBesideALaggard(t, oldBuild)
		c.Isolate(2)
		for range 5 { // more starts than the newer disk has had
			check(t, c.Start(2, oldBuild))
			c.Kill(2)
		}
		c.Heal()
		check(t, errors.Join(c.Start(2, oldBuild), c.Start(3, oldBuild)))
		wantErr(t, c.Host(2).Vouch(c.Context()), afloat.ErrOldDisk)
		wantCountOrNoAnswer(t, c.Host(3).Group(1), 3)
		check(t, c.Start(1, oldBuild))
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(2).Group(1), 3)
	})
}

func TestATrustedDiskThatAnyHostKnowsToBeOldStartsStale(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		trusting := with(oldBuild, func(c *afloat.Config) { c.TrustDisk, c.ElectionTimeout = true, time.Second })
		c := oldDiskBesideALaggard(t, trusting)
		check(t, errors.Join(c.Start(3, trusting), c.Start(2, trusting)))
		if got := statusOf(t, c.Host(2).Group(1)).Standing; got != status.Stale {
			t.Fatalf("the old disk starts %s", got)
		}
		check(t, c.Start(1, trusting))
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(2).Group(1), 3)
	})
}

// The original still has its mark, on the machine that the host has left.
func TestTheOriginalOfASoleVoterDoesNotServeOnceItsCopyHasMetAnotherHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := with(oldBuild, func(c *afloat.Config) { c.ElectionTimeout = time.Second })
		c := startGroup(t, 3, 1, build)
		dir, runtime := t.TempDir(), afloattest.RuntimeDir(t)
		c.Stop(1)
		check(t, os.CopyFS(dir, os.DirFS(c.Dir(1))))
		check(t, c.Start(1, with(build, func(c *afloat.Config) { c.Dir, c.RuntimeDir = dir, runtime })))
		check(t, c.Host(1).Vouch(c.Context()))
		grow(t, c)
		c.Kill(1)
		check(t, c.Start(1, build))
		if got := statusOf(t, c.Host(1).Group(1)); got.Leader == 1 {
			t.Fatal("the original has elected itself")
		}
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 100)
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 100)
	})
}

// goneOnFromOldDisks returns a group whose hosts 1 and 2 have taken three writes on old disks. Only host 3, which is stopped, knows better.
func goneOnFromOldDisks(t *testing.T) (*afloattest.Cluster, afloattest.Build) {
	build := with(oldBuild, func(c *afloat.Config) { c.ElectionTimeout = time.Second })
	c := startGroup(t, 3, 3, build)
	c.WaitHealthy(1, c.IDs()...)
	old := copyDisks(t, c, build, 1, 2)
	check(t, transfer(c, 3))
	c.WaitHealthy(1, c.IDs()...)
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	for id, dir := range old {
		restoreDisk(t, c, id, dir)
		check(t, c.Start(id, build))
		check(t, c.Host(id).Vouch(c.Context()))
	}
	c.WaitHealthy(1, 1, 2)
	write(t, c.Leader(1), 3)
	return c, build
}

// The operator has vouched for two old disks while the only host that knew better was away. The writes since must keep their quorum.
func TestLateNewsOfOldDisksDoesNotStopAGroupThatHasGoneOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, build := goneOnFromOldDisks(t)
		check(t, c.Start(3, build))
		waitFoundOld(t, c, 1)
		waitFoundOld(t, c, 2)
		write(t, c.Host(1).Group(1), 3)
		wantCount(t, c.Host(2).Group(1), 6)
	})
}

func TestLateNewsOfOldDisksDoesNotStopAGroupThatIsBetweenLeaders(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c, build := goneOnFromOldDisks(t)
		c.Stop(1)
		c.Stop(2)
		check(t, errors.Join(c.Start(3, build), c.Start(1, build), c.Start(2, build)))
		waitFoundOld(t, c, 1)
		waitFoundOld(t, c, 2)
		time.Sleep(5 * time.Second)
		_, err := c.Host(1).Group(1).Read(within(t, 5*time.Second), nil)
		check(t, err)
	})
}

func TestAHealedDiskThatIsFoundOldAfterARebootCountsAsAnyOtherButIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, build := goneOnFromOldDisks(t)
		for _, id := range ids(1, 2) {
			c.Stop(id)
			c.Reboot(id)
		}
		check(t, errors.Join(c.Start(3, build), c.Start(1, build)))
		waitFoundOld(t, c, 1)
		wantErr(t, c.Host(1).Vouch(c.Context()), afloat.ErrOldDisk)
		if got := statusOf(t, c.Host(1).Group(1)).Standing; got != status.Unproven {
			t.Fatalf("the replica is %s", got)
		}
	})
}

// The old disks return at other addresses, so the four newer voters cannot call them. No log on those disks names the four.
func TestOldDisksAskTheHostsThatTheirLogsDoNotName(t *testing.T) {
	for _, late := range []time.Duration{0, 4 * time.Second} {
		t.Run(fmt.Sprint("their network comes after ", late), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				build := with(oldBuild, func(c *afloat.Config) { c.ElectionTimeout = time.Second })
				c := afloattest.StartInMemory(t, 7, build)
				c.Create(1, "tally", 1, 2, 3)
				c.WaitHealthy(1, 1, 2, 3)
				old := copyDisks(t, c, build, 1, 2, 3)
				c.WaitHealthy(1, 1, 2, 3)
				for _, id := range ids(4, 5, 6, 7) {
					check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
				}
				write(t, c.Leader(1), 5)
				c.WaitHealthy(1, c.IDs()...)
				for id, dir := range old {
					c.Kill(id)
					restoreDisk(t, c, id, dir)
				}
				for _, id := range ids(4, 5, 6, 7) {
					c.Restart(id, reaching(build, func(peer afloat.HostID) bool { return peer > 3 }))
				}
				var online atomic.Bool
				online.Store(late == 0)
				for id := range old {
					check(t, c.Start(id, reaching(build, func(afloat.HostID) bool { return online.Load() })))
				}
				time.Sleep(late)
				online.Store(true)
				wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
				wantCount(t, c.Host(7).Group(1), 5)
			})
		})
	}
}

// reaching returns a build whose dials of all other hosts find no route.
func reaching(build afloattest.Build, reaches func(afloat.HostID) bool) afloattest.Build {
	return with(build, func(c *afloat.Config) {
		dial := c.Dial
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			for id, listed := range c.Peers {
				if address == listed && !reaches(id) {
					return nil, syscall.EHOSTUNREACH
				}
			}
			return dial(ctx, address)
		}
	})
}

// Hosts 1 to 3 come back on old disks, and elect each other while the only host that knows better is away. Nobody has vouched for them.
func TestOldDisksThatHaveOnlyElectedEachOtherAreMadeStaleByLateNews(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("they restart: ", restarts), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startGroup(t, 4, 3, oldBuild)
				old := map[afloat.HostID]string{}
				for _, id := range ids(1, 2, 3) {
					c.WaitHealthy(1, 1, 2, 3)
					old[id] = copyDisk(t, c, id, oldBuild)
				}
				check(t, transfer(c, 1))
				check(t, change(c, afloat.Change{Add: ids(4)}))
				c.Restart(1, oldBuild)
				check(t, transfer(c, 1))
				c.WaitHealthy(1, c.IDs()...)
				write(t, c.Host(4).Group(1), 3)
				for _, id := range c.IDs() {
					c.Kill(id)
				}
				for id, dir := range old {
					restoreDisk(t, c, id, dir)
					check(t, os.RemoveAll(filepath.Join(c.Dir(id), "PEERS"))) // as if the three were copied at one moment
				}
				check(t, errors.Join(c.Start(1, oldBuild), c.Start(2, oldBuild), c.Start(3, oldBuild)))
				if c.WaitHealthy(1, 1, 2, 3); restarts {
					c.Restart(1, oldBuild)
					c.WaitHealthy(1, 1, 2, 3)
				}
				seat := statusOf(t, c.Host(1).Group(1)).Seat
				check(t, c.Start(4, oldBuild))
				c.Eventually("host 1 gives up its seat", func() bool { return statusOf(t, c.Host(1).Group(1)).Seat != seat })
			})
		})
	}
}
