package kv

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

// steadyLink sends a packet every 5 ms, which is about 2 Mbit/s. It never stalls.
type steadyLink struct{ net.Conn }

func (c steadyLink) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[sent:min(sent+1448, len(p))])
		sent += n
		time.Sleep(5 * time.Millisecond)
	}
	return sent, err
}

// leaderlessOnce is a replica that finds no leader for its first write, as in an election.
type leaderlessOnce struct {
	replica
	refused *atomic.Bool
}

func (r leaderlessOnce) Submit(req afloat.Request, done func(afloat.Result, error)) {
	if r.refused.CompareAndSwap(false, true) {
		done(afloat.Result{}, afloat.ErrUnavailable)
		return
	}
	r.replica.Submit(req, done)
}

// One pipeline sets a key to 1, 2, ... 500, and takes two seconds to arrive. Its first command is refused, so the
// client sends the refused ones to another host. If the tail has run here meanwhile, the head overwrites it.
func TestTheTailOfAPipelineOnASlowLinkDoesNotOvertakeItsRefusedHead(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l, refused := listen(t, "127.0.0.1:0"), new(atomic.Bool)
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{1, 2}}},
		Hosts:  map[afloat.HostID]string{1: l.Addr().String(), 2: s.topology.Hosts[2]},
	}
	options := ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond}
	serve(t, newServer(1, func(afloat.GroupID) replica { return leaderlessOnce{stageReplica{s, 1}, refused} }, options), l)
	c := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{l.Addr().String()}, ReadTimeout: giveUpTime,
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return steadyLink{socket}, nil
		},
	})
	defer c.Close()

	pipe := c.Pipeline()
	var sets []*redis.StatusCmd
	for version := 1; version <= 500; version++ {
		sets = append(sets, pipe.Set(t.Context(), keyOne, fmt.Sprintf("%-1001d", version), 0))
	}
	_, err := pipe.Exec(t.Context())
	last := "" // nothing, if all were refused
	for i, set := range sets {
		if set.Err() == nil {
			last = fmt.Sprint(i + 1)
		}
	}
	if got := strings.TrimSpace(c.Get(t.Context(), keyOne).Val()); got != last {
		t.Errorf("the pipeline ended with error %v. The last SET that was acknowledged wrote version %s, and the key holds version %s", err, last, got)
	}
}

// sendSlowly writes some pieces 5 ms apart, and reads nothing meanwhile.
func (c *terminal) sendSlowly(pieces []string) *terminal {
	c.t.Helper()
	for _, piece := range pieces {
		if _, err := io.WriteString(c, piece); err != nil {
			c.t.Fatal(err)
		}
		time.Sleep(5 * time.Millisecond)
	}
	return c
}

// Over TLS, redis-py's pipeline comes in pieces of whole commands, however slow the link.
func TestASlotStaysClosedToTheEndOfASlowPipelineHoweverItIsCutUp(t *testing.T) {
	const pieces = 400
	pings := strings.Repeat("PING\r\n", 200)
	for name, c := range map[string]struct {
		library, piece string
		replies        int
	}{
		"full packets of whole commands":               {"redis-py", pings, 200},
		"full packets of whole commands, from ioredis": {"ioredis", pings, 200},
		"one command at a time":                        {"redis-py", "SET b 2\r\n", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, ServerOptions{})
			client := s.terminal(1).named(c.library).send("SET b 1", "SET b 1")
			s.next().fail(afloat.ErrUnavailable)
			s.automatic.Store(true)
			client.sendSlowly(slices.Repeat([]string{c.piece}, pieces)).send("SET b 3")
			moved := s.expectMovedAway(client, 1, 2)
			client.expect(slices.Repeat([]string{""}, pieces*c.replies)...).expect(moved)
			s.terminal(1).send("GET b").expect("$-1")
		})
	}
}

func TestASlotOpensAgainForAClientThatAlwaysFillsItsPackets(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(1).send("SET b 1 EX 1", "SET b 2").expect("-ERR syntax", "-ERR an earlier")
	eventually(t, "the slot opened, though nothing was sent for it", func() (open bool) {
		c.send("SET a " + strings.Repeat("x", 2000)).expect("+OK")
		s.servers[1].eachConn(func(c *conn) {
			c.pipeline.mu.Lock()
			defer c.pipeline.mu.Unlock()
			open = !c.pipeline.order.anyClosed()
		})
		return open
	})
	c.send("SET b 3").expect("+OK")
}

func TestAHostThatBecomesTheLeaderRedirectsTheRestOfAPipelineAllTheSame(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.servers[2].catchingUp.Store(true)
	c := s.terminal(2).send("SET b "+strings.Repeat("x", 2000), "SET b 2").expect(s.movedTo(1), s.movedTo(1))
	s.leader.Store(2)
	c.send("SET b 3").expect(s.movedTo(1))
}

// If the connection ended before that, the client would send all of it again, with the commands that were applied.
func TestShutdownReadsAPipelineToItsEnd(t *testing.T) {
	const pieces, each = 100, 100
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	piece, stopped := strings.Repeat("INCR b\r\n", each), make(chan error)
	c := s.terminal(1).sendSlowly([]string{piece}).expect(slices.Repeat([]string{":"}, each)...)
	go func() { stopped <- s.servers[1].Shutdown(t.Context()) }()
	c.sendSlowly(slices.Repeat([]string{piece}, pieces)).expect(slices.Repeat([]string{":"}, pieces*each)...).expectEnd()
	if err := receive(t, stopped); err != nil {
		t.Error(err)
	}
}

func TestALargeCommandOnASlowLinkIsNoStall(t *testing.T) {
	s := newStage(t, ServerOptions{StallTimeout: time.Second})
	s.automatic.Store(true)
	c := s.terminal(1).send("*3", "$3", "SET", "$1", "b", "$300000")
	c.sendSlowly(slices.Repeat([]string{strings.Repeat("x", 1000)}, 300)).send("").expect("+OK")
}

func TestShutdownWaitsForNodeWhileItIsBusyWithALargePipeline(t *testing.T) {
	t.Parallel()
	const commands = 2000
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c, stopped := s.terminal(1).named("ioredis"), make(chan error)
	c.send(slices.Repeat([]string{"INCR b"}, commands)...).expect(slices.Repeat([]string{":"}, commands)...)
	go func() { stopped <- s.servers[1].Shutdown(t.Context()) }()
	time.Sleep(stallTime + stallTime/4) // the passing of this time is what is tested
	c.send("INCR b").expect(":2001")

	// It may be busy again when the connection ends, and must be able to write before it reads.
	if _, err := c.in.Peek(1); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	time.Sleep(3 * lingerTime)
	c.sendSlowly(slices.Repeat([]string{"INCR b\r\n"}, 10)).expectEnd()
	if err := receive(t, stopped); err != nil {
		t.Error(err)
	}
}

// TLS yields nothing until a record is whole. These take longer than a pause would, though a packet comes every 150 ms.
func TestTheWaitForTheRestOfATLSRecordIsNoPause(t *testing.T) {
	t.Parallel()
	const pings = 2500
	host, guest, _ := credentials(t, "")
	server, client := host.ServerConfig(certs.Client), guest.ClientConfig()
	s := newStage(t, ServerOptions{TLS: server})
	link := &narrowLink{Conn: s.terminal(1).Conn}
	client.DynamicRecordSizingDisabled = true
	secure := tls.Client(link, client)
	c := (&terminal{t, secure, bufio.NewReader(secure)}).send("SET b 1", "SET b 2")
	s.next().fail(afloat.ErrUnavailable)
	s.automatic.Store(true)
	link.pause = 150 * time.Millisecond
	c.send(append(slices.Repeat([]string{"PING"}, pings), "SET b 3")...)
	link.pause = 0
	moved := s.expectMovedAway(c, 1, 2)
	c.expect(slices.Repeat([]string{"+PONG"}, pings)...).expect(moved)
}

// narrowLink pauses behind each packet.
type narrowLink struct {
	net.Conn
	pause time.Duration
}

func (c *narrowLink) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[sent:min(sent+1448, len(p))])
		sent += n
		time.Sleep(c.pause)
	}
	return sent, err
}

// Many libraries send all their callers' commands on one connection, and are not known by name. It is never silent.
func TestASlotOpensAgainForAnUnknownClientWhoseCallersKeepUsingIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(1).send("SET b 1 EX 1", "SET b 2").expect("-ERR syntax", "-ERR an earlier")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = io.WriteString(c, "SET b 3\r\n")
		}
	}()
	eventually(t, "the slot opened", func() bool {
		line, _ := c.in.ReadString('\n')
		return line == "+OK\r\n"
	})
}

// The last reply is withheld until a second of silence shows that the pipeline has ended. A host that was frozen may not have
// that second left. If it then cut the connection, redis-py would send all of its pipeline again.
func TestShutdownGivesTheReplyThatItWithheldBeforeItCutsAConnection(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b " + strings.Repeat("x", fullPacketBytes))
	write, server := s.next(), s.servers[1]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = server.Shutdown(ctx) }()
	eventually(t, "it waits for the pipeline's end", func() bool {
		waits := true
		server.eachConn(func(c *conn) {
			c.pipeline.mu.Lock()
			defer c.pipeline.mu.Unlock()
			waits = c.pipeline.input.stop != nil || c.pipeline.ended
		})
		return waits
	})
	write.answer("+OK\r\n")
	cancel()
	c.expect("+OK").expectEnd()
}

// This host still leads, as the only member of a group does, and has more to run than it has time for. If the
// connection were cut, the client would send again what it had no answer to, or all, and some of that has run.
func TestShutdownAnswersAllThatRanThoughItsTimeRunsOut(t *testing.T) {
	t.Parallel()
	for library, send := range map[string]func(*terminal){
		"redis-py": func(c *terminal) { _, _ = io.WriteString(c, strings.Repeat("INCR b\r\n", 5000)) },
		"ioredis": func(c *terminal) { // its callers never pause
			for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
				_, err = io.WriteString(c, strings.Repeat("INCR b\r\n", 100))
			}
		},
	} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, ServerOptions{})
			s.automatic.Store(true)
			l := listen(t, "127.0.0.1:0")
			options := ServerOptions{Topology: func() *Topology { return &s.topology }, RedirectTime: time.Nanosecond}
			server := newServer(1, func(afloat.GroupID) replica { return takesACommit{stageReplica{s, 1}} }, options)
			serve(t, server, l)
			c := dialTerminal(t, l.Addr().String()).named(library)
			go send(c)
			c.expect(":1")
			ctx, cancel := context.WithTimeout(t.Context(), 3*lastCallTime)
			defer cancel()
			stopped := make(chan error)
			go func() { stopped <- server.Shutdown(ctx) }()
			replies, _ := io.ReadAll(c.in)
			_ = c.Close()
			if err := receive(t, stopped); err != nil {
				t.Error(err)
			}
			acknowledged := 1 + strings.Count("\n"+string(replies), "\n:")
			s.terminal(1).send("GET b").expect("$", fmt.Sprint(acknowledged, "\r"))
		})
	}
}
