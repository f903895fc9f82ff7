package supervise

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/fleet"
)

// stage runs shell scripts as releases. Each notes its name when it starts, and
// finds in $starts how many starts there have been, its own included.
type stage struct {
	Options
	dir string
}

func newStage(t *testing.T, v1, v2 string) *stage {
	t.Helper()
	s := &stage{dir: t.TempDir()}
	s.StateFile, s.PIDFile = filepath.Join(s.dir, "release"), filepath.Join(s.dir, "pid")
	s.vmstat = os.DevNull
	s.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	for i, body := range []string{v1, v2} {
		name := []string{"v1", "v2"}[i]
		script := "#!/bin/sh\ncd " + s.dir + "\necho " + name + " >>starts\nstarts=$(($(wc -l <starts)))\n" + body + "\n"
		if err := os.WriteFile(filepath.Join(s.dir, name), []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
		s.Releases = append(s.Releases, Release{Name: name, Path: filepath.Join(s.dir, name)})
	}
	return s
}

func (s *stage) read(name string) string {
	b, _ := os.ReadFile(filepath.Join(s.dir, name))
	return strings.Join(strings.Fields(string(b)), " ")
}

func TestWhichReleaseRunsNext(t *testing.T) {
	const up, asksOnce = "echo up >&3;", "echo up >&3; [ $starts != 1 ] || echo next v2 >&3;"
	for _, c := range []struct {
		rule, v1, v2       string
		adjust             func(*stage)
		starts, remembered string
		fails              bool
	}{
		{rule: "a host gets the release it asks for", v1: asksOnce, v2: up, starts: "v1 v2", remembered: "v2"},
		{rule: "so does one that crashes as it stops", v1: asksOnce + "exit 2", v2: up, starts: "v1 v2", remembered: "v2"},
		{
			rule: "so does one that never stops", v1: asksOnce + "exec sleep 600", v2: up, starts: "v1 v2", remembered: "v2",
			adjust: func(s *stage) { s.StopTimeout = 100 * time.Millisecond },
		},
		{rule: "a release that exits before it is up yields to the last", v1: asksOnce, v2: "exit 1", starts: "v1 v2 v1", remembered: "v1"},
		{rule: "a release that crashes soon after it is up yields to the last", v1: asksOnce, v2: up + "exit 2", starts: "v1 v2 v1", remembered: "v1"},
		{
			rule: "if the last release then refuses the store, the new one is revived",
			v1:   "[ $starts = 1 ] || exit 1;" + asksOnce, v2: up + "[ $starts != 2 ] || exit 2", starts: "v1 v2 v1 v2", remembered: "v2",
			adjust: func(s *stage) { s.Revive = true },
		},
		{
			rule: "without revival it is still started once, to tell of its crash",
			v1:   "[ $starts = 1 ] || { echo unfit >&3; exit 1; };" + asksOnce, v2: up + "exit 2", starts: "v1 v2 v1 v2", remembered: "v2", fails: true,
		},
		{
			rule: "a release that cannot open the store yields to the next of the list",
			v1:   "[ $starts != 1 ] || { echo unfit >&3; exit 1; }", v2: up, starts: "v1 v2", remembered: "v2",
			adjust: func(s *stage) { s.Revive = true },
		},
		{
			rule: "a release that fails for another reason is tried again",
			v1:   "[ $starts != 1 ] || exit 1;" + up, v2: up, starts: "v1 v1", remembered: "v1",
			adjust: func(s *stage) { s.Revive = true },
		},
		{
			rule: "a release that hangs yields to the last", v1: asksOnce, v2: "exec sleep 600", starts: "v1 v2 v1", remembered: "v1",
			adjust: func(s *stage) { s.UpTimeout = time.Second },
		},
		{
			rule: "a release that is missing yields to the last", v1: asksOnce, starts: "v1 v1", remembered: "v1",
			adjust: func(s *stage) { s.Releases[1].Path += "-missing" },
		},
		{rule: "a release that is not installed is never started", v1: up + "[ $starts != 1 ] || echo next /bin/true >&3", starts: "v1 v1", remembered: "v1"},
		{
			rule: "a fresh start takes the release that a returned volume remembers",
			v1:   "echo v2 >release; echo again >&3", v2: up, starts: "v1 v2", remembered: "v2",
		},
		{rule: "a killed host stays down even if it had asked", v1: asksOnce + "kill -9 $$", starts: "v1", remembered: "v1", fails: true},
		{rule: "a host killed on trial stays down", v1: asksOnce, v2: "kill -9 $$", starts: "v1 v2", remembered: "v1", fails: true},
		{
			rule: "a revived host keeps its release", v1: asksOnce, v2: up + "[ $starts != 2 ] || kill -9 $$", starts: "v1 v2 v2", remembered: "v2",
			adjust: func(s *stage) { s.Revive = true },
		},
		{
			rule: "the remembered release starts first", v2: up, starts: "v2", remembered: "v2",
			adjust: func(s *stage) { _ = s.remember(s.Releases[1]) },
		},
		{
			rule: "a chosen release that refuses is not remembered", v1: "exit 1", starts: "v1", remembered: "v2", fails: true,
			adjust: func(s *stage) { s.Start, _ = "v1", s.remember(s.Releases[1]) },
		},
	} {
		t.Run(c.rule, func(t *testing.T) {
			s := newStage(t, c.v1, c.v2)
			if c.adjust != nil {
				c.adjust(s)
			}
			if err := Run(t.Context(), s.Options); (err != nil) != c.fails {
				t.Errorf("Run: %v", err)
			}
			if starts, last := s.read("starts"), s.read("release"); starts != c.starts || last != c.remembered {
				t.Errorf("started %q and remembered %q; want %q and %q", starts, last, c.starts, c.remembered)
			}
		})
	}
}

func TestAHostIsToldOfAReleaseThatFailedButNotOfOneThatWasKilled(t *testing.T) {
	for v2, want := range map[string]string{"exit 1": "() (v2)", "kill -9 $$": "() ()"} {
		s := newStage(t, `echo "($AFLOAT_FAILED_RELEASE)" >>told; echo up >&3; [ $starts != 1 ] || echo next v2 >&3`, v2)
		s.Revive = true
		if err := Run(t.Context(), s.Options); err != nil || s.read("told") != want {
			t.Errorf("after `%s` the host was told %s (%v); want %s", v2, s.read("told"), err, want)
		}
	}
}

func TestAKillForMemoryCountsAsACrash(t *testing.T) {
	s := newStage(t, `echo "($AFLOAT_FAILED_RELEASE) $AFLOAT_FAILURE" >told; echo up >&3; [ $starts != 1 ] || echo next v2 >&3`,
		`echo up >&3; [ $starts = 2 ] || exit 0; printf 'pgfault 9\noom_kill 1\n' >vmstat; kill -9 $$`)
	s.Revive, s.vmstat = true, filepath.Join(s.dir, "vmstat")
	if err := os.WriteFile(s.vmstat, []byte("pgfault 5\noom_kill 0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Run(t.Context(), s.Options); err != nil || s.read("told") != "(v2) release v2 was killed for lack of memory" {
		t.Errorf("the host was told %q (%v)", s.read("told"), err)
	}
}

func TestAHostIsToldWhyAReleaseFailed(t *testing.T) {
	for v2, want := range map[string]string{"echo error the port is taken >&3; exit 1": "the port is taken", "exit 3": "release v2 ended with exit status 3"} {
		s := newStage(t, `echo "$AFLOAT_FAILURE" >told; echo up >&3; [ $starts != 1 ] || echo next v2 >&3`, v2)
		if err := Run(t.Context(), s.Options); err != nil || s.read("told") != want {
			t.Errorf("after `%s` the host was told %q (%v); want %q", v2, s.read("told"), err, want)
		}
	}
}

func TestStoppingLetsTheHostDrainAndStartsNothingMore(t *testing.T) {
	s := newStage(t, "trap 'echo yes >drained; exit 0' TERM; echo next v2 >&3; echo $$ >self; while :; do sleep 0.01; done", "")
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, s.Options) }()
	for s.read("self") == "" || s.read("pid") == "" {
		time.Sleep(time.Millisecond)
	}
	if s.read("pid") != s.read("self") {
		t.Errorf("the pid file holds %s, but the host is %s", s.read("pid"), s.read("self"))
	}
	stop()
	if err := <-done; err != nil || s.read("drained") != "yes" || s.read("starts") != "v1" {
		t.Errorf("Run: %v; drained %q; started %q", err, s.read("drained"), s.read("starts"))
	}
}

func TestAHostThatWillNotDrainIsKilled(t *testing.T) {
	s := newStage(t, "trap '' TERM; echo up >&3; exec sleep 600", "")
	s.StopTimeout = 10 * time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, s.Options) }()
	for s.read("release") == "" {
		time.Sleep(time.Millisecond)
	}
	stop()
	if err := <-done; err == nil {
		t.Error("Run reported a clean stop")
	}
}

func TestAHostThatIsRevivedIsToldOfItsCrashUntilItAsksForARestart(t *testing.T) {
	s := newStage(t, `echo "($AFLOAT_FAILED_RELEASE)" >>told; echo up >&3; case $starts in 1) exit 2;; 2) kill -9 $$;; 3) echo next v1 >&3;; esac`, "")
	s.Revive = true
	if err := Run(t.Context(), s.Options); err != nil || s.read("told") != "() (v1) (v1) ()" {
		t.Errorf("the host was told %s (%v)", s.read("told"), err)
	}
}

func TestAnUnfitReleaseYieldsToTheNextWhoseFileExists(t *testing.T) {
	s := newStage(t, "[ $starts -gt 2 ] || { echo unfit >&3; exit 1; }", "echo up >&3")
	s.Revive, s.Releases = true, []Release{s.Releases[0], {Name: "deleted", Path: filepath.Join(s.dir, "deleted")}, s.Releases[1]}
	if err := Run(t.Context(), s.Options); err != nil || s.read("starts") != "v1 v2" {
		t.Errorf("it started %s (%v)", s.read("starts"), err)
	}
}

func TestAHostIsToldOfTheFilesOfReleasesThatThisSupervisorHasNotStarted(t *testing.T) {
	s := newStage(t, `echo "$AFLOAT_RELEASE_FILES" >told; echo up >&3`, "")
	if err := Run(t.Context(), s.Options); err != nil || strings.Count(s.read("told"), `"size"`) != 2 {
		t.Errorf("the host was told %s (%v)", s.read("told"), err)
	}
}

func TestAHostIsToldOfAReleasesFileAsItWasUnderAnEarlierSupervisor(t *testing.T) {
	s := newStage(t, "echo up >&3", `echo "$AFLOAT_RELEASE_FILES" >told; echo up >&3`)
	then := fleet.ProgramFile{Path: s.Releases[0].Path}.Now()
	err := errors.Join(Run(t.Context(), s.Options), os.WriteFile(then.Path, []byte("another build"), 0o700))
	s.Start = "v2"
	var told map[string]fleet.ProgramFile
	for range 2 {
		if err = errors.Join(err, Run(t.Context(), s.Options), json.Unmarshal([]byte(s.read("told")), &told)); err != nil || told["v1"] != then {
			t.Fatalf("v1 ran as %+v, and the host was told %+v (%v)", then, told, err)
		}
	}
}
