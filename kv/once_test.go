package kv

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

// goRedis returns a client of a door inside host 1.
func (s *service) goRedis() *redis.ClusterClient {
	_, door := openDoor(s.t, loopback, DoorOptions{Local: s.servers[1], Hosts: ClientOptions{Patience: oneAttempt}})
	c := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{door}, ReadTimeout: giveUpTime}))
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestAnIDThatIsReusedForAnotherCommandIsAnError(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	c, ctx := s.goRedis(), s.context()
	s.must(c.Do(ctx, "ONCE", 7, 1, 0, 0, "INCRBY", "k", 100).Err())
	if sum, err := c.Do(ctx, "ONCE", 7, 1, 0, 0, "INCRBY", "k", 5).Result(); err == nil || !strings.HasPrefix(err.Error(), "ERR the request id was used") {
		t.Errorf("another command got %v, %v", sum, err)
	}
	if sum, err := c.Do(ctx, "ONCE", 7, 1, 0, 0, "INCRBY", "k", 100).Int(); sum != 100 || c.Get(ctx, "k").Val() != "100" {
		t.Errorf("the retry got %d, %v", sum, err)
	}
}

func TestAGroupServesAnyNumberOfClientsAndThoseThatItHasForgotten(t *testing.T) {
	t.Parallel()
	const workers, each = 50, 85 // more clients in all than a group remembers
	s := newService(t, ServerOptions{})
	idle, stock, ctx := s.dial(ClientOptions{}), s.goRedis(), s.context()
	s.must(stock.Do(ctx, "ONCE", 7, 1, 0, 0, "INCRBY", "k", 1).Err())
	s.must(stock.Incr(ctx, "{k}door").Err())
	_, err := idle.IncrBy(ctx, "k", 1)
	s.must(err)

	var running sync.WaitGroup
	var failure atomic.Pointer[error]
	for range workers {
		running.Go(func() {
			for range each {
				c, err := Dial(t.Context(), ClientOptions{Addrs: []string{s.topology.Hosts[1]}})
				if err == nil {
					_, err = c.IncrBy(t.Context(), "k", 1)
					_ = c.Close()
				}
				if err != nil {
					failure.Store(&err)
					return
				}
			}
		})
	}
	if running.Wait(); failure.Load() != nil {
		t.Fatal(*failure.Load())
	}
	ctx = s.context()
	if sum, err := idle.IncrBy(ctx, "k", 1); sum != workers*each+3 || err != nil {
		t.Errorf("the client that was idle got %d, %v", sum, err)
	}
	if sum, err := stock.Incr(ctx, "{k}door").Result(); sum != 2 || err != nil {
		t.Errorf("the door that was idle got %d, %v", sum, err)
	}
	// This write did run, so its late retry must neither run nor be called "not applied".
	late := fmt.Sprint(stock.Do(ctx, "ONCE", 7, 1, 0, 0, "INCRBY", "k", 1).Err())
	if !strings.HasPrefix(late, "TOOOLD") || strings.Contains(late, "not applied") {
		t.Errorf("a late retry got %q", late)
	}
}

// go-redis takes the client's id for the key. That does no harm, since a door serves all keys on one connection.
func TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	c := s.goRedis()
	for seq := 1; seq <= 50; seq++ {
		key, pipe, ctx := fmt.Sprint("k", seq), c.Pipeline(), s.context()
		pipe.Do(ctx, "ONCE", 7, seq, seq, 0, "SET", key, "v")
		get := pipe.Get(ctx, key)
		if _, err := pipe.Exec(ctx); get.Val() != "v" {
			t.Fatalf("the GET of %s behind its SET gave %q, %v", key, get.Val(), err)
		}
	}
}

const paymentWithID, perhapsEarlier = "ONCE 5 6 3 4 INCR b", "-UNKNOWN an earlier attempt with this id may be applied; this one got "

func TestAWriteWithItsClientsIDIsCalledNotAppliedOnlyIfThatHoldsForEveryAttempt(t *testing.T) {
	atServerAndDoor(t, ServerOptions{}, func(_ *testing.T, s entrance) {
		c := s.connect().sendUnmarked(paymentWithID, paymentWithID)
		s.next().fail(afloat.ErrDiskFull)
		c.expect(perhapsEarlier+"DISKFULL", perhapsEarlier+"ERR an earlier command")
		s.connect().sendUnmarked("SELECT 1", paymentWithID).expect("-ERR SELECT", perhapsEarlier+"ERR not run")
		s.connect().sendUnmarked("MULTI", paymentWithID).expect("+OK", perhapsEarlier+"ERR transactions")

		c = s.connect().send("INCR b")
		s.next().fail(afloat.ErrDiskFull)
		c.expect("-DISKFULL").send(paymentWithID)
		s.next().answer(string(command.ReplyOverflow))
		c.expect("-ERR incr").send("ONCE 5 7 3 4 INCRBY b x").expect("-ERR value").send("ONCE 5 7 3 4 DEL a b").expect("-CROSSSLOT")

		c = s.connect().send("TAG 1 " + paymentWithID)
		s.next().fail(afloat.ErrDiskFull)
		c.expect("*4", ":1", ":", ":", "-DISKFULL")
	})
}

func TestAResendThatFindsNoLeaderOrLacksThePasswordIsNotCalledNotApplied(t *testing.T) {
	onFakeClock(t, ServerOptions{Password: "secret"}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).sendUnmarked(paymentWithID, "AUTH secret", paymentWithID)
		s.next().fail(afloat.ErrUnavailable)
		c.expect(perhapsEarlier+"NOAUTH", "+OK", perhapsEarlier+"ERR not run")
	})
}
