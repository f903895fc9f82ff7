package clientport

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"github.com/afloat-raft/afloat/internal/lobby"
	"github.com/afloat-raft/afloat/kv"
)

// guardMetrics makes the proxy's metrics require the same password or certificate as its clients, under the same TLS.
// If the proxy requires neither, the metrics are open too.
func guardMetrics(door kv.DoorOptions, l net.Listener, metrics http.Handler) (net.Listener, http.Handler) {
	const scrapers, descriptorShare = 64, 16
	l = lobby.New(scrapers, descriptorShare).Listener(l)
	passwords := door.Passwords
	if passwords == nil && door.Password != "" {
		passwords = func() []string { return []string{door.Password} }
	}
	if door.TLS != nil && (passwords != nil || door.TLS.ClientAuth != tls.NoClientCert) {
		l = tls.NewListener(l, lobby.Paced(door.TLS))
	}
	if passwords == nil {
		return l, metrics
	}
	return l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		got := sha256.Sum256([]byte(password))
		if slices.ContainsFunc(passwords(), func(inForce string) bool {
			want := sha256.Sum256([]byte(inForce))
			return inForce != "" && subtle.ConstantTimeCompare(got[:], want[:]) == 1
		}) {
			metrics.ServeHTTP(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="afloat door"`)
		http.Error(w, "give the door's password, by HTTP basic authentication with any user name", http.StatusUnauthorized)
	})
}
