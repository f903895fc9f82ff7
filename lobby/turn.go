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
		g.lobby.awaitTurn()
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

// awaitTurn lets only maxTurns callers pass while the scheduler goes once round all that is ready to run. So greetings
// may still use every processor that is free. A turn is over before its greeting begins, so no caller can keep one.
func (l *Lobby) awaitTurn() {
	l.greetings.Add(1)
	l.turns <- struct{}{}
	runtime.Gosched()
	<-l.turns
	l.greetings.Add(-1)
	l.signal()
}
