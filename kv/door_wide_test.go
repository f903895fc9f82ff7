package kv

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

func TestADoorAmongHundredsOfSlowLinksLearnsTheTopologyFromItsOwnHost(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		own := s.topology.Hosts[1]
		hosts := ClientOptions{Addrs: []string{own}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != own {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return s.network.dial(ctx, addr)
		}}
		for i := range 600 {
			hosts.Addrs = append(hosts.Addrs, fmt.Sprint("far-", i))
		}
		d, _ := openDoor(t, s.network, DoorOptions{Self: own, Hosts: hosts})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := d.Ready(ctx); err != nil {
			t.Fatal(err)
		}
	})
}

func TestADoorsFirstCommandSendsNoBurstOfReadsToThousandsOfGroups(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		var reads atomic.Int64
		s.topology.Groups = slices.Repeat(s.topology.Groups[:1], 4000)
		s.servers[1].replica = func(afloat.GroupID) replica { return countingReads{stageReplica{s, 1}, &reads} }
		_, addr := s.door()
		s.network.terminal(t, addr).send("GET a").expect("$-1")
		if time.Sleep(time.Second); reads.Load() > 800 {
			t.Errorf("the door made %d reads in its first second", reads.Load())
		}
	})
}

// doorAmongHundreds returns the address of a door at host 1, and the number of its dials to any of 600 more hosts. Those hold all but the first of 4,000 groups, and never answer.
func (s *stage) doorAmongHundreds() (addr string, farDials *atomic.Int64) {
	own := s.topology.Hosts[1]
	s.topology.Groups = s.topology.Groups[:1]
	for i := range afloat.HostID(3999) {
		s.topology.Hosts[4+i%600] = fmt.Sprint("far-", i%600)
		s.topology.Groups = append(s.topology.Groups, Group{ID: afloat.GroupID(2 + i), Members: []afloat.HostID{4 + i%600}})
	}
	farDials = new(atomic.Int64)
	_, addr = openDoor(s.t, s.network, DoorOptions{Self: own, Hosts: ClientOptions{Addrs: []string{own}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if strings.HasPrefix(addr, "far-") {
			farDials.Add(1)
			return nil, net.ErrClosed
		}
		return s.network.dial(ctx, addr)
	}}})
	return addr, farDials
}

func TestADoorConnectsOnlyToTheHostsThatItNeeds(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		addr, farDials := s.doorAmongHundreds()
		s.network.terminal(t, addr).send("INCR " + string(command.Key(readIn(0, "k").entry))).expect(":1")
		if time.Sleep(time.Minute); farDials.Load() != 0 {
			t.Errorf("it has dialled %d other hosts", farDials.Load())
		}
	})
}

func TestADoubtFetchesTheTopologyOnlyIfThatHasChanged(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		c := s.dial(ClientOptions{Dial: s.network.dial})
		if c.settleDoubt() {
			t.Error("it has fetched the topology that it had")
		}
		s.topology.Groups = []Group{s.topology.Groups[0], {ID: 2, Members: []afloat.HostID{2, 3}}}
		if !c.settleDoubt() || len(c.Topology().Groups[1].Members) != 2 {
			t.Errorf("after a move it has %+v", c.Topology().Groups)
		}
	})
}

func TestADoorLearnsTheLeadersAndIndexesOfAHostsGroupsAtOnce(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.showsIndexReads.Store(true)
		s.servers[1].groups = func(context.Context) ([]afloat.GroupStatus, error) {
			return []afloat.GroupStatus{{Group: 1, Leader: 1, Commit: 5}, {Group: 2, Leader: 3, Commit: 6}}, nil
		}
		_, addr := s.door()
		c := s.network.terminal(t, addr).send("GET " + keyOne)
		s.next().answer("$-1\r\n")
		c.expect("$-1")
		time.Sleep(time.Second)
		c.send("INCR " + keyTwo)
		a := s.next()
		if a.answer(":1\r\n"); a.host != 3 || a.ID.After != 6 {
			t.Errorf("host %d was the first to be asked, with the id %+v", a.host, a.ID)
		}
		c.expect(":1")
	})
}

func TestADoorDoesNotConnectToEveryHostOfAFleetThatIsSlowOrHasNoTopology(t *testing.T) {
	for name, slow := range map[string]bool{"slow": true, "unfounded": false} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				var dials atomic.Int64
				var mended atomic.Bool
				server := newServer(1, s.servers[1].replica, ServerOptions{
					Topology: func() *Topology { return map[bool]*Topology{true: &s.topology}[mended.Load()] }, Logger: slog.New(slog.DiscardHandler),
				})
				server.cluster = s.servers[1].cluster
				listener := s.network.mustListen(t, "127.0.0.1:0")
				serve(t, server, listener)
				hosts := ClientOptions{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
					if dials.Add(1); slow && !mended.Load() {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return s.network.dial(ctx, listener.Addr().String())
				}}
				for i := range 600 {
					hosts.Addrs = append(hosts.Addrs, fmt.Sprint("far-", i))
				}
				d, _ := openDoor(t, s.network, DoorOptions{Hosts: hosts})
				if time.Sleep(time.Minute); dials.Load() > 50 {
					t.Errorf("it has made %d connections in a minute", dials.Load())
				}
				mended.Store(true)
				ctx, cancel := context.WithTimeout(t.Context(), deadTime+2*time.Second)
				defer cancel()
				if err := d.Ready(ctx); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}
