package fleet

import (
	"context"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startAndInstallFaulty starts a fleet on the program "app", runs a command, and replaces that program by a faulty one.
func startAndInstallFaulty(t *testing.T, flaw func(*afloat.Kind)) *testFleet {
	t.Helper()
	f := newFleet(t, 3, 1, 3)
	f.file.FirstRollout, f.tellsNames = nil, true
	f.programs = map[string]installed{"app": {release: "v2"}, "former": {release: "v2"}}
	f.amendRelease = map[string]func(*afloat.Kind){"v2.1": flaw}
	f.up("app").must(f.Commit(f.ctx, Rollout{To: Goal{"app", "flat"}}))
	must(f.add(1, afloat.RequestID{}))
	f.install("app", installed{release: "v2.1"})
	return f
}

func (f *testFleet) awaitTrust(id afloat.HostID, what string, met func(probationRecord) bool) {
	f.t.Helper()
	f.awaitStatus(what, func(Status) bool { return met(f.agent(id).probation.read()) })
}

// forgetWarnings leaves hosts 2 and 3 as if they were of version 0.1.0, which takes no warning.
func (f *testFleet) forgetWarnings() {
	for _, id := range []afloat.HostID{2, 3} {
		a := f.agent(id)
		a.probation.Lock()
		record := a.probation.read()
		record.Reported = nil
		a.keepProbation(record)
		a.probation.Unlock()
	}
}

func TestABlackoutAdmitsNoBuildThatHasBeenCaught(t *testing.T) {
	t.Parallel()
	byHand := func(f *testFleet) {
		f.reboot(1, "app")
		for _, id := range []afloat.HostID{2, 3} {
			f.awaitTrust(id, "the host has been warned", func(r probationRecord) bool { return len(r.Reported) > 0 })
		}
		f.stop(1)
	}
	for name, c := range map[string]struct {
		catch   func(*testFleet)
		returns bool // host 1 returns first, on the former build
	}{
		"the warned hosts remember": {catch: byHand},
		"the canary remembers":      {catch: func(f *testFleet) { byHand(f); f.forgetWarnings() }, returns: true},
		"the directory remembers": {catch: func(f *testFleet) {
			f.mustFail(f.Restart(f.ctx, Rollout{}), ErrDiffers)
			f.stop(1)
			f.forgetWarnings()
			for _, id := range []afloat.HostID{2, 3} {
				f.awaitStatus("the host has heard", func(Status) bool { return len(f.agent(id).Directory().caughtBuilds()) > 0 })
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startAndInstallFaulty(t, withFlaw(wrongAmount))
				c.catch(f)
				f.stop(2, 3)
				if c.returns {
					f.must(f.start(1, "former"))
				}
				f.must(f.start(2, "app"))
				f.must(f.start(3, "app"))
				f.expectWithheld(2)
				f.awaitTrust(3, "the host says why it waits", func(r probationRecord) bool { return r.Suspected })
				f.reboot(2, "former")
				f.reboot(3, "former")
				if n, err := f.add(1, afloat.RequestID{}); err != nil || n != 2 {
					t.Fatalf("on the former build, the count is %d, %v", n, err)
				}
			})
		})
	}
}

func TestAWarnedHostFollowsAnOperatorWhoAdmitsTheBuild(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startAndInstallFaulty(t, withFlaw(func(c *counter, cmd *afloat.Command) {
			if c.n == 1 {
				wrongAmount(c, cmd)
			}
		}))
		f.mustFail(f.Restart(f.ctx, Rollout{}), ErrDiffers)
		for _, id := range []afloat.HostID{2, 3} {
			f.must(f.agent(id).Host().Group(1).Snapshot(f.ctx))
		}
		f.must(f.Refill(f.ctx, 1, 1, 0))
		f.must(f.EndProbation(f.ctx, 1))
		f.must(f.Restart(f.ctx, Rollout{}))
		f.awaitTrusted()
		f.expectEqualReplicas()
	})
}

func TestARollingRestartTakesACaughtHostFirstAndGoesOnOnlyWithAnotherFile(t *testing.T) {
	t.Parallel()
	for name, first := range map[string][]afloat.HostID{"the same restart": nil, "another restart": {3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startAndInstallFaulty(t, withFlaw(wrongAmount))
				f.mustFail(f.Restart(f.ctx, Rollout{Hosts: first}), ErrDiffers)
				f.mustFail(f.Restart(f.ctx, Rollout{}), nil, "start the former one again")
				faulty := slices.DeleteFunc(must(f.Status(f.ctx)).Hosts, func(h HostStatus) bool { return h.Release != "v2.1" })
				if len(faulty) != 1 {
					t.Fatalf("%d hosts run the faulty build", len(faulty))
				}
				f.install("app", installed{release: "v2"})
				f.must(f.Restart(f.ctx, Rollout{}))
				f.awaitTrusted()
				f.expectAll("v2", "flat", "")
				if n := must(f.count(1)); n != 1 {
					t.Fatalf("the count is %d", n)
				}
			})
		})
	}
}

// The controller acts as one of version 0.0.6 does: it restarts host after host, and compares none.
func TestHostsThatAControllerLeavesOnProbationAreTheirOwnCanaries(t *testing.T) {
	t.Parallel()
	for name, faulty := range map[string]bool{"a sound build": false, "a faulty build": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 1, 3)
				if faulty {
					f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
				}
				f.up("v1").leaveCanaryOnProbation()
				f.reboot(2, "v2")
				must(f.add(1, afloat.RequestID{}))
				f.expectWithheld(1)
				f.must(f.drive(f.ctx, actionForward, toV2, nil, func(ctx context.Context, d *driver) error {
					if err := d.beat(ctx, func(c *Claim) { c.Hosts, c.Working = []afloat.HostID{3}, map[afloat.HostID]Phase{3: PhaseDraining} }); err != nil {
						return err
					}
					if !faulty {
						f.awaitTrusted()
						return nil
					}
					f.awaitStatus("a host finds the fault", func(st Status) bool { return mentions(st.Problems, "computed another state") })
					f.expectWithheld(1)
					f.expectWithheld(2)
					return nil
				}))
			})
		})
	}
}
