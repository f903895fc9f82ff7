package fleet

import (
	"context"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// With the dead voter removed first, the group could not grow back to five past the other.
func TestOneOfTwoDeadVotersOfFiveIsReplacedWithoutJointConsensus(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		f.join(6, "a", "v1")
		f.awaitStatus("host 6 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 6 })
		f.accept(6)
		f.stop(4)
		f.stop(5)
		f.must(f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error {
			return d.move(ctx, []Placement{{Group: 1, Hosts: []afloat.HostID{1, 2, 3, 5, 6}}})
		}))
	})
}
