package kv

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
)

func TestOnlyAnErrorThatMeansNotAppliedInvitesARetry(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1)
	for err, want := range map[error]string{
		afloat.ErrBusy: "-TRYAGAIN ", afloat.ErrUnavailable: "-TRYAGAIN ", afloat.ErrLevel: "-FEATURE ",
		afloat.ErrNoReplica: "-MOVED 3300 ", afloat.ErrStopped: "-MOVED 3300 ", afloat.ErrInvalid: "-ERR ",
		afloat.ErrTooOld: "-TOOOLD 9 ", afloat.ErrResultLost: "-RESULTLOST ", afloat.ErrNotApplied: "-TRYAGAIN ",
		afloat.ErrUnknown: "-UNKNOWN ", errors.New("unheard\r\nof"): "-UNKNOWN ",
	} {
		c.send("SET b 1")
		s.next().fail(err)
		c.expect(want)
	}
	c.send("TAG 1 SET b 1")
	s.next().fail(afloat.ErrUnavailable)
	c.expect("*4", ":1", ":9", ":1", "-CLUSTERDOWN ")
}

func TestAFollowerRedirectsUnlessItKnowsNoLeaderOrMayRead(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	moved := "-MOVED 3300 " + s.topology.Hosts[1] + "\r\n"
	c := s.terminal(2)
	c.send("SET b 1").expect(moved).send("GET b").expect(moved)
	c.send("READONLY").expect("+OK").send("GET b").expect("$-1").send("SET b 1").expect(moved)
	c.send("TAG 5 SET b 1").expect("*4", ":5", ":1", ":1", "+OK")
	s.leader.Store(0)
	c.send("SET b 2").expect("+OK")
}

func TestAHostWithoutAReplicaNamesEachOtherMemberInTime(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.leader.Store(0)
	c, named := s.terminal(2), map[string]bool{}
	eventually(t, "two hosts were named", func() bool {
		c.send("GET b")
		s.next().fail(afloat.ErrNoReplica)
		line, _ := c.in.ReadString('\n')
		named[strings.Fields(line)[2]] = true
		return len(named) == 2
	})
	if named[s.topology.Hosts[2]] {
		t.Error("the host named itself")
	}
}

func TestATaggedReplyWaitsForNoOther(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("TAG 1 GET b", "TAG 2 ONCE 11 12 13 14 MSET b 1")
	stuck, second := s.next(), s.next()
	if want := (afloat.RequestID{Client: 11, Seq: 12, Done: 13, After: 14}); second.ID != want || second.Level != 2 {
		t.Errorf("submitted %+v", second.Request)
	}
	second.answer("+OK\r\n")
	c.expect("*4", ":2", ":7", ":1", "+OK")
	stuck.answer("$-1\r\n")
	c.expect("*4", ":1", ":7", ":1", "$-1")
}

func TestOnlyLargeCommandsAreCompressedAndOnlyAtLevel2(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1)
	for _, level := range []uint32{1, 2} {
		for _, size := range []int{10, 2000} {
			s.protocol.Store(level)
			c.send("SET b " + strings.Repeat("x", size))
			a := s.next()
			if a.answer("+OK\r\n"); a.Compress != (level == 2 && size == 2000) {
				t.Errorf("at level %d, %d bytes had Compress %t", level, size, a.Compress)
			}
		}
	}
}

func TestABadCommandGetsAnErrorAndTheConnectionGoesOn(t *testing.T) {
	c := newStage(t, ServerOptions{}).terminal(1)
	bulk := func(size int) string { return fmt.Sprintf("$%d\r\n%s", size, strings.Repeat("x", size)) }
	for command, want := range map[string]string{
		"FLUSHALL": "-ERR unknown command", "GET": "-ERR wrong number", "MSET a 1 {a}": "-ERR wrong number",
		"SET a 1 EX 5": "-ERR syntax", "INCRBY a 01": "-ERR value is not", "MSET a 1 b 2": "-CROSSSLOT",
		"ONCE 0 1 0 0 DEL a": "-ERR the form", "ONCE 1 1 0 0 GET a": "-ERR the form", "TAG x PING": "-ERR a tag",
		"ONCE 1 1 0 0 ONCE 1 1 0 0 DEL a":                                 "-ERR the form",
		"*2\r\n$3\r\nGET\r\n" + bulk(MaxKeyBytes+1):                       "-ERR too large",
		"*3\r\n$3\r\nSET\r\n$1\r\na\r\n" + bulk(MaxValueBytes+1):          "-ERR too large",
		"*4\r\n$3\r\nDEL" + strings.Repeat("\r\n"+bulk(MaxValueBytes), 3): "-ERR too large",
		"*10001\r\n$3\r\nDEL" + strings.Repeat("\r\n"+bulk(1), 10_000):    "-ERR too large",
	} {
		c.send(command, "PING").expect(want, "+PONG")
	}
}

func TestAMalformedStreamEndsAfterTheRepliesThatAreOwed(t *testing.T) {
	s := newStage(t, ServerOptions{})
	for _, garbage := range []string{
		"*x", "*-1", "*1\r\n:4", "*1\r\n$99999999999", "*1\r\n$2\r\nPING", strings.Repeat("x", 2*smallBytes),
		"POST / HTTP/1.1\r\n\r\nSET a 1",
	} {
		c := s.terminal(1).send("SET b 1", garbage)
		s.next().answer("+OK\r\n")
		c.expect("+OK", "-ERR Protocol error").expectEnd()
	}
}

func TestOverloadGetsTryAgainWhileOtherCommandsAreStuck(t *testing.T) {
	const budget = 256 << 10
	s := newStage(t, ServerOptions{MaxBufferedBytes: budget})
	c := s.terminal(1).send(slices.Repeat([]string{"TAG 1 SET b " + strings.Repeat("x", 8000)}, 100)...)
	c.expect("*4", ":1", ":0", ":0", "-TRYAGAIN")
	eventually(t, "all were taken or refused", func() bool {
		stats := s.servers[1].stats()
		return stats.Commands+stats.Overloaded == 100
	})
	if held := s.servers[1].stats().BufferedBytes; held > budget/4 {
		t.Errorf("one connection holds %d bytes", held)
	}
	s.terminal(1).send("*2\r\n$4\r\nECHO\r\n$300000", strings.Repeat("x", 300_000), "PING").expect("-MOVED", "+PONG")
	for len(s.asked) > 0 {
		s.next().fail(afloat.ErrUnknown)
	}
}

func TestRepliesToReadsStayWithinTheBudget(t *testing.T) {
	const budget, reads = 16 << 20, 200
	s := newStage(t, ServerOptions{MaxBufferedBytes: budget})
	c := s.terminal(1)
	var held []asked
	for i := range reads {
		c.send(fmt.Sprint("TAG 1 GET ", i))
		held = append(held, s.next())
	}
	value := redcon.AppendBulk(nil, make([]byte, MaxValueBytes))
	for _, a := range held {
		a.done(afloat.Result{Data: value}, nil)
		if bytes := s.servers[1].stats().BufferedBytes; bytes > budget/2 {
			t.Fatalf("a client that reads nothing holds %d bytes", bytes)
		}
	}
}

func TestAStalledClientIsDroppedButAnIdleOneIsNot(t *testing.T) {
	s := newStage(t, ServerOptions{StallTimeout: 200 * time.Millisecond})
	s.automatic.Store(true)
	s.machine.apply(afloat.Command{Data: appendCommand(nil, opSet, []byte("b"), make([]byte, MaxValueBytes))})
	idle := s.terminal(1).send("PING").expect("+PONG")
	s.terminal(1).send(slices.Repeat([]string{"GET b"}, 50)...).expect("$1048576")
	s.terminal(1).send("*2", "$3", "GET").expectEnd()
	eventually(t, "the client that does not read was dropped", func() bool { return s.servers[1].stats().Connections == 1 })
	idle.send("PING").expect("+PONG")
}

func TestConnectionsAreLimited(t *testing.T) {
	s := newStage(t, ServerOptions{MaxConnections: 1})
	first := s.terminal(1).send("PING").expect("+PONG")
	s.terminal(1).expect("-ERR max number of clients").expectEnd()
	first.send("QUIT").expect("+OK").expectEnd()
	eventually(t, "the place was free", func() bool { return s.servers[1].stats().Connections == 0 })
	s.terminal(1).send("PING").expect("+PONG")
}

func TestShutdownAnswersWhatWasReadAndStartsNothingElse(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c, idle := s.terminal(1).send("SET b 1", "SET b 2"), s.terminal(1).send("PING").expect("+PONG")
	first, stopped := s.next(), make(chan error)
	go func() { stopped <- s.servers[1].Shutdown(context.Background()) }()
	idle.expectEnd()
	// A reader that has been told to stop, but has not yet woken, may still get what comes meanwhile.
	awaitPipeline(t, s.servers[1], "the reader had ended", func(p *pipeline) bool { return p.ended && p.unanswered > 0 })
	c.send("SET a 3")
	first.answer("+OK\r\n")
	s.next().answer("+OK\r\n")
	c.expect("+OK", "+OK").expectEnd()
	if err := receive(t, stopped); err != nil || len(s.asked) > 0 {
		t.Fatalf("Shutdown returned %v, and %d more commands were started", err, len(s.asked))
	}
}

func TestShutdownWaitsForStockClientsToBeRedirectedButNotForOurOwn(t *testing.T) {
	s := newStage(t, ServerOptions{RedirectTime: time.Hour})
	s.automatic.Store(true)
	s.terminal(3).send("TAG 1 GET b").expect("*4")
	if err := s.servers[3].Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := s.terminal(2).send("GET b").expect("-MOVED")
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- s.servers[2].Shutdown(ctx) }()
	for range 200 {
		c.send("GET b").expect("-MOVED")
	}
	cancel()
	_ = receive(t, stopped)
	eventually(t, "it had closed", func() bool { return s.servers[2].stats().Connections == 0 })
}

func TestStockClientsAreToldTheRealLeaderOfAGroupThatIsElsewhere(t *testing.T) {
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{2, 3}, Leader: 2}},
		Hosts:  map[afloat.HostID]string{1: "self:1", 2: "down:2", 3: "up:3"},
	}
	surveys := 0
	server := newServer(1, nil, ServerOptions{
		Topology: func() *Topology { return topology },
		Leaders: func(context.Context) map[afloat.GroupID]afloat.HostID {
			surveys++
			return map[afloat.GroupID]afloat.HostID{1: 3}
		},
	})
	socket := &recordedSocket{in: strings.NewReader("CLUSTER TOPOLOGY\nCLUSTER SLOTS\n")}
	newConn(server, socket).serve()
	if out := socket.out.String(); !strings.Contains(out, ":16383\r\n*3\r\n$2\r\nup\r\n") || surveys != 1 {
		t.Errorf("after %d surveys, it said %q", surveys, out)
	}
}

func TestOnlyNodeRedisIsToldOfRunningHostsThatLeadNothing(t *testing.T) {
	s := newStage(t, ServerOptions{})
	if err := s.servers[3].Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, port := splitAddress(s.topology.Hosts[2])
	emptyRange := fmt.Sprintf("*3\r\n:16384\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:%d\r\n", port)
	for library, want := range map[string]int{"go-redis": 0, "node-redis": 1} {
		out, _ := io.ReadAll(s.terminal(1).send("CLIENT SETINFO LIB-NAME "+library, "CLUSTER SLOTS", "QUIT").in)
		if strings.Count(string(out), ":16384") != want || strings.Count(string(out), emptyRange) != want {
			t.Errorf("%s was told %q", library, out)
		}
	}
}

func TestAStandbyRedirectsEverythingAndNamesOthersAsMasters(t *testing.T) {
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{1, 2}, Leader: 1}},
		Hosts:  map[afloat.HostID]string{1: "self:1", 2: "other:2"},
	}
	socket := &recordedSocket{in: strings.NewReader("SET b 1\nGET b\nCLUSTER SLOTS\n")}
	newConn(NewStandby(1, ServerOptions{Topology: func() *Topology { return topology }}), socket).serve()
	want := "-MOVED 3300 other:2\r\n-MOVED 3300 other:2\r\n*1\r\n*4\r\n:0\r\n:16383\r\n*3\r\n$5\r\nother\r\n"
	if out := socket.out.String(); !strings.HasPrefix(out, want) {
		t.Errorf("it said %q", out)
	}
}

func TestShutdownLetsANewConnectionSendItsFirstCommand(t *testing.T) {
	s := newStage(t, ServerOptions{RedirectTime: time.Hour})
	c := s.terminal(2).send("PING").expect("+PONG")
	stopped := make(chan error)
	go func() { stopped <- s.servers[2].Shutdown(t.Context()) }()
	eventually(t, "the port closed", s.servers[2].isStopping)
	_ = c.send("GET b").expect(s.movedTo(1)).Close()
	if err := receive(t, stopped); err != nil {
		t.Error(err)
	}
}

func TestShutdownReturnsWhenItsContextEndsThoughAGroupIsStuck(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.terminal(1).send("SET b 1")
	stuck := s.next()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.servers[1].Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	stuck.fail(afloat.ErrUnknown)
}

func TestNothingIsServedWithoutThePassword(t *testing.T) {
	s := newStage(t, ServerOptions{Password: "sesame"})
	c := s.terminal(1)
	c.send("GET b", "CLUSTER SLOTS", "HELLO 3", "AUTH nope", "AUTH root sesame", "HELLO 3 AUTH default nope", "TAG 1 DEL b")
	c.expect("-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-WRONGPASS", "*4", ":1", ":0", ":0", "-NOAUTH")
	c.send("AUTH sesame", "PING").expect("+OK", "+PONG")
	guesser := s.terminal(1).send(slices.Repeat([]string{"AUTH guess"}, 100)...)
	guesser.expect(slices.Repeat([]string{"-WRONGPASS"}, maxStrikes)...).expectEnd()
	newStage(t, ServerOptions{Password: "sesame", StallTimeout: time.Millisecond}).terminal(1).expectEnd()
}

type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 6379} }

func TestServingBeyondLoopbackNeedsTLSAndACredentialOrLeave(t *testing.T) {
	secure, mutual := new(tls.Config), &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert}
	for i, o := range []ServerOptions{
		{}, {Password: "p"}, {TLS: secure}, // refused
		{TLS: secure, Password: "p"}, {TLS: mutual}, {Insecure: true},
	} {
		o.Topology = func() *Topology { return nil }
		if err := newServer(1, nil, o).Check(publicListener{}); (err != nil) != (i < 3) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

var fuzzSeeds = []string{
	"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$0\r\n\r\n", "*1\r\n$1048577\r\n", "*0\r\n\r\nGET a\n", "HELLO 3 AUTH a b SETNAME c\nGET a\n",
	"TAG 1 ONCE 1 1 1 0 MSET a 1 {a} 2\nSETNX a 1\nDEL a\n", "CLUSTER SHARDS\nCLUSTER NODES\nCOMMAND\nINFO\nQUIT\n",
}

func FuzzTheServerSendsOnlyWellFormedReplies(f *testing.F) {
	for _, seed := range fuzzSeeds {
		f.Add([]byte(seed))
	}
	s := newStage(f, ServerOptions{})
	s.automatic.Store(true)
	f.Fuzz(func(t *testing.T, input []byte) {
		socket := &recordedSocket{in: bytes.NewReader(input)}
		newConn(s.servers[1], socket).serve()
		if held := s.servers[1].stats().BufferedBytes; held != 0 {
			t.Fatalf("%d bytes are still held", held)
		}
		if bytes.Contains(bytes.ToUpper(input), []byte("HELLO")) {
			return // redcon cannot read RESP3
		}
		for rest := socket.out.Bytes(); len(rest) > 0; {
			n, _ := redcon.ReadNextRESP(rest)
			if n == 0 {
				t.Fatalf("replied %q", rest)
			}
			rest = rest[n:]
		}
	})
}

type recordedSocket struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (s *recordedSocket) Read(p []byte) (int, error)     { return s.in.Read(p) }
func (s *recordedSocket) Write(p []byte) (int, error)    { return s.out.Write(p) }
func (*recordedSocket) Close() error                     { return nil }
func (*recordedSocket) RemoteAddr() net.Addr             { return nil }
func (*recordedSocket) SetReadDeadline(time.Time) error  { return nil }
func (*recordedSocket) SetWriteDeadline(time.Time) error { return nil }

func FuzzParseUintAgreesWithStrconv(f *testing.F) {
	for _, seed := range []string{"", "0", "007", "+1", "1/", "1:", "18446744073709551615", "18446744073709551616"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseUint(text, 10, 64)
		if got, ok := parseUint([]byte(text)); ok != (err == nil) || ok && got != want {
			t.Fatalf("got %d, %t", got, ok)
		}
	})
}

func FuzzReadAnswer(f *testing.F) {
	for _, reply := range []string{"+OK", "$-1", "$1\r\nx", ":-5", "-MOVED 1 a:1", "$99999999999"} {
		f.Add([]byte("*4\r\n:1\r\n:2\r\n:3\r\n" + reply + "\r\n"))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, a, err := readAnswer(bufio.NewReader(bytes.NewReader(input))); err == nil && len(a.reply.Value) > len(input) {
			t.Fatal("a value came from nowhere")
		}
	})
}

func FuzzTopology(f *testing.F) {
	f.Add([]byte(`{"groups":[{"id":1,"members":[1,2],"leader":2},{"id":2}],"hosts":{"1":"a:1"}}`), uint16(Slots-1))
	f.Fuzz(func(t *testing.T, data []byte, slot uint16) {
		a := answer{reply: Reply{Value: data}}
		topology, err := a.topology()
		if err != nil {
			return
		}
		for _, host := range topology.leaderFirst(topology.Groups[topology.IndexOf(int(slot%Slots))]) {
			if topology.Hosts[host] == "" {
				t.Fatalf("host %d has no address to be sent to", host)
			}
		}
	})
}

// After each MOVED node-redis reads the slots, while its later commands go straight to the leader, ahead of those that were redirected.
func TestASoundFollowerDoesNotRedirectNodeRedis(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.terminal(2).named("node-redis").send("INCR b").expect(":1")
}

// redis-cli divides the address at its last colon, and would look up the brackets too. The Go client dials it as it is.
func TestARedirectToAnIPv6AddressHasBracketsOnlyIfItIsTagged(t *testing.T) {
	for tagged, want := range map[bool]string{false: "-MOVED 1 ::1:7002\r\n", true: "-MOVED 1 [::1]:7002\r\n"} {
		r := request{tagged: tagged, keyed: true, reply: errorReply("MOVED 1 [::1]:7002")}
		if got := string(r.appendReply(nil)); !strings.HasSuffix(got, want) {
			t.Errorf("the reply is %q, want %q", got, want)
		}
	}
}
