package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

const testRepairAfter = 2 * time.Second

// healing has the fleet's hosts repair it soon. Call it before they start.
func (f *testFleet) healing() *testFleet {
	for _, h := range f.file.Hosts {
		f.options[h.ID] = Options{Cluster: f.file, RepairAfter: testRepairAfter}
	}
	return f
}

func (f *testFleet) awaitNotice(words string) Status {
	f.t.Helper()
	return f.awaitStatus("a notice says "+words, func(st Status) bool { return strings.Contains(fmt.Sprint(st.Notices), words) })
}

// awaitHolding waits until no driver is at work, and the directory places replicas on a host, or none.
func (f *testFleet) awaitHolding(id afloat.HostID, holds bool) Status {
	f.t.Helper()
	return f.awaitStatus(fmt.Sprintf("it is %v that host %d holds replicas", holds, id), func(st Status) bool {
		return st.Rollout != nil && !st.Rollout.Held && st.Groups.UnderReplicated == 0 && (len(st.Directory.HeldBy(id)) > 0) == holds
	})
}

func TestASecureFleetReplacesTheLeaderOfItsDirectoryAndGivesItAShareWhenItReturns(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 4, 3)
		f.secure()
		verify := f.healing().up("v1").write()
		f.stop(1)
		stopped := time.Now()
		if st := f.awaitHolding(1, false); time.Since(stopped) < testRepairAfter || len(st.Directory.Retired) > 0 {
			t.Fatalf("after %v, %v are retired", time.Since(stopped), st.Directory.Retired)
		}
		f.awaitNotice("afloat repair --dead 1")
		f.must(f.start(1, "v1"))
		dir := f.awaitHolding(1, true).Directory
		if cells := cellsOf(dir.Groups); len(dir.HeldBy(1)) != 2 || cells[1] == cells[4] {
			t.Errorf("the two cells are not even and apart again: %v", dir.Groups)
		}
		f.awaitHealth()
		verify()
	})
}

func TestAHealerHoldsBackWhileAZoneIsOutOfReach(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 9, 3, 3).healing().up("v1")
		before := f.awaitHealth().Directory.Version
		f.stop(2, 5, 8)
		f.awaitNotice("holds back")
		time.Sleep(2 * testRepairAfter)
		if st := f.awaitNotice("holds back"); st.Directory.Version != before || st.Rollout != nil {
			t.Fatalf("the directory went from version %d to %d, under %+v", before, st.Directory.Version, st.Rollout)
		}
		f.must(errors.Join(f.start(2, "v1"), f.start(5, "v1")))
		f.awaitHolding(8, false)
	})
}

func TestAHealerWaitsForADriverAndKeepsWhatThatLeftInTheClaim(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 2, 3).healing().up("v1")
		f.mustFail(f.drive(f.ctx, actionForward, Goal{"v2", "pebble"}, nil, func(ctx context.Context, d *driver) error {
			f.stop(5)
			f.awaitNotice(`is running "forward"`)
			time.Sleep(2 * testRepairAfter)
			_, err := d.submit(ctx, command{Op: opPause})
			f.must(errors.Join(err, d.confirm(ctx)))
			return d.paused()
		}), ErrPaused)
		if claim := f.awaitHolding(5, false).Rollout; claim.Action != actionForward || !claim.Paused || !strings.Contains(claim.Halted, "paused") {
			t.Errorf("the claim is %+v", claim)
		}
	})
}

// gatedCounter restores nothing while its gate is held.
type gatedCounter struct {
	counter
	gate *testenv.RWMutex
}

func (c *gatedCounter) Restore(at afloat.Point, r io.Reader) error {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.counter.Restore(at, r)
}

// stuckHealer returns a fleet whose host 5 is dead, and whose healer waits for the learner that is to replace it, until release is called.
// Each of before is called while all hosts are up.
func stuckHealer(t *testing.T, before ...func(*testFleet)) (f *testFleet, release func()) {
	var gate testenv.RWMutex
	f = newFleet(t, 6, 2, 3).healing()
	f.amend = func(kind *afloat.Kind) {
		kind.New = func(afloat.GroupID) afloat.StateMachine { return &gatedCounter{gate: &gate} }
	}
	f.up("v1").write()()
	for _, id := range []afloat.HostID{4, 6} {
		_, err := f.agent(id).Host().Group(2).Read(f.ctx, nil)
		f.must(errors.Join(err, f.agent(id).Host().Group(2).Snapshot(f.ctx)))
	}
	for _, do := range before {
		do(f)
	}
	gate.Lock()
	f.stop(5)
	f.awaitStatus("a learner is added", func(st Status) bool { return strings.Contains(fmt.Sprint(st.Problems), "unfinished") })
	return f, gate.Unlock
}

func TestAHealerGivesWayToAnOperatorAndLeavesNothingHalfDone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, release := stuckHealer(t)
		f.must(f.drive(f.ctx, "an order", Goal{}, nil, func(context.Context, *driver) error {
			defer release()
			f.expectMembers(2, "4,5,6", "")
			return nil
		}))
		f.awaitHolding(5, false)
	})
}

func TestTheNextHealerCleansUpAfterOneThatDied(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, release := stuckHealer(t)
		healer := f.awaitNotice("is replacing").DirectoryLeader
		f.must(f.start(5, "v1"))
		f.agent(healer).stop(nil)
		release()
		f.stop(healer)
		f.must(f.start(healer, "v1"))
		f.awaitStatus("all is in order", func(st Status) bool { return st.Healthy && !st.Rollout.Held && st.Rollout.Halted == "" })
		f.expectMembers(2, "4,5,6", "")
	})
}

func TestOnlyAnEmptyHostOnAnAcceptedStoreThatIsNoSpareAsksForAShare(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 8, 3).healing().up("v1")
		f.options[4] = Options{Cluster: f.file, Self: f.describe(4, "a"), Spare: true}
		f.must(f.start(4, "v1"))
		for _, id := range []afloat.HostID{5, 6, 7} {
			f.join(id, "b", "v1")
		}
		f.awaitStatus("all have enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 7 })
		f.must(errors.Join(f.Drain(f.ctx, 6), f.Accept(f.ctx, []afloat.HostID{4, 6, 7}, nil)))
		dir := f.awaitHolding(7, true).Directory
		if load := newLayout(dir.Hosts, dir.Groups).load; !slices.Equal(load, []int{8, 4, 8, 0, 0, 0, 4}) {
			t.Errorf("the hosts hold %v replicas", load)
		}
	})
}

// The host would get replicas as its share, or else to spread the groups over a third zone.
func TestAnEmptyHostOnABuildThatIsTriedOutGetsReplicasOnlyAfterTheRollout(t *testing.T) {
	t.Parallel()
	for name, zone := range map[string]string{"a share": "a", "a third zone": "c"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 4, 3)
				if zone == "c" {
					f.file.Hosts[2].Zone = "b"
				}
				f.healing().up("v1").must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}}))
				f.join(4, zone, "v2")
				f.awaitStatus("the host has enrolled", func(st Status) bool { return len(st.Hosts) == 4 })
				f.accept(4)
				f.awaitTrust(4, "the host admits its build", func(r probationRecord) bool { return r.Admitted })
				f.must(sleep(f.ctx, 5*testRepairAfter))
				if held := must(f.Directory(f.ctx)).HeldBy(4); len(held) > 0 {
					t.Fatalf("the host has been given %v", held)
				}
				f.must(f.Forward(f.ctx, Rollout{}))
				f.awaitHolding(4, true)
			})
		})
	}
}

// The time is that in which a host comes round to each of the directory's hosts, and half as much again.
func TestTheDirectorysHostsHearFromEveryHostWithoutAsking(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 2, 3, "v1")
		began := time.Now()
		f.must(retry(f.ctx, 9*longPoll/2, func() error {
			for _, id := range f.agent(1).Directory().Own.Hosts {
				call := &f.agent(id).rollCall
				if quiet := call.quietFor(time.Since(began)-time.Second, except(f.agent(id).Directory().hostIDs(), id)); len(quiet) > 0 {
					return fmt.Errorf("host %d has not heard from %v", id, quiet)
				}
				call.mu.Lock()
				for other, p := range call.hosts {
					if p.boot != 0 {
						t.Errorf("host %d has asked host %d", id, other)
					}
				}
				call.mu.Unlock()
			}
			return nil
		}))
	})
}

func TestAHostThatKeepsCrashingCountsAsMissing(t *testing.T) {
	var call rollCall
	silent, host := newSurvey(nil), []afloat.HostID{1}
	silent.down[1] = io.EOF
	call.observe(silent)
	for i, boot := range []uint64{1, 2, 3, 3} {
		s := newSurvey(nil)
		s.reports[1] = &Report{HostStatus: afloat.HostStatus{Boot: boot}}
		if call.observe(s); (len(call.missedFor(0, host)) == 1) != (i < 3) {
			t.Errorf("after report %d, the missing are %v", i, call.missedFor(0, host))
		}
	}
}

func TestAHealersPlanRespectsWhatOperatorsAndApplicationsHaveDone(t *testing.T) {
	const gibibyte = 1 << 30
	for want, change := range map[string]func(*survey){
		"[{1 [1 2 4]}] <nil>":                          func(*survey) {},
		"[{1 [1 2 4]}] <nil>, though group 2 is short": func(s *survey) { s.dir.Groups[1].Replicas = 4 },
		"[{1 [1 2 4]}] <nil>, since the state is on disk": func(s *survey) {
			s.leads[1].SnapshotBytes, s.reports[4].Memory = gibibyte, Memory{MostBytes: gibibyte / 2}
		},
		"[{1 [1 2 4]}] <nil>, since the log overwrites a small state": func(s *survey) {
			s.leads[1].LogBytes, s.reports[4].Memory = gibibyte, Memory{MostBytes: gibibyte / 2, Kinds: []string{""}}
			s.reports[1].Memory = Memory{LiveBytes: gibibyte / 10, MostBytes: gibibyte}
		},
		"[] no host has the disk and memory, since the state is four times its snapshot": func(s *survey) {
			s.leads[1].SnapshotBytes, s.reports[4].Memory = gibibyte, Memory{MostBytes: 3 * gibibyte / 2, Kinds: []string{""}}
			s.reports[1].Memory = Memory{LiveBytes: 8 * gibibyte, MostBytes: 16 * gibibyte}
		},
		"[] no host has the disk and memory, but a drained one":    func(s *survey) { s.reports[4].Replicas.Draining = true },
		"[] no host has the disk and memory, but one on probation": func(s *survey) { s.reports[4].OnProbation = true },
		"[] no host has the disk and memory, but a learner's":      func(s *survey) { s.leads[1].Learners = []afloat.HostID{4} },
		"[] leaders still hear from host 3":                        func(s *survey) { s.leads[1].Unhealthy = nil },
		"[] there is no leader in group 1":                         func(s *survey) { delete(s.leads, 1) },
		"[] hosts of 4e5f285d obey only an operator":               func(s *survey) { s.reports[2].Compares = false },
	} {
		placed := InitialPlacement{Groups: [][]afloat.HostID{{1, 2, 3}, {2, 1, 4}}, Directory: []afloat.HostID{1, 2, 4}}
		s := surveyWithout(Cluster{Hosts: hostsIn(4, 4), Groups: 2, Replicas: 3, Placement: placed}.draft(), 3)
		for _, r := range s.reports {
			r.Compares, r.Accepted = true, true
		}
		change(s)
		plan, err := s.planHealing(healingWork{dead: []afloat.HostID{3}}, true)
		var moves []string
		for _, p := range plan.moves {
			moves = append(moves, fmt.Sprintf("{%d %v}", p.Group, p.Hosts))
		}
		if prefix, _, _ := strings.Cut(want, ","); err != nil || !strings.HasPrefix(fmt.Sprint(moves, " ", plan.blocked), prefix) {
			t.Errorf("got %v %v (%v), want %s", moves, plan.blocked, err, want)
		}
	}
}

func TestAHostsCertificateMovesReplicasOnlyFromTheDirectoryAndUnderItsOwnClaim(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 2, 3)
		authority := f.secure()
		own := f.up("v1").awaitHealth().Directory.Own
		member := f.clientAs(authority, certs.Request{Role: certs.Host, Host: own.Hosts[0]})
		outsider := f.clientAs(authority, certs.Request{Role: certs.Host, Host: except([]afloat.HostID{1, 2, 3, 4}, own.Hosts...)[0]})
		member.self, outsider.self = member.credential.Identity().Host, outsider.credential.Identity().Host

		f.mustFail(outsider.drive(f.ctx, actionHeal, Goal{}, nil, nil), ErrDenied)
		f.mustFail(member.order(f.ctx, 2, "group/change", order{holder: holder{Driver: member.driverName()}}), ErrDenied)
		f.must(f.drive(f.ctx, "an order", Goal{}, nil, func(ctx context.Context, d *driver) error {
			f.mustFail(member.order(ctx, 2, "group/change", order{holder: d.holder}), ErrDenied)
			f.mustFail(member.order(ctx, 2, "group/change", order{holder: holder{d.holder.Epoch, member.driverName()}}), ErrSuperseded)
			return nil
		}))
		f.must(member.drive(f.ctx, actionHeal, Goal{}, nil, func(ctx context.Context, d *driver) error {
			f.mustFail(outsider.order(ctx, 2, "group/change", order{holder: d.holder}), ErrDenied)
			for _, what := range []string{"accept", "drain", "vouch", "restart", "upgrade", "storage/drop", "group/recover"} {
				f.mustFail(d.briefOrder(ctx, 2, what), ErrDenied)
			}
			for _, op := range []string{opRetire, opRoll, opCommit, opPolicy, opPause, opRecover} {
				_, err := d.submit(ctx, command{Op: op, holder: d.holder})
				f.mustFail(err, ErrDenied)
			}
			return nil
		}))
	})
}
