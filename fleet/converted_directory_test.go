package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestADirectoryWithoutANumberOfReplicasGoesByItsGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		s, err := f.surveyAll(f.ctx)
		f.must(err)
		s.dir = s.dir.next()
		s.dir.Replicas = 0 // as after a conversion from a6566c3
		if added, err := s.placeNew(2); err != nil || len(added) != 1 || len(added[0].Hosts) != 3 {
			t.Errorf("the new groups are %v (%v)", added, err)
		}
		_, _, err = s.rebalanced(Rebalance{Replicas: 1})
		f.mustFail(err, ErrRefused, "fewer than three")
	})
}
