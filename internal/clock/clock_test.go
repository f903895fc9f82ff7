package clock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

const timeout = time.Second

// machine is one host, with clocks that can be wrong.
type machine struct {
	*Host // It is nil while the host is down.
	stop  chan struct{}
	skew  time.Duration
}

// cluster is some hosts whose questions take a few milliseconds.
type cluster struct {
	t        *testing.T
	mu       sync.Mutex
	machines []machine // by id, from 0
}

func newCluster(t *testing.T, size int) *cluster {
	c := &cluster{t: t, machines: make([]machine, size)}
	t.Cleanup(func() {
		for id := range size {
			c.stop(id)
		}
		time.Sleep(time.Minute)
	})
	for id := range size {
		c.start(id)
	}
	time.Sleep(3 * timeout)
	return c
}

func (c *cluster) get(id int) machine {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machines[id]
}

func (c *cluster) othersOf(id int) (others []backend.HostID) {
	for other := range len(c.machines) {
		if other != id {
			others = append(others, backend.HostID(other))
		}
	}
	return others
}

func (c *cluster) start(id int) {
	var h *Host
	stop := make(chan struct{})
	h = NewHost(Options{
		ElectionTimeout: timeout, Stopped: stop,
		Wall:  func() time.Time { return time.Now().Add(c.get(id).skew) },
		Peers: func() []backend.HostID { return c.othersOf(id) },
		Ask: func(to backend.HostID, askedAt time.Duration) {
			time.AfterFunc(time.Duration(1+to)*time.Millisecond, func() {
				if peer := c.get(int(to)); peer.Host != nil {
					h.Heard(to, askedAt, peer.Tell())
				}
			})
		},
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines[id].Host, c.machines[id].stop = h, stop
	h.Keep()
}

func (c *cluster) stop(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m := &c.machines[id]; m.Host != nil {
		close(m.stop)
		m.Host = nil
	}
}

func (c *cluster) setWalls(skew time.Duration, ids ...int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		c.machines[id].skew = skew
	}
}

// jumpMonotonic moves the time that a host carries, as a jump of its monotonic clock would.
func (c *cluster) jumpMonotonic(id int, by time.Duration) {
	h := c.get(id).Host
	h.mu.Lock()
	defer h.mu.Unlock()
	h.carried.time = h.carried.time.Add(by)
}

// wantAhead checks the time on each host that is up.
func (c *cluster) wantAhead(want time.Duration, when string) {
	c.t.Helper()
	for id := range len(c.machines) {
		if m := c.get(id); m.Host != nil {
			got, err := m.timeFor(c.othersOf(id)[:2])
			if ahead := time.Until(got.time); err != nil || (ahead-want).Abs() > timeout {
				c.t.Fatalf("%s, the time of host %d is %v ahead, not %v: %v", when, id, ahead, want, err)
			}
		}
	}
}

func TestWallClocksThatJumpTogetherAreFollowedOnlyAfterAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.setWalls(time.Minute, 0, 1, 2)
		time.Sleep(patience - renewal)
		c.wantAhead(0, "before the hour is over")
		c.setWalls(200*time.Hour, 0, 1)
		time.Sleep(patience - renewal)
		c.wantAhead(0, "after a second jump")
		if st := c.get(2).Status(); st.MostAhead.Round(time.Hour) != 200*time.Hour || st.OwnAhead.Round(time.Minute) != time.Minute || st.FollowsIn > 2*renewal {
			t.Fatalf("status is %+v", st)
		}
		time.Sleep(2 * renewal)
		c.wantAhead(200*time.Hour, "after the hour")
		if st := c.get(0).Status(); st.MostAhead != 0 || st.OwnAhead != 0 {
			t.Fatalf("status is %+v", st)
		}
	})
}

func TestAWallClockThatDriftsDragsNobodyAlong(t *testing.T) {
	for _, step := range []time.Duration{timeout / 4, -timeout / 4} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3)
			c.stop(2)
			for i := range time.Duration(40) {
				c.setWalls(i*step, 0)
				time.Sleep(timeout)
				c.wantAhead(0, "while a clock drifts")
			}
		})
	}
}

func TestAHostWhoseTwoClocksAreWrongAlikeDoesNotTeachOneThatHasRestarted(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3)
			c.setWalls(by, 0) // Its answers come first.
			c.jumpMonotonic(0, by)
			c.stop(1)
			c.start(1)
			c.wantAhead(0, "after a restart")
		})
	}
}

// A wall clock that jumps back cannot be told from a monotonic clock that has raced, so the host then gives no time.
func TestASoleVoterNeverFollowsAJumpOfItsWallClock(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3)
			c.stop(1)
			c.stop(2)
			c.setWalls(skew, 0)
			for range 10 {
				if got, err := c.get(0).timeFor(nil); (err != nil) != (skew < 0) || err == nil && time.Until(got.time).Abs() > timeout {
					t.Fatalf("with its wall clock %v ahead, its time is %v ahead: %v", skew, time.Until(got.time), err)
				}
				time.Sleep(renewal)
			}
		})
	}
}

func TestOnlyASoleVoterWhoseTwoClocksAgreeDoesWithoutOtherHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.stop(1)
		c.stop(2)
		_, alone := c.get(0).timeFor(nil)
		_, cutOff := c.get(0).timeFor(c.othersOf(0))
		c.jumpMonotonic(0, time.Hour)
		if _, wrong := c.get(0).timeFor(nil); alone != nil || cutOff == nil || wrong == nil {
			t.Fatalf("a sole voter gets %v, one of three %v, and a sole voter whose monotonic clock has raced %v", alone, cutOff, wrong)
		}
	})
}

func TestASoleVoterThatIsAllThatIsLeftUsesItsWallClockButTeachesItToNobody(t *testing.T) {
	for size, isServed := range map[int]bool{3: true, panelSize + 2: false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, size)
			for id := range size {
				c.stop(id)
			}
			c.start(0)
			_, err := c.get(0).timeFor(nil)
			if st := c.get(0).Status(); (err == nil) != isServed || (st.NoTime == "") != isServed || st.Unconfirmed.IsZero() || !c.get(0).Tell().Carried.IsZero() {
				t.Fatalf("the last of %d hosts gets %v, and its status is %+v", size, err, st)
			}
		})
	}
}

func TestHostsThatAreKnownToBeSilentDelayNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6)
		for id := 3; id < 6; id++ {
			c.stop(id)
		}
		time.Sleep(5 * timeout)
		c.wantAhead(0, "at first")
		time.Sleep(5 * timeout)
		began := time.Now()
		if c.wantAhead(0, "after a pause"); time.Since(began) > timeout/10 {
			t.Fatalf("the time has taken %v", time.Since(began))
		}
	})
}

func TestStatusSoonForgetsThatAHostHadNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.stop(1)
		c.stop(2)
		time.Sleep(2 * timeout)
		_, err := c.get(0).timeFor(c.othersOf(0))
		during := c.get(0).Status()
		c.start(1)
		if time.Sleep(8 * timeout); err == nil || during.NoTime == "" || c.get(0).Status().NoTime != "" {
			t.Fatalf("after %v, status was %+v, and is %+v", err, during, c.get(0).Status())
		}
	})
}

func TestOneHostThatCarriesTheTimeOutweighsAJumpOfEveryWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.stop(1)
		c.stop(2)
		c.setWalls(200*time.Hour, 0, 1, 2)
		time.Sleep(2 * timeout)
		c.start(1)
		c.wantAhead(0, "after a restart")
	})
}

// Any wall clocks jump, for under an hour. Meanwhile one host at a time is down, restarts, or has its monotonic clock jump.
func TestTheTimeStaysRightAndAvailableAmidShortJumpsAndOneOtherFault(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			size := []int{3, 4, 5, 12}[seed%4]
			c := newCluster(t, size)
			jump := func() time.Duration { return []time.Duration{3 * timeout, time.Hour, -200 * time.Hour}[random.IntN(3)] }
			for round := range 20 {
				when, wrong, other := fmt.Sprintf("in round %d of seed %d", round, seed), random.Perm(size)[:random.IntN(size+1)], random.IntN(size)
				switch random.IntN(3) {
				case 0:
					c.stop(other)
				case 1: // With all wall clocks on its side, a wrong monotonic clock still loses to two that are right.
					c.jumpMonotonic(other, jump())
				}
				c.setWalls(jump(), wrong...)
				if slices.Contains(wrong, other) && random.IntN(2) == 0 {
					c.stop(other)
					c.start(other)
				}
				time.Sleep(time.Duration(random.Int64N(int64(2 * renewal))))
				c.wantAhead(0, when)
				if c.setWalls(0, wrong...); c.get(other).Host == nil {
					c.start(other)
				}
				time.Sleep(2 * renewal)
			}
		})
	}
}
