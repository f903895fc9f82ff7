package kv

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

func TestADoorPassesOnTheRefusalOfATaggedReadAtOnceAndRetriesAStockClients(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, addr := openDoor(t, inMemory, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}})
		c := inMemory.terminal(t, addr).send("TAG 1 GET b")
		s.next().fail(afloat.ErrBusy)
		refusedAt := time.Now()
		if c.expect("*4", ":1", ":", ":", "-TRYAGAIN the host is overloaded"); time.Since(refusedAt) > 100*time.Millisecond {
			t.Fatalf("the refusal took %v", time.Since(refusedAt))
		}
		c.send("GET b")
		s.next().fail(afloat.ErrBusy)
		s.next().answer("$-1\r\n")
		c.expect("$-1")
	})
}
