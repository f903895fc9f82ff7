package flat

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/disk"
)

const testDir = "/flat"

// rig is an instance on a simulated disk, beside a model of what it should hold.
type rig struct {
	testing.TB
	*instance
	sim    *disk.Sim
	driver backend.Driver
	random *rand.Rand
	// history has the model after each batch from the last that was synced.
	history []*backendtest.Memory
}

func newRig(tb testing.TB, seed uint64, segmentBytes int64) *rig {
	r := &rig{
		TB: tb, sim: disk.NewSim(seed), driver: Driver(SegmentBytes(segmentBytes)),
		random: rand.New(rand.NewPCG(seed, 0)), history: []*backendtest.Memory{backendtest.NewMemory()},
	}
	o := r.optionsOn(r.sim)
	o.Create = true
	b, err := r.driver.Open(o)
	r.must(err)
	r.instance = b.(*instance)
	return r
}

func (r *rig) optionsOn(sim *disk.Sim) backend.Options {
	return backend.Options{Dir: testDir, Instance: 7, FS: sim, Bulk: sim}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) model() *backendtest.Memory { return r.history[len(r.history)-1] }

func (r *rig) stage(updates ...backend.Update) error {
	next := r.model().Clone()
	batch := backend.Batch{Sequence: next.Sequence() + 1, Updates: updates}
	r.must(next.Apply(batch))
	r.history = append(r.history, next)
	return r.Apply(batch)
}

func (r *rig) flush() error {
	err := r.Sync()
	if err == nil {
		r.history = r.history[len(r.history)-1:]
	}
	return err
}

func (r *rig) commit(updates ...backend.Update) {
	r.Helper()
	r.must(r.stage(updates...))
	r.must(r.flush())
}

// settle reclaims until nothing is left to do.
func (r *rig) settle() {
	r.Helper()
	for range 10_000 {
		more, err := r.Reclaim()
		if r.must(err); !more {
			return
		}
	}
	r.Fatal("Reclaim never ends")
}

// reopen opens the instance again, and demands that it holds a state from the history.
func (r *rig) reopen() error {
	r.Helper()
	b, err := r.driver.Open(r.optionsOn(r.sim))
	if err != nil {
		return err
	}
	r.instance = b.(*instance)
	i := int(b.Sequence()) - int(r.history[0].Sequence())
	if i < 0 || i >= len(r.history) {
		r.Fatalf("recovered batch %d, with %d synced and %d applied", b.Sequence(), r.history[0].Sequence(), r.model().Sequence())
	}
	r.history = r.history[i : i+1] // what a start has shown is as good as synced
	return r.agrees(b)
}

func (r *rig) powerCycle() {
	r.Helper()
	r.sim.PowerLoss()
	r.must(r.reopen())
}

// agrees fails the test if b differs from the model, and returns any error in reading b.
func (r *rig) agrees(b backend.Backend) error {
	r.Helper()
	want, _ := contents(r.model())
	got, err := contents(b)
	if err == nil && !bytes.Equal(got, want) {
		r.Fatalf("at batch %d it holds\n%q, not\n%q", b.Sequence(), got, want)
	}
	return err
}

func contents(b backend.Backend) ([]byte, error) {
	all := fmt.Append(nil, b.Sequence())
	replicas, err := b.Replicas()
	for _, replica := range replicas {
		all = backend.AppendState(all, &replica.State)
		if replica.Last == replica.Base.Index {
			continue
		}
		entries, failure := b.Entries(replica.Group, replica.Base.Index+1, replica.Last, math.MaxInt)
		err = errors.Join(err, failure)
		for i := range entries {
			all = backend.AppendEntry(all, &entries[i])
		}
	}
	return all, err
}

// grow returns an update that adds entries to a group, founding it if need be.
func (r *rig) grow(group backend.GroupID, entries, dataBytes int) backend.Update {
	u := backend.Update{Group: group}
	replica, err := r.model().Replica(group)
	if err != nil {
		u.State = &backend.State{Group: group}
	}
	u.Entries = r.entries(replica.Last+1, entries, dataBytes)
	return u
}

func (r *rig) entries(first uint64, n, dataBytes int) (entries []backend.Entry) {
	for i := range uint64(n) {
		data := make([]byte, dataBytes)
		for j := range data {
			data[j] = byte(r.random.Uint32())
		}
		entries = append(entries, backend.Entry{Index: first + i, Term: 1, Data: data})
	}
	return entries
}

// compact returns an update that drops all but a group's last few entries.
func (r *rig) compact(group backend.GroupID, keep uint64) backend.Update {
	replica, _ := r.model().Replica(group)
	replica.Group = group
	replica.Base.Index = replica.Last - min(keep, replica.Last-replica.Base.Index)
	return backend.Update{Group: group, State: &replica.State}
}

// anyUpdate changes a group in any way. Groups from 3 on seldom compact, and pin segments.
func (r *rig) anyUpdate(group backend.GroupID) backend.Update {
	replica, err := r.model().Replica(group)
	switch roll := r.random.IntN(20); {
	case err != nil:
	case roll == 0:
		return backend.Update{Group: group, Erase: true}
	case roll == 1:
		return backend.Update{Group: group, Erase: true, State: &backend.State{Group: group}, Entries: r.entries(1, 2, 9)}
	case roll == 2: // a snapshot from the leader
		replica.Base.Index = replica.Last + 3
		return backend.Update{Group: group, State: &replica.State}
	case roll < 6 && replica.Last > replica.Base.Index:
		cut := replica.Last - r.random.Uint64N(min(3, replica.Last-replica.Base.Index))
		return backend.Update{Group: group, Cut: cut, Entries: r.entries(cut, r.random.IntN(3), 9)}
	case roll < 12 && group < 3:
		return r.compact(group, r.random.Uint64N(2))
	}
	if group >= 3 {
		return r.grow(group, 1, 9)
	}
	return r.grow(group, 1+r.random.IntN(3), r.random.IntN(600))
}

// churn does a mix of everything, and stops at the first failure of the log.
// It goes on after a failure of Reclaim, as the contract lets a caller do.
func (r *rig) churn(batches int) error {
	for range batches {
		updates := []backend.Update{r.anyUpdate(backend.GroupID(1 + r.random.IntN(2)))}
		if r.random.IntN(3) == 0 {
			updates = append(updates, r.anyUpdate(backend.GroupID(3+r.random.IntN(3))))
		}
		err := r.stage(updates...)
		if err == nil && r.random.IntN(3) > 0 {
			err = r.flush()
		}
		if err != nil {
			return err
		}
		for r.random.IntN(2) == 0 {
			r.Reclaim()
		}
	}
	return nil
}

// files lists the instance's files whose names end in suffix.
func (r *rig) files(suffix string) (files []disk.Info) {
	list, err := r.sim.List(testDir)
	r.must(err)
	for _, info := range list {
		if !info.IsDir && strings.HasSuffix(info.Name, suffix) {
			files = append(files, disk.Info{Name: testDir + "/" + info.Name, Size: info.Size})
		}
	}
	return files
}
