package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestTheWayBackTo4e5f285dIsNarrowedByFlagsThatItLacks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.programs, f.tellsNames = map[string]installed{"v1": {release: "v1", build: "4e5f285"}, "v2": {release: "v2", build: "abcdef0"}}, true
		f.options[2] = Options{Cluster: f.file, NewerFlags: true}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		if way := f.awaitHealth().WayBack; way.State != WayBackNarrowed {
			t.Errorf("the way back is %v", way)
		}
		f.mustFail(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{2}}), ErrRefused, "without those flags")
	})
}
