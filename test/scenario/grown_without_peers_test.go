package scenario

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// This is TestAWipedSoleFounderThatIsNotCutOffDoesNotStartASecondHistory, for a group that is grown as the guide
// shows: with AddVoter, so that no host has Config.Peers. A machine whose disk is replaced has also rebooted.
// Such a host has nobody to ask, so the second Init, which is forbidden, may succeed. The first history must be unharmed, and the second reported.
func TestAWipedSoleFounderThatGrewByAddVoterDoesNotStartASecondHistory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := with(oldBuild, func(c *afloat.Config) { c.Advertise, c.Peers = c.Peers[c.ID], nil })
		c := startGroup(t, 3, 1, build)
		for _, id := range ids(2, 3) {
			check(t, c.Host(1).Group(1).AddVoter(c.Context(), id, c.Host(id).Addr()))
		}
		write(t, c.Leader(1), 100)
		c.WaitHealthy(1, 1, 2, 3)

		c.Kill(1)
		c.Wipe(1)
		c.Reboot(1)
		write(t, c.Host(2).Group(1), 1)
		time.Sleep(2*time.Second + time.Duration(time.Now().UnixNano()%300)*time.Millisecond)
		check(t, c.Start(1, build))
		second := foundAgain(t, c, 3*time.Second)
		if c.Host(1).ClusterID() != c.Host(2).ClusterID() { // or else the leader was quicker, and host 1 has rejoined
			waitForStranger(t, c, c.Host(2).Group(1).Leader(), 1)
			waitForStranger(t, c, 1, c.Host(2).Group(1).Leader())
		}
		want := uint64(101)
		if c.Host(1).ClusterID() == c.Host(2).ClusterID() {
			want += second
		}
		write(t, c.Host(3).Group(1), 1)
		wantCount(t, c.Host(2).Group(1), want+1)
		wantCount(t, c.Host(3).Group(1), want+1)
	})
}
