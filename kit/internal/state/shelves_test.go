package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

func runFilesIn(t *testing.T, sim *disk.Sim, dir string) []disk.Info {
	return slices.DeleteFunc(filesIn(t, sim, dir), func(f disk.Info) bool { return filepath.Ext(f.Name) != ".run" })
}

func TestRecordsAreSortedByTheirWholeKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var rows table
	for range 5000 {
		key := bytes.Repeat([]byte{0}, []int{1, 7, 55}[random.IntN(3)])
		for range random.IntN(14) {
			key = append(key, byte(random.IntN(2)*0xff))
		}
		rows.put(key, nil, dirty)
	}
	records := rows.flagged(nil, rows.dirty, dirty)
	sortRecords(records)
	for i := 1; i < len(records); i++ {
		if bytes.Compare(records[i-1].key(), records[i].key()) >= 0 {
			t.Fatalf("%x comes before %x", records[i-1].key(), records[i].key())
		}
	}
}

// Write-backs of all sizes make loose rows and runs, and deletions in both. Views from earlier outlive the runs that they read.
func TestShelvesKeepEveryRowThroughMergesAndFreeWhatIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, sim := rand.New(rand.NewPCG(1, 2)), disk.NewSim(1)
		db, m, _ := openSmall(t, sim, 1<<10)
		defer db.Close()
		const keys = 400
		keyOf := func(n int) []byte { return valueSpace.named("owner", "table", fmt.Sprintf("%03d", n)) }
		var want, wantEarlier [keys][]byte
		check := func(from reader, want [keys][]byte) {
			t.Helper()
			var scanned []string
			ok(t, from.scan(valueSpace.key(), after(valueSpace.key()), func(key, value []byte) bool {
				scanned = append(scanned, string(key)+string(value))
				return true
			}))
			for n, value := range want {
				got, err := from.get(keyOf(n))
				if err != nil || !bytes.Equal(got, value) || (got == nil) != (value == nil) || value != nil && scanned[0] != string(keyOf(n))+string(value) {
					t.Fatalf("row %d is %q, %v, or is not scanned, and should be %q", n, got, err, value)
				} else if value != nil {
					scanned = scanned[1:]
				}
			}
			if len(scanned) > 0 {
				t.Fatalf("the scan also has %q", scanned)
			}
		}
		change := func(rows []int, value func() []byte) {
			m.mu.Lock()
			defer m.mu.Unlock()
			for _, n := range rows {
				want[n] = value()
				ok(t, m.set(keyOf(n), want[n]))
			}
			ok(t, m.writeBackNow())
		}
		earlier, mostRuns := m.stored.snapshot(), 0
		for round := range 40 {
			change(random.Perm(keys)[:[]int{3, 30, 100}[random.IntN(3)]], func() []byte { return [][]byte{nil, {}, {0}, fmt.Append(nil, round)}[random.IntN(4)] })
			if check(m.stored, want); round%10 == 9 {
				synctest.Wait()
				check(earlier, wantEarlier)
				earlier.close()
				earlier, wantEarlier, mostRuns = m.stored.snapshot(), want, max(mostRuns, len(runsOn(m.series.shelving.shelves)))
			}
		}
		earlier.close()
		change(random.Perm(keys), func() []byte { return nil })
		synctest.Wait()
		if check(m.stored, want); mostRuns < 2 || mostRuns > 8 || len(runFilesIn(t, sim, "/state/pebble")) > 0 {
			t.Fatalf("the shelf has had %d runs, and without rows it has %v", mostRuns, runFilesIn(t, sim, "/state/pebble"))
		}
	})
}

// applyAndSync applies the history in steps that each make runs, and calls synced after each.
func applyAndSync(m *Machine, to uint64, synced func(uint64)) error {
	for n := uint64(0); n < to; n += 100 {
		err := applyUpTo(m, n, n+100)
		if err == nil {
			_, err = m.Sync(afloat.Point{Stamp: m.stamp})
		}
		if err != nil {
			return err
		}
		synced(n + 100)
	}
	return nil
}

func TestAPowerLossAtAnyStepOfARunsLifeLosesNothingSyncedAndLeavesNoStrayFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		db, m, _ := openSmall(t, sim, 1<<20)
		var mu sync.Mutex
		var synced atomic.Uint64
		images, deleted := map[*disk.Sim]uint64{}, 0
		sim.SetFault(func(op disk.Op) error {
			if op.Kind.Changes() {
				mu.Lock()
				defer mu.Unlock()
				least := synced.Load()
				if images[sim.Clone()] = least; op.Kind == disk.OpRemove && filepath.Ext(op.Path) == ".run" {
					deleted++
				}
			}
			return nil
		})
		ok(t, applyAndSync(m, 500, synced.Store))
		synctest.Wait()
		if ok(t, db.Close()); deleted == 0 {
			t.Fatal("no run was merged")
		}
		for image, least := range images {
			image.Reseed(rand.Uint64())
			image.PowerLossKeeping(50)
			db, m, at := openSmall(t, image, 1<<20)
			ok(t, db.scrubGroup(t.Context(), 1))
			if files := runFilesIn(t, image, "/state/pebble"); at < least || len(filesIn(t, image, "/state")) != 1 || len(files) != len(runsOn(m.series.shelving.shelves)) {
				t.Fatalf("of %d synced commands %d are left, in %v and %v", least, at, filesIn(t, image, "/state"), files)
			}
			ok(t, db.Close())
		}
	})
}

func TestARunThatIsWrongOrMissingHasTheDatabaseSetAside(t *testing.T) {
	sound := disk.NewSim(1)
	db, m, _ := openSmall(t, sound, 1<<20)
	ok(t, errors.Join(applyAndSync(m, 100, func(uint64) {}), db.Close()))
	files := runFilesIn(t, sound, "/state/pebble")
	for name, harm := range map[string]func(*disk.Sim, string) error{
		"missing":    (*disk.Sim).Remove,
		"bad sector": func(sim *disk.Sim, path string) error { return sim.BreakSector(path, 0) },
		"wrong bit":  func(sim *disk.Sim, path string) error { return sim.FlipBit(path, 100) },
	} {
		sim := sound.Clone()
		ok(t, harm(sim, "/state/pebble/"+files[0].Name))
		if db, _, at := openSmall(t, sim, 1<<20); at == 0 {
			ok(t, db.Close())
		} else if err := db.scrubGroup(t.Context(), 1); err == nil || !errors.Is(db.Close(), errDamaged) {
			t.Fatalf("%s: the scrub gives %v, and the database %v", name, err, db.Err())
		}
		db, _, at := openSmall(t, sim, 1<<20)
		if ok(t, db.Close()); at != 0 || !hasName(filesIn(t, sim, "/state/set-aside-pebble-1"), files[1].Name) {
			t.Fatalf("%s: the next start has %d commands, or the other run was not kept", name, at)
		}
	}
}

func TestARunThatCannotBeWrittenStopsTheDatabaseAndLosesNothingSynced(t *testing.T) {
	for spared, failed := int64(0), true; failed; spared += 2 {
		sim := disk.NewSim(1)
		db, m, _ := openSmall(t, sim, 1<<20)
		var seen atomic.Int64
		sim.SetFault(func(op disk.Op) error {
			if op.Kind.Changes() && filepath.Ext(op.Path) == ".run" && seen.Add(1) > spared {
				return syscall.ENOSPC
			}
			return nil
		})
		var synced uint64
		err := errors.Join(applyAndSync(m, 400, func(n uint64) { synced = n }), db.Close())
		if failed = err != nil; failed && !errors.Is(err, syscall.ENOSPC) || spared == 0 && !failed {
			t.Fatalf("a full disk after %d calls gives %v", spared, err)
		}
		sim.SetFault(nil)
		db, _, at := openSmall(t, sim, 1<<20)
		if ok(t, errors.Join(db.scrubGroup(t.Context(), 1), db.Close())); at < synced {
			t.Fatalf("a full disk after %d calls leaves %d of %d synced commands", spared, at, synced)
		}
	}
}

func TestViewsAndScansWaitForNoWriteBackAndMissNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		db, m, _ := openSmall(t, disk.NewSim(1), 1<<20)
		defer db.Close()
		want := map[string]string{}
		check := func(from reader, in space) {
			t.Helper()
			got, want := map[string]string{}, maps.Clone(want)
			maps.DeleteFunc(want, func(key, _ string) bool { return space(key[0]) != in })
			ok(t, from.scan(in.key(), after(in.key()), func(key, value []byte) bool {
				got[string(key)] = string(value)
				return true
			}))
			if !maps.Equal(got, want) {
				t.Fatalf("the rows are %q, and should be %q", got, want)
			}
		}
		// work changes rows of a space that is cached and of one that is not, and now and then reads them.
		work := func(step int) {
			m.mu.Lock()
			defer m.mu.Unlock()
			for range random.IntN(4) {
				for range random.IntN(20) {
					key, value := append([]space{valueSpace, eventSpace}[random.IntN(2)].key(), byte(random.IntN(12))), fmt.Append(nil, step)
					if want[string(key)] = string(value); random.IntN(2) == 0 {
						value = nil
						delete(want, string(key))
					}
					ok(t, m.set(key, value))
				}
				if in := []space{valueSpace, eventSpace}[random.IntN(2)]; random.IntN(2) == 0 {
					check(m, in)
				} else if random.IntN(2) == 0 {
					v := m.viewLocked(in == eventSpace)
					check(v, in)
					v.close()
				}
			}
		}
		for step := range 300 {
			work(3 * step)
			for range cap(db.writers) {
				db.writers <- struct{}{}
			}
			m.mu.Lock()
			ok(t, m.beginWriteBack(false))
			m.mu.Unlock()
			work(3*step + 1)
			if synctest.Wait(); m.writing == nil {
				t.Fatal("the write-back has not waited for its turn")
			}
			for range cap(db.writers) {
				<-db.writers
			}
			work(3*step + 2)
			synctest.Wait()
		}
	})
}
