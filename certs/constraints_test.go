package certs_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"

	"github.com/afloat-raft/afloat/certs"
)

// Under any name constraint, Go refuses a URI that has no host, as ours have not.
func TestAnAuthorityThatIsLimitedToADomainWillDo(t *testing.T) {
	c := issueThroughIntermediate(t, func(cert *x509.Certificate) {
		if cert.Subject.CommonName == "intermediate" {
			cert.PermittedDNSDomains = []string{"example.com"}
		}
	})
	_, err := connect(t, c.PeerConfig(), c.PeerConfig())
	must(t, err)
}

// A root may have given a limited intermediate to somebody who is not to name hosts.
func TestOnlyALimitedIntermediateThatThePartyHasInstalledMayNameHosts(t *testing.T) {
	rootKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issue := func(dir string, limit func(*x509.Certificate)) *certs.Credential {
		c, err := certs.Load(writeChainUnder(t, dir, rootKey, func(cert *x509.Certificate) {
			if cert.Subject.CommonName == "intermediate" {
				limit(cert)
			}
		}))
		must(t, err)
		return c
	}
	toADomain := func(cert *x509.Certificate) { cert.PermittedDNSDomains = []string{"example.com"} }
	dir := t.TempDir()
	ours := issue(dir, toADomain)
	_, err := connect(t, issue(t.TempDir(), func(*x509.Certificate) {}).PeerConfig(), issue(t.TempDir(), func(*x509.Certificate) {}).PeerConfig())
	must(t, err) // so the folders do share a root
	if _, err := connect(t, ours.PeerConfig(), issue(t.TempDir(), toADomain).PeerConfig()); err == nil {
		t.Error("another party's limited intermediate has named a host")
	}
	barred := issue(t.TempDir(), func(cert *x509.Certificate) { cert.PermittedURIDomains = []string{"example.com"} })
	if _, err := connect(t, barred.PeerConfig(), barred.PeerConfig()); err == nil {
		t.Error("an intermediate that may give only other URIs has named a host")
	}
	if issue(dir, toADomain); ours.Reload() == nil {
		t.Error("a renewal was taken up, though peers do not know its intermediate")
	}
}
