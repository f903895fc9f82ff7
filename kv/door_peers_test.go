package kv

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// bulk reads a reply that is a string.
func (c *terminal) bulk() string {
	c.t.Helper()
	var size int
	c.awaits = false
	line, _ := c.in.ReadString('\n')
	if _, err := fmt.Sscanf(line, "$%d", &size); err != nil {
		c.t.Fatalf("read %q; want a string", line)
	}
	text := make([]byte, size+2)
	_, _ = io.ReadFull(c.in, text)
	return string(text)
}

// changingFleet has hosts come and go. Each client address leads to a server, which answers a door's check as an older door would.
type changingFleet struct {
	*stage
	current atomic.Pointer[Topology]
	hosts   map[afloat.HostID]*Server
}

func (s *stage) changingFleet(hosts afloat.HostID) *changingFleet {
	s.automatic.Store(true)
	f := &changingFleet{stage: s, hosts: map[afloat.HostID]*Server{}}
	f.current.Store(&Topology{Groups: []Group{{ID: 1}}, Hosts: map[afloat.HostID]string{}})
	for id := range hosts {
		f.add(id + 1)
	}
	return f
}

func (f *changingFleet) add(id afloat.HostID) {
	l, old := f.network.mustListen(f.t, "127.0.0.1:0"), f.current.Load()
	t := &Topology{Groups: []Group{{ID: 1, Members: append([]afloat.HostID{id}, old.Groups[0].Members...)}}, Hosts: maps.Clone(old.Hosts)}
	t.Hosts[id] = l.Addr().String()
	f.current.Store(t)
	f.hosts[id] = newServer(id, func(afloat.GroupID) replica { return stageReplica{f.stage, id} }, ServerOptions{Topology: f.current.Load})
	f.hosts[id].cluster = f.servers[1].cluster
	serve(f.t, f.hosts[id], l)
}

// doorOf opens a host's door. It connects through dial, unless that is nil.
func (f *changingFleet) doorOf(id afloat.HostID, dial func(context.Context, string) (net.Conn, error)) string {
	self := f.current.Load().Hosts[id]
	_, addr := openDoor(f.t, f.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{self}, Dial: dial}, AtHosts: true, Self: self})
	return addr
}

func (s *stage) masterAt(door string) string {
	return regexp.MustCompile(`(\S+)@.* 0-16383`).FindStringSubmatch(s.network.terminal(s.t, door).send("CLUSTER NODES").bulk())[1]
}

func TestAMachinesMasterChangesOnlyToANewHostAndAllDoorsAgree(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		f := s.changingFleet(3)
		first := f.doorOf(1, nil)
		master := f.masterAt(first)
		for id := afloat.HostID(4); id < 60; id++ {
			f.add(id)
			time.Sleep(11 * time.Second) // A door asks every 5 s which hosts there are.
			atNew, atFirst := f.masterAt(f.doorOf(id, nil)), f.masterAt(first)
			if atNew != atFirst || atNew != master && atNew != f.current.Load().Hosts[id] {
				t.Fatalf("the master was %s; the door of host %d names %s, and the first %s", master, id, atNew, atFirst)
			}
			master = atNew
		}
	})
}

func TestAFrozenDoorIsNotNamedAndCostsLessThanIORedisWaits(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		f := s.changingFleet(3)
		frozen, silent := f.masterAt(f.doorOf(1, nil)), s.network.mustListen(t, "127.0.0.1:0")
		defer silent.Close()
		sound := afloat.HostID(1)
		if frozen == f.current.Load().Hosts[1] {
			sound = 2
		}
		door := f.doorOf(sound, func(ctx context.Context, addr string) (net.Conn, error) {
			return s.network.dial(ctx, strings.Replace(addr, frozen, silent.Addr().String(), 1))
		})
		master := ""
		for range 5 {
			began := time.Now()
			if master = f.masterAt(door); time.Since(began) > 800*time.Millisecond {
				t.Errorf("the answer took %v", time.Since(began))
			}
			time.Sleep(time.Second)
		}
		if master == frozen {
			t.Error("the frozen door is still the master")
		}
	})
}

func TestADoorThatIsCutOffFromTheOtherHostsSaysSo(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		f := s.changingFleet(3)
		s.network.terminal(t, f.doorOf(1, nil)).send("CLUSTER REACH").expect("+OK")
		s.network.terminal(t, f.doorOf(1, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != f.current.Load().Hosts[1] {
				return nil, errSilent
			}
			return s.network.dial(ctx, addr)
		})).send("CLUSTER REACH").expect("-CLUSTERDOWN the door reaches no other")
	})
}

func TestADoorHearsOfNewHostsBeforeTheOldOnesAreGone(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		f := s.changingFleet(1)
		c := s.network.terminal(t, f.doorOf(1, nil)).send("INCR a").expect(":1")
		f.add(2)
		time.Sleep(6 * time.Second)
		s.leader.Store(2)
		if err := f.hosts[1].Shutdown(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.send("INCR a").expect(":2")
	})
}

func (s *stage) loseSecondGroup() {
	s.automatic.Store(true)
	for id, server := range s.servers {
		server.replica = func(group afloat.GroupID) replica {
			return map[afloat.GroupID]replica{1: stageReplica{s, id}, 2: noReplica{}}[group]
		}
	}
}

func TestAHealthCheckOfIORedisBesideAClusterClientFindsTheExactLineOfAFailure(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		if info := s.infoBesideAClusterClient().bulk(); !strings.HasPrefix(info, "cluster_state:fail\r\ncluster_slots") || !strings.Contains(info, "slots_fail:8192") {
			t.Errorf("it got %q", info)
		}
	})
}

// infoBesideAClusterClient has ioredis ask for the state while a group is down.
func (s *stage) infoBesideAClusterClient() *terminal {
	s.loseSecondGroup()
	_, door := s.door()
	s.masterAt(door)
	return s.network.terminal(s.t, door).named("ioredis").send("CLUSTER INFO")
}

func TestEveryClientIsToldOfThreeDoors(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		door := s.changingFleet(3).doorOf(1, nil)
		for _, greeting := range []string{"SETINFO LIB-NAME ioredis", "SETNAME ioredis-cluster(refresher)", "SETNAME other"} {
			s.network.terminal(t, door).send("CLIENT "+greeting, "CLUSTER SLOTS").expect("+OK", "*1", "*5")
		}
	})
}
