package certs_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

// issueThroughIntermediate lays a folder out as most other authorities do: the root in ca.crt, and the leaf with two intermediates in tls.crt.
// Those are not in the order of the chain.
func issueThroughIntermediate(t *testing.T, amend func(*x509.Certificate)) *certs.Credential {
	c, err := certs.Load(writeChain(t, t.TempDir(), amend))
	must(t, err)
	return c
}

func writeChain(t *testing.T, dir string, amend func(*x509.Certificate)) string {
	return writeChainUnder(t, dir, nil, amend)
}

// writeChainUnder gives the root a certain key, unless that is nil.
func writeChainUnder(t *testing.T, dir string, rootKey ed25519.PrivateKey, amend func(*x509.Certificate)) string {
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
		if parent == nil && rootKey != nil {
			public, private = rootKey.Public().(ed25519.PublicKey), rootKey
		}
		if parent == nil {
			parent, signer = cert, private
		}
		if cert.AuthorityKeyId != nil { // which asks for a certificate without one
			parent.SubjectKeyId = nil
		}
		der, err := x509.CreateCertificate(rand.Reader, cert, parent, public, signer)
		must(t, err)
		parent, err = x509.ParseCertificate(der)
		must(t, err)
		signer, texts[name] = private, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	key, err := x509.MarshalPKCS8PrivateKey(signer)
	must(t, err)
	for name, text := range map[string][]byte{
		"ca.crt": texts["root"], "tls.crt": slices.Concat(texts["leaf"], texts["upper"], texts["intermediate"]),
		"tls.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	return dir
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

func TestACredentialExpiresWithItsIntermediateThoughNoKeyIDNamesThat(t *testing.T) {
	soon := time.Now().Add(time.Hour).Truncate(time.Second)
	c := issueThroughIntermediate(t, func(cert *x509.Certificate) {
		if cert.Subject.CommonName == "intermediate" {
			cert.NotAfter = soon
		} else if cert.Subject.CommonName == "leaf" {
			cert.AuthorityKeyId = []byte{}
		}
	})
	if !c.Expires().Equal(soon) {
		t.Errorf("its intermediate ends at %v, and it expires at %v", soon, c.Expires())
	}
}

func TestAByteOrderMarkHidesNothing(t *testing.T) {
	dir := writeChain(t, t.TempDir(), func(*x509.Certificate) {})
	for _, name := range []string{"ca.crt", "tls.crt", "tls.key"} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), append([]byte("\ufeff"), text...), 0o600))
	}
	c, err := certs.Load(dir)
	must(t, err)
	_, err = connect(t, c.PeerConfig(), c.PeerConfig())
	must(t, err)
}

func TestARenewalThatPeersWouldRefuseIsNotTakenUp(t *testing.T) {
	for name, renew := range map[string]func(dir string){
		"it is only for servers": func(dir string) {
			writeChain(t, dir, func(cert *x509.Certificate) { cert.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} })
		},
		"an authority is cut short": func(dir string) {
			text, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
			must(t, err)
			must(t, os.WriteFile(filepath.Join(dir, "ca.crt"), slices.Concat(text, text[:100]), 0o600))
		},
	} {
		dir := writeChain(t, t.TempDir(), func(*x509.Certificate) {})
		c, err := certs.Load(dir)
		must(t, err)
		if renew(dir); c.Reload() == nil {
			t.Errorf("%s, and it was taken up", name)
		}
		_, err = connect(t, c.PeerConfig(), c.PeerConfig())
		must(t, err)
	}
}

func TestAConnectionOutlastsACertificateThatItsPeerDoesNotNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leafEnds, ended := time.Now().Add(time.Hour+time.Second), make(chan time.Time)
		state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{{NotAfter: leafEnds}, {NotAfter: time.Now().Add(time.Second)}}}
		config := &tls.Config{VerifyConnection: func(tls.ConnectionState) error { return nil }}
		defer certs.Watch(config, state, func(error) { ended <- time.Now() })()
		if late := (<-ended).Sub(leafEnds); late < 0 || late > time.Second {
			t.Errorf("the connection ended %v after the peer's own certificate", late)
		}
	})
}
