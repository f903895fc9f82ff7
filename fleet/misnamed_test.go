package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostThatJoinsUnderAnotherNameIsToldSoAndCanThenJoin(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.options[4] = Options{Cluster: Cluster{Name: "other"}, Join: []string{f.agent(1).Self().Admin}, Self: f.describe(4, "d")}
		f.mustFail(f.start(4, "v1"), errOtherName, `not "other"`)
		f.join(4, "d", "v1")
		f.awaitStatus("it has enrolled", func(s Status) bool { return len(s.Hosts) == 4 })
	})
}
