package kv

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// docs/kv.md says: "Once a command fails, the later ones for its slot are not run." A client that relies on
// that moves a value with one pipeline. So the DEL must be held back.
func TestAPipelineStopsAtEveryFailure(t *testing.T) {
	for _, c := range []struct {
		word, write string
		refusal     error // nil if the server refuses it by itself
	}{
		{"FEATURE", "MSET {t}new 100 {t}moved yes", afloat.ErrLevel},
		{"DISKFULL", "SET {t}new 100", afloat.ErrDiskFull},
		{"syntax", "SET {t}new 100 EX 60", nil},
	} {
		s := newStage(t, ServerOptions{})
		s.machine.table.set([]byte("{t}old"), []byte("100"))
		s.automatic.Store(c.refusal == nil)
		client := s.terminal(1).send(c.write, "DEL {t}old")
		if c.refusal != nil {
			write := s.next()
			s.automatic.Store(true)
			write.fail(c.refusal)
		}
		first, _ := client.in.ReadString('\n')
		second, _ := client.in.ReadString('\n')
		if strings.HasPrefix(first, "-") && second == ":1\r\n" {
			t.Errorf("%s: %s got %.30q, and the DEL behind it ran: the value is now under neither key", c.word, c.write, first)
		}
	}
}

func TestAPipelineStopsBehindEveryKindOfMistake(t *testing.T) {
	for _, mistake := range []string{
		"INCR {t}word", "INCRBY {t}new x", "SET {t}new", "HSET {t}new field 1", "EVAL script 1 {t}new", "MSET other 1 {t}new 1",
		`SET "{t}new" 1`, "ONCE 0 0 0 0 SET {t}new 1", "*3\r\n$3\r\nSET\r\n$6\r\n{t}new\r\n$1048577\r\n" + strings.Repeat("x", MaxValueBytes+1),
	} {
		s := newStage(t, ServerOptions{})
		s.automatic.Store(true)
		c := s.terminal(1).send("SET {t}word x", mistake, "DEL {t}word").expect("+OK", "-", "-ERR an earlier")
		s.terminal(1).send("GET {t}word").expect("$1", "x")
		_ = c.Close()
	}
}

// The client sends each MOVED on, so a command behind one that it will not send on must not get one.
func TestNothingIsRedirectedBehindACommandThatFailedForGood(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b 1", "SET b 2 EX 1", "SET b 3", "TAG 1 PING").expect("*4", ":1", ":0", ":0", "+PONG")
	s.next().fail(afloat.ErrUnavailable)
	c.expect("-MOVED", "-ERR syntax", "-ERR an earlier").send("SET b 4").expect("-ERR an earlier")

	s = newStage(t, ServerOptions{MaxBufferedBytes: 64 << 10})
	c = s.terminal(1).send("SET b 1", "*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$70000", strings.Repeat("x", 70_000), "SET b 3", "TAG 1 PING").expect("*4")
	s.next().fail(afloat.ErrUnknown)
	c.expect(":1", ":0", ":0", "+PONG", "-UNKNOWN", "-ERR an earlier", "-ERR an earlier")
}

func TestAFailureForGoodIsNotForgottenAmongMoreFailuresThanAreTracked(t *testing.T) {
	s := newStage(t, ServerOptions{})
	reads := map[int]string{}
	for i := 0; len(reads) < maxClosedSlots; i++ {
		if key := fmt.Sprint(i); Slot(key) != Slot(keyOne) {
			reads[Slot(key)] = "GET " + key
		}
	}
	c := s.terminal(1).send(append(slices.Collect(maps.Values(reads)), "SET b 1")...)
	for range reads {
		s.next().fail(afloat.ErrUnavailable)
	}
	s.next().fail(afloat.ErrUnknown)
	c.expect(slices.Repeat([]string{"-MOVED"}, len(reads))...).expect("-UNKNOWN").send("SET b 2").expect("-ERR an earlier")
}

func TestACallerMayGoOnAtOnceAfterAMistakeThatCameAlone(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(1).send("SET b x", "GET a").expect("+OK", "$-1")
	c.send("INCR b").expect("-ERR value").send("SET b 1 EX 1").expect("-ERR syntax").send("SET b 1").expect("+OK")
}

// ioredis writes each command by itself, so the first of a pipeline can be answered before the second has come.
func TestAClientThatSharesItsConnectionPipelinesFromTheStart(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.terminal(1).named("ioredis").send("SET b 1 EX 1").expect("-ERR syntax").send("DEL b").expect("-ERR an earlier")
}

func TestAClientThatWouldComeStraightBackIsNotRedirectedByALeader(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).named("node-redis").send("SET b 1", "SET b 2")
	s.next().fail(afloat.ErrUnavailable)
	c.expect("-ERR ", "-ERR an earlier")

	s = newStage(t, ServerOptions{MaxBufferedBytes: 4096})
	s.terminal(1).named("ioredis").send("SET b "+strings.Repeat("x", 5000), "SET b 2").expect("-ERR the host is overloaded", "-ERR an earlier")
}

// The client has sent its whole pipeline, and its silence opens the slots, while replies still wait for the link.
func TestNothingIsRedirectedBehindAFailureHoweverLongItsReplyWaits(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	server, addr := s.serveWithFixedBuffers(ServerOptions{})
	c := dialTerminal(t, addr).send("SET b 1", "SET b 1")
	_ = c.Conn.(*net.TCPConn).SetReadBuffer(128 << 10)
	s.next().fail(afloat.ErrUnavailable)
	c.send("DEL a b", "*2", "$4", "ECHO", fmt.Sprint("$", MaxValueBytes), strings.Repeat("x", MaxValueBytes))
	awaitPipeline(t, server, "the writer waited", func(p *pipeline) bool { return p.stuck })
	c.send("SET b 2")
	awaitPipeline(t, server, "the slots opened", func(p *pipeline) bool { return !p.order.anyClosed() })
	c.expect("-MOVED", "-MOVED", "-CROSSSLOT", "$", "xxx", "-ERR an earlier")
}
