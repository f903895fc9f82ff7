package kv

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// Host 1 has had a planned restart, and now host 2, which the client takes for the leader, is stopping. Each redirect costs
// one of four attempts, and so does each closed connection to host 1. See journal/service-15-closed-tls-connections.md.
func TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart(t *testing.T) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	s.servers[2].leaving.Store(true)
	c := redis.NewClusterClient(&redis.ClusterOptions{
		TLSConfig: guest.ClientConfig(),
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) { // as it learned them before the stop
			return []redis.ClusterSlot{{Start: 0, End: Slots - 1, Nodes: []redis.ClusterNode{{Addr: s.topology.Hosts[2]}}}}, nil
		},
	})
	defer c.Close()
	pipeline := func() error {
		pipe := c.Pipeline()
		pipe.Incr(t.Context(), keyOne)
		_, err := pipe.Exec(t.Context())
		return err
	}
	// Two callers at once leave two connections to host 1 in the pool.
	ended := make(chan error, 2)
	var held []asked
	for range cap(ended) {
		go func() { ended <- pipeline() }()
		held = append(held, s.next())
	}
	for _, a := range held {
		a.answer(":1\r\n")
		if err := receive(t, ended); err != nil {
			t.Fatal(err)
		}
	}
	s.automatic.Store(true)
	if err := s.servers[1].Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	restarted := newServer(1, func(afloat.GroupID) replica { return stageReplica{s, 1} }, s.servers[1].options)
	serve(t, restarted, listen(t, s.topology.Hosts[1]))
	if err := pipeline(); err != nil {
		t.Errorf("the pipeline got %v, and %d commands reached the restarted host", err, restarted.stats().Commands)
	}
}

// The client goes on sending to a host that is stopping, and comes back to it after its restart.
func TestAStoppingHostEmptiesThePoolOfABusyGoRedis(t *testing.T) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	server := s.servers[1]
	c := redis.NewClusterClient(&redis.ClusterOptions{
		TLSConfig: guest.ClientConfig(), ReadTimeout: giveUpTime,
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{Start: 0, End: Slots - 1, Nodes: []redis.ClusterNode{{Addr: s.topology.Hosts[1]}}}}, nil
		},
	})
	defer c.Close()
	ended := make(chan error, 4)
	send := func() {
		pipe := c.Pipeline()
		pipe.Incr(t.Context(), keyOne)
		_, err := pipe.Exec(t.Context())
		ended <- err
	}
	answer := func(a asked) {
		t.Helper()
		a.answer(":1\r\n")
		if err := receive(t, ended); err != nil || a.host != 1 {
			t.Fatalf("a pipeline went to host %d, and got %v", a.host, err)
		}
	}
	var held []asked
	for range cap(ended) {
		go send()
		held = append(held, s.next())
	}
	for _, a := range held {
		answer(a)
	}
	s.leader.Store(2)
	server.leaving.Store(true)
	server.leftAt.Store(int64(time.Since(epoch) + time.Hour)) // so that shedTime cannot run out
	for range cap(ended) {
		go send()
		answer(s.next())
	}
	server.eachConn((*conn).stopReading)
	eventually(t, "they had closed", func() bool { return server.stats().Connections == 0 })
	server.leftAt.Store(0)
	server.lastShed.Store(0)
	s.leader.Store(1)
	s.automatic.Store(true)
	if send(); <-ended != nil {
		t.Error("a pipeline failed on closed connections")
	}
	server.eachConn((*conn).cut) // or its stop would wait for go-redis
}

// A new connection is redirected. A pipeline that fills a packet may have a tail, so its connection stays.
func TestAStoppingHostShedsGoRedisOnlyBehindAShortPipelineAndThenRunsNothing(t *testing.T) {
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	s.automatic.Store(true)
	server := s.servers[2]
	server.leaving.Store(true)
	server.leftAt.Store(1)
	connect := func() *terminal {
		secure := tls.Client(s.terminal(2).Conn, guest.ClientConfig())
		return (&terminal{t, secure, bufio.NewReader(secure)}).named("go-redis").send("PING").expect("+PONG")
	}
	away := s.movedTo(1)
	connect().send("SET a " + strings.Repeat("x", fullPacketBytes)).expect("-MOVED").send("SET c 2").expect("-MOVED").send("PING").expect("+PONG")
	c := connect().send("SET b 1", "SET b 2").expect(away, away)
	_, _ = io.WriteString(c, "SET b 3\r\n")
	if rest, _ := io.ReadAll(c.in); string(rest) != "-" {
		t.Errorf("behind its last reply came %q", rest)
	}
	server.lastShed.Store(0)
	server.eachConn((*conn).cut) // or its stop would wait for go-redis
}

// Behind a full packet, what comes next may be the rest of the same pipeline, and must follow its head.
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
	c.send("SET b 1", "SET b 2").expect("+OK", "+OK")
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
