package scenario

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestASnapshotJustAfterARestartCoversAllThatWasCommittedOrFails(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		write(t, c.Leader(1), 20)
		committed := statusOf(t, c.Leader(1)).Commit
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		check(t, c.Start(1, oldBuild))
		wantErr(t, c.Host(1).Group(1).Snapshot(c.Context()), afloat.ErrUnavailable)

		check(t, c.Start(2, oldBuild))
		check(t, c.Host(2).Group(1).Snapshot(c.Context()))
		if got := statusOf(t, c.Host(2).Group(1)).Snapshot; got < committed {
			t.Errorf("the snapshot ends at %d, and %d was committed", got, committed)
		}
	})
}
