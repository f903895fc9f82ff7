package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
)

// inSlots returns a command for each of n slots.
func inSlots(n int, name string) (lines []string) {
	for i, used := 0, map[int]bool{}; len(lines) < n; i++ {
		if key := fmt.Sprint("k", i); !used[Slot(key)] {
			used[Slot(key)], lines = true, append(lines, name+" "+key)
		}
	}
	return lines
}

// holdRequests keeps the stage's requests unanswered. The function that it returns has them all run.
func (s *stage) holdRequests(most int) (resume func()) {
	s.asked = make(chan asked, most)
	return func() {
		s.automatic.Store(true)
		for synctest.Wait(); len(s.asked) > 0; {
			s.next().answer("$-1\r\n")
		}
	}
}

func TestManyPipelinesTakeTurnsAtTheGroupsAndASmallCommandPasses(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const clients, depth = 200, 128
		resume, door := s.holdRequests(2*clients*depth), s.doorWith(ServerOptions{})
		var crowd []*terminal
		for range clients {
			crowd = append(crowd, door.connect().send(inSlots(depth, "GET")...))
		}
		if time.Sleep(20 * time.Millisecond); len(s.asked) > 17_000 {
			t.Errorf("%d requests are at the groups", len(s.asked))
		}
		s.automatic.Store(true)
		door.connect().send("INCR b").expect(":1")
		resume()
		for _, c := range crowd {
			c.expect(slices.Repeat([]string{"$-1"}, depth)...)
		}
	})
}

func TestPipelinesBeyondTheMemoryWaitInTheirSocketsAndASmallCommandPasses(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const clients, depth = 40, 200
		resume, door := s.holdRequests(2*clients*depth), s.doorWith(ServerOptions{MaxBufferedBytes: 1 << 20})
		var crowd []*terminal
		for range clients {
			crowd = append(crowd, door.connect().send(inSlots(depth, "GET")...))
			synctest.Wait()
		}
		time.Sleep(20 * time.Millisecond)
		s.automatic.Store(true)
		door.connect().send("INCR b").expect(":1")
		resume()
		for _, c := range crowd {
			c.expect(slices.Repeat([]string{"$-1"}, depth)...)
		}
	})
}

func TestCommandsThatWaitForAGroupAreRefusedOnceOneHasTimedOutThere(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const depth = 6000
		resume, began := s.holdRequests(2*depth), time.Now()
		c := s.atNewDoor().send(inSlots(depth, "GET")...).expect(slices.Repeat([]string{"-ERR not run"}, depth)...)
		if time.Since(began) > 9*time.Second { // Some start just before their own group has timed out.
			t.Errorf("it took %v", time.Since(began))
		}
		resume()
		c.send("INCR b").expect(":1")
	})
}

func TestAReplyWaitsOnlyBrieflyForThoseOfALongBacklog(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const depth = 6000
		resume, began := s.holdRequests(2*depth), time.Now()
		c := s.terminal(1).send(inSlots(depth, "GET")...)
		first := s.next()
		synctest.Wait()
		first.answer("$-1\r\n")
		if c.expect("$-1"); time.Since(began).Round(100*time.Millisecond) != 500*time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
		resume()
		c.expect(slices.Repeat([]string{"$-1"}, depth-1)...)
	})
}

func TestADoorRefusesTaggedCommandsBeyondAGroupsShare(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const share = maxTagged / 2
		resume, c := s.holdRequests(maxTagged), s.atNewDoor()
		c.send("CLUSTER INFO").bulk() // The door has then reached the hosts.
		c.sendUnmarked(slices.Repeat([]string{"TAG 1 GET " + keyOne}, share+1)...).expect("*4", ":1", ":", ":", "-TRYAGAIN")
		time.Sleep(20 * time.Millisecond)
		s.automatic.Store(true)
		s.network.terminal(s.t, c.RemoteAddr().String()).send("TAG 2 GET "+keyTwo).expect("*4", ":2", ":", ":", "$-1")
		_ = c.Close()
		resume()
	})
}

func TestInALastingOverloadADoorRefusesAtOnceAndStillRetriesSmallCommands(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		c, large := s.atNewDoor(), "SET b "+strings.Repeat("x", 1000)
		over := make(chan struct{})
		go func() {
			for {
				select {
				case a := <-s.asked:
					a.fail(afloat.ErrBusy)
				case <-over:
					return
				}
			}
		}()
		c.send(large).expect("-ERR not run")
		began := time.Now()
		if c.send(large).expect("-ERR not run"); time.Since(began) > 50*time.Millisecond {
			t.Errorf("the second refusal took %v", time.Since(began))
		}
		over <- struct{}{}
		for _, line := range []string{"SET b 1", large} {
			c.send(line)
			s.next().fail(afloat.ErrBusy)
			s.next().answer("+OK\r\n")
			c.expect("+OK")
			time.Sleep(time.Second)
		}
	})
}
