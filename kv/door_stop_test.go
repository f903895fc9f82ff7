package kv

import (
	"context"
	"sync"
	"testing"
	"time"
)

// stopWithin begins to shut a door down, and returns a function that waits for the end.
func stopWithin(t *testing.T, door *Door, limit time.Duration) (wait func()) {
	var stop sync.WaitGroup
	stop.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		if err := door.Shutdown(ctx); err != nil {
			t.Error(err)
		}
	})
	return stop.Wait
}

// If the door closed first, the client's next write would be reset, and Node would drop the replies that it has not read.
func TestAStoppingDoorWaitsForABusyIORedisToClose(t *testing.T) {
	for _, greeting := range []string{"client setinfo LIB-NAME ioredis", "info"} {
		t.Run(greeting, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.automatic.Store(true)
				door, addr := s.door()
				c := s.network.terminal(t, addr).sendArrays(greeting).sendArrays("incr a")
				defer stopWithin(t, door, 13*time.Second)()
				defer c.Close()
				if time.Sleep(5 * time.Second); door.Stats().Connections != 1 {
					t.Error("the door has closed the connection")
				}
			})
		})
	}
}

func TestAStoppingDoorAnswersAWriteThatOutlastsIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		door, addr := openDoor(t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}, Patience: time.Hour}})
		c := s.network.terminal(t, addr).named("ioredis").send("INCR a", "INCR a")
		defer s.next().answer(":1\r\n")
		defer stopWithin(t, door, 13*time.Second)()
		c.expect("-UNKNOWN", behindFailure).expectEnd()
	})
}

// Up to 5.3 ioredis gives no name, and writes in lower case as go-redis does. It has no timeout.
func TestAnOldIORedisIsNotHurriedLikeGoRedis(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).sendArrays("info")
		c.bulk()
		c.sendArrays("incr a")
		time.Sleep(3500 * time.Millisecond)
		s.next().answer(":1\r\n")
		c.expect(":1")
	})
}

func TestAnIdleRedisPyThatBeganWithInfoHoldsNoStopUp(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		door, addr := s.door()
		s.network.terminal(t, addr).sendArrays("INFO").bulk()
		began := time.Now()
		if stopWithin(t, door, 13*time.Second)(); time.Since(began) > time.Second {
			t.Errorf("the stop took %v", time.Since(began))
		}
	})
}
