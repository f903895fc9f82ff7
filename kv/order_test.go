package kv

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// movedTo is the reply that sends keyOne to a host.
func (s *stage) movedTo(host afloat.HostID) string {
	return "-MOVED 3300 " + s.topology.Hosts[host] + "\r\n"
}

// retrySucceeds sends a refused write again, on a new connection.
func (s *stage) retrySucceeds() {
	s.t.Helper()
	c := s.terminal(1).send("SET b 1")
	s.next().answer("+OK\r\n")
	c.expect("+OK")
}

func TestAPipelineKeepsItsOrderWithinASlotAndRunsSlotsAtOnce(t *testing.T) {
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
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b 1", "SET b 2", "SET b 3", "SET a 1")
	first, other := s.next(), s.next()
	first.fail(afloat.ErrUnknown)
	other.answer("+OK\r\n")
	c.expect("-UNKNOWN", "-ERR an earlier", "-ERR an earlier", "+OK")
}

func TestACommandThatArrivedWithOneThatWasRefusedAtOnceDoesNotOvertakeIt(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2).send("READONLY").expect("+OK")
	c.send("SET b 1", "GET b", "GET a").expect(s.movedTo(1), s.movedTo(1), "$-1")
	s.terminal(2).send("READONLY", "GET b").expect("+OK", "$-1")

	s = newStage(t, ServerOptions{MaxBufferedBytes: 4096})
	s.automatic.Store(true)
	s.terminal(1).send("SET b "+strings.Repeat("x", 5000), "SET b 2").expect(s.movedTo(1), s.movedTo(1))
	s.terminal(1).send("SET b 3").expect("+OK")
}

func TestACommandThatArrivesBeforeAFailureIsToldDoesNotOvertakeIt(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET a 1")
	slow := s.next()
	c.send("SET b 1")
	s.next().fail(afloat.ErrUnavailable) // its reply waits behind the slow one's
	c.send("SET b 2", "SET c 1")
	next := s.next()
	if next.answer("+OK\r\n"); !bytes.Contains(next.Command, []byte("c")) {
		t.Fatalf("%q ran", next.Command)
	}
	slow.answer("+OK\r\n")
	c.expect("+OK", s.movedTo(1), s.movedTo(1), "+OK")
	s.retrySucceeds()
}

func TestACommandThatArrivesBeforeARefusalForLoadIsToldDoesNotOvertakeIt(t *testing.T) {
	s := newStage(t, ServerOptions{MaxBufferedBytes: 64 << 10})
	c := s.terminal(1).send("SET a 1", "*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$70000", strings.Repeat("x", 70_000))
	slow := s.next()
	eventually(t, "the large one was refused", func() bool { return s.servers[1].stats().Overloaded == 1 })
	c.send("SET b 2", "TAG 1 GET c")
	next := s.next()
	if next.answer("$-1\r\n"); string(next.Command) != "c" {
		t.Fatalf("%q ran", next.Command)
	}
	slow.answer("+OK\r\n")
	c.expect("*4", ":1", ":7", ":1", "$-1", "+OK", "-MOVED", s.movedTo(1))
	s.retrySucceeds()
}

func TestTheRestOfAPipelineDoesNotOvertakeAFailureThatWasAlreadyTold(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2).send("SET b 1", "SET b 2").expect(s.movedTo(1), s.movedTo(1))
	s.leader.Store(2)
	c.send("SET b 3", "SET a 1").expect("-MOVED", "+OK")
	eventually(t, "it was sent to a new connection", func() bool {
		line, _ := c.send("SET b 4").in.ReadString('\n')
		return line == s.movedTo(2)
	})
	s.terminal(2).send("GET b").expect("$-1")
}

func TestAClientThatWaitsForEachReplyMayRetryOnItsConnection(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("PING", "PING").expect("+PONG", "+PONG").send("SET b 1")
	s.next().fail(afloat.ErrBusy)
	c.expect("-TRYAGAIN").send("SET b 1")
	s.next().answer("+OK\r\n")
	c.expect("+OK")
}

func TestAClientThatDoesNotConnectAgainWhenToldIsMadeTo(t *testing.T) {
	s := newStage(t, ServerOptions{StallTimeout: time.Second})
	c := s.terminal(1).send("SET b 1", "PING")
	s.next().fail(afloat.ErrBusy)
	c.expect(s.movedTo(1), "+PONG").expectEnd()
}

// refusingOnce is a replica that refuses the first write that it is given.
type refusingOnce struct {
	replica
	refused *atomic.Bool
}

func (r refusingOnce) Submit(req afloat.Request, done func(afloat.Result, error)) {
	if r.refused.CompareAndSwap(false, true) {
		done(afloat.Result{}, afloat.ErrBusy)
		return
	}
	r.replica.Submit(req, done)
}

// go-redis sends a whole pipeline again if the reply to its first command invites a retry.
func TestGoRedisRunsEachCommandOfAPipelineOnceAndInOrderThoughTheFirstIsRefused(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l, refused := listen(t, "127.0.0.1:0"), new(atomic.Bool)
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{1}}}, Hosts: map[afloat.HostID]string{1: l.Addr().String()}}
	options := ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond}
	serve(t, newServer(1, func(afloat.GroupID) replica { return refusingOnce{stageReplica{s, 1}, refused} }, options), l)
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{l.Addr().String()}, ReadTimeout: giveUpTime})
	defer c.Close()

	pipe := c.Pipeline()
	var sums []*redis.IntCmd
	for i := range 6000 { // too many for one packet
		sums = append(sums, pipe.Incr(t.Context(), []string{keyOne, keyTwo}[i%2]))
	}
	if _, err := pipe.Exec(t.Context()); err != nil {
		t.Fatal(err)
	}
	for i, sum := range sums {
		if sum.Val() != int64(i/2+1) {
			t.Fatalf("command %d was %s", i, sum)
		}
	}
}
