package kv

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// On a connection that has had a redirect, what comes next may be the rest of the same pipeline, and must follow its head.
func TestAStoppingHostServesWhatGoRedisBringsBackButNotTheTailOfAPipeline(t *testing.T) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	s.automatic.Store(true)
	s.servers[2].leaving.Store(true)
	connect := func() *terminal {
		secure := tls.Client(s.terminal(2).Conn, guest.ClientConfig())
		return (&terminal{t, secure, bufio.NewReader(secure)}).named("go-redis")
	}
	away := s.movedTo(1)
	c := connect().send("SET b 1", "SET b 2").expect(away, away)
	c.send("SET b 1", "SET b 2").expect(away, away)
	connect().send("SET b 1", "SET b 2").expect("+OK", "+OK")
	c.send("SET b " + strings.Repeat("x", fullPacketBytes)).expect(away).send("SET b 3").expect(away)
	connect().send("SET b 4").expect("+OK")
	s.servers[2].eachConn((*conn).cut) // or its stop would wait for go-redis
}

func TestAStoppingHostThatIsOutOfTimeRedirectsWhatGoRedisBringsBack(t *testing.T) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	s.servers[2].leaving.Store(true)
	s.servers[2].outOfTime.Store(true)
	for range 2 {
		secure := tls.Client(s.terminal(2).Conn, guest.ClientConfig())
		(&terminal{t, secure, bufio.NewReader(secure)}).named("go-redis").send("SET b 1").expect(s.movedTo(1))
	}
	s.servers[2].eachConn((*conn).cut) // or its stop would wait for go-redis
}

// halving passes on a write with two additions in two TLS records, with a pause between them, as a proxy may.
type halving struct{ net.Conn }

func (c halving) Write(p []byte) (int, error) {
	if bytes.Count(p, []byte("incr")) != 2 {
		return c.Conn.Write(p)
	}
	_, _ = c.Conn.Write(p[:len(p)/2]) // the second write would fail too
	time.Sleep(100 * time.Millisecond)
	n, err := c.Conn.Write(p[len(p)/2:])
	return len(p)/2 + n, err
}

// addTwiceInHalves sends such a pipeline to host 1 while that stops, and a given host leads.
func addTwiceInHalves(t *testing.T, leader afloat.HostID) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig(), RedirectTime: time.Hour})
	s.automatic.Store(true)
	c := redis.NewClusterClient(&redis.ClusterOptions{
		ReadTimeout: giveUpTime,
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			secure, err := (&tls.Dialer{Config: guest.ClientConfig()}).DialContext(ctx, network, address)
			return halving{secure}, err
		},
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{Start: 0, End: Slots - 1, Nodes: []redis.ClusterNode{{Addr: s.topology.Hosts[1]}}}}, nil
		},
	})
	if err := c.Set(t.Context(), keyOne, 0, 0).Err(); err != nil {
		t.Fatal(err)
	}
	s.leader.Store(uint64(leader))
	ctx, cancel := context.WithCancel(t.Context())
	var stop sync.WaitGroup
	stop.Go(func() { _ = s.servers[1].Shutdown(ctx) })
	eventually(t, "the stop had begun", s.servers[1].leaving.Load)
	pipe := c.Pipeline()
	first, second := pipe.Incr(t.Context(), keyOne), pipe.Incr(t.Context(), keyOne)
	_, err := pipe.Exec(t.Context())
	_ = c.Close()
	for _, server := range s.servers {
		eventually(t, "the client had gone", func() bool { return server.stats().Connections == 0 })
	}
	cancel()
	if stop.Wait(); err != nil || first.Val() != 1 || second.Val() != 2 {
		t.Errorf("the additions gave %d and %d, %v", first.Val(), second.Val(), err)
	}
}

// A host that ended the connection behind the first half would have the client send both again.
func TestAGoRedisPipelineInShortTLSRecordsCountsOnceAtAStoppingHost(t *testing.T) {
	addTwiceInHalves(t, 1)
}

// The first half is redirected, and the second must not be taken for that one coming back. See journal/bugs/service/service-15-closed-tls-connections.md.
func TestAGoRedisPipelineInShortTLSRecordsKeepsItsOrderThoughItIsRedirected(t *testing.T) {
	addTwiceInHalves(t, 2)
}

// A proxy passes on a pipeline in two short records, and the head has been redirected when the tail comes. go-redis
// sends the head on only once it has both replies, so the tail must follow it. See journal/bugs/service/service-15-closed-tls-connections.md.
func TestTheTailOfAGoRedisPipelineFollowsItsRedirectedHeadWhateverBecomesOfTheHost(t *testing.T) {
	host, guest, _ := credentials(t, "")
	connect := func(s *stage) *terminal {
		secure := tls.Client(s.terminal(2).Conn, guest.ClientConfig())
		return (&terminal{s.t, secure, bufio.NewReader(secure)}).named("go-redis")
	}
	for _, c := range []struct {
		name      string
		head      []string
		meanwhile func(*stage)
	}{
		{"it has caught up", []string{"INCR b"}, func(s *stage) { s.servers[2].catchingUp.Store(false) }},
		{"it stops, and redirects another connection", []string{"INCR b"}, func(s *stage) {
			s.servers[2].leaving.Store(true)
			connect(s).send("GET b").expect(s.movedTo(1))
		}},
		{"it leads", []string{"INCR b", "INCR b"}, func(s *stage) { s.leader.Store(2) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
			s.automatic.Store(true)
			s.servers[2].catchingUp.Store(true)
			client := connect(s).send(c.head...)
			for range c.head {
				client.expect(s.movedTo(1))
			}
			c.meanwhile(s)
			if reply, err := client.send("INCR b").in.ReadString('\n'); !strings.HasPrefix(reply, "-") {
				t.Errorf("the tail got %q, %v, before its head had run", reply, err)
			}
			s.servers[2].eachConn((*conn).cut) // or its stop would wait for go-redis
		})
	}
}

// thirds passes on a write with three additions in three TLS records, as a proxy may.
type thirds struct {
	net.Conn
	meanwhile func()
}

func (c thirds) Write(p []byte) (int, error) {
	if bytes.Count(p, []byte("incr")) != 3 {
		return c.Conn.Write(p)
	}
	n := len(p) / 3
	for i := range 2 {
		_, _ = c.Conn.Write(p[i*n : (i+1)*n]) // the last write would fail too
		time.Sleep(100 * time.Millisecond)
		c.meanwhile()
	}
	last, err := c.Conn.Write(p[2*n:])
	return 2*n + last, err
}

func TestTheTailOfAGoRedisPipelineFollowsItsRedirectedHeadPastACommandForAnotherSlot(t *testing.T) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	s.automatic.Store(true)
	s.servers[2].catchingUp.Store(true)
	c := redis.NewClusterClient(&redis.ClusterOptions{
		ReadTimeout: giveUpTime,
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			secure, err := (&tls.Dialer{Config: guest.ClientConfig()}).DialContext(ctx, network, address)
			return thirds{secure, func() { s.servers[2].catchingUp.Store(false) }}, err
		},
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{Start: 0, End: Slots - 1, Nodes: []redis.ClusterNode{{Addr: s.topology.Hosts[2]}}}}, nil
		},
	})
	defer c.Close()
	pipe := c.Pipeline()
	first, _, last := pipe.Incr(t.Context(), keyOne), pipe.Incr(t.Context(), keyTwo), pipe.Incr(t.Context(), keyOne)
	if _, err := pipe.Exec(t.Context()); err != nil || first.Val() != 1 || last.Val() != 2 {
		t.Errorf("the additions gave %d and %d, %v", first.Val(), last.Val(), err)
	}
}

// An earlier pipeline has closed the slot, and the time for that runs out between the head and the tail of a later one.
func TestTheTailOfAGoRedisPipelineFollowsItsHeadThoughAnEarlierRedirectRunsOut(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.servers[2].catchingUp.Store(true)
	c := s.terminal(2).named("go-redis").send("INCR b").expect(s.movedTo(1))
	s.servers[2].catchingUp.Store(false)
	for served := false; !served; {
		began := time.Now()
		c.send("INCR b")
		time.Sleep(50 * time.Millisecond)
		c.send("INCR b")
		stalled := time.Since(began) > restTime/2 // then nothing is promised
		head, _ := c.in.ReadString('\n')
		tail, err := c.in.ReadString('\n')
		if served = strings.HasPrefix(tail, ":"); err != nil || served && !strings.HasPrefix(head, ":") && !stalled {
			t.Fatalf("the head got %q, and the tail %q, %v", head, tail, err)
		}
	}
}
