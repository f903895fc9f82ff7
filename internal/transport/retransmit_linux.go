package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// retransmitSteadily keeps TCP from doubling its wait after each loss, while few packets are in flight.
// On a full link, three lost heartbeats would otherwise silence a sound connection for two seconds.
func retransmitSteadily(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // without the option, the connection still works
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		})
	}
}
