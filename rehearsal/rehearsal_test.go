package rehearsal_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/rehearsal"
	"github.com/afloat-raft/afloat/replay"
	"github.com/afloat-raft/afloat/statemachine"
	"github.com/afloat-raft/afloat/status"
)

func TestMain(m *testing.M) {
	replay.Main(replay.InMemory(kind))
	os.Exit(m.Run())
}

// counter counts its commands. At level 2, each command names a mistake to make.
type counter struct {
	n      uint64
	stalls bool
}

var kind = afloat.Kind{
	Name: "counter", Level: 2, EqualSnapshots: true, New: func(afloat.GroupID) afloat.StateMachine { return new(counter) },
	Rules: []string{"count", "double", "rare"},
	Explain: func(sm afloat.StateMachine, c *afloat.Command, n statemachine.Narrator) error {
		n.Begin(string(c.Data), "", "\x1b[2J")
		if err := sm.Apply([]*afloat.Command{c}); err != nil {
			return err
		}
		outcome := statemachine.Outcome{Result: fmt.Sprintf("%q", c.Result)}
		if string(c.Data) == "leak" && c.Level == 2 {
			outcome.Broken = []string{"a cent is gone"}
		}
		n.End(outcome)
		return nil
	},
}

func recurse(n uint64) uint64 { return recurse(n+1) + 1 } //nolint:staticcheck // That is the mistake.

func (m *counter) Apply(batch []*afloat.Command) error {
	for _, c := range batch {
		m.n++
		if c.Result = fmt.Append(nil, m.n); c.Level < 2 {
			continue
		}
		fmt.Println("what a fork prints must do no harm")
		if file, ok := strings.CutPrefix(string(c.Data), "stall while there is "); ok {
			_, err := os.Stat(file)
			m.stalls = err == nil
		}
		switch string(c.Data) {
		case "double":
			m.n++
		case "panic":
			m.n /= m.n - m.n //nolint:staticcheck // That is the mistake.
		case "error":
			return errors.New("no such currency")
		case "spin":
			for m.n > 0 {
				m.n |= 1
			}
		case "recurse":
			m.n = recurse(0)
		case "hoard":
			for hoard := [][]byte{}; ; time.Sleep(10 * time.Millisecond) {
				hoard = append(hoard, make([]byte, 256<<20)) // The pages are never touched.
			}
		case "answer at random":
			c.Result = fmt.Append(nil, os.Getpid())
		case "store at random":
			m.n, c.Result = uint64(os.Getpid()), nil
		}
	}
	return nil
}

func (m *counter) Query(context.Context, []byte) ([]byte, error) { return fmt.Append(nil, m.n), nil }
func (m *counter) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &m.n)
}

func (m *counter) Snapshot(afloat.Point) func(io.Writer) error {
	n := m.n
	if m.stalls {
		time.Sleep(time.Hour)
	}
	return func(w io.Writer) error { return binary.Write(w, binary.BigEndian, n) }
}

// theatre is three hosts with one group of counters.
type theatre struct {
	*afloattest.Cluster
	t     *testing.T
	fleet rehearsal.Fleet
}

func newTheatre(t *testing.T) *theatre {
	testenv.NeedsRealClock(t)
	c := afloattest.Start(t, 3, afloattest.Build{Release: afloat.V2(), Kinds: []afloat.Kind{kind}})
	c.Create(1, kind.Name)
	stages := map[afloat.HostID]*rehearsal.Stage{}
	for _, id := range c.IDs() {
		stages[id] = rehearsal.NewStage(c.Host(id), []afloat.Kind{kind})
		t.Cleanup(stages[id].Close)
	}
	c.WaitHealthy(1, c.IDs()...)
	return &theatre{c, t, rehearsal.Fleet{Hosts: c.IDs(), Call: func(ctx context.Context, id afloat.HostID, req rehearsal.Request) (rehearsal.Reply, error) {
		return stages[id].Serve(ctx, req)
	}}}
}

// rehearse runs a rehearsal while a client sends one command again and again. That client, and every replica, must see the live level alone.
func (h *theatre) rehearse(command string, o rehearsal.Options) (rehearsal.Report, error) {
	h.t.Helper()
	ctx, stop := context.WithCancel(h.t.Context())
	var client sync.WaitGroup
	sent, session := 0, h.Host(1).Group(1).NewSession()
	client.Go(func() {
		for ctx.Err() == nil {
			sent++
			if got, err := session.Propose(h.t.Context(), []byte(command)); err != nil || string(got) != fmt.Sprint(sent) {
				h.t.Errorf("command %d gives %q, %v", sent, got, err)
				return
			}
		}
	})
	report, err := rehearsal.Run(h.t.Context(), h.fleet, o)
	stop()
	client.Wait()
	for _, id := range h.IDs() {
		if got, err := h.Host(id).Group(1).Read(h.t.Context(), nil); err != nil || string(got) != fmt.Sprint(sent) {
			h.t.Errorf("after %d commands, host %d reads %q, %v", sent, id, got, err)
		}
	}
	return report, err
}

func TestAMistakeAtTheNextLevelFailsTheRehearsalAndHarmsNoHost(t *testing.T) {
	for command, want := range map[string]status.Fault{
		"panic":            {Sort: status.Panicked, Rule: "panic", Detail: "divide by zero"},
		"error":            {Sort: status.Failed, Rule: "error", Detail: "no such currency"},
		"spin":             {Sort: status.Hung, Rule: "spin", Detail: "(*counter).Apply"},
		"recurse":          {Sort: status.Crashed, Detail: "stack exceeds"},
		"hoard":            {Sort: status.Crashed, Rule: "hoard", Detail: "of memory"},
		"leak":             {Sort: status.BrokenInvariant, Rule: "leak", Detail: "a cent is gone"},
		"answer at random": {Sort: status.Disagreed, Rule: "answer at random", Detail: "other results"},
		"store at random":  {Sort: status.Disagreed, Detail: "other states"},
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			report, err := newTheatre(t).rehearse(command, rehearsal.Options{})
			if err != nil || !errors.Is(report.Err(), rehearsal.ErrFailed) {
				t.Fatalf("%v\n%s", err, report)
			}
			if got := report.Faults[0]; got.Sort != want.Sort || got.Rule != want.Rule || !strings.Contains(got.Detail, want.Detail) {
				t.Fatal(report)
			}
		})
	}
}

func TestARehearsalShowsWhatChangesAndWhatItHasNotSeen(t *testing.T) {
	t.Parallel()
	for command, changes := range map[string]bool{"count": false, "double": true} {
		report, err := newTheatre(t).rehearse(command, rehearsal.Options{For: time.Second})
		if err != nil || report.Err() != nil || len(report.Rules) != 1 || len(report.Unseen) != 2 || !slices.Contains(report.Unseen, "rare") {
			t.Fatalf("%v\n%s", err, report)
		}
		rule := report.Rules[0]
		if changes && (rule.OtherResults != rule.Runs-1 || len(rule.Examples) != 1) || !changes && rule.OtherResults != 0 || strings.Contains(report.String(), "\x1b") {
			t.Fatalf("%q", report)
		}
	}
}

func TestARehearsalSaysWhyItHasTriedNothing(t *testing.T) {
	t.Parallel()
	h := newTheatre(t)
	want := func(words string, report rehearsal.Report, err error) {
		t.Helper()
		if err != nil || report.Err() != nil || report.Skipped == "" || !strings.Contains(report.String(), words) {
			t.Fatalf("%v\n%s", err, report)
		}
	}
	report, err := rehearsal.Run(t.Context(), h.fleet, rehearsal.Options{})
	if want("idle", report, err); report.Passed() != nil {
		t.Errorf("a group that has never had a command gives %v", report.Passed())
	}
	report, err = h.rehearse("panic", rehearsal.Options{MaxBytes: 4})
	if want("larger than --max-bytes", report, err); !errors.Is(report.Passed(), rehearsal.ErrUntried) {
		t.Errorf("a group that is too large gives %v", report.Passed())
	}
	if err := h.Leader(1).Upgrade(t.Context(), afloat.Level{App: 2}); err != nil {
		t.Fatal(err)
	}
	for _, id := range h.IDs() {
		h.Eventually("the level has risen", func() bool { return h.Host(id).Group(1).Level().App == 2 })
	}
	report, err = rehearsal.Run(t.Context(), h.fleet, rehearsal.Options{})
	want("higher application level", report, err)
}

func TestAnIdleGroupIsRehearsedOnItsLastCommands(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]error{"count": nil, "panic": rehearsal.ErrFailed} {
		h := newTheatre(t)
		if _, err := h.Leader(1).NewSession().Propose(t.Context(), []byte(command)); err != nil {
			t.Fatal(err)
		}
		report, err := rehearsal.Run(t.Context(), h.fleet, rehearsal.Options{})
		if err != nil || !errors.Is(report.Passed(), want) || want == nil && (len(report.Rules) != 1 || report.Rules[0].Runs != 1) {
			t.Fatalf("%v\n%s", err, report)
		}
	}
}

func TestAnIdleGroupWithoutALogDoesNotPass(t *testing.T) {
	t.Parallel()
	h := newTheatre(t)
	if _, err := h.Leader(1).Propose(t.Context(), []byte("panic")); err != nil {
		t.Fatal(err)
	}
	for _, id := range h.IDs() {
		if err := h.Host(id).Group(1).Snapshot(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if report, err := rehearsal.Run(t.Context(), h.fleet, rehearsal.Options{}); err != nil || !errors.Is(report.Passed(), rehearsal.ErrUntried) {
		t.Fatalf("%v\n%s", err, report)
	}
}

func TestARehearsalFailsWithoutATemporaryFolder(t *testing.T) {
	h := newTheatre(t)
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	if report, err := h.rehearse("count", rehearsal.Options{}); err == nil || !strings.Contains(err.Error(), "cannot make forks") {
		t.Fatalf("%v\n%s", err, report)
	}
}

// The calls of one follower fail, and so it is as good as dead.
func TestARehearsalOutlastsOneFollowerButDoesNotPassWithoutAnyFork(t *testing.T) {
	t.Parallel()
	for lost := range 2 {
		h := newTheatre(t)
		call, victim := h.fleet.Call, h.Leader(1).Leader()%3+1
		h.fleet.Call = func(ctx context.Context, id afloat.HostID, req rehearsal.Request) (rehearsal.Reply, error) {
			if req.Session != 0 && (id == victim || lost == 1) {
				return rehearsal.Reply{}, errors.New("connection refused")
			}
			return call(ctx, id, req)
		}
		if report, err := h.rehearse("panic", rehearsal.Options{}); lost == 0 && report.Err() == nil || lost == 1 && err == nil {
			t.Fatalf("%v\n%s", err, report)
		}
	}
}

// Such a rehearsal has tried nothing of a fleet that is busy, so a commit must not take it for that of an idle one.
func TestARehearsalDoesNotPassIfItLosesItsHosts(t *testing.T) {
	for name, isLost := range map[string]func(call int64, req rehearsal.Request) bool{
		"at once":                 func(int64, rehearsal.Request) bool { return true },
		"as it looks for traffic": func(call int64, _ rehearsal.Request) bool { return call > 3 },
		"in every round":          func(_ int64, req rehearsal.Request) bool { return req.Round != nil && len(req.Round.Spans) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTheatre(t)
			var calls atomic.Int64
			call, refused := h.fleet.Call, errors.New("connection refused")
			h.fleet.Call = func(ctx context.Context, id afloat.HostID, req rehearsal.Request) (rehearsal.Reply, error) {
				if isLost(calls.Add(1), req) {
					return rehearsal.Reply{}, refused
				}
				return call(ctx, id, req)
			}
			if report, err := h.rehearse("panic", rehearsal.Options{}); !errors.Is(err, refused) {
				t.Fatalf("%v\n%s", err, report)
			}
		})
	}
}

func TestHostsThatAreOlderThanRehearsalsAreNotLost(t *testing.T) {
	t.Parallel()
	old := rehearsal.Fleet{Hosts: []afloat.HostID{1, 2, 3}, Call: func(context.Context, afloat.HostID, rehearsal.Request) (rehearsal.Reply, error) {
		return rehearsal.Reply{}, errors.ErrUnsupported
	}}
	if report, err := rehearsal.Run(t.Context(), old, rehearsal.Options{}); err != nil || !strings.Contains(report.Skipped, "no host takes part") {
		t.Fatalf("%v\n%s", err, report)
	}
}

func TestARehearsalLeavesNoFiles(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	killed := scratch + "/afloat-rehearsal-1"
	if err := os.Mkdir(killed, 0o700); err != nil {
		t.Fatal(err)
	}
	h := newTheatre(t)
	h.Eventually("the files of a host that was killed are gone", func() bool {
		left, _ := filepath.Glob(scratch + "/afloat-rehearsal-*")
		return len(left) == 0
	})
	report, err := h.rehearse("panic", rehearsal.Options{})
	if left, _ := filepath.Glob(scratch + "/afloat-rehearsal-*"); err != nil || report.Err() == nil || len(left) > 0 {
		t.Fatalf("%v, and it has left %v\n%s", err, left, report)
	}
}

// A process that sleeps gets as little processor time as one that starves.
func TestForksThatGetNoProcessorAreMadeAgainAtTheHostsPriority(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux tells how long another process has run")
	}
	h, busy := newTheatre(t), t.TempDir()+"/busy"
	if err := os.WriteFile(busy, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	call := h.fleet.Call
	h.fleet.Call = func(ctx context.Context, id afloat.HostID, req rehearsal.Request) (rehearsal.Reply, error) {
		if req.Start != nil && req.Start.Insists {
			_ = os.Remove(busy) // The other host may have been first.
		}
		return call(ctx, id, req)
	}
	report, err := h.rehearse("stall while there is "+busy, rehearsal.Options{})
	if _, gone := os.Stat(busy); err != nil || report.Passed() != nil || gone == nil {
		t.Fatalf("%v, and the forks were made again: %t\n%s", err, gone != nil, report)
	}
}
