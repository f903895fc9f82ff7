package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// These tests look for panics on goroutines that no caller owns, which end the process.

// tangle writes until a call fails. Unlike churn it cuts and erases, so that
// tables have range deletions, and has enough groups for tables of many blocks.
func (l *logs) tangle(random *rand.Rand, batches int) error {
	for range batches {
		l.keep = 4
		for range 100 {
			group := backend.GroupID(10 + random.IntN(300))
			switch last, stored := l.last[group]; {
			case stored && random.IntN(20) == 0:
				l.batch.Updates = append(l.batch.Updates, backend.Update{Group: group, Erase: true})
				delete(l.last, group)
				delete(l.base, group)
			case last > l.base[group] && random.IntN(10) == 0:
				l.batch.Updates = append(l.batch.Updates, backend.Update{Group: group, Cut: last})
				l.last[group]--
			default:
				l.add(group, 1+random.IntN(3), random.IntN(200))
			}
		}
		if err := l.churn(1); err != nil {
			return err
		}
		if _, err := l.Entries(0, 1, l.last[0], 1<<20); err != nil {
			return err
		}
	}
	return nil
}

// harms each spoil a table or a value file, which may just have been deleted.
var harms = []func(*disk.Sim, disk.Info, *rand.Rand){
	func(sim *disk.Sim, f disk.Info, _ *rand.Rand) { _ = sim.Remove(f.Name) },
	func(sim *disk.Sim, f disk.Info, r *rand.Rand) { _ = sim.FlipBit(f.Name, r.Int64N(f.Size)) },
	func(sim *disk.Sim, f disk.Info, r *rand.Rand) { // among the index, the properties and the footer
		_ = sim.FlipBit(f.Name, f.Size-1-r.Int64N(min(f.Size, 2000)))
	},
	func(sim *disk.Sim, f disk.Info, r *rand.Rand) {
		if file, err := sim.Edit(f.Name); err == nil {
			_, _ = file.Truncate(r.Int64N(f.Size)), file.Close()
		}
	},
	func(sim *disk.Sim, f disk.Info, r *rand.Rand) {
		if file, err := sim.Edit(f.Name); err == nil {
			_, _ = file.WriteAt(make([]byte, 4<<10), r.Int64N(f.Size))
			_ = file.Close()
		}
	},
}

// keepReading has two readers race each other, and compactions, for the same blocks.
func keepReading(b backend.Backend) (stop func()) {
	var stopped atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !stopped.Load() {
				replicas, _ := b.Replicas()
				for _, r := range replicas {
					_, _ = b.Entries(r.Group, r.Base.Index+1, r.Last, 1<<20)
				}
				runtime.Gosched()
			}
		})
	}
	return func() {
		stopped.Store(true)
		readers.Wait()
	}
}

func TestAnyOneHarmWhileRunningOrOpeningOnlyFails(t *testing.T) {
	seeds := uint64(6)
	if os.Getenv("AFLOAT_LONG") == "1" {
		seeds = 3000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l, sim := simLogs(t, eager)
			random := rand.New(rand.NewPCG(seed, 1))
			check(t, l.tangle(random, 5+random.IntN(20)))
			reopen := seed%2 == 1
			if reopen {
				check(t, l.Close())
			}
			if files := append(find(sim, ".sst"), find(sim, valuesSuffix)...); seed%3 == 0 && len(files) > 0 {
				if f := files[random.IntN(len(files))]; f.Size > 0 {
					harms[random.IntN(len(harms))](sim, f, random)
				}
			} else {
				var left atomic.Int64
				left.Store(1 + random.Int64N(400))
				sim.SetFault(func(op disk.Op) error {
					if (seed%3 == 1 || !op.Kind.Changes()) && left.Add(-1) == 0 {
						return syscall.EIO
					}
					return nil
				})
			}
			var err error
			if reopen {
				var b backend.Backend
				if b, err = eager.Open(l.options); err == nil {
					l.Backend = b
				}
			}
			if err == nil {
				stopReading := keepReading(l.Backend)
				err = l.tangle(random, 20)
				stopReading()
			}
			check(t, l.Close())
			if err != nil && !errors.Is(err, backend.ErrDamaged) && !errors.Is(err, syscall.EIO) || l.Backend.(*instance).fuse.Panicked() {
				t.Fatalf("got %v", err)
			}
		})
	}
}

// Pebble's Close panics if a file is still referred to, as it would be if some
// path for errors forgot an iterator. That strands goroutines, hence the child.
func TestAPanicWhilePebbleClosesDoesNotEndTheProcess(t *testing.T) {
	if os.Getenv("AFLOAT_FORGET_ITERATOR") == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "AFLOAT_FORGET_ITERATOR=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	check(t, l.churn(1), b.db.Flush())
	must(b.db.NewIter(nil)).First()
	if check(t, l.Close()); !b.fuse.Panicked() {
		t.Fatal("Pebble did not panic")
	}
	check(t, must(openSim(sim)).Close())
	os.Exit(0)
}

// Pebble itself would take a minute for each read, to search the block for a turned bit.
func TestDamageInALargeEntryIsFoundBeforePebbleSeesIt(t *testing.T) {
	sim := disk.NewSim(1)
	b := must(Driver().Open(backend.Options{Dir: "/p", Instance: 7, Create: true, FS: sim}))
	defer b.Close()
	entries := []backend.Entry{{Index: 1, Level: backend.FirstLevel, Data: noise[:1<<20]}, {Index: 2, Level: backend.FirstLevel, Data: noise[:1<<20]}}
	check(t, b.Apply(backend.Batch{Updates: []backend.Update{{Group: 1, State: &backend.State{Group: 1}, Entries: entries}}}))
	check(t, b.(backend.Flusher).Flush())
	list := must(sim.List("/p/db"))
	values := list[slices.IndexFunc(list, func(f disk.Info) bool { return filepath.Ext(f.Name) == valuesSuffix })]
	f := must(sim.Edit("/p/db/" + values.Name))
	defer f.Close()
	must(f.WriteAt(make([]byte, 512), 500<<10))
	if _, err := b.Entries(1, 1, 1, 1); !errors.Is(err, backend.ErrDamaged) || !errors.As(err, new(pebbledb.ReadError)) {
		t.Fatalf("the damaged entry: %v", err)
	}
	if got := must(b.Entries(1, 2, 2, 1)); !bytes.Equal(got[0].Data, entries[1].Data) {
		t.Fatal("the next entry differs")
	}
}
