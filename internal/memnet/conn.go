package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// latency is how long bytes take to arrive. Without it a busy client would never let the fake clock move.
	latency = 500 * time.Microsecond
	// bufferBytes is how much may be unread before a write waits, as with the buffers of two sockets.
	bufferBytes = 4 << 20
)

type segment struct {
	bytes []byte
	due   time.Time
}

// stream is one direction of a connection.
type stream struct {
	mu                          sync.Mutex
	changed                     sync.Cond
	segments                    []segment
	unreadBytes, extraBytes     int
	readerClosed, writerClosed  bool
	readDeadline, writeDeadline time.Time
}

func newStream() *stream {
	s := &stream{}
	s.changed.L = &s.mu
	return s
}

// change runs f under the lock, and wakes the reader and the writer.
func (s *stream) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.changed.Broadcast()
}

// wait returns at the next change, or at the first of the times that are not zero. The caller must hold stream.mu.
func (s *stream) wait(times ...time.Time) {
	for _, at := range times {
		if !at.IsZero() {
			defer time.AfterFunc(time.Until(at), func() { s.change(func() {}) }).Stop()
		}
	}
	s.changed.Wait()
}

func passed(at time.Time) bool { return !at.IsZero() && !time.Now().Before(at) }

type conn struct {
	in, out       *stream
	local, remote net.Addr
}

func (c *conn) failed(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Read(p []byte) (int, error) {
	s := c.in
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.readerClosed:
			return 0, c.failed("read", net.ErrClosed)
		case passed(s.readDeadline):
			return 0, c.failed("read", os.ErrDeadlineExceeded)
		case len(s.segments) == 0 && s.writerClosed:
			return 0, io.EOF
		case len(s.segments) == 0:
			s.wait(s.readDeadline)
		case !passed(s.segments[0].due):
			s.wait(s.readDeadline, s.segments[0].due)
		default:
			return s.take(p), nil
		}
	}
}

// take moves as much of what has arrived as fits into p. The caller must hold stream.mu.
func (s *stream) take(p []byte) (n int) {
	for n < len(p) && len(s.segments) > 0 && passed(s.segments[0].due) {
		first := &s.segments[0]
		copied := copy(p[n:], first.bytes)
		n, first.bytes = n+copied, first.bytes[copied:]
		if len(first.bytes) == 0 {
			s.segments[0] = segment{}
			s.segments = s.segments[1:]
		}
	}
	s.unreadBytes -= n
	s.changed.Broadcast()
	return n
}

func (c *conn) Write(p []byte) (int, error) {
	s := c.out
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.writerClosed:
			return 0, c.failed("write", net.ErrClosed)
		case s.readerClosed:
			return 0, c.failed("write", syscall.EPIPE)
		case passed(s.writeDeadline):
			return 0, c.failed("write", os.ErrDeadlineExceeded)
		case len(p) == 0:
			return 0, nil
		case s.unreadBytes >= bufferBytes+s.extraBytes:
			s.wait(s.writeDeadline)
		default:
			s.segments = append(s.segments, segment{bytes.Clone(p), time.Now().Add(latency)})
			s.unreadBytes += len(p)
			s.changed.Broadcast()
			return len(p), nil
		}
	}
}

// SetWriteBuffer enlarges the connection's send buffer to bufferBytes plus bytes.
func (c *conn) SetWriteBuffer(bytes int) error {
	c.out.change(func() { c.out.extraBytes = bytes })
	return nil
}

func (c *conn) CloseWrite() error {
	c.out.change(func() { c.out.writerClosed = true })
	return nil
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.readerClosed = true })
	return c.CloseWrite()
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeDeadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }
