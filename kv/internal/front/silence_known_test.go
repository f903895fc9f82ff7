//go:build known_failures

package front

import (
	"net"
	"testing"
	"time"
)

// go-redis 8 sends no greeting, and a host's port passes a connection on only with its first bytes.
func TestTheSilenceAheadOfAConnectionsFirstInputCountsFromItsOpening(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	time.Sleep(shortTimeout + 100*time.Millisecond) // The kernel's clock cannot be faked.
	c := newConn(New(Options{Limits: NewLimits(1, 1<<20), Passwords: func() []string { return []string{"sesame"} }}), nil, socket, session{})
	c.Authenticated = true
	if c.queue.inputArrived([]byte("*2\r\n$4\r\nincr\r\n$1\r\na\r\n")); c.queue.gathering.closeWait == 0 {
		t.Error("its write does not wait for a close")
	}
}
