package fleet

import (
	"context"
	"net"
	"net/http"

	"github.com/afloat-raft/afloat/internal/lobby"
)

type guestKey struct{}

// withGuest is the server's ConnContext. Each connection is a stranger until it has made a request as an operator, a viewer or a host.
func withGuest(ctx context.Context, conn net.Conn) context.Context {
	if guest := lobby.GuestOf(conn); guest != nil {
		return context.WithValue(ctx, guestKey{}, guest)
	}
	return ctx
}

// receive serves any request. A stranger, such as a health probe, gets one answer, and cannot keep its connection.
// No connection is admitted sooner than this, since a certificate is checked before its key is proved.
func (a *Agent) receive(w http.ResponseWriter, r *http.Request) {
	if guest, ok := r.Context().Value(guestKey{}).(*lobby.Guest); ok && a.admit(r, HostsAndViewers) == nil {
		guest.Admit()
	} else {
		w.Header().Set("Connection", "close")
	}
	a.mux.ServeHTTP(w, r)
}
