package scenario

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// ownDisk is what one host's state machine has made durable.
type ownDisk struct {
	mu    sync.Mutex
	count uint64
	stamp afloat.Stamp
	// aside has the count in each set of files that was set aside, and latest the stamp of the last command.
	aside  []uint64
	latest afloat.Stamp
	// padding is the size of the rest of the state. snapshots and restores count those calls.
	padding             int64
	snapshots, restores atomic.Int64
	// restoredAt is the index of the last Restore that was counted.
	restoredAt atomic.Uint64
}

func (d *ownDisk) save(count uint64, stamp afloat.Stamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count, d.stamp = count, stamp
}

// lazyTally is a tally that loses, when it is closed, all that it has not synced.
type lazyTally struct {
	filed
	disk *ownDisk
}

func (m *lazyTally) Apply(batch []*afloat.Command) error {
	m.disk.latest = batch[len(batch)-1].Stamp
	return m.filed.Apply(batch)
}

// The group's first snapshot is of an empty state, so it is neither padded nor counted.
func (m *lazyTally) Snapshot(at afloat.Point) func(io.Writer) error {
	if m.stamp == (afloat.Stamp{}) {
		return new(tally).Snapshot(at)
	}
	m.disk.snapshots.Add(1)
	return m.tally.Snapshot(at)
}

func (m *lazyTally) Restore(at afloat.Point, r io.Reader) error {
	if at.Index > 1 {
		m.disk.restores.Add(1)
		m.disk.restoredAt.Store(at.Index)
	}
	return m.filed.Restore(at, r)
}

func (d *ownDisk) kind() afloat.Kind {
	return afloat.Kind{
		Name: "tally", Level: 2,
		Open: func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			d.mu.Lock()
			defer d.mu.Unlock()
			return &lazyTally{filed{tally: tally{count: d.count, padding: d.padding}, stamp: d.stamp}, d}, d.stamp, nil
		},
		SetAside: func(afloat.GroupID) error {
			if d.count != 0 || d.stamp != (afloat.Stamp{}) {
				d.aside = append(d.aside, d.count)
			}
			d.save(0, afloat.Stamp{})
			return nil
		},
		Sync: func(sm afloat.StateMachine, _ afloat.Point) (afloat.Stamp, error) {
			m := sm.(*lazyTally)
			d.save(m.count, m.stamp)
			return m.stamp, nil
		},
		Close: func(_ afloat.StateMachine, removed bool) {
			if removed {
				d.save(0, afloat.Stamp{})
			}
		},
	}
}

// ownDisks is three hosts whose group has a count of 3, all of it in thin snapshots.
type ownDisks struct {
	*afloattest.Cluster
	build afloattest.Build
	disks [4]ownDisk
	count uint64
}

var firstPayment = afloat.Request{ID: afloat.RequestID{Client: 9, Seq: 1}}

func startOwnDisks(t *testing.T) *ownDisks {
	t.Helper()
	c := &ownDisks{count: 3}
	for i := range c.disks {
		c.disks[i].padding = 3 << 19
	}
	c.build = afloattest.Build{Release: afloat.V2(flat.Driver(), pebble.Driver()), Configure: func(config *afloat.Config) {
		config.Kinds = []afloat.Kind{c.disks[config.ID].kind()}
	}}
	c.Cluster = startGroup(t, 3, 3, c.build)
	_, err := c.Leader(1).Do(t.Context(), firstPayment)
	check(t, err)
	write(t, c.Leader(1), 2)
	for _, id := range c.IDs() {
		wantCount(t, c.Host(id).Group(1), 3)
		check(t, c.Host(id).Group(1).Snapshot(t.Context()))
		if st := statusOf(t, c.Host(id).Group(1)); !st.ThinSnapshot || st.First <= st.Snapshot || c.disks[id].snapshots.Load() > 0 {
			t.Fatalf("host %d has copied its state, or kept its log: %+v", id, st)
		}
	}
	return c
}

// wantWhole demands that a host has the state and the sessions, and that every store gives up its copy.
func (c *ownDisks) wantWhole(t *testing.T, id afloat.HostID) {
	t.Helper()
	g := c.Host(id).Group(1)
	waitForCount(t, c.Cluster, id, c.count)
	wantCount(t, g, c.count)
	check(t, transfer(c.Cluster, id))
	if again, err := g.Do(t.Context(), firstPayment); err != nil || binary.BigEndian.Uint64(again.Data) != 1 {
		t.Fatalf("a retry gave %v, %v", again.Data, err)
	}
	wantCount(t, g, c.count)
	for _, id := range c.IDs() {
		c.Eventually("no store keeps a copy", func() bool { return statusOf(t, c.Host(id).Group(1)).ThinSnapshot })
	}
}

func TestStateOnItsOwnDiskIsSentOnlyToAReplicaThatLacksIt(t *testing.T) {
	for name, lost := range map[string]struct{ store, state bool }{
		"nothing": {}, "its state": {state: true}, "both": {true, true},
	} {
		t.Run("it loses "+name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startOwnDisks(t)
				if c.Stop(3); lost.store {
					c.Wipe(3)
				}
				if lost.state {
					c.disks[3].save(0, afloat.Stamp{})
				}
				check(t, c.Start(3, c.build))
				c.wantWhole(t, 3)
				if restored := c.disks[3].restores.Load() > 0; restored != lost.state {
					t.Fatalf("restored: %v", restored)
				}
			})
		})
	}
}

// Files of the right history are kept. They are restored only from a snapshot that goes beyond them.
func TestStateOnItsOwnDiskOutlivesItsStore(t *testing.T) {
	for name, movedOn := range map[string]bool{"the group has not moved on": false, "it has, and has cut its log": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startOwnDisks(t)
				held := statusOf(t, c.Host(3).Group(1)).Snapshot
				c.Stop(3)
				if c.Wipe(3); movedOn {
					write(t, c.Leader(1), 1)
					c.count++
					for _, id := range ids(1, 2) {
						wantCount(t, c.Host(id).Group(1), c.count)
						check(t, c.Host(id).Group(1).Snapshot(t.Context()))
					}
				}
				check(t, c.Start(3, c.build))
				c.wantWhole(t, 3)
				c.Kill(3)
				d := &c.disks[3]
				if at := d.restoredAt.Load(); len(d.aside) > 0 || ((movedOn || at != 0) && at <= held) {
					t.Fatalf("the files ended at %d; they were restored at %d, and %v were set aside", held, at, d.aside)
				}
			})
		})
	}
}

func TestAReplicaWhoseStateNobodyHasAnswersNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOwnDisks(t)
		for _, id := range c.IDs() {
			c.Kill(id)
			c.disks[id].save(0, afloat.Stamp{})
		}
		for _, id := range c.IDs() {
			check(t, c.Start(id, c.build))
			_, err := c.Host(id).Group(1).Peek(t.Context(), nil)
			if err == nil {
				t.Fatal("an empty state machine answered")
			}
			c.Eventually("it says why", func() bool { return strings.Contains(statusOf(t, c.Host(id).Group(1)).Stopped, "has lost state") })
		}
	})
}

func TestABackupHoldsStateThatIsOnItsOwnDisk(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOwnDisks(t)
		config := afloat.Config{ID: 3, Dir: c.Dir(3), RuntimeDir: afloattest.RuntimeDir(t), Kinds: []afloat.Kind{c.disks[3].kind()}}
		c.Stop(3)
		if err := afloat.ExportStore(config, io.Discard); err == nil || !strings.Contains(err.Error(), "only the running host") {
			t.Fatalf("the export of a stopped store gave %v", err)
		}
		check(t, c.Start(3, c.build))
		var backup bytes.Buffer
		check(t, c.Host(3).Storage().BackupWith(&backup, []afloat.GroupID{1}))

		for _, id := range c.IDs() { // everything else is lost
			c.Kill(id)
			c.Wipe(id)
			c.disks[id].save(0, afloat.Stamp{})
		}
		check(t, afloat.ImportStore(config, "", &backup))
		check(t, c.Start(3, c.build))
		c.Accept(3)
		check(t, c.Host(3).Group(1).Recover(c.Context()))
		wantCount(t, c.Host(3).Group(1), 3)
	})
}

func TestStateOnItsOwnDiskGoesThroughAMigrationARollbackAndARaise(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOwnDisks(t)
		for _, to := range []string{"pebble", "flat"} {
			check(t, c.Host(3).Storage().Migrate(to, ""))
			check(t, c.Host(3).Storage().Wait(c.Context(), nil))
			c.Restart(3, c.build)
			c.wantWhole(t, 3)
		}
		check(t, upgrade(c.Cluster, levelTwo))
		c.Restart(3, c.build)
		if c.wantWhole(t, 3); c.disks[3].snapshots.Load()+c.disks[3].restores.Load() > 0 {
			t.Fatal("the state was copied")
		}
	})
}

func TestAReplicaThatIsSetAsideKeepsTheStateFromItsOwnDisk(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOwnDisks(t)
		c.Kill(1)
		c.Kill(2)
		check(t, c.Host(3).Group(1).Recover(c.Context()))
		check(t, change(c.Cluster, afloat.Change{Add: ids(1)}))
		check(t, c.Start(1, c.build))
		check(t, change(c.Cluster, afloat.Change{Promote: ids(1)}))
		if c.Kill(1); !slices.Equal(c.disks[1].aside, []uint64{3}) {
			t.Fatalf("the counts that were set aside are %v", c.disks[1].aside)
		}
	})
}

func bytesRead(t *testing.T) (n int64) {
	counters, err := os.ReadFile("/proc/self/io")
	if err != nil {
		t.Skip("this system does not count reads")
	}
	fmt.Sscanf(string(counters), "rchar: %d", &n)
	return n
}

// It is not parallel, since it counts what the whole process reads. It needs the real clock: the state
// machine is synced as time passes, and on the fake clock all these writes take less than a second.
func TestAStateMachineWithItsOwnDiskRestartsWithoutReadingACopyOfItself(t *testing.T) {
	d, each := &ownDisk{padding: 1 << 30}, 300
	if os.Getenv("AFLOAT_LONG") != "" {
		each = 1700
	}
	b := afloattest.Build{Kinds: []afloat.Kind{d.kind()}}
	c := startCluster(t, 1, b)
	c.Create(1, "tally")
	g := c.Leader(1)
	write(t, g, 1)
	check(t, g.Snapshot(t.Context()))
	var all sync.WaitGroup
	var written atomic.Uint64
	for range 512 {
		all.Go(func() {
			command, session := make([]byte, 1024), g.NewSession()
			rand.NewChaCha8([32]byte{}).Read(command)
			for range each {
				if _, err := session.Propose(context.Background(), command); err == nil {
					written.Add(1)
				}
			}
		})
	}
	all.Wait()
	c.Stop(1)
	before := bytesRead(t)
	check(t, c.Start(1, b))
	wantCount(t, c.Leader(1), 1+written.Load())
	if read := (bytesRead(t) - before) >> 20; read > 100 || d.snapshots.Load()+d.restores.Load() > 0 {
		t.Fatalf("a restart read %d MiB, and the state was copied %d times", read, d.snapshots.Load())
	}
}

// edition is one of several versions of an application. Each level brings a command, which adds a hundred
// times what the last one did, and a format of snapshots. An edition knows none above its own level.
type edition struct {
	*lazyTally
	t     *testing.T
	level uint16
}

func (e edition) Apply(batch []*afloat.Command) error {
	for _, c := range batch {
		if needs := uint16(c.Data[0]); needs > c.Level || c.Level > e.level {
			e.t.Errorf("version %d is given a command of level %d, at level %d", e.level, needs, c.Level)
		}
		e.count += []uint64{1: 1, 2: 100, 3: 10_000}[c.Data[0]] - 1 // the tally adds the last one
	}
	return e.lazyTally.Apply(batch)
}

func (e edition) Snapshot(at afloat.Point) func(io.Writer) error {
	write := e.lazyTally.Snapshot(at)
	return func(w io.Writer) error { return errors.Join(binary.Write(w, binary.BigEndian, at.Level), write(w)) }
}

func (e edition) Restore(at afloat.Point, r io.Reader) error {
	var format uint16
	err := binary.Read(r, binary.BigEndian, &format)
	if err == nil && (format != at.Level || format > e.level) {
		e.t.Errorf("version %d is given a snapshot in format %d, at level %d", e.level, format, at.Level)
	}
	return errors.Join(err, e.lazyTally.Restore(at, r))
}

func (d *ownDisk) edition(t *testing.T, level uint16) afloat.Kind {
	plain, kind := d.kind(), d.kind()
	kind.Level = level
	kind.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
		sm, stamp, err := plain.Open(g)
		return edition{sm.(*lazyTally), t, level}, stamp, err
	}
	kind.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
		return plain.Sync(sm.(edition).lazyTally, at)
	}
	return kind
}

func TestTwoUpgradesInARow(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var disks [4]ownDisk
		version := func(level uint16) afloattest.Build {
			return afloattest.Build{Configure: func(c *afloat.Config) { c.Kinds = []afloat.Kind{disks[c.ID].edition(t, level)} }}
		}
		c := startGroup(t, 3, 3, version(1))
		do := func(level uint16) error {
			_, err := c.Leader(1).Do(c.Context(), afloat.Request{Command: []byte{byte(level)}, Level: level})
			return err
		}
		for _, level := range []uint16{2, 3} {
			for _, running := range []uint16{level, level - 1, level} {
				for _, id := range c.IDs() {
					check(t, do(1))
					check(t, c.Leader(1).Snapshot(c.Context()))
					c.Stop(id)
					c.Wipe(id)
					disks[id].save(0, afloat.Stamp{}) // so that it restores what another version wrote
					check(t, c.Start(id, version(running)))
					c.WaitHealthy(1, id)
					c.Accept(id)
				}
			}
			wantErr(t, do(level), afloat.ErrLevel)
			check(t, upgrade(c, afloat.Level{Protocol: 1, App: level}))
			check(t, do(level))
		}
		for _, id := range c.IDs() {
			if wantCount(t, c.Host(id).Group(1), 10_118); disks[id].restores.Load() < 6 {
				t.Errorf("host %d was wiped six times, and restored %d times", id, disks[id].restores.Load())
			}
		}
	})
}

// The leader can commit nothing until the follower has a snapshot, and can take none until it has applied as far as its own disk.
func TestALeaderWhoseStateIsAheadOfItsCommitIndexRefillsTheFollowerThatItNeeds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOwnDisks(t)
		check(t, transfer(c.Cluster, 1))
		c.Stop(3)
		g := c.Host(1).Group(1)
		write(t, g, 1)
		check(t, g.Snapshot(t.Context()))
		write(t, g, 1)
		c.Kill(1)
		c.Kill(2)
		c.disks[1].save(5, c.disks[1].latest)
		check(t, c.Start(1, c.build))
		check(t, c.Start(3, c.build))
		wantCount(t, c.Host(3).Group(1), 5)
	})
}

// The transfer takes many times as long as the kept log lasts.
func TestOneFullSnapshotRefillsAReplicaWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var disks [4]ownDisk
		for i := range disks {
			disks[i].padding = 24 << 20
		}
		b := afloattest.Build{Configure: func(c *afloat.Config) {
			c.Kinds, c.KeepLogBytes = []afloat.Kind{disks[c.ID].kind()}, 1
		}}
		c := startGroup(t, 3, 3, b)
		c.Stop(3)
		c.Wipe(3)
		w := startWriters(t, c, 1, 2)
		c.Eventually("the log is cut", func() bool { return statusOf(t, c.Leader(1)).First > 100 })
		check(t, c.Start(3, b))
		c.WaitHealthy(1, 3)
		for _, id := range c.IDs() {
			c.Eventually("no store keeps a copy", func() bool { return statusOf(t, c.Host(id).Group(1)).ThinSnapshot })
		}
		if wantCount(t, c.Host(3).Group(1), w.stop()); disks[3].restores.Load() != 1 {
			t.Fatalf("it was restored %d times", disks[3].restores.Load())
		}
	})
}

// Every new replica has its files set aside, in case there are any. That is no reason to alarm an operator.
func TestANewReplicaDoesNotWarnThatItsFilesAreSetAside(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var disks [4]ownDisk
		c := startGroup(t, 3, 3, afloattest.Build{Release: afloat.V1(flat.Driver()), Configure: func(config *afloat.Config) {
			config.Kinds = []afloat.Kind{disks[config.ID].kind()}
			config.Logger = slog.New(slog.NewTextHandler(writerFunc(func(line string) {
				if strings.Contains(line, "set aside") {
					t.Error(line)
				}
			}), &slog.HandlerOptions{Level: slog.LevelWarn}))
		}})
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), 0)
		}
	})
}
