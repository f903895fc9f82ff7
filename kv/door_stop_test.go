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

func TestAStoppingDoorAnswersAWriteThatOutlastsIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		door, addr := openDoor(t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}, Patience: time.Hour}})
		c := s.network.terminal(t, addr).named("ioredis").send("INCR a", "INCR a")
		defer s.next().answer(":1\r\n")
		defer stopWithin(t, door, 13*time.Second)()
		c.expect("-UNKNOWN", behindFailure).expectEnd()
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
