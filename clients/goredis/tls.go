package goredis

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/redis/go-redis/v9"
)

// Before go-redis reuses an idle connection, it checks whether the server has closed it, but only if the connection
// exposes its socket. A TLS connection does not. A write would then be sent on each connection that a proxy had closed
// cleanly, and end with an unknown outcome.

// showSockets is a dial hook that makes TLS connections expose their sockets.
type showSockets struct{}

func (showSockets) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (showSockets) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (showSockets) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := next(ctx, network, addr)
		if secure, ok := conn.(*tls.Conn); ok && err == nil {
			if socket, ok := secure.NetConn().(syscall.Conn); ok {
				return &checkable{Conn: secure, socket: socket}, nil
			}
		}
		return conn, err
	}
}

// checkable is a TLS connection that exposes its socket.
type checkable struct {
	net.Conn
	socket syscall.Conn
	used   atomic.Bool
}

func (c *checkable) Read(p []byte) (int, error) {
	c.used.Store(true)
	return c.Conn.Read(p)
}

// SyscallConn exposes the socket. It hides pending input until a reply has been read, because TLS session tickets
// arrive unasked after the handshake, and go-redis would take them for a broken connection.
func (c *checkable) SyscallConn() (syscall.RawConn, error) {
	raw, err := c.socket.SyscallConn()
	if err != nil || c.used.Load() {
		return raw, err
	}
	return silent{raw}, nil
}

type silent struct{ syscall.RawConn }

func (silent) Read(func(uintptr) bool) error { return nil }
