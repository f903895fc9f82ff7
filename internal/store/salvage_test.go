package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

// chronicle writes what replicas would, with states that describe their logs, and remembers every log that each group has had.
type chronicle struct {
	*rig
	// had has each snapshot that a group has had, followed by each beginning of the log after it.
	had map[string]bool
}

func newChronicle(t *testing.T, seed uint64, driver backend.Driver) *chronicle {
	c := &chronicle{newRig(t, seed), map[string]bool{}}
	c.options.Drivers = []backend.Driver{driver}
	c.open()
	return c
}

// pebbleWithRuns stores entries as Pebble does in a store of format 2.
func pebbleWithRuns() backend.Driver {
	d := pebble.Driver()
	d.Open = func(o backend.Options) (backend.Backend, error) {
		o.StoreFormat = func() int { return 2 }
		return pebble.Driver().Open(o)
	}
	return d
}

// logsOf returns a name for a replica's snapshot, and one for each longer beginning of its log.
func logsOf(t testing.TB, from backend.Source, r backend.Replica) []string {
	names := []string{fmt.Sprint(r.Group, r.Incarnation, r.Removed, r.Snapshot.Position, r.Snapshot.Sum)}
	for index := r.Snapshot.Index + 1; index <= r.Last; index++ {
		entries, err := from.Entries(r.Group, index, index, 1)
		if err != nil {
			t.Fatal(err)
		}
		if e := entries[0]; e.Term != termAt(&r.State, index) || e.Kind == backend.EntryMembers && !slices.ContainsFunc(r.Changes, func(c backend.Entry) bool { return c.Index == index }) {
			t.Fatalf("the state of group %d does not describe entry %d", r.Group, index)
		}
		names = append(names, names[len(names)-1]+string(backend.AppendEntry(nil, &entries[0])))
	}
	return names
}

// step makes one change to a group. Its terms rise by one, and a forced recovery uses the very term and index that the log had come to.
func (c *chronicle) step(g backend.GroupID) {
	r, dice := c.replica(g), c.rng.IntN(100)
	u, count, snapshot := backend.Update{Group: g}, 1+c.rng.IntN(2), false
	switch {
	case r.Kind == "":
		r.State = backend.State{Group: g, Incarnation: 7, Kind: "kv", Standing: backend.Proven, Term: 1, Base: backend.Position{Index: 1, Term: 1}}
		r.Snapshot.Position, r.Last = r.Base, 1
	case dice < 10: // A new leader replaces the log's end.
		r.Term++
		r = endedAt(r, max(r.Snapshot.Index, r.Last-c.rng.Uint64N(min(r.Last, 3))))
		u.Cut = r.Last + 1
	case dice < 14: // The replica takes a snapshot, and keeps an entry that the snapshot covers.
		r.Snapshot.Position, r.Changes = backend.Position{Index: r.Last - 1, Term: termAt(&r.State, r.Last-1)}, nil
		if r.Snapshot.Index > c.replica(g).Snapshot.Index {
			dropCoveredLog(&r)
		}
		r.Snapshot.Position, snapshot = backend.Position{Index: r.Last, Term: termAt(&r.State, r.Last)}, true
	case dice < 17: // A forced recovery replaces the replica.
		r.Incarnation += 1 << 32
		r.Base = backend.Position{Index: max(r.Base.Index, r.Last-uint64(count)), Term: r.Term}
		r.Snapshot.Position, r.Terms, r.Changes, r.Last = r.Base, nil, nil, r.Base.Index
		u.Erase, snapshot = true, true
	}
	if snapshot {
		defer c.storeSnapshot(g, &r.Snapshot, 100).Release()
	}
	u.Entries = c.entries(r.Last, r.Term, count, 60)
	if n := len(r.Terms); n == 0 || r.Terms[n-1].Term != r.Term {
		r.Terms, u.State = append(slices.Clip(r.Terms), backend.Position{Index: r.Last + 1, Term: r.Term}), &r.State
	}
	if dice > 95 {
		u.Entries[0].Kind = backend.EntryMembers
		r.Changes, u.State = append(slices.Clip(r.Changes), u.Entries[0]), &r.State
	}
	if snapshot {
		u.State = &r.State
	}
	c.write(u)
	for _, name := range logsOf(c.t, c.model, c.replica(g)) {
		c.had[name] = true
	}
}

// judge demands that every replica of a source is one that its group has had. It returns the groups that have lost nothing.
func (c *chronicle) judge(harm string, from backend.Source) (whole map[backend.GroupID]bool) {
	c.t.Helper()
	replicas, err := from.Replicas()
	c.must(err)
	whole = map[backend.GroupID]bool{}
	for _, r := range replicas {
		got, want := logsOf(c.t, from, r), logsOf(c.t, c.model, c.replica(r.Group))
		if c.must(checkSnapshot(from, &r.State)); !c.had[got[len(got)-1]] {
			c.t.Fatalf("%s: group %d has a log that it never had", harm, r.Group)
		}
		if got[len(got)-1] == want[len(want)-1] {
			whole[r.Group] = true
		}
	}
	return whole
}

// startAfter starts a store on a harmed copy of a disk, and returns the groups that have lost nothing.
func (c *chronicle) startAfter(sound, runtime *disk.Sim, harm string, do func(*disk.Sim) error) (whole map[backend.GroupID]bool, salvaged bool) {
	c.t.Helper()
	before := c.current()
	c.use(sound.Clone())
	c.runtime = runtime.Clone()
	c.options.RuntimeFS = c.runtime
	c.must(do(c.disk))
	c.disk.PowerLoss()
	var backup bytes.Buffer
	exported := backendtest.NewMemory()
	lacking := Export(c.options, &backup)
	if !errors.Is(lacking, ErrPartialBackup) {
		c.must(lacking)
	}
	c.must(backend.Import(bytes.NewReader(c.canonical(backup.Bytes())), exported))
	whole = c.judge(harm, exported)

	s, err := Open(c.options)
	if err != nil {
		c.t.Fatalf("%s: %v", harm, err)
	}
	defer s.Close()
	if salvaged = s.current().Authority != before.Authority; salvaged {
		if !maps.Equal(whole, c.judge(harm, s.authority)) || lacking == nil || s.current().ID == before.ID {
			c.t.Fatalf("%s: the salvage differs from the export (%v), or the store has kept its id", harm, lacking)
		}
		if slices.ContainsFunc(s.Replicas(), func(r backend.Replica) bool { return r.Standing != backend.Stale }) {
			c.t.Fatalf("%s: a salvaged replica counts", harm)
		}
	}
	return whole, salvaged
}

var sectorHarms = map[string]func(*disk.Sim, string, int64) error{"lost": (*disk.Sim).LoseSector, "unreadable": (*disk.Sim).BreakSector, "garbled": garbleSector}

func garbleSector(d *disk.Sim, path string, at int64) error {
	f, err := d.Edit(path)
	if err != nil {
		return err
	}
	size, _ := f.Size()
	_, err = f.WriteAt(newHistory(uint64(at)).bytes(int(min(512, size-at))), at)
	return errors.Join(err, f.Sync(), f.Close())
}

// Each sector of a log in turn is lost, unreadable or garbled. The groups begin one by one, so many are created behind the gap.
func TestADamagedSectorOfTheLogCostsOnlyTheGroupsThatItHeld(t *testing.T) {
	const groups = 20
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver(), pebbleWithRuns()} {
		for how, harm := range sectorHarms {
			t.Run(driver.Name+"/"+how, func(t *testing.T) {
				t.Parallel()
				c := newChronicle(t, uint64(len(how)), driver)
				path := c.newestFile(filepath.Join(c.current().Authority.Dir("/data"), map[string]string{"flat": "*.log", "pebble": "db/*.log"}[driver.Name]))
				type batch struct {
					group      backend.GroupID
					start, end int64
				}
				var batches []batch
				var end int64
				for n := range 240 {
					g := backend.GroupID(1 + c.rng.IntN(min(groups, 1+n/4)))
					c.step(g)
					log, err := disk.ReadFile(c.disk, path)
					c.must(err)
					const marker = 24 // The next batch of flat overwrites it.
					start := max(0, end-marker)
					end = int64(len(bytes.TrimRight(log, "\x00")))
					batches = append(batches, batch{g, start, end})
				}
				c.crash(false)
				sound, runtime, sectors, kept := c.copyOf(), c.runtime, 0, 0
				for at := int64(0); at < end; at += 512 {
					name := fmt.Sprint("byte ", at)
					whole, _ := c.startAfter(sound, runtime, name, func(d *disk.Sim) error { return harm(d, path, at) })
					for _, b := range batches {
						held := func(other batch) bool { return other.group == b.group && other.start < at+512 && at < other.end }
						if !whole[b.group] && !slices.ContainsFunc(batches, held) {
							t.Fatalf("%s: group %d has lost something, and had nothing in that sector", name, b.group)
						}
					}
					sectors, kept = sectors+1, kept+len(whole)
				}
				t.Logf("%d sectors: %.1f of %d groups whole on average", sectors, float64(kept)/float64(sectors), groups)
			})
		}
	}
}

// The store has checkpoints, reused segments, tables and value files, and no table has a duplicate. Each file is deleted, and loses sectors.
func TestNoDamageToAnyFileGivesAGroupALogThatItNeverHad(t *testing.T) {
	seeds := 1
	if long {
		seeds = 20
	}
	for _, driver := range []backend.Driver{flat.Driver(flat.SegmentBytes(4 << 10)), pebble.Driver(), pebbleWithRuns()} {
		for seed := range uint64(seeds) {
			t.Run(fmt.Sprint(driver.Name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c := newChronicle(t, seed, driver)
				for n := range 200 {
					if c.step(backend.GroupID(1 + c.rng.IntN(6))); n%3 == 0 && n < 170 {
						c.Work()
					}
					if flusher, ok := c.authority.Backend.(backend.Flusher); ok && n%40 == 0 {
						c.must(flusher.Flush())
					}
				}
				c.crash(false)
				all := files(t, c.disk, c.current().Authority.Dir("/data"))
				for path := range all {
					if strings.HasSuffix(path, ".dbtmp") {
						c.must(errors.Join(c.disk.Remove(path), c.disk.SyncDir(filepath.Dir(path))))
						delete(all, path)
					}
				}
				sound, runtime, trials, salvages, kept := c.copyOf(), c.runtime, 0, 0, 0
				try := func(name string, harm func(*disk.Sim) error) {
					whole, salvaged := c.startAfter(sound, runtime, name, harm)
					if trials++; salvaged {
						salvages, kept = salvages+1, kept+len(whole)
					}
				}
				for _, path := range slices.Sorted(maps.Keys(all)) {
					if _, err := sound.List(path); err == nil {
						continue
					}
					try(path+" is gone", func(d *disk.Sim) error { return errors.Join(d.Remove(path), d.SyncDir(filepath.Dir(path))) })
					for at := int64(0); at < int64(len(all[path])); at += 512 << c.rng.IntN(3) {
						how := []string{"lost", "unreadable", "garbled"}[c.rng.IntN(3)]
						try(fmt.Sprint(path, " is ", how, " at ", at), func(d *disk.Sim) error { return sectorHarms[how](d, path, at) })
					}
				}
				if t.Logf("%d harms, %d salvages, %.1f of 6 groups whole on average", trials, salvages, float64(kept)/float64(salvages)); kept == 0 {
					t.Error("no salvage kept any group whole")
				}
			})
		}
	}
}

// The damaged batch has all the states, and each group has an entry far behind it.
// With entries, that batch is large enough for flat to write it in parts, and to lose only the first. Pebble does so in both cases.
func TestASalvageNamesEveryGroupThatItLeavesOut(t *testing.T) {
	const groups = 40
	for _, tc := range []struct {
		driver           backend.Driver
		entries, leftOut int
	}{{flat.Driver(), 0, 7}, {pebble.Driver(), 0, 6}, {flat.Driver(), 1, 4}, {pebble.Driver(), 1, 4}} {
		t.Run(fmt.Sprint(tc.driver.Name, "/entries=", tc.entries), func(t *testing.T) {
			c, log := newChronicle(t, 1, tc.driver), &bytes.Buffer{}
			var creations []backend.Update
			for g := range backend.GroupID(groups) {
				creations = append(creations, c.create(1+g, tc.entries, 60))
			}
			c.write(creations...)
			for g := range backend.GroupID(groups) {
				c.write(c.extend(1+g, 1, 60))
			}
			path := c.newestFile(filepath.Join(c.current().Authority.Dir("/data"), map[string]string{"flat": "*.log", "pebble": "db/*.log"}[tc.driver.Name]))
			c.crash(false)
			c.must(garbleSector(c.disk, path, 512))
			exported := fmt.Sprint(Export(c.options, io.Discard))
			c.options.Logger = slog.New(slog.NewTextHandler(log, nil))
			c.open()
			c.stopCleanly()
			kept := c.Replicas()
			if len(kept) != groups-tc.leftOut {
				t.Errorf("%d replicas are left, want %d", len(kept), groups-tc.leftOut)
			}
			for g := range backend.GroupID(groups) {
				lost := !slices.ContainsFunc(kept, func(r backend.Replica) bool { return r.Group == 1+g })
				if says := fmt.Sprintf("group %d is left out", 1+g); strings.Contains(log.String(), says) != lost || strings.Contains(exported, says) != lost {
					t.Fatalf("that %s is %v. The export: %s. The log: %s", says, lost, exported, log)
				}
			}
		})
	}
}

// withALostSector returns a killed store whose log has lost its first sector, which held nothing of group 2.
func withALostSector(t *testing.T, name string) (c *chronicle, damaged string) {
	c = newChronicle(t, 1, drivers(name)[0])
	c.must(c.Accept())
	for n := range 20 {
		c.step(backend.GroupID(1 + n/10))
	}
	damaged = c.current().Authority.Dir("/data")
	c.crash(false)
	c.must(c.disk.LoseSector(c.newestFile(filepath.Join(damaged, map[string]string{"flat": "*.log", "pebble": "db/*.log"}[name])), 0))
	c.disk.PowerLoss()
	return c, damaged
}

func TestACrashInASalvageLosesNothingMore(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, damaged := withALostSector(t, name)
			found, runtime, evidence := c.copyOf(), c.runtime, files(t, c.disk, damaged)
			for steps, finished := int64(0), false; !finished; steps++ {
				var left atomic.Int64
				left.Store(steps)
				c.use(found.Clone())
				if c.runtime = runtime.Clone(); steps%4 < 2 { // After a reboot no mark shows that the disk is behind.
					c.runtime = disk.NewSim(0)
				}
				c.options.RuntimeFS = c.runtime
				c.disk.SetFault(func(op disk.Op) error {
					if op.Kind.Changes() && left.Add(-1) < 0 || left.Load() < 0 {
						return disk.ErrCrashed
					}
					return nil
				})
				if s, err := Open(c.options); err == nil {
					c.Store, finished = s, true
				}
				c.crash(steps%2 == 0)
				c.open()
				c.drain()
				c.wantStanding(backend.Stale)
				if !c.judge("a crash", c.authority)[2] || c.Accepted() {
					t.Fatalf("after %d steps, group 2 is not whole, or the store is still accepted", steps)
				}
				all, aside := files(t, c.disk, "/data"), filepath.Join("/data", asideFolder, filepath.Base(damaged)+remainsSuffix)
				for path, content := range evidence {
					if all[path] != content && all[strings.Replace(path, damaged, aside, 1)] != content {
						t.Fatalf("after %d steps, %s is not kept as it was", steps, path)
					}
				}
				if listed, err := c.setAsideFiles(); finished && (err != nil || !slices.Equal(listed, []string{aside})) {
					t.Fatalf("set aside are %q (%v)", listed, err)
				}
				c.crash(false)
			}
		})
	}
}

func TestASalvageThatHasNoRoomIsRefusedAndSucceedsLater(t *testing.T) {
	c, _ := withALostSector(t, "flat")
	c.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.HasSuffix(op.Path, ".log") {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := Open(c.options)
	c.wantErr(err, backend.ErrDamaged)
	c.disk.SetFault(nil)
	if c.open(); !c.judge("no room", c.authority)[2] {
		t.Error("group 2 is not whole")
	}
}

// Neither has lost anything, so a salvage would only cost the replicas their standing.
func TestAReadErrorThatPassesOrADiskThatIsAwayIsNotSalvaged(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		for _, failures := range []int64{1, 2, 3, 5, 1 << 40} {
			r := started(t, name)
			r.stopCleanly()
			var left atomic.Int64
			left.Store(failures)
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, r.current().Authority.Dir("/data")) && left.Add(-1) >= 0 {
					return syscall.EIO
				}
				return nil
			})
			if s, err := Open(r.options); err == nil {
				r.must(s.Close())
			}
			r.disk.SetFault(nil)
			r.open()
			r.check()
			r.wantStanding(backend.Proven)
		}
	}
}

// A rollback to a complete mirror loses no write and no standing, so a start leaves that to the operator. A mirror that is still being filled is kept.
func TestASalvageGivesUpNoMirror(t *testing.T) {
	for _, wayBack := range []bool{true, false} {
		r := newRig(t, 1)
		r.open()
		r.write(r.create(1, 20, 100))
		if r.mirrorOnly("twin"); wayBack {
			r.migrate("twin")
		}
		r.write(r.extend(1, 20, 100))
		r.write(r.extend(1, 1, 100))
		before := r.current()
		r.stopCleanly()
		r.must(r.disk.Remove(filepath.Join(before.Authority.Dir("/data"), "index")))
		if wayBack {
			_, err := Open(r.options)
			r.wantErr(err, backend.ErrDamaged)
			r.wantErr(Export(r.options, io.Discard), ErrPartialBackup)
			r.must(Rollback(r.options, "flat"))
			r.open()
			r.check()
			r.wantStanding(backend.Proven)
			continue
		}
		r.open()
		r.wantStanding(backend.Stale)
		r.drain()
		r.stopCleanly()
		var backup bytes.Buffer
		if r.must(ExportKept(r.options, &backup)); !bytes.Equal(r.canonical(backup.Bytes()), export(t, r.model)) {
			t.Error("the mirror is not kept as it was")
		}
	}
}

// No checksum can make a sector again, and it may have held a vote.
func TestALostSectorOfTheLogDoesNotCostEveryReplica(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			r, path, _ := withVotesInItsLog(t, name, 2000)
			r.must(r.disk.LoseSector(path, 0))
			r.disk.PowerLoss()
			r.open()
		})
	}
}

// A disk that is short of room holds no duplicates, and parity makes only a few pages again. The table is lost while the host runs.
// It has the first entries of group 1 alone. Group 2 is in another table, and group 3 in the log.
func TestALostTableThatHasNoDuplicateDoesNotCostTheInstance(t *testing.T) {
	c := newChronicle(t, 1, pebble.Driver())
	db := filepath.Join(c.current().Authority.Dir("/data"), "db")
	var lost string
	for g := range backend.GroupID(3) {
		c.step(g + 1)
		if c.write(c.extend(g+1, 50, 100)); g < 2 {
			c.must(c.authority.Backend.(backend.Flusher).Flush())
		}
		for _, name := range logsOf(t, c.model, c.replica(g+1)) {
			c.had[name] = true
		}
		if g == 0 {
			lost = c.newestFile(db + "/*.sst")
		}
	}
	c.must(c.disk.Remove(lost))
	c.must(c.disk.Remove(filepath.Join(db, "CURRENT."+strings.TrimSuffix(filepath.Base(lost), ".sst")+".dbtmp")))
	c.stopCleanly()
	c.open()
	c.wantStanding(backend.Stale)
	if whole := c.judge("a lost table", c.authority); len(c.Replicas()) != 3 || whole[1] || !whole[2] || !whole[3] {
		t.Errorf("of %d replicas, %v are whole; want all three, and all whole but the first", len(c.Replicas()), whole)
	}
}

// A recovery's snapshot replaces a log that has gone on in the same term, and the batch that says so is lost. The new history's next entry, or its next state, is not.
func TestASalvageJoinsNoTwoHistories(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver(), pebbleWithRuns()} {
		for _, next := range []string{"entry", "state"} {
			t.Run(driver.Name+"/"+next, func(t *testing.T) {
				c := newChronicle(t, 1, driver)
				write := func(u backend.Update) {
					c.write(u)
					for _, name := range logsOf(t, c.model, c.replica(u.Group)) {
						c.had[name] = true
					}
				}
				c.step(1)
				c.step(2)
				write(c.extend(1, 3, 600))
				old := c.replica(1)
				recovered := endedAt(old, old.Last-1).State
				recovered.Incarnation += 1 << 32
				recovered.Base = backend.Position{Index: old.Last - 1, Term: old.Term}
				recovered.Snapshot.Position, recovered.Terms = recovered.Base, []backend.Position{{Index: old.Last, Term: old.Term}}
				defer c.storeSnapshot(1, &recovered.Snapshot, 100).Release()
				lost := backend.Update{Group: 1, Erase: true, State: &recovered, Entries: c.entries(old.Last-1, old.Term, 1, 2000)}
				if write(lost); next == "entry" {
					write(c.extend(1, 1, 10))
				} else {
					write(backend.Update{Group: 1, State: &recovered})
				}
				c.step(2)
				path := c.newestFile(filepath.Join(c.current().Authority.Dir("/data"), map[string]string{"flat": "*.log", "pebble": "db/*.log"}[driver.Name]))
				c.crash(false)
				at := strings.Index(files(t, c.disk, "/data")[path], string(lost.Entries[0].Data[1000:1020]))
				whole, salvaged := c.startAfter(c.disk, c.runtime, "the recovery", func(d *disk.Sim) error { return d.LoseSector(path, int64(at)) })
				if !salvaged || !whole[2] {
					t.Errorf("salvaged is %v, and whole are %v", salvaged, whole)
				}
			})
		}
	}
}

// The table has rotted in one block of keys that no start would read. Every compaction of it would stop the host, at each start.
func TestADamagedTableThatHasNoDuplicateCostsOnlyTheGroupsInItsBlock(t *testing.T) {
	const groups = 8
	c := newChronicle(t, 1, pebble.Driver())
	for g := range backend.GroupID(groups) {
		c.step(g + 1)
		c.write(c.extend(g+1, 3000, 40))
	}
	c.must(c.authority.Backend.(backend.Flusher).Flush())
	table := c.newestFile(filepath.Join(c.current().Authority.Dir("/data"), "db/*.sst"))
	c.stopCleanly()
	c.must(c.disk.Remove(filepath.Join(filepath.Dir(table), "CURRENT."+strings.TrimSuffix(filepath.Base(table), ".sst")+".dbtmp")))
	c.must(garbleSector(c.disk, table, 1024))
	c.open()
	c.wantStanding(backend.Stale)
	for g := range backend.GroupID(groups) {
		got, err := c.authority.Replica(g + 1)
		if c.must(err); (got.Last == c.replica(g+1).Last) != (g > 0) {
			t.Errorf("group %d has %d of %d entries; only the first should have lost any", g+1, got.Last, c.replica(g+1).Last)
		}
	}
}
