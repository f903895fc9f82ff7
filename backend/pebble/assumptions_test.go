package pebble

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
)

// A duplicate ends in a stamp whose count is a CRC. If a power loss shows such a block again in the
// unsynced tail of the log, as ext4 with data=writeback may, the count must not be taken for one of synced commits.
func TestAStaleBlockOfADuplicateInTheLogsTailIsOnlyATornTail(t *testing.T) {
	for _, block := range []string{"table", "duplicate"} { // the first is the control
		t.Run(block, func(t *testing.T) {
			l, sim := simLogs(t, small)
			l.add(1, 10, 100)
			check(t, l.commit(), l.Backend.(*instance).db.Flush())
			l.add(1, 10, 100)
			check(t, l.commit())
			image := sim.Clone()
			stale := must(disk.ReadFile(image, newest(image, duplicateSuffix).Name))
			if block == "table" {
				stale = stale[:len(stale)-syncguard.StampBytes]
			}
			log := newest(image, ".log")
			f := must(image.Edit(log.Name))
			must(f.WriteAt(stale, (log.Size+4095)&^4095))
			check(t, f.Close())
			b, err := openSim(image)
			check(t, err)
			check(t, b.Close())
		})
	}
}

// Pebble puts a chunk's header at each block's start, which may be anywhere in a witness.
func TestAWitnessIsFoundWhereverABlockEndsInIt(t *testing.T) {
	stamp := syncguard.AppendStamp(nil, 7, 5)
	witness, sim := append(stamp, stamp...), disk.NewSim(1)
	for _, boundary := range []int{logBlockBytes, 8 * logBlockBytes} {
		for kind, header := range map[byte]int{firstShortKind + 3: shortHeaderBytes, firstLongKind + 3: longHeaderBytes} {
			for before := range len(witness) + 1 {
				log := slices.Concat(make([]byte, boundary-before), witness[:before], make([]byte, header), witness[before:])
				log[boundary+chunkKindAt] = kind
				check(t, disk.ReplaceFile(sim, "/log", log))
				if commits := must(lastWitness(sim, "/log", 7)); commits != 5 {
					t.Fatalf("with %d bytes before a header of %d, the witness shows %d commits", before, header, commits)
				}
			}
		}
	}
}

type content struct {
	backend.Replica
	entries []backend.Entry
}

func contents(b backend.Backend) (all []content, err error) {
	replicas, err := b.Replicas()
	for _, r := range replicas {
		var entries []backend.Entry
		if r.Last > r.Base.Index {
			if entries, err = b.Entries(r.Group, r.Base.Index+1, r.Last, 1<<30); err != nil {
				return nil, err
			}
		}
		all = append(all, content{r, entries})
	}
	return all, err
}

// Versions of Pebble after v2.1.7 fix two ways in which a compaction swallows a failed read. This fails each read of a sweep in turn, and compares all content.
func TestNoFailedReadOfASweepLosesAnything(t *testing.T) {
	t.Parallel()
	l, sim := simLogs(t, small)
	random := rand.New(rand.NewPCG(1, 1))
	for range 5 {
		check(t, l.tangle(random, 2), l.Backend.(*instance).db.Flush())
	}
	want := must(contents(l.Backend))
	check(t, l.Close())
	for n := int64(1); ; n++ {
		image := sim.Clone()
		b := must(openSim(image)).(*instance)
		var reads atomic.Int64
		image.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpRead && (strings.HasSuffix(op.Path, ".sst") || strings.HasSuffix(op.Path, valuesSuffix)) && reads.Add(1) == n {
				return syscall.EIO
			}
			return nil
		})
		b.scheduler.Start()
		ctx, cancel := context.WithCancel(context.Background())
		context.AfterFunc(b.fuse, func() { time.Sleep(20 * time.Millisecond); cancel() }) // as the instance does, once its scheduler has stopped
		_ = b.write(func() error { return b.sweep(ctx, true) })
		check(t, b.Close())
		image.SetFault(nil)
		again, err := openSim(image)
		if err != nil {
			t.Fatalf("read %d: %v", n, err)
		}
		got, err := contents(again)
		if check(t, again.Close()); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("read %d: the content differs (%v)", n, err)
		}
		if reads.Load() < n {
			t.Log("failed each of", n-1, "reads")
			return
		}
	}
}
