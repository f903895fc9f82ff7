package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

// newCopyingChronicle is newChronicle for a store of format 2, whose disk counts as current after a reboot.
func newCopyingChronicle(t *testing.T, seed uint64, driver backend.Driver) *chronicle {
	c := &chronicle{newRig(t, seed).upgraded(), map[string]bool{}}
	c.options.Drivers, c.options.CopiedBytes, c.options.TrustDisk = []backend.Driver{driver}, 0, true
	c.open()
	return c
}

// writeLong gives each of two groups a batch of its own, with an entry of several sectors, and returns the entries' data.
func (c *chronicle) writeLong(size int) (data [][]byte) {
	for _, g := range []backend.GroupID{1, 2} {
		u := c.extend(g, 1, size)
		c.write(u)
		data = append(data, u.Entries[0].Data)
		for _, name := range logsOf(c.t, c.model, c.replica(g)) {
			c.had[name] = true
		}
	}
	return data
}

// spoil zeroes 300 bytes of the primary backend's files, from an offset within some data, wherever that data begins.
func (r *rig) spoil(data []byte, offset int) {
	r.t.Helper()
	fsys, found := r.options.FS, false
	if fsys == nil {
		fsys = disk.OS()
	}
	for path, content := range files(r.t, fsys, r.current().Authority.Dir(r.options.Dir)) {
		for b, from := []byte(content), 0; ; {
			at := bytes.Index(b[from:], data[:16])
			if at < 0 {
				break
			}
			from, found = from+at+1, true
			clear(b[from+offset : min(from+offset+300, len(b))])
			r.must(disk.ReplaceFile(fsys, path, b))
		}
	}
	if !found {
		r.t.Fatal("no file has the data")
	}
}

// wantMended demands that an export and a start both have every write, and that the store is sound from then on.
func (r *rig) wantMended() {
	r.t.Helper()
	var backup bytes.Buffer
	if err := Export(r.options, &backup); err != nil || !bytes.Equal(r.canonical(backup.Bytes()), export(r.t, r.model)) {
		r.t.Errorf("the export lacks a write: %v", err)
	}
	r.wantMendedByAStart()
}

func (r *rig) wantMendedByAStart() {
	r.t.Helper()
	for range 2 { // the first start empties the copies
		r.open()
		r.wantStanding(backend.Proven)
		r.check()
		r.stopCleanly()
	}
}

// The process is killed, so each backend knows that the batch was synced. Some of these logs go on in a new segment.
func TestDamageWithinTheLastTwoBatchesIsPutBackFromTheirCopies(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(flat.SegmentBytes(2 << 10)), pebble.Driver()} {
		for _, size := range []int{1000, 40_000} { // Pebble looks for later syncs only in later blocks of its log.
			for n := range 8 {
				batch, checkpointed := n%2, n >= 6
				t.Run(fmt.Sprint(driver.Name, "/", size, "/", n), func(t *testing.T) {
					c := newCopyingChronicle(t, uint64(n), driver)
					for step := range 10 + 3*n {
						c.step(backend.GroupID(1 + step%3))
						c.Work()
					}
					checkpoint := func() {
						for done := !checkpointed; !done; {
							_, finished, err := c.authority.Backend.(backend.Renewer).Renew()
							c.must(err)
							done = finished
						}
					}
					checkpoint() // So no earlier entry shares a block of Pebble with the last ones.
					data := c.writeLong(size)
					checkpoint() // A start then no longer replays those batches.
					c.crash(false)
					c.spoil(data[batch], 100)
					c.wantMended()
				})
			}
		}
	}
}

func TestABadSectorWithinTheLastTwoBatchesIsPutBackFromTheirCopies(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		for batch := range 2 {
			t.Run(fmt.Sprint(driver.Name, "/", batch), func(t *testing.T) {
				c := newCopyingChronicle(t, 1, driver)
				for step := range 12 {
					c.step(backend.GroupID(1 + step%3))
				}
				data := c.writeLong(20_000)
				c.crash(false)
				broken := 0
				for path, content := range files(t, c.disk, c.current().Authority.Dir(c.options.Dir)) {
					if at := strings.Index(content, string(data[batch][:16])); at >= 0 {
						c.must(c.disk.BreakSector(path, int64(at+8192)))
						broken++
					}
				}
				if broken == 0 {
					t.Fatal("no file has the data")
				}
				c.wantMendedByAStart()
			})
		}
	}
}

func TestTheFirstBatchAfterAStartIsPutBackFromItsCopy(t *testing.T) {
	r := newRig(t, 1).upgraded()
	r.open()
	r.write(r.create(1, 5, 10))
	r.stopCleanly()
	r.open()
	u := r.extend(1, 1, 600)
	r.write(u)
	r.crash(false)
	r.spoil(u.Entries[0].Data, 100)
	r.wantMended()
}

func TestAStartThatFailsAsItPutsABatchBackLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCopyingChronicle(t, 1, flat.Driver(flat.SegmentBytes(512)))
	c.step(1)
	c.step(2)
	data := c.writeLong(1500)
	c.crash(false)
	c.spoil(data[0], 100)
	c.failEachStep(func() error {
		s, err := Open(c.options)
		if err == nil {
			c.Store = s
		}
		return err
	}, func(error) {
		c.disk.PowerLoss()
		c.wantMendedByAStart()
	})
}

func TestBoltsLastTwoBatchesArePutBackFromTheirCopies(t *testing.T) {
	for name, harm := range map[string]func(c *chronicle, data [][]byte){
		"the last entry":       func(c *chronicle, data [][]byte) { c.spoil(data[1], 100); c.wantMended() },
		"the entry before":     func(c *chronicle, data [][]byte) { c.spoil(data[0], 100); c.wantMended() },
		"the last entry's sum": func(c *chronicle, data [][]byte) { c.spoil(data[1], 2900); c.wantMendedByAStart() },
		"the last entry's page": func(c *chronicle, data [][]byte) {
			path := filepath.Join(c.current().Authority.Dir(c.options.Dir), "log.db")
			b, err := os.ReadFile(path)
			c.must(err)
			clear(b[bytes.Index(b, data[1])&^4095:][:512])
			c.must(os.WriteFile(path, b, 0o600))
			c.wantExported(1, 2)
			c.wantMendedByAStart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := &chronicle{newRig(t, 1, "bolt").upgraded(), map[string]bool{}}
			c.options.Dir, c.options.FS, c.options.CopiedBytes = t.TempDir(), nil, 0
			c.open()
			for step := range 60 {
				c.step(backend.GroupID(1 + step%3))
			}
			data := c.writeLong(3000)
			c.stopCleanly()
			harm(c, data)
		})
	}
}

// The last commit shares the page of the batch before it, which also holds older entries.
func TestBoltGoesBackTwoCommitsToPutBackTheBatchBeforeTheLast(t *testing.T) {
	c := &chronicle{newRig(t, 1, "bolt").upgraded(), map[string]bool{}}
	c.options.Dir, c.options.FS, c.options.CopiedBytes = t.TempDir(), nil, 0
	c.open()
	for step := range 60 {
		c.step(backend.GroupID(1 + step%3))
	}
	for range 8 { // So the two logs do not end on one page.
		c.writeLong(3000)
	}
	data := c.writeLong(3000)
	c.stopCleanly()
	path := filepath.Join(c.current().Authority.Dir(c.options.Dir), "log.db")
	b, err := os.ReadFile(path)
	c.must(err)
	page := bytes.Index(b, data[0]) / 4096
	for binary.NativeEndian.Uint64(b[page*4096:]) != uint64(page) {
		page--
	}
	clear(b[page*4096:][:512])
	c.must(os.WriteFile(path, b, 0o600))
	c.wantExported(1, 2)
	c.wantMendedByAStart()
}

// wantExported demands that the export of a damaged store has the whole log of some groups.
func (c *chronicle) wantExported(groups ...backend.GroupID) {
	c.t.Helper()
	var backup bytes.Buffer
	exported := backendtest.NewMemory()
	if err := Export(c.options, &backup); !errors.Is(err, ErrPartialBackup) {
		c.must(err)
	}
	c.must(backend.Import(bytes.NewReader(c.canonical(backup.Bytes())), exported))
	for _, g := range groups {
		if !c.judge("the export", exported)[g] {
			c.t.Errorf("the export lacks a write of group %d", g)
		}
	}
}

func TestASalvageTakesTheLastBatchesFromTheirCopies(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		c := newCopyingChronicle(t, 1, driver)
		for step := range 12 {
			c.step(backend.GroupID(1 + step%3))
		}
		earlier := c.extend(3, 1, 1000)
		c.write(earlier)
		data := c.writeLong(1000)
		c.crash(false)
		for _, lost := range append(data, earlier.Entries[0].Data) {
			c.spoil(lost, 100)
		}
		c.wantExported(1, 2)
		c.open()
		if whole := c.judge(driver.Name, c.authority); !whole[1] || !whole[2] || whole[3] {
			t.Errorf("%s: the salvage has kept these groups whole: %v", driver.Name, whole)
		}
		c.wantStanding(backend.Stale)
	}
}

// The copies of an earlier moment stand in for those that a power loss leaves while the next batch is being written.
func TestCopiesGiveASalvagedGroupNoLogThatItNeverHad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		c := newCopyingChronicle(t, seed, flat.Driver())
		for range 30 {
			c.step(backend.GroupID(1 + c.rng.IntN(2)))
		}
		before := files(t, c.disk, "/data")
		c.step(1)
		c.crash(false)
		for path, content := range before {
			if strings.Contains(path, "COPY") && seed%2 == 0 {
				c.must(disk.ReplaceFile(c.disk, path, []byte(content)))
			}
		}
		sound, runtime, log := c.copyOf(), c.runtime, c.fileOf(c.current().Authority, ".log")
		for at := int64(0); at < int64(len(strings.TrimRight(files(t, sound, "/data")[log], "\x00"))); at += 512 {
			c.startAfter(sound, runtime, fmt.Sprint("seed ", seed, ", byte ", at), func(d *disk.Sim) error { return garbleSector(d, log, at) })
		}
	}
}

// The newer copy is lost too, so the log is the only evidence of the last batch.
func TestALogIsNotCutBackToCopiesThatMayLackABatch(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		c := newCopyingChronicle(t, 1, driver)
		c.step(1)
		c.step(2)
		data := c.writeLong(1000)
		newer := copyPathsOf(c.current().Authority, "/data")[c.sequence%2]
		c.crash(false)
		c.must(ForgetMark(c.options))
		c.must(c.disk.FlipBit(newer, 20))
		c.spoil(data[0], 100)
		c.open()
		if c.wantStanding(backend.Stale); len(c.judge(driver.Name, c.authority)) != 2 {
			t.Errorf("%s: the salvage has lost a write", driver.Name)
		}
	}
}

// Only the folder of the flat files is put back, and the machine reboots.
func TestAWayBackThatHasLostItsLastBatchesIsNotTakenUpAsComplete(t *testing.T) {
	for name, format := range map[string]func(*rig) *rig{"format 1": func(r *rig) *rig { return r }, "format 2": (*rig).upgraded, "format 2 with the flag": (*rig).withFlag} {
		for release, tool := range map[string]func(*rig) Options{"old": (*rig).oldRelease, "new": (*rig).tool} {
			for lost := 1; lost <= 3; lost++ {
				t.Run(fmt.Sprint(name, "/", release, "/", lost), func(t *testing.T) {
					r := format(newRig(t, 1)).beginDualWriting()
					r.write(r.create(1, 5, 10))
					r.idle()
					r.write(r.extend(1, 1, 10))
					old := r.copyOf()
					for range lost {
						r.write(r.extend(1, 1, 10))
					}
					r.reboot()
					r.putVolumeBack(old, r.current().Mirror.Dir("/data"))
					o := tool(r)
					if o.AllowStale = false; Rollback(o, "flat") != nil {
						if release == "new" {
							t.Error("the release that can read the authority has not caught the mirror up")
						}
						return
					}
					o = r.oldRelease()
					o.TrustDisk = true
					r.openAs(o)
					r.check()
				})
			}
		}
	}
}
