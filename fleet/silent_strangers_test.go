//go:build known_failures

package fleet

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"
)

// The admin port takes a fixed number of connections, whoever they are from. Strangers need no certificate
// to take them all. Then no operator can look or give an order, no host can poll, and the liveness probe fails.
func TestStrangersWithoutACertificateCannotCloseTheAdminPort(t *testing.T) {
	const strangers = 4096
	for name, occupy := range map[string]func(net.Conn){
		"silent": func(net.Conn) {},
		// One request a minute keeps such a connection for good.
		"after a health probe": func(raw net.Conn) {
			_ = raw.SetDeadline(time.Now().Add(2 * time.Second))
			conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}) //nolint:gosec // a stranger
			if _, err := io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n"); err == nil {
				_, _ = conn.Read(make([]byte, 1024))
			}
		},
	} {
		lockOut := func(t *testing.T) {
			f := newFleet(t, 1, 0, 1)
			f.secure()
			f.up("v1")
			f.Close() // so that no earlier connection frees a place
			for range strangers {
				raw, err := net.Dial("tcp", f.file.Hosts[0].Admin)
				f.must(err)
				defer raw.Close()
				occupy(raw)
			}
			c, err := NewClient(f.file, ClientOptions{Timeout: 3 * time.Second})
			f.must(err)
			defer c.Close()
			if _, err := c.Report(f.ctx, 1); err != nil {
				t.Fatalf("the operator is locked out: %v", err)
			}
		}
		t.Run(name, func(t *testing.T) { t.Run("alone", lockOut) }) // each needs 8,192 file descriptors
	}
}
