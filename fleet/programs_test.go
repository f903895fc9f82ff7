package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// installed is a program that a test's supervisors list under some name.
type installed struct{ release, build string }

// install replaces what the supervisors start under a name. Hosts that run are not touched.
func (f *testFleet) install(name string, p installed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.programs[name] = p
}

// startBuilds starts three hosts on one of two builds of v2, which their supervisors list as "v2" and "next". A supervisor of f88932a2 does not tell.
func startBuilds(t *testing.T, name string, tells bool) *testFleet {
	t.Helper()
	f := newFleet(t, 3, 2, 3)
	f.file.FirstRollout, f.tellsNames = nil, tells
	f.programs = map[string]installed{"v2": {"v2", "aaaaaaa"}, "next": {"v2", "bbbbbbb"}}
	return f.up(name)
}

// withAndWithoutNames runs a test under supervisors that tell their hosts' names, and under ones that do not.
func withAndWithoutNames(t *testing.T, test func(t *testing.T, tells bool)) {
	t.Parallel()
	for _, tells := range []bool{true, false} {
		t.Run(fmt.Sprint("told ", tells), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) { test(t, tells) })
		})
	}
}

// expectPrograms checks what the supervisors have really started, each as "name/build".
func (f *testFleet) expectPrograms(want ...string) {
	f.t.Helper()
	var got []string
	for _, h := range f.awaitHealth().Hosts {
		f.mu.Lock()
		got = append(got, f.startedAs[h.ID]+"/"+h.Build)
		f.mu.Unlock()
	}
	if len(want) == 1 {
		want = slices.Repeat(want, len(got))
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("the hosts run %v, want %v", got, want)
	}
}

func TestARolloutGoesBetweenTwoBuildsOfOneReleaseAndIsCommittedThere(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := startBuilds(t, "v2", tells)
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Release: "next"}, Hosts: []afloat.HostID{2}}))
		f.expectPrograms("v2/aaaaaaa", "next/bbbbbbb", "v2/aaaaaaa")
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "not yet next on flat: hosts 1, 3")
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/aaaaaaa")

		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Restart(f.ctx, Rollout{}))
		f.expectPrograms("next/bbbbbbb")
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/aaaaaaa")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		if st := f.awaitHealth(); st.Reversible || st.Hosts[0].Program != "next" || st.Hosts[0].Release != "v2" || f.restartCount() != 14 {
			t.Fatalf("after %d restarts, the status is %+v", f.restartCount(), st)
		}

		// The next rollout starts from that name, though the hosts call themselves by its goal's.
		f.install("v2", installed{"v2", "ccccccc"})
		f.must(f.Forward(f.ctx, toRelease("v2")))
		f.expectPrograms("v2/ccccccc")
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("next/bbbbbbb")
		verify()
	})
}

func TestGoingBackFailsWhileAnotherBuildIsInstalledUnderTheOldName(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := startBuilds(t, "v2", tells)
		f.must(f.Forward(f.ctx, toRelease("next")))
		f.install("v2", installed{"v2", "ccccccc"})
		f.mustFail(f.Back(f.ctx, Rollout{}), errOtherBuild, "hosts 1, 2, 3", "aaaaaaa", "--to-build ccccccc")
		if f.expectPrograms("v2/ccccccc"); f.restartCount() != 6 {
			t.Errorf("there were %d restarts", f.restartCount())
		}
		f.install("v2", installed{"v2", "aaaaaaa"})
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/aaaaaaa")
	})
}

func TestEachHostGoesBackToItsOwnBuild(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := startBuilds(t, "v2", tells)
		f.install("v2", installed{"v2", "ccccccc"})
		f.must(f.Restart(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		f.must(f.Forward(f.ctx, toRelease("next")))
		f.mustFail(f.Back(f.ctx, Rollout{}), errOtherBuild, "hosts 2, 3")
		f.install("v2", installed{"v2", "aaaaaaa"})
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/ccccccc", "v2/aaaaaaa", "v2/aaaaaaa")
	})
}

func TestARolloutThatNamesItsBuildCanKeepTheProgramsName(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := startBuilds(t, "v2", tells)
		r := Rollout{ToBuild: "ccccccc0"} // more of the hash than the build's name has
		f.mustFail(f.Forward(f.ctx, r), errOtherBuild, "host 1")
		f.install("v2", installed{"v2", "ccccccc"})
		f.must(f.Forward(f.ctx, Rollout{}))
		f.expectPrograms("v2/ccccccc")
		f.mustFail(f.Back(f.ctx, Rollout{}), errOtherBuild)
		f.install("v2", installed{"v2", "aaaaaaa"})
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/aaaaaaa")

		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{Release: "next"}, ToBuild: "ddddddd"}), nil, "host 1", "back on v2")
		f.expectPrograms("v2/aaaaaaa")
		f.must(f.Forward(f.ctx, toRelease("v2")))
		f.install("v2", installed{"v2", "ccccccc"})
		f.must(f.Forward(f.ctx, r))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectPrograms("v2/ccccccc")
	})
}

func TestToNameTheBuildThatTheHostsRunKeepsTheWayBack(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := startBuilds(t, "v2", tells)
		f.must(f.Forward(f.ctx, toRelease("next")))
		f.must(f.Forward(f.ctx, Rollout{ToBuild: "bbbbbbb"}))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/aaaaaaa")
	})
}

// Without names the two cannot be told apart, so the rollout halts. Either way no supervisor is left on the copy.
func TestGoingBackLeavesNoHostOnACopyOfTheSameBuild(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := startBuilds(t, "v2", tells)
		f.install("next", installed{"v2", "aaaaaaa"})
		if err := f.Forward(f.ctx, toRelease("next")); tells {
			f.must(err)
			f.expectPrograms("next/aaaaaaa")
		} else {
			f.mustFail(err, nil, "next is the same build as v2")
		}
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("v2/aaaaaaa")
	})
}

func TestADriverThatIsKilledBeforeItHasRecordedTheNewBuildCanBeRunAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		for _, c := range []struct {
			then func(*Client, context.Context, Rollout) error
			want string
		}{{(*Client).Forward, "next/bbbbbbb"}, {(*Client).Back, "v2/aaaaaaa"}} {
			f := startBuilds(t, "v2", false)
			f.killForwardAtCanary("bbbbbbb")
			f.must(c.then(f.Client, f.ctx, Rollout{}))
			f.expectPrograms(c.want)
		}
	})
}

func TestTheOperatorNamesAProgramThatNeitherHostsNorTheDirectoryCan(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.FirstRollout = nil
		f.programs = map[string]installed{"old": {"v2", "aaaaaaa"}, "new": {"v2", "bbbbbbb"}}
		f.up("old")
		f.mustFail(f.Forward(f.ctx, toRelease("new")), ErrRefused, "--started-as")
		f.mustFail(f.Restart(f.ctx, Rollout{}), ErrRefused, "--started-as")
		f.must(f.Restart(f.ctx, Rollout{StartedAs: "old"}))
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Release: "new"}, StartedAs: "old"}))
		f.expectPrograms("new/bbbbbbb")
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectPrograms("old/aaaaaaa")
	})
}

// The restart has brought a build that the directory has no name for. By their release, the hosts would next be restarted on the old build.
func TestARestartDoesNotGuessTheNameOfAHostThatMayRunAnother(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startBuilds(t, "v2", false)
		f.must(f.Forward(f.ctx, toRelease("next")))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.install("next", installed{"v2", "ccccccc"})
		f.must(f.Restart(f.ctx, Rollout{}))
		f.mustFail(f.Restart(f.ctx, Rollout{}), ErrRefused, "--started-as")
		f.expectPrograms("next/ccccccc")
	})
}

func TestANameThatACommitShutOutCanBeUsedForANewerBuild(t *testing.T) {
	withAndWithoutNames(t, func(t *testing.T, tells bool) {
		f := newFleet(t, 3, 1, 3)
		f.file.FirstRollout, f.tellsNames = nil, tells
		f.programs = map[string]installed{"v1": {"v1", "aaaaaaa"}, "v2": {"v2", "aaaaaaa"}}
		f.up("v1")
		f.must(f.Forward(f.ctx, toRelease("v2")))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.install("v1", installed{"v2", "bbbbbbb"})
		f.mustFail(f.Forward(f.ctx, toRelease("v1")), ErrCommitted, "--to-build")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Release: "v1"}, ToBuild: "bbbbbbb"}))
		f.expectPrograms("v1/bbbbbbb")
	})
}

func TestTheEndsOfAPlainRolloutNameNoBuildWhereF88932a2ReadsThem(t *testing.T) {
	s := newSurvey(Cluster{Hosts: hostsIn(3, 3), Groups: 1}.draft().next())
	for id := range afloat.HostID(3) {
		s.add(&Report{HostStatus: afloat.HostStatus{ID: id + 1, Release: "v1", Build: "aaaaaaa", Storage: afloat.StorageStatus{Authority: "flat"}}})
	}
	got, err := json.Marshal(s.newEnds(Goal{"v2", "pebble"}, Goal{}))
	want := `{"from":{"release":"v1","backend":"flat"},"except":{"0":{"release":"v1 build v1/aaaaaaa","backend":"flat"}},"to":{"release":"v2","backend":"pebble"}`
	if err != nil || !strings.HasPrefix(string(got), want) {
		t.Fatalf("the directory would hold %s (%v)", got, err)
	}
}

// killForwardAtCanary kills a rollout to "next" just after its first order to restart, and waits until the canary runs a build.
func (f *testFleet) killForwardAtCanary(build string) {
	killed := f.newClient(ClientOptions{})
	ctx, kill := context.WithCancel(f.ctx)
	defer kill()
	line := attachCord(killed)
	line.after = func(r *http.Request) {
		if r.URL.Path == "/v1/restart" {
			line.cut.Store(true)
			kill()
		}
	}
	f.mustFail(killed.Forward(ctx, toRelease("next")), nil)
	f.awaitStatus("the canary has restarted", func(st Status) bool { return st.Hosts[0].Build == build })
}
