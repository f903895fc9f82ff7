package kv

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAGroupRemembersAClientThoughSevenOthersNeverSayDone(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	s.raise()
	const pay = "ONCE 8412 1 0 0 INCRBY {a}balance 100"
	c := dialTerminal(t, s.topology.Hosts[s.topology.Groups[s.topology.IndexOf(Slot("a"))].Members[0]]).send(pay).expect(":100")
	for client := 1; client <= 7; client++ {
		for low := 1; low < 10_000; low += 1000 {
			var writes []string
			for seq := low; seq < low+1000; seq++ {
				writes = append(writes, fmt.Sprintf("TAG %d ONCE %d %d 0 0 INCR {a}count", seq, client, seq))
			}
			_ = c.SetDeadline(time.Now().Add(giveUpTime))
			c.send(writes...).expect(slices.Repeat([]string{"*4", ":", ":", ":", ""}, len(writes))...)
		}
	}
	c.send(pay).expect(":100")
}
