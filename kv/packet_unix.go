//go:build unix

package kv

import (
	"net"
	"syscall"
)

// packetBytes returns what a full packet of a connection carries.
func packetBytes(socket net.Conn) (bytes int) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { bytes, _ = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG) })
		}
	}
	if bytes < fullPacketBytes {
		return ethernetBytes
	}
	return bytes
}
