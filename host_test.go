package afloat_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestKillsWipesRestoresAndBlackoutsCostNoAnswer(t *testing.T) {
	c := startGroup(t, 5, 5, oldBuild)
	w := startWriters(t, c, c.IDs()...)
	backup := filepath.Join(t.TempDir(), "backup")
	restore := func() { c.Wipe(2); check(t, os.CopyFS(c.Dir(2), os.DirFS(backup))) }
	for _, whileDown := range []func(){
		func() { check(t, os.CopyFS(backup, os.DirFS(c.Dir(2)))) },
		func() { c.Wipe(2) },
		restore,
		func() { restore(); c.Reboot(2) },
	} {
		check(t, transfer(c, 2))
		w.advance(c)
		c.Kill(2)
		whileDown()
		w.advance(c)
		check(t, c.Leader(1).Snapshot(t.Context()))
		check(t, c.Start(2, oldBuild))
		c.WaitHealthy(1, c.IDs()...)
	}
	for _, id := range c.IDs() {
		c.Kill(id)
		c.Reboot(id)
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, oldBuild))
	}
	w.advance(c)
	wantCount(t, c.Host(2).Group(1), w.stop())
}

func TestReleasesMixInEveryProportionAndGoBack(t *testing.T) {
	c := startGroup(t, 5, 5, oldBuild)
	w := startWriters(t, c, c.IDs()...)
	for _, b := range []afloattest.Build{newBuild, oldBuild} {
		for _, id := range c.IDs() {
			c.Stop(id)
			w.advance(c)
			check(t, c.Leader(1).Snapshot(t.Context())) // so that it returns by a snapshot from the other release
			check(t, c.Start(id, b))
			c.WaitHealthy(1, id)
		}
	}
	wantCount(t, c.Leader(1), w.stop())
}

func TestAPlannedRestartCausesOnlyHandoversAndFailsNoWrite(t *testing.T) {
	c := startGroup(t, 3, 3, oldBuild)
	w := startWriters(t, c, 2, 3)
	w.advance(c)
	check(t, transfer(c, 1))
	handovers := func(hosts ...afloat.HostID) (n uint64) {
		for _, id := range hosts {
			st, err := c.Host(id).Status(t.Context())
			check(t, err)
			n += st.Replicas.Elections["handover"]
		}
		return n
	}
	term, before := statusOf(t, c.Leader(1)).Term, handovers(2, 3) // host 1 will count afresh
	c.Restart(1, newBuild)
	w.advance(c)
	if w.stop(); w.retries.Load() > 0 {
		t.Errorf("%d writes failed", w.retries.Load())
	}
	for _, id := range c.IDs() {
		st, err := c.Host(id).Status(t.Context())
		check(t, err)
		if e := st.Replicas.Elections; e["timeout"]+e["leader_down"] > 0 {
			t.Errorf("host %d held elections: %v", id, e)
		}
	}
	c.Eventually("each new term is a handover's, and there is one", func() bool {
		terms := statusOf(t, c.Leader(1)).Term - term
		return terms > 0 && terms == handovers(1, 2, 3)-before
	})
}

// thirdDialect is another dialect as far as the library can tell.
type thirdDialect struct{ wire.Dialect }

func (thirdDialect) Number() uint16 { return 3 }

func TestAThirdDialectAndLevelAreAdditions(t *testing.T) {
	third := afloattest.Build{Release: newBuild.Release, Kinds: kindOf(3, tally{})}
	third.Release.Name, third.Release.Level = "v3", 3
	third.Release.Dialects = append(slices.Clone(third.Release.Dialects), thirdDialect{third.Release.Dialects[0].(wire.Dialect)})
	c := startGroup(t, 3, 3, newBuild)
	check(t, upgrade(c, levelTwo))
	for _, id := range c.IDs() {
		c.Restart(id, third)
	}
	check(t, upgrade(c, afloat.Level{Protocol: 3, App: 3}))
	_, err := c.Host(2).Group(1).Do(t.Context(), afloat.Request{Level: 3})
	check(t, err)
	st, err := c.Host(c.Leader(1).Leader()).Status(t.Context())
	check(t, err)
	for _, peer := range st.Peers {
		if peer.Dialect != 3 {
			t.Errorf("host %d is spoken to in dialect %d", peer.Host, peer.Dialect)
		}
	}
	c.Kill(1)
	wantErr(t, c.Start(1, newBuild), afloat.ErrStoreTooNew)
}

func TestADamagedReplicaStopsAloneAndIsRefilled(t *testing.T) {
	c := startGroup(t, 3, 3, oldBuild)
	c.Create(2, "tally")
	write(t, c.Host(3).Group(1), 3)
	wantCount(t, c.Host(3).Group(1), 3)
	check(t, c.Host(3).Group(1).Snapshot(t.Context()))
	c.Stop(3)
	damageSnapshots(t, c.Dir(3))

	c.Isolate(3)
	check(t, c.Start(3, oldBuild))
	c.Eventually("the replica stops", func() bool { return statusOf(t, c.Host(3).Group(1)).Stopped != "" })
	_, err := c.Host(3).Group(1).Read(t.Context(), nil)
	wantErr(t, err, afloat.ErrStopped, afloat.ErrStoreDamaged)
	if st := statusOf(t, c.Host(3).Group(2)); st.Stopped != "" {
		t.Fatal(st.Stopped)
	}
	c.Heal()
	c.WaitHealthy(1, 3)
	wantCount(t, c.Host(3).Group(1), 3)
}

func damageSnapshots(t *testing.T, dir string) {
	check(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || !strings.Contains(path, "blobs") {
			return err
		}
		data, err := os.ReadFile(path)
		check(t, err)
		data[len(data)*9/10] ^= 1
		return os.WriteFile(path, data, 0o600)
	}))
}

func TestAFailedSyncStopsTheHostAndAcknowledgesNothing(t *testing.T) {
	sim := disk.NewSim(1)
	c := startGroup(t, 1, 1, with(oldBuild, func(c *afloat.Config) { c.FS = sim }))
	g := c.Leader(1)
	write(t, g, 1)
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync {
			return syscall.EIO
		}
		return nil
	})
	_, err := g.Propose(t.Context(), nil)
	wantErr(t, err, afloat.ErrUnknown)
	<-c.Host(1).Done()
	wantErr(t, c.Host(1).Err(), syscall.EIO)
}

// durable stands for a state machine with a disk of its own: it outlives its host.
type durable struct {
	tally
	index   uint64
	applies *atomic.Int64
}

func (d *durable) Apply(batch []*afloat.Command) error {
	d.index = batch[len(batch)-1].Index
	d.applies.Add(int64(len(batch)))
	return d.tally.Apply(batch)
}

func (d *durable) Restore(afloat.Point, io.Reader) error {
	return fmt.Errorf("restored although it is at %d", d.index)
}

func TestAStateMachineWithItsOwnDiskIsGivenOnlyTheRest(t *testing.T) {
	var applies, closes atomic.Int64
	sm, b := &durable{applies: &applies}, oldBuild
	b.Kinds = []afloat.Kind{{
		Name:  "tally",
		Open:  func(afloat.GroupID) (afloat.StateMachine, uint64, error) { return sm, sm.index, nil },
		Close: func(afloat.StateMachine, bool) { closes.Add(1) },
	}}
	c := startGroup(t, 1, 1, b)
	do := func(seq uint64) (afloat.Result, error) {
		return c.Leader(1).Do(t.Context(), afloat.Request{ID: afloat.RequestID{Client: 1, Seq: seq}})
	}
	first, err := do(1)
	check(t, err)
	check(t, c.Leader(1).Snapshot(t.Context()))
	_, err = do(2)
	check(t, err)
	c.Restart(1, b)

	if again, err := do(1); err != nil || !bytes.Equal(again.Data, first.Data) {
		t.Fatalf("a request in the snapshot gave %v, %v", again.Data, err)
	}
	_, err = do(2)
	wantErr(t, err, afloat.ErrResultLost)
	third, err := do(3)
	check(t, err)
	if binary.BigEndian.Uint64(third.Data) != 3 || applies.Load() != 3 || closes.Load() != 1 {
		t.Fatalf("the count is %v after %d applies and %d closes", third.Data, applies.Load(), closes.Load())
	}
}

func TestLeadershipEventsFollowTheLeader(t *testing.T) {
	var seen sync.Map
	c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
		id := c.ID
		c.Events.Leader = func(_ afloat.GroupID, leader afloat.HostID, _ uint64) { seen.Store(id, leader) }
	}))
	c.Eventually("every host has been told", func() bool {
		check(t, transfer(c, 3))
		return !slices.ContainsFunc(c.IDs(), func(id afloat.HostID) bool { l, _ := seen.Load(id); return l != afloat.HostID(3) })
	})
}

func TestMistakesInTheConfigAreErrors(t *testing.T) {
	good := afloat.Config{ID: 1, Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t), Release: afloat.V1(flat.Driver()), Kinds: oldBuild.Kinds}
	for want, spoil := range map[string]func(*afloat.Config){
		"Config.ID":       func(c *afloat.Config) { c.ID = 0 },
		"Config.Dir":      func(c *afloat.Config) { c.Dir = "" },
		"Config.Release":  func(c *afloat.Config) { c.Release = afloat.Release{Level: 1} },
		"Config.Kinds":    func(c *afloat.Config) { c.Kinds = nil },
		"Config.Insecure": func(c *afloat.Config) { c.Listen = "0.0.0.0:0" },
	} {
		c := good
		spoil(&c)
		if _, err := afloat.Start(c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a word on %s", err, want)
		}
	}
	host, err := afloat.Start(good)
	check(t, err)
	_, err = afloat.Start(good)
	wantErr(t, err, afloat.ErrStoreLocked)
	_, err = host.Create(t.Context(), 1, "tally", 1)
	wantErr(t, err, afloat.ErrNoCluster)
	check(t, host.Init(t.Context()))
	_, err = host.Create(t.Context(), 1, "tally", 2, 3)
	wantErr(t, err, afloat.ErrInvalid)
	check(t, host.Close())
	_, err = host.Group(1).Propose(t.Context(), nil)
	wantErr(t, err, afloat.ErrStopped)
}

func TestAStateMachineThatIsAheadOfItsGroupSwallowsNoWrite(t *testing.T) {
	var applies atomic.Int64
	sm, b := &durable{applies: &applies}, oldBuild
	b.Kinds = []afloat.Kind{{
		Name: "tally",
		Open: func(afloat.GroupID) (afloat.StateMachine, uint64, error) { return sm, sm.index, nil },
	}}
	c := startGroup(t, 1, 1, b)
	write(t, c.Leader(1), 10)
	c.Kill(1)
	c.Wipe(1) // the store, and not the state machine's own disk
	c.Reboot(1)
	check(t, c.Start(1, b))
	check(t, c.Host(1).Init(t.Context()))
	g, err := c.Host(1).Create(t.Context(), 1, "tally", 1)
	check(t, err)
	_, err = g.Propose(t.Context(), []byte("x"))
	if err == nil && applies.Load() != 11 {
		t.Fatal("a write was acknowledged, and never applied")
	}
}

func TestAStateMachineWithAPastKeepsItsGroupFromBeingFoundedAgain(t *testing.T) {
	t.Parallel()
	var applies atomic.Int64
	b := oldBuild
	b.Configure = func(c *afloat.Config) {
		sm := &durable{applies: &applies}
		if c.ID == 3 {
			sm.index = 10
		}
		c.Kinds = []afloat.Kind{oldBuild.Kinds[0], {
			Name: "durable",
			Open: func(afloat.GroupID) (afloat.StateMachine, uint64, error) { return sm, sm.index, nil },
		}}
		c.RequestTimeout = time.Second
	}
	c := afloattest.Start(t, 3, b)
	for _, id := range c.IDs() {
		go c.Host(id).Create(t.Context(), 1, "durable", 1, 2, 3) // it never returns by itself
		c.Eventually("the founding has begun", func() bool { return c.Host(id).Group(1).Level() != afloat.Level{} })
	}
	c.Create(2, "tally")
	_, err := c.Host(1).Group(1).Propose(t.Context(), nil)
	wantErr(t, err, afloat.ErrUnavailable, afloat.ErrNotApplied)
}

func TestALeaderThatCannotCommitStopsGrowingItsLog(t *testing.T) {
	var stall sync.RWMutex
	c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
		if c.RequestTimeout = time.Second; c.ID != 1 {
			c.Events.Sync = func(time.Duration, int) { stall.RLock(); defer stall.RUnlock() }
		}
	}))
	check(t, transfer(c, 1))
	g := c.Leader(1)
	stall.Lock()
	defer stall.Unlock()
	_, err := g.Propose(t.Context(), nil)
	wantErr(t, err, afloat.ErrUnknown)
	_, err = g.Propose(t.Context(), nil)
	wantErr(t, err, afloat.ErrNotApplied)
}
