package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"
)

// recheckGap is how often Watch verifies the peer again. That catches what the expiry of the peer's own certificates
// does not show: that their authority has expired or was withdrawn, or that the clock was changed.
const recheckGap = time.Minute

var errExpired = errors.New("the peer's certificate has expired")

// Watch calls end, on another goroutine, when the peer of an open connection would no longer pass a handshake. That is
// at the earliest expiry in its chain, or when config.VerifyConnection fails. Watch calls VerifyConnection again every
// minute, and whenever one of the peer's certificates expires.
//
// end should close the connection, so that the next one is made with renewed certificates. Call stop when the
// connection is closed.
func Watch(config *tls.Config, state tls.ConnectionState, end func(why error)) (stop func()) {
	chain := state.PeerCertificates
	if len(state.VerifiedChains) > 0 {
		chain = state.VerifiedChains[0]
	}
	if len(chain) == 0 {
		return func() {}
	}
	ends := make([]time.Time, len(chain))
	for i, cert := range chain {
		ends[i] = cert.NotAfter
	}
	expiry := slices.MinFunc(ends, time.Time.Compare)
	if len(state.VerifiedChains) == 0 && config.VerifyConnection != nil && config.VerifyPeerCertificate == nil {
		expiry = chain[0].NotAfter // only VerifyConnection knows which of the others the peer needs
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		var why error
		for why == nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(untilRecheck(ends, expiry)):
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

func untilRecheck(ends []time.Time, expiry time.Time) time.Duration {
	wait := min(time.Until(expiry)+time.Nanosecond, recheckGap) // a certificate is still good at its very end
	for _, end := range ends {
		if left := time.Until(end); left >= 0 {
			wait = min(wait, left+time.Nanosecond)
		}
	}
	return wait
}
