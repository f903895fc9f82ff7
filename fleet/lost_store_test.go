package fleet

import (
	"encoding/binary"
	"io"
	"os"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// lastingCounter is a counter whose count and stamp outlive its host's store.
type lastingCounter struct {
	counter
	stamp afloat.Stamp
	extra uint64 // is added to each command's one
}

func (m *lastingCounter) Apply(batch []*afloat.Command) error {
	m.n, m.stamp = m.n+m.extra*uint64(len(batch)), batch[len(batch)-1].Stamp
	return m.counter.Apply(batch)
}

func (m *lastingCounter) Restore(at afloat.Point, r io.Reader) error {
	m.stamp = at.Stamp
	return m.counter.Restore(at, r)
}

func TestTheOldBuildAnswersNothingFromTheFilesOfACanaryThatHasLostItsStore(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		var files atomic.Pointer[lastingCounter] // those of host 1
		files.Store(new(lastingCounter))
		onDisk := func(extra uint64) func(*afloat.Kind) {
			return func(k *afloat.Kind) {
				if f.isDown(1) {
					k.New, k.SetAside = nil, func(afloat.GroupID) error { files.Store(new(lastingCounter)); return nil }
					k.Open = func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
						m := files.Load()
						m.extra = extra
						return m, m.stamp, nil
					}
				}
			}
		}
		f.amendRelease = map[string]func(*afloat.Kind){"v1": onDisk(0), "v2": onDisk(1000)}
		f.up("v1").leaveCanaryOnProbation()
		_, err := f.add(1, afloat.RequestID{})
		f.must(err)
		f.awaitStatus("the canary has applied the write", func(Status) bool {
			lead, err := f.leaderOf(f.ctx, 1, []afloat.HostID{2, 3})
			return err == nil && must(f.agent(1).Host().Group(1).Status(f.ctx)).Applied >= lead.Last
		})
		f.stop(1)
		f.must(os.RemoveAll(f.config(1, "v1").Dir))
		f.must(f.start(1, "v1"))
		var got []byte
		f.must(retry(f.ctx, forever, func() (err error) {
			got, err = f.agent(1).Host().Group(1).Read(f.ctx, nil)
			return err
		}))
		if n := binary.BigEndian.Uint64(got); n != 1 {
			t.Fatalf("after one write, host 1 answers %d", n)
		}
	})
}

func (f *testFleet) isDown(id afloat.HostID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.agents[id] == nil
}
