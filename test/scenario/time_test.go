package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// timeTeller answers each command with its time.
type timeTeller struct{ tally }

func (*timeTeller) Apply(batch []*afloat.Command) (err error) {
	for _, c := range batch {
		if c.Result, err = c.Time.MarshalBinary(); err != nil || c.Term == 0 {
			return fmt.Errorf("term %d: %w", c.Term, err)
		}
	}
	return nil
}

// skewed is three hosts whose wall clocks can be set.
type skewed struct {
	*afloattest.Cluster
	build afloattest.Build
	skews [4]atomic.Int64
	looks atomic.Int64
}

func startSkewed(t *testing.T, minProtocol uint16) *skewed {
	c := new(skewed)
	c.build.Kinds = []afloat.Kind{{Name: "tally", MinProtocol: minProtocol, New: func(afloat.GroupID) afloat.StateMachine { return new(timeTeller) }}}
	c.build.Configure = func(config *afloat.Config) {
		config.ElectionTimeout = time.Second
		config.Clock = func() time.Time {
			c.looks.Add(1)
			return time.Now().Add(time.Duration(c.skews[config.ID].Load()))
		}
	}
	c.Cluster = startGroup(t, 3, 3, c.build)
	return c
}

func (c *skewed) timeVia(t *testing.T, id afloat.HostID, timed bool) (at time.Time) {
	t.Helper()
	res, err := c.Host(id).Group(1).NewSession().Do(c.Context(), afloat.Request{Timed: timed})
	check(t, err)
	check(t, at.UnmarshalBinary(res.Data))
	return at
}

// restartTogether restarts some hosts, so that none of them can tell another the time that it carried.
func (c *skewed) restartTogether(t *testing.T, ids ...afloat.HostID) {
	for _, id := range ids {
		c.Stop(id)
	}
	for _, id := range ids {
		check(t, c.Start(id, c.build))
	}
}

func (c *skewed) wantTimeVia(t *testing.T, ids ...afloat.HostID) {
	t.Helper()
	for _, id := range ids {
		before := time.Now()
		if at := c.timeVia(t, id, true); at.Before(before.Add(-2*time.Second)) || time.Until(at) > 2*time.Second {
			t.Fatalf("host %d gives %v at %v", id, at, time.Now())
		}
	}
}

func TestAShortJumpOfEveryClockDoesNotMoveTheTime(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		c.wantTimeVia(t, 1, 2, 3)
		for _, id := range c.IDs() {
			c.skews[id].Store(int64(200 * time.Hour))
		}
		time.Sleep(2 * time.Second) // The answers from before the jump lapse.
		c.wantTimeVia(t, 1, 2, 3)
		c.Restart(1, c.build)
		c.wantTimeVia(t, 1, 2, 3)
	})
}

func TestOneWrongClockBesideOneDeadHostStopsNoTimedWrite(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		c.wantTimeVia(t, 1, 2, 3)
		c.Stop(3)
		c.skews[2].Store(int64(time.Hour))
		c.Restart(2, c.build)
		c.wantTimeVia(t, 1, 2)
	})
}

func TestTwoClocksThatComeToDisagreeGiveTheTimeThatTheirHostsCarry(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		c.wantTimeVia(t, 1, 2, 3)
		c.Stop(3)
		c.skews[2].Store(int64(time.Hour))
		c.wantTimeVia(t, 1, 2)
		time.Sleep(2 * time.Second) // The answers from before the jump lapse.
		c.wantTimeVia(t, 1, 2)
	})
}

func TestAReplicaThatHasJustStartedDoesNotDenyItsGroupsLevel(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 0)
		c.timeVia(t, 2, false)
		check(t, c.Host(2).Group(1).Snapshot(c.Context()))
		check(t, c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Upgrade(ctx, afloat.Level{Protocol: 3}) }))
		c.timeVia(t, 2, false)
		c.Stop(2)
		check(t, c.Start(2, c.build))
		c.wantTimeVia(t, 2)
	})
}

func TestASoleVotersWrongClockDoesNotMoveTheTime(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		check(t, c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Transfer(ctx, 1) }))
		check(t, c.Host(1).Group(1).Change(c.Context(), afloat.Change{Demote: []afloat.HostID{2, 3}}))
		c.skews[1].Store(int64(200 * time.Hour))
		c.Restart(1, c.build)
		c.wantTimeVia(t, 1, 2)
	})
}

func TestOneWrongClockDoesNotMoveTheTime(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		var last time.Time
		for _, wrong := range c.IDs() { // One of them leads.
			for _, skew := range []time.Duration{200 * time.Hour, -200 * time.Hour} {
				c.skews[wrong].Store(int64(skew))
				for range 2 {
					for _, via := range c.IDs() {
						at := c.timeVia(t, via, true)
						if at.Before(last) || time.Since(at).Abs() > time.Second {
							t.Fatalf("with host %d off by %v, host %d gives %v at %v, after %v", wrong, skew, via, at, time.Now(), last)
						}
						last = at
					}
					time.Sleep(300 * time.Millisecond)
				}
				c.skews[wrong].Store(0)
				time.Sleep(time.Second) // Its last answer must lapse, or two clocks would be wrong at once.
			}
		}
	})
}

func TestTimeNeverGoesBackEvenIfEveryClockDoes(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		before := c.timeVia(t, 2, true)
		for _, id := range c.IDs() {
			c.timeVia(t, id, false)
			check(t, c.Host(id).Group(1).Snapshot(c.Context()))
			c.skews[id].Store(int64(-time.Hour))
		}
		c.restartTogether(t, c.IDs()...)
		for _, id := range c.IDs() {
			if at := c.timeVia(t, id, id != 1); !at.Equal(before) {
				t.Fatalf("the time was %v, and is %v", before, at)
			}
		}
	})
}

func TestTwoClocksThatDisagreeGiveNoTimeIfNobodyCarriesIt(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 3)
		c.Stop(3)
		c.skews[2].Store(int64(time.Hour))
		c.restartTogether(t, 1, 2)
		for id := afloat.HostID(1); id <= 2; id++ {
			if _, err := c.Host(id).Group(1).Do(c.Context(), afloat.Request{Timed: true}); !errors.Is(err, afloat.ErrUnavailable) || !errors.Is(err, afloat.ErrNotApplied) {
				t.Fatalf("host %d answers %v", id, err)
			}
		}
		c.skews[2].Store(0)
		if at := c.timeVia(t, 2, true); time.Since(at).Abs() > time.Second {
			t.Fatalf("two clocks that agree give %v at %v", at, time.Now())
		}
	})
}

func TestTimeNeedsItsLevelAndCostsNothingUnused(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 0)
		if _, err := c.Leader(1).Do(c.Context(), afloat.Request{Timed: true}); !errors.Is(err, afloat.ErrLevel) {
			t.Fatalf("at level 1 a timed write gives %v", err)
		}
		check(t, c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Upgrade(ctx, afloat.Level{Protocol: 3}) }))
		if at := c.timeVia(t, 1, false); !at.IsZero() || c.looks.Load() != 0 {
			t.Fatalf("without a timed write the time is %v, after %d looks at a clock", at, c.looks.Load())
		}
		c.timeVia(t, 1, true)
		time.Sleep(time.Second)
		looks := c.looks.Load()
		if time.Sleep(2 * time.Second); looks == 0 || c.looks.Load() != looks {
			t.Fatalf("an idle group has gone from %d looks at a clock to %d", looks, c.looks.Load())
		}
	})
}
