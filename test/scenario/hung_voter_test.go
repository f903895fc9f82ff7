package scenario

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestANewLeaderCallsNoVoterHealthyWhoseStateMachineHangs(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		var hung atomic.Uint64
		c := startGroup(t, 3, 3, waiters(func(host afloat.HostID, _ afloat.GroupID) {
			if uint64(host) == hung.Load() {
				<-t.Context().Done()
			}
		}, func(*afloat.Config) {}))
		check(t, transfer(c, 1))
		hung.Store(3)
		write(t, c.Leader(1), 1)
		c.Eventually("the leader has noticed", func() bool { return !statusOf(t, c.Leader(1)).Members[2].Healthy })
		check(t, transfer(c, 2))
		for range 100 {
			if st := statusOf(t, c.Leader(1)); st.Members[2].Healthy {
				t.Fatalf("the new leader says %+v", st.Members[2])
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}
