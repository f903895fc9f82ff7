package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestGroupsWhoseIDsDifferInTheTopBitAreRecoveredApart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const own afloat.GroupID = 1<<63 + 1
		f := startApart(t)
		_, err := f.agent(6).Host().Create(f.ctx, own, "counter", 6, 4, 5)
		f.must(err)
		_, err = f.agent(6).Host().Group(own).Do(f.ctx, afloat.Request{ID: afloat.RequestID{Client: 1, Seq: 1}})
		f.must(err)
		f.countTo(1, 6)
		f.stop(4, 5)
		for _, group := range []afloat.GroupID{own, 1} {
			f.must(f.Recover(f.ctx, f.planRecovery(group, 4, 5)))
		}
		f.expectCount(1)
		if n, err := f.count(own); err != nil || n != 1 {
			t.Fatalf("the counter is %d (%v)", n, err)
		}
	})
}
