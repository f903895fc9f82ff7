package fleet

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

var toV2 = Goal{"v2", "flat"}

// awaitTrusted waits until the fleet is healthy, and no replica is on probation.
func (f *testFleet) awaitTrusted() {
	f.t.Helper()
	f.awaitStatus("no replica is on probation", func(st Status) bool {
		return st.Healthy && !slices.ContainsFunc(st.Hosts, func(h HostStatus) bool { return h.Replicas.OnProbation > 0 })
	})
}

// expectWithheld checks that a host's replicas are still all on probation, after it has had time to admit its build.
func (f *testFleet) expectWithheld(id afloat.HostID) {
	f.t.Helper()
	f.must(sleep(f.ctx, 2*canaryTime))
	if st := must(f.agent(id).Host().Status(f.ctx)); st.Replicas.OnProbation != f.file.Groups {
		f.t.Fatalf("%d of host %d's replicas are on probation, want %d", st.Replicas.OnProbation, id, f.file.Groups)
	}
}

// newDisk starts a host on an empty disk, and accepts that.
func (f *testFleet) newDisk(id afloat.HostID, release string) {
	f.t.Helper()
	f.stop(id)
	f.wipe(id)
	f.must(f.start(id, release))
	f.must(retry(f.ctx, forever, func() error { return f.Accept(f.ctx, []afloat.HostID{id}, nil) }))
}

// forwardUntilComparing runs a rollout whose controller dies when it begins to compare a host.
func (f *testFleet) forwardUntilComparing(id afloat.HostID) {
	f.t.Helper()
	ctx, kill := context.WithCancel(f.ctx)
	defer kill()
	line := f.newClient(ClientOptions{})
	cord := attachCord(line)
	f.mustFail(line.Forward(ctx, Rollout{To: toV2, OnEvent: func(e Event) {
		if e.Phase == PhaseComparing && e.Host == id {
			cord.cut.Store(true)
			kill()
		}
	}}), context.Canceled)
}

func TestARollbackOfOneHostPutsNoOtherBackOnProbation(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: toV2}))
		f.must(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		for _, id := range []afloat.HostID{2, 3} {
			f.reboot(id, "v2")
			if st := must(f.agent(id).Host().Status(f.ctx)); st.Replicas.OnProbation > 0 {
				t.Fatalf("host %d is on probation again", id)
			}
		}
	})
}

func TestNewDisksAndNewHostsAreTrustedOnABuildThatHasPassed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{2, 3}}))
		for _, id := range []afloat.HostID{2, 3} {
			f.newDisk(id, "v2")
			f.awaitTrusted()
		}
		f.join(4, "b", "v2")
		f.awaitStatus("the host has enrolled", func(st Status) bool { return len(st.Hosts) == 4 })
		f.accept(4)
		f.must(f.ReplaceHost(f.ctx, 2, Host{ID: 4}, nil))
		f.awaitTrusted()
		verify()
	})
}

func TestAHostAfterTheCanaryEndsItsOwnProbationIfTheControllerDies(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.forwardUntilComparing(2)
		f.awaitTrusted()
	})
}

func TestACanaryThatIsCutOffPassesNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 2, 5)
		f.wires, f.amendRelease = new(wires), map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		verify := f.up("v1").write()
		f.awaitHealth()
		f.wires.cut(f.agent(3).Self())
		f.awaitStatus("host 3 has no leader", func(st Status) bool { return st.Hosts[2].Replicas.Leaderless == 3 })
		err := f.newClient(ClientOptions{Patience: 6 * time.Second}).Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{3}})
		f.mustFail(err, errUncompared, "host 3 in groups 1, 2")
		f.wires.cut(Host{})
		f.expectWithheld(3)
		verify()
	})
}

func TestAHostWithoutReplicasAdmitsNoBuild(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		f.up("v1").enrol(4, "a")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{4}}))
		f.must(f.ReplaceHost(f.ctx, 1, Host{ID: 4}, nil))
		f.expectWithheld(4)
		verify()
	})
}

func TestABuildThatWasCaughtIsNotTrustedWhenItStartsAgain(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*testFleet){
		"by a fallback": func(f *testFleet) { f.reboot(1, "v2") },
		"on a new disk": func(f *testFleet) { f.newDisk(1, "v2") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f, verify := startWithFlawedV2(t, 3, withFlaw(wrongAmount))
				f.mustFail(f.Forward(f.ctx, Rollout{To: toV2}), ErrDiffers)
				f.must(f.Back(f.ctx, Rollout{}))
				f.awaitTrusted()
				restart(f)
				f.expectWithheld(1)
				f.awaitNotice("afloat rollout back")
				f.must(f.Back(f.ctx, Rollout{}))
				f.awaitTrusted()
				verify()
			})
		})
	}
}

// The store is started without package fleet, as by a release that knows nothing of the record.
func TestAnyStartInBetweenVoidsAPass(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}}))
		config := f.agent(1).config
		f.stop(1)
		config.Events, config.Enlist, config.AwaitsRecord, config.Kinds = afloat.Events{}, nil, false, config.Kinds[:1]
		f.must(must(startHost(config)).Close())
		f.must(f.start(1, "v2"))
		f.expectWithheld(1)
	})
}

func TestABuildThatComesByHandIsItsOwnCanary(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithFlawedV2(t, 3, withFlaw(wrongAmount))
		f.reboot(1, "v2")
		f.awaitStatus("the host finds the fault", func(st Status) bool { return mentions(st.Problems, "computed another state") })
		f.mustFail(f.agent(1).Ready(f.ctx), nil, "have not matched")
		f.expectWithheld(1)
		f.reboot(1, "v2.1")
		f.awaitTrusted()
		f.must(retry(f.ctx, forever, func() error { return f.agent(1).Ready(f.ctx) }))
		verify()
	})
}

func TestNoHostAdmitsABuildThatHasBeenCaughtByHand(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*testFleet){
		"after a refill and a restart": func(f *testFleet) {
			f.must(f.Refill(f.ctx, 1, 1, 0))
			f.reboot(1, "v2")
			f.expectWithheld(1)
		},
		"as a last resort": func(f *testFleet) {
			f.must(f.Refill(f.ctx, 1, 1, 0))
			f.must(f.agent(2).Host().Group(1).Snapshot(f.ctx))
			f.stop(2, 3)
			f.must(f.start(2, "v2"))
			f.expectWithheld(2)
			f.expectWithheld(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 1, 3)
				f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
				must(f.up("v1").add(1, afloat.RequestID{}))
				f.reboot(1, "v2")
				f.awaitStatus("the host finds the fault", func(st Status) bool { return st.Hosts[0].Replicas.Diverged == 1 })
				then(f)
			})
		})
	}
}

// No command runs after the fallback, so the build would pass if it were tried out again.
func TestAFallbackToACaughtBuildIsNotTriedOutAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		must(f.up("v1").add(1, afloat.RequestID{}))
		f.mustFail(f.Forward(f.ctx, Rollout{To: toV2}), ErrDiffers)
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}}))
		f.reboot(1, "v2")
		f.expectWithheld(1)
	})
}

// The state is wrong in every other one of its first checksums, and right from then on.
func TestABuildThatComesByHandIsNotComparedUntilItIsLucky(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		var hashed atomic.Int32
		f.amendRelease = map[string]func(*afloat.Kind){
			"v1": withSalt(func() byte { return 0 }),
			"v2": withSalt(func() byte { n := hashed.Add(1); return byte(n % 2 * max(0, min(1, mostChecksums-n))) }),
		}
		f.up("v1").reboot(1, "v2")
		f.awaitStatus("status names the build", func(st Status) bool { return mentions(st.Problems, "start the former one again") })
		f.expectWithheld(1)
		f.must(f.EndProbation(f.ctx, 1))
		f.awaitTrusted()
	})
}

func TestARollingRestartHaltsAtAFaultyFile(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.file.FirstRollout, f.tellsNames = nil, true
		f.programs = map[string]installed{"app": {release: "v1"}, "other": {release: "v3"}}
		f.amendRelease = map[string]func(*afloat.Kind){"v1.1": withFlaw(wrongAmount)}
		verify := f.up("app").write()
		f.install("app", installed{release: "v1.1"})
		if f.mustFail(f.Restart(f.ctx, Rollout{}), ErrDiffers); f.restartCount() != 1 {
			t.Fatalf("%d hosts were restarted", f.restartCount())
		}
		verify()
	})
}

func TestAFleetThatIsStoppedAndStartedOnAnotherBuildServes(t *testing.T) {
	t.Parallel()
	for name, started := range map[string][]afloat.HostID{"all hosts": {1, 2, 3}, "a majority": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 2, 3, "v1")
				must(f.add(1, afloat.RequestID{}))
				f.stop(1, 2, 3)
				for _, id := range started {
					f.must(f.start(id, "v2"))
				}
				if n, err := f.add(1, afloat.RequestID{}); err != nil || n != 2 {
					t.Fatalf("the count is %d, %v", n, err)
				}
			})
		})
	}
}

// The two builds differ on a command that was last sent before the rollout, and that only host 3 has yet to run.
func TestOldLogThatAnotherBuildRunsIsNotServed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.FirstRollout, f.amendRelease = nil, map[string]func(*afloat.Kind){"v2": withFlaw(func(c *counter, cmd *afloat.Command) {
			if string(cmd.Data) == "former" {
				wrongAmount(c, cmd)
			}
		})}
		must(f.up("v1").agent(1).Host().Group(1).Propose(f.ctx, []byte("former")))
		for _, id := range []afloat.HostID{1, 2, 3} {
			must(f.agent(id).Host().Group(1).Read(f.ctx, nil))
		}
		for _, id := range []afloat.HostID{1, 2} {
			f.must(f.agent(id).Host().Group(1).Snapshot(f.ctx))
			f.reboot(id, "v2")
			f.awaitTrusted()
		}
		f.reboot(3, "v2")
		f.must(retry(f.ctx, forever, func() error {
			own := f.agent(3).Host().Group(1)
			if st, err := own.Status(f.ctx); err != nil || st.OnProbation {
				return errors.Join(err, afloat.ErrProbation)
			}
			got, err := own.Read(f.ctx, nil)
			if err == nil && got[7] != 1 {
				t.Fatalf("host 3 answers %v, want 1", got)
			}
			return err
		}))
	})
}

func TestGoingBackRebuildsAReplicaThatItCannotCompare(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 1, 5)
		f.wires, f.amendRelease = new(wires), map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}})) // It passes, since no command has run.
		f.must(f.Transfer(f.ctx, 1, 2))
		must(f.agent(2).Host().Group(1).Propose(f.ctx, []byte("+")))
		must(f.agent(1).Host().Group(1).Read(f.ctx, nil))
		f.must(f.agent(1).Host().Group(1).Snapshot(f.ctx))
		f.wires.cut(f.agent(1).Self())
		f.awaitStatus("host 1 has no leader", func(st Status) bool { return st.Hosts[0].Replicas.Leaderless == 2 })
		f.must(f.newClient(ClientOptions{Patience: 6 * time.Second}).Back(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseRestarting {
				f.wires.cut(Host{})
			}
		}}))
		f.awaitTrusted()
		f.expectEqualReplicas()
	})
}

// The canary's states are right, and its replies are wrong. It keeps them for retries, in a snapshot that no checksum covers.
func TestNoRetryGetsAReplyOfABuildThatNeverPassed(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*testFleet){
		"a fallback": func(f *testFleet) { f.reboot(1, "v1") },
		"a rollback": func(f *testFleet) { f.must(f.Back(f.ctx, Rollout{})) },
		"a fix": func(f *testFleet) {
			f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}, Hosts: []afloat.HostID{1}}))
		},
		"--no-compare": func(f *testFleet) { f.must(f.Back(f.ctx, Rollout{NoCompare: true})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 1, 3)
				f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongResult)}
				f.up("v1").leaveCanaryOnProbation()
				request := afloat.Request{Command: []byte("+"), ID: afloat.RequestID{Client: 7, Seq: 1}}
				first := must(f.agent(2).Host().Group(1).Do(f.ctx, request))
				f.awaitStatus("the canary has run it", func(Status) bool { return must(f.agent(1).Host().Group(1).Status(f.ctx)).Applied >= first.Index })
				f.must(f.agent(1).Host().Group(1).Snapshot(f.ctx))
				f.reboot(1, "v2") // It forgets which results it has given.
				leave(f)
				f.awaitTrusted()
				f.must(f.Transfer(f.ctx, 1, 1))
				if again := must(f.agent(1).Host().Group(1).Do(f.ctx, request)); !slices.Equal(again.Data, first.Data) {
					t.Fatalf("the retry is answered %v, and was %v", again.Data, first.Data)
				}
			})
		})
	}
}

func TestAFixIsNotBlamedForWhatTheFaultyBuildHasComputedSinceTheHalt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		must(f.up("v1").add(1, afloat.RequestID{}))
		f.mustFail(f.Forward(f.ctx, Rollout{To: toV2}), ErrDiffers, "in group 1")
		later := must(f.agent(2).Host().Group(2).Do(f.ctx, afloat.Request{Command: []byte("+")}))
		f.awaitStatus("the canary has run it", func(Status) bool { return must(f.agent(1).Host().Group(2).Status(f.ctx)).Applied >= later.Index })
		f.must(f.agent(1).Host().Group(2).Snapshot(f.ctx))
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}}))
		f.expectEqualReplicas()
	})
}

func TestAFaultyCanaryOfAThirdRolloutStopsNoGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v3": withFlaw(wrongAmount)}
		verify := f.up("v1").write()
		for _, release := range []string{"v2", "v2.1"} {
			f.must(f.Forward(f.ctx, Rollout{To: Goal{release, "flat"}}))
			f.must(f.Commit(f.ctx, Rollout{}))
		}
		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{"v3", "flat"}}), ErrDiffers, "host 1 (v3/", "than hosts 2, 3 (v2.1/")
		verify()
	})
}

func TestAFaultyCanaryStopsNoGroupAfterAnUncommittedRolloutWithAPracticeRollback(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2.1": withFlaw(wrongAmount)}
		verify := f.up("v1").write()
		f.must(f.Forward(f.ctx, Rollout{To: toV2}))
		f.must(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{2}}))
		f.must(f.Forward(f.ctx, Rollout{}))
		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}}), ErrDiffers, "host 1 (v2.1/", "than hosts 2, 3 (v2/")
		f.must(f.Back(f.ctx, Rollout{}))
		verify()
	})
}

// Both old replicas have been filled since the rollout began, so neither can show that the old build computed its state.
func TestAFaultyCanaryStopsNoGroupWhoseOldReplicasAreOnNewDisks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithFlawedV2(t, 3, withFlaw(wrongAmount))
		f.mustFail(f.Forward(f.ctx, Rollout{To: toV2}), ErrDiffers)
		f.must(f.Back(f.ctx, Rollout{}))
		f.awaitTrusted()
		f.newDisk(2, "v1")
		f.awaitTrusted()
		f.mustFail(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{3}}), ErrDiffers, "host 3 (v2/", "than hosts 1, 2 (v1/")
		verify()
	})
}

func TestAReplicaNeedsNoMatchIfItsLeaderGivesChecksumsOnlyToOperators(t *testing.T) {
	s := newSurvey(&Directory{})
	s.reports = map[afloat.HostID]*Report{1: {Compares: true, Trust: &Trust{Admitted: true}}, 3: {}}
	search := &trustSearch{Agent: &Agent{self: Host{ID: 2}, secure: true}}
	search.config.Kinds = []afloat.Kind{{Name: "counter", EqualSnapshots: true}}
	for leader, want := range map[afloat.HostID]bool{1: false, 3: true} {
		if got := search.needsNoMatch(s, &Replica{Group: 1, Kind: "counter", Leader: leader, Voters: []afloat.HostID{1, 2, 3}}, false); got != want {
			t.Errorf("with host %d as its leader, the exemption is %v", leader, got)
		}
	}
}
