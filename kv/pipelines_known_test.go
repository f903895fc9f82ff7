//go:build known_failures

package kv

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// A host that has not opened its store yet must redirect. The one that gets the commands cannot tell them from those
// of a caller who has seen the error. See journal/limits/impossible-stock-clients.md.
func TestRedisPyRunsNothingBehindACommandThatFailsThoughAHostWithoutAReplicaRedirectsThem(t *testing.T) {
	checkRedisPyBehindAFailure(t, func(s *Server) { s.replica = NewStandby(s.self, s.options).replica })
}

// unyielding accepts connections whose send buffer cannot be enlarged.
type unyielding struct{ net.Listener }

func (l unyielding) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return struct{ net.Conn }{socket}, nil
}

// Neither the link nor the kernel takes the rest of the value that is being sent. See journal/bugs/service/service-32-replies-that-outlast-a-stop.md.
func TestAPipelineWhoseRepliesOutlastAStopIsAnsweredThoughTheKernelHasNoRoom(t *testing.T) {
	checkRepliesThatOutlastAStop(t, MaxValueBytes, func(l net.Listener) net.Listener { return unyielding{l} })
}

// A producer that writes through a buffer looks like redis-py behind a slow link. See journal/bugs/service/service-31-bulk-loads.md.
func TestAStreamOfArraysIsAnsweredThoughItPausesOnlyWithinCommands(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c, commands := s.terminal(1), strings.Repeat(asArrays("INCR b"), 100)
	go func() {
		for _, err := io.WriteString(c, commands[:1]); err == nil; _, err = io.WriteString(c, commands[1:]+commands[:1]) {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	_ = c.SetReadDeadline(time.Now().Add(3 * streamTime))
	c.expect(":1")
}

// Each costs it one of four attempts, which no server sees. See journal/bugs/service/service-15-closed-tls-connections.md.
func TestAGoRedisPipelineOverTLSSeesNoErrorThoughItsPoolHoldsFourClosedConnections(t *testing.T) {
	if _, err := pipelineBehindFourClosedConnections(t); err != nil {
		t.Errorf("the pipeline got %v", err)
	}
}

// distant accepts connections whose replies take 20 ms.
type distant struct{ net.Listener }

type distantConn struct{ net.Conn }

func (l distant) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return distantConn{socket}, nil
}

func (c distantConn) Write(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Write(p)
}

// At the first redirect ioredis sends new commands to the other host, while earlier ones are still on
// their way to this one, and come back later. See journal/limits/impossible-stock-clients.md.
func TestIoredisKeepsAKeysOrderThoughItGoesOnSendingWhileItIsRedirected(t *testing.T) {
	checkOrderWhileRedirected(t, "ioredis")
}

func TestNodeRedisKeepsAKeysOrderThoughItGoesOnSendingWhileItIsRedirected(t *testing.T) {
	checkOrderWhileRedirected(t, "node-redis")
}

func checkOrderWhileRedirected(t *testing.T, library string) {
	const scripts, steps = "../test/e2e/testdata/clients/", 500
	if _, err := os.Stat(scripts + "node_modules/ioredis"); err != nil {
		t.Skip("this needs the Node clients; `make test-full` installs them")
	}
	s := newStage(t, ServerOptions{RedirectTime: stallTime / 2})
	s.automatic.Store(true)
	l := listen(t, "127.0.0.1:0")
	s.topology.Hosts[1] = l.Addr().String()
	server := newServer(1, s.servers[1].replica, s.servers[1].options)
	serve(t, server, distant{l})
	host, port, _ := net.SplitHostPort(s.topology.Hosts[2])
	cmd, out := exec.CommandContext(t.Context(), "node", scripts+"pipelines.js", library, host, port), new(strings.Builder)
	cmd.Stdin, cmd.Stdout = strings.NewReader(fmt.Sprintf(`{"steps": %d, "keys": 1, "gap": 1, "stall": ""}`, steps)), out
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it was sending", func() bool { return server.stats().Commands > steps/5 })
	s.leader.Store(2)
	_ = server.Shutdown(t.Context())
	var result struct{ Replies []string }
	err := cmd.Wait()
	_, replies, _ := strings.Cut(out.String(), "\n")
	if err := errors.Join(err, json.Unmarshal([]byte(replies), &result)); err != nil {
		t.Fatal(err)
	}
	for i, reply := range result.Replies {
		if reply != fmt.Sprint(i+1) {
			t.Fatalf("addition %d was answered with %s", i+1, reply)
		}
	}
}

// Host 1 has had a planned restart, and now host 2, which the client takes for the leader, is stopping. Each redirect costs
// one of four attempts, and so does each closed connection to host 1. See journal/bugs/service/service-15-closed-tls-connections.md.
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

// It takes the client's id for the key, and so sends the two commands to two hosts at once. See journal/bugs/service/service-38-once-goes-to-another-host.md.
func TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey(t *testing.T) { setOnceAndGet(t, 0) }

// After TRYAGAIN, redis-py comes back to this host for as long as it waits. See journal/bugs/service/service-34-clusterdown-to-redis-py.md.
func TestAHostThatKnowsNoGroupsDoesNotKeepRedisPyForEver(t *testing.T) {
	server := newServer(1, nil, ServerOptions{Topology: func() *Topology { return nil }})
	l := listen(t, "127.0.0.1:0")
	serve(t, server, l)
	c := dialTerminal(t, l.Addr().String())
	for range 16 { // its attempts
		if reply, _ := c.array("INCR b").in.ReadString('\n'); !strings.HasPrefix(reply, "-TRYAGAIN ") {
			return
		}
	}
	t.Error("nothing has made it look elsewhere")
}
