package load

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/kv"
)

// sabotaged is the real state machine with a bug planted in it.
type sabotaged struct {
	afloat.StateMachine
	bug     string
	applied int
	cache   map[string][]byte
}

func (m *sabotaged) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		cmd.Result = m.apply(*cmd)
	}
	return nil
}

// applySoundly runs a command on the real state machine, which never fails.
func (m *sabotaged) applySoundly(cmd afloat.Command) []byte {
	_ = m.StateMachine.Apply([]*afloat.Command{&cmd})
	return cmd.Result
}

func (m *sabotaged) apply(cmd afloat.Command) []byte {
	isAdd := bytes.Contains(cmd.Data, []byte(":account:"))
	if m.applied++; m.applied%20 == 0 {
		switch {
		case m.bug == "an add runs twice" && isAdd:
			defer m.applySoundly(cmd)
		case m.bug == "an add is lost" && isAdd:
			var before bytes.Buffer
			_ = m.Snapshot(afloat.Point{})(&before)
			defer func() { _ = m.Restore(afloat.Point{}, &before) }()
		case m.bug == "a set is lost" && !isAdd:
			return []byte("+OK\r\n")
		case m.bug == "a value is damaged" && !isAdd:
			cmd.Data = bytes.Clone(cmd.Data)
			cmd.Data[len(cmd.Data)-1] ^= 1
		}
	}
	return m.applySoundly(cmd)
}

func (m *sabotaged) Query(ctx context.Context, key []byte) (_ []byte, err error) {
	cached := m.bug == "balances are stale" && bytes.Contains(key, []byte(":account:")) ||
		m.bug == "values are stale" && bytes.Contains(key, []byte(":value:"))
	if !cached || m.cache[string(key)] == nil {
		m.cache[string(key)], err = m.StateMachine.Query(ctx, key)
	}
	return m.cache[string(key)], err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startService(t *testing.T, bug string) (*kv.Client, *kv.Server) {
	kind := kv.Kind(2)
	honest := kind.New
	kind.New = func(id afloat.GroupID) afloat.StateMachine {
		return &sabotaged{StateMachine: honest(id), bug: bug, cache: map[string][]byte{}}
	}
	host, err := afloat.Start(afloat.Config{
		ID: 1, Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t), Release: afloat.V1(flat.Driver()),
		Kinds: []afloat.Kind{kind}, Logger: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	t.Cleanup(func() { _ = host.Close() })
	must(t, host.Init(t.Context()))
	_, err = host.Create(t.Context(), 1, kv.KindName, 1)
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	topology := &kv.Topology{
		Groups: []kv.Group{{ID: 1, Members: []afloat.HostID{1}}}, Hosts: map[afloat.HostID]string{1: l.Addr().String()},
	}
	server := kv.NewServer(host, kv.ServerOptions{Topology: func() *kv.Topology { return topology }})
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	client, err := kv.Dial(t.Context(), kv.ClientOptions{Addrs: []string{l.Addr().String()}})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client, server
}

func startLoad(t *testing.T, client *kv.Client, o Options) *Generator {
	o.Rate, o.Keys, o.Accounts, o.Zipf, o.Seed = 2000, 100, 100, 0.99, 1
	o.Mix, o.Sizes = Mix{1, 1, 1, 1}, []Size{{stampBytes + 1, 3}, {1000, 1}}
	g, err := Start(t.Context(), client, o)
	must(t, err)
	return g
}

func awaitChecks(t *testing.T, g *Generator, enough func(Checks) bool) {
	t.Helper()
	for start := time.Now(); !enough(g.ledger.checks()); time.Sleep(time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Errorf("the checks stand at %+v", g.ledger.checks())
			return
		}
	}
}

func TestEachPlantedBugIsCaught(t *testing.T) {
	for bug, want := range map[string]string{
		"an add runs twice": "ran twice", "an add is lost": "an add was lost", "a set is lost": "a write was lost",
		"a value is damaged": "damaged", "balances are stale": "the balance is", "values are stale": "the value is version",
	} {
		t.Run(bug, func(t *testing.T) {
			client, _ := startService(t, bug)
			g := startLoad(t, client, Options{})
			awaitChecks(t, g, func(c Checks) bool { return c.Wrong > 0 })
			if err := g.Stop(t.Context()).Err(); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}

func TestAnHonestServicePassesAlsoOnAnEarlierRunsKeys(t *testing.T) {
	client, _ := startService(t, "")
	for _, preload := range []bool{true, false} {
		g := startLoad(t, client, Options{Name: "again", Preload: preload, Watch: func(context.Context) (Situation, error) {
			return Situation{Phase: "forward", Hosts: []afloat.HostID{1}}, nil
		}})
		awaitChecks(t, g, func(c Checks) bool { return c.Answers > 1500 })
		report := g.Stop(t.Context())
		must(t, report.Err())
		if p := report.Total(); p.Failed > 0 || p.Touched.Count() != p.Writes.Count() || p.Writes.Count() < 500 || report.Checks.ReadBack < 100 {
			t.Errorf("%d of %d writes were touched, %d failed; checks: %+v", p.Touched.Count(), p.Writes.Count(), p.Failed, report.Checks)
		}
	}
}

func TestWritesThatCannotBeReadBackAreNotConfirmed(t *testing.T) {
	client, server := startService(t, "")
	g := startLoad(t, client, Options{Timeout: 200 * time.Millisecond})
	awaitChecks(t, g, func(c Checks) bool { return c.Answers > 100 })
	must(t, server.Shutdown(t.Context()))
	if report := g.Stop(t.Context()); report.Err() == nil || report.Checks.Wrong > 0 {
		t.Errorf("the verdict is %v", report.Err())
	}
}

func TestTheLedgerAllowsOverlapAndUnknownWritesButNothingElse(t *testing.T) {
	l := newLedger(Options{Keys: 1, Accounts: 1})
	write := func() promise {
		_, p := l.begin(request{kind: set, size: stampBytes})
		return p
	}
	find := func(version promise, wantRight bool) {
		t.Helper()
		before := l.checks().Wrong
		_, p := l.begin(request{kind: get})
		l.end(p, kv.Reply{OK: true, Value: l.values.make(p.key, version.stamp, stampBytes)}, nil)
		if right := l.checks().Wrong == before; right != wantRight {
			t.Errorf("finding version %d was judged right: %t", version.stamp.version, right)
		}
	}
	first, overlapping, lost, denied := write(), write(), write(), write()
	l.end(overlapping, kv.Reply{}, nil)
	l.end(first, kv.Reply{}, nil)
	l.end(lost, kv.Reply{}, afloat.ErrUnknown)
	l.end(denied, kv.Reply{}, afloat.ErrNotApplied)
	find(first, true)
	find(denied, false)
	unanswered := write()
	find(first, true)
	find(unanswered, true)
	find(overlapping, false) // a reader has seen the later one
	find(lost, true)
}
