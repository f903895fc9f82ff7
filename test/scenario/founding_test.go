package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

func TestAClusterAndAGroupAreFoundedOnlyOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, oldBuild)
		wantErr(t, c.Host(1).Init(t.Context()), afloat.ErrExists)
		wantErr(t, c.Host(2).Init(t.Context()), afloat.ErrInvalid)
		for _, founders := range [][]afloat.HostID{{1, 2, 3}, {4}, {4, 3, 2}, {2, 1, 3}} {
			_, err := c.Host(founders[0]).Create(c.Context(), 1, "tally", founders...)
			wantErr(t, err, afloat.ErrExists)
		}
		_, err := c.Host(4).Group(1).Status(t.Context())
		wantErr(t, err, afloat.ErrNoReplica)
	})
}

func TestALaterFounderReportsNoGroupOfAnotherKindAndNoneOnceItIsClosed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		later := c.Host(2)
		_, err := later.Create(c.Context(), 1, "tally", 1, 2, 3)
		check(t, err)
		if _, err = later.Create(c.Context(), 1, "ledger", 1, 2, 3); !errors.Is(err, afloat.ErrExists) {
			t.Errorf("for another kind the call gives %v", err)
		}
		c.Kill(2)
		_, err = later.Create(c.Context(), 1, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrStopped)
	})
}

// restartEmpty starts hosts again with new disks, after a reboot.
func restartEmpty(t *testing.T, c *afloattest.Cluster, hosts ...afloat.HostID) {
	for _, id := range hosts {
		c.Kill(id)
		c.Wipe(id)
		c.Reboot(id)
	}
	for _, id := range hosts {
		check(t, c.Start(id, oldBuild))
	}
}

func TestOfSeveralInitsAtOnceOneFoundsTheCluster(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		restartEmpty(t, c, c.IDs()...)
		var calls sync.WaitGroup
		var founded atomic.Int32
		for range 8 {
			calls.Go(func() {
				if err := c.Host(1).Init(t.Context()); err == nil {
					founded.Add(1)
				} else if !errors.Is(err, afloat.ErrExists) {
					t.Error(err)
				}
			})
		}
		if calls.Wait(); founded.Load() != 1 {
			t.Errorf("%d calls founded the cluster", founded.Load())
		}
	})
}

func TestAWipedHostThatMeetsAnEarlierClustersHostFirstStillRejoinsItsOwn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, oldBuild)
		leftover := filepath.Join(t.TempDir(), "leftover")
		c.Kill(4)
		check(t, os.Rename(c.Dir(4), leftover))
		restartEmpty(t, c, c.IDs()...)
		check(t, c.Host(1).Init(c.Context()))
		c.Create(1, "tally")
		write(t, c.Leader(1), 3)

		c.Isolate(4, 5)
		restartEmpty(t, c, 5)
		c.Kill(4)
		c.Wipe(4)
		c.Reboot(4)
		check(t, errors.Join(os.Rename(leftover, c.Dir(4)), c.Start(4, oldBuild)))
		c.Eventually("host 5 has met the earlier cluster", func() bool {
			st, err := c.Host(5).Status(t.Context())
			return err == nil && st.Cluster+st.MetCluster == c.Host(4).ClusterID()
		})
		c.Heal()
		c.WaitHealthy(1, 1, 2, 3, 5)
		wantCount(t, c.Host(5).Group(1), 3)
	})
}

func TestAFoundingThatNamedAWrongHostCanBeCorrected(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		_, err := c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 4)
		wantErr(t, err, afloat.ErrInvalid) // it has no address

		ctx, giveUp := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer giveUp()
		_, err = c.Host(1).CreateGroup(ctx, afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 4), Addresses: map[afloat.HostID]string{4: "nowhere"}})
		wantErr(t, err, context.DeadlineExceeded, afloat.ErrUnknown)
		c.Create(1, "tally", 1, 2, 3)
	})
}

func TestFoundersThatAreCalledAtOnceFoundOneGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		ctx := c.Context()
		for group := afloat.GroupID(1); group <= 20; group++ {
			var founders sync.WaitGroup
			for _, id := range c.IDs() {
				founders.Go(func() {
					if _, err := c.Host(id).Create(ctx, group, "tally", 1, 2, 3); err != nil && !errors.Is(err, afloat.ErrExists) {
						t.Error(err)
					}
				})
			}
			founders.Wait()
			c.WaitHealthy(group, 1, 2, 3)
		}
	})
}

// hermit is a build whose hosts are given no peers, so that they cannot ask before they found anything.
var hermit = with(oldBuild, func(c *afloat.Config) { c.Peers = nil })

func TestASecondHistoryIsReportedAndDeletesNothing(t *testing.T) {
	for name, enter := range map[string]func(context.Context, *afloat.Host, afloat.ClusterID) error{
		"of the group":   func(_ context.Context, h *afloat.Host, id afloat.ClusterID) error { return h.Join(id) },
		"of the cluster": func(ctx context.Context, h *afloat.Host, _ afloat.ClusterID) error { return h.Init(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startGroup(t, 3, 1, oldBuild)
				grow(t, c)
				c.Kill(1)
				c.Wipe(1)
				c.Reboot(1)
				c.Isolate(1)
				check(t, c.Start(1, hermit))
				check(t, enter(t.Context(), c.Host(1), c.Host(2).ClusterID()))
				c.Accept(1)
				second, err := c.Host(1).CreateGroup(t.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1), NeverServed: true}) // which is untrue
				check(t, err)
				write(t, second, 200) // so that its log is the longer one

				c.Eventually("hosts 2 and 3 have elected one of themselves", func() bool {
					return c.Host(2).Group(1).Leader() > 1 && c.Host(3).Group(1).Leader() > 1
				})
				c.Heal()
				waitForStranger(t, c, c.Leader(1).Leader(), 1)
				waitForStranger(t, c, 1, c.Leader(1).Leader())
				write(t, c.Leader(1), 1)
				wantCount(t, c.Host(2).Group(1), 101)
				wantCount(t, c.Host(3).Group(1), 101)

				c.Kill(1)
				c.Isolate(1)
				check(t, c.Start(1, hermit))
				wantCount(t, c.Host(1).Group(1), 200)
			})
		})
	}
}

func TestAGroupWithALeaderIsNotRecovered(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		var recoveries sync.WaitGroup
		for _, id := range c.IDs() {
			recoveries.Go(func() {
				if err := c.Host(id).Group(1).Recover(t.Context()); !errors.Is(err, afloat.ErrInvalid) {
					t.Errorf("host %d: %v", id, err)
				}
			})
		}
		recoveries.Wait()
		c.WaitHealthy(1, 1, 2, 3)
	})
}

// wantStopped waits until a host has heard that group 1 was recovered. Its replica must then serve nothing, and still be in the store.
func wantStopped(t *testing.T, c *afloattest.Cluster, id afloat.HostID) {
	t.Helper()
	g := c.Host(id).Group(1)
	c.Eventually("the replaced replica has stopped", func() bool { return statusOf(t, g).Stopped != "" })
	_, err := g.Read(c.Context(), nil)
	wantErr(t, err, afloat.ErrStopped)
	_, err = g.Propose(c.Context(), []byte("+"))
	wantErr(t, err, afloat.ErrStopped)
	if aside, _ := filepath.Glob(filepath.Join(c.Dir(id), "set-aside", "*")); len(aside) > 0 {
		t.Fatalf("host %d was not added to the recovered group, and has set aside %v", id, aside)
	}
}

func TestWhatARecoveryReplacesIsSetAside(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(*afloat.Group) {})
		check(t, c.Start(1, oldBuild))
		wantStopped(t, c, 1)
		check(t, c.Host(3).Group(1).Change(c.Context(), afloat.Change{Add: ids(1)}))
		c.WaitHealthy(1, 1, 3)
		wantCount(t, c.Host(1).Group(1), 2)
		wantCount(t, c.Host(3).Group(1), 2)

		files, err := filepath.Glob(filepath.Join(c.Dir(1), "set-aside", "*"))
		if err != nil || len(files) != 1 {
			t.Fatalf("the files that were set aside are %v (%v)", files, err)
		}
		backup, err := os.Open(files[0])
		check(t, err)
		defer backup.Close()
		c.Kill(1)
		c.Wipe(1)
		c.Isolate(1)
		check(t, afloat.ImportStore(afloat.Config{ID: 1, Dir: c.Dir(1), RuntimeDir: t.TempDir(), Release: oldBuild.Release}, "", backup))
		check(t, c.Start(1, oldBuild))
		wantErr(t, c.Host(1).Group(1).Recover(c.Context()), afloat.ErrNotAccepted)
		c.Accept(1)
		check(t, c.Host(1).Group(1).Recover(c.Context()))
		wantCount(t, c.Host(1).Group(1), 12)
	})
}

func TestTheEarlierOfTwoRecoveriesStopsWhenTheyMeetAndIsNotDeleted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(*afloat.Group) {})
		c.Isolate(1)
		check(t, c.Start(1, oldBuild))
		time.Sleep(3 * time.Second) // the clock orders the recoveries of three members that are so far apart
		check(t, c.Host(1).Group(1).Recover(c.Context()))
		c.Heal()
		_ = c.Host(3).Group(1).Change(c.Context(), afloat.Change{Add: ids(1)}) // it may meet the other before it has answered
		wantStopped(t, c, 3)
		c.Kill(3)
		c.Isolate(3)
		check(t, c.Start(3, oldBuild))
		wantCount(t, c.Host(1).Group(1), 12)
		c.Kill(1)
		check(t, c.Start(1, oldBuild))
		wantCount(t, c.Host(1).Group(1), 12)
		_, err := c.Host(3).Group(1).Read(within(t, 3*time.Second), nil)
		if err == nil {
			t.Fatal("the earlier history has answered after a restart")
		}
		check(t, c.Host(3).Vouch(c.Context()))
		wantCount(t, c.Host(3).Group(1), 2)
	})
}

// The clock need not order two recoveries that are so close, so either may be the one that stops.
func TestOfTwoRecoveriesInOneMomentOneStopsAndNeitherIsDeleted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(*afloat.Group) {})
		c.Isolate(1)
		check(t, c.Start(1, oldBuild))
		check(t, c.Host(1).Group(1).Recover(c.Context()))
		lower, higher := afloat.HostID(1), afloat.HostID(3)
		if statusOf(t, c.Host(1).Group(1)).Incarnation > statusOf(t, c.Host(3).Group(1)).Incarnation {
			lower, higher = higher, lower
		}
		counts := map[afloat.HostID]uint64{1: 12, 3: 2}
		c.Heal()
		_ = c.Host(lower).Group(1).Change(c.Context(), afloat.Change{Add: ids(higher)}) // it may meet the other before it has answered
		wantStopped(t, c, lower)
		for _, id := range []afloat.HostID{higher, lower} {
			c.Kill(id)
			c.Isolate(id)
			check(t, c.Start(id, oldBuild))
			if id == lower {
				check(t, c.Host(id).Vouch(c.Context()))
			}
			wantCount(t, c.Host(id).Group(1), counts[id])
			c.Kill(id)
		}
	})
}

func TestADamagedReplicaThatARecoveryReplacesIsSetAsideAndRefilled(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(g *afloat.Group) {
			check(t, g.Snapshot(t.Context()))
			_, err := g.Propose(t.Context(), []byte("a payment that the recovery loses"))
			check(t, err)
		})
		damageSnapshots(t, c.Dir(1))
		check(t, c.Start(1, oldBuild))
		check(t, change(c, afloat.Change{Add: ids(1), Promote: ids(1)}))
		wantCount(t, c.Host(1).Group(1), 2)
		remains, err := os.ReadFile(filepath.Join(c.Dir(1), "set-aside", "group-1-1.damaged"))
		if check(t, err); !strings.Contains(string(remains), "a payment that the recovery loses") {
			t.Error("an entry that could be read was not kept")
		}
	})
}

// firstCount writes a tally's first state.
func firstCount(n uint64) func(io.Writer) error {
	return func(w io.Writer) error { return binary.Write(w, binary.BigEndian, n) }
}

func TestAGroupStartsWithTheSnapshotOfTheCallThatSucceeded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		c.Kill(3)
		create := func(ctx context.Context, count uint64) error {
			_, err := c.Host(1).CreateGroup(ctx, afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: firstCount(count)})
			return err
		}
		wantErr(t, create(within(t, 300*time.Millisecond), 7), afloat.ErrUnknown)

		type outcome struct {
			count uint64
			err   error
		}
		outcomes, ctx := make(chan outcome, 2), c.Context()
		for _, count := range []uint64{1000, 2000} {
			go func() { outcomes <- outcome{count, create(ctx, count)} }()
		}
		check(t, c.Start(3, oldBuild))
		winner, loser := <-outcomes, <-outcomes
		if winner.err != nil {
			winner, loser = loser, winner
		}
		check(t, winner.err)
		wantErr(t, loser.err, afloat.ErrExists)
		wantCount(t, c.Host(1).Group(1), winner.count)
	})
}

// With fewer than three founders, every peer that is known at the latest call is asked.
func TestAFoundingThatWaitsForARetiredPeerCanBeCorrected(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		c.Kill(3)
		_, err := c.Host(1).Create(within(t, 300*time.Millisecond), 1, "tally", 1, 2)
		wantErr(t, err, afloat.ErrUnknown)
		c.Host(1).BanPeer(3)
		_, err = c.Host(1).Create(within(t, 5*time.Second), 2, "tally", 1, 2)
		check(t, err) // any other group can be founded now
		_, err = c.Host(1).Create(within(t, 5*time.Second), 1, "tally", 1, 2)
		check(t, err)
	})
}

// Only the same first founder may replace a founding that it has begun, but it may do so from another machine.
func TestAFoundingWhoseProposerIsGoneForGoodCanBeRepeatedElsewhere(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 4, oldBuild)
		go c.Host(1).CreateGroup(t.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: func(w io.Writer) error {
			c.Isolate(3)
			return firstCount(7)(w)
		}})
		c.Eventually("host 2 has the first snapshot", func() bool {
			st, _ := c.Host(2).Group(1).Status(t.Context())
			return st.Snapshot == 1 && st.Standing == status.Proven
		})
		c.Kill(1)
		c.Heal()
		_, err := c.Host(2).Create(c.Context(), 1, "tally", 2, 3, 4)
		wantErr(t, err, afloat.ErrExists)

		restartEmpty(t, c, 1)
		check(t, c.Host(1).Join(c.Host(2).ClusterID()))
		c.Accept(1)
		again := afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: firstCount(1000)}
		_, err = c.Host(1).CreateGroup(c.Context(), again)
		wantErr(t, err, afloat.ErrExists) // for all that host 2 knows, hosts 1 and 3 have served, and then lost their disks
		again.NeverServed = true
		_, err = c.Host(1).CreateGroup(c.Context(), again)
		check(t, err)
		for _, id := range ids(1, 2, 3) {
			wantCount(t, c.Host(id).Group(1), 1000)
		}
	})
}

// lenientTally takes an empty snapshot for a count of 0.
type lenientTally struct{ tally }

func (s *lenientTally) Restore(at afloat.Point, r io.Reader) error {
	if err := s.tally.Restore(at, r); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// As for a command that Apply always fails on, the remedy is a build that can read it.
func TestAGroupWhoseFirstSnapshotCannotBeRestoredCanBeGotRidOf(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		group := afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: func(io.Writer) error { return nil }}
		_, err := c.Host(1).CreateGroup(c.Context(), group)
		check(t, err)
		for _, id := range c.IDs() {
			c.Eventually("its status names the cause", func() bool {
				st, _ := c.Host(id).Group(1).Status(t.Context())
				return strings.Contains(st.Stopped, "failed in Restore: EOF")
			})
		}

		mended := oldBuild
		mended.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return &lenientTally{} }}}
		for _, id := range c.IDs() {
			c.Kill(id)
			check(t, c.Start(id, mended))
		}
		c.WaitHealthy(1, c.IDs()...)
		write(t, c.Leader(1), 1)
		wantCount(t, c.Leader(1), 1)
		check(t, c.Leader(1).Dissolve(c.Context()))
		for _, id := range c.IDs() {
			c.Eventually("its replica is gone", func() bool {
				_, err := c.Host(id).Group(1).Status(t.Context())
				return errors.Is(err, afloat.ErrNoReplica)
			})
		}
	})
}

// Hosts 1 and 2 are a majority of the old history. They have met the survivor, so a restart out of its reach must not let them forget that.
func TestReplicasThatHaveMetARecoveryAcknowledgeNothingAfterARestart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(*afloat.Group) {})
		for _, id := range ids(1, 2) {
			check(t, c.Start(id, oldBuild))
			wantStopped(t, c, id)
			c.Stop(id)
		}
		c.Stop(3)
		check(t, errors.Join(c.Start(1, oldBuild), c.Start(2, oldBuild)))
		if _, err := c.Host(1).Group(1).Propose(within(t, 4*time.Second), []byte("+")); err == nil {
			t.Fatal("the history that was given up has acknowledged a write")
		}

		// If the recovery was a rehearsal in the place of a host that is gone, an operator's word brings the group back.
		check(t, errors.Join(c.Host(1).Vouch(c.Context()), c.Host(2).Vouch(c.Context())))
		if got, err := c.Leader(1).Read(c.Context(), nil); err != nil || binary.BigEndian.Uint64(got) < 12 {
			t.Fatalf("after 12 writes it reads %v (%v)", got, err)
		}
	})
}

// The survivor was none of the voters, so hosts 1 to 3 would be a quorum of every voter if they were only unproven.
// The same holds if their history has removed the survivor.
func TestVotersThatHaveMetTheRecoveryOfALearnerAcknowledgeNothingAfterARestart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, oldBuild)
		check(t, change(c, afloat.Change{Add: ids(4)}))
		c.WaitHealthy(1, 4)
		write(t, c.Leader(1), 2)
		wantCount(t, c.Host(4).Group(1), 2)
		for _, id := range ids(1, 2, 3) {
			c.Kill(id)
		}
		c.Accept(4)
		check(t, c.Host(4).Group(1).Recover(c.Context()))
		for _, id := range ids(1, 2, 3) {
			check(t, c.Start(id, oldBuild))
			wantStopped(t, c, id)
			c.Stop(id)
		}
		c.Stop(4)
		check(t, errors.Join(c.Start(1, oldBuild), c.Start(2, oldBuild), c.Start(3, oldBuild)))
		if _, err := c.Host(1).Group(1).Propose(within(t, 4*time.Second), []byte("+")); err == nil {
			t.Fatal("the history that was given up has acknowledged a write")
		}

		// If the recovery was a rehearsal, an operator's word brings the group back, and the third host needs none.
		if said := statusOf(t, c.Host(1).Group(1)).Withholds; !strings.Contains(said, "vouch") {
			t.Errorf("host 1 says %q", said)
		}
		check(t, errors.Join(c.Host(1).Vouch(c.Context()), c.Host(2).Vouch(c.Context())))
		c.WaitHealthy(1, 1, 2, 3)
		if got, err := c.Leader(1).Read(c.Context(), nil); err != nil || binary.BigEndian.Uint64(got) < 2 {
			t.Fatalf("after 2 writes it reads %v (%v)", got, err)
		}
	})
}
