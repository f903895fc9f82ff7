// Package lobby limits a port's connections, so that callers without a credential can neither use up the process's
// memory or file descriptors, nor keep out callers who have one.
//
// A connection is a stranger until its server has authenticated and admitted it. The number of strangers is limited,
// and so are the bytes that each may send. When the lobby is full, it closes a stranger instead of refusing the new
// connection, so idle connections cannot keep anybody out.
package lobby

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxStrangers lets a thousand clients shake hands at once.
	maxStrangers = 1280
	// maxStrangerBytes fits a TLS handshake, and the largest record after it.
	maxStrangerBytes = 32 << 10
	// maxLeaving bounds the strangers that were closed, and whose servers still hold their memory.
	maxLeaving = 64
	// maxProven bounds the number of sources that are remembered for having presented a credential.
	maxProven = 16 << 10

	// A burst of legitimate clients must not push one another out. So when the lobby is full, a new connection first
	// waits for a place, while the kernel queues those behind it. If strangers could cause that wait at will, they
	// would keep the kernel's queue full. So the time comes out of a budget (patience) of at most maxPatience, which
	// only admissions refill.
	maxPatience, patiencePerAdmission = time.Second, 5 * time.Millisecond
)

var errTooMuch = errors.New("the caller has sent too much without showing a credential")

// Lobby counts one port's connections. It is safe for concurrent use.
type Lobby struct {
	limit, room int // for all connections, and for the strangers among them
	changed     chan struct{}
	door        sync.Mutex    // held throughout Enter
	turns       chan struct{} // see awaitTurn
	turnsOfFew  chan struct{} // the same for the sources that have few of the places
	greetings   atomic.Int64  // the TLS handshakes that are waiting for a turn

	mu                sync.Mutex
	strangers         []*Guest // oldest first
	crowds            map[source]*crowd
	proven            map[source]bool // those from which a caller has been admitted
	admitted, leaving int
	patience          time.Duration
}

// New returns a lobby for the given number of connections, or for fewer if they would take more than 1/share of the
// process's file descriptors. Strangers get at most half of those descriptors.
func New(connections, share int) *Lobby { return newLobby(connections, descriptors()/share) }

func newLobby(connections, descriptors int) *Lobby {
	limit := min(connections, max(descriptors, 1))
	room := min(limit, maxStrangers, max(descriptors/2, 1))
	return &Lobby{
		limit: limit, room: room, crowds: map[source]*crowd{}, proven: map[source]bool{}, patience: maxPatience,
		changed: make(chan struct{}, 1), turns: make(chan struct{}, maxTurns), turnsOfFew: make(chan struct{}, maxTurns),
	}
}

// Limit returns how many connections the lobby takes.
func (l *Lobby) Limit() int { return l.limit }

// Enter registers a connection that was just accepted. It may wait briefly for a place, and may close a stranger's
// connection. It returns nil if admitted connections have every place, or if the connection is part of a flood of TLS
// handshakes. Otherwise the caller must eventually call [Guest.Leave].
func (l *Lobby) Enter(conn net.Conn) *Guest {
	l.door.Lock()
	defer l.door.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	from := sourceOf(conn)
	for len(l.strangers) >= l.room || len(l.strangers)+l.admitted >= l.limit {
		switch {
		case len(l.strangers) == 0:
			return nil
		case l.patience > 0:
			waited := l.await(l.patience)
			l.patience -= waited
		case l.greetings.Load() > 0 && l.floods(from):
			return nil // to wait for a place would keep every other source waiting behind it, in the kernel's queue
		case l.leaving >= maxLeaving, l.greetings.Load() > 0:
			// If strangers were closed faster than handshakes are answered, a legitimate client's handshake would
			// succeed only by luck.
			l.await(maxPatience)
		default:
			g := leastPromising(l.strangers)
			g.become(leaving)
			l.mu.Unlock()
			_ = g.conn.Close() // its server's next read fails
			l.mu.Lock()
		}
	}
	if l.crowds[from] == nil {
		l.crowds[from] = &crowd{source: from}
	}
	g := &Guest{lobby: l, conn: conn, crowd: l.crowds[from], entered: time.Now()}
	g.crowd.size++
	l.strangers = append(l.strangers, g)
	return g
}

// await releases the lock, and waits up to most for a guest to change its state. It returns how long it waited.
func (l *Lobby) await(most time.Duration) time.Duration {
	l.mu.Unlock()
	defer l.mu.Lock()
	began := time.Now()
	select {
	case <-l.changed:
	case <-time.After(most):
	}
	return min(time.Since(began), most)
}

// Guest is one connection's place in the lobby.
type Guest struct {
	lobby   *Lobby
	conn    net.Conn
	crowd   *crowd
	entered time.Time
	state   state // guarded by the lobby's mutex

	trusted atomic.Bool
	sent    atomic.Int64 // the bytes that it has sent as a stranger
}

type state int

const (
	stranger state = iota
	admitted
	leaving
	gone
)

// Admit records that the connection has authenticated, so that it is no longer a stranger. Calling it again is very
// cheap.
func (g *Guest) Admit() {
	if g.trusted.Load() {
		return
	}
	g.trusted.Store(true)
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.state == stranger {
		g.become(admitted)
		if len(l.proven) >= maxProven {
			clear(l.proven)
		}
		l.proven[g.crowd.source] = true
		l.patience = min(l.patience+patiencePerAdmission, maxPatience)
	}
}

// Leave gives up the place. It does not close the connection, and may be repeated.
func (g *Guest) Leave() {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.become(gone)
}

func (g *Guest) become(next state) {
	l := g.lobby
	if g.state == stranger {
		at := slices.Index(l.strangers, g)
		l.strangers = slices.Delete(l.strangers, at, at+1)
		if g.crowd.size--; g.crowd.size == 0 {
			delete(l.crowds, g.crowd.source)
		}
	}
	l.count(g.state, -1)
	l.count(next, 1)
	g.state = next
	l.signal()
}

func (l *Lobby) signal() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

func (l *Lobby) count(s state, n int) {
	switch s {
	case admitted:
		l.admitted += n
	case leaving:
		l.leaving += n
	case stranger, gone:
	}
}

// Meter wraps the guest's connection, so that reads fail once it has sent 32 KiB as a stranger. It belongs beneath TLS,
// which would otherwise buffer up to 256 KiB of a handshake.
func (g *Guest) Meter(conn net.Conn) net.Conn { return metered{conn, g} }

type metered struct {
	net.Conn
	guest *Guest
}

func (c metered) Read(p []byte) (int, error) {
	if c.guest.trusted.Load() {
		return c.Conn.Read(p)
	}
	left := maxStrangerBytes - int(c.guest.sent.Load())
	if left <= 0 {
		return 0, errTooMuch
	}
	n, err := c.Conn.Read(p[:min(len(p), left)])
	c.guest.sent.Add(int64(n))
	return n, err
}
