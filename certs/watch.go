package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"
)

// recheckGap bounds how late Watch notices what the peer's own certificates cannot
// tell it: that their authority has expired or was withdrawn, or that the clock was set.
const recheckGap = time.Minute

var errExpired = errors.New("the peer's certificate has expired")

// Watch calls end, on another goroutine, when the peer of an open connection would no
// longer get through a handshake: at the earliest expiry in its chain, or when
// config.VerifyConnection, which is asked again every minute, objects. end should
// close the connection, so that the next one is made with renewed certificates.
// Call stop when the connection is closed.
func Watch(config *tls.Config, state tls.ConnectionState, end func(why error)) (stop func()) {
	chain := state.PeerCertificates
	if len(state.VerifiedChains) > 0 {
		chain = state.VerifiedChains[0]
	}
	if len(chain) == 0 {
		return func() {}
	}
	expiry := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		var why error
		for why == nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(min(time.Until(expiry), recheckGap)):
			}
			if time.Now().After(expiry) {
				why = errExpired
			} else if config.VerifyConnection != nil {
				why = config.VerifyConnection(state)
			}
		}
		end(why)
	}()
	return stop
}
