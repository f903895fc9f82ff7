package scenario

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestABurstThroughAFollowerIsNotRefusedAsTooOld(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) { c.Shards = 1 }))
		check(t, transfer(c, 1))
		var tooOld atomic.Int64
		var open sync.WaitGroup
		for range 50_000 {
			open.Add(1)
			c.Host(2).Group(1).Submit(afloat.Request{}, func(_ afloat.Result, err error) {
				if errors.Is(err, afloat.ErrTooOld) {
					tooOld.Add(1)
				}
				open.Done()
			})
		}
		open.Wait()
		if n := tooOld.Load(); n > 0 {
			t.Errorf("%d of 50,000 writes without a request id, in a healthy group, failed with: %v", n, afloat.ErrTooOld)
		}
	})
}

func TestACallerThatReusesItsResultDoesNotChangeARetrysAnswer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		g, req := c.Leader(1), afloat.Request{ID: afloat.RequestID{Client: 7, Seq: 1}}
		first, err := g.Do(t.Context(), req)
		check(t, err)
		want := string(first.Data)
		clear(first.Data)
		again, err := g.Do(t.Context(), req)
		check(t, err)
		if string(again.Data) != want {
			t.Errorf("the retry was answered %v, and the first attempt %v", again.Data, []byte(want))
		}
	})
}

func TestAStreamThroughAFollowerSurvivesAChangeOfLeader(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("it needs 60,000 writes a second, which the race detector on two cores would rightly refuse; set AFLOAT_LONG=1")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const perSecond = 30_000
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) { c.Shards = 1 }))
		check(t, transfer(c, 1))
		var unknown, refused atomic.Int64
		var open sync.WaitGroup
		defer time.AfterFunc(time.Second, func() { c.Isolate(1) }).Stop()
		for start, sent := time.Now(), 0; time.Since(start) < 4*time.Second; time.Sleep(time.Millisecond) {
			for ; sent < int(time.Since(start).Seconds()*perSecond); sent++ {
				for _, id := range ids(2, 3) { // one of them stays a follower
					open.Add(1)
					c.Host(id).Group(1).Submit(afloat.Request{}, func(_ afloat.Result, err error) {
						if errors.Is(err, afloat.ErrUnknown) {
							unknown.Add(1)
						} else if err != nil {
							refused.Add(1)
						}
						open.Done()
					})
				}
			}
		}
		if open.Wait(); unknown.Load()+refused.Load() > 0 {
			t.Errorf("one election left %d writes with an unknown outcome, and refused %d", unknown.Load(), refused.Load())
		}
	})
}
