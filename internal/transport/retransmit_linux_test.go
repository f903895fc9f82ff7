package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Loopback would allow 64 KiB.
func TestAConnectionKeepsToPacketsOfAUsualSize(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	conn, err := DialTCP(t.Context(), listener.Addr().String())
	must(t, err)
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		if size, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG); err != nil || size > 9000 {
			t.Errorf("its segments have %d bytes: %v", size, err)
		}
	}))
}
