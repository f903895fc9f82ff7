package main

import (
	"reflect"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/load"
)

func TestTheWatchNamesTheWorkAndCountsElectionsAcrossRestarts(t *testing.T) {
	up := func(boot, elections uint64, phase fleet.Phase) fleet.HostStatus {
		counts := afloat.ReplicaCounts{Elections: map[string]uint64{"timeout": elections, "handover": 100}}
		return fleet.HostStatus{ID: 1, Up: true, Boot: boot, Phase: phase, Replicas: counts}
	}
	one, watch := []afloat.HostID{1}, newFleetWatch(nil)
	for _, step := range []struct {
		host  fleet.HostStatus
		claim *fleet.Claim
		want  load.Situation
	}{
		{up(1, 5, ""), nil, load.Situation{Phase: "rest v1/flat", Elections: 5}},
		{fleet.HostStatus{ID: 1}, nil, load.Situation{Phase: "host down", Hosts: one, Elections: 5}},
		{up(2, 1, fleet.PhaseCopying), &fleet.Claim{Held: true, Action: "forward"}, load.Situation{Phase: "forward", Hosts: one, Elections: 6}},
		{up(2, 3, ""), &fleet.Claim{Action: "forward"}, load.Situation{Phase: "rest v1/flat", Elections: 8}},
	} {
		got := watch.interpret(fleet.Status{
			Hosts: []fleet.HostStatus{step.host}, Rollout: step.claim,
			Progress: []fleet.Tally{{Goal: fleet.Goal{Release: "v1", Backend: "flat"}}},
		})
		if !reflect.DeepEqual(got, step.want) {
			t.Errorf("got %+v, want %+v", got, step.want)
		}
	}
}
