package pebble

import (
	"bytes"
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func newDuplicated(t *testing.T) *tabled { return newTabledOn(t, 1<<30) }

var tableHarms = map[string]func(*disk.Sim, string) error{
	"lost":    (*disk.Sim).Remove,
	"emptied": func(sim *disk.Sim, path string) error { return disk.ReplaceFile(sim, path, nil) },
	"overwritten": func(sim *disk.Sim, path string) error {
		return disk.ReplaceFile(sim, path, bytes.Repeat([]byte{7}, 100<<10))
	},
	"one bit": func(sim *disk.Sim, path string) error { return sim.FlipBit(path, 100) },
}

// mend opens the instance as a store does after a refusal, and checks all that it holds.
func (x *tabled) mend(readOnly bool) error {
	b, err := small.Open(backend.Options{Dir: simDir, Instance: 1, FS: x.sim, Mend: true, ReadOnly: readOnly})
	if err != nil {
		return err
	}
	defer b.Close()
	var got bytes.Buffer
	if err = backend.Export(&got, b); err == nil && !bytes.Equal(got.Bytes(), x.want) {
		x.tb.Fatal("it holds something else")
	}
	return err
}

func TestALostTableOfEntriesDoesNotCostTheInstance(t *testing.T) {
	x := newDuplicated(t)
	check(t, x.sim.Remove(x.entries))
	x.renew()
	x.wantWhole()
}

func TestATableThatIsHarmedWhileTheInstanceIsClosedIsMadeAgain(t *testing.T) {
	for what, harm := range tableHarms {
		t.Run(what, func(t *testing.T) {
			x := newDuplicated(t)
			check(t, x.Close(), harm(x.sim, x.states), harm(x.sim, x.entries))
			staysDamaged(t, x.sim) // as a mirror must
			x.sim.SetFault(func(op disk.Op) error {
				if op.Kind.Changes() {
					t.Errorf("an instance that only reads has done %+v", op)
				}
				return nil
			})
			check(t, x.mend(true))
			x.sim.SetFault(nil)
			check(t, x.mend(false))
			x.wantWhole()
		})
	}
}

func TestAStartThatFailsWhileItMakesATableAgainCanBeRepeated(t *testing.T) {
	x := newDuplicated(t)
	check(t, x.Close(), x.sim.Remove(x.states), x.sim.FlipBit(x.entries, 100))
	harmed := x.sim
	for steps, err := int64(0), error(syscall.EIO); err != nil; steps++ {
		x.sim = harmed.Clone()
		left := make(chan struct{}, steps)
		x.sim.SetFault(func(op disk.Op) error {
			if !op.Kind.Changes() {
				return nil
			}
			select {
			case left <- struct{}{}:
				return nil
			default:
				return syscall.EIO
			}
		})
		err = x.mend(false)
		x.sim.SetFault(nil)
		x.sim.Kill()
		check(t, x.mend(false))
	}
}

func TestADuplicateThatIsDamagedOrAnotherTablesIsNotBelieved(t *testing.T) {
	for what, harm := range map[string]func(*tabled) error{
		"damaged":   func(x *tabled) error { return x.sim.FlipBit(duplicateOf(x.entries), 100) },
		"another's": func(x *tabled) error { return x.sim.Rename(duplicateOf(x.states), duplicateOf(x.entries)) },
	} {
		t.Run(what, func(t *testing.T) {
			x := newDuplicated(t)
			check(t, x.Close(), harm(x), x.sim.Remove(x.entries))
			if err := x.mend(false); !errors.Is(err, backend.ErrDamaged) {
				t.Fatalf("got %v", err)
			}
			if x.Backend.(*instance).files.readDuplicate(x.sim, x.entries) != nil {
				t.Fatal("it passes for the table's duplicate")
			}
		})
	}
}

func TestTheScrubMakesADuplicateThatIsDamagedOrMissing(t *testing.T) {
	x := newDuplicated(t)
	check(t, x.sim.FlipBit(duplicateOf(x.entries), 100), x.sim.Remove(duplicateOf(x.states)))
	x.renew()
	check(t, x.Close(), x.sim.Remove(x.entries), x.sim.Remove(x.states), x.mend(false))
}

// A later table may get the same number.
func TestNoDuplicateOutlastsItsTable(t *testing.T) {
	t.Run("at a start", func(t *testing.T) {
		x, orphan := newDuplicated(t), duplicateOf(filepath.Join(simDir, "db", "000999.sst"))
		check(t, disk.ReplaceFile(x.sim, orphan, []byte("left by a crash")))
		if x.wantWhole(); len(find(x.sim, "000999")) > 0 {
			t.Fatal("it is still there")
		}
	})
	t.Run("when the scrub makes it during a compaction", func(t *testing.T) {
		x := newDuplicated(t)
		b := x.Backend.(*instance)
		b.scheduler.Start()
		check(t, x.sim.Remove(duplicateOf(x.entries)))
		var met atomic.Bool
		x.sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpCreate && op.Path == duplicateOf(x.entries) && !met.Swap(true) {
				check(t, b.db.DeleteRange(entryKey(0, 100), endOfEntries(0), pebble.NoSync), b.compactEntries(t.Context(), sweepTables))
				x.await("the table's removal", func() bool { return len(find(x.sim, filepath.Base(x.entries))) == 0 })
			}
			return nil
		})
		if x.renew(); !met.Load() || len(find(x.sim, filepath.Base(duplicateOf(x.entries)))) > 0 {
			t.Fatal("it is still there, or was never made")
		}
	})
	t.Run("under another program", func(t *testing.T) {
		l, _, _ := closedFolder(t)
		dir := filepath.Join(l.options.Dir, "db")
		count := func() int { return len(must(filepath.Glob(duplicateOf(filepath.Join(dir, "*.sst"))))) }
		before := count()
		if check(t, must(pebble.Open(dir, &pebble.Options{})).Close()); before == 0 || count() > 0 {
			t.Fatalf("%d of %d are left", count(), before)
		}
	})
}

// That table has the same name each time, and the first one's removal is cut short. A compaction fails just as the second is synced.
func TestAnEarlierTableOfStatesDoesNotTakeThePlaceOfTheOneThatIsStaged(t *testing.T) {
	x := newDuplicated(t)
	b, staged := x.Backend.(*instance), filepath.Join(simDir, "db", stagedStates)
	x.sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRemove && op.Path == duplicateOf(staged) {
			return syscall.EIO
		}
		return nil
	})
	check(t, b.write(b.replaceStates))
	voted := must(b.Replica(1)).State
	voted.Term, voted.Vote = voted.Term+1, 2
	var want bytes.Buffer
	check(t, b.Apply(backend.Batch{Sequence: b.Sequence() + 1, Updates: []backend.Update{{Group: 1, State: &voted}}}), b.Sync(), backend.Export(&want, b))
	x.want = want.Bytes()
	var mended atomic.Bool
	x.sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && op.Path == staged && !mended.Swap(true) {
			b.mendTables()
		}
		return nil
	})
	check(t, b.write(b.replaceStates))
	x.wantWhole()
}

func (x *tabled) await(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			x.tb.Fatalf("%s never came", what)
		}
	}
}

// One table is damaged meanwhile, so its duplicate is the only sound copy.
func TestADiskThatRunsShortGetsTheRoomOfTheDuplicatesBack(t *testing.T) {
	x := newDuplicated(t)
	check(t, x.Close())
	var scarce atomic.Bool
	x.Backend = must(small.Open(backend.Options{Dir: simDir, Instance: 1, FS: x.sim, Scarce: scarce.Load}))
	check(t, x.sim.FlipBit(x.entries, 100))
	scarce.Store(true)
	x.await("their removal", func() bool {
		_, _ = x.Reclaim()
		return len(find(x.sim, duplicateSuffix)) == 0
	})
	scarce.Store(false)
	if x.renew(); len(find(x.sim, duplicateSuffix)) == 0 {
		t.Fatal("they are not made again")
	}
	x.wantWhole()
}

// The table is mended in the page cache alone, where it then reads as sound.
func TestADuplicateStaysOnAShortDiskIfItsTableCouldNotBeSynced(t *testing.T) {
	for seed := range uint64(8) {
		x := newDuplicated(t)
		duplicate := must(x.sim.Edit(duplicateOf(x.entries)))
		check(t, duplicate.Sync(), duplicate.Close(), x.sim.SyncDir(filepath.Dir(x.entries)), x.sim.FlipBit(x.entries, 100))
		x.sim.Reseed(seed)
		var failed atomic.Bool
		x.sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSync && op.Path == x.entries && !failed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		x.Backend.(*instance).dropDuplicates(t.Context())
		x.sim.SetFault(nil)
		if check(t, x.Close()); !failed.Load() {
			t.Fatal("no sync has failed")
		}
		x.sim.PowerLoss()
		check(t, x.mend(true))
	}
}

// The table is mended in the page cache alone. A duplicate that then cannot be read must not pass for one that agrees with it.
func TestADuplicateStaysOnAShortDiskIfItCouldNotBeComparedWithItsMendedTable(t *testing.T) {
	for seed := range uint64(8) {
		x := newDuplicated(t)
		duplicate := must(x.sim.Edit(duplicateOf(x.entries)))
		check(t, duplicate.Sync(), duplicate.Close(), x.sim.SyncDir(filepath.Dir(x.entries)), x.sim.FlipBit(x.entries, 100))
		x.sim.Reseed(seed)
		var syncs atomic.Int32
		x.sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSync && op.Path == x.entries && syncs.Add(1) == 1 ||
				op.Kind == disk.OpRead && op.Path == duplicateOf(x.entries) && syncs.Load() > 1 {
				return syscall.EIO
			}
			return nil
		})
		x.Backend.(*instance).dropDuplicates(t.Context())
		x.sim.SetFault(nil)
		check(t, x.Close())
		x.sim.PowerLoss()
		check(t, x.mend(true))
	}
}
