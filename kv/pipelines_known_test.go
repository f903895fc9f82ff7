//go:build known_failures

package kv

import (
	"bytes"
	"context"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// redis-py sends redirected commands on one by one, and goes on behind one that fails. The host that gets
// them cannot tell that from a caller who has seen the error. See journal/service-9-behind-every-error.md.
func TestRedisPyRunsNothingBehindARedirectedCommandThatFails(t *testing.T) {
	const python = "/usr/bin/python3" // the one that sees Debian's python3-redis
	const script = `
import logging, sys
from redis.cluster import RedisCluster
logging.disable(logging.CRITICAL)
client = RedisCluster(host=sys.argv[1], port=int(sys.argv[2]))
client.set("b", "word")
print(flush=True)
input()
print(client.pipeline().incr("b").set("b", "behind").execute(raise_on_error=False))`
	if err := exec.Command(python, "-c", "import redis").Run(); err != nil {
		t.Skip("this needs redis-py; `make test-full` installs it")
	}
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	host, port, _ := net.SplitHostPort(s.topology.Hosts[1])
	cmd := exec.CommandContext(t.Context(), python, "-c", script, host, port)
	cmd.Stderr = t.Output()
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Skip(err)
	}
	_, _ = out.Read(make([]byte, 1))
	s.leader.Store(2)
	s.servers[1].leaving.Store(true)
	_, _ = io.WriteString(in, "\n")
	replies, _ := io.ReadAll(out)
	t.Logf("the pipeline got %s, %v", bytes.TrimSpace(replies), cmd.Wait())
	s.terminal(2).send("GET b").expect("$", "word")
}

// redis-py sends all of a pipeline again when its connection breaks. See journal/service-3-unread-replies.md.
func TestAPipelineThatOutlastsAStopIsAnsweredOrHasNoEffect(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	piece := strings.Repeat("INCR b\r\n", 100)
	c := s.terminal(1).named("redis-py").sendSlowly(slices.Repeat([]string{piece}, 10))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // afloat host allows 13 s
	defer cancel()
	go func() { _ = s.servers[1].Shutdown(ctx) }()
	for range 100 {
		if _, err := io.WriteString(c, piece); err != nil {
			t.Logf("the client has read no reply, and its connection broke: %v", err)
			s.terminal(2).send("READONLY", "GET b").expect("+OK", "$-1")
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// See journal/service-7-long-pipelines.md.
func TestAPipelineThatTimedOutIsNotRunAgainByAnotherHost(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
	c := s.terminal(1).named("go-redis").send("INCR a", "GET b").expect(":1")
	time.Sleep(goRedisTimeout) // its link has not carried the value by then
	_ = c.Close()
	s.leader.Store(2)
	s.terminal(2).named("go-redis").send("INCR a", "GET b").expect("-")
}

// Each costs it one of four attempts, which no server sees. See journal/service-15-closed-tls-connections.md.
func TestAGoRedisPipelineOverTLSSeesNoErrorThoughItsPoolHoldsFourClosedConnections(t *testing.T) {
	if _, err := pipelineBehindFourClosedConnections(t); err != nil {
		t.Errorf("the pipeline got %v", err)
	}
}
