package fleet

import (
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestCredentialsThat4e5f285dWouldRefuseNarrowTheWayBackAndDoNotHoldItUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		authority := f.secure()
		f.programs, f.tellsNames = map[string]installed{"v1": {release: "v1", build: "4e5f285"}, "v2": {release: "v2", build: "abcdef0"}}, true
		var rotating atomic.Bool
		f.options[2] = Options{Cluster: f.file, SecondPassword: rotating.Load}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.awaitStatus("the way back is open", func(st Status) bool { return st.WayBack.State == WayBackOpen })

		rotating.Store(true)
		f.awaitNarrowed("a second password is in force on host 2")
		f.must(f.clientAs(authority, certs.Request{Role: certs.Viewer}).get(f.ctx, 3, "/v1/report", nil))
		f.awaitNarrowed("a viewer's certificate is in use on host")
		f.must(f.Back(f.ctx, Rollout{}))
	})
}
