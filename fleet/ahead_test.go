package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostTakesItsSnapshotsBeforeItsRestartAndAWaveAhead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const group = 1
		f := startFleet(t, 3, 1, 3, "v1")
		status := func(id afloat.HostID) afloat.GroupStatus {
			st, err := f.agent(id).Host().Group(group).Status(f.ctx)
			f.must(err)
			return st
		}
		f.must(retry(f.ctx, f.patience, func() error {
			_, err := f.agent(1).Host().Group(group).Propose(f.ctx, make([]byte, 512<<10))
			return err
		}))
		written := max(status(1).Last, status(2).Last, status(3).Last)
		for id := afloat.HostID(1); id <= 3; id++ {
			f.awaitStatus("the write is applied everywhere", func(Status) bool { return status(id).Applied >= written })
		}

		f.slow.Lock() // so the first host stays in its migration
		first, thaw := f.freezeAt(PhaseDraining, false)
		second, third := first%3+1, (first+1)%3+1
		for _, id := range []afloat.HostID{first, third} {
			if taken := status(id).Snapshot >= written; taken != (id == first) {
				t.Errorf("as host %d is drained, host %d is at %+v", first, id, status(id))
			}
		}
		if st := status(first); st.First > written {
			t.Errorf("the log begins at %d, so what was kept for followers has been dropped", st.First)
		}
		ended := make(chan error, 1)
		go func() { ended <- thaw() }()
		f.awaitStatus("the next host has its snapshot", func(Status) bool { return status(second).Snapshot >= written && f.restartCount() > 0 })
		if f.restartCount() != 1 || status(third).Snapshot >= written {
			t.Errorf("%d restarts, and the last host is at %+v; want one, and no snapshot", f.restartCount(), status(third))
		}
		f.slow.Unlock()
		f.must(<-ended)
		f.expectAll("v2", "pebble", "flat")
	})
}
