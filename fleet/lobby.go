package fleet

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/afloat-raft/afloat/lobby"
)

// lobbyListener bounds the admin port's connections. Each is a stranger until it has made a request as an operator or a host.
type lobbyListener struct {
	net.Listener
	lobby *lobby.Lobby
}

func (l lobbyListener) Accept() (net.Conn, error) {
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
	guest *lobby.Guest
}

func (c guestConn) NetConn() net.Conn { return c.Conn }

func (c guestConn) Close() error {
	defer c.guest.Leave()
	return c.Conn.Close()
}

type guestKey struct{}

// withGuest is the server's ConnContext.
func withGuest(ctx context.Context, conn net.Conn) context.Context {
	for {
		switch c := conn.(type) {
		case *tls.Conn:
			conn = c.NetConn()
		case expiringConn:
			conn = c.Conn
		case guestConn:
			return context.WithValue(ctx, guestKey{}, c.guest)
		default:
			return ctx
		}
	}
}

// receive serves any request. A stranger, such as a health probe, gets one answer, and cannot keep its connection.
// No connection is admitted sooner than this, since a certificate is checked before its key is proved.
func (a *Agent) receive(w http.ResponseWriter, r *http.Request) {
	if guest, ok := r.Context().Value(guestKey{}).(*lobby.Guest); ok && a.admit(r, HostsToo) == nil {
		guest.Admit()
	} else {
		w.Header().Set("Connection", "close")
	}
	a.mux.ServeHTTP(w, r)
}
