package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// openDoor serves a door until the test ends, and then checks that it has given back all its memory. It returns the door's address.
func openDoor(t testing.TB, n network, o DoorOptions) (*Door, string) {
	if o.Logger = slog.New(slog.DiscardHandler); o.Hosts.Dial == nil {
		o.Hosts.Dial = n.dial
	}
	d, err := NewDoor(o)
	if err != nil {
		t.Fatal(err)
	}
	l := n.mustListen(t, "127.0.0.1:0")
	served := make(chan error, 1)
	go func() { served <- d.Serve(l) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), giveUpTime)
		defer cancel()
		if err := d.Shutdown(ctx); err != nil {
			t.Error(err)
		}
		if err, held := <-served, d.Stats().BufferedBytes; err != nil || held != 0 && o.Local == nil {
			t.Errorf("Serve returned %v, with %d bytes held", err, held)
		}
	})
	return d, l.Addr().String()
}

// door opens a door that reaches the stage's hosts over the network.
func (s *stage) door() (*Door, string) {
	return openDoor(s.t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}})
}

// atNewDoor connects to a door of its own.
func (s *stage) atNewDoor() *terminal {
	_, addr := s.door()
	return s.network.terminal(s.t, addr)
}

func TestCommandIsAnsweredInTheFormThatGoRedis8Reads(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.terminal(1).send("COMMAND").expect("*", "*7", "$4", "auth", ":-2", "*0", ":0", ":0", ":0", "*0", "*7")
	})
}

// A pipeline of go-redis has 3 s, so this does not share the cores with other tests.
func TestADoorServesEveryKeyToPlainAndClusterClients(t *testing.T) {
	s := newService(t, ServerOptions{})
	for name, o := range map[string]DoorOptions{
		"beside": {Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}},
		"inside": {Local: s.servers[1]},
	} {
		_, addr := openDoor(t, loopback, o)
		for mode, c := range map[string]redis.UniversalClient{
			"plain":   goredis.Wrap(redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1})),
			"cluster": goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, MaxRedirects: -1})),
		} {
			pipe := c.Pipeline()
			var sums []*redis.IntCmd
			for i := range 400 {
				sums = append(sums, pipe.Incr(s.context(), fmt.Sprint(name, mode, i%40)))
			}
			last := pipe.Get(s.context(), fmt.Sprint(name, mode, 0))
			_, err := pipe.Exec(s.context())
			s.must(err)
			for i, sum := range sums {
				if sum.Val() != int64(i/40+1) || last.Val() != strconv.Itoa(10) {
					t.Fatalf("%s, %s: add %d gave %v, and the read %v", name, mode, i, sum, last)
				}
			}
			s.must(c.Close())
		}
	}
}

func TestADoorRetriesUnderOneRequestIDAndItsClientSeesOnlyTheResult(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, addr := s.door()
		c := s.network.terminal(t, addr).send("INCR b")
		a := s.next()
		id := a.ID
		for _, err := range []error{afloat.ErrUnknown, afloat.ErrBusy, afloat.ErrUnavailable, afloat.ErrNoReplica, afloat.ErrStopped} {
			a.fail(err)
			if a = s.next(); a.ID != id || id.Seq != 1 {
				t.Fatalf("after %v, %+v became %+v", err, id, a.ID)
			}
		}
		a.answer(":5\r\n")
		c.expect(":5")

		// A group remembers only so many clients, so all of a door's connections are one.
		other := s.network.terminal(t, addr).send("INCR b")
		a = s.next()
		if a.answer(":6\r\n"); a.ID.Client != id.Client || a.ID.Seq != 2 {
			t.Errorf("another connection's write had the id %+v, after %+v", a.ID, id)
		}
		other.expect(":6")
	})
}

func TestADoorPassesOnARefusalOnlyIfNoAttemptCanHaveBeenApplied(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, addr := s.door()
		c := s.network.terminal(t, addr)
		for err, want := range map[error]string{afloat.ErrDiskFull: perhapsEarlier + "DISKFULL ", afloat.ErrLevel: "-FEATURE ", afloat.ErrTooOld: "-TOOOLD 9 "} {
			c.send("ONCE 5 6 3 4 INCR b")
			a := s.next()
			if a.fail(err); a.ID != (afloat.RequestID{Client: 5, Seq: 6, Done: 3, After: 4}) {
				t.Errorf("the caller's id became %+v", a.ID)
			}
			c.expect(want).send("ONCE 5 6 3 4 INCR b")
			s.next().fail(afloat.ErrUnknown)
			s.next().fail(err)
			c.expect("-UNKNOWN the write may")
		}
	})
}

// A Go client may be given the address of a door beside an application.
func TestAGoClientWorksThroughADoor(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	_, door := openDoor(t, loopback, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}})
	c := s.dial(ClientOptions{Dial: func(ctx context.Context, _ string) (net.Conn, error) { return dialTCP(ctx, door) }})
	for i := range 40 {
		if sum, err := c.IncrBy(s.context(), fmt.Sprint(i%8), 1); sum != int64(i/8+1) || err != nil {
			t.Fatalf("addition %d gave %d, %v", i, sum, err)
		}
	}
	if err := c.MSet(s.context(), map[string][]byte{"k": nil}); !errors.Is(err, afloat.ErrLevel) || c.routeOf(0).Index() == 0 {
		t.Errorf("MSet gave %v, and the client has heard of index %d", err, c.routeOf(0).Index())
	}
}

func TestADoorInsideAHostOpensNoConnectionToItsOwnGroups(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		_, addr := openDoor(t, s.network, DoorOptions{Local: s.servers[1]})
		c := s.network.terminal(t, addr).send("INCR a", "SET b x", "GET b", "GET c").expect(":1", "+OK", "$1", "x", "$-1")
		for id, server := range s.servers {
			// The other hosts are only told of pipelines that may come again.
			if n := server.Stats(); n.Reads+n.Writes != 0 || n.Accepted > 1 || id == 1 && n.Accepted != 0 {
				t.Errorf("host %d has served %+v", id, n)
			}
		}
		s.leader.Store(2)
		c.send("INCR a").expect(":2").send("INCR a").expect(":3")
		if n := s.servers[2].Stats().Writes; n != 1 {
			t.Errorf("the new leader got %d writes", n)
		}
	})
}

// Its host may be starting, or be empty and cut off from the directory.
func TestADoorServesThoughItsOwnHostHasNoReplicaOrKnowsNoGroups(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		for i, known := range []*Topology{&s.topology, nil} {
			own := NewStandby(1, ServerOptions{Topology: func() *Topology { return known }})
			_, addr := openDoor(t, s.network, DoorOptions{Local: own, Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[2]}}})
			c := s.network.terminal(t, addr).send("INCR a").expect(fmt.Sprint(":", i+1))
			c.send("SET b word").expect("+OK").send("INCR b", "SET b behind").expect("-ERR value", behindFailure)
		}
	})
}

func TestADoorWaitsForHostsThatAreNotFoundedYet(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		s.cluster.Store(0)
		door, addr := s.door()
		c := s.network.terminal(t, addr).send("PING", "CLUSTER INFO", "INCR a").expect("+PONG", "$", "cluster_state:fail", "", "", "-ERR not run")
		time.Sleep(10 * time.Second)
		c.send("INCR a")
		time.Sleep(time.Second)
		s.cluster.Store(7)
		if c.expect(":1"); door.Cluster() != 7 {
			t.Errorf("it serves cluster %v", door.Cluster())
		}
	})
}

func TestADoorNeedsTLSAndPasswordsOnBothSides(t *testing.T) {
	t.Parallel()
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig(), Password: "inner"})
	s.automatic.Store(true)
	for inner, want := range map[string]string{"inner": ":1", "wrong": "-ERR not run"} {
		hosts := ClientOptions{Addrs: []string{s.topology.Hosts[1]}, TLS: guest.ClientConfig(), Password: inner}
		door, addr := openDoor(t, loopback, DoorOptions{Hosts: hosts, TLS: host.OpenServerConfig(), Password: "outer"})
		if err := door.Ready(t.Context()); errors.Is(err, ErrAuth) != (inner == "wrong") {
			t.Errorf("with the password %q, Ready gave %v", inner, err)
		}
		secure := tls.Client(dialTerminal(t, addr).Conn, guest.ClientConfig())
		c := terminalOn(t, secure)
		c.send("INCR a", "AUTH inner", "AUTH outer", "INCR a").expect("-NOAUTH", "-WRONGPASS", "+OK", want)
		if line, err := dialTerminal(t, addr).send("AUTH outer").in.ReadString('\n'); err == nil {
			t.Errorf("a client without TLS was told %q", line)
		}
	}
}

// countingReads is a replica that counts its reads, and gives each answer the index 7.
type countingReads struct {
	replica
	reads *atomic.Int64
}

func (r countingReads) SubmitRead(_ []byte, done func(afloat.Result, error)) {
	r.reads.Add(1)
	done(afloat.Result{Data: resp.Nil, Index: 7}, nil)
}

func TestAWriteToAQuietGroupCostsOneRoundTrip(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const groups = 4000
		var reads atomic.Int64
		s.topology.Groups = slices.Repeat(s.topology.Groups[:1], groups)
		s.servers[1].replica = func(afloat.GroupID) replica { return countingReads{stageReplica{s, 1}, &reads} }
		s.servers[1].groups = func(context.Context) ([]afloat.GroupStatus, error) {
			return []afloat.GroupStatus{{Group: 1, Leader: 1, Commit: 7}}, nil
		}
		_, addr := s.door()
		c := s.network.terminal(t, addr).send("GET a").expect("$-1")
		write := func(key string) (took int64) {
			time.Sleep(time.Hour)
			before := reads.Load()
			_ = c.SetDeadline(time.Now().Add(giveUpTime))
			c.send("INCR " + key)
			a := s.next()
			if a.answer(":1\r\n"); a.ID.After != 7 {
				t.Errorf("the write had the id %+v", a.ID)
			}
			c.expect(":1")
			return reads.Load() - before
		}
		for i := range 100 {
			if n := write(fmt.Sprint(i % 50)); n != 0 {
				t.Fatalf("write %d cost %d reads", i, n)
			}
		}

		// A group that forgets the door within an hour is asked for its index first, from then on.
		time.Sleep(time.Hour)
		_ = c.SetDeadline(time.Now().Add(giveUpTime))
		c.send("INCR 49")
		s.next().fail(afloat.ErrTooOld)
		s.next().answer(":1\r\n")
		if c.expect(":1"); write("49") != 1 {
			t.Error("the door still trusts that group's index")
		}
	})
}

func TestClusterInfoSaysWhenAGroupHasNoQuorum(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, door := s.door()
		for _, addr := range []string{door, s.topology.Hosts[2]} {
			for _, state := range []string{"ok", "fail", "ok"} {
				s.showsIndexReads.Store(state == "fail") // Nobody then answers them.
				time.Sleep(time.Second)
				s.network.terminal(t, addr).send("CLUSTER INFO").expect("$", "cluster_state:"+state)
				for time.Sleep(time.Second); len(s.asked) > 0; {
					s.next().fail(afloat.ErrUnavailable)
				}
			}
		}
	})
}

func TestAllDoorsNameOneMasterThatAcceptsConnections(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	nodes := func(o DoorOptions) (addrs []string) {
		o.Hosts.Addrs = slices.Collect(maps.Values(s.topology.Hosts))
		_, addr := openDoor(t, loopback, o)
		c := goredis.Wrap(redis.NewClient(&redis.Options{Addr: addr}))
		defer c.Close()
		slots, err := c.ClusterSlots(t.Context()).Result() //nolint:staticcheck // cluster clients still send it
		if err != nil || len(slots) != 1 || slots[0].Start != 0 || slots[0].End != Slots-1 {
			t.Fatalf("the slots are %+v, %v", slots, err)
		}
		for _, node := range slots[0].Nodes {
			addrs = append(addrs, strings.Replace(node.Addr, addr, "itself", 1))
		}
		return addrs
	}
	if got := nodes(DoorOptions{}); !slices.Equal(got, []string{"itself"}) {
		t.Errorf("a door beside an application names %q", got)
	}
	all := nodes(DoorOptions{AtHosts: true, Self: s.topology.Hosts[1]})
	if other := nodes(DoorOptions{AtHosts: true, Self: s.topology.Hosts[2]}); len(all) != 3 || !slices.Equal(all, other) {
		t.Fatalf("one door names %q, and another %q", all, other)
	}
	for id, addr := range s.topology.Hosts {
		if addr == all[0] {
			_ = s.servers[id].Shutdown(t.Context())
		}
	}
	if got := nodes(DoorOptions{AtHosts: true, Self: all[2]}); !slices.Equal(got, all[1:]) {
		t.Errorf("without the first of %q, a door names %q", all, got)
	}
}

func TestADoorCountsItsConnectionsCommandsAndErrors(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		door, addr := openDoor(t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}, MaxConnections: 2, StallTimeout: time.Second})
		s.network.terminal(t, addr).send("SET a x", "GET a", "INCR a", "DEL a b").expect("+OK", "$1", "x", "-ERR", "-CROSSSLOT")
		stalled := s.network.terminal(t, addr).send("*2")
		s.network.terminal(t, addr).expect("-ERR max number")
		stalled.expectEnd()
		time.Sleep(time.Second)
		want := Stats{Connections: 1, Accepted: 2, Refused: 1, Stalled: 1, Reads: 1, Writes: 2, Errors: map[string]uint64{"ERR": 1, "CROSSSLOT": 1}}
		if got := door.Stats(); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
