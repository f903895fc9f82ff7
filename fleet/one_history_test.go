package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Each case kills a recovery after one of the requests with which it refills its hosts, and has it run again.
func finishAndExpectNoSplit(t *testing.T, group afloat.GroupID) {
	for steps := 8; steps < 20 && !t.Failed(); steps++ {
		testenv.Run(t, func(t *testing.T) {
			f := startFleet(t, 3, 1, 3, "v1")
			if f.restoreAll(); group != DirectoryGroup {
				f.recoverOnceMore(DirectoryGroup)
			}
			if f.recoverForSteps(f.planRecovery(group), steps); group != DirectoryGroup {
				f.restoreAll()
				f.recoverOnceMore(DirectoryGroup)
			}
			f.recoverOnceMore(group)
			if st, err := f.Status(f.ctx); err != nil || strings.Contains(fmt.Sprint(st.Problems), "two histories") {
				t.Errorf("after %d requests, status says %q (%v)", steps, st.Problems, err)
			}
		})
	}
}

func TestStatusSeesOneHistoryAfterARepeatedRecoveryOfTheDirectory(t *testing.T) {
	t.Parallel()
	finishAndExpectNoSplit(t, DirectoryGroup)
}

func TestStatusSeesOneHistoryAfterARestoreFromTheMidstOfARecovery(t *testing.T) {
	t.Parallel()
	finishAndExpectNoSplit(t, 1)
}

// A recovery was cut off before it had refilled host 3. Its zone has a replica already, and that of the spare has none.
func TestARepairRefillsTheReplicaThatARecoveryLeftThoughASpareIsInAnEmptierZone(t *testing.T) {
	file := Cluster{Hosts: hostsIn(4, 4), Groups: 1, Replicas: 3}
	file.Hosts[2].Zone = file.Hosts[1].Zone
	dir := file.draft().next()
	p := dir.Groups[0]
	p.Hosts = []afloat.HostID{1, 2}
	heirs := newSuccession(dir, nil, func(afloat.HostID) bool { return true })
	heirs.givenUp = replicaSet{{3, p.Group}: true}
	if got, ok := heirs.heir(p, 0); !ok || got != 3 {
		t.Errorf("host %d gets the replica, so host 3 keeps the one that was given up", got)
	}
}
