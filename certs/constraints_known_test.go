//go:build known_failures

package certs_test

import (
	"crypto/x509"
	"testing"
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
