package lobby

import "net"

// Listener returns a listener whose connections have entered the lobby, are metered, and leave it when they are closed.
func (l *Lobby) Listener(inner net.Listener) net.Listener { return listener{inner, l} }

type listener struct {
	net.Listener
	lobby *Lobby
}

func (l listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if guest := l.lobby.Enter(raw); guest != nil {
			return guestConn{guest.Meter(raw), guest}, nil
		}
		_ = raw.Close()
	}
}

type guestConn struct {
	net.Conn
	guest *Guest
}

func (c guestConn) NetConn() net.Conn { return c.Conn }

func (c guestConn) Close() error {
	defer c.guest.Leave()
	return c.Conn.Close()
}
