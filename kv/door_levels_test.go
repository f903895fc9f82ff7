package kv

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

func TestAnMSetBelowItsLevelIsRefusedThoughItsHostRestarts(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.atNewDoor().send("MSET b 1")
		s.next().fail(afloat.ErrUnknown)
		s.next().fail(afloat.ErrLevel)
		c.expect("-FEATURE")
	})
}

func TestADoorTakesAnMSetAsSoonAsItsLevelIsActiveAndItsProbeLeavesNoKey(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	_, addr := openDoor(t, loopback, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}})
	dialTerminal(t, addr).named("node-redis").send("MSET b 1").expect("-FEATURE")
	s.raise()
	probed := string(command.Key(readIn(Slot("b"), indexPrefix).entry))
	dialTerminal(t, addr).named("node-redis").send("MSET b 2", "GET b", "GET "+probed).expect("+OK", "$1", "2", "$-1")
}
