package fleet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestTheWayBackTo4e5f285dIsNarrowedByFlagsThatItLacks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.programs, f.tellsNames = map[string]installed{"v1": {release: "v1", build: "4e5f285"}, "v2": {release: "v2", build: "abcdef0"}}, true
		f.options[2] = Options{Cluster: f.file, Check: lackingSpare}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.mustFail(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{2}}), ErrRefused, "unknown flag: --spare") // perhaps before any report has that
		f.awaitNarrowed("could not start on host 2")
		if st := f.awaitHealth(); st.Hosts[1].Release != "v2" || st.Hosts[1].Replicas.Draining || !strings.Contains(fmt.Sprint(st.Notices), "--spare") {
			t.Errorf("host 2 is %+v, and the notices are %q", st.Hosts[1], st.Notices)
		}
		f.mustFail(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{2}}), ErrRefused, "unknown flag: --spare")
	})
}

// lackingSpare is [Options.Check] for a host that runs with a flag which release v1 lacks.
func lackingSpare(_ context.Context, release string) error {
	if release == "v1" {
		return errors.New("unknown flag: --spare")
	}
	return nil
}
