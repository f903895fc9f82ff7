package lobby

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
)

// maxTurns greetings take some 20 ms of a processor.
const maxTurns = 32

var errNoGuest = errors.New("lobby: the connection does not lead to a guest, so its greeting cannot take a turn")

// Paced returns a copy of a server's settings, under which strangers' TLS greetings take turns. A greeting costs its sender
// nothing, and the host a key exchange and a signature. If a thousand were ready to run at once, each step of every other
// goroutine would wait behind them all. The connection must come from [Guest.Meter], or lead to such a one by a method NetConn.
func Paced(config *tls.Config) *tls.Config {
	paced := config.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		g := GuestOf(hello.Conn)
		if g == nil {
			return nil, errNoGuest
		}
		g.lobby.awaitTurn(g.greet())
		if config.GetConfigForClient == nil {
			return nil, nil //nolint:nilnil // which tells TLS to keep its settings
		}
		return config.GetConfigForClient(hello)
	}
	return paced
}

// GuestOf returns the guest of a connection that [Paced] would take, or nil.
func GuestOf(conn net.Conn) *Guest {
	switch c := conn.(type) {
	case metered:
		return c.guest
	case interface{ NetConn() net.Conn }:
		return GuestOf(c.NetConn())
	}
	return nil
}

// greet counts a guest's greeting, and returns its queue. A source with few strangers does not wait behind one with many.
func (g *Guest) greet() chan struct{} {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.crowd.greeted++; l.hasMany(g.crowd.source) {
		return l.turns
	}
	return l.turnsOfFew
}

// awaitTurn lets only maxTurns callers of a queue pass while the scheduler goes once round all that is ready to run. So greetings
// may still use every processor that is free. A turn is over before its greeting begins, so no caller can keep one.
func (l *Lobby) awaitTurn(turns chan struct{}) {
	l.greetings.Add(1)
	turns <- struct{}{}
	runtime.Gosched()
	<-turns
	l.greetings.Add(-1)
	l.signal()
}
