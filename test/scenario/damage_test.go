package scenario

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A disk reports a bad sector as EIO far more often than it returns wrong bytes.
func TestAReplicaWhoseSnapshotHasABadSectorIsRefilled(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		b := with(oldBuild, func(c *afloat.Config) {
			if c.KeepLogBytes = 4 << 10; c.ID == 3 {
				c.FS = sim
			}
		})
		c := startGroup(t, 3, 3, b)
		write(t, c.Host(3).Group(1), 3)
		wantCount(t, c.Host(3).Group(1), 3)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		c.Stop(3)
		blob, _ := find(sim, c.Dir(3), ".blob", "")
		sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpRead && op.Path == blob {
				return syscall.EIO
			}
			return nil
		})
		check(t, c.Start(3, b))
		for range 500 { // counted, so that a machine which stands still is not taken for a replica that does
			time.Sleep(20 * time.Millisecond)
			write(t, c.Leader(1), 1)
			if statusOf(t, c.Host(3).Group(1)).Applied > 0 {
				return
			}
		}
		t.Fatalf("host 3 still stores and acknowledges a log that it can never apply or compact:\n%+v\nits leader sees %+v",
			statusOf(t, c.Host(3).Group(1)), statusOf(t, c.Leader(1)).Members)
	})
}

// A migration reads a running replica's snapshot and old entries, which the replica itself never does.
func TestDamageThatAMigrationFindsIsMendedFromPeers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		b := newBuild
		b.Release = afloat.V2(flat.Driver(), pebble.Driver())
		c := startGroup(t, 3, 3, b)
		write(t, c.Host(3).Group(1), 3)
		wantCount(t, c.Host(3).Group(1), 3)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		damageSnapshots(t, c.Dir(3))
		storage := c.Host(3).Storage()
		check(t, storage.Migrate("pebble", ""))
		for deadline := time.Now().Add(15 * time.Second); storage.Status().Authority != "pebble"; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the store says %q, and the leader sees %+v", storage.Status().Error, statusOf(t, c.Leader(1)).Members[2])
			}
		}
	})
}

// disks gives each host a simulated disk.
type disks map[afloat.HostID]*disk.Sim

// startOnDisks starts group 1 on all hosts of a cluster with simulated disks.
func startOnDisks(t *testing.T, hosts int, b afloattest.Build, scrubInterval time.Duration) (*afloattest.Cluster, afloattest.Build, disks) {
	d := disks{}
	for i := range afloat.HostID(hosts) {
		d[i+1] = disk.NewSim(uint64(i))
	}
	b = with(b, func(c *afloat.Config) { c.FS, c.ScrubInterval = d[c.ID], scrubInterval })
	return startGroup(t, hosts, hosts, b), b, d
}

// find returns the first file under dir whose path contains name and whose bytes contain text, and where they do.
func find(sim *disk.Sim, dir, name, text string) (string, int64) {
	list, _ := sim.List(dir)
	for _, info := range list {
		path := filepath.Join(dir, info.Name)
		if info.IsDir {
			if found, offset := find(sim, path, name, text); found != "" {
				return found, offset
			}
		} else if data, err := disk.ReadFile(sim, path); err == nil && strings.Contains(path, name) && bytes.Contains(data, []byte(text)) {
			return path, int64(bytes.Index(data, []byte(text)))
		}
	}
	return "", 0
}

func (d disks) breakSnapshot(t *testing.T, c *afloattest.Cluster, id afloat.HostID) {
	t.Helper()
	index, _ := find(d[id], c.Dir(id), "/index", "")
	dir := filepath.Join(filepath.Dir(index), "blobs")
	list, err := d[id].List(dir)
	check(t, err)
	for _, info := range list { // one that has been replaced may be there too, or be going
		_ = d[id].BreakSector(filepath.Join(dir, info.Name), 1<<20)
	}
}

func (d disks) flipEntry(t *testing.T, c *afloattest.Cluster, id afloat.HostID, command string) {
	t.Helper()
	path, offset := find(d[id], c.Dir(id), "", command)
	check(t, d[id].FlipBit(path, offset))
	if again, _ := find(d[id], c.Dir(id), "", command); again != "" { // flat has moved it
		d.flipEntry(t, c, id, command)
	}
}

// snapshotEverywhere makes three writes, and leaves each host with a snapshot of them and no log.
func snapshotEverywhere(t *testing.T, c *afloattest.Cluster) {
	write(t, c.Leader(1), 3)
	for _, id := range c.IDs() {
		wantCount(t, c.Host(id).Group(1), 3)
		check(t, c.Host(id).Group(1).Snapshot(t.Context()))
	}
}

// waitRepaired waits until a host has found damage and replaced it, and then reads all that it stores.
func waitRepaired(t *testing.T, c *afloattest.Cluster, id afloat.HostID) {
	t.Helper()
	storage := c.Host(id).Storage()
	c.Eventually("the damage is found and repaired", func() bool {
		st := storage.Status()
		return st.DamageFound > 0 && st.Damaged == 0
	})
	check(t, storage.BackupWith(io.Discard, []afloat.GroupID{1}))
}

// crashed returns a copy of a disk as a power loss would leave it now.
func crashed(sim *disk.Sim) *disk.Sim {
	sim = sim.Clone()
	sim.PowerLoss()
	return sim
}

func TestTheScrubFindsWhatOnlyTheDeviceHasLostAndASoleVoterRepairsIt(t *testing.T) {
	for name, text := range map[string]string{".blob": "", ".log": "an old command"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, b, d := startOnDisks(t, 1, oldBuild, 100*time.Millisecond)
				snapshotEverywhere(t, c)
				_, err := c.Leader(1).Propose(t.Context(), bytes.Repeat([]byte(text), 500))
				check(t, err)
				path, offset := find(d[1], c.Dir(1), name, text)
				check(t, d[1].LoseSector(path, offset+1024))
				waitRepaired(t, c, 1)
				if st := c.Host(1).Storage().Status(); st.ScrubbedBytes == 0 {
					t.Fatalf("status does not show the scrub: %+v", st)
				}
				c.Eventually("a start would get past the damage", func() bool {
					_, err := afloat.VerifyStore(afloat.Config{Dir: c.Dir(1), FS: crashed(d[1]), Release: b.Release})
					return err == nil
				})
				c.Restart(1, b)
				wantCount(t, c.Leader(1), 4)
			})
		})
	}
}

func TestDamageThatABackupFindsIsRepaired(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _, d := startOnDisks(t, 3, oldBuild, -1)
		snapshotEverywhere(t, c)
		d.breakSnapshot(t, c, 2)
		wantErr(t, c.Host(2).Storage().BackupWith(io.Discard, []afloat.GroupID{1}), syscall.EIO)
		waitRepaired(t, c, 2)
	})
}

func TestALeaderRepairsWhatAFollowerNeedsFromIt(t *testing.T) {
	for _, what := range []string{"snapshot", "entry"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, b, d := startOnDisks(t, 3, oldBuild, -1)
				snapshotEverywhere(t, c)
				check(t, transfer(c, 1))
				c.Stop(3)
				_, err := c.Leader(1).Propose(t.Context(), []byte("what host 3 has missed"))
				check(t, err)
				if what == "snapshot" {
					check(t, c.Host(1).Group(1).Snapshot(t.Context()))
				}
				check(t, transfer(c, 1)) // on a busy machine host 2 may have taken over, and would never read the damage
				if what == "snapshot" {
					d.breakSnapshot(t, c, 1)
				} else {
					d.flipEntry(t, c, 1, "what host 3 has missed")
				}
				term := statusOf(t, c.Leader(1)).Term
				check(t, c.Start(3, b))
				c.WaitHealthy(1, 1, 2, 3)
				waitRepaired(t, c, 1)
				wantCount(t, c.Host(3).Group(1), 4)
				if now := statusOf(t, c.Leader(1)).Term; now != term {
					t.Fatalf("the repair cost an election: the term went from %d to %d", term, now)
				}
			})
		})
	}
}

func TestOneSoundCopyRepairsAMajorityThatIsDamaged(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, b, d := startOnDisks(t, 3, oldBuild, -1)
		snapshotEverywhere(t, c)
		write(t, c.Leader(1), 2)
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		d.breakSnapshot(t, c, 1)
		d.breakSnapshot(t, c, 2)
		check(t, c.Start(1, b))
		check(t, c.Start(2, b))
		c.Eventually("both refuse requests", func() bool {
			return statusOf(t, c.Host(1).Group(1)).Stopped != "" && statusOf(t, c.Host(2).Group(1)).Stopped != ""
		})
		check(t, c.Start(3, b))
		c.WaitHealthy(1, 1, 2, 3)
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), 5)
		}
	})
}

// smallSegments makes flat save checkpoints often.
var smallSegments = afloattest.Build{Release: afloat.V1(flat.Driver(flat.SegmentBytes(4 << 10))), Kinds: oldBuild.Kinds}

// outgrow writes to another group until a host has checkpointed all that its log holds now, so that a start does not replay that.
func (d disks) outgrow(t *testing.T, c *afloattest.Cluster, id afloat.HostID, other afloat.GroupID) {
	path, _ := find(d[id], c.Dir(id), "/index", "")
	for range 2 { // the first checkpoint may have been under way
		before, _ := disk.ReadFile(d[id], path)
		c.Eventually("a checkpoint is saved", func() bool {
			_, err := c.Leader(other).Propose(t.Context(), make([]byte, 4<<10))
			now, _ := disk.ReadFile(d[id], path)
			return err == nil && !bytes.Equal(now, before)
		})
	}
}

func TestReplicasThatAreDamagedInDifferentPlacesRepairEachOther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, b, d := startOnDisks(t, 3, smallSegments, -1)
		commands := map[afloat.HostID]string{1: "the first command", 2: "the second command"}
		for _, id := range ids(1, 2) {
			_, err := c.Leader(1).Propose(t.Context(), []byte(commands[id]))
			check(t, err)
		}
		for _, id := range ids(1, 2) {
			wantCount(t, c.Host(id).Group(1), 2)
			c.Create(afloat.GroupID(10+id), "tally", id)
			d.outgrow(t, c, id, afloat.GroupID(10+id))
		}
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		for id, command := range commands {
			d.flipEntry(t, c, id, command)
			check(t, c.Start(id, b))
		}
		for id := range commands {
			waitRepaired(t, c, id)
		}
		c.WaitHealthy(1, 1, 2)
		wantCount(t, c.Host(1).Group(1), 2)
		wantCount(t, c.Host(2).Group(1), 2)
	})
}

func TestALeaderThatCannotReadAnEntryThatOnlyItHasMakesWay(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const command = "a command that nobody else has"
		c, b, d := startOnDisks(t, 3, smallSegments, -1)
		check(t, transfer(c, 1))
		write(t, c.Leader(1), 1)
		c.Create(2, "tally", 1)
		last := statusOf(t, c.Host(1).Group(1)).Last
		c.Kill(2)
		c.Kill(3)
		go c.Host(1).Group(1).Propose(t.Context(), []byte(command))
		c.Eventually("it is appended", func() bool { return statusOf(t, c.Host(1).Group(1)).Last > last })
		d.outgrow(t, c, 1, 2)
		c.Kill(1)
		d.flipEntry(t, c, 1, command)

		// Host 1 has the longer log, so it wins. Host 2 alone cannot tell it that the entry was never committed.
		check(t, c.Start(1, b))
		check(t, c.Start(2, b))
		c.Eventually("host 1 leads, and is stuck", func() bool {
			st := statusOf(t, c.Host(1).Group(1))
			return st.Leader == 1 && st.Stopped != ""
		})
		check(t, c.Start(3, b))
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(1).Group(1), 1)
	})
}

func TestASoleVoterKeepsWhatItCannotReadAndServesWhenTheDiskRecovers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, b, d := startOnDisks(t, 1, oldBuild, -1)
		snapshotEverywhere(t, c)
		c.Kill(1)
		d[1].SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpRead && strings.HasSuffix(op.Path, ".blob") {
				return syscall.EIO
			}
			return nil
		})
		check(t, c.Start(1, b))
		g := c.Host(1).Group(1)
		c.Eventually("it refuses requests", func() bool { return statusOf(t, g).Stopped != "" })
		_, err := g.Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrNotApplied, afloat.ErrStoreDamaged, syscall.EIO)
		if st := c.Host(1).Storage().Status(); st.Damaged != 1 || st.Damage == "" {
			t.Fatalf("status does not show the damage: %+v", st)
		}
		d[1].SetFault(nil)
		c.Eventually("it serves", func() bool { return statusOf(t, g).Stopped == "" })
		wantCount(t, g, 3)
	})
}

func TestDamageThatReclaimingFindsIsRepaired(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _, d := startOnDisks(t, 1, smallSegments, -1)
		_, err := c.Leader(1).Propose(t.Context(), []byte("a slow group's entry"))
		check(t, err)
		d.flipEntry(t, c, 1, "a slow group's entry")
		c.Create(2, "tally")
		c.Eventually("reclaiming meets the entry", func() bool {
			_, err := c.Leader(2).Propose(t.Context(), make([]byte, 4<<10))
			check(t, err)
			write(t, c.Leader(1), 1) // so that every segment stays in use
			check(t, c.Leader(2).Snapshot(t.Context()))
			return c.Host(1).Storage().Status().DamageFound > 0
		})
		waitRepaired(t, c, 1)
	})
}

func TestTheScrubFindsDamageInTheMirrorAndLeavesTheReplicaAlone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _, d := startOnDisks(t, 1, pebbleBuild, 100*time.Millisecond)
		migrate(t, c, 1, "pebble")
		_, err := c.Leader(1).Propose(t.Context(), []byte("in both backends"))
		check(t, err)
		storage := c.Host(1).Storage()
		var path string
		var offset int64
		c.Eventually("the mirror has it", func() bool {
			path, offset = find(d[1], c.Dir(1), "/flat-", "in both backends")
			return path != ""
		})
		check(t, storage.Verify())
		check(t, storage.Wait(c.Context(), nil))
		check(t, d[1].FlipBit(path, offset))
		c.Eventually("the mirror is found damaged", func() bool { return storage.Status().Mismatch != "" })
		if st := storage.Status(); st.DamageFound != 0 {
			t.Fatalf("the authority took the blame: %+v", st)
		}
		wantCount(t, c.Leader(1), 1)
	})
}

func TestAVerificationFailsOnDamageThatLastsAndLeavesTheWayBackAttached(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("it waits a minute for a repair; set AFLOAT_LONG=1")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, b, d := startOnDisks(t, 1, pebbleBuild, -1)
		snapshotEverywhere(t, c)
		check(t, c.Host(1).Storage().Migrate("pebble", ""))
		check(t, c.Host(1).Storage().Wait(t.Context(), nil))
		c.Kill(1)
		d[1].SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpRead && strings.Contains(op.Path, "/blobs/") {
				return syscall.EIO
			}
			return nil
		})
		check(t, c.Start(1, b))
		storage := c.Host(1).Storage()
		check(t, storage.Verify())
		wantErr(t, storage.Wait(t.Context(), nil), afloat.ErrStoreDamaged)
		if st := storage.Status(); !st.MirrorAttached || st.Err != nil {
			t.Fatalf("%+v", st)
		}
	})
}

func TestADamagedEntryInOneOfPebblesValueFilesIsRepaired(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		b := afloattest.Build{Release: afloat.V2(pebble.Driver(pebble.WithMemory(1 << 20))), Kinds: oldBuild.Kinds}
		c, b, d := startOnDisks(t, 1, b, 100*time.Millisecond)
		const command = "an entry that Pebble has flushed"
		_, err := c.Leader(1).Propose(t.Context(), append([]byte(command), make([]byte, 1000)...))
		check(t, err)
		writes := uint64(1)
		pad := func() {
			_, err := c.Leader(1).Propose(t.Context(), make([]byte, 64<<10))
			check(t, err)
			writes++
		}
		c.Eventually("it is flushed", func() bool {
			pad()
			path, _ := find(d[1], c.Dir(1), ".blob", command)
			return path != ""
		})
		for range 20 { // so that the flush has ended
			pad()
		}
		check(t, d[1].FlipBit(find(d[1], c.Dir(1), ".blob", command)))
		waitRepaired(t, c, 1)
		for range 100 { // compactions go on
			pad()
		}
		c.Restart(1, b)
		wantCount(t, c.Leader(1), writes)
	})
}

func TestSnapshotsThatRotOnEveryHostUnderLoadCostNoAnswer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, b, d := startOnDisks(t, 3, oldBuild, 200*time.Millisecond)
		w := startWriters(t, c, c.IDs()...)
		w.advance(c)
		for _, id := range c.IDs() {
			c.Eventually("it has committed entries", func() bool { return statusOf(t, c.Host(id).Group(1)).Commit > 0 })
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
		}
		for _, restarted := range c.IDs() {
			w.advance(c)
			needed := statusOf(t, c.Host(restarted).Group(1)).Snapshot
			c.Kill(restarted)
			found, broken := map[afloat.HostID]uint64{}, map[afloat.HostID]uint64{}
			for _, id := range c.IDs() {
				if id != restarted {
					found[id], broken[id] = c.Host(id).Storage().Status().DamageFound, statusOf(t, c.Host(id).Group(1)).Snapshot
				}
				d.breakSnapshot(t, c, id)
			}
			check(t, c.Start(restarted, b))
			for _, id := range c.IDs() {
				storage := c.Host(id).Storage()
				hasFound := func() bool { return storage.Status().DamageFound > found[id] }
				c.Eventually("each host finds its damage", func() bool {
					// A peer whose snapshot is too old to mend the restarted host takes a new one, perhaps before it has read the broken one.
					replaced := id != restarted && broken[id] < needed && statusOf(t, c.Host(id).Group(1)).Snapshot >= needed
					return hasFound() || replaced && storage.BackupWith(io.Discard, []afloat.GroupID{1}) == nil
				})
				if hasFound() {
					waitRepaired(t, c, id)
				}
			}
			c.WaitHealthy(1, c.IDs()...)
		}
		wantCount(t, c.Leader(1), w.stop())
	})
}

func TestDamageToASnapshotThatBothBackendsShareDoesNotCostTheWayBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _, d := startOnDisks(t, 1, pebbleBuild, 100*time.Millisecond)
		snapshotEverywhere(t, c)
		migrate(t, c, 1, "pebble")
		d.breakSnapshot(t, c, 1)
		waitRepaired(t, c, 1)
		migrate(t, c, 1, "flat")
		check(t, c.Host(1).Storage().BackupWith(io.Discard, []afloat.GroupID{1}))
		wantCount(t, c.Leader(1), 3)
	})
}

// The host is stopped when the file rots, so it has no state in memory to write a new snapshot from.
func TestAHostRepairsASharedSnapshotFromItsPeersAndThenGoesBackOffline(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, pebbleBuild)
		snapshotEverywhere(t, c)
		migrate(t, c, 3, "pebble")
		c.Stop(3)
		shared, err := filepath.Glob(filepath.Join(c.Dir(3), "pebble-*"))
		check(t, err)
		damageSnapshots(t, shared[0])
		check(t, c.Start(3, pebbleBuild))
		waitRepaired(t, c, 3)
		check(t, c.Host(3).Storage().Wait(c.Context(), nil))

		c.Stop(3)
		check(t, afloat.RollbackStore(afloat.Config{Dir: c.Dir(3), RuntimeDir: afloattest.RuntimeDir(t), Release: pebbleBuild.Release}, "flat"))
		check(t, c.Start(3, oldBuild))
		check(t, c.Host(3).Storage().BackupWith(io.Discard, []afloat.GroupID{1}))
		wantCount(t, c.Host(3).Group(1), 3)
	})
}

func TestAHostStartsThoughOneByteOfItsStoresRecordIsWrong(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Stop(2)
		record, err := os.ReadFile(c.Dir(2) + "/STORE")
		check(t, err)
		record[len(record)/2] ^= 0xff
		check(t, os.WriteFile(c.Dir(2)+"/STORE", record, 0o600))
		check(t, c.Start(2, oldBuild))
	})
}
