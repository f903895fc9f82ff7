package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/bolt"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// garbleAround spoils the sector of the authority's log in which some bytes begin.
func (c *chronicle) garbleAround(data []byte) {
	path := c.fileOf(c.current().Authority, ".log")
	log, err := disk.ReadFile(c.disk, path)
	c.must(err)
	c.must(garbleSector(c.disk, path, int64(bytes.Index(log, data))&^511))
}

func TestASalvageKeepsTheSoundFrontOfADamagedBatch(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	front, back := c.entries(0, 0, 1, 2000), c.entries(0, 0, 1, 2000)
	c.write(backend.Update{Group: 1, Entries: front}, backend.Update{Group: 2, Entries: back})
	c.write(c.create(3, 0, 0))
	c.crash(false)
	c.garbleAround(back[0].Data[1000:])
	if c.open(); c.Replicas()[0].Last != 1 {
		t.Fatal("group 1 has lost an entry whose bytes are sound")
	}
}

func TestBoltIsExportedThoughItHasLostAFileWithoutData(t *testing.T) {
	r := onBoth(t, "bolt", "flat")
	r.must(r.DropMirror())
	r.stopCleanly()
	r.must(os.Remove(filepath.Join(r.current().Authority.Dir(r.options.Dir), "INSTANCE")))
	if err := Export(r.options, io.Discard); !errors.Is(err, ErrPartialBackup) {
		r.must(err)
	}
}

func TestALogThatHasLostItsEndIsNoticedAfterAPowerLoss(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 1, 100))
	c.write(c.extend(1, 1, 2000))
	c.crash(true)
	c.options.RuntimeFS = disk.NewSim(1)
	f, err := c.disk.Edit(c.fileOf(c.current().Authority, ".log"))
	c.must(err)
	c.must(f.Truncate(1024))
	c.open()
	c.wantStanding(backend.Stale)
}

// One bit is put right, which only a start that knows of the sync tries.
func TestASoleVotersLastBatchDoesNotPassForATornOneAfterAPowerLoss(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		for seed := range uint64(6) {
			c := newChronicle(t, seed, driver)
			c.write(c.create(1, 1, 100))
			last := c.extend(1, 1, 2000)
			c.write(last)
			path := c.fileOf(c.current().Authority, ".log")
			c.reboot()
			if seed%2 == 0 {
				c.garbleAround(last.Entries[0].Data[1000:])
				c.open()
				c.wantStanding(backend.Stale)
				continue
			}
			log, err := disk.ReadFile(c.disk, path)
			c.must(err)
			log[bytes.Index(log, last.Entries[0].Data)] ^= 1
			c.must(disk.ReplaceFile(c.disk, path, log))
			c.options.TrustDisk = true
			c.open()
			c.check()
		}
	}
}

func TestABatchTakesTwoSyncs(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 10))
	syncs := 0
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync {
			syncs++
		}
		return nil
	})
	for role, want := range map[backend.Role]int{backend.Learner: 2, backend.Voter: 2} {
		state := r.replica(1).State
		members := backend.Membership{{Host: 1, Role: backend.Voter}, {Host: 2, Role: role}}
		state.Changes = []backend.Entry{{Index: 1, Kind: backend.EntryMembers, Data: backend.AppendMembership(nil, members)}}
		r.write(backend.Update{Group: 1, State: &state})
		syncs = 0
		if r.write(r.extend(1, 1, 10)); syncs != want {
			t.Errorf("beside a %v, a batch takes %d syncs", role, syncs)
		}
	}
}

// Pebble's log has checksums by blocks of 32 KiB, so it loses what lies in the damaged one.
func TestADamagedSectorOfALargeBatchDoesNotCostAllOfItsGroups(t *testing.T) {
	const groups, size = 40, 2000
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		c := newChronicle(t, 1, driver)
		var batch []backend.Update
		for g := backend.GroupID(1); g <= groups; g++ {
			c.step(g)
			batch = append(batch, c.extend(g, 1, size))
		}
		c.write(batch...)
		for _, u := range batch {
			for _, name := range logsOf(t, c.model, c.replica(u.Group)) {
				c.had[name] = true
			}
		}
		c.step(groups + 1)
		path := c.fileOf(c.current().Authority, ".log")
		c.crash(false)
		log, err := disk.ReadFile(c.disk, path)
		c.must(err)
		sound, runtime := c.copyOf(), c.runtime
		firstAt := bytes.Index(log, batch[0].Entries[0].Data[:16]) // the groups' states come before
		for at := 12 << 10; at < groups*size; at += 17 * 512 {
			whole, _ := c.startAfter(sound, runtime, fmt.Sprint("byte ", at), func(d *disk.Sim) error { return garbleSector(d, path, int64(at)) })
			for _, u := range batch {
				start := bytes.Index(log, u.Entries[0].Data[:16])
				spared := start+size+100 < at&^(32<<10-1) || at > firstAt && start-100 > at|(32<<10-1)
				if driver.Name == "flat" {
					spared = start+size+100 < at || start > at+512+100
				}
				if spared && !whole[u.Group] {
					t.Fatalf("%s: damage at byte %d has cost group %d its entry at byte %d", driver.Name, at, u.Group, start)
				}
			}
		}
	}
}

// The store has no EPOCHS, as after a run of an earlier build.
func TestASalvageKeepsTheEntriesBesideAnUnfinishedSnapshotAndNamesThoseBesideAFinishedOne(t *testing.T) {
	for finished, want := range map[bool]string{false: "none that can be named", true: "group 1 ends at entry 0 of 1"} {
		c := newChronicle(t, 1, flat.Driver())
		c.write(c.create(1, 0, 0), c.create(2, 0, 0))
		others := c.entries(0, 0, 1, 2000)
		c.write(backend.Update{Group: 2, Entries: others})
		c.write(backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 100)})
		w, err := c.CreateSnapshot(1)
		c.must(err)
		_, err = w.Write(make([]byte, backend.ChunkBytes+100))
		if c.must(err); finished {
			c.must(w.Finish(&backend.Snapshot{}))
		}
		c.crash(false)
		c.must(c.disk.Remove("/data/" + epochsName))
		c.garbleAround(others[0].Data[1000:])
		if err := Export(c.options, io.Discard); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want the losses %q, got %v", want, err)
		}
	}
}

// Each page in turn is garbled. Only the few above the states can cost every group.
func TestASalvageOfBoltKeepsWhatTheOtherPagesHold(t *testing.T) {
	c := &chronicle{newRig(t, 1, "bolt"), map[string]bool{}}
	c.options.Dir, c.options.FS = t.TempDir(), nil
	c.open()
	const groups = 12
	for n := range 20 * groups {
		c.step(backend.GroupID(1 + n%groups))
	}
	c.stopCleanly()
	p := c.current().Authority
	path := filepath.Join(p.Dir(c.options.Dir), "log.db")
	sound, err := os.ReadFile(path)
	c.must(err)
	ruinous, partial := 0, []byte(nil)
	for at := 0; at < len(sound); at += 4096 {
		harmed := bytes.Clone(sound)
		copy(harmed[at:], c.bytes(512))
		c.must(os.WriteFile(path, harmed, 0o600))
		remains, err := bolt.Driver().Salvage(backend.Options{Dir: filepath.Dir(path), Instance: p.Instance, FS: disk.OS()})
		if err != nil {
			c.wantErr(err, backend.ErrDamaged)
			ruinous++
			continue
		}
		readable, err := readableParts(remains)
		c.must(err)
		if whole := len(c.judge(fmt.Sprint("byte ", at), readable)); whole < groups/2 {
			ruinous++
		} else if whole < groups {
			partial = harmed
		}
		c.must(remains.Close())
	}
	if ruinous > 3 || partial == nil {
		t.Fatalf("%d pages cost most groups; some page costs only a few: %v", ruinous, partial != nil)
	}
	c.must(os.WriteFile(path, partial, 0o600))
	c.open()
	c.judge("a start", c.authority)
	c.wantStanding(backend.Stale)
}

func TestTheOfflineToolsNoticeALogThatHasLostItsEnd(t *testing.T) {
	for name, end := range map[string]func(*rig){"a stop": (*rig).stopCleanly, "a kill": func(r *rig) { r.crash(false) }} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t, 1, flat.Driver())
			for range 40 {
				c.step(1)
			}
			end(c.rig)
			f, err := c.disk.Edit(c.fileOf(c.current().Authority, ".log"))
			c.must(err)
			c.must(f.Truncate(1024))
			_, err = VerifyOffline(c.options)
			if err = errors.Join(err, Export(c.options, io.Discard)); strings.Count(fmt.Sprint(err), "lost its end") != 2 || !errors.Is(err, ErrPartialBackup) {
				t.Fatalf("verify and export said: %v", err)
			}
		})
	}
}

// The snapshot is finished, so only the file EPOCHS shows that the lost batch has not named it as that of another history.
func TestASalvageKeepsTheEntriesOfAGroupThatWasWritingASnapshot(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	others := c.entries(0, 0, 1, 2000)
	c.write(backend.Update{Group: 2, Entries: others})
	c.write(backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 100)})
	c.storeSnapshot(1, &backend.Snapshot{}, 100)
	c.crash(false)
	c.garbleAround(others[0].Data[1000:])
	if c.open(); c.Replicas()[0].Last != 1 {
		t.Fatal("group 1 has lost an entry, and had nothing in the damaged batch")
	}
}

func TestEPOCHSVouchesOnlyForTheLastHistory(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.step(1)
	old := c.replica(1).State
	recovered := old
	recovered.Incarnation += 1 << 32
	c.write(backend.Update{Group: 1, Erase: true, State: &recovered})
	if isLast, _ := c.recallEpochs(); isLast(1, old.Incarnation) || !isLast(1, recovered.Incarnation) {
		t.Fatal("the group's epoch has outlasted a change of history")
	}
	for _, state := range []*backend.State{&old, &recovered} {
		c.write(backend.Update{Group: 1, Erase: true, State: state})
		if isLast, _ := c.recallEpochs(); isLast(1, old.Incarnation) || isLast(1, recovered.Incarnation) {
			t.Fatal("the file vouches for a history that the replica has had twice")
		}
	}
	c.crash(true)
	c.open()
	if isLast, _ := c.recallEpochs(); isLast(1, old.Incarnation) || !isLast(1, recovered.Incarnation) {
		t.Fatal("a start has recorded the wrong history")
	}
	c.must(c.amend(func(r *record.Record) error { r.Boot++; return nil }))
	if isLast, _ := c.recallEpochs(); isLast != nil {
		t.Fatal("the file has outlasted a start of an earlier build")
	}
}

func TestTheDamagedLastBatchOfATrustedDiskWithPeersDoesNotPassForATornOne(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 1, 100))
	state := c.replica(1).State
	members := backend.Membership{{Host: 1, Role: backend.Voter}, {Host: 2, Role: backend.Voter}}
	state.Changes = []backend.Entry{{Index: 1, Kind: backend.EntryMembers, Data: backend.AppendMembership(nil, members)}}
	c.write(backend.Update{Group: 1, State: &state})
	last := c.extend(1, 1, 2000)
	c.write(last)
	c.reboot()
	c.garbleAround(last.Entries[0].Data[1000:])
	c.options.TrustDisk = true
	c.open()
	if r := c.Replicas()[0]; r.Standing == backend.Proven && r.Last < last.Entries[0].Index {
		t.Fatal("the replica counts, though it has lost an entry that it had synced")
	}
}

// Group 2's entry lies behind the damage, in the same block of 32 KiB.
func TestASalvageOfPebbleKeepsTheSoundRestOfADamagedBlock(t *testing.T) {
	c := newChronicle(t, 1, pebble.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	front, back := c.entries(0, 0, 3, 2000), c.entries(0, 0, 1, 2000)
	c.write(backend.Update{Group: 1, Entries: front}, backend.Update{Group: 2, Entries: back})
	c.write(c.create(3, 0, 0))
	c.crash(false)
	c.garbleAround(front[1].Data[1000:])
	c.open()
	for _, r := range c.Replicas() {
		if r.Group == 2 && r.Last == 1 {
			return
		}
	}
	t.Fatal("group 2 has lost an entry whose bytes are sound")
}
