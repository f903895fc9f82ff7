package kv

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// A client keeps 30,000 writes to one healthy group under way, which is under half of its default bound. Each must
// end in its turn, or be refused as busy. None may wait while ten times that number come later and finish.
func TestNoWriteStarvesBehindItsOwnClientsLaterOnes(t *testing.T) {
	t.Parallel()
	const window, total = 30_000, 600_000
	s := newService(t, ServerOptions{})
	c, op := s.dial(ClientOptions{}), IncrBy("k", 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var finished, starved atomic.Int64
	var running sync.WaitGroup
	var write func()
	write = func() {
		before := finished.Load()
		c.Submit(ctx, op, func(_ Reply, err error) {
			if err != nil && !errors.Is(err, afloat.ErrBusy) && ctx.Err() == nil {
				t.Error(err)
			}
			now := finished.Add(1)
			if now-before > 10*window {
				starved.Add(1)
			}
			if err == nil && now < total {
				write()
			} else {
				running.Done()
			}
		})
	}
	running.Add(window)
	for range window {
		write()
	}
	if running.Wait(); starved.Load() > 0 {
		t.Errorf("%d writes were each overtaken by more than %d later ones", starved.Load(), 10*window)
	}
}

func TestAClientWithNoBoundOnItsRequestsWorksOrIsRefused(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	c, err := Dial(ctx, ClientOptions{Addrs: []string{s.topology.Hosts[1]}, MaxInFlight: math.MaxInt})
	if err == nil {
		defer c.Close()
		err = c.Set(ctx, "k", nil)
	}
	if ctx.Err() != nil {
		t.Fatal(err)
	}
}

func TestNegativeClientOptionsAreRefused(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	for _, o := range []ClientOptions{{MaxInFlight: -1}, {Patience: -1}} {
		o.Addrs = []string{s.topology.Hosts[1]}
		if _, err := Dial(t.Context(), o); err == nil {
			t.Errorf("%+v was taken", o)
		}
	}
}
