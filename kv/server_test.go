package kv

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

func TestOnlyAnErrorThatMeansNotAppliedInvitesARetry(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).send("AUTH no-resend any").expect("+OK") // A client that marks its commands is never invited to send one again.
	for err, want := range map[error]string{
		afloat.ErrBusy: "-TRYAGAIN ", afloat.ErrUnavailable: "-TRYAGAIN ", afloat.ErrLevel: "-FEATURE ",
		afloat.ErrNoReplica: "-MOVED 3300 ", afloat.ErrStopped: "-MOVED 3300 ", afloat.ErrInvalid: "-ERR ",
		afloat.ErrTooOld: "-TOOOLD 9 ", afloat.ErrResultLost: "-RESULTLOST ", afloat.ErrNotApplied: "-TRYAGAIN ",
		afloat.ErrUnknown: "-UNKNOWN ", errors.New("unheard\r\nof"): "-UNKNOWN ",
	} {
		c.sendUnmarked("SET b 1")
		s.next().fail(err)
		c.expect(want)
	}
	c.send("TAG 1 SET b 1")
	s.next().fail(afloat.ErrUnavailable)
	c.expect("*4", ":1", ":9", ":1", "-CLUSTERDOWN ")
}

func TestAHostWithoutAReplicaNamesEachOtherMemberInTime(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.leader.Store(0)
	c, named := s.terminal(2), map[string]bool{}
	eventually(t, "two hosts were named", func() bool {
		c.send("GET b")
		s.next().fail(afloat.ErrNoReplica)
		line, _ := c.in.ReadString('\n')
		c.awaits = false
		named[strings.Fields(line)[2]] = true
		return len(named) == 2
	})
	if named[s.topology.Hosts[2]] {
		t.Error("the host named itself")
	}
}

func TestATaggedReplyWaitsForNoOther(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	c := newStage(t, ServerOptions{}).terminal(1)
	bulk := func(size int) string { return fmt.Sprintf("$%d\r\n%s", size, strings.Repeat("x", size)) }
	for sent, want := range map[string]string{
		"FLUSHALL": "-ERR unknown command", "GET": "-ERR wrong number", "MSET a 1 {a}": "-ERR wrong number",
		"SET a 1 EX 5": "-ERR syntax", "INCRBY a 01": "-ERR value is not", "MSET a 1 b 2": "-CROSSSLOT",
		"ONCE 0 1 0 0 DEL a": "-ERR the form", "ONCE 1 1 0 0 GET a": "-ERR the form", "TAG x PING": "-ERR a tag",
		"ONCE 1 1 0 0 ONCE 1 1 0 0 DEL a":                                 "-ERR the form",
		"*2\r\n$3\r\nGET\r\n" + bulk(MaxKeyBytes+1):                       "-ERR too large",
		"*3\r\n$3\r\nSEt\r\n$1\r\na\r\n" + bulk(MaxValueBytes+1):          "-ERR too large",
		"*4\r\n$3\r\nDEL" + strings.Repeat("\r\n"+bulk(MaxValueBytes), 3): "-ERR too large",
		"*10001\r\n$3\r\nDEL" + strings.Repeat("\r\n"+bulk(1), 10_000):    "-ERR too large",
	} {
		c.send(sent, "PING").expect(want, "+PONG")
	}
}

func TestAMalformedStreamEndsAfterTheRepliesThatAreOwed(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	for _, garbage := range []string{
		"*x", "*-1", "*1\r\n:4", "*1\r\n$99999999999", "*1\r\n$2\r\nPING", strings.Repeat("x", 2*resp.SmallBytes),
		"POST / HTTP/1.1\r\n\r\nSEt a 1",
	} {
		c := s.terminal(1).send("SET b 1", garbage)
		s.next().answer("+OK\r\n")
		c.expect("+OK", "-ERR Protocol error").expectEnd()
	}
}

func TestOverloadGetsTryAgainWhileOtherCommandsAreStuck(t *testing.T) {
	t.Parallel()
	const budget = 256 << 10
	s := newStage(t, ServerOptions{MaxBufferedBytes: budget})
	c := s.terminal(1).send(slices.Repeat([]string{"TAG 1 SET b " + strings.Repeat("x", 8000)}, 100)...)
	c.expect("*4", ":1", ":0", ":0", "-TRYAGAIN")
	eventually(t, "all were taken or refused", func() bool {
		stats := s.servers[1].Stats()
		return uint64(len(s.asked))+stats.Errors["TRYAGAIN"] == 100
	})
	if held := s.servers[1].Stats().BufferedBytes; held > budget/4 {
		t.Errorf("one connection holds %d bytes", held)
	}
	s.terminal(1).send("*2\r\n$4\r\nECHO\r\n$300000", strings.Repeat("x", 300_000), "PING").expect("-ERR not run", "+PONG")
	for len(s.asked) > 0 {
		s.next().fail(afloat.ErrUnknown)
	}
}

func TestRepliesToReadsStayWithinTheBudget(t *testing.T) {
	t.Parallel()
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
		if bytes := s.servers[1].Stats().BufferedBytes; bytes > budget/2 {
			t.Fatalf("a client that reads nothing holds %d bytes", bytes)
		}
	}
}

func TestAStalledClientIsDroppedButAnIdleOneIsNot(t *testing.T) {
	atServerAndDoor(t, ServerOptions{StallTimeout: 200 * time.Millisecond}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		s.machine.apply(afloat.Command{Data: command.Entry(command.Set, []byte("b"), make([]byte, MaxValueBytes))})
		idle := s.connect().send("PING").expect("+PONG")
		s.connect().send(slices.Repeat([]string{"GET b"}, 50)...).expect("$1048576")
		s.connect().send("*2", "$3", "GET").expectEnd()
		eventually(t, "the client that does not read was dropped", func() bool { return s.stats().Connections == 1 })
		idle.send("PING").expect("+PONG")
	})
}

func TestConnectionsAreLimited(t *testing.T) {
	atServerAndDoor(t, ServerOptions{MaxConnections: 1}, func(t *testing.T, s entrance) {
		first := s.connect().send("PING").expect("+PONG")
		s.connect().expect("-ERR max number of clients").expectEnd()
		first.send("QUIT").expect("+OK").expectEnd()
		eventually(t, "the place was free", func() bool { return s.stats().Connections == 0 })
		s.connect().send("PING").expect("+PONG")
	})
}

func TestAStandbyRedirectsEverythingAndNamesOthersAsMasters(t *testing.T) {
	t.Parallel()
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{1, 2}, Leader: 1}},
		Hosts:  map[afloat.HostID]string{1: "self:1", 2: "other:2"},
	}
	socket := &recordedSocket{in: strings.NewReader("SEt b 1\nGEt b\nCLUSTER SLOTS\n")}
	socket.serveBy(NewStandby(1, ServerOptions{Topology: func() *Topology { return topology }}))
	want := "-MOVED 3300 other:2\r\n-MOVED 3300 other:2\r\n*1\r\n*4\r\n:0\r\n:16383\r\n*3\r\n$5\r\nother\r\n"
	if out := socket.out.String(); !strings.HasPrefix(out, want) {
		t.Errorf("it said %q", out)
	}
}

func TestNothingIsServedWithoutThePassword(t *testing.T) {
	atServerAndDoor(t, ServerOptions{Password: "sesame"}, func(_ *testing.T, s entrance) {
		c := s.connect()
		c.send("GET b", "CLUSTER SLOTS", "HELLO 3", "AUTH nope", "AUTH root sesame", "HELLO 3 AUTH default nope", "TAG 1 DEL b")
		c.expect("-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-WRONGPASS", "*4", ":1", ":0", ":0", "-NOAUTH")
		c.send("AUTH sesame", "PING").expect("+OK", "+PONG")
		guesser := s.connect().send(slices.Repeat([]string{"AUTH guess"}, 100)...)
		guesser.expect(slices.Repeat([]string{"-WRONGPASS"}, 16)...).expectEnd()
	})
}

func TestAClientThatGivesNoPasswordIsDropped(t *testing.T) {
	atServerAndDoor(t, ServerOptions{Password: "sesame", StallTimeout: time.Millisecond}, func(_ *testing.T, s entrance) { s.connect().expectEnd() })
}

type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 6379} }

func TestServingBeyondLoopbackNeedsTLSAndACredentialOrLeave(t *testing.T) {
	t.Parallel()
	secure, mutual := new(tls.Config), &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert}
	for i, o := range []ServerOptions{
		{}, {Password: "p"}, {TLS: secure}, // refused
		{TLS: secure, Password: "p"}, {TLS: mutual}, {Insecure: true},
	} {
		o.Topology = func() *Topology { return nil }
		if err := newServer(1, nil, o).Check(publicListener{}); (err != nil) != (i < 3) {
			t.Errorf("case %d: %v", i, err)
		}
		door, _ := openDoor(t, loopback, DoorOptions{Local: newServer(1, nil, o), TLS: o.TLS, Password: o.Password, Insecure: o.Insecure})
		if err := door.Check(publicListener{}); (err != nil) != (i < 3) {
			t.Errorf("case %d, at a door: %v", i, err)
		}
	}
}

var fuzzSeeds = []string{
	"*3\r\n$3\r\nSEt\r\n$1\r\na\r\n$0\r\n\r\n", "*1\r\n$1048577\r\n", "*0\r\n\r\nGET a\n", "HELLO 3 AUTH a b SETNAME c\nGET a\n",
	"TAG 1 ONCE 1 1 1 0 MSET a 1 {a} 2\nSETNX a 1\nDEL a\n", "BATCH a \x08\x01a\nCLUSTER INFO\nCLUSTER SHARDS\nCLUSTER NODES\nCOMMAND\nINFO\nQUIT\n",
}

func FuzzTheServerSendsOnlyWellFormedReplies(f *testing.F) {
	for _, seed := range fuzzSeeds {
		f.Add([]byte(seed))
	}
	s := newStage(f, ServerOptions{})
	s.automatic.Store(true)
	f.Fuzz(func(t *testing.T, input []byte) {
		socket := &recordedSocket{in: bytes.NewReader(input)}
		socket.serveBy(s.servers[1])
		if held := s.servers[1].Stats().BufferedBytes; held != 0 {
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
	in     io.Reader
	out    bytes.Buffer
	closed chan struct{}
}

func (s *recordedSocket) serveBy(server *Server) {
	s.closed = make(chan struct{})
	server.ServeConn(s)
	<-s.closed
}

func (s *recordedSocket) Read(p []byte) (int, error)     { return s.in.Read(p) }
func (s *recordedSocket) Write(p []byte) (int, error)    { return s.out.Write(p) }
func (s *recordedSocket) Close() error                   { close(s.closed); return nil }
func (*recordedSocket) LocalAddr() net.Addr              { return nil }
func (*recordedSocket) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (*recordedSocket) SetReadDeadline(time.Time) error  { return nil }
func (*recordedSocket) SetWriteDeadline(time.Time) error { return nil }

func FuzzReadAnswer(f *testing.F) {
	for _, reply := range []string{"+OK", "$-1", "$1\r\nx", ":-5", "-MOVED 1 a:1", "$99999999999"} {
		f.Add([]byte("*4\r\n:1\r\n:2\r\n:3\r\n" + reply + "\r\n"))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, a, err := readAnswer(bufio.NewReader(bytes.NewReader(input))); err == nil && len(a.Reply.Value) > len(input) {
			t.Fatal("a value came from nowhere")
		}
	})
}

func FuzzTopology(f *testing.F) {
	f.Add([]byte(`{"groups":[{"id":1,"members":[1,2],"leader":2},{"id":2}],"hosts":{"1":"a:1"}}`), uint16(Slots-1))
	f.Fuzz(func(t *testing.T, data []byte, slot uint16) {
		a := answer{Reply: Reply{Value: data}}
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

// The check of promises asks one particular host, so a follower must answer for itself.
func TestAFollowerServesItsOwnReplicaAndRedirectsNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(2)
	for _, command := range []string{"SET b 1", "GET b"} {
		c.send(command)
		a := s.next()
		if a.answer("+OK\r\n"); a.host != 2 {
			t.Errorf("%s went to host %d", command, a.host)
		}
		c.expect("+OK")
	}
}

// redis-cli divides the address at its last colon, and would look up the brackets too. The Go client dials it as it is.
func TestARedirectToAnIPv6AddressHasBracketsOnlyIfItIsTagged(t *testing.T) {
	t.Parallel()
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{2}}}, Hosts: map[afloat.HostID]string{2: "[::1]:7002"}}
	for sent, want := range map[string]string{"GET b\nGET b\n": "-MOVED 3300 ::1:7002\r\n", "TAG 1 GET b\n": "-MOVED 3300 [::1]:7002\r\n"} {
		socket := &recordedSocket{in: strings.NewReader(sent)}
		socket.serveBy(NewStandby(1, ServerOptions{Topology: func() *Topology { return topology }}))
		if got := socket.out.String(); strings.Count(got, want) != strings.Count(sent, "GET") {
			t.Errorf("the replies are %q, want %q", got, want)
		}
	}
}

// At CLUSTERDOWN redis-py sends its whole pipeline again, to every host. This host may get only one of its commands.
func TestAHostThatKnowsNoGroupsSaysClusterDownOnlyToATaggedCommand(t *testing.T) {
	t.Parallel()
	l := listen(t, "127.0.0.1:0")
	serve(t, NewStandby(1, ServerOptions{Topology: func() *Topology { return nil }}), l)
	c := dialTerminal(t, l.Addr().String())
	c.send("AUTH no-resend any").expect("+OK")
	c.sendUnmarked("GET b").expect("-TRYAGAIN this host does not know").sendUnmarked("INCR b").expect("-TRYAGAIN this host does not know")
	c.send("TAG 1 GET b").expect("*4", ":1", ":0", ":0", "-CLUSTERDOWN ")
	c.sendUnmarked("INCR a", "INCR b").expect("-ERR not run: this host", "-ERR not run: this host")
}
