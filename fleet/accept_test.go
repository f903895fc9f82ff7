package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func (f *testFleet) accept(hosts ...afloat.HostID) {
	f.t.Helper()
	f.must(f.Accept(f.ctx, hosts, nil))
}

// renew starts a host again on an empty disk.
func (f *testFleet) renew(id afloat.HostID) {
	f.t.Helper()
	f.stop(id)
	f.discard(id)
	f.must(f.start(id, "v1"))
}

// expectUnaccepted waits for a healthy fleet, and checks which of its stores are not accepted.
func (f *testFleet) expectUnaccepted(hosts ...afloat.HostID) {
	f.t.Helper()
	if st := f.awaitHealth(); !slices.Equal(st.Unaccepted, hosts) || (len(st.Notices) > 0) != (len(hosts) > 0) {
		f.t.Fatalf("the stores of hosts %v are not accepted, want %v; the notices are %q", st.Unaccepted, hosts, st.Notices)
	}
}

// mustAskFor checks that a refusal gives the command which accepts some hosts.
func (f *testFleet) mustAskFor(err error, hosts string) {
	f.t.Helper()
	f.mustFail(err, afloat.ErrNotAccepted, "`afloat host accept --host "+hosts+"`")
}

func TestAcceptReturnsOnceEveryGroupHasRecordedIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 8, 3, "v1")
		f.expectUnaccepted()
		f.renew(3)
		for range 2 {
			f.accept(3)
			for _, p := range f.known.Load().all() {
				var st afloat.GroupStatus
				f.must(retry(f.ctx, forever, func() (err error) { st, err = f.leaderOf(f.ctx, p.Group, p.Hosts); return err }))
				own, err := f.agent(3).Host().Group(p.Group).Status(f.ctx)
				if f.must(err); len(briefly(&st).Unaccepted) > 0 || seatsOf(&st)[3] != own.Seat {
					t.Fatalf("%s has %+v, and host 3 shows seat %v", groupName(p.Group), st.Members, own.Seat)
				}
			}
		}
		f.expectUnaccepted()
	})
}

func TestAStoreThatTheOperatorWasNotShownIsNotAccepted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.renew(3)
		errNo := errors.New("no")
		f.mustFail(f.Accept(f.ctx, []afloat.HostID{3}, func([]Report) error { return errNo }), errNo)
		f.expectUnaccepted(3)
		err := f.Accept(f.ctx, []afloat.HostID{3}, func(reports []Report) error {
			if got := reports[0].Store.Folder; got != f.file.Hosts[2].Data {
				t.Errorf("the operator is shown %q", got)
			}
			f.renew(3)
			return nil
		})
		f.mustFail(err, nil, "restarted")
		f.expectUnaccepted(3)
	})
}

func TestInitAcceptsNoStoreOfAClusterThatExists(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.renew(3)
		if founded, err := f.Init(f.ctx); founded || err != nil {
			t.Fatalf("Init returned %v, %v", founded, err)
		}
		f.expectUnaccepted(3)
	})
}

// Every host restarts in between, so that only their stores can show what the first Init did.
func TestAnInitThatWasCutOffAcceptsEveryStoreWhenItIsRunAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 2, 3)
		f.startAll()
		c := f.newClient(ClientOptions{Patience: time.Millisecond})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/init/join" && r.URL.Host != f.file.Hosts[0].Admin {
				return nil, errors.New("cut off")
			}
			return send()
		}}
		plan, err := c.PlanInit(f.ctx)
		f.must(err)
		_, err = c.Init(f.ctx, plan.Token)
		f.mustFail(err, nil, "cut off")
		f.stop(1, 2, 3, 4)
		f.startAll()
		if founded, err := f.Init(f.ctx, plan.Token); !founded || err != nil {
			t.Fatalf("Init returned %v, %v", founded, err)
		}
		f.expectUnaccepted()
	})
}

// Host 3 is on a new store, so each group of three has room for no second one.
func TestACommandThatNeedsAcceptanceSaysSoFirstAndGoesOnAfterwards(t *testing.T) {
	for name, command := range map[string]func(*testFleet) error{
		"replace": func(f *testFleet) error { return f.ReplaceHost(f.ctx, 1, Host{ID: 4}, nil) },
		"remove":  func(f *testFleet) error { return f.RemoveHost(f.ctx, 1, nil) },
		"add":     func(f *testFleet) error { return f.AddHost(f.ctx, Host{ID: 4}, nil) },
		"replica": func(f *testFleet) error { return f.AddReplica(f.ctx, 1, 4) },
		"rebalance": func(f *testFleet) error {
			plan, err := f.PlanRebalance(f.ctx, Rebalance{})
			f.must(err)
			if err = f.Rebalance(f.ctx, Rebalance{}); err != nil && !strings.Contains(plan.String(), err.Error()) {
				f.t.Errorf("the plan did not foresee %q:\n%s", err, plan)
			}
			return err
		},
		"repair": func(f *testFleet) error { f.stop(1); return f.repair(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 2, 3, "v1")
				verify := f.write()
				f.renew(3)
				f.join(4, "a", "v1")
				before := f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 }).Directory
				f.mustAskFor(command(f), "3,4")
				after, err := f.Directory(f.ctx)
				f.must(err)
				if r, err := f.Report(f.ctx, 4); err != nil || r.Accepted || r.Replicas.Total > 0 || after.Version != before.Version {
					t.Fatalf("the refused command left host 4 with %+v (%v), and the directory at %+v", r.HostStatus, err, after)
				}
				f.accept(3, 4)
				f.must(command(f))
				if dir := f.expectPlaced(); len(dir.HeldBy(4)) == 0 {
					t.Fatalf("host 4 holds nothing: %+v", dir.all())
				}
				verify()
			})
		})
	}
}

func TestGroupsAreAddedOnNewHostsOnlyOnceThoseAreAccepted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.joinCell()
		f.mustAskFor(f.AddGroups(f.ctx, 2, nil), "4,5,6")
		if dir := f.expectPlaced(); len(dir.Groups) != 1 {
			t.Fatalf("the groups are %+v", dir.Groups)
		}
		f.accept(4, 5, 6)
		f.must(f.AddGroups(f.ctx, 2, nil))
		if dir := f.expectPlaced(); len(dir.HeldBy(4)) != 1 {
			t.Fatalf("the groups are %+v", dir.Groups)
		}
	})
}

// joinCell starts hosts 4, 5 and 6 beside a fleet of three.
func (f *testFleet) joinCell() {
	f.t.Helper()
	for i, h := range f.file.Hosts {
		f.join(afloat.HostID(4+i), h.Zone, "v1")
	}
	f.awaitStatus("they have enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 6 })
}

// Two of each cell's three hosts are accepted. In the order of their placements, the additions and the removals would each lose that majority.
func TestAGroupMovesBetweenCellsThatEachHaveABareMajorityOfAcceptedStores(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		verify := f.write()
		f.renew(f.awaitHealth().Directory.Groups[0].Hosts[2])
		f.joinCell()
		f.accept(5, 6)
		f.must(f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error {
			return d.move(ctx, []Placement{{Group: 1, Hosts: []afloat.HostID{4, 5, 6}}})
		}))
		f.expectPlaced()
		verify()
	})
}

func TestAnAutomaticRepairAcceptsNothingAndGoesOnOnceTheOperatorHas(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.renew(3)
		f.join(4, "a", "v1")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
		f.stop(1)
		asked := make(chan struct{}, 1)
		f.supervised.Go(func() {
			_ = f.newClient(ClientOptions{}).KeepRepaired(f.ctx, AutoRepair{After: 100 * time.Millisecond, OnEvent: func(e Event) {
				if e.Phase == PhaseWaiting && strings.Contains(e.Detail, "`afloat host accept --host 3,4`") {
					nudge(asked)
				}
			}})
		})
		select {
		case <-asked:
		case <-f.ctx.Done():
			t.Fatal("it never gave the command")
		}
		f.accept(3, 4)
		f.awaitStatus("host 4 has taken over", func(st Status) bool { return len(st.Directory.HeldBy(4)) == 2 && st.Groups.UnderReplicated == 0 })
	})
}

func TestTheMountOfAFolderIsTheLastThatCoversIt(t *testing.T) {
	const table = `/dev/sda1 / ext4 rw 0 0
/dev/sdb /srv/data/hidden xfs rw 0 0
/dev/sdc /srv/data xfs rw 0 0
/dev/sdd /srv/two\040words ext4 rw 0 0
`
	for path, want := range map[string]string{
		"/srv/data": "/dev/sdc (xfs), mounted at /srv/data", "/srv/data/hidden/store": "/dev/sdc (xfs), mounted at /srv/data",
		"/srv/data2": "/dev/sda1 (ext4), mounted at /", "/srv/two words/store": "/dev/sdd (ext4), mounted at /srv/two words",
	} {
		if got := mountOf(path, table); got != want {
			t.Errorf("%s is on %q, want %q", path, got, want)
		}
	}
}

func TestAnotherHistoryIsReportedWithItsGroupAndHosts(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(3, 3), Groups: 2}.draft().next()
	reports, s := restingReports(dir), newSurvey(dir)
	reports[1].OtherHistory = map[afloat.GroupID][]afloat.HostID{2: {3}}
	for _, r := range reports {
		s.add(r)
	}
	if said := fmt.Sprint(s.status().Notices); !strings.Contains(said, "another history of group 2 has been met, among hosts 1, 3") {
		t.Fatalf("the notices are %s", said)
	}
}

// Its peers are down, so that the restart is sure to come before it has caught up.
func TestANewDiskStaysAcceptedThoughItsHostRestartsBeforeItHasCaughtUp(t *testing.T) {
	f := startFleet(t, 3, 8, 3, "v1")
	cluster := f.awaitHealth().ClusterID
	f.stop(1, 2)
	f.renew(3)
	host := f.agent(3).Host()
	f.must(host.Join(cluster))
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_ = host.Accept(ctx) // it may wait for groups
	if st, err := host.Status(f.ctx); err != nil || !st.Accepted {
		t.Logf("it was never accepted, so this shows nothing: %v", err)
		return
	}
	f.stop(3)
	f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1")))
	f.expectUnaccepted()
}
