package faulty

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// smallBytes is the most that passes where large packets are lost.
const smallBytes = 1400

// dial connects to a peer. Every connection between two hosts is dialled by one
// of them, so with orders to both, either direction can be cut.
func (s *standing) dial(ctx context.Context, addr string) (net.Conn, error) {
	s.wait(func(o *Orders) time.Duration { return o.SlowDial })
	for s.mute(addr, 0) || s.deaf(addr, 0) { // TCP's own handshake needs both directions
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		time.Sleep(Lag)
	}
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	wrapped := &conn{Conn: c, orders: s, addr: addr}
	s.conns.Store(wrapped, nil)
	return wrapped, nil
}

// mute and deaf report whether a write or a read of the given size is held back on its way to a peer, or from it.
func (s *standing) mute(addr string, bytes int) bool { return s.holds(s.Load().Mute, addr, bytes) }
func (s *standing) deaf(addr string, bytes int) bool { return s.holds(s.Load().Deaf, addr, bytes) }

func (s *standing) holds(addrs []string, addr string, bytes int) bool {
	return slices.Contains(addrs, addr) && (!s.Load().OnlyLarge || bytes > smallBytes)
}

func (s *standing) hangUp(addrs []string) {
	for key := range s.conns.Range {
		if c, _ := key.(*conn); slices.Contains(addrs, c.addr) {
			c.Close()
		}
	}
}

// conn is a connection that holds data back while its link is cut, as TCP would: the data arrives late, or never.
type conn struct {
	net.Conn
	orders *standing
	addr   string
	closed atomic.Bool
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.outlast(c.orders.deaf, n) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.outlast(c.orders.mute, len(b)) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// Close closes the connection at this end at once. If the link to the peer is cut, the peer learns of the close only
// when the cut ends.
func (c *conn) Close() error {
	c.closed.Store(true)
	c.orders.conns.Delete(c)
	if !c.orders.mute(c.addr, 0) {
		return c.Conn.Close()
	}
	go func() {
		for c.orders.mute(c.addr, 0) {
			time.Sleep(Lag)
		}
		c.Conn.Close()
	}()
	return c.SetDeadline(time.Now())
}

// outlast waits until a cut ends, and reports false if the connection is closed first.
func (c *conn) outlast(cut func(string, int) bool, bytes int) bool {
	for cut(c.addr, bytes) {
		if c.closed.Load() {
			return false
		}
		time.Sleep(Lag)
	}
	return true
}
