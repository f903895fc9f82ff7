package state

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/route"
)

var oneGroup, discard = route.Map{Founded: 1}, slog.New(slog.DiscardHandler)

// tally counts the commands of each key, and stores the last one's payload behind the count.
type tally struct{}

func countIn(b []byte) uint64 { n, _ := binary.Uvarint(b); return n }

func (tally) HasMessages() bool { return false }

func (tally) Command(tx *Tx, _ string, padding []byte) ([]byte, bool, error) {
	tx.Put("n", "", append(binary.AppendUvarint(nil, countIn(tx.Get("n", ""))+1), padding...))
	return nil, false, nil
}
func (tally) Message(*Tx, string, []byte) error                 { return nil }
func (tally) Migration(*Tx, string) error                       { return nil }
func (tally) Timer(*Tx, string, string) error                   { return nil }
func (tally) Query(v *View, _ string, _ []byte) ([]byte, error) { return v.Get("n", ""), nil }

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openOn(t *testing.T, files disk.FS) *DB {
	t.Helper()
	db, err := OpenDB(files, "/state", 1<<20, discard)
	ok(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func tallyOn(t *testing.T, db *DB) *Machine {
	t.Helper()
	m, _, err := db.Open(1, tally{}, func(afloat.GroupID, Work) {})
	ok(t, err)
	return m
}

// countOnce applies command number n, whose key is n too, and writes it back.
func countOnce(m *Machine, n uint64, padding []byte) error {
	c := &afloat.Command{Data: (&Call{Key: fmt.Sprint(n), ID: "id", Payload: padding}).Command(oneGroup)}
	binary.BigEndian.PutUint64(c.Stamp[:], n)
	if err := m.Apply([]*afloat.Command{c}); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.writeBackNow()
}

// countOf takes a handler's panic for an error, as a host does.
func countOf(m *Machine, n uint64) (_ uint64, err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	value, err := Outcome(m.Query(context.Background(), (&Call{Key: fmt.Sprint(n)}).Query(oneGroup)))
	return countIn(value), err
}

func noise(n uint64, bytes int) []byte {
	b := make([]byte, bytes)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

// used returns a disk with four commands. Each of the first three is in a table, and the last is in a log.
func used(t *testing.T, compacted bool) *disk.Sim {
	sim := disk.NewSim(1)
	db := openOn(t, sim)
	m := tallyOn(t, db)
	for n := uint64(1); n <= 3; n++ {
		ok(t, errors.Join(countOnce(m, n, nil), db.engine.Flush()))
	}
	if compacted {
		ok(t, db.engine.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	}
	db.engine.TestOnlyWaitForCleaning()
	ok(t, errors.Join(countOnce(m, 4, nil), db.Close()))
	return sim
}

func filesIn(t *testing.T, sim *disk.Sim, dir string) []disk.Info {
	list, err := sim.List(dir)
	if !errors.Is(err, fs.ErrNotExist) {
		ok(t, err)
	}
	return list
}

// rowsBehindTheStamp starts on a disk, and returns how many commands it has. It fails the test if a row is wrong for the stamp.
func rowsBehindTheStamp(t *testing.T, sim *disk.Sim, harm string) (commands uint64, failure error) {
	db, err := OpenDB(sim, "/state", 1<<20, discard)
	if err != nil {
		t.Fatalf("%s: %v", harm, err)
	}
	defer db.Close()
	m, stamp, err := db.Open(1, tally{}, func(afloat.GroupID, Work) {})
	commands = binary.BigEndian.Uint64(stamp[:])
	for n := uint64(1); n <= commands && err == nil; n++ {
		var count uint64
		if count, err = countOf(m, n); err == nil && count != 1 {
			t.Fatalf("%s: the stamp is that of command %d, and command %d has run %d times", harm, commands, n, count)
		}
	}
	return commands, err
}

func TestDamageToAnyFileIsHarmlessOrHasTheDatabaseSetAsideWhole(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		sound, setAside := used(t, compacted), 0
		all := filesIn(t, sound, "/state/pebble")
		judge := func(harm string, do func(*disk.Sim) error) {
			sim := sound.Clone()
			ok(t, do(sim))
			before := filesIn(t, sim, "/state/pebble")
			if _, err := rowsBehindTheStamp(t, sim, harm); err != nil {
				if _, err := rowsBehindTheStamp(t, sim, harm); err != nil {
					t.Fatalf("%s: the second start fails too: %v", harm, err)
				}
			}
			aside := filesIn(t, sim, "/state/set-aside-pebble-1")
			for _, f := range before {
				if aside != nil && filepath.Ext(f.Name) == ".sst" && !hasName(aside, f.Name) {
					t.Fatalf("%s: %s is deleted", harm, f.Name)
				}
			}
			setAside += min(len(aside), 1)
		}
		for _, f := range all {
			path := "/state/pebble/" + f.Name
			judge("without "+f.Name, func(sim *disk.Sim) error { return sim.Remove(path) })
			step := int64(1)
			if !strings.HasPrefix(f.Name, "MANIFEST") {
				step = 1 + f.Size/16
			}
			for at := int64(0); at < f.Size; at += step {
				judge(fmt.Sprint("a bit in byte ", at, " of ", f.Name), func(sim *disk.Sim) error { return sim.FlipBit(path, at) })
			}
			if f.Size > 0 {
				judge("a bad sector in "+f.Name, func(sim *disk.Sim) error { return sim.BreakSector(path, 0) })
			}
		}
		if commands, err := rowsBehindTheStamp(t, sound, "none"); commands != 4 || err != nil || setAside < 100 {
			t.Fatalf("the sound disk has %d commands (%v), and %d harmed ones were set aside", commands, err, setAside)
		}
	}
}

func TestATableThatFailsWhileTheHostRunsStopsItOnce(t *testing.T) {
	for name, harm := range map[string]func(*disk.Sim, string) error{
		"bad sector": func(sim *disk.Sim, path string) error { return sim.BreakSector(path, 100<<10) },
		"wrong bit":  func(sim *disk.Sim, path string) error { return sim.FlipBit(path, 100<<10) },
	} {
		sim := disk.NewSim(1)
		db := openOn(t, sim)
		m := tallyOn(t, db)
		for n := uint64(1); n <= 40; n++ {
			ok(t, countOnce(m, n, noise(n, 4<<10)))
		}
		ok(t, errors.Join(db.engine.Flush(), db.Close()))
		db = openOn(t, sim)
		for _, f := range filesIn(t, sim, "/state/pebble") {
			if filepath.Ext(f.Name) == ".sst" && f.Size > 100<<10 {
				ok(t, harm(sim, "/state/pebble/"+f.Name))
			}
		}
		if err := db.scrubGroup(t.Context(), 1); err == nil || !errors.Is(db.Close(), errDamaged) {
			t.Fatalf("%s: the scrub gives %v, and the database %v", name, err, db.Err())
		}
		if commands, err := rowsBehindTheStamp(t, sim, name); commands != 0 || err != nil {
			t.Fatalf("%s: the next start has %d commands, %v", name, commands, err)
		}
	}
}

// Every host could meet such a refusal at once, and would then set its sound state aside.
func TestARefusalThatIsNoDamageFailsAStartAndSetsNothingAside(t *testing.T) {
	sound := used(t, false)
	for errno, refuses := range map[syscall.Errno]func(disk.OpKind) bool{
		syscall.ENOSPC: func(k disk.OpKind) bool { return k == disk.OpWrite },
		syscall.EROFS:  disk.OpKind.Changes,
		syscall.EMFILE: func(k disk.OpKind) bool { return k == disk.OpOpen },
		syscall.EACCES: func(k disk.OpKind) bool { return k == disk.OpList || k == disk.OpLock },
	} {
		for spared, refusedAny := int64(0), true; refusedAny; spared++ {
			sim := sound.Clone()
			var seen atomic.Int64
			sim.SetFault(func(op disk.Op) error {
				if refuses(op.Kind) && seen.Add(1) > spared {
					return errno
				}
				return nil
			})
			db, err := OpenDB(sim, "/state", 1<<20, discard)
			if refusedAny = err != nil; err == nil {
				db.Close()
			} else if !errors.Is(err, errno) {
				t.Fatalf("%v after %d calls gives %v", errno, spared, err)
			}
			if sim.SetFault(nil); seen.Load() > spared+1000 || spared == 0 && err == nil {
				t.Fatalf("%v: the start has tried %d times, and gives %v", errno, seen.Load(), err)
			}
			if commands, err := rowsBehindTheStamp(t, sim, errno.Error()); commands != 4 || err != nil {
				t.Fatalf("%v after %d calls leaves %d commands, %v", errno, spared, commands, err)
			}
		}
	}
}

func TestASecondProcessIsRefusedAndSetsNothingAside(t *testing.T) {
	sim := used(t, false)
	openOn(t, sim)
	if _, err := OpenDB(sim, "/state", 1<<20, discard); !errors.Is(err, disk.ErrLocked) || len(filesIn(t, sim, "/state")) != 1 {
		t.Fatalf("the second start gives %v, and leaves %v", err, filesIn(t, sim, "/state"))
	}
}

func TestAPowerLossAtAnyStepIsNoDamageAndLosesNothingSynced(t *testing.T) {
	sim := disk.NewSim(1)
	var mu sync.Mutex
	var synced atomic.Uint64
	images := map[*disk.Sim]uint64{}
	sim.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() {
			mu.Lock()
			defer mu.Unlock()
			least := synced.Load()
			images[sim.Clone()] = least
		}
		return nil
	})
	for n := uint64(1); n <= 6; n += 2 {
		db := openOn(t, sim)
		m := tallyOn(t, db)
		ok(t, errors.Join(countOnce(m, n, nil), db.engine.Flush(), countOnce(m, n+1, nil)))
		_, err := m.Sync(afloat.Point{Stamp: m.stamp})
		ok(t, err)
		synced.Store(n + 1)
		ok(t, db.Close())
	}
	for image, least := range images {
		for _, percent := range []int{0, 50} {
			sim := image.Clone()
			sim.Reseed(rand.Uint64())
			sim.PowerLossKeeping(percent)
			if commands, err := rowsBehindTheStamp(t, sim, "a power loss"); commands < least || err != nil || len(filesIn(t, sim, "/state")) != 1 {
				t.Fatalf("of %d synced commands %d are left (%v), in %v", least, commands, err, filesIn(t, sim, "/state"))
			}
		}
	}
}

// Pebble can flush a batch before that is visible, and a snapshot from just then misses earlier batches too. No hook can stop it at that
// instant. So this holds a commit up where it changes logs, and demands that nobody gets a snapshot of its group meanwhile.
func TestNoSnapshotIsTakenWhileItsGroupCommits(t *testing.T) {
	sim := disk.NewSim(1)
	db := openOn(t, sim)
	m := tallyOn(t, db)
	var reading sync.WaitGroup
	var once sync.Once
	var held, committing atomic.Bool
	sim.SetFault(func(op disk.Op) error {
		if filepath.Ext(op.Path) == ".log" && (op.Kind == disk.OpCreate || op.Kind == disk.OpRename) {
			once.Do(func() {
				held.Store(true)
				committing.Store(true)
				defer committing.Store(false)
				for name, read := range map[string]func(){
					"a query":     func() { countOf(m, 1) },
					"the courier": func() { db.Outbox(1, 0, 0, 0, func(Message) bool { return true }) },
					"the scrub":   func() { db.scrubGroup(t.Context(), 1) },
				} {
					reading.Go(func() {
						if read(); committing.Load() {
							t.Errorf("%s has read in the middle of a commit", name)
						}
					})
				}
				time.Sleep(100 * time.Millisecond)
			})
		}
		return nil
	})
	ok(t, countOnce(m, 1, make([]byte, 1<<20)))
	if reading.Wait(); !held.Load() {
		t.Fatal("the commit was not held up")
	}
}

func TestTheScrubFindsRowsThatDoNotAddUpToTheirHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openOn(t, used(t, false))
		m := tallyOn(t, db)
		var found atomic.Int64
		ctx, stop := context.WithCancel(t.Context())
		var scrubbing sync.WaitGroup
		scrubbing.Go(func() { db.Scrub(ctx, time.Hour, func(afloat.GroupID) { found.Add(1) }) })
		defer scrubbing.Wait()
		defer stop()
		if time.Sleep(3 * time.Hour); found.Load() != 0 {
			t.Fatal("sound rows are called wrong")
		}
		ok(t, db.engine.Delete(m.stored.fullKey(valueSpace.named("2", "n", "")), pebble.NoSync))
		time.Sleep(time.Hour)
		_, err := countOf(m, 2)
		if found.Load() != 1 || !errors.Is(err, afloat.ErrStateDamaged) || !errors.Is(countOnce(m, 5, nil), afloat.ErrStateDamaged) {
			t.Fatalf("the scrub has found %d groups wrong, and a query gives %v", found.Load(), err)
		}
		m.Close(false)
		ok(t, errors.Join(db.SetAside(1), countOnce(tallyOn(t, db), 1, nil)))
		if time.Sleep(time.Hour); found.Load() != 1 {
			t.Fatal("the refilled rows are called wrong")
		}
	})
}

func TestCompactionsAndTheScrubWaitForTheBudget(t *testing.T) {
	db := openOn(t, disk.NewSim(1))
	m := tallyOn(t, db)
	var now atomic.Int64
	budget := disk.NewBudget(disk.BudgetOptions{}, func() time.Duration { return time.Duration(now.Load()) })
	budget.Enforce(func(d time.Duration) {
		now.Add(int64(d))
		budget.SyncStarted() // Nothing is paced while the log is idle.
		budget.SyncEnded(1)
	})
	db.Pace(budget)
	for n := uint64(1); n <= 2; n++ {
		ok(t, errors.Join(countOnce(m, n, noise(n, 2<<20)), db.engine.Flush()))
	}
	ok(t, db.engine.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	db.engine.TestOnlyWaitForCleaning()
	if waited := time.Duration(now.Load()); waited < 100*time.Millisecond {
		t.Fatalf("a compaction of 4 MiB has waited for %v", waited)
	}
	before := now.Load()
	if ok(t, db.scrubGroup(t.Context(), 1)); now.Load() == before {
		t.Fatal("the scrub has not waited")
	}
}

func TestTheFilesArePrivate(t *testing.T) {
	dir := t.TempDir() + "/state"
	db, err := OpenDB(disk.OS(), dir, 1<<20, discard)
	ok(t, err)
	ok(t, errors.Join(countOnce(tallyOn(t, db), 1, nil), db.engine.Flush(), db.SetAside(1), db.Close()))
	ok(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	}))
}
