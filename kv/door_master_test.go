package kv

import (
	"context"
	"maps"
	"slices"
	"testing"
)

// The door of a host that is empty and cut off accepts connections, and can serve nothing.
func TestADoorThatHasReachedNoHostIsNotNamedAsMaster(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		hosts := ClientOptions{Addrs: slices.Collect(maps.Values(s.topology.Hosts))}
		master := func(self string) string {
			_, addr := openDoor(t, s.network, DoorOptions{Hosts: hosts, AtHosts: true, Self: self})
			return s.masterAt(addr)
		}
		first, other := master(s.topology.Hosts[1]), ""
		for id, addr := range s.topology.Hosts {
			if addr == first {
				_ = s.servers[id].Shutdown(t.Context())
			} else {
				other = addr
			}
		}
		lost, err := NewDoor(DoorOptions{Local: NewStandby(9, ServerOptions{Topology: func() *Topology { return nil }}), AtHosts: true, Self: first})
		if err != nil {
			t.Fatal(err)
		}
		l := s.network.mustListen(t, first)
		go func() { _ = lost.Serve(l) }()
		t.Cleanup(func() { _ = lost.Shutdown(context.Background()) })
		s.network.terminal(t, first).send("GET b").expect("-ERR not run: the door has not reached the hosts")
		if got := master(other); got == first {
			t.Errorf("a sound door sends cluster clients to %s, which serves nothing", got)
		}
	})
}
