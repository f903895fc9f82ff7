package fleet

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/afloat-raft/afloat/certs"
)

// expiringConn lies under TLS, and closes itself when the peer's certificate is no longer good.
type expiringConn struct {
	net.Conn
	closed context.CancelFunc
}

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
	return tls.Server(expiring(raw, l.config)), nil
}

// dialExpiring makes a TLS connection that ends with the host's certificate.
func dialExpiring(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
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
