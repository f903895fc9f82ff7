package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAGroupWithOneTrustedVoterIsNoticedEverywhereAndForwardMendsIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.leaveCanaryOnProbation()
		f.awaitHealth()
		f.must(retry(f.ctx, forever, func() error { return f.agent(1).Ready(f.ctx) }))
		plan := must(f.PlanForward(f.ctx, Rollout{Hosts: []afloat.HostID{3}}))
		f.mustFail(plan.Blocked(), nil, "host 3 cannot be spared", "fewer than two voters that may lead")

		f.reboot(3, "v2")
		f.awaitStatus("status names the problem", func(st Status) bool {
			return len(st.Problems) == 1 && mentions(st.Problems, "only one voter may lead groups 1, 2, with hosts 1, 3 on probation; run `afloat rollout forward`")
		})
		f.mustFail(f.SafeToStop(f.ctx, 2), nil, "no voter that may lead")
		f.mustFail(f.agent(1).Ready(f.ctx), nil, "fewer than two voters that may lead")
		f.must(retry(f.ctx, forever, func() error { return f.agent(2).Ready(f.ctx) }))
		f.must(f.Forward(f.ctx, Rollout{}))
		f.awaitTrusted()
		verify()
	})
}

// startWithThreeMore returns a fleet of three hosts on v1, and three empty ones on v2.
func startWithThreeMore(t *testing.T, amend func(*afloat.Kind)) (f *testFleet, verify func()) {
	f = newFleet(t, 3, 4, 3)
	f.amendRelease = map[string]func(*afloat.Kind){"v2": amend}
	verify = f.up("v1").write()
	for i, zone := range []string{"a", "b", "c"} {
		f.join(afloat.HostID(4+i), zone, "v2")
	}
	f.awaitStatus("the hosts have enrolled", func(st Status) bool { return len(st.Hosts) == 6 })
	f.accept(4, 5, 6)
	return f, verify
}

func TestACopysetThatJoinsOnALaterBuildGetsItsShareOnceItHasMatched(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithThreeMore(t, nil)
		f.must(f.Rebalance(f.ctx, Rebalance{}))
		if f.awaitTrusted(); len(must(f.Directory(f.ctx)).HeldBy(4)) < 2 {
			t.Fatal("the new hosts have no share")
		}
		verify()
	})
}

func TestACopysetThatJoinsOnAFaultyBuildIsLeftNoGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithThreeMore(t, withFlaw(wrongAmount))
		f.must(f.AddGroups(f.ctx, 6, nil))
		f.mustFail(f.Rebalance(f.ctx, Rebalance{}), nil)
		for _, p := range must(f.Directory(f.ctx)).Groups {
			if len(except(p.Hosts, 4, 5, 6)) < 3 {
				t.Fatalf("group %d is on hosts %v", p.Group, p.Hosts)
			}
		}
		verify()
	})
}

func TestANewHostsTimeAsItsOwnCanaryBeginsWithItsFirstReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.join(4, "a", "v2")
		f.awaitStatus("the host has enrolled", func(st Status) bool { return len(st.Hosts) == 4 })
		f.accept(4)
		f.must(sleep(f.ctx, 2*canaryTime))
		began := time.Now()
		f.must(f.AddReplica(f.ctx, 1, 4))
		f.awaitStatus("the build is admitted", func(Status) bool { return f.agent(4).probation.read().Admitted })
		if took := time.Since(began); took < canaryTime {
			t.Fatalf("it has passed after %v", took)
		}
	})
}

func TestNoMoveLeavesAGroupOneTrustedVoter(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.leaveCanaryOnProbation()
		f.join(4, "b", "v2")
		f.awaitStatus("the host has enrolled", func(st Status) bool { return len(st.Hosts) == 4 })
		f.accept(4)
		f.mustFail(f.ReplaceHost(f.ctx, 2, Host{ID: 4}, nil), nil, "fewer than two voters that may lead", "afloat rollout forward")
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1, 4}}))
		f.must(f.ReplaceHost(f.ctx, 2, Host{ID: 4}, nil))
		f.awaitTrusted()
	})
}
