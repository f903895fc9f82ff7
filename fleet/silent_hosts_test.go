package fleet

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestStatusNamesAnUnlistedGroupThatWaitsForSilentHosts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, voters := startFleet(t, 7, 1, 3, "v1"), []afloat.HostID{1, 2, 3}
		_, err := f.agent(1).Host().CreateGroup(f.ctx, afloat.NewGroup{ID: unlistedGroup, Kind: "counter", Founders: voters, NeverServed: true})
		f.must(err)
		f.stop(1, 2, 3, 6, 7)
		for _, id := range voters {
			f.must(errors.Join(os.RemoveAll(f.config(id, "v1").RuntimeDir), f.start(id, "v1")))
		}
		f.awaitStatus("it names the group", func(st Status) bool { return strings.Contains(strings.Join(st.Problems, "\n"), "5000; in group") })
	})
}
