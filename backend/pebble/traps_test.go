package pebble

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// These tests spring the traps that Pebble has when it is used bare.

const simDir = "/instance"

func simLogs(t *testing.T, driver backend.Driver) (*logs, *disk.Sim) {
	sim := disk.NewSim(1)
	return newLogs(t, driver, sim, simDir), sim
}

func openSim(sim *disk.Sim) (backend.Backend, error) {
	return small.Open(backend.Options{Dir: simDir, Instance: 1, FS: sim, Bulk: sim})
}

// find returns Pebble's files whose names contain a word, oldest first.
func find(sim *disk.Sim, word string) (found []disk.Info) {
	for _, info := range must(sim.List(simDir + "/db")) {
		if strings.Contains(info.Name, word) && !strings.HasPrefix(info.Name, "marker") {
			info.Name = filepath.Join(simDir, "db", info.Name)
			found = append(found, info)
		}
	}
	return found
}

func newest(sim *disk.Sim, word string) disk.Info {
	found := find(sim, word)
	return found[len(found)-1]
}

// staysDamaged opens twice, since Pebble's own recovery destroys the evidence.
func staysDamaged(t *testing.T, sim *disk.Sim) {
	t.Helper()
	for range 2 {
		if b, err := openSim(sim); err == nil {
			t.Fatalf("it opened at sequence %d (%v)", b.Sequence(), b.Close())
		} else if !errors.Is(err, backend.ErrDamaged) {
			t.Fatal(err)
		}
	}
}

// Bare Pebble reports success here, if its logger's Fatalf returns.
func TestAFailedSyncOfTheLogIsReportedAndNotRetried(t *testing.T) {
	l, sim := simLogs(t, small)
	var syncs atomic.Int64
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && strings.HasSuffix(op.Path, ".log") && syncs.Add(1) == 1 {
			return syscall.EIO
		}
		return nil
	})
	l.add(1, 1, 10)
	if err := l.commit(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the sync gave %v", err)
	}
	if _, err := l.Entries(1, 1, 1, 0); err == nil || l.Sync() == nil {
		t.Fatal("it went on")
	}
	if check(t, l.Close()); syncs.Load() != 1 {
		t.Fatalf("the log was synced %d times", syncs.Load())
	}
}

// Bare Pebble opens without the rest of the log, unless it has been reopened
// since its creation and the log goes on into another block of 32 KiB.
func TestDamageInTheLogBeforeALaterSyncIsReported(t *testing.T) {
	for _, reopened := range []bool{false, true} {
		for _, commits := range []int{10, 1000} {
			t.Run(fmt.Sprintf("reopened=%v,commits=%d", reopened, commits), func(t *testing.T) {
				l, sim := simLogs(t, Driver())
				if reopened {
					check(t, l.Close())
					l.Backend = must(Driver().Open(l.options))
				}
				stale := must(disk.ReadFile(sim, simDir+"/SYNCED"))
				for range commits {
					l.add(1, 1, 50)
					check(t, l.commit())
				}
				// The power fails, and takes every write to SYNCED with it.
				image := sim.Clone()
				check(t, disk.ReplaceFile(image, simDir+"/SYNCED", stale), image.FlipBit(newest(image, ".log").Name, 600))
				staysDamaged(t, image)
			})
		}
	}
}

func TestDamageInTheLastSyncIsReportedUnlessPowerWasLost(t *testing.T) {
	l, sim := simLogs(t, small)
	l.add(1, 1, 1000)
	check(t, l.commit())
	image := sim.Clone()
	check(t, image.FlipBit(newest(image, ".log").Name, 600))
	staysDamaged(t, image)
}

// Bare Pebble takes this for a torn manifest, and replays the newest log over
// the tables as they were before the last flush. The last commit is then there.
func TestDamageInTheManifestLeavesNoHole(t *testing.T) {
	for i := range 6 {
		before, entries := i/2, i%2 // the hole is at the first commit, the second or the third, with an entry or without
		l, sim := simLogs(t, small)
		for range before + 1 {
			l.add(1, entries, 10)
			check(t, l.commit(), l.Backend.(*instance).db.Flush())
		}
		l.add(2, 1, 10)
		check(t, l.commit(), l.Close())
		logs, manifest := find(sim, ".log"), newest(sim, "MANIFEST")
		for _, flushed := range logs[:len(logs)-1] {
			check(t, sim.Remove(flushed.Name))
		}
		check(t, sim.FlipBit(manifest.Name, manifest.Size-1))
		staysDamaged(t, sim)
	}
}

func TestCloseMayOverlapWithWrites(t *testing.T) {
	l, sim := simLogs(t, small)
	check(t, l.churn(30))
	result := make(chan error)
	go func() { result <- l.churn(5000) }()
	check(t, l.Close())
	if err := <-result; !errors.Is(err, errClosed) {
		t.Fatalf("got %v", err)
	}
	if l.Backend = must(openSim(sim)); l.Sequence()+1 < l.batch.Sequence {
		t.Fatalf("batch %d failed, and it is back at %d", l.batch.Sequence, l.Sequence())
	}
}

// Pebble changes three names to move to a new manifest, and syncs once at the end.
func TestAPowerLossWhileTheManifestChangesLeavesOne(t *testing.T) {
	l, sim := simLogs(t, small)
	check(t, l.churn(1), l.Close())
	var images []*disk.Sim
	var mu sync.Mutex
	sim.SetFault(func(op disk.Op) error {
		if mu.Lock(); op.Kind == disk.OpSyncDir {
			images = append(images, sim.Clone())
		}
		mu.Unlock()
		return nil
	})
	check(t, must(openSim(sim)).Close())
	for _, image := range images {
		for seed := range uint64(20) {
			crashed := image.Clone()
			crashed.Reseed(seed)
			crashed.PowerLoss()
			b, err := openSim(crashed)
			check(t, err)
			check(t, b.Close())
		}
	}
}

func TestAMissingValueFileIsFoundAtTheStart(t *testing.T) {
	l, sim := simLogs(t, small)
	check(t, l.churn(1), l.Backend.(*instance).db.Flush(), l.Close(), sim.Remove(newest(sim, valuesSuffix).Name))
	staysDamaged(t, sim)
}

// A kill can leave a file that nothing refers to. Here it is as large as the lost one, and slow to go.
func TestAnObsoleteValueFileDoesNotStandInForALostOne(t *testing.T) {
	l, sim := simLogs(t, small)
	check(t, l.churn(1), l.Backend.(*instance).db.Flush(), l.Close())
	obsolete := simDir + "/db/000999" + valuesSuffix
	check(t, sim.Rename(newest(sim, valuesSuffix).Name, obsolete))
	sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRemove && op.Path == obsolete {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	staysDamaged(t, sim)
}

// Only a start reads a log, or removes one: while it runs, Pebble reuses them.
func TestALogThatCannotBeReadOrRemovedAtAStartLosesNothing(t *testing.T) {
	for _, kind := range []disk.OpKind{disk.OpOpen, disk.OpSize, disk.OpRead, disk.OpRemove} {
		for nth, met := int64(1), true; met; nth++ {
			l, sim := simLogs(t, small)
			check(t, l.churn(20), l.Close())
			var calls atomic.Int64
			sim.SetFault(func(op disk.Op) error {
				if op.Kind == kind && filepath.Ext(op.Path) == ".log" && calls.Add(1) >= nth {
					return syscall.EIO
				}
				return nil
			})
			b, err := small.Open(l.options)
			if err == nil {
				// Pebble removes its old logs in the background, and a Close that came first would leave them.
				for deadline := time.Now().Add(time.Minute); calls.Load() == 0 && time.Now().Before(deadline); {
					time.Sleep(time.Millisecond)
				}
				_ = b.Close()
			}
			if met = calls.Load() >= nth; !met && nth == 1 || err != nil && !errors.Is(err, syscall.EIO) {
				t.Fatalf("with call %d of %d to %v failing, the start gave %v", nth, calls.Load(), kind, err)
			}
			sim.SetFault(nil)
			l.Backend = must(small.Open(l.options))
			l.readAll()
		}
	}
}

// churn writes until a call fails. One group in three is never compacted, so
// that value files come to be copied.
func (l *logs) churn(batches int) error {
	for i := range batches {
		l.keep = 0
		l.add(0, 1, 200)
		l.keep = 20
		l.add(backend.GroupID(1+i%2), 10, 2000)
		if err := l.commit(); err != nil {
			return err
		}
		if _, err := l.Reclaim(); err != nil {
			return err
		}
	}
	return nil
}

// Bare Pebble panics, exits or retries for ever, according to the file.
func TestNoFailingFileEndsTheProcessOrHangsACaller(t *testing.T) {
	writes := []disk.OpKind{disk.OpCreate, disk.OpWrite, disk.OpSync}
	for word, kinds := range map[string][]disk.OpKind{
		".log":     append(writes, disk.OpRename, disk.OpOpen),
		".sst":     append(writes, disk.OpRemove, disk.OpOpen, disk.OpRead),
		".blob":    append(writes, disk.OpRemove, disk.OpOpen, disk.OpRead),
		"MANIFEST": {disk.OpWrite, disk.OpSync},
		"db":       {disk.OpSyncDir},
	} {
		for _, kind := range kinds {
			t.Run(fmt.Sprint(kind, " ", word), func(t *testing.T) {
				l, sim := simLogs(t, small)
				sim.SetFault(func(op disk.Op) error {
					if op.Kind == kind && strings.Contains(filepath.Base(op.Path), word) {
						return syscall.ENOSPC
					}
					return nil
				})
				if err := l.churn(5000); !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("got %v", err)
				}
				check(t, l.Close())
				sim.SetFault(nil)
				sim.PowerLoss()
				if l.Backend = must(openSim(sim)); l.Sequence()+1 < l.batch.Sequence {
					t.Fatalf("batch %d failed, and it is back at %d", l.batch.Sequence, l.Sequence())
				}
				l.readAll()
			})
		}
	}
}

// Bare Pebble panics on the compaction's goroutine. Here only the sweep fails.
func TestACompactionThatMeetsADamagedValueFileOnlyFails(t *testing.T) {
	for name, harm := range map[string]func(*disk.Sim, disk.Info) error{
		"block":   func(sim *disk.Sim, f disk.Info) error { return sim.FlipBit(f.Name, 100) },
		"short":   func(sim *disk.Sim, f disk.Info) error { return must(sim.Edit(f.Name)).Truncate(1000) },
		"footer":  func(sim *disk.Sim, f disk.Info) error { return sim.FlipBit(f.Name, f.Size-1) },
		"empty":   func(sim *disk.Sim, f disk.Info) error { return must(sim.Create(f.Name)).Close() },
		"missing": func(sim *disk.Sim, f disk.Info) error { return sim.Remove(f.Name) },
	} {
		t.Run(name, func(t *testing.T) {
			l, sim := simLogs(t, small)
			check(t, l.churn(3), l.Backend.(*instance).db.Flush())
			harmed := newest(sim, valuesSuffix)
			check(t, harm(sim, harmed))
			if err := l.churn(5000); !errors.Is(err, backend.ErrDamaged) {
				t.Fatalf("got %v", err)
			}
			// The instance goes on, and once the damaged entries are dropped, so do sweeps.
			l.keep = 1
			l.add(0, 0, 0)
			check(t, l.commit())
			for len(slices.DeleteFunc(find(sim, valuesSuffix), func(f disk.Info) bool { return f.Name != harmed.Name })) > 0 {
				check(t, l.churn(1))
			}
			check(t, l.churn(200))
			l.readAll()
		})
	}
}

// Two compactions may be copying at once, and both may have begun before the damaged entries were dropped.
func TestCopiesThatFailLateNeitherStopTheInstanceNorReportWhatWasDropped(t *testing.T) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	l.add(1, 3, 200)
	check(t, l.commit(), b.Flush(), sim.FlipBit(newest(sim, valuesSuffix).Name, 100))
	b.sweeper.copying.Store(true)
	b.sweeper.toBottom.Store(true)
	b.valuePolicy()
	for range maxCompactions {
		b.backgroundFailed(errors.New("a value cannot be read"))
	}
	check(t, b.fuse.Cause())
	culprit := b.findUnreadable()
	if culprit == nil || culprit.Group != 1 || !errors.Is(culprit, backend.ErrDamaged) {
		t.Fatalf("the failure was traced to %v", culprit)
	}
	check(t, b.Apply(backend.Batch{Updates: []backend.Update{{Group: 1, Erase: true}}}))
	b.sweeper.culprit.Store(culprit)
	_, err := b.Reclaim()
	check(t, err)
}

// Pebble's paths for failed reads are its least trodden. A panic on one of its
// goroutines ends this test, and a recovered one is caught here.
func TestHarmAtRandomWhileRunningOnlyFails(t *testing.T) {
	seeds := uint64(4)
	if os.Getenv("AFLOAT_LONG") == "1" {
		seeds = 2000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, sim := simLogs(t, eager)
			random := rand.New(rand.NewPCG(seed, 0))
			check(t, l.churn(20+random.IntN(20)))
			var readsLeft atomic.Int64
			if seed%2 == 0 {
				readsLeft.Store(1 + random.Int64N(100))
			}
			sim.SetFault(func(op disk.Op) error {
				if !op.Kind.Changes() && readsLeft.Add(-1) == 0 {
					return syscall.EIO
				}
				return nil
			})
			var err error
			for round := 0; round < 8 && err == nil; round++ {
				if seed%2 == 1 {
					for _, f := range append(find(sim, ".sst"), find(sim, valuesSuffix)...) {
						if f.Size > 0 && random.IntN(4) == 0 {
							_ = sim.FlipBit(f.Name, random.Int64N(f.Size)) // it may just have been deleted
						}
					}
				}
				if err = l.churn(8); err == nil {
					_, err = l.Entries(0, 1, l.last[0], 1<<20)
				}
			}
			check(t, l.Close())
			if err != nil && !errors.Is(err, backend.ErrDamaged) && !errors.Is(err, syscall.EIO) || l.Backend.(*instance).fuse.Panicked() {
				t.Fatalf("got %v", err)
			}
		})
	}
}

// A scrub reads each entry once a day, and must not be answered from yesterday's read.
func TestTheBlockCacheDoesNotHideDamageFromALaterRead(t *testing.T) {
	for _, suffix := range []string{valuesSuffix, ".sst"} {
		l, sim := simLogs(t, Driver())
		check(t, l.churn(3), l.Backend.(*instance).db.Flush())
		check(t, backend.Export(io.Discard, l.Backend), sim.FlipBit(newest(sim, suffix).Name, 100))
		if err := backend.Export(io.Discard, l.Backend); !errors.Is(err, backend.ErrDamaged) {
			t.Fatalf("with a bit flipped in a %s file, got %v", suffix, err)
		}
	}
}
