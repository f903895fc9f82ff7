package kv

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

// The host that serves these clients' keys stops or restarts. It takes none of their connections with it.

// stopLeader hands the groups to host 2, and stops host 1.
func (s *stage) stopLeader() {
	s.leader.Store(2)
	if err := s.servers[1].Shutdown(s.t.Context()); err != nil {
		s.t.Fatal(err)
	}
}

func TestIoredisKeepsAKeysOrderThoughItGoesOnSendingWhileItsHostStops(t *testing.T) {
	t.Parallel()
	checkOrderThroughAStop(t, "ioredis")
}

func TestNodeRedisKeepsAKeysOrderThoughItGoesOnSendingWhileItsHostStops(t *testing.T) {
	t.Parallel()
	checkOrderThroughAStop(t, "node-redis")
}

func checkOrderThroughAStop(t *testing.T, library string) {
	const scripts, steps = "../test/e2e/testdata/clients/", 500
	if _, err := os.Stat(scripts + "node_modules/ioredis"); err != nil {
		t.Skip("this needs the Node clients; `make test-full` installs them")
	}
	s := newStage(t, ServerOptions{})
	s.slowDown()
	_, door := s.door()
	host, port, _ := net.SplitHostPort(door)
	cmd, out := exec.CommandContext(t.Context(), "node", scripts+"pipelines.js", library, host, port), new(strings.Builder)
	cmd.Stdin, cmd.Stdout = strings.NewReader(fmt.Sprintf(`{"steps": %d, "keys": 1, "gap": 1, "stall": ""}`, steps)), out
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it was sending", func() bool { return s.servers[1].Stats().Writes > steps/20 })
	s.stopLeader()
	var result struct{ Replies []string }
	err := cmd.Wait()
	_, replies, _ := strings.Cut(out.String(), "\n")
	if err := errors.Join(err, json.Unmarshal([]byte(replies), &result)); err != nil || len(result.Replies) != steps {
		t.Fatal(len(result.Replies), err)
	}
	for i, reply := range result.Replies {
		if reply != fmt.Sprint(i+1) {
			t.Fatalf("addition %d was answered with %s", i+1, reply)
		}
	}
}

func TestRedisPyRunsNothingBehindACommandThatFailsThoughItsHostHasNoReplica(t *testing.T) {
	t.Parallel()
	const python, script = "/usr/bin/python3", `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../clients/python")
from afloat_redis import wrap
from redis.cluster import RedisCluster
client = wrap(RedisCluster(host=sys.argv[1], port=int(sys.argv[2])))
client.set("b", "word")
client.pipeline().incr("b").set("b", "behind").execute(raise_on_error=False)`
	if err := exec.Command(python, "-c", "import redis").Run(); err != nil {
		t.Skip("this needs redis-py; `make test-full` installs it")
	}
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.leader.Store(2)
	_, door := openDoor(t, loopback, DoorOptions{Local: NewStandby(1, s.servers[1].options)})
	host, port, _ := net.SplitHostPort(door)
	if out, err := exec.CommandContext(t.Context(), python, "-c", script, host, port).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.terminal(2).send("GET b").expect("$", "word")
}

// go-redis cannot see that a TLS connection has closed, and a pipeline spends one of its four attempts on each that has.
func TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart(t *testing.T) {
	t.Parallel()
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
	hosts := ClientOptions{Addrs: []string{s.topology.Hosts[1]}, TLS: guest.ClientConfig(), Patience: time.Hour}
	_, door := openDoor(t, loopback, DoorOptions{Hosts: hosts, TLS: host.OpenServerConfig()})
	c := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{door}, TLSConfig: guest.ClientConfig()}))
	defer c.Close()
	pipeline := func() error {
		pipe := c.Pipeline()
		pipe.Incr(t.Context(), keyOne)
		_, err := pipe.Exec(t.Context())
		return err
	}
	ended := make(chan error, 4) // Four callers at once leave four connections in the pool.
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
	s.stopLeader()
	serve(t, newServer(1, s.servers[1].replica, s.servers[1].options), listen(t, s.topology.Hosts[1]))
	if err := pipeline(); err != nil {
		t.Errorf("the pipeline got %v", err)
	}
}

// By itself go-redis would send the write on the closed connection, and the wrapper could not let it try another.
func TestAWrappedGoRedisOverTLSSeesNoErrorAfterItsDoorWasRestarted(t *testing.T) {
	t.Parallel()
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	o := DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}, TLS: host.OpenServerConfig()}
	var current atomic.Pointer[string]
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&tls.Dialer{Config: guest.ClientConfig()}).DialContext(ctx, network, *current.Load())
	}
	clients := []redis.UniversalClient{
		goredis.Wrap(redis.NewClient(&redis.Options{Dialer: dial, ReadTimeout: giveUpTime})),
		goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{"127.0.0.1:1"}, Dialer: dial, ReadTimeout: giveUpTime})),
	}
	for range 2 {
		door, addr := openDoor(t, loopback, o)
		current.Store(&addr)
		for _, c := range clients {
			if err := c.Incr(t.Context(), keyOne).Err(); err != nil {
				t.Errorf("%T got %v", c, err)
			}
		}
		if err := door.Shutdown(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	s.terminal(1).send("GET b").expect("$1", "4")
	for _, c := range clients {
		_ = c.Close()
	}
}

// The client reads nothing of 20 MiB, which no kernel takes, until its host has stopped.
func TestAPipelineWhoseRepliesOutlastAStopIsAnsweredThoughTheKernelHasNoRoom(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const reads = 20
		s.automatic.Store(true)
		s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
		_, door := s.door()
		c := s.network.terminal(t, door).send(append([]string{"INCR a"}, slices.Repeat([]string{"GET b"}, reads)...)...).expect(":1")
		s.stopLeader()
		time.Sleep(20 * time.Second)
		c.expect(slices.Repeat([]string{"$1048576", "xxx"}, reads)...).send("INCR a").expect(":2")
	})
}
