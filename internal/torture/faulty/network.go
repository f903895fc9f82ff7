package faulty

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// dial connects to a peer. Every connection between two hosts is dialled by one
// of them, so with orders to both, either direction can be cut.
func (s *standing) dial(ctx context.Context, addr string) (net.Conn, error) {
	for s.mute(addr) || s.deaf(addr) { // TCP's own handshake needs both directions
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		time.Sleep(Lag)
	}
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, orders: s, addr: addr}, nil
}

func (s *standing) mute(addr string) bool { return slices.Contains(s.Load().Mute, addr) }
func (s *standing) deaf(addr string) bool { return slices.Contains(s.Load().Deaf, addr) }

// conn holds back what may not pass, as TCP would: it arrives late, or never.
type conn struct {
	net.Conn
	orders *standing
	addr   string
	closed atomic.Bool
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.outlast(c.orders.deaf) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.outlast(c.orders.mute) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// Close does not tell a peer that cannot hear us until it can.
func (c *conn) Close() error {
	c.closed.Store(true)
	if !c.orders.mute(c.addr) {
		return c.Conn.Close()
	}
	go func() {
		for c.orders.mute(c.addr) {
			time.Sleep(Lag)
		}
		c.Conn.Close()
	}()
	return c.SetDeadline(time.Now())
}

// outlast waits until a cut is mended, and reports false if the connection is closed first.
func (c *conn) outlast(cut func(string) bool) bool {
	for cut(c.addr) {
		if c.closed.Load() {
			return false
		}
		time.Sleep(Lag)
	}
	return true
}
