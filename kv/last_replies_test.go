package kv

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// The pipeline has come whole, and has run. redis-py sends all of it again if its connection breaks
// before it has read the last reply, and a stop must end. See journal/bugs/service/service-32-replies-that-outlast-a-stop.md.
func TestAPipelineWhoseRepliesOutlastAStopIsAnsweredOrHasNoEffect(t *testing.T) {
	for _, valueBytes := range []int{MaxValueBytes, 16 << 10} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			needSendBuffers(t, valueBytes)
			checkRepliesThatOutlastAStop(t, valueBytes, func(l net.Listener) net.Listener { return l })
		})
	}
}

// One group does not answer in time. If the connection were cut, the client would send the other's write again too.
func TestAStopThatRunsOutOfTimeAnswersAWriteThatIsStillUnderWay(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).sendSlowly([]string{asArrays("INCR b", "INCR b", "INCR a")})
	stuck := s.next()
	s.next().answer(":1\r\n")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_ = s.servers[1].Shutdown(ctx)
	c.expect("-UNKNOWN", "-ERR an earlier command", ":1").expectEnd()
	stuck.answer(":1\r\n")
}

// Where the kernel has no room for the value that is being sent, only the link can take it, and that needs time.
func TestValuesThatHoldUpAStopGiveWayFromItsLastCallOn(t *testing.T) {
	const reads = 20
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
	server, l := newServer(1, s.servers[1].replica, s.servers[1].options), listen(t, "127.0.0.1:0")
	serve(t, server, fixedBuffers{l})
	c := dialTerminal(t, l.Addr().String()).send(append([]string{"INCR a"}, slices.Repeat([]string{"GET b"}, reads)...)...).expect(":1")
	eventually(t, "the reads had run", func() bool { return server.stats().BufferedBytes > reads/2*MaxValueBytes })
	server.outOfTime.Store(true)
	eventually(t, "the values gave way", func() (hurried bool) {
		server.eachConn(func(c *conn) { hurried = c.hurried.Load() })
		return hurried
	})
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	replies, _ := io.ReadAll(c.in)
	if values, errs := bytes.Count(replies, []byte("x\r\n")), bytes.Count(replies, []byte("\n-")); values > 2 || values+errs != reads {
		t.Errorf("%d reads got %d values and %d errors", reads, values, errs)
	}
}

// needSendBuffers skips a test unless a full socket of fixedBuffers can be given room for such a value.
func needSendBuffers(t *testing.T, valueBytes int) {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	if limit, _ := strconv.Atoi(strings.TrimSpace(string(text))); limit < 512<<10+valueBytes {
		t.Skip("net.core.wmem_max is too low")
	}
}

// checkRepliesThatOutlastAStop has a client read nothing of 20 MiB until its host has stopped.
func checkRepliesThatOutlastAStop(t *testing.T, valueBytes int, wrap func(net.Listener) net.Listener) {
	reads := 20 * MaxValueBytes / valueBytes
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), valueBytes))
	server, l := newServer(1, s.servers[1].replica, s.servers[1].options), listen(t, "127.0.0.1:0")
	serve(t, server, wrap(fixedBuffers{l}))
	c := dialTerminal(t, l.Addr().String()).send(append([]string{"INCR a"}, slices.Repeat([]string{"GET b"}, reads)...)...).expect(":1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // its link has not carried the values by then
	defer cancel()
	_ = server.Shutdown(ctx)
	replies, _ := io.ReadAll(c.in)
	answers := bytes.Count(replies, []byte("x\r\n")) + bytes.Count(replies, []byte("\n-"))
	if answers != reads || !bytes.HasSuffix(replies, []byte("\r\n")) {
		s.terminal(2).send("READONLY", "GET a").expect("+OK", "$-1")
	}
}

// The client is held up between sending and reading, as it is while it reads another host's part over a slow link.
func TestRedisPyCountsOnceThoughItsRepliesOutlastAStop(t *testing.T) {
	t.Parallel()
	needRedisPy(t)
	needSendBuffers(t, 16<<10)
	const script = `
import logging, sys
from redis.cluster import NodeCommands, RedisCluster
logging.disable(logging.CRITICAL)
read = NodeCommands.read
NodeCommands.read = lambda self: (input(), read(self))
pipeline = RedisCluster(host=sys.argv[1], port=int(sys.argv[2])).pipeline().incr("a")
for _ in range(1000):
    pipeline.get("b")
print(pipeline.incr("{b}count").execute(raise_on_error=False)[-1], end="")`
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), 16<<10))
	l := listen(t, "127.0.0.1:0")
	s.topology.Hosts[1] = l.Addr().String()
	server := newServer(1, s.servers[1].replica, s.servers[1].options)
	serve(t, server, fixedBuffers{l})
	host, port, _ := net.SplitHostPort(s.topology.Hosts[1])
	cmd, sum := exec.CommandContext(t.Context(), debianPython, "-c", script, host, port), new(strings.Builder)
	cmd.Stdout, cmd.Stderr = sum, t.Output()
	in, _ := cmd.StdinPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the pipeline had run", func() bool { return server.stats().Commands >= 1002 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = server.Shutdown(ctx)
	serve(t, newServer(1, server.replica, server.options), listen(t, s.topology.Hosts[1]))
	_, _ = io.WriteString(in, "\n")
	if err := cmd.Wait(); err != nil || sum.String() != "1" {
		t.Errorf("the first addition to a key was answered with %q, %v", sum, err)
	}
}
