package kv

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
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
from redis.cluster import RedisCluster
client = RedisCluster(host=sys.argv[1], port=int(sys.argv[2]))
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
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{door}, TLSConfig: guest.ClientConfig()})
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
