package fleet

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/lobby"
)

// renewalTime is how long before a certificate's end status asks for a new one. All of a fleet's end together, and it then stops.
const renewalTime = 30 * 24 * time.Hour

const renewalAdvice = "run `afloat certs` again, and give every host and client its new folder"

// Certificate describes the TLS certificate that a process is using.
type Certificate struct {
	// Ends is when the certificate expires, and peers begin to refuse it.
	Ends time.Time `json:"ends"`
	// Error says why the files in the certificate's folder cannot be used. The process keeps using those that it
	// loaded earlier, but could not start again.
	Error string `json:"error,omitempty"`
}

func (c Certificate) endsSoon() bool { return !c.Ends.IsZero() && time.Until(c.Ends) < renewalTime }

func (c Certificate) end() string { return c.Ends.UTC().Format(time.DateTime + " MST") }

// refusal returns the reason not to restart a host that has this certificate, or nil.
func (c Certificate) refusal(host afloat.HostID) error {
	if c.Error == "" {
		return nil
	}
	return fmt.Errorf("%w: host %d could not start again, so mend its certificate's files first: %s", ErrRefused, host, c.Error)
}

func (c *Client) certificate() (own Certificate) {
	if c.credential == nil {
		return own
	}
	if err := c.credential.Reload(); err != nil {
		own.Error = err.Error()
	}
	own.Ends = c.credential.Expires()
	return own
}

func (st *Status) certificateNotices() []string {
	notices := []string{}
	var ending, unusable []afloat.HostID
	var first Certificate
	var why string
	for i := range st.Hosts {
		id, c := st.Hosts[i].ID, st.Hosts[i].Certificate
		if c.endsSoon() {
			if ending = append(ending, id); len(ending) == 1 || c.Ends.Before(first.Ends) {
				first = c
			}
		}
		if c.Error != "" {
			unusable, why = append(unusable, id), c.Error
		}
	}
	if len(ending) > 0 {
		notices = append(notices, fmt.Sprintf("certificates end soon on %s, the first at %s, and a host then stops serving: %s", listed("host", ending), first.end(), renewalAdvice))
	}
	if len(unusable) > 0 {
		notices = append(notices, fmt.Sprintf("the certificate's files cannot be used on %s, so mend them before a restart: %s", listed("host", unusable), why))
	}
	return notices
}

// expiringConn lies under TLS, and closes itself when the peer's certificate is no longer good.
type expiringConn struct {
	net.Conn
	closed context.CancelFunc
}

func (c expiringConn) NetConn() net.Conn { return c.Conn }

func (c expiringConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// expiring returns what to give to tls.Server or tls.Client in place of raw and config.
func expiring(raw net.Conn, config *tls.Config) (net.Conn, *tls.Config) {
	open, closed := context.WithCancel(context.Background())
	own := config.Clone()
	own.VerifyConnection = func(state tls.ConnectionState) error {
		context.AfterFunc(open, certs.Watch(config, state, func(error) { _ = raw.Close() }))
		if config.VerifyConnection == nil {
			return nil
		}
		return config.VerifyConnection(state)
	}
	return expiringConn{raw, closed}, own
}

// expiringListener is a TLS listener whose connections end with their callers' certificates.
type expiringListener struct {
	net.Listener
	config *tls.Config
}

func (l expiringListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn, config := expiring(raw, l.config)
	return tls.Server(conn, lobby.Paced(config)), nil
}

// dialExpiring makes a TLS connection that ends with the host's certificate.
func dialExpiring(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := dialTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(expiring(raw, config))
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.NetConn().Close() // a cancelled handshake has closed it already
		return nil, err
	}
	return conn, nil
}
