package scenario

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// An application that offers recovery as a flag of its start, as hashicorp/raft and etcd do, calls it first thing.
func TestRecoverRightAfterAStartDoesNotReplaceAGroupThatServes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, oldBuild)
		write(t, c.Leader(1), 2)
		c.Stop(5)
		write(t, c.Leader(1), 100)
		check(t, c.Start(5, oldBuild))
		if err := c.Host(5).Group(1).Recover(c.Context()); err != nil {
			wantErr(t, err, afloat.ErrInvalid)
			return
		}
		time.Sleep(3 * time.Second)
		for _, id := range ids(1, 2, 3, 4) {
			st, err := c.Host(id).Group(1).Status(t.Context())
			t.Logf("host %d: stopped %q, %v", id, st.Stopped, err)
		}
		t.Errorf("four of five were serving and within reach, and Recover succeeded; the count of 102 is now %d", countAt(t, c.Host(5).Group(1)))
	})
}

// Recover waits for two election timeouts before it refuses, and any change of leader has a moment without one.
func TestRecoverDoesNotTakeAHandoverForTheLossOfTheMajority(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, oldBuild)
		check(t, transfer(c, 1))
		c.WaitHealthy(1, c.IDs()...)
		outcome := make(chan error, 1)
		ctx := c.Context()
		go func() { outcome <- c.Host(5).Group(1).Recover(ctx) }()
		time.Sleep(300 * time.Millisecond)
		_ = c.Host(1).Group(1).Transfer(ctx, 2)
		if err := <-outcome; err == nil {
			t.Fatalf("all five were healthy, and Recover left the members %+v", statusOf(t, c.Host(5).Group(1)).Members)
		}
	})
}

// The only hosts that host 1 knows to ask have tombstones, which show that the group went on without it.
func TestRecoverRefusesOnAReplicaThatItsGroupHasLeftBehind(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 6, 3, oldBuild)
		write(t, c.Leader(1), 2)
		wantCount(t, c.Host(1).Group(1), 2)
		c.Stop(1)
		for _, id := range ids(1, 2, 3) {
			check(t, change(c, afloat.Change{Add: ids(id + 3), Promote: ids(id + 3)}))
			check(t, transfer(c, 4))
			check(t, change(c, afloat.Change{Remove: ids(id)}))
		}
		write(t, c.Host(4).Group(1), 100)
		check(t, c.Start(1, oldBuild))
		wantErr(t, c.Host(1).Group(1).Recover(c.Context()), afloat.ErrInvalid)
		wantCount(t, c.Host(4).Group(1), 102)
	})
}
