package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// folderWithChain lays a folder out as most other authorities do: the root in ca.crt, the leaf and its intermediate in tls.crt.
func folderWithChain(t *testing.T, domain string, change func(intermediate *x509.Certificate)) (*Credential, tls.ConnectionState) {
	var chain []*x509.Certificate
	var key *ecdsa.PrivateKey
	var texts [][]byte
	uri, _ := url.Parse("afloat://" + domain + "/c/host/1")
	for i, name := range []string{"root", "intermediate", "leaf"} {
		c := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(year),
			IsCA: i < 2, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature}
		if i == 1 {
			change(c)
		} else if i == 2 {
			c.URIs, c.ExtKeyUsage = []*url.URL{uri}, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
		}
		next, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		parent, signer := c, next
		if i > 0 {
			parent, signer = chain[i-1], key
		}
		der, err := x509.CreateCertificate(rand.Reader, c, parent, next.Public(), signer)
		if err != nil {
			t.Fatal(err)
		}
		c, _ = x509.ParseCertificate(der)
		chain, key, texts = append(chain, c), next, append(texts, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	dir := t.TempDir()
	keyDER, _ := x509.MarshalPKCS8PrivateKey(key)
	for name, data := range map[string][]byte{authorityFile: texts[0], certificateFile: append(texts[2], texts[1]...),
		keyFile: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})} {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	credential, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return credential, tls.ConnectionState{PeerCertificates: []*x509.Certificate{chain[2], chain[1]}}
}

func TestAPlainIntermediateWillDo(t *testing.T) {
	c, state := folderWithChain(t, "", func(*x509.Certificate) {})
	if err := c.PeerConfig().VerifyConnection(state); err != nil {
		t.Fatal(err)
	}
}

func TestExpiresSeesAnIntermediate(t *testing.T) {
	c, state := folderWithChain(t, "", func(ca *x509.Certificate) { ca.NotAfter = time.Now().Add(-time.Minute) })
	if err := c.PeerConfig().VerifyConnection(state); err == nil || time.Until(c.Expires()) > 0 {
		t.Fatalf("Expires says %.0f days are left, but peers say: %v", time.Until(c.Expires()).Hours()/24, err)
	}
}

func TestAnIntermediateThatIsLimitedToADNSDomainWillDo(t *testing.T) {
	c, state := folderWithChain(t, "example.com", func(ca *x509.Certificate) { ca.PermittedDNSDomains = []string{"example.com"} })
	if err := c.PeerConfig().VerifyConnection(state); err != nil {
		t.Fatal(err)
	}
}
