package e2e

import (
	"encoding/json"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestReplicasOfBothReleasesGiveOneChecksumUnderLoad(t *testing.T) {
	r := newRig(t, local.Options{Groups: 2, HostArgs: []string{"--keep-log", "4KiB"}})
	load := r.startTraffic()
	r.check(r.Start(r.ctx, 2, local.New))
	r.check(r.AwaitCaughtUp(r.ctx, 2))
	seen := map[string]bool{}
	for range 5 {
		var sums struct {
			Index    uint64 `json:"index"`
			Equal    bool   `json:"equal"`
			Replicas []struct {
				Checksum string `json:"checksum"`
			} `json:"replicas"`
		}
		r.check(json.Unmarshal([]byte(r.operate("group checksum", "--group", 1, "--json")), &sums))
		if !sums.Equal || sums.Index == 0 || len(sums.Replicas) != 5 || seen[sums.Replicas[0].Checksum] {
			t.Fatalf("%+v, after %v", sums, seen)
		}
		seen[sums.Replicas[0].Checksum] = true
		load.flows()
	}
	r.kill(4)
	r.refuses("not every replica", newProgram, r.operatorArgs("group checksum", "--group", 1)...)
	load.verify()
}

func TestAddingGroupsMovesNoKeyOfTheReferenceService(t *testing.T) {
	r := newRig(t, local.Options{Release: local.New})
	load := r.startTraffic()
	r.operate("group add", "--total", 80)
	var st status
	r.eventually("the fleet is healthy", func() bool { st = r.status(); return st.Healthy })
	if st.Groups.Total != 80 || st.Groups.MinLevel != 3 {
		t.Fatalf("the groups are %+v", st.Groups)
	}
	r.operate("rollout restart")
	load.verify()
}
