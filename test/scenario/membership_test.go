package scenario

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// As with hashicorp/raft's AddVoter: one member is told where the newcomer is, and the newcomer is told nothing.
func TestAnAddedMembersAddressReachesTheOthers(t *testing.T) {
	t.Parallel()
	hosts, configs := map[afloat.HostID]*afloat.Host{}, map[afloat.HostID]afloat.Config{}
	start := func(id afloat.HostID) {
		if _, known := configs[id]; !known {
			configs[id] = afloat.Config{
				Cluster: "addresses", // its hosts go on dialling ports that other tests' hosts may have been given
				ID:      id, Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t), Kinds: oldBuild.Kinds, Logger: slog.New(slog.DiscardHandler),
			}
		}
		h, err := afloat.Start(configs[id])
		check(t, err)
		t.Cleanup(func() { h.Close() })
		hosts[id] = h
	}
	for _, id := range ids(1, 2, 3, 4) {
		start(id)
	}
	for _, from := range ids(1, 2, 3) {
		for _, to := range ids(1, 2, 3) {
			hosts[from].SetPeer(to, hosts[to].Addr())
		}
	}
	check(t, hosts[1].Init(t.Context()))
	_, err := hosts[1].Create(t.Context(), 1, "tally", 1, 2, 3)
	check(t, err)
	write(t, hosts[2].Group(1), 1)
	check(t, hosts[2].Group(1).AddVoter(t.Context(), 4, hosts[4].Addr()))
	wantCount(t, hosts[4].Group(1), 1)
	check(t, hosts[4].Group(1).Snapshot(t.Context()))

	hosts[1].Close()
	hosts[4].Close()
	start(4) // on another port, and with only its store to say where the others are
	_, err = hosts[2].Group(1).NewSession().Propose(t.Context(), nil)
	check(t, err)
	wantCount(t, hosts[4].Group(1), 2)
}

func rolesOf(members []afloat.MemberStatus) (roles []afloat.Role) {
	for _, m := range members {
		roles = append(roles, m.Role)
	}
	return roles
}

func TestAFollowerCanDemoteTheLeaderAndRemoveItselfAndEventsTellOfIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var told sync.Map
		c := startGroup(t, 4, 4, with(oldBuild, func(c *afloat.Config) {
			id := c.ID
			c.Events.Members = func(_ afloat.GroupID, members []afloat.MemberStatus) { told.Store(id, rolesOf(members)) }
		}))
		wantTold := func(id afloat.HostID, want ...afloat.Role) {
			c.Eventually("the event comes", func() bool { roles, _ := told.Load(id); return slices.Equal(roles.([]afloat.Role), want) })
		}
		check(t, transfer(c, 1))
		w, g := startWriters(t, c, 2, 3), c.Host(4).Group(1)
		wantErr(t, g.Change(c.Context(), afloat.Change{Demote: c.IDs()}), afloat.ErrInvalid, afloat.ErrNotApplied)
		check(t, g.Change(c.Context(), afloat.Change{Demote: ids(1)}))
		wantTold(2, status.Learner, status.Voter, status.Voter, status.Voter)
		c.Eventually("host 1 hands over", func() bool { return g.Leader() > 1 })
		check(t, g.Change(c.Context(), afloat.Change{Remove: ids(4)}))
		wantTold(4)
		wantTold(1, status.Learner, status.Voter, status.Voter)
		w.advance(c)
		wantCount(t, c.Host(1).Group(1), w.stop())
	})
}

func TestEventsTellOfSnapshotsTakenAndReceived(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var received sync.Map
		b := with(oldBuild, func(c *afloat.Config) {
			id := c.ID
			c.Events.Snapshot = func(_ afloat.GroupID, _ uint64, fromPeer bool) { received.Store(id, fromPeer) }
		})
		c := startGroup(t, 3, 3, b)
		c.Stop(3)
		write(t, c.Leader(1), 2)
		for _, id := range ids(1, 2) {
			wantCount(t, c.Host(id).Group(1), 2)
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
		}
		check(t, c.Start(3, b))
		c.Eventually("the events come", func() bool {
			first, _ := received.Load(afloat.HostID(1))
			third, _ := received.Load(afloat.HostID(3))
			return first == false && third == true
		})
	})
}

func TestALeaderThatIsCutOffCannotConfirmItsLeadership(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		check(t, transfer(c, 1))
		old := c.Host(1).Group(1)
		term, err := old.ConfirmLeadership(t.Context(), 0)
		check(t, err)
		wantCount(t, old, 0) // a read, so that no earlier question is still waiting for its answer
		c.Isolate(1)
		for _, g := range []*afloat.Group{old, c.Host(2).Group(1), c.Host(3).Group(1)} {
			confirmed, err := g.ConfirmLeadership(t.Context(), time.Hour)
			if _, refused := errors.AsType[*afloat.NotLeaderError](err); !refused && (g == old || confirmed <= term) {
				t.Fatalf("after term %d was cut off, a host confirmed term %d, %v", term, confirmed, err)
			}
		}
	})
}

func TestANewClusterOfVersion3CanUseVersion3(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, afloattest.Build{Kinds: kindOf(3, tally{})})
		g, err := c.Host(2).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(2, 1, 3), Level: c.Host(2).Supports("tally")})
		check(t, err)
		_, err = g.Do(c.Context(), afloat.Request{Level: 3, Compress: true})
		check(t, err)
	})
}

func TestABuildCanDropALevelOnceNoSnapshotOrLogNeedsIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		lean := afloattest.Build{Kinds: kindOf(2, tally{})}
		lean.Kinds[0].MinLevel = 2
		c := startGroup(t, 1, 1, newBuild)
		write(t, c.Leader(1), 2)
		check(t, upgrade(c, levelTwo))

		c.Kill(1)
		check(t, c.Start(1, lean))
		c.Eventually("it stops at a command of level 1", func() bool {
			return strings.Contains(statusOf(t, c.Host(1).Group(1)).Stopped, "run the earlier build")
		})
		c.Kill(1)
		check(t, c.Start(1, newBuild))
		wantCount(t, c.Leader(1), 2)
		check(t, c.Leader(1).Snapshot(t.Context()))
		c.Restart(1, lean)
		wantCount(t, c.Leader(1), 2)

		c.Create(2, "tally")
		if write(t, c.Leader(2), 1); c.Leader(2).Level().App != 2 {
			t.Fatalf("a new group is at level %v", c.Leader(2).Level())
		}
	})
}
