package kv

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

func TestAWrappedGoRedisServesThroughAnAutoPipelineThatAsksForFullDuplex(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	_, door := openDoor(t, loopback, DoorOptions{Local: s.servers[1], Hosts: ClientOptions{Patience: oneAttempt}})
	full := &redis.AutoPipelineOptions{FullDuplex: true}
	for i, inOptions := range []*redis.AutoPipelineOptions{nil, full} {
		c := goredis.Wrap(redis.NewClient(&redis.Options{Addr: door, ReadTimeout: giveUpTime, AutoPipelineOptions: inOptions}))
		defer c.Close()
		for j, create := range []func(*redis.AutoPipelineOptions) (*redis.AutoPipeliner, error){c.AutoPipelineWithOptions, c.AsyncAutoPipelineWithOptions} {
			calls, err := create(full)
			s.must(err)
			var callers sync.WaitGroup
			for caller := range 8 {
				callers.Go(func() {
					for want := range int64(5) {
						if sum, err := calls.Incr(s.context(), fmt.Sprint(i, j, caller)).Result(); sum != want+1 || err != nil {
							t.Errorf("addition %d gave %d, %v", want, sum, err)
							return
						}
					}
				})
			}
			callers.Wait()
		}
	}
}

func TestTheWrapperOfGoRedisTurnsOffReplicaReadsAndRefusesARing(t *testing.T) {
	t.Parallel()
	cluster := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{RouteRandomly: true}))
	defer cluster.Close()
	if o := cluster.Options(); o.ReadOnly || o.RouteRandomly {
		t.Error("it still reads from replicas")
	}
	ring := redis.NewRing(&redis.RingOptions{})
	defer ring.Close()
	defer func() {
		if recover() == nil {
			t.Error("a ring was wrapped")
		}
	}()
	goredis.Wrap(ring)
}

func TestAWrappedGoRedisCallsAWriteWithAnIDUnknownIfItsResendCannotConnect(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	var down atomic.Bool
	c := goredis.Wrap(redis.NewClient(&redis.Options{ReadTimeout: giveUpTime, Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
		if down.Load() {
			return nil, errors.New("the proxy is down")
		}
		return dialTCP(ctx, s.topology.Hosts[1])
	}}))
	defer c.Close()
	ended := make(chan error, 1)
	go func() { ended <- c.Do(t.Context(), "ONCE", 7, 1, 0, 0, "INCR", "b").Err() }()
	first := s.next()
	down.Store(true)
	cut(s.servers[1])
	first.answer(":1\r\n")
	if err := receive(t, ended); !errors.Is(err, goredis.ErrUnknown) {
		t.Errorf("the applied write got %v", err)
	}
}

// go-redis gives all of a pipeline's replies 5 s. Below level 3 one slot's writes commit one after another.
func TestALongPipelineOfGoRedisGetsNoError(t *testing.T) {
	if testing.Short() {
		t.Skip("this takes over 5 s, since go-redis shares its timers, and so cannot run on the fake clock")
	}
	t.Parallel()
	const adds = 1000
	s := newStage(t, ServerOptions{})
	s.slowDown()
	_, door := s.door()
	add := func(ctx context.Context, key string, o *redis.Options) (sum int64, err error) {
		c := goredis.Wrap(redis.NewClient(o))
		defer c.Close()
		var last *redis.IntCmd
		_, err = c.Pipelined(ctx, func(p redis.Pipeliner) error {
			for range adds {
				last = p.Incr(ctx, key)
			}
			return nil
		})
		return last.Val(), err
	}
	began := time.Now()
	if sum, err := add(t.Context(), "b", &redis.Options{Addr: door}); err != nil || sum != adds || time.Since(began) <= 5*time.Second {
		t.Errorf("after %v the sum is %d: %v", time.Since(began), sum, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := add(ctx, "a", &redis.Options{Addr: door, ContextTimeoutEnabled: true}); err == nil {
		t.Error("a pipeline has outlasted its context")
	}
}
