package kv

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// A client keeps a slot's redirected commands in order only if they are all sent to one host. In a planned restart the
// port is served by a standby, which redirects everything. The command whose slot is the 1,025th to be closed goes
// to one member at random, and the next command for its key to another, so that go-redis runs the two at once.
func TestAWidePipelineKeepsEachKeysOrderThroughAHostThatIsRestarting(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l := listen(t, "127.0.0.1:0")
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{4, 1, 2, 3}}}, Hosts: map[afloat.HostID]string{4: l.Addr().String()}}
	for id, addr := range s.topology.Hosts {
		topology.Hosts[id] = addr
	}
	serve(t, NewStandby(4, ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond}), l)

	for round := range 40 {
		c := redis.NewClusterClient(&redis.ClusterOptions{
			ReadTimeout: giveUpTime,
			ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) { // as it learned them before the restart
				return []redis.ClusterSlot{{Start: 0, End: Slots - 1, Nodes: []redis.ClusterNode{{Addr: l.Addr().String()}}}}, nil
			},
		})
		pipe := c.Pipeline()
		for i := range 1500 {
			pipe.Set(t.Context(), fmt.Sprint(round, "-", i), "first", 0)
			pipe.Set(t.Context(), fmt.Sprint(round, "-", i), "second", 0)
		}
		_, err := pipe.Exec(t.Context())
		if _ = c.Close(); err != nil {
			continue // a clear refusal
		}
		for i := range 1500 {
			s.mu.Lock()
			value := string(s.machine.get(fmt.Append(nil, round, "-", i)))
			s.mu.Unlock()
			if !strings.Contains(value, "second") {
				t.Fatalf("in round %d every SET was acknowledged, and key %d was set to first and then to second; it holds %q", round, i, value)
			}
		}
	}
}

// A large command that is refused for lack of memory is not parsed, so it is redirected as if it were of slot 0. The
// next command for the same key is redirected by its true slot, and so to another host, where it can overtake.
func TestALargeCommandThatIsNotReadIsRedirectedWithTheRestOfItsSlot(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l := listen(t, "127.0.0.1:0")
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{1, 2}}, {ID: 2, Members: []afloat.HostID{1, 3}}},
		Hosts:  map[afloat.HostID]string{1: l.Addr().String(), 2: s.topology.Hosts[2], 3: s.topology.Hosts[3]},
	}
	options := ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond, MaxBufferedBytes: 64 << 10}
	serve(t, newServer(1, func(afloat.GroupID) replica { return stageReplica{s, 1} }, options), l)

	// The first two commands make this a connection that pipelines.
	c := dialTerminal(t, l.Addr().String()).send("GET "+keyOne, "GET "+keyOne).expect("$-1", "$-1")
	c.send("*3\r\n$3\r\nSET\r\n$1\r\n"+keyTwo+"\r\n$70000", strings.Repeat("x", 70_000), "SET "+keyTwo+" second")
	first, _ := c.in.ReadString('\n')
	second, _ := c.in.ReadString('\n')
	if strings.HasPrefix(first, "-MOVED ") && !strings.HasPrefix(second, "-ERR ") && first != second {
		t.Fatalf("two SETs of one key got %q and %q", first, second)
	}
}

func TestASlotsRedirectsNameOneHostThoughItsLeaderChanges(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.servers[2].catchingUp.Store(true)
	var reads []string
	for i := range 2 * maxClosedSlots {
		reads = append(reads, fmt.Sprint("GET ", i))
	}
	c := s.terminal(2).send(append(reads, "SET b 1")...).expect(slices.Repeat([]string{"-MOVED"}, len(reads))...).expect(s.movedTo(1))
	s.leader.Store(3)
	c.send("SET b 2").expect(s.movedTo(1))
}
