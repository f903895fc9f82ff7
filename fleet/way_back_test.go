package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestStatusCallsTheWayBackOpenOnlyWhenItIs(t *testing.T) {
	type storage = afloat.StorageStatus
	on := func(stage afloat.StorageStage) *storage {
		return &storage{Authority: "pebble", Mirror: "flat", Stage: stage}
	}
	for _, tc := range []struct {
		storage *storage // of host 2, or nil if that is down
		state   WayBackState
		needs   string
	}{
		{&storage{Authority: "flat", Mirror: "pebble", Stage: afloat.StorageFailed}, WayBackOpen, ""},
		{&storage{Authority: "pebble", Mirror: "flat", Stage: afloat.StorageFollowing, MirrorAttached: true}, WayBackOpen, ""},
		{&storage{Authority: "pebble", Mirror: "flat", Stage: afloat.StorageVerifying, MirrorAttached: true}, WayBackOpen, ""},
		{&storage{Authority: "pebble", Mirror: "flat", Stage: afloat.StorageFollowing, MirrorAttached: true, MirrorUnsynced: true}, WayBackNarrowed, "not synced for each write on host 2"},
		{on(afloat.StorageFollowing), WayBackNarrowed, "detached, and catching up, on host 2"},
		{on(afloat.StorageCopying), WayBackNarrowed, "detached, and catching up, on host 2"},
		{on(afloat.StorageVerifying), WayBackNarrowed, "detached, and catching up, on host 2"},
		{on(afloat.StoragePaused), WayBackNarrowed, "paused"},
		{&storage{Authority: "pebble", Evicted: "flat"}, WayBackNarrowed, "needs a copy"},
		{&storage{Authority: "pebble", Mirror: "bolt", Stage: afloat.StorageFollowing}, WayBackNarrowed, "needs a copy"},
		{nil, WayBackNarrowed, "no answer from host 2"},
		{&storage{Authority: "pebble", DiskFull: true}, WayBackBlocked, "no room"},
		{on(afloat.StorageFailed), WayBackBlocked, "has failed"},
		{&storage{Authority: "pebble", Mirror: "flat", Stage: afloat.StorageFailed, Mismatch: "group 1"}, WayBackBlocked, "differs"},
	} {
		s := survey{
			dir:     &Directory{Hosts: []Host{{ID: 1}, {ID: 2}}, Rollout: &Ends{From: Goal{"v1", "flat"}, To: Goal{"v2", "pebble"}}},
			reports: map[afloat.HostID]*Report{1: {HostStatus: afloat.HostStatus{Storage: storage{Authority: "flat"}}}},
			down:    map[afloat.HostID]error{2: ErrRefused},
		}
		if tc.storage != nil {
			s.reports[2] = &Report{HostStatus: afloat.HostStatus{Storage: *tc.storage}}
		}
		st := s.status()
		needs := strings.Join(st.WayBack.Needs, "; ")
		if st.WayBack.State != tc.state || st.Reversible != (tc.state != WayBackBlocked) || !strings.Contains(needs, tc.needs) || (needs == "") != (tc.needs == "") {
			t.Errorf("with %+v, the way back is %+v, and reversible is %v", tc.storage, st.WayBack, st.Reversible)
		}
	}
}

func TestAHostHasGoneForwardOnlyOnceItsWayBackIsAttached(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.PauseStorage(f.ctx, 2))
		f.awaitStatus("host 2's mirror is detached", func(st Status) bool { return !st.Hosts[1].Storage.MirrorAttached })

		plan, err := f.PlanForward(f.ctx, Rollout{})
		if f.must(err); slices.Contains(plan.Done, 2) {
			t.Fatalf("host 2 counts as done:\n%s", plan)
		}
		f.must(f.Forward(f.ctx, Rollout{}))
		if st := f.agent(2).host.Storage().Status(); !st.MirrorAttached || f.restartCount() != 3 {
			t.Fatalf("after %d restarts, host 2 is left with %+v", f.restartCount(), st)
		}
		verify()
	})
}

func TestTheWayBackIsAsHardAsOnItsWorstHost(t *testing.T) {
	s := soundFleet()
	for id, stage := range map[afloat.HostID]afloat.StorageStage{1: afloat.StorageFollowing, 2: afloat.StorageFailed, 3: afloat.StoragePaused} {
		s.reports[id].Storage.Mirror, s.reports[id].Storage.Stage = "flat", stage
	}
	if way := s.wayBack(); way.State != WayBackBlocked || len(way.Needs) != 3 || !strings.Contains(way.Needs[0], "has failed on host 2") {
		t.Errorf("with one mirror that is detached, one that has failed and one that is paused, the way back is %+v", way)
	}
}

func TestStatusCallsTheWayBackOpenOnlyIfTheDriverWouldTakeEveryHostBack(t *testing.T) {
	adrift := func(s *survey, r Replica, hosts ...afloat.HostID) {
		for _, id := range hosts {
			s.reports[id].Adrift = append(s.reports[id].Adrift, r)
			if lead := s.leads[r.Group]; lead != nil {
				lead.Unhealthy = append(lead.Unhealthy, id)
			}
		}
	}
	for needs, trouble := range map[string]func(*survey){
		"": func(s *survey) { // the driver gets past these
			adrift(s, Replica{Group: 1, Leader: 1, Standing: standingProven, Stopped: "a bug"}, 2, 3)
			s.leads[1].Acknowledging = []afloat.HostID{2, 3}
		},
		"pass over hosts 1, 2, which":  func(s *survey) { adrift(s, Replica{Group: 1, Leader: 1, Standing: standingUnproven}, 3) },
		"pass over hosts 1, 3, which":  func(s *survey) { s.reports[2].Replicas.Draining = true },
		"no leader is heard on host 3": func(s *survey) { s.reports[3].Replicas = afloat.ReplicaCounts{Total: 2, Leaderless: 2} },
		"pass over host 2, until":      func(s *survey) { s.reports[2].Accepted = false },
		"do not answer on host 3":      func(s *survey) { s.reports[3].OutOfTouch = true },
		"stale on host 2":              func(s *survey) { s.reports[2].Replicas = afloat.ReplicaCounts{Total: 2, Stale: 2} },
		"crashed on host 2":            func(s *survey) { s.reports[2].Failed = "v2" },
		"lacks the old release":        func(s *survey) { s.reports[2].Installed = []string{"v2"} },
		"pass over host 1, until": func(s *survey) { // it has started the old release on the folder beneath a missing volume
			s.reports[1].Release, s.reports[1].Storage, s.reports[1].Accepted = "v1", afloat.StorageStatus{Authority: "flat"}, false
		},
		"the directory has no leader": func(s *survey) {
			delete(s.leads, DirectoryGroup)
			adrift(s, Replica{Group: DirectoryGroup, Standing: standingProven}, 1, 2, 3)
		},
	} {
		s := soundFleet()
		s.dir.Rollout = &Ends{From: Goal{"v1", "flat"}, To: Goal{"v2", "pebble"}}
		for _, r := range s.reports {
			r.Directory, r.Accepted, r.Storage.Mirror, r.Storage.MirrorAttached = 1, true, "flat", true
		}
		trouble(s)
		if way := s.wayBack(); (way.State == WayBackOpen) != (needs == "") || !strings.Contains(strings.Join(way.Needs, "; "), needs) {
			t.Errorf("the way back is %+v, and should need %q", way, needs)
		}
	}
}

func TestAHostReportsThatTheDirectorysHostsHaveLongNotAnsweredIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 2, 1, 1)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1}}, []afloat.HostID{1}
		f.up("v1")
		await := func(outOfTouch bool, meanwhile func()) {
			f.must(retry(f.ctx, forever, func() error {
				meanwhile()
				if r, err := f.agent(2).Report(f.ctx); err != nil || r.OutOfTouch != outOfTouch {
					return fmt.Errorf("host 2 says that it is out of touch: %v (%w)", r.OutOfTouch, err)
				}
				return nil
			}))
		}
		await(false, func() {})
		f.stop(1)
		await(true, func() { f.agent(2).heardDirectory.Store(new(time.Now().Add(-outOfTouchAfter - time.Second))) })
		f.must(f.start(1, "v1"))
		await(false, func() {})
	})
}

func TestStatusDoesNotAdviseARolloutOnceTheDirectoryItselfHasStopped(t *testing.T) {
	s := soundFleet()
	delete(s.leads, DirectoryGroup)
	for _, r := range s.reports {
		r.Directory, r.Adrift = 1, []Replica{{Group: DirectoryGroup, Leader: 1, Standing: standingProven, Stopped: "a bug"}}
		s.add(r)
	}
	if said := strings.Join(s.problems(s.summary()), "\n"); strings.Contains(said, "afloat rollout back") || !strings.Contains(said, "afloat store rollback") {
		t.Errorf("status says %q", said)
	}
}

// A start renews a witness only for a way back to an older backend. Without one, a power loss closes the old program's way back.
func TestTheBackendForNewStoresDoesNotCostAnOldStoreItsWitness(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 1, 1, 1)
		f.file.Backend = "pebble"
		dir, config := f.file.outline(), f.config(1, "v2")
		dir.Rollout = f.file.FirstRollout
		first := func() string {
			a := &Agent{options: Options{Cluster: f.file, Self: f.file.Hosts[0]}, config: config, log: config.Logger}
			f.must(a.locate(dir))
			return a.config.Release.Backends[0].Name
		}
		if got := first(); got != "pebble" {
			t.Errorf("a new store is made on %s", got)
		}
		config.Cluster, config.Listen = f.file.Name, f.file.Hosts[0].Raft
		host, err := afloat.Start(config)
		f.must(err)
		f.must(errors.Join(host.Storage().SaveNote(cacheNote, nil), host.Close()))
		if got := first(); got != "flat" {
			t.Errorf("a store that the rollout found on flat would keep its way back to %s", got)
		}
	})
}

// No rollout is open, as when an operator migrates a host by hand.
func TestTheBackendForNewStoresDoesNotCostAnOldStoreItsWitnessOutsideARollout(t *testing.T) {
	f := newFleet(t, 1, 1, 1)
	f.file.Backend = "pebble"
	config := f.config(1, "v2")
	config.Cluster, config.Listen = f.file.Name, f.file.Hosts[0].Raft
	host, err := afloat.Start(config)
	f.must(err)
	f.must(errors.Join(host.Storage().SaveNote(cacheNote, nil), host.Close()))
	a := &Agent{options: Options{Cluster: f.file, Self: f.file.Hosts[0]}, config: config, log: config.Logger}
	f.must(a.locate(f.file.outline()))
	if first := a.config.Release.Backends[0].Name; first != "flat" {
		t.Errorf("a store on flat would keep its way back to %s", first)
	}
}

func TestTheWayBackIsKeptAndJudgedThroughARolloutOfAFix(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Forward(f.ctx, toRelease("v2.1")))
		f.write()()
		f.awaitStatus("the way back is open", func(st Status) bool { return st.WayBack.State == WayBackOpen })
		f.awaitStatus("each way back has a witness", func(st Status) bool {
			return !slices.ContainsFunc(st.Hosts, func(h HostStatus) bool { return !h.Storage.MirrorAttached || h.Storage.MirrorUnsynced })
		})
		f.must(f.PauseStorage(f.ctx, 2))
		f.awaitStatus("the paused mirror narrows the way back", func(st Status) bool {
			return strings.Contains(strings.Join(st.WayBack.Needs, ";"), "paused on host 2")
		})
	})
}

func (f *testFleet) expectWayBackNarrowed(words string) {
	f.t.Helper()
	f.awaitStatus("the way back is narrowed by: "+words, func(st Status) bool {
		return st.WayBack.State == WayBackNarrowed && strings.Contains(strings.Join(st.WayBack.Needs, "; "), words)
	})
}

func TestAHaltedWaveDoesNotExcuseAHostThatAnOperatorHasDrained(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		var drain sync.Once
		err := f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseWave && e.Wave == 2 {
				drain.Do(func() { f.must(f.agent(5).Host().Drain(f.ctx)) })
			}
		}})
		f.mustFail(err, nil, "host 5", "drained")
		f.expectWayBackNarrowed("going back would pass over host 1")
	})
}

func TestADisputeNarrowsTheWayBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startTaught(t)
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrDiffers)
		f.expectWayBackNarrowed("which replicas of their groups are right")
	})
}

func TestAnOldReleaseThatFailsOnTheLogNarrowsTheWayBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v1": func(kind *afloat.Kind) {
			kind.New = func(afloat.GroupID) afloat.StateMachine { return new(chokingCounter) }
		}}
		f.up("v1").must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		_, _ = f.agent(1).Host().Group(1).Propose(f.ctx, []byte("rare"))
		f.expectWayBackNarrowed("the old release's state machine fails on hosts 2")
	})
}

func TestAHostThatKeepsDyingNarrowsTheWayBackUntilItStaysUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		for range loopDeaths {
			f.agent(1).stop(nil) // It ends as in a crash, with no word to the store.
			f.stop(1)
			f.must(f.start(1, "v2"))
		}
		f.expectWayBackNarrowed("keeps dying on host 1")
		if last := f.agent(1).lastStart; last.next(last.Build, last.At.Add(settledAfter)).Deaths != 1 {
			t.Errorf("a host that has stayed up keeps its count: %+v", last)
		}
	})
}
