package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// requireRefused has a try to reach b until one of them has logged why it cannot.
func requireRefused(t *testing.T, a, b, logger *host, why string) {
	t.Helper()
	eventually(t, "the log says "+why, func() bool {
		a.Send(2, []raft.Message{{Type: raft.MsgVote}})
		return logger.logCount(why) > 0
	})
	if len(b.messages()) > 0 || len(a.hints()) > 0 {
		t.Fatalf("%d messages got through; hints %v", len(b.messages()), a.hints())
	}
}

func TestBothEndsLogWhyAMismatchedPeerIsRefused(t *testing.T) {
	for why, set := range map[string]setting{
		"is of cluster":                      func(o *Options, _ *limits) { o.Cluster = "other" },
		"wanted host 2, but this address is": func(o *Options, _ *limits) { o.Host = 3 },
		"no dialect in common":               func(o *Options, _ *limits) { o.Dialects = []wire.Dialect{jsonDialect{}} },
		"too many peers":                     func(_ *Options, l *limits) { l.peers = 0 },
	} {
		a, b := pair(t, plain, set)
		requireRefused(t, a, b, a, why)
		requireRefused(t, a, b, b, why)
	}
}

func TestAFloodOfRefusalsMakesFewLines(t *testing.T) {
	h := newHost(t, 1)
	for range 100 {
		conn := stranger(t, h, false)
		_, _ = conn.Write([]byte("this is not a handshake"))
		awaitClosed(t, conn)
	}
	// A connection is closed before its line is written. Close waits for the lines that are still to come.
	eventually(t, "a refusal is logged", func() bool { return h.logCount("refused a connection") > 0 })
	must(t, h.Close())
	if lines := h.logCount("refused a connection"); lines > 20 {
		t.Fatalf("%d lines", lines)
	}
}

func TestABannedHostIsCutOffAndStaysOut(t *testing.T) {
	set := secured(t, newAuthority(t))
	a, b := pair(t, set, set)
	a.reach(t, b, raft.MsgHeartbeat)
	b.Ban(1)
	eventually(t, "the connection has gone", func() bool { return !b.link().Connected })
	before := len(b.messages())
	b.SetPeer(1, a.addr)
	eventually(t, "it is told why", func() bool {
		a.sendOne(b, raft.MsgVote)
		b.sendOne(a, raft.MsgVote)
		return a.logCount("has been removed") > 0
	})
	if len(b.messages()) != before || len(a.messages()) > 0 || len(b.hints()) > 0 {
		t.Fatal("the hosts are still talking")
	}
}

func TestOnlyAHostsOwnGoodCertificateWillDoAtEitherEnd(t *testing.T) {
	authority := newAuthority(t)
	// showing trusts anyone, so that every objection is the honest end's.
	showing := func(a *certs.Authority, change func(*certs.Request)) setting {
		return func(o *Options, _ *limits) {
			req := certs.Request{Role: certs.Host, Host: o.Host}
			change(&req)
			o.TLS = peerConfig(t, a, t.TempDir(), req)
			o.TLS.VerifyConnection = func(tls.ConnectionState) error { return nil }
		}
	}
	for why, rogue := range map[string]setting{
		"unknown authority":     showing(newAuthority(t), func(*certs.Request) {}),
		"expired":               showing(authority, func(r *certs.Request) { r.Expires = time.Now().Add(-time.Minute) }),
		"certificate of host 7": showing(authority, func(r *certs.Request) { r.Host = 7 }),
		"the peer is operator":  showing(authority, func(r *certs.Request) { r.Role = certs.Operator }),
	} {
		a, b := pair(t, rogue, secured(t, authority))
		requireRefused(t, a, b, b, why)
		a, b = pair(t, secured(t, authority), rogue)
		requireRefused(t, a, b, a, why)
	}

	anonymous := both(secured(t, authority), func(o *Options, _ *limits) { o.TLS.GetClientCertificate = nil })
	a, b := pair(t, anonymous, secured(t, authority))
	requireRefused(t, a, b, b, "didn't provide a certificate")
	a, b = pair(t, plain, secured(t, authority))
	requireRefused(t, a, b, b, "does not look like a TLS handshake")
	a, b = pair(t, secured(t, authority), plain)
	requireRefused(t, a, b, b, "both hosts or neither use TLS")
}

func TestARenewedCertificateIsUsedWithoutARestart(t *testing.T) {
	authority, dir := newAuthority(t), t.TempDir()
	expired := peerConfig(t, authority, dir, certs.Request{Role: certs.Host, Host: 1, Expires: time.Now().Add(-time.Minute)})
	a, b := pair(t, func(o *Options, _ *limits) { o.TLS = expired }, secured(t, authority))
	requireRefused(t, a, b, b, "expired")
	must(t, authority.Issue(dir, certs.Request{Role: certs.Host, Host: 1}))
	a.reach(t, b, raft.MsgHeartbeat)
}

func TestATLSConfigurationThatVerifiesNobodyIsRefused(t *testing.T) {
	opts := newHost(t, 1).opts
	for _, config := range []*tls.Config{{}, {ClientAuth: tls.RequireAnyClientCert}, {ClientAuth: tls.RequireAndVerifyClientCert, InsecureSkipVerify: true}} {
		opts.TLS = config
		if _, err := New(opts); err == nil {
			t.Errorf("ClientAuth %v passed", config.ClientAuth)
		}
	}
}

func TestAConnectionEndsWithItsPeersCertificateAndTheNextUsesTheRenewedOne(t *testing.T) {
	t.Parallel()
	authority, dir, expiry := newAuthority(t), t.TempDir(), time.Now().Add(3*time.Second).Truncate(time.Second)
	brief := peerConfig(t, authority, dir, certs.Request{Role: certs.Host, Host: 1, Expires: expiry})
	a, b := pair(t, func(o *Options, _ *limits) { o.TLS = brief }, secured(t, authority))
	eventually(t, "the connection is closed, or on a slow machine refused", func() bool {
		a.sendOne(b, raft.MsgHeartbeat)
		return b.logCount("certificate has expired") > 0
	})
	if time.Now().Before(expiry) {
		t.Error("it was closed early")
	}
	must(t, authority.Issue(dir, certs.Request{Role: certs.Host, Host: 1}))
	a.reach(t, b, raft.MsgVote)
}
