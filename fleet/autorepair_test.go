package fleet

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// surveyWithout pretends that some hosts are down, and that every group has a leader among the others.
func surveyWithout(dir *Directory, down ...afloat.HostID) *survey {
	s := newSurvey(dir)
	for _, id := range except(dir.hostIDs(), down...) {
		s.reports[id] = &Report{}
	}
	for _, id := range down {
		s.down[id] = errors.New("down")
	}
	for _, p := range dir.all() {
		up := except(p.Hosts, down...)
		s.leads[p.Group] = &Replica{Group: p.Group, Leader: up[0], Voters: p.Hosts, Unhealthy: except(p.Hosts, up...)}
	}
	return s
}

func TestAnAutomaticRepairWaitsAndNeverActsForManyHosts(t *testing.T) {
	dir, start := Cluster{Hosts: hostsIn(20, 5), Groups: 8}.draft(), time.Now()
	w := repairWatch{AutoRepair: AutoRepair{After: 10 * time.Minute, MaxHosts: 2}}
	for _, step := range []struct {
		minute int
		down   []afloat.HostID
		want   string
	}{
		{0, []afloat.HostID{6}, "[] down, but not yet"},
		{9, nil, "[] <nil>"},
		{11, []afloat.HostID{6}, "[] down, but not yet"}, // it was back in between
		{20, []afloat.HostID{6, 12}, "[] down, but not yet"},
		{21, []afloat.HostID{6, 12}, "[6] <nil>"},
		{22, []afloat.HostID{6, 12, 18}, "[] 3 hosts are down"},
		{90, []afloat.HostID{6, 12, 18}, "[] 3 hosts are down"},
		{91, []afloat.HostID{6}, "[] down, but not yet"}, // the last to return gets its full time
		{101, []afloat.HostID{6}, "[6] <nil>"},
	} {
		plan, err := w.due(surveyWithout(dir, step.down...), start.Add(time.Duration(step.minute)*time.Minute))
		if got := fmt.Sprint(plan.Lost, " ", err); !strings.HasPrefix(got, step.want) || len(plan.Placements) != 2*len(plan.Lost) || len(plan.Dead) > 0 {
			t.Errorf("minute %d: %s, want %s\n%s", step.minute, got, step.want, plan)
		}
	}
}

func TestAnAutomaticRepairFinishesOneThatWasCutOff(t *testing.T) {
	dir, start := Cluster{Hosts: hostsIn(6, 5), Groups: 1}.draft(), time.Now()
	lost := except(dir.hostIDs(), dir.Groups[0].Hosts...)[0]
	dir.Own.Hosts = dir.Groups[0].Hosts
	s := surveyWithout(dir, lost)
	s.leads[1].Voters, s.leads[1].Unhealthy = dir.hostIDs(), []afloat.HostID{lost}
	w := repairWatch{AutoRepair: AutoRepair{After: time.Minute, MaxHosts: 2}}
	for minute := range 2 {
		if plan, err := w.due(s, start.Add(time.Duration(minute)*time.Minute)); err != nil || len(plan.Placements) != minute {
			t.Errorf("minute %d: %v\n%s", minute, err, plan)
		}
	}
}
