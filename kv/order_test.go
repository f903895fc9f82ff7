package kv

import (
	"bytes"
	"fmt"
	"maps"
	"net"
	"slices"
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

// expectMovedAway reads n replies, which must all send keyOne to one and the same other host.
func (s *stage) expectMovedAway(c *terminal, from afloat.HostID, n int) string {
	s.t.Helper()
	first, _ := c.in.ReadString('\n')
	if !strings.HasPrefix(first, "-MOVED 3300 ") || first == s.movedTo(from) {
		s.t.Fatalf("read %q; want a redirect to another host", first)
	}
	c.expect(slices.Repeat([]string{first}, n-1)...)
	return first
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

func TestAFollowerServesAPipelineInOrderWhileTheLeaderComesAndGoes(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2)
	for i := range 30 {
		s.leader.Store(uint64(i % 4))
		c.send("INCR b", "GET b").expect(fmt.Sprint(":", i+1, "\r"), "$", fmt.Sprint(i+1, "\r"))
	}
}

func TestAFollowerRedirectsOnlyOnceANewLeaderHasSettled(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2).send("SET b 1").expect(s.movedTo(1))
	s.leader.Store(3)
	c.send("SET b 1").expect("+OK")
	eventually(t, "it was redirected", func() bool {
		line, _ := c.send("SET b 1").in.ReadString('\n')
		return line == s.movedTo(3)
	})
}

func TestAFollowerServesGoRedisWhichFindsLeadersByItself(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.terminal(2).send("CLIENT SETINFO LIB-NAME go-redis(,go1)").expect("+OK").send("SET b 1").expect("+OK")
}

func TestACommandThatCrossesARedirectFollowsItUnlessThisHostNowLeads(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2).send("READONLY").expect("+OK").send("SET b 1").expect(s.movedTo(1))
	s.leader.Store(3)
	c.send("SET b 2", "GET b", "GET a").expect(s.movedTo(1), s.movedTo(1), "$-1")
	s.leader.Store(2)
	c.send("SET b 1", "SET b 2").expect("+OK", "+OK")
}

// ioredis writes each command by itself. It sent the second before it had read the redirect of the first.
func TestACommandInAShortPacketFollowsARedirectThoughItsHostHasBecomeTheLeader(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2).named("ioredis").send("SET b 1")
	eventually(t, "it was redirected", func() bool { return s.servers[2].stats().Redirected == 1 })
	_, _ = c.in.Peek(1)
	s.leader.Store(2)
	c.send("SET b 2").expect(s.movedTo(1), s.movedTo(1))
}

// The host that they are sent to may be stopping, and send them straight back. ioredis allows sixteen redirects.
func TestAHostThatHasBecomeTheLeaderSendsASharedConnectionsCommandsAwayOnlyOnce(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(2).named("ioredis").send("SET b 1").expect(s.movedTo(1))
	s.leader.Store(2)
	_, _ = c.send("SET b 2").in.ReadString('\n')
	c.send("SET b 1", "SET b 2").expect("+OK", "+OK")
}

func TestACommandThatArrivedWithOneThatWasRefusedAtOnceDoesNotOvertakeIt(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.servers[2].leaving.Store(true)
	s.terminal(2).send("READONLY", "SET b 1", "GET b").expect("+OK", s.movedTo(1), s.movedTo(1))
	s.terminal(3).send("READONLY", "GET b").expect("+OK", "$-1")

	s = newStage(t, ServerOptions{MaxBufferedBytes: 4096})
	s.automatic.Store(true)
	s.expectMovedAway(s.terminal(1).send("SET b "+strings.Repeat("x", 5000), "SET b 2"), 1, 2)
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
	s.expectMovedAway(c.expect("+OK"), 1, 2)
	c.expect("+OK")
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
	s.expectMovedAway(c.expect("*4", ":1", ":7", ":1", "$-1", "+OK", "-MOVED"), 1, 1)
	s.retrySucceeds()
}

func TestTheRestOfAPipelineDoesNotOvertakeAFailureThatWasAlreadyTold(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b 1", "SET b 2")
	s.next().fail(afloat.ErrUnavailable)
	moved := s.expectMovedAway(c, 1, 2)
	s.automatic.Store(true)
	c.send("SET b 3", "SET a 1").expect(moved, "+OK")
	s.terminal(1).send("GET b").expect("$-1")
	eventually(t, "the slot opened again", func() bool {
		line, _ := c.send("SET b 4").in.ReadString('\n')
		if line != moved && line != "+OK\r\n" {
			t.Fatalf("read %q", line)
		}
		return line != moved
	})
}

func TestASlotStaysClosedHoweverLongTheRestOfItsPipelineWaitsToBeRead(t *testing.T) {
	s := newStage(t, ServerOptions{})
	fill := slices.Repeat([]string{"PING"}, 4*smallBytes/len("PING"))
	c := s.terminal(1).send(slices.Concat([]string{"SET b 1", "SET a 1"}, fill, []string{"SET b 2"})...)
	first, slow := s.next(), s.next()
	first.fail(afloat.ErrUnavailable)
	moved := s.expectMovedAway(c, 1, 1)
	time.Sleep(refusalTime + refusalTime/4) // the passing of this time is what is tested
	s.automatic.Store(true)
	slow.answer("+OK\r\n")
	c.expect("+OK").expect(slices.Repeat([]string{"+PONG"}, len(fill))...).expect(moved)
}

func TestAfterFailuresInMoreSlotsThanAreTrackedEverySlotIsClosed(t *testing.T) {
	s := newStage(t, ServerOptions{})
	reads := map[int]string{}
	for i := 0; len(reads) <= maxClosedSlots; i++ {
		if key := fmt.Sprint(i); Slot(key) != Slot(keyOne) {
			reads[Slot(key)] = "GET " + key
		}
	}
	c := s.terminal(1).send(slices.Collect(maps.Values(reads))...)
	for range reads {
		s.next().fail(afloat.ErrUnavailable)
	}
	s.automatic.Store(true)
	c.expect(slices.Repeat([]string{"-MOVED"}, len(reads))...)
	s.expectMovedAway(c.send(slices.Repeat([]string{"INCR b"}, 20)...), 1, 20)
}

func TestAClientThatWaitsForEachReplyMayRetryOnItsConnection(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("PING", "PING").expect("+PONG", "+PONG").send("SET b 1")
	s.next().fail(afloat.ErrBusy)
	c.expect("-TRYAGAIN").send("SET b 1")
	s.next().answer("+OK\r\n")
	c.expect("+OK")
}

func TestAPipelineWaitsForAnOverloadedGroupAndIsNeverToldToTryAgain(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b 1", "SET b 2")
	for _, want := range []string{"1", "2"} {
		s.next().fail(afloat.ErrBusy)
		a := s.next()
		if a.answer("+OK\r\n"); !bytes.HasSuffix(a.Command, []byte(want)) {
			t.Fatalf("%q ran", a.Command)
		}
	}
	c.expect("+OK", "+OK").send("SET b 3", "SET b 4")
	began, stop := time.Now(), s.refuseAll(0)
	s.expectMovedAway(c, 1, 2)
	if attempts := stop(); time.Since(began) < time.Second || attempts > 101 {
		t.Errorf("it gave up after %v and %d attempts", time.Since(began), attempts)
	}
}

// refuseAll refuses each command as overload after it has queued for a while, until stop is called. That returns how many there were.
func (s *stage) refuseAll(queued time.Duration) (stop func() int) {
	count := make(chan int)
	go func() {
		for n := 0; ; n++ {
			select {
			case a := <-s.asked:
				time.Sleep(queued)
				a.fail(afloat.ErrBusy)
			case count <- n:
				return
			}
		}
	}()
	return func() int { return <-count }
}

func TestAPipelineWaitsOnlyASecondForAGroupThatIsSlowToRefuse(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c, stop := s.terminal(1).send("SET b 1", "SET b 2"), s.refuseAll(250*time.Millisecond)
	s.expectMovedAway(c, 1, 2)
	if attempts := stop(); attempts > 5 {
		t.Errorf("there were %d attempts", attempts)
	}
}

func TestAClientThatHalfClosesGetsEveryAnswer(t *testing.T) {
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

func TestTheEndOfInputBehindALoneCommandIsNoPipeline(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("SET b 1")
	lone := s.next()
	if err := c.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the server has read to the end", func() (ended bool) {
		s.servers[1].eachConn(func(c *conn) {
			c.pipeline.mu.Lock()
			defer c.pipeline.mu.Unlock()
			ended = c.pipeline.ended
		})
		return ended
	})
	lone.fail(afloat.ErrUnavailable)
	c.expect("-TRYAGAIN").expectEnd()
}

func TestATransactionFailsWholeAndRunsNothing(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{s.topology.Hosts[1]}, ReadTimeout: giveUpTime})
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
