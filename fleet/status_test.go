package fleet

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// restingReports are those of a fleet in which every group is led by its preferred host.
func restingReports(dir *Directory) map[afloat.HostID]*Report {
	reports := map[afloat.HostID]*Report{}
	for _, h := range dir.Hosts {
		reports[h.ID] = &Report{Self: h, Directory: dir.Version, HostStatus: afloat.HostStatus{
			ID: h.ID, Release: "v1", Storage: afloat.StorageStatus{Authority: "flat"},
		}}
	}
	for _, p := range dir.all() {
		r := reports[p.Hosts[0]]
		r.Led = append(r.Led, Replica{
			Group: p.Group, Leader: r.ID, Term: 2, Standing: standingProven, Voters: p.Hosts, Level: backend.FirstLevel, Pending: backend.FirstLevel,
		})
	}
	return reports
}

func TestOnlyProvenHealthyIdleVotersCountAsSpare(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(6, 5), Groups: 1}.draft().next()
	dir.Groups[0].Hosts = []afloat.HostID{2, 3, 4, 5, 6} // host 6 is in group 1 only, and host 1 in the directory only
	type reports = map[afloat.HostID]*Report
	for name, c := range map[string]struct {
		host  afloat.HostID
		spoil func(reports)
		want  string
	}{
		"at rest":                  {6, func(reports) {}, ""},
		"itself down":              {6, func(r reports) { delete(r, 6); r[2].Led[0].Unhealthy = []afloat.HostID{6} }, ""},
		"a stranger down":          {6, func(r reports) { delete(r, 1) }, ""},
		"down, and not yet missed": {6, func(r reports) { delete(r, 3) }, "host 3, which does not answer"},
		"behind":                   {6, func(r reports) { r[2].Led[0].Unhealthy = []afloat.HostID{3} }, "has not caught up"},
		"rebooted":                 {6, func(r reports) { r[3].Adrift = []Replica{{Group: 1, Standing: "unproven"}} }, "is unproven"},
		"under an old order":       {6, func(r reports) { r[3].Busy = true }, "about to stop"},
		"about to exit":            {6, func(r reports) { r[3].Restarting = "v2" }, "is restarting"},
		"no leader":                {6, func(r reports) { r[2].Led = nil }, "group 1 has no leader"},
		"two voters":               {6, func(r reports) { r[2].Led[0].Voters = []afloat.HostID{2, 6} }, "too few voters"},
		"the directory counts":     {1, func(r reports) { delete(r, 5) }, "the directory also needs host 5"},
		"an unrecorded voter": {1, func(r reports) {
			delete(r, 6)
			r[2].Led[0].Voters = []afloat.HostID{1, 2, 3, 4, 5, 6}
		}, "group 1 also needs host 6"},
	} {
		all, s := restingReports(dir), newSurvey(dir)
		c.spoil(all)
		for _, r := range all {
			s.add(r)
		}
		if err := s.spare(c.host, s.groups()); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

// Five hosts have rebooted without their volumes, and those are now back. Host 1 is down. Each group has given away one more seat meanwhile.
func TestVouchingIsAdvisedOnlyForStoresThatSomeGroupStillCountsOn(t *testing.T) {
	for name, c := range map[string]struct {
		replaced [2]afloat.HostID // in groups 1 and 2
		want     string
	}{
		"by every group": {[2]afloat.HostID{2, 2}, "disks of hosts 3, 4, 5 were not restored from a backup since they last ran, and no copy of them has run, run `afloat host vouch --host 3,4,5`\n"},
		"by one group":   {[2]afloat.HostID{2, 3}, "Only some of those groups need hosts 2, 3;"},
	} {
		dir := Cluster{Hosts: hostsIn(5, 5), Groups: 2}.draft().next()
		s := newSurvey(dir)
		s.down[1] = errors.New("down")
		for id := afloat.HostID(2); id <= 5; id++ {
			r := &Report{HostStatus: afloat.HostStatus{ID: id}}
			for i, p := range dir.Groups {
				replica := Replica{Group: p.Group, Standing: standingUnproven, Voters: p.Hosts}
				if id != c.replaced[i] {
					replica.Last = backend.Position{Index: 9, Term: 2}
					replica.Seats = map[afloat.HostID]backend.Position{c.replaced[i]: replica.Last}
				}
				r.Adrift = append(r.Adrift, replica)
			}
			s.add(r)
		}
		if said := strings.Join(s.problems(s.summary()), "\n"); !strings.Contains(said, c.want) || strings.Contains(said, "groups serve") {
			t.Errorf("replaced %s: status says\n%s", name, said)
		}
	}
}

func TestStatusSaysWhyAVoterWithholdsItsVoteOnceMostHostsAreUp(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(5, 5), Groups: 1}.draft().next()
	s := newSurvey(dir)
	for id := afloat.HostID(1); id <= 5; id++ {
		replica := Replica{Group: 1, Standing: standingUnproven, Voters: dir.Groups[0].Hosts}
		if id == 2 {
			replica.Withholds = "its reason"
		}
		s.add(&Report{HostStatus: afloat.HostStatus{ID: id}, Adrift: []Replica{replica}})
		if said := strings.Join(s.problems(s.summary()), "\n"); strings.Contains(said, "in group 1, host 2 says: its reason") != (id > 2) {
			t.Errorf("with %d hosts up, status says\n%s", id, said)
		}
	}
}

// Host 10 has not come back from a blackout. The directory is on other hosts than the groups that miss it.
func TestStatusNamesOneVouchingForAllTheHostsThatNeedIt(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(10, 5), Groups: 3}.draft().next()
	dir.Own.Hosts = []afloat.HostID{1, 2, 3, 9, 10}
	for i, hosts := range [][]afloat.HostID{{1, 2, 3, 4, 10}, {5, 6, 7, 8, 10}, {1, 2, 3, 4, 5}} {
		dir.Groups[i].Hosts = hosts
	}
	s := newSurvey(dir)
	s.down[10] = errors.New("down")
	for id := afloat.HostID(1); id <= 9; id++ {
		r := &Report{HostStatus: afloat.HostStatus{ID: id}}
		for _, p := range slices.Concat(dir.Groups, []Placement{dir.Own}) {
			if p.Has(id) {
				r.Adrift = append(r.Adrift, Replica{Group: p.Group, Standing: standingUnproven, Voters: p.Hosts})
			}
		}
		s.add(r)
	}
	sum := s.summary()
	said := strings.Join(s.problems(sum), "\n")
	if !slices.Equal(sum.NeedVouching, []afloat.GroupID{1, 2}) || strings.Count(said, "`afloat host vouch --host 1,2,3,4,5,6,7,8,9`") != strings.Count(said, "host vouch") {
		t.Errorf("groups %v need vouching, and status says\n%s", sum.NeedVouching, said)
	}
}

func TestTheHostsToVouchForIncludeThoseThatOnlyTheDirectoryNeeds(t *testing.T) {
	s := soundFleet()
	delete(s.leads, DirectoryGroup)
	for id, standing := range map[afloat.HostID]afloat.Standing{1: standingProven, 2: standingUnproven, 3: standingStale} {
		s.reports[id].Adrift = []Replica{{Group: DirectoryGroup, Standing: standing, Voters: s.dir.Own.Hosts}}
	}
	if got := s.summary().VouchFor; !slices.Equal(got, []afloat.HostID{2}) {
		t.Errorf("a vouching is advised for hosts %v", got)
	}
}

func TestUnequalElectionTimeoutsAreAProblem(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v2")
		f.giveHost3ALongTimeout()
		f.awaitStatus("status names the timeouts", func(st Status) bool {
			return strings.Contains(strings.Join(st.Problems, ";"), "1s on hosts 1, 2, 10s on host 3")
		})
	})
}

// Host 3's disk hangs. It still answers, so host 1 goes on leading, and commits nothing.
func TestStatusAdvisesVouchingThoughAGroupHasALeader(t *testing.T) {
	for _, c := range []struct{ unhealthy, want []afloat.HostID }{
		{[]afloat.HostID{3, 4, 5}, []afloat.HostID{4, 5}},
		{[]afloat.HostID{4, 5}, nil},
	} {
		dir := Cluster{Hosts: hostsIn(5, 5), Groups: 1}.draft().next()
		s, view := newSurvey(dir), Replica{Group: 1, Leader: 1, Standing: standingUnproven, Voters: dir.Groups[0].Hosts}
		for id := afloat.HostID(1); id <= 5; id++ {
			r := &Report{HostStatus: afloat.HostStatus{ID: id}}
			if id == 1 {
				r.Led = []Replica{{Group: 1, Leader: 1, Standing: standingProven, Voters: view.Voters, Unhealthy: c.unhealthy}}
			} else if id >= 4 {
				r.Adrift = []Replica{view}
			}
			s.add(r)
		}
		if got := s.summary().VouchFor; !slices.Equal(got, c.want) {
			t.Errorf("with hosts %v unhealthy, a vouching is advised for %v, and not for %v", c.unhealthy, got, c.want)
		}
	}
}

// standIns serves the reports of 600 hosts, each on its own port. Every nth accepts and never answers.
func standIns(t testing.TB, nthSilent int) Cluster {
	c := Cluster{Hosts: hostsIn(600, 5), Groups: 4000}
	var dir *Directory
	var reports map[afloat.HostID]*Report
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, _ := strconv.Atoi(r.Header.Get(hostHeader))
		switch {
		case id%nthSilent == 0:
			<-r.Context().Done()
		case r.URL.Path == "/v1/report":
			reply(w, reports[afloat.HostID(id)], nil)
		default:
			reply(w, dir, nil)
		}
	})
	servers := make([]*httptest.Server, len(c.Hosts))
	for i := range servers {
		servers[i] = httptest.NewUnstartedServer(handler)
		c.Hosts[i].Admin = servers[i].Listener.Addr().String()
	}
	dir = c.draft().next()
	reports = restingReports(dir)
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	return c
}

func BenchmarkStatusOf600Hosts(b *testing.B) {
	for _, nthSilent := range []int{601, 5} {
		b.Run(fmt.Sprint("silent=", 600/nthSilent), func(b *testing.B) {
			file := standIns(b, nthSilent)
			for b.Loop() {
				c := newClient(file, nil, ClientOptions{Timeout: time.Second}) // anew, as every command does
				st, err := c.Status(b.Context())
				c.Close()
				if err != nil || st.Progress[0].Hosts != 600-600/nthSilent {
					b.Fatal(st.Progress, err)
				}
			}
		})
	}
}

func TestAHostThatKnowsOnlyJoinAddressesSaysSoWhenAskedForTheStatus(t *testing.T) {
	if _, err := newClient(Cluster{}, nil, ClientOptions{}).Status(t.Context()); err == nil {
		t.Fatal("it described a fleet that it has not heard from")
	}
}

func TestStatusOutlastsAHostThatStopsBetweenItsReportAndItsDirectory(t *testing.T) {
	cluster := Cluster{Hosts: hostsIn(3, 3), Groups: 1}
	directory := func() *Directory { return cluster.draft().next() }
	var stopped atomic.Bool // host 1, which is the first to be asked for the directory
	for i, h := range cluster.Hosts {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case h.ID == 1 && stopped.Swap(true):
				panic(http.ErrAbortHandler)
			case r.URL.Path == "/v1/directory":
				reply(w, directory(), nil)
			default:
				reply(w, restingReports(directory())[h.ID], nil)
			}
		}))
		cluster.Hosts[i].Admin = server.Listener.Addr().String()
		defer server.Close()
	}
	client, err := NewClient(cluster, ClientOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	st, err := client.Status(t.Context())
	if err != nil || st.Hosts[0].Up || !st.Hosts[1].Up || !st.Hosts[2].Up {
		t.Fatalf("the status is %+v, %v; want only host 1 down", st.Hosts, err)
	}
}

// The blackout came while host 4 was being made a voter, which host 1 had yet to hear. Host 4 has not come back.
func TestStatusAdvisesVouchingByTheVotersOfTheLatestLog(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(4, 4), Groups: 1, Replicas: 3}.draft().next()
	dir.Groups[0].Hosts = []afloat.HostID{1, 2, 3}
	s := newSurvey(dir)
	s.down[4] = errors.New("down")
	for id := afloat.HostID(1); id <= 3; id++ {
		view := Replica{Group: 1, Standing: standingUnproven, Voters: []afloat.HostID{1, 2, 3}}
		if id > 1 {
			view.Last.Index, view.Voters = 9, append(view.Voters, 4)
		}
		s.add(&Report{HostStatus: afloat.HostStatus{ID: id}, Adrift: []Replica{view}})
	}
	if got := s.summary().VouchFor; !slices.Equal(got, []afloat.HostID{1, 2, 3}) {
		t.Errorf("a vouching is advised for %v", got)
	}
}

func TestStatusWarnsOfAHostOnWhichOnlySomeReplicasWait(t *testing.T) {
	s := newSurvey(Cluster{Hosts: hostsIn(3, 3), Groups: 1, Replicas: 3}.draft().next())
	for id, waiting := range []int{1, 2, 0} {
		r := new(Report)
		r.ID, r.Replicas.Total, r.Replicas.Waiting = afloat.HostID(id+1), 2, waiting
		s.add(r)
	}
	if said := strings.Join(s.problems(GroupSummary{}), "\n"); !strings.Contains(said, "count on the present folder of host 1,") {
		t.Fatalf("status says: %s", said)
	}
}
