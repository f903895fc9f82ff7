package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAnEmptiedHostGetsTheDirectoryThoughItsJoinHostIsRetired(t *testing.T) {
	t.Parallel()
	healsWithoutItsJoinHost(t, time.Minute, 1)
}

func healsWithoutItsJoinHost(t *testing.T, within time.Duration, groups ...afloat.GroupID) {
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.enrol(4, "b") // through host 2
		f.enrol(5, "b")
		for _, group := range groups {
			f.must(f.AddReplica(f.ctx, group, 4))
		}
		f.must(f.ReplaceHost(f.ctx, 2, Host{ID: 5}, nil))
		f.stop(2)
		f.renew(4)
		ctx, cancel := context.WithTimeout(f.ctx, within)
		defer cancel()
		f.ctx = ctx
		f.awaitStatus("host 4 has healed", func(st Status) bool { return st.Healthy && f.agent(4).Directory() != nil })
	})
}
