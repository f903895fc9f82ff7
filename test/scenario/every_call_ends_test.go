package scenario

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// snaggedEverywhere can hang in each of its calls.
type snaggedEverywhere struct {
	filed
	snag *snag
}

func (m *snaggedEverywhere) Apply(batch []*afloat.Command) error {
	m.snag.pass("Apply")
	return m.filed.Apply(batch)
}

func (m *snaggedEverywhere) Query(ctx context.Context, q []byte) ([]byte, error) {
	m.snag.pass("Query")
	return nil, nil
}

func (m *snaggedEverywhere) Restore(at afloat.Point, r io.Reader) error {
	m.snag.pass("Restore")
	return m.filed.Restore(at, r)
}

func (m *snaggedEverywhere) Snapshot(at afloat.Point) func(io.Writer) error {
	m.snag.pass("Snapshot")
	write := m.filed.Snapshot(at)
	return func(w io.Writer) error {
		err := write(w)
		m.snag.pass("its writer")
		return err
	}
}

func (s *snag) everywhere(onDisk, concurrent bool) afloat.Kind {
	kind := afloat.Kind{Name: "tally", ConcurrentQueries: concurrent, Close: func(afloat.StateMachine, bool) { s.pass("Close") }}
	open := func(afloat.GroupID) afloat.StateMachine {
		s.pass("New or Open")
		return &snaggedEverywhere{snag: s}
	}
	if !onDisk {
		kind.New = open
		return kind
	}
	kind.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) { return open(g), afloat.Stamp{}, nil }
	kind.SetAside = func(afloat.GroupID) error {
		s.pass("SetAside")
		return nil
	}
	kind.Sync = func(sm afloat.StateMachine, _ afloat.Point) (afloat.Stamp, error) {
		s.pass("Sync")
		return sm.(*snaggedEverywhere).stamp, nil
	}
	return kind
}

func foundWithASnapshot(ctx context.Context, h *afloat.Host, s *snag, group afloat.GroupID) {
	_, _ = h.CreateGroup(ctx, afloat.NewGroup{ID: group, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: func(w io.Writer) error {
		_, err := w.Write(make([]byte, 8))
		s.pass("the first snapshot")
		return err
	}})
}

// callEverything starts the calls side by side. Those that take a context get ctx.
func callEverything(ctx context.Context, h *afloat.Host, s *snag, group afloat.GroupID, started, backups *sync.WaitGroup) {
	backups.Go(func() { _ = h.Storage().BackupWith(io.Discard, []afloat.GroupID{1}) })
	g := h.Group(group)
	submit := func(start func(func(afloat.Result, error))) {
		answered := make(chan struct{})
		start(func(afloat.Result, error) { close(answered) })
		<-answered
	}
	for _, call := range []func(){
		func() { submit(func(done func(afloat.Result, error)) { g.Submit(afloat.Request{}, done) }) },
		func() { submit(func(done func(afloat.Result, error)) { g.SubmitRead(nil, done) }) },
		func() { _, _ = g.Peek(context.Background(), nil) },
		func() { _, _ = h.Groups(context.Background()) },
		func() { _ = g.Snapshot(ctx) },
		func() { _ = h.SnapshotLongLogs(ctx) },
		func() {
			index, _ := g.StartChecksum(ctx)
			_, _ = g.Checksum(ctx, index)
		},
		func() { _, _ = g.NewSession().Propose(ctx, nil) },
		func() { _, _ = g.ConfirmLeadership(ctx, 0) },
		func() { _, _ = h.Status(context.Background()) },
		func() { _ = g.Upgrade(ctx, afloat.Level{Protocol: 2}) },
		func() { _ = g.AddVoter(ctx, 4, "") },
		func() { _ = g.Transfer(ctx, 2) },
		func() { _ = h.Accept(ctx) },
		func() { foundWithASnapshot(ctx, h, s, group+100) },
	} {
		started.Go(call)
	}
}

// mustEnd leaves room for a backup, which waits 30 election timeouts for each group that hangs.
func mustEnd(t *testing.T, what string, f func()) {
	t.Helper()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		f()
	}()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatalf("%s still hangs after a minute", what)
	}
}

func TestEveryCallEndsWhereverTheStateMachineHangs(t *testing.T) {
	t.Parallel()
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, call := range []string{"New or Open", "SetAside", "Restore", "Apply", "Query", "Snapshot", "its writer", "Sync", "Close", "the first snapshot"} {
		for name, onDisk := range map[string]bool{"in memory": false, "on disk": true} {
			if !onDisk && (call == "SetAside" || call == "Sync") {
				continue
			}
			cases.Go(func() {
				t.Run(call+", "+name, func(t *testing.T) {
					testenv.Run(t, func(t *testing.T) {
						s := &snag{reached: make(chan struct{}, 1), ended: make(chan struct{})}
						c := startCluster(t, 4, with(newBuild, func(c *afloat.Config) {
							c.Kinds, c.ElectionTimeout, c.RequestTimeout = []afloat.Kind{s.everywhere(onDisk, !onDisk)}, 100*time.Millisecond, time.Second
						}))
						t.Cleanup(func() { close(s.ended) })
						c.Create(1, "tally", 1, 2, 3)
						if call == "Close" {
							c.Create(2, "tally", 1, 2, 3) // it stays idle, and on a busy machine only such a one is sure to be closed
						}
						_, _ = c.Leader(1).Propose(c.Context(), nil)
						_ = c.Host(1).Group(1).Snapshot(c.Context())
						s.call.Store(call)
						h := c.Host(1)
						var calls, backups sync.WaitGroup
						for _, group := range []afloat.GroupID{1, 101} {
							callEverything(within(t, time.Second), h, s, group, &calls, &backups)
							mustReturnDespiteSnag(t, "a call with a context or a timeout", calls.Wait)
							mustEnd(t, "a backup", backups.Wait)
						}
						// On a busy machine a second may be too short for a founding, which alone reaches some of the calls.
						for group := afloat.GroupID(1001); group < 1020 && call != "Close" && len(s.reached) == 0; group++ {
							mustReturnDespiteSnag(t, "a founding", func() { foundWithASnapshot(within(t, time.Second), h, s, group) })
						}
						for _, group := range []afloat.GroupID{1, 101} {
							callEverything(context.Background(), h, s, group, &calls, &backups)
						}
						calls.Go(func() { _ = h.Drain(context.Background()) })
						calls.Go(func() { _ = h.Group(201).Dissolve(context.Background()) })
						time.Sleep(300 * time.Millisecond) // so that most are under way
						mustReturnDespiteSnag(t, "Close", func() { _ = h.Close() })
						mustReturnDespiteSnag(t, "a call on the closed host", calls.Wait)
						mustReturnDespiteSnag(t, "a backup of the closed host", backups.Wait)
						select {
						case <-s.reached:
						default:
							t.Error("nothing has hung")
						}
					})
				})
			})
		}
	}
}
