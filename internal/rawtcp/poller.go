package rawtcp

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
)

// When Go finds several sockets readable at once, it wakes a thread for each reader but the first, and one more to look for work.
// For a few small messages that costs far more than reading them. So a Poller has one goroutine wait for all quiet connections.
//
// A connection's reader stays ordinary blocking code. It runs as a coroutine, which the Poller resumes when bytes have come, and which
// yields where it would have waited. A reader that has much to read, or must wait for anything else, goes back to a goroutine of its own.

const (
	// turnBytes is the most that a connection reads in one turn before it counts as busy.
	turnBytes = 16 << 10
	// quietReads is how many small reads in a row bring a reader back to the Poller.
	quietReads = 64
)

// Poller runs the readers of quiet connections on one goroutine. It needs Linux; elsewhere each reader keeps its own.
type Poller struct {
	// AfterSweep is called on the Poller's goroutine after each sweep, in which every readable connection has had a
	// turn.
	AfterSweep func()

	// sweeps is incremented as each sweep begins and ends, so it is odd during one. lastSeen is its value at the last
	// Relieve, and stuckAt its value when Relieve last found a sweep stuck.
	sweeps, lastSeen, stuckAt atomic.Uint64

	mu      sync.Mutex
	sockets *socketSet // nil until the first connection joins
	guests  map[uint32]*guest
	lastID  uint32
	closed  bool
	running sync.WaitGroup
}

// guest is a connection that a Poller serves.
type guest struct {
	id uint32
	// resume runs the reader until it yields. In the Poller, the reader yields true to stay there, and false to leave.
	// On its own goroutine, it yields only to join the Poller.
	resume func() (stays, alive bool)
	yield  func(stays bool) bool
	// recall wakes the connection's own goroutine.
	recall chan struct{}

	// turn is held by the Poller while it runs the reader. The fields below belong to whichever goroutine is running
	// the reader.
	turn   sync.Mutex
	polled bool
	// drained means that the socket has been read empty, so edge-triggered epoll will report the next bytes. hungUp
	// means that epoll has reported a close or an error.
	drained, hungUp bool
	bytes           int // in this turn
	readsToJoin     int
}

// Serve calls read, and returns when that has. read must be the connection's only reader, and set no deadline.
// Before it waits for anything but c, it must call [Conn.LeavePoller].
func (p *Poller) Serve(c *Conn, read func()) {
	if c.raw == nil || !canPoll {
		read()
		return
	}
	g := &guest{recall: make(chan struct{}, 1)}
	g.resume, _ = iter.Pull(func(yield func(bool) bool) {
		defer keepStack()
		g.yield = yield
		read()
	})
	c.guest.Store(g)
	for _, alive := g.resume(); alive; _, alive = g.resume() {
		if p.admit(c, g) {
			<-g.recall
		}
		p.dismiss(c, g)
	}
}

// keepStack adds the original stack trace to a panic, since iter.Pull repeats the panic on another stack.
func keepStack() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
	}
}

// admit reports whether the Poller has taken the connection. Any failure only leaves the reader on its own goroutine.
func (p *Poller) admit(c *Conn, g *guest) bool {
	g.turn.Lock()
	defer g.turn.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if stuck := p.stuckAt.Load(); p.closed || stuck != 0 && stuck == p.sweeps.Load() {
		return false
	}
	if p.sockets == nil {
		sockets, err := newSocketSet()
		if err != nil {
			return false
		}
		p.sockets, p.guests = sockets, map[uint32]*guest{}
		p.running.Go(func() { sockets.watch(p.sweep) })
	}
	for p.lastID++; p.lastID == 0 || p.guests[p.lastID] != nil; p.lastID++ {
	}
	g.id, p.guests[p.lastID] = p.lastID, g
	g.polled = p.sockets.add(c.raw, g.id) == nil
	return g.polled
}

func (p *Poller) dismiss(c *Conn, g *guest) {
	g.turn.Lock()
	defer g.turn.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if g.id != 0 {
		delete(p.guests, g.id)
		p.sockets.remove(c.raw)
	}
	g.id, g.polled, g.readsToJoin = 0, false, quietReads
}

// readiness is what the kernel says of one connection.
type readiness struct {
	id     uint32
	hungUp bool
}

func (p *Poller) sweep(ready []readiness) {
	p.sweeps.Add(1)
	defer p.sweeps.Add(1)
	for _, r := range ready {
		p.mu.Lock()
		g := p.guests[r.id]
		p.mu.Unlock()
		if g != nil {
			g.takeTurn(r.hungUp)
		}
	}
	p.AfterSweep()
}

func (g *guest) takeTurn(hungUp bool) {
	g.turn.Lock()
	defer g.turn.Unlock()
	if !g.polled {
		return
	}
	g.drained, g.hungUp, g.bytes = false, hungUp, 0
	if g.polled, _ = g.resume(); !g.polled {
		g.sendHome()
	}
}

func (g *guest) sendHome() {
	select {
	case g.recall <- struct{}{}:
	default:
	}
}

// Relieve must be called at intervals. If one sweep has lasted since the last call, it gives every reader its own goroutine back.
// So a slow AfterSweep holds the connections up for two intervals at most.
func (p *Poller) Relieve() {
	if now := p.sweeps.Load(); p.lastSeen.Swap(now) == now && now%2 == 1 {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stuckAt.Store(now)
		for _, g := range p.guests {
			g.sendHome()
		}
	}
}

// Close ends the Poller's goroutine. Every Serve must have returned.
func (p *Poller) Close() {
	p.mu.Lock()
	sockets := p.sockets
	p.closed = true
	p.mu.Unlock()
	if sockets != nil {
		sockets.close()
	}
	p.running.Wait()
}

// Polled reports whether the reader, which must be the caller, is running on a Poller's goroutine.
func (c *Conn) Polled() bool {
	g := c.guest.Load()
	return g != nil && g.polled
}

// LeavePoller returns once the reader, which must be the caller, runs on its own goroutine.
func (c *Conn) LeavePoller() {
	if c.Polled() {
		c.guest.Load().yield(false)
	}
}

// readAsGuest waits in the Poller while the connection is quiet, and otherwise as any reader does.
func (c *Conn) readAsGuest(g *guest, p []byte) (int, error) {
	if !g.polled && g.readsToJoin == 0 {
		g.yield(true)
	}
	for g.polled {
		if g.drained || g.bytes >= turnBytes {
			g.yield(g.bytes < turnBytes)
			continue
		}
		n, err := c.readBy(c.in.try, p)
		if err == syscall.EAGAIN { //nolint:errorlint // it is a bare Errno
			g.drained = true
			continue
		}
		// A short read means that the socket is empty. But if the peer has hung up, the reader must read again to see
		// the end of the stream, which epoll does not report twice.
		g.drained, g.bytes = n < len(p) && !g.hungUp, g.bytes+n
		return n, err
	}
	n, err := c.readBy(c.in.run, p)
	if g.readsToJoin--; n == len(p) || n >= turnBytes/2 {
		g.readsToJoin = quietReads
	}
	return n, err
}
