package lobby

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
)

// maxTurns is how many handshakes of one queue may begin in one round of the Go scheduler. They take about 20 ms of
// CPU.
const maxTurns = 32

var errNoGuest = errors.New("lobby: the connection does not lead to a guest, so its greeting cannot take a turn")

// Paced returns a copy of a TLS server configuration under which strangers' handshakes take turns. A ClientHello
// (greeting) costs its sender nothing, and costs the host a key exchange and a signature. If a thousand handshakes were
// runnable at once, each step of every other goroutine would wait behind them all. The connection must come from
// [Guest.Meter], or lead to such a connection through NetConn methods.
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

// GuestOf returns the guest of a connection that comes from [Guest.Meter], or leads to one through NetConn methods.
// Otherwise it returns nil.
func GuestOf(conn net.Conn) *Guest {
	switch c := conn.(type) {
	case metered:
		return c.guest
	case interface{ NetConn() net.Conn }:
		return GuestOf(c.NetConn())
	}
	return nil
}

// greet counts a guest's ClientHello, and returns the queue in which it must wait. There are two queues, so that a
// source with few strangers does not wait behind one with many.
func (g *Guest) greet() chan struct{} {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.crowd.greeted++; l.hasMany(g.crowd.source) {
		return l.turns
	}
	return l.turnsOfFew
}

// awaitTurn lets only maxTurns callers of a queue pass in each round of the Go scheduler through the runnable
// goroutines. So handshakes can still use every idle processor. A turn ends before its handshake begins, so no caller
// can hold on to one.
func (l *Lobby) awaitTurn(turns chan struct{}) {
	l.greetings.Add(1)
	turns <- struct{}{}
	runtime.Gosched()
	<-turns
	l.greetings.Add(-1)
	l.signal()
}
