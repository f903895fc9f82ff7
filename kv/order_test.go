package kv

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/clients/goredis"
)

func TestAPipelineKeepsItsOrderWithinASlotAndRunsSlotsAtOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("INCR b", "GET b", "INCR a", "PING")
	first, other := s.next(), s.next()
	if !bytes.Contains(first.Command, []byte(keyOne)) || !bytes.Contains(other.Command, []byte(keyTwo)) {
		t.Fatalf("%q and %q ran together", first.Command, other.Command)
	}
	other.answer(":3\r\n")
	first.answer(":1\r\n")
	s.next().answer(":2\r\n")
	c.expect(":1", ":2", ":3", "+PONG")
}

func TestCommandsBehindAnUnknownWriteFailAndInviteNoRetry(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b 1", "SET b 2", "SET b 3", "SET a 1")
	first, other := s.next(), s.next()
	first.fail(afloat.ErrUnknown)
	other.answer("+OK\r\n")
	c.expect("-UNKNOWN", "-ERR an earlier", "-ERR an earlier", "+OK")
}

func TestAFollowerServesAPipelineInOrderWhileTheLeaderComesAndGoes(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2)
	for i := range 30 {
		s.leader.Store(uint64(i % 4))
		c.send("INCR b", "GET b").expect(fmt.Sprint(":", i+1, "\r"), "$", fmt.Sprint(i+1, "\r"))
	}
}

func TestAClientThatWaitsForEachReplyMayRetryOnItsConnection(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("PING", "PING").expect("+PONG", "+PONG").send("SET b 1")
	s.next().fail(afloat.ErrBusy)
	c.expect("-ERR not run").send("SET b 1")
	s.next().answer("+OK\r\n")
	c.expect("+OK")
}

func TestAClientThatHalfClosesGetsEveryAnswer(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("INCR b", "INCR b")
	first := s.next()
	if err := c.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	first.answer(":1\r\n")
	s.next().answer(":2\r\n")
	c.expect(":1", ":2").expectEnd()
}

func TestATransactionFailsWholeAndRunsNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{s.topology.Hosts[1]}, ReadTimeout: giveUpTime}))
	defer c.Close()
	pipe := c.TxPipeline()
	pipe.Incr(t.Context(), keyOne)
	if _, err := pipe.Exec(t.Context()); err == nil {
		t.Error("the transaction succeeded")
	}
	s.terminal(1).send("MULTI", "INCR b", "EXEC", "MULTI", "INCR b", "DISCARD", "EXEC", "GET b", "GET a").
		expect("+OK", "-ERR", "-EXECABORT", "+OK", "-ERR", "+OK", "-ERR", "-ERR an earlier", "$-1")
	s.terminal(1).send("GET b").expect("$-1")
}

// docs/reference/redis.md says: "Once a command fails, the later ones for its slot are not run." A client that relies on
// that moves a value with one pipeline. So the DEL must be held back.
func TestAPipelineStopsAtEveryFailure(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	for _, mistake := range []string{
		"INCR {t}word", "INCRBY {t}new x", "SET {t}new", "HSET {t}new field 1", "EVAL script 1 {t}new", "MSET other 1 {t}new 1",
		`SET "{t}new" 1`, "ONCE 0 0 0 0 SET {t}new 1", "*3\r\n$3\r\nSEt\r\n$6\r\n{t}new\r\n$1048577\r\n" + strings.Repeat("x", MaxValueBytes+1),
	} {
		s := newStage(t, ServerOptions{})
		s.automatic.Store(true)
		c := s.terminal(1).send("SET {t}word x", mistake, "DEL {t}word").expect("+OK", "-", "-ERR an earlier")
		s.terminal(1).send("GET {t}word").expect("$1", "x")
		_ = c.Close()
	}
}

func TestACallerMayGoOnAtOnceAfterAMistakeThatCameAlone(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(1).send("SET b x", "GET a").expect("+OK", "$-1")
	c.send("INCR b").expect("-ERR value").send("SET b 1 EX 1").expect("-ERR syntax").send("SET b 1").expect("+OK")
}

// ioredis writes each command by itself, so the first of a pipeline can be answered before the second has come.
func TestAClientThatSharesItsConnectionPipelinesFromTheStart(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.terminal(1).named("ioredis").send("SET b 1 EX 1").expect("-ERR syntax").sendOn("DEL b").expect("-ERR an earlier")
}

func TestALargeCommandOnASlowLinkIsNoStall(t *testing.T) {
	atServerAndDoor(t, ServerOptions{StallTimeout: time.Second}, func(_ *testing.T, s entrance) {
		s.automatic.Store(true)
		c := s.connect().send("*3", "$3", "SET", "$1", "b", "$300000")
		c.sendSlowly(slices.Repeat([]string{strings.Repeat("x", 1000)}, 300)).send("").expect("+OK")
	})
}

// Clients keep the order of redirected commands only if all go to the same host.
func TestTheCommandsBehindARedirectFollowIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send(slices.Repeat([]string{"INCR b"}, 20)...)
	s.next().fail(afloat.ErrNoReplica)
	moved, _ := c.in.ReadString('\n')
	if c.sendOn("INCR b").expect(slices.Repeat([]string{moved}, 20)...); !strings.HasPrefix(moved, "-MOVED 3300 ") {
		t.Errorf("the first got %q", moved)
	}
}

// At TRYAGAIN go-redis would send the whole pipeline again, with the command that was applied.
func TestNoPartOfAPipelineIsToldToTryAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	for _, refusal := range []error{afloat.ErrBusy, afloat.ErrUnavailable} {
		c := s.terminal(1).send("INCR b", "INCR a")
		first, second := s.next(), s.next()
		first.fail(refusal)
		second.answer(":1\r\n")
		c.expect("-ERR not run", ":1")
	}
}
