package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 1 dies as soon as it leads. A host that crashes every few seconds then soon does not live long enough to be given the group.
func TestAPreferredLeaderThatKeepsCrashingWaitsLongerForItsGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		f.up("v1")
		var waits []time.Duration
		for len(waits) < 12 {
			began := time.Now()
			f.awaitStatus("host 1 leads", func(st Status) bool { return st.Healthy && st.Groups.Displaced == 0 })
			if waits = append(waits, time.Since(began)); time.Since(began) > 3*time.Second {
				return
			}
			f.stop(1)
			a, err := Start(f.config(1, "v1"), Options{Cluster: f.file})
			f.must(err)
			f.agents[1] = a
		}
		t.Errorf("it led again after %v", waits)
	})
}
