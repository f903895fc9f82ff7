package clientport

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/afloat-raft/afloat/kv"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// greeting returns the first record that a TLS client sends.
func greeting(protocols ...string) string {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go tls.Client(theirs, &tls.Config{ServerName: "host", NextProtos: protocols}).Handshake()
	record := make([]byte, 16<<10)
	return string(record[:must(ours.Read(record))])
}

func TestNoPartOfTheFirstBytesLeadsToTheWrongPlace(t *testing.T) {
	for first, want := range map[string]destination{
		kv.DirectMark + "*1\r\n$4\r\nPING\r\n": toHost,
		"*1\r\n$4\r\nPING\r\n":                 toDoor,
		"*01\r\n$4\r\nPING\r\n":                toDoor,
		"GET " + kv.DirectProtocol + "\r\n":    toDoor,
		greeting():                             toDoor,
		greeting("h2"):                         toDoor,
		greeting("h2", kv.DirectProtocol):      toHost,
	} {
		for n := range len(first) + 1 {
			if got := classify([]byte(first[:n])); got != want && (got != undecided || n == len(first)) {
				t.Fatalf("%d bytes of %.30q lead to %d, not to %d", n, first, got, want)
			}
		}
	}
}

// stage is a splitter on a real port, whose connections arrive in channels.
type stage struct {
	*splitter
	net.Listener
	atHost, atDoor, left chan *net.TCPConn
}

func newStage(t *testing.T, places int) *stage {
	s := &stage{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	into := func(c *chan *net.TCPConn) func(*net.TCPConn) {
		*c = make(chan *net.TCPConn, 16)
		return func(conn *net.TCPConn) { *c <- conn }
	}
	s.splitter = newSplitter(into(&s.atHost), into(&s.atDoor), into(&s.left))
	s.places = make(chan struct{}, places)
	go accept(s.Listener, slog.Default(), s.add)
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *stage) dial(t *testing.T) net.Conn {
	conn := must(net.Dial("tcp", s.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// expect demands that the next connection to arrive somewhere is client's, with all its bytes unread.
func expect(t *testing.T, at chan *net.TCPConn, client net.Conn, sent string) {
	t.Helper()
	conn := <-at
	defer conn.Close()
	if conn.RemoteAddr().String() != client.LocalAddr().String() {
		t.Fatalf("%v arrived, not %v", conn.RemoteAddr(), client.LocalAddr())
	}
	must(io.WriteString(client, "more"))
	client.Close()
	if got := string(must(io.ReadAll(conn))); got != sent+"more" {
		t.Fatalf("the connection has %.40q, not %.40q", got, sent+"more")
	}
}

func TestAMarkThatArrivesByteByByteLeadsToTheHostUnread(t *testing.T) {
	s := newStage(t, 4)
	for _, first := range []string{kv.DirectMark, greeting(kv.DirectProtocol)} {
		client := s.dial(t)
		for i := range len(first) {
			must(io.WriteString(client, first[i:i+1]))
		}
		expect(t, s.atHost, client, first)
	}
}

func TestSilentConnectionsGiveWayAndAreNotClosed(t *testing.T) {
	s := newStage(t, 2)
	oldest, younger, marked := s.dial(t), s.dial(t), s.dial(t)
	must(io.WriteString(marked, kv.DirectMark))
	expect(t, s.atHost, marked, kv.DirectMark)
	expect(t, s.atDoor, oldest, "")
	s.stop()
	expect(t, s.left, younger, "")
}
