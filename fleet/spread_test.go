package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// hostsInZones has a host for each of some names, which are separated by commas.
func hostsInZones(names string) (hosts []Host) {
	for i, zone := range strings.Split(names, ",") {
		hosts = append(hosts, Host{ID: afloat.HostID(i + 1), Zone: zone, Raft: fmt.Sprint("h:", 100+i), Admin: fmt.Sprint("h:", 200+i)})
	}
	return hosts
}

func TestSpreadIsJudgedByTheVotersThatLeadersReport(t *testing.T) {
	type ids = []afloat.HostID
	dir := &Directory{Hosts: hostsInZones("a,b,c,a,b,c,a")}
	for _, c := range []struct {
		lead            Replica
		exposed, narrow bool
	}{
		{Replica{Voters: ids{1, 2, 3}, Learners: ids{4, 7}}, false, false},
		{Replica{Voters: ids{1, 2, 4}}, true, true},
		{Replica{Voters: ids{1, 2, 3, 4, 5}}, false, false},
		{Replica{Voters: ids{1, 2, 3, 4, 7}}, true, true},
		{Replica{Voters: ids{1, 2, 3, 4}}, true, false},
		{Replica{Voters: ids{1, 2, 3, 4}, Incoming: ids{3}, Outgoing: ids{4}}, true, false},
		{Replica{Voters: ids{1}}, true, false},
	} {
		if got := dir.SpreadOf([]Replica{c.lead}); got.SurvivesZoneLoss == c.exposed || (len(got.Narrow) > 0) != c.narrow {
			t.Errorf("%+v is judged as %+v", c.lead, got)
		}
	}
	dir.Hosts = hostsInZones("a,b,c,d,e,a")
	if got := dir.SpreadOf([]Replica{{Voters: ids{1, 2, 3, 4, 6}}}); !got.SurvivesZoneLoss || len(got.Narrow) != 1 {
		t.Errorf("five voters in four zones of five are judged as %+v", got)
	}
}

func TestTheHealerWidensWhatItHasNarrowedOnceTheZoneIsBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 6, 3)
		f.secure()
		verify := f.healing().up("v1").write()
		if st := f.awaitHealth(); !st.Spread.SurvivesZoneLoss || len(st.Spread.Narrow) > 0 || st.Spread.Zones != 3 {
			t.Fatalf("a new fleet is spread thus: %+v", st.Spread)
		}
		f.stop(3)
		f.awaitHolding(3, false)
		st := f.awaitNotice("the loss of one zone would stop 7 of them; that lasts until")
		if st.Spread.SurvivesZoneLoss || !slices.Contains(st.Spread.Narrow, DirectoryGroup) {
			t.Fatalf("without zone c the spread is %+v", st.Spread)
		}
		f.must(f.start(3, "v1"))
		st = f.awaitStatus("every group is in three zones", func(st Status) bool { return st.Healthy && st.Spread.SurvivesZoneLoss && !st.Rollout.Held })
		if len(st.Directory.HeldBy(3)) != 7 || len(st.Spread.Narrow) > 0 || st.Rollout.Halted != "" {
			t.Fatalf("the spread is %+v, of %v, under %+v", st.Spread, st.Directory.all(), st.Rollout)
		}
		f.stop(2, 5)
		verify()
	})
}

func TestWideningTakesNoSpareAndOverloadsNoHost(t *testing.T) {
	for want, c := range map[string]struct {
		hosts  int
		change func(*survey)
	}{
		"13 moves, <nil>":                       {4, func(*survey) {}},
		"0 moves, <nil>: it is a spare":         {4, func(s *survey) { s.reports[5].WantsShare = false }},
		"0 moves, <nil>: it is drained":         {4, func(s *survey) { s.reports[5].Replicas.Draining = true }},
		"12 moves, <nil>: one has no leader":    {4, func(s *survey) { delete(s.leads, 1) }},
		"0 moves, to widen the groups would gi": {18, func(*survey) {}},
	} {
		dir := Cluster{Hosts: hostsIn(c.hosts, 2), Groups: 12, Replicas: 3}.draft()
		dir.Hosts = append(dir.Hosts, Host{ID: afloat.HostID(c.hosts + 1), Zone: "new"})
		s := surveyWithout(dir)
		for _, r := range s.reports {
			r.Compares, r.Accepted, r.WantsShare = true, true, len(dir.HeldBy(r.ID)) == 0
		}
		c.change(s)
		plan, err := s.planHealing(healingWork{narrow: true}, true)
		if prefix, _, _ := strings.Cut(want, ":"); err != nil || !strings.HasPrefix(fmt.Sprintf("%d moves, %v", len(plan.moves), plan.blocked), prefix) {
			t.Errorf("got %v, %v (%v), want %s", plan.moves, plan.blocked, err, want)
		}
	}
}

func TestASlipInAZonesNameIsRefusedInTheClusterFile(t *testing.T) {
	for zones, refused := range map[string]bool{
		"west,north,West": true, "West,west,west": true, "west,north,west ": true, "west,,west": true, ",west,west": true, ",,west": true,
		"us-east-1,us_east_1,x": true, "zone1,zone-1,x": true, "west,west\u200b,x": true,
		",,": false, "west,north,west": false, "us-east-1a,us-east-1b,us-east-1c": false, "rack-1-12,rack-11-2,x": false, "東京,大阪,札幌": false,
	} {
		if err := (Cluster{Hosts: hostsInZones(zones)}).Validate(); (err != nil) != refused || refused && !strings.Contains(err.Error(), "zone") {
			t.Errorf("the zones %q give %v", zones, err)
		}
	}
	if err := (Cluster{Hosts: append(hostsInZones("a,b,c"), Host{ID: 4, Admin: "h:300"})}).Validate(); err != nil {
		t.Errorf("an entry that only says where to call gives %v", err)
	}
}

func TestASlipInAZonesNameIsRefusedAtAJoinAndAtAChange(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 4, 1, 3, "v1")
		f.stop(4)
		for _, self := range []Host{f.describe(5, "A"), f.describe(5, "b "), f.describe(5, ""), f.describe(4, "B")} {
			f.options[self.ID] = Options{Cluster: Cluster{Name: f.file.Name}, Join: []string{f.file.Hosts[0].Admin}, Self: self}
			f.mustFail(f.start(self.ID, "v1"), ErrRefused, "zone")
		}
		if dir, err := f.Directory(f.ctx); err != nil || len(dir.Hosts) != 4 || dir.Hosts[3].Zone != "a" {
			t.Fatalf("the directory is %+v (%v)", dir, err)
		}
	})
}

func TestAZoneThatAnEarlierBuildHasDroppedFromAnAnnouncementIsLearnedLater(t *testing.T) {
	logged := &Directory{Hosts: hostsInZones("a,b,c")}
	announced := func(zone string) *Directory {
		return &Directory{Hosts: logged.Hosts, Announced: map[afloat.HostID]Announcement{3: {Stamp: 7, From: logged.Hosts[2], Zone: zone}}}
	}
	dir := logged.withAnnouncementsOf(announced("")).withAnnouncementsOf(announced("annex"))
	if dir.Hosts[2].Zone != "annex" || dir.withAnnouncementsOf(announced("")) != dir || dir.forTheLog().Hosts[2].Zone != "c" {
		t.Errorf("the copy is %+v", dir)
	}
}
