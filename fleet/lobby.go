package fleet

import (
	"context"
	"net"
	"net/http"

	"github.com/afloat-raft/afloat/internal/lobby"
)

type guestKey struct{}

// withGuest is the server's ConnContext. It attaches the connection's [lobby.Guest]. A connection counts as
// unauthenticated until it has made a request with a certificate of this cluster.
func withGuest(ctx context.Context, conn net.Conn) context.Context {
	if guest := lobby.GuestOf(conn); guest != nil {
		return context.WithValue(ctx, guestKey{}, guest)
	}
	return ctx
}

// receive is the admin server's handler for all requests. An unauthenticated caller, such as a health probe, gets one
// answer, and its connection is then closed. A connection is admitted only here, and not in the TLS handshake, because
// the handshake checks a certificate before the peer has proved that it holds the key.
func (a *Agent) receive(w http.ResponseWriter, r *http.Request) {
	if guest, ok := r.Context().Value(guestKey{}).(*lobby.Guest); ok && a.admit(r, AnyCertificate) == nil {
		guest.Admit()
	} else {
		w.Header().Set("Connection", "close")
	}
	a.mux.ServeHTTP(w, r)
}
