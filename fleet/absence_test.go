package fleet

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestGoingBackPassesOverAHostThatAMajorityNeeds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 2, 3, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.stop(6)
		err := f.newClient(ClientOptions{Patience: 6 * time.Second}).Back(f.ctx, Rollout{})
		f.mustFail(err, ErrRefused, "every host is back but hosts 4, 5, 6", "would have no quorum without it, for lack of host 6")
		st, err := f.Status(f.ctx)
		f.must(err)
		for _, h := range st.Hosts[:5] {
			if otherCell := h.ID <= 3; (h.Release == "v1") != otherCell || h.Authority != "flat" {
				t.Errorf("host %d runs %s on %s", h.ID, h.Release, h.Authority)
			}
		}
		f.must(f.start(6, "v2"))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v1", "flat", "any")
		verify()
	})
}

func TestWithoutTheDeadEveryOtherVoterMustStillBeHealthy(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(5, 5), Groups: 1}.draft()
	for _, c := range []struct {
		down, dead []afloat.HostID
		spare      bool
	}{
		{[]afloat.HostID{5}, nil, false},
		{[]afloat.HostID{5}, []afloat.HostID{5}, true},
		{[]afloat.HostID{4, 5}, []afloat.HostID{5}, false},
		{[]afloat.HostID{4, 5}, []afloat.HostID{4, 5}, false},
	} {
		s := surveyWithout(dir, c.down...)
		s.dead = c.dead
		if err := s.spare(1, dir.all()); (err == nil) != c.spare || errors.Is(err, errLastMajority) != (len(c.dead) == 2) {
			t.Errorf("with %v down and %v dead: %v", c.down, c.dead, err)
		}
	}
}
