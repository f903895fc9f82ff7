package scenario

import (
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// spoilable is a tally that notes its use after a failure, which may have left it in any state.
type spoilable struct {
	tally
	failed                  bool
	begun, failures, reuses *atomic.Int64
}

func (m *spoilable) Restore(at afloat.Point, r io.Reader) error {
	if m.failed {
		m.reuses.Add(1)
	}
	if at.Index > 1 {
		m.begun.Add(1)
	}
	err := m.tally.Restore(at, r)
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	if err != nil {
		m.failed = true
		m.failures.Add(1)
	}
	return err
}

func TestAMachineWhoseRestoreFailedOnADiskErrorIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		var begun, failures, reuses atomic.Int64
		b := with(oldBuild, func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine {
				return &spoilable{tally: tally{padding: 3 << 20}, begun: &begun, failures: &failures, reuses: &reuses}
			}}}
			if c.ID == 3 {
				c.FS = sim
			}
		})
		c := startGroup(t, 3, 3, b)
		write(t, c.Host(3).Group(1), 3)
		wantCount(t, c.Host(3).Group(1), 3)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		c.Stop(3)
		blob, _ := find(sim, c.Dir(3), ".blob", "")
		sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpRead && op.Path == blob && begun.Load() > 0 && failures.Load() == 0 {
				return syscall.EIO
			}
			return nil
		})
		check(t, c.Start(3, b))
		waitForCount(t, c, 3, 3)
		if failures.Load() == 0 || reuses.Load() > 0 {
			t.Errorf("%d calls of Restore have failed, and %d were made of a machine that had", failures.Load(), reuses.Load())
		}
	})
}
