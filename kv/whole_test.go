package kv

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/redcon"
)

// asArrays encodes commands as every library does.
func asArrays(commands ...string) string {
	var out []byte
	for _, command := range commands {
		words := strings.Fields(command)
		out = redcon.AppendArray(out, len(words))
		for _, word := range words {
			out = redcon.AppendBulkString(out, word)
		}
	}
	return string(out)
}

// redis-py sends all of a pipeline again when its connection breaks. See journal/bugs/service/service-21-a-pipeline-that-outlasts-a-stop.md.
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

func TestAPipelineBeyondTheMemoryThatOutlastsAStopHasNoEffect(t *testing.T) {
	s := newStage(t, ServerOptions{MaxBufferedBytes: 1 << 20})
	s.automatic.Store(true)
	s.terminal(1).sendSlowly([]string{strings.Repeat(asArrays("INCR b"), 2000) + "*2"})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = s.servers[1].Shutdown(ctx)
	s.terminal(2).send("READONLY", "GET b").expect("+OK", "$-1")
}

// redis-py's first piece is just over four packets. Here those end with a command, and the rest of the piece comes by itself.
func TestAShortPacketBehindAFullOneDoesNotEndAPipelineOfRedisPy(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	add := asArrays("INCR {b}32.bytes")
	c := s.terminal(1).sendSlowly([]string{strings.Repeat(add, 4*ethernetBytes/len(add)), strings.Repeat(add, 7), "*2"})
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	c.expect("-ERR not run")
}

// debianPython sees Debian's python3-redis.
const debianPython = "/usr/bin/python3"

func needRedisPy(t *testing.T) {
	if err := exec.Command(debianPython, "-c", "import redis").Run(); err != nil {
		t.Skip("this needs redis-py; `make test-full` installs it")
	}
}

// throttled accepts connections that bring a packet every 20 ms, and counts those.
type throttled struct {
	net.Listener
	packets *atomic.Int64
}

type throttledConn struct {
	net.Conn
	packets *atomic.Int64
}

func (l throttled) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return throttledConn{socket, l.packets}, nil
}

func (c throttledConn) Read(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	c.packets.Add(1)
	return c.Conn.Read(p[:min(len(p), ethernetBytes)])
}

// The pipeline needs 7 s to arrive. A restart begins after 3 s of that, and its stop has a second.
func TestRedisPyCountsOnceThoughItsLinkOutlastsAStop(t *testing.T) {
	t.Parallel()
	needRedisPy(t)
	const adds = 500
	const script = `
import logging, sys
from redis.cluster import RedisCluster
logging.disable(logging.CRITICAL)
pipeline = RedisCluster(host=sys.argv[1], port=int(sys.argv[2])).pipeline()
for _ in range(int(sys.argv[3])):
    pipeline.incr("b").set("{b}document", "x" * 1000)
print(pipeline.execute()[-2], end="")`
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l, packets := listen(t, "127.0.0.1:0"), new(atomic.Int64)
	s.topology.Hosts[1] = l.Addr().String()
	server := newServer(1, s.servers[1].replica, s.servers[1].options)
	serve(t, server, throttled{l, packets})
	host, port, _ := net.SplitHostPort(s.topology.Hosts[1])
	cmd, sum := exec.CommandContext(t.Context(), debianPython, "-c", script, host, port, fmt.Sprint(adds)), new(strings.Builder)
	cmd.Stdout, cmd.Stderr = sum, t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "much of the pipeline had come", func() bool { return packets.Load() > 150 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = server.Shutdown(ctx)
	serve(t, newServer(1, server.replica, server.options), listen(t, s.topology.Hosts[1]))
	if err := cmd.Wait(); err != nil || sum.String() != fmt.Sprint(adds) {
		t.Errorf("the last of %d additions was answered with %q, %v", adds, sum, err)
	}
}

func TestAClientWithoutANameIsAnsweredThoughItsCommandsNeverEnd(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = io.WriteString(c, strings.Repeat(asArrays("INCR b"), 100))
		}
	}()
	c.expect(":1")
}

func TestAPipelineRunsThoughItsSenderClosesItsSideAtOnce(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	const adds = 2000
	c := s.terminal(1).sendSlowly([]string{strings.Repeat(asArrays("INCR b"), adds)})
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	c.expect(slices.Repeat([]string{":"}, adds)...).expectEnd()
}

func TestOnlyTheWritesOfWhatMayBeRedisPyWaitForTheEndOfTheirPipeline(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.terminal(1).named("Lettuce").sendSlowly([]string{asArrays("INCR b") + "*2"}).expect(":1")
	c := s.terminal(1).sendSlowly([]string{asArrays("GET b", "INCR b") + "*2"}).expect("$1", "1")
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	c.expect("-ERR not run").expectEnd()
}

// That is what `redis-cli --pipe` sends of a text file. See journal/bugs/service/service-31-bulk-loads.md.
func TestInlineCommandsRunAsTheyComeThoughThereAreMoreThanAConnectionCanHold(t *testing.T) {
	const adds = 5000
	s := newStage(t, ServerOptions{MaxBufferedBytes: 4 << 20})
	s.automatic.Store(true)
	c := s.terminal(1)
	go func() { _, _ = io.WriteString(c, strings.Repeat("INCR b\r\n", adds)+"IN") }()
	c.expect(slices.Repeat([]string{":"}, adds)...)
}

// redis-py sends redirected commands on one by one, and goes on behind one that fails. See journal/bugs/service/service-9-behind-every-error.md.
func TestRedisPyRunsNothingBehindARedirectedCommandThatFails(t *testing.T) {
	checkRedisPyBehindAFailure(t, func(s *Server) { s.leaving.Store(true) })
}

func TestRedisPyRunsNothingBehindACommandThatFailsThoughAHostThatIsCatchingUpRedirectsThem(t *testing.T) {
	checkRedisPyBehindAFailure(t, func(s *Server) { s.catchingUp.Store(true) })
}

// If the read were redirected as it came, the writes would all have to follow it.
func TestAStoppingHostServesTheReadThatBeginsAPipelineOfRedisPyIfWritesFollow(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.servers[2].leaving.Store(true)
	s.terminal(2).sendSlowly([]string{asArrays("GET b", "INCR b", "INCR b")}).expect("$-1", ":1", s.movedTo(1))
}

func TestAStoppingHostRedirectsNoWriteOfRedisPyThatHasACommandBehindIt(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.servers[2].leaving.Store(true)
	away := s.movedTo(1)
	s.terminal(2).sendSlowly([]string{asArrays("INCR b", "GET b", "INCR b", "GET b", "GET b")}).expect(":1", "$1", "1", ":2", away, away)
	s.terminal(2).sendSlowly([]string{asArrays("INCR b", "INCR b")}).expect(":3", away)
}

// checkRedisPyBehindAFailure sends a pipeline to a host that has handed over its groups, and has been changed so.
func checkRedisPyBehindAFailure(t *testing.T, change func(*Server)) {
	const script = `
import logging, sys
from redis.cluster import RedisCluster
logging.disable(logging.CRITICAL)
client = RedisCluster(host=sys.argv[1], port=int(sys.argv[2]))
client.set("b", "word")
print(flush=True)
input()
print(client.pipeline().incr("b").set("b", "behind").execute(raise_on_error=False))`
	needRedisPy(t)
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	host, port, _ := net.SplitHostPort(s.topology.Hosts[1])
	cmd := exec.CommandContext(t.Context(), debianPython, "-c", script, host, port)
	cmd.Stderr = t.Output()
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Skip(err)
	}
	_, _ = out.Read(make([]byte, 1))
	s.leader.Store(2)
	change(s.servers[1])
	_, _ = io.WriteString(in, "\n")
	replies, _ := io.ReadAll(out)
	t.Logf("the pipeline got %s, %v", bytes.TrimSpace(replies), cmd.Wait())
	s.terminal(2).send("GET b").expect("$", "word")
}
