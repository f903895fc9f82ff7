package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startWithAWrongLeader returns a fleet in which host 1 leads group 1, with a state that an operator has found to differ.
func startWithAWrongLeader(t *testing.T) *testFleet {
	f := newFleet(t, 3, 1, 3)
	for _, h := range f.file.Hosts {
		f.options[h.ID] = Options{Cluster: f.file, CompareInterval: -1}
	}
	f.skewed = 1
	f.up("v1").must(f.Transfer(f.ctx, 1, 1))
	if sums, err := f.Checksum(f.ctx, 1); err != nil || !sums.Differ() {
		t.Fatalf("%+v, %v", sums, err)
	}
	return f
}

func TestAFleetsBackupTakesAGroupThatDiffersOnlyFromItsReference(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithAWrongLeader(t)
		if saved := f.backUpFleet(t.TempDir()).Groups[0]; saved.Host == 1 {
			t.Errorf("the backup has %+v", saved)
		}
		f.stop(3)
		_, err := f.BackupFleet(f.ctx, t.TempDir(), nil)
		f.mustFail(err, ErrDiffers, "group 1", "none is known to be right")
	})
}

func TestARefillTakesAGroupOffTheRecordOfDifferences(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithAWrongLeader(t)
		f.must(f.Refill(f.ctx, 1, 1, 0))
		f.awaitHealth()
	})
}

func TestThePlanOfARecoverySaysThatItsSurvivorMayHaveTheWrongState(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithAWrongLeader(t)
		f.stop(2, 3)
		f.awaitStatus("no leader is left", func(st Status) bool { return st.Groups.Leaderless == 1 })
		if plan, err := f.PlanRecovery(f.ctx, 1, []afloat.HostID{2, 3}); err != nil || !strings.Contains(plan.String(), "that of host 1 may be the wrong one") {
			t.Errorf("the plan is %v (%v)", plan, err)
		}
	})
}

func TestADifferenceThatADriverHasFoundOutlastsARestartUntilAHostFindsAllReplicasEqual(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.order(f.ctx, 1, "findings", order{Findings: Findings{Differences: map[afloat.GroupID]string{1: "a dispute"}}}))
		f.stop(1, 3)
		f.must(f.start(1, "v1"))
		recordAfterComparing := func() []afloat.GroupID {
			f.must(retry(f.ctx, forever, func() error {
				if f.askToCompare(f.ctx, 1, 1, forAPeer) != nil {
					return errAgain
				}
				return nil
			}))
			r, err := f.Report(f.ctx, 1)
			f.must(err)
			return r.Diverged
		}
		if record := recordAfterComparing(); !slices.Equal(record, []afloat.GroupID{1}) {
			t.Fatalf("with host 3 down, the record is %v", record)
		}
		f.must(f.start(3, "v1"))
		f.must(retry(f.ctx, forever, func() error {
			if len(recordAfterComparing()) > 0 {
				return errors.New("the group is still on the record")
			}
			return nil
		}))
	})
}

// Host 3 is dead, and host 4 could take its place in group 1.
func TestAHealerMovesNoGroupWhoseLeaderMayBeWrong(t *testing.T) {
	for want, change := range map[string]func(*survey){
		"1 <nil>": func(*survey) {},
		"0 the replicas' states differ in group 1": func(s *survey) { s.reports[2].Diverged = []afloat.GroupID{1} },
		"0 two sets of voters run group 1":         func(s *survey) { s.twoLeaders = map[afloat.GroupID]bool{1: true} },
	} {
		placed := InitialPlacement{Groups: [][]afloat.HostID{{1, 2, 3}}, Directory: []afloat.HostID{1, 2, 4}}
		s := surveyWithout(Cluster{Hosts: hostsIn(4, 4), Groups: 1, Replicas: 3, Placement: placed}.draft(), 3)
		for _, r := range s.reports {
			r.Accepted = true
		}
		change(s)
		plan, err := s.planHealing(healingWork{dead: []afloat.HostID{3}, unfinished: true}, false)
		if got := fmt.Sprint(len(plan.moves), " ", plan.blocked); err != nil || !strings.HasPrefix(got, want) {
			t.Errorf("got %s (%v), want %s", got, err, want)
		}
	}
}

// Host 3 reports as an old copy would that leads group 1 with two hosts which have long left it.
func TestAFleetsBackupFailsWhileTwoSetsOfVotersRunAGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Transfer(f.ctx, 1, 1))
		own, err := f.agent(3).Host().Group(1).Status(f.ctx)
		f.must(err)
		c := f.clientBehind(3*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			resp, err := next.RoundTrip(r)
			if err != nil || r.URL.Path != "/v1/report" || !f.isFor(r, 3) {
				return resp, err
			}
			var report Report
			err = errors.Join(json.NewDecoder(resp.Body).Decode(&report), resp.Body.Close())
			report.Led = []Replica{{Group: 1, Kind: own.Kind, Incarnation: own.Incarnation, Leader: 3, Term: 99, Voters: []afloat.HostID{3, 8, 9}}}
			forged, failure := json.Marshal(report)
			resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(forged)), int64(len(forged))
			return resp, errors.Join(err, failure)
		})
		_, err = c.BackupFleet(f.ctx, t.TempDir(), nil)
		f.mustFail(err, nil, "no backup was made", "two sets of voters run group 1")
	})
}
