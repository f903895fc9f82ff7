package front

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// unacknowledged reports whether the kernel still holds bytes that were written to a socket, or did when a failed write closed that.
func unacknowledged(socket *net.TCPConn) bool {
	bytes := 1
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes > 0
}

// endingOf returns how the kernel has seen a socket's input end, however much of that is still to be read.
func endingOf(socket *net.TCPConn) ending {
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			polled[0].Fd = int32(fd)
			_, _ = unix.Poll(polled, 0) // If that fails, the reader still meets the end.
		})
	}
	switch events := polled[0].Revents; {
	case events&(unix.POLLERR|unix.POLLHUP) != 0:
		return broken
	case events&unix.POLLRDHUP != 0:
		return halfClosed
	}
	return stillOpen
}

// acknowledge has the kernel acknowledge a socket's input at once. It returns how long a round trip may take.
func acknowledge(socket *net.TCPConn) (roundTrip time.Duration) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Rtt+2*info.Rttvar) * time.Microsecond
			}
		})
	}
	return roundTrip
}
