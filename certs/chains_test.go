package certs_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

// issueThroughIntermediate lays a folder out as most other authorities do: the root in ca.crt, and the leaf with two intermediates in tls.crt.
// Those are not in the order of the chain.
func issueThroughIntermediate(t *testing.T, amend func(*x509.Certificate)) *certs.Credential {
	var parent *x509.Certificate
	var signer ed25519.PrivateKey
	texts := map[string][]byte{}
	for _, name := range []string{"root", "upper", "intermediate", "leaf"} {
		cert := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(1000 * time.Hour),
			IsCA: name != "leaf", BasicConstraintsValid: true,
		}
		if name == "leaf" {
			cert.URIs = []*url.URL{{Scheme: "afloat", Path: "/pay/host/1"}}
		}
		amend(cert)
		public, private, err := ed25519.GenerateKey(nil)
		must(t, err)
		if parent == nil {
			parent, signer = cert, private
		}
		der, err := x509.CreateCertificate(rand.Reader, cert, parent, public, signer)
		must(t, err)
		parent, err = x509.ParseCertificate(der)
		must(t, err)
		signer, texts[name] = private, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	key, err := x509.MarshalPKCS8PrivateKey(signer)
	must(t, err)
	dir := t.TempDir()
	for name, text := range map[string][]byte{
		"ca.crt": texts["root"], "tls.crt": slices.Concat(texts["leaf"], texts["upper"], texts["intermediate"]),
		"tls.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	c, err := certs.Load(dir)
	must(t, err)
	return c
}

func TestACredentialExpiresWithWhicheverOfItsChainEndsFirst(t *testing.T) {
	soon := time.Now().Add(time.Hour).Truncate(time.Second)
	for _, first := range []string{"root", "upper", "intermediate", "leaf"} {
		c := issueThroughIntermediate(t, func(cert *x509.Certificate) {
			if cert.Subject.CommonName == first {
				cert.NotAfter = soon
			}
		})
		_, err := connect(t, c.PeerConfig(), c.PeerConfig())
		if must(t, err); !c.Expires().Equal(soon) {
			t.Errorf("its %s ends at %v, and it expires at %v", first, soon, c.Expires())
		}
	}
}
