package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAddedGroupsServeInCellsAtTheCommittedLevel(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 2, 3)
		f.file.Backend = "pebble"
		f.up("v2")
		f.must(f.Commit(f.ctx, Rollout{}))
		verify := f.write()
		f.must(f.AddGroups(f.ctx, 6, nil))
		f.must(f.AddGroups(f.ctx, 6, nil))
		dir, st := f.expectPlaced(), f.awaitHealth()
		s := shapeOf(dir.Groups)
		if _, peers := spread(s.peers); len(dir.Groups) != 6 || len(dir.InitialGroups()) != 2 || peers != 2 || len(s.leads) != 6 || st.Groups.MinAppLevel != 2 {
			t.Fatalf("the groups are %+v, and %+v", dir.Groups, st.Groups)
		}
		for group := afloat.GroupID(3); group <= 6; group++ {
			if n, err := f.add(group, afloat.RequestID{Client: 1, Seq: 1}); err != nil || n != 1 {
				t.Fatalf("group %d answers its first write with %d, %v", group, n, err)
			}
		}

		f.stop(6)
		f.must(f.AddGroups(f.ctx, 8, nil))
		if held := f.known.Load().HeldBy(1); len(held) != 6 {
			t.Fatalf("only one cell is whole, and its host 1 holds %v", held)
		}
		verify()
	})
}

// An order for all of a host's groups would make each new group cost as much as there are already.
func TestANewGroupIsRaisedByAnOrderForItAlone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.Backend = "pebble"
		f.up("v2")
		f.must(f.Commit(f.ctx, Rollout{}))
		c := f.newClient(ClientOptions{})
		var orders atomic.Int64
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/upgrade" {
				var o order
				body, err := r.GetBody()
				if orders.Add(1); err != nil || json.NewDecoder(body).Decode(&o) != nil || o.Group != 2 {
					t.Errorf("the order is %+v", o)
				}
			}
			return send()
		}}
		f.must(c.AddGroups(f.ctx, 2, nil))
		held, err := f.agents[1].replicasOf(f.ctx, 1)
		if f.must(err); orders.Load() == 0 || len(held) != 1 {
			t.Fatalf("there were %d orders, and one reads %d replicas", orders.Load(), len(held))
		}
	})
}

func TestAGroupWhoseFounderDiesIsAddedOnceThatIsBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		verify := f.write()
		err := f.newClient(ClientOptions{Patience: 4 * time.Second}).AddGroups(f.ctx, 2, func(e Event) {
			if e.Phase == PhaseFounding {
				f.stop(3)
			}
		})
		f.mustFail(err, nil, "group 2 is not founded")
		f.stop(2)
		f.must(f.start(2, "v1"))
		if dir := f.agent(2).Directory(); dir == nil || len(dir.Groups) != 1 {
			t.Fatalf("meanwhile a host that restarts routes by %+v", dir)
		}

		f.must(f.start(3, "v1"))
		f.must(f.AddGroups(f.ctx, 2, nil))
		f.expectPlaced()
		if n, err := f.add(2, afloat.RequestID{Client: 1, Seq: 1}); err != nil || n != 1 {
			t.Fatalf("the first write: %d, %v", n, err)
		}
		verify()
	})
}

// A directory that was restored from a backup has forgotten the groups that were added since.
func TestNoGroupIsAddedUnderTheNumberOfOneThatTheDirectoryHasForgotten(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 1, 3, "v1")
		_, err := f.agent(4).Host().Create(f.ctx, 2, f.agent(4).Directory().Kind, 4, 5, 6)
		f.must(err)
		f.mustFail(f.AddGroups(f.ctx, 2, nil), ErrRefused, "a second history")
	})
}

// A directory that was restored may have a group as pending that has since served, and moved to other hosts.
func TestNoPendingGroupIsFoundedWhileOtherHostsHoldIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 1, 3, "v1")
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		f.mustFail(f.AddGroups(ctx, 2, func(e Event) {
			if e.Phase == PhaseFounding {
				cancel()
			}
		}), context.Canceled, "")
		dir := f.known.Load()
		others := except(dir.hostIDs(), dir.Pending[0].Hosts...)
		_, err := f.agent(others[0]).Host().CreateGroup(f.ctx, afloat.NewGroup{ID: 2, Kind: dir.Kind, Founders: others, NeverServed: true})
		f.must(err)
		f.mustFail(f.AddGroups(f.ctx, 2, nil), ErrRefused, "a second history")
	})
}

// The leader may be on a host that the restored directory has forgotten too.
func TestAFollowerAloneKeepsItsGroupsNumberFromBeingUsedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		_, err := f.agent(1).Host().Create(f.ctx, 2, f.agent(1).Directory().Kind, 1, 2, 3)
		f.must(err)
		f.must(retry(f.ctx, forever, func() error {
			if report, err := f.Report(f.ctx, 3); err != nil || len(report.Adrift) > 0 {
				return errAgain
			}
			return nil
		}))
		report, err := f.Report(f.ctx, 3)
		f.must(err)
		s := newSurvey(f.agent(3).Directory())
		s.reports[3] = &report
		f.mustFail(s.checkUnused(2), ErrRefused, "host 3 holds a group 2")
	})
}

func TestNoGroupIsAddedUnderANumberThatTheApplicationHasUsed(t *testing.T) {
	for name, hide := range map[string]func(*testFleet, *afloat.Group){
		"it is dissolved":  func(f *testFleet, g *afloat.Group) { f.must(g.Dissolve(f.ctx)) },
		"its host is down": func(f *testFleet, _ *afloat.Group) { f.stop(4) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 4, 1, 3)
				f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
				g, err := f.up("v1").agent(4).Host().Create(f.ctx, 3, "counter", 4)
				f.must(err)
				hide(f, g)
				f.mustFail(f.AddGroups(f.ctx, 4, nil), ErrRefused)
				if dir, err := f.Directory(f.ctx); err != nil || len(dir.Groups)+len(dir.Pending) != 1 {
					t.Fatalf("the directory is %+v (%v)", dir, err)
				}
			})
		})
	}
}
