package goredis

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/redis/go-redis/v9"
)

// sockets is a dial hook that wraps each connection.
type sockets struct {
	// patient makes the timeouts count from the last progress. It is off if a timeout may be a context's deadline.
	patient bool
}

func (sockets) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (sockets) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (s sockets) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := next(ctx, network, addr)
		if err != nil {
			return conn, err
		}
		beneath := conn
		secure, isTLS := conn.(*tls.Conn)
		if isTLS {
			beneath = secure.NetConn()
		}
		if s.patient {
			conn = &patient{Conn: conn}
		}
		socket, ok := beneath.(syscall.Conn)
		if !ok {
			return conn, nil
		}
		c := &checkable{Conn: conn, socket: socket}
		c.used.Store(!isTLS)
		return c, nil
	}
}

// checkable is a connection that exposes its socket. Before go-redis reuses an idle connection, it checks whether the
// server has closed it, but only if the connection does so. A TLS connection does not. A write would then be sent on
// each connection that a proxy had closed cleanly, and end with an unknown outcome.
type checkable struct {
	net.Conn
	socket syscall.Conn
	used   atomic.Bool
}

func (c *checkable) Read(p []byte) (int, error) {
	c.used.Store(true)
	return c.Conn.Read(p)
}

// SyscallConn exposes the socket. Under TLS it hides pending input until a reply has been read, because TLS session tickets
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
