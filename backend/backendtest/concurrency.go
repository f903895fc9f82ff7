package backendtest

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// alongside runs main, and meanwhile calls each of the others again and again.
func alongside(main func() error, others ...func() error) error {
	var done atomic.Bool
	var wg sync.WaitGroup
	errs := make([]error, len(others))
	for i, other := range others {
		wg.Go(func() {
			for errs[i] == nil && !done.Load() {
				errs[i] = other()
				runtime.Gosched()
			}
		})
	}
	err := main()
	done.Store(true)
	wg.Wait()
	return errors.Join(append(errs, err)...)
}

func reclaimOnce(b backend.Backend) func() error {
	return func() error {
		_, err := b.Reclaim()
		return err
	}
}

// checkConcurrency checks that each concurrent read returns what the model held at some moment between the read's call
// and its return.
func checkConcurrency(r *rig) error {
	w := newWorkload(r.seed)
	models, batches := []*Memory{NewMemory()}, []backend.Batch{}
	for i := range 200 {
		batches, models = append(batches, w.batch(models[i])), append(models, models[i].Clone())
		if err := models[i+1].Apply(batches[i]); err != nil {
			return err
		}
	}
	var applied atomic.Int64
	since := func(began int64) []*Memory { return models[began:min(int(applied.Load())+2, len(models))] }
	return r.create(func(b backend.Backend) error {
		write := func() (err error) {
			for i := 0; i < len(batches) && err == nil; i++ {
				err = b.Apply(batches[i])
				if applied.Add(1); i%4 == 0 && err == nil {
					err = b.Sync()
				}
				runtime.Gosched()
			}
			return err
		}
		readEntries := func() error {
			began, group := applied.Load(), w.group()
			replica, _ := models[began].Replica(group)
			first := w.between(replica.Base.Index, replica.Last)
			got, err := b.Entries(group, first, replica.Last, 100<<10)
			if !slices.ContainsFunc(since(began), func(m *Memory) bool {
				want, wantErr := m.Entries(group, first, replica.Last, 100<<10)
				return errors.Is(err, wantErr) && sameEntries(got, want)
			}) {
				return fmt.Errorf("group %d, entries %d to %d: the answer (%d entries, %v) was never right", group, first, replica.Last, len(got), err)
			}
			return nil
		}
		readReplicas := func() error {
			began := applied.Load()
			got, err := b.Replicas()
			if err == nil && !slices.ContainsFunc(since(began), func(m *Memory) bool {
				want, _ := m.Replicas()
				return slices.EqualFunc(got, want, sameReplica)
			}) {
				return fmt.Errorf("these replicas never stood together: %+v", got)
			}
			b.DiskBytes()
			return err
		}
		blobs := newHistory(r.seed)
		useBlobs := func() error {
			if len(blobs.written) >= 10 {
				return nil
			}
			return errors.Join(blobs.appendChunk(b), blobs.deleteBlob(b), blobs.checkBlobs(b, never))
		}
		err := alongside(write, readEntries, readReplicas, useBlobs, reclaimOnce(b))
		return errors.Join(err, same(b, models[len(batches)]))
	})
}

// hangTimeout is how long a call may take before it is taken to hang.
const hangTimeout = time.Minute

// checkStalledBulk blocks all I/O through Options.Bulk, and checks that Apply, Sync and Entries still complete.
func checkStalledBulk(r *rig) error {
	if err := r.create(nothing); err != nil {
		return err
	}
	h, o := newHistory(r.seed), r.options()
	bulk := &stalledFS{FS: r.fs}
	o.Bulk = bulk
	return r.with(o, func(b backend.Backend) error {
		bulk.gate.Lock()
		timeout := time.AfterFunc(hangTimeout, bulk.gate.Unlock)
		blobs := newHistory(r.seed)
		return alongside(func() (err error) {
			for i := 0; i < 60 && err == nil; i++ {
				err = errors.Join(h.apply(b), h.sync(b))
			}
			err = errors.Join(err, same(b, h.latest()))
			if !timeout.Stop() {
				return errors.New("Apply, Sync or Entries waited for Options.Bulk")
			}
			bulk.gate.Unlock()
			return err
		}, reclaimOnce(b), sync.OnceValue(func() error { return blobs.appendChunk(b) }))
	})
}

// stalledFS is a disk whose reads, writes and removals wait while gate is locked.
type stalledFS struct {
	disk.FS
	gate sync.RWMutex
}

func (s *stalledFS) wait() {
	s.gate.RLock()
	defer s.gate.RUnlock()
}

func (s *stalledFS) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return stalledFile{f, s}, nil
}

func (s *stalledFS) Create(path string) (disk.File, error) { return s.wrap(s.FS.Create(path)) }
func (s *stalledFS) Open(path string) (disk.File, error)   { return s.wrap(s.FS.Open(path)) }
func (s *stalledFS) Edit(path string) (disk.File, error)   { return s.wrap(s.FS.Edit(path)) }

func (s *stalledFS) Remove(path string) error {
	s.wait()
	return s.FS.Remove(path)
}

type stalledFile struct {
	disk.File
	fs *stalledFS
}

func (f stalledFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.wait()
	return f.File.ReadAt(p, offset)
}

func (f stalledFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.wait()
	return f.File.WriteAt(p, offset)
}
