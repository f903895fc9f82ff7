package handoff

import (
	"bytes"
	"net"
	"syscall"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// leave opens a port, leaves it in a new mailbox, and closes its own listener.
func leave(t *testing.T, note []byte) (*Mailbox, string) {
	fds := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM, 0))
	m, l := adopt(fds[0], fds[1]), must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _, _ = m.in.Close(), m.out.Close() })
	defer l.Close()
	if err := m.Leave(Port{Addr: "as configured", Listener: l, Note: note}); err != nil {
		t.Fatal(err)
	}
	return m, l.Addr().String()
}

func TestAClientThatConnectsBetweenTwoHostsIsServedByTheSecond(t *testing.T) {
	note := bytes.Repeat([]byte("topology"), 1<<17)
	m, addr := leave(t, note)
	client := must(net.Dial("tcp", addr))
	defer client.Close()
	p, ok := m.Take()
	if !ok || p.Addr != "as configured" || !bytes.Equal(p.Note, note) {
		t.Fatalf("took %t, %q and a note of %d bytes", ok, p.Addr, len(p.Note))
	}
	defer p.Listener.Close()
	accepted := must(p.Listener.Accept())
	defer accepted.Close()
	if accepted.RemoteAddr().String() != client.LocalAddr().String() {
		t.Errorf("accepted %v, not %v", accepted.RemoteAddr(), client.LocalAddr())
	}
	if _, again := m.Take(); again {
		t.Error("the port was there twice")
	}
}
