// Package rawtcp reads and writes TCP connections without waking Go's monitor thread.
//
// An ordinary system call tells the runtime that it may block. If the process was idle,
// that wakes the runtime's monitor, which then polls every 20 µs until all is idle again.
// On a lightly loaded host that costs more than the call. A socket's reads and writes
// never block, since the runtime waits for the socket elsewhere, so on Linux this
// package makes them with [syscall.RawSyscall]. Other systems get the ordinary calls.
//
// A [Poller] also spares the threads that Go would wake for the readers of many quiet connections.
package rawtcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
)

// Conn is a connection whose Read and Write are cheap. One goroutine may read while another writes.
type Conn struct {
	net.Conn
	raw     syscall.RawConn // nil if the connection is not a plain socket, or the system has no such calls
	in, out call
	guest   atomic.Pointer[guest] // nil unless a Poller serves it
}

// call passes one system call's arguments and results through a RawConn, so that no closure is made for each.
type call struct {
	bytes []byte
	n     int
	err   error
	// run has the RawConn wait until the socket is ready, and try does not.
	run, try func(fd uintptr) (done bool)
}

// Wrap takes over a connection's reads and writes. Any but a *net.TCPConn or a *net.UnixConn gets its own
// Read and Write called, since a wrapper's must not be bypassed.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok && supported {
		c.raw, _ = tcp.SyscallConn() // if it fails, the ordinary calls are used
	} else if local, ok := conn.(*net.UnixConn); ok && supported {
		c.raw, _ = local.SyscallConn()
	}
	c.in.run = func(fd uintptr) bool {
		c.in.n, c.in.err = read(fd, c.in.bytes)
		return c.in.err != syscall.EAGAIN //nolint:errorlint // it is a bare Errno
	}
	c.in.try = func(fd uintptr) bool {
		c.in.run(fd)
		return true
	}
	c.out.try = func(fd uintptr) bool {
		c.out.n, c.out.err = write(fd, c.out.bytes)
		return true
	}
	return c
}

// Read implements [net.Conn].
func (c *Conn) Read(p []byte) (int, error) {
	if c.raw == nil || len(p) == 0 {
		return c.Conn.Read(p)
	}
	if g := c.guest.Load(); g != nil {
		return c.readAsGuest(g, p)
	}
	return c.readBy(c.in.run, p)
}

func (c *Conn) readBy(attempt func(fd uintptr) (done bool), p []byte) (int, error) {
	c.in.bytes = p
	err := c.raw.Read(attempt)
	c.in.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case c.in.err == syscall.EAGAIN: //nolint:errorlint // it is a bare Errno
		return 0, syscall.EAGAIN
	case c.in.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.in.err)}
	case c.in.n == 0:
		return 0, io.EOF
	}
	return c.in.n, nil
}

// CanTryWrite reports whether TryWrite can ever write anything.
func (c *Conn) CanTryWrite() bool { return c.raw != nil }

// TryWrite writes what the kernel takes at once. It reports no errors: a Write of the rest finds out what is wrong.
func (c *Conn) TryWrite(p []byte) (n int) {
	if c.raw == nil || len(p) == 0 {
		return 0
	}
	c.out.bytes = p
	err := c.raw.Write(c.out.try)
	c.out.bytes = nil
	if err != nil || c.out.err != nil {
		return 0
	}
	return c.out.n
}

// Write implements [net.Conn].
func (c *Conn) Write(p []byte) (int, error) {
	n := c.TryWrite(p)
	if n == len(p) {
		return n, nil
	}
	rest, err := c.Conn.Write(p[n:])
	return n + rest, err
}

// Close implements [net.Conn].
func (c *Conn) Close() error {
	err := c.Conn.Close()
	if g := c.guest.Load(); g != nil {
		g.sendHome() // epoll does not report a local close, so the reader is woken here.
	}
	return err
}

// CloseWrite shuts down the writing side, if the connection can.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
