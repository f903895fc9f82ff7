package fleet

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func (f *testFleet) awaitNarrowed(words string) {
	f.t.Helper()
	f.awaitStatus("the way back is narrowed", func(st Status) bool {
		return st.WayBack.State == WayBackNarrowed && strings.Contains(strings.Join(st.WayBack.Needs, "\n"), words)
	})
}

func TestAHostWhoseCertificateFilesAreUnusableIsNotRestarted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.secure()
		f.must(f.up("v1").Forward(f.ctx, Rollout{To: Goal{"v1.1", "flat"}}))
		f.must(os.WriteFile(filepath.Join(HostCerts(f.file.Certs, 1), "tls.key"), nil, 0o600))
		const words = "certificate's files"
		f.awaitNarrowed(words)
		plan, err := f.PlanRestart(f.ctx, Rollout{})
		f.must(err)
		f.mustFail(plan.Blocked(), nil, words)
		f.mustFail(f.Back(f.ctx, Rollout{}), nil, words)
		if h := f.awaitHealth().Hosts; h[0].Release != "v1.1" || h[1].Release != "v1" || h[2].Release != "v1" {
			t.Errorf("the hosts run %s, %s and %s", h[0].Release, h[1].Release, h[2].Release)
		}
	})
}

func TestTheWayBackIsNotOpenToAProgramThatCannotStart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.programs = map[string]installed{"v1": {release: "v1", build: "4e5f285"}, "v1.1": {release: "v1.1"}}
		f.must(f.up("v1").Forward(f.ctx, Rollout{To: Goal{"v1.1", "flat"}}))
		f.stop(1)
		f.must(f.startInstead(1, "v1.1", "v1"))
		f.awaitNarrowed("the old release has failed on host 1")

		f.stop(1)
		named, err := Start(f.config(1, "v1.1"), Options{Cluster: f.file, Check: lackingSpare, Releases: sortedKeys(f.programs), Restart: func(string) error { return nil }})
		f.must(err)
		defer named.Close()
		f.awaitNarrowed("could not start on host 1")
		plan, err := f.PlanBack(f.ctx, Rollout{})
		if f.must(err); !strings.Contains(plan.String(), "--spare") {
			t.Errorf("the plan is\n%s", plan)
		}
	})
}

func TestAClaimKeepsAHostsLearnersBesideItsPhase(t *testing.T) {
	t.Parallel()
	learners := replicaSet{{4, 1}: true, {4, 7}: true, {5, 1}: true}
	c := &Claim{Working: withJoining(map[afloat.HostID]Phase{3: PhaseRestarting, 4: PhaseHalted}, learners)}
	if !maps.Equal(c.joining(), learners) || !slices.Equal(c.culprits(), []afloat.HostID{4}) {
		t.Errorf("the claim has the phases %v, the learners %v and the culprits %v", c.Working, c.joining(), c.culprits())
	}
}

func TestARepairFailsBesideAVoterThatCanHoldNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithOneLeftBehind(t)
		f.awaitStatus("the others serve", func(st Status) bool { return st.Groups.Leaderless == 0 && st.DirectoryLeader != 0 })
		const words = "left behind: host 3"
		_, err := f.repairAsPlanned()
		f.mustFail(err, nil, words)
		watch := repairWatch{AutoRepair: AutoRepair{After: time.Hour, MaxHosts: 2}}
		f.mustFail(watch.look(f.ctx, f.Client), nil, words)
		f.awaitStatus("the group counts as short", func(st Status) bool { return st.Groups.UnderReplicated == 1 })
	})
}

func TestABackupOfAGroupWhoseReplicasDifferIsPartial(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 2
		_, err := f.up("v1").Checksum(f.ctx, 1)
		f.must(err)
		f.mustFail(f.Backup(f.ctx, 2, io.Discard), afloat.ErrPartialBackup, "differ in group 1")
	})
}

func TestAnExportOfAGroupWhoseReplicasDifferIsPartial(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 2
		f.up("v1").stop(3) // so it is told nothing
		_, err := f.Checksum(f.ctx, 1)
		f.must(err)
		f.stop(2)
		f.mustFail(CheckExport(f.config(2, "v1")), afloat.ErrPartialBackup, "differ in group 1")
		f.must(CheckExport(f.config(3, "v1")))
	})
}

func TestAReplacementFailsIfTheNewHostGetsNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.enrol(4, "c")
		f.enrol(5, "c")
		f.mustFail(f.ReplaceHost(f.ctx, 4, Host{ID: 5}, nil), nil, "host 5 holds none")
		f.expectRetired("4")
	})
}
