// Package memnet is a TCP-like network inside the process, on which hosts can run
// under the fake clock of testing/synctest. That clock stands still while any goroutine
// waits for a real socket, and moves while they wait for a connection of this package.
//
// The whole process shares one space of addresses, so each test must use its own.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// backlog is how many connections may wait for Accept. Further ones are refused.
const backlog = 4096

var (
	mu        sync.Mutex
	listeners = map[string]*listener{} // by address
	lastPort  uint16
	loopback  = netip.MustParseAddr("127.0.0.1")
)

// newAddr returns a port of an IP address on which nothing listens. The caller must hold mu.
func newAddr(ip netip.Addr) netip.AddrPort {
	for {
		lastPort = (lastPort + 1) | 1<<15
		if addr := netip.AddrPortFrom(ip, lastPort); listeners[addr.String()] == nil {
			return addr
		}
	}
}

// Listen listens on an IP address and port. With port 0 it chooses a port that is not in use.
func Listen(address string) (net.Listener, error) {
	addr, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	mu.Lock()
	defer mu.Unlock()
	if addr.Port() == 0 {
		addr = newAddr(addr.Addr())
	}
	l := &listener{addr: net.TCPAddrFromAddrPort(addr), arrived: make(chan net.Conn, backlog), closed: make(chan struct{})}
	if listeners[l.addr.String()] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: l.addr, Err: syscall.EADDRINUSE}
	}
	listeners[l.addr.String()] = l
	return l, nil
}

// Dial connects to a listener of this package at once, or fails with ECONNREFUSED.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	mu.Lock()
	defer mu.Unlock()
	l := listeners[address]
	if l == nil || len(l.arrived) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	there, back, from := newStream(), newStream(), net.TCPAddrFromAddrPort(newAddr(loopback))
	l.arrived <- &conn{in: there, out: back, local: l.addr, remote: from}
	return &conn{in: back, out: there, local: from, remote: l.addr}, nil
}

type listener struct {
	addr    net.Addr
	arrived chan net.Conn // Dial sends only while it holds mu, and the listener is in the map
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arrived:
		return c, nil
	case <-l.closed:
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.addr, Err: net.ErrClosed}
	}
}

// Close frees the address, and closes the connections that were not accepted.
func (l *listener) Close() error {
	mu.Lock()
	defer mu.Unlock()
	if listeners[l.addr.String()] != l {
		return net.ErrClosed
	}
	delete(listeners, l.addr.String())
	close(l.closed)
	for {
		select {
		case c := <-l.arrived:
			_ = c.Close()
		default:
			return nil
		}
	}
}
