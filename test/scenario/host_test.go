package scenario

import (
	"bytes"
	"encoding/binary"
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
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestKillsWipesRestoresAndBlackoutsCostNoAnswer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

func TestReleasesMixInEveryProportionAndGoBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

func TestAPlannedRestartCausesOnlyHandoversAndFailsNoWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// thirdDialect is another dialect as far as the library can tell.
type thirdDialect struct{ wire.Dialect }

func (thirdDialect) Number() uint16 { return 3 }

func TestAThirdDialectAndLevelAreAdditions(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		third := afloattest.Build{Release: newBuild.Release, Kinds: kindOf(3, tally{})}
		third.Release.Name, third.Release.Level = "v3", 4
		third.Release.Dialects = append(slices.Clone(third.Release.Dialects), thirdDialect{third.Release.Dialects[0].(wire.Dialect)})
		c := startGroup(t, 3, 3, newBuild)
		check(t, upgrade(c, levelTwo))
		for _, id := range c.IDs() {
			c.Restart(id, third)
		}
		check(t, upgrade(c, afloat.Level{Protocol: 4, App: 3}))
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
	})
}

func TestADamagedReplicaStopsAloneAndIsRefilled(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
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
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// An application that does a leader's work between two calls of Events.Leader must not go on beside the successor.
func TestAHostThatItsDiskStopsTellsThatItsReplicasHaveStoppedAndLostTheirLeader(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		var leader atomic.Uint64
		var cause atomic.Pointer[error]
		c := startGroup(t, 1, 1, with(oldBuild, func(c *afloat.Config) {
			c.FS = sim
			c.Events.Leader = func(_ afloat.GroupID, id afloat.HostID, _ uint64) { leader.Store(uint64(id)) }
			c.Events.Stopped = func(_ afloat.GroupID, err error) { cause.Store(&err) }
		}))
		g := c.Leader(1)
		write(t, g, 1)
		sim.SetFault(func(disk.Op) error { return syscall.EIO })
		_, _ = g.Propose(t.Context(), nil)
		<-c.Host(1).Done()
		if leader.Load() != 0 || g.Leader() != 0 || cause.Load() == nil {
			t.Fatalf("the last leader that was told is %d, the hint is %d, and the stop was told: %t", leader.Load(), g.Leader(), cause.Load() != nil)
		}
		wantErr(t, *cause.Load(), syscall.EIO)
	})
}

func TestAStateMachineWithItsOwnDiskIsGivenOnlyTheRest(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var closes atomic.Int64
		var files filings
		b := files.build(func(k *afloat.Kind) { k.Close = func(afloat.StateMachine, bool) { closes.Add(1) } })
		c := startGroup(t, 1, 1, b)
		closes.Store(0) // the founding has opened it once, for its first state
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
		if binary.BigEndian.Uint64(third.Data) != 3 || files[1].applies != 3 || files[1].overwrites != 0 || closes.Load() != 1 {
			t.Fatalf("the count is %v after %d applies, %d restores and %d closes", third.Data, files[1].applies, files[1].overwrites, closes.Load())
		}
	})
}

func TestLeadershipEventsFollowTheLeader(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var seen sync.Map
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			id := c.ID
			c.Events.Leader = func(_ afloat.GroupID, leader afloat.HostID, _ uint64) { seen.Store(id, leader) }
		}))
		c.Eventually("every host has been told", func() bool {
			check(t, transfer(c, 3))
			return !slices.ContainsFunc(c.IDs(), func(id afloat.HostID) bool { l, _ := seen.Load(id); return l != afloat.HostID(3) })
		})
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

func TestAStateMachineWithAPastKeepsItsHostFromFoundingTheGroupAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var files filings
		c := startGroup(t, 1, 1, files.build())
		write(t, c.Leader(1), 10)
		c.Kill(1)
		c.Wipe(1) // the store, and not the state machine's own disk
		c.Reboot(1)
		check(t, c.Start(1, files.build()))
		check(t, c.Host(1).Init(t.Context()))
		_, err := c.Host(1).Create(t.Context(), 1, "tally", 1)
		wantErr(t, err, afloat.ErrInvalid)
		if c.Kill(1); files[1].count != 10 {
			t.Fatalf("the files now hold %d", files[1].count)
		}
	})
}

func TestAStateMachineThatIsAheadOfItsGroupSwallowsNoWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var files filings
		c := startGroup(t, 3, 3, files.build())
		write(t, c.Leader(1), 10)
		wantCount(t, c.Host(3).Group(1), 10)
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Wipe(id)
			c.Reboot(id)
		}
		files[1].empty() // so only the others show that the group has existed
		for _, id := range c.IDs() {
			check(t, c.Start(id, files.build()))
		}
		check(t, c.Host(1).Init(t.Context()))
		c.Create(1, "tally")
		write(t, c.Host(3).Group(1), 1)
		wantCount(t, c.Host(3).Group(1), 1)
		if c.Kill(3); !slices.Equal(files[3].aside, []uint64{10}) {
			t.Fatalf("the counts that were set aside are %v", files[3].aside)
		}
	})
}

func TestALeaderThatCannotCommitStopsGrowingItsLog(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var stall testenv.RWMutex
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
	})
}
