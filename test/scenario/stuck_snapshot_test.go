package scenario

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A state machine that hangs while it writes a snapshot is one reason to leave a new release.
// It must not keep its host from going back, or at least the status must name the group.
func TestOneStuckSnapshotDoesNotCloseTheWayBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		stuck := &slowSnapshot{begun: make(chan struct{}), release: make(chan struct{})}
		b := pebbleBuild
		b.Kinds = append([]afloat.Kind{{Name: "stuck", New: func(afloat.GroupID) afloat.StateMachine { return stuck }}}, b.Kinds...)
		c := startGroup(t, 1, 1, b)
		c.Create(2, "stuck", 1)
		write(t, c.Leader(1), 10)
		migrate(t, c, 1, "pebble")

		g := c.Leader(2)
		write(t, g, 1)
		go func() { _ = g.Snapshot(t.Context()) }()
		<-stuck.begun
		defer close(stuck.release)

		storage := c.Host(1).Storage()
		check(t, storage.Migrate("flat", ""))
		for end := time.Now().Add(45 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if s := storage.Status(); s.Authority == "flat" || s.Err != nil {
				return
			}
		}
		s := storage.Status()
		t.Fatalf("after 45 s the authority is %s, the stage is %q, %d groups are dirty, and there is no error", s.Authority, s.Stage, s.DirtyGroups)
	})
}
