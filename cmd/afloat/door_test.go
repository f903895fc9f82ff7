package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"testing"

	"github.com/afloat-raft/afloat/certs"
)

// A door calls VerifyConnection again every minute.
func TestADoorChecksOpenConnectionsAgainstItsAuthoritiesAsTheyAreNow(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	client := func() (dir string, authority []byte, state tls.ConnectionState) {
		issuer, err := certs.OpenAuthority(t.TempDir(), "test")
		check(err)
		dir = t.TempDir()
		check(issuer.Issue(dir, certs.Request{Role: certs.Client}))
		pair, err := tls.LoadX509KeyPair(dir+"/tls.crt", dir+"/tls.key")
		authority, readErr := os.ReadFile(dir + "/ca.crt")
		check(errors.Join(err, readErr))
		return dir, authority, tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}
	}
	dir, keptAuthority, kept := client()
	_, removedAuthority, removed := client()
	s := doorSettings{certFile: dir + "/tls.crt", keyFile: dir + "/tls.key", clientCA: dir + "/clients.crt", clusterName: "test"}
	s.Listen = "127.0.0.1:0"
	check(os.WriteFile(s.clientCA, append(removedAuthority, keptAuthority...), 0o600))
	check(s.resolveClients(t.Context()))
	admits := func(state tls.ConnectionState) bool {
		return s.Door.TLS.VerifyConnection == nil || s.Door.TLS.VerifyConnection(state) == nil
	}
	before := admits(removed)
	check(os.WriteFile(s.clientCA, keptAuthority, 0o600))
	if !before || admits(removed) || !admits(kept) {
		t.Errorf("the removed authority was admitted: %v, and is: %v; the other is: %v", before, admits(removed), admits(kept))
	}
}

func TestOfAClustersCertificatesADoorAdmitsOnlyThoseOfItsClientsAndOperators(t *testing.T) {
	issuer, err := certs.OpenAuthority(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		holder            certs.Request
		cluster           string
		nameless, allowed bool
	}{
		{holder: certs.Request{Role: certs.Client}, cluster: "test", allowed: true},
		{holder: certs.Request{Role: certs.Operator}, cluster: "test", allowed: true},
		{holder: certs.Request{Role: certs.Viewer, Name: "scraper"}, cluster: "test"},
		{holder: certs.Request{Role: certs.Consumer, Name: "warehouse"}, cluster: "test"},
		{holder: certs.Request{Role: certs.Host, Host: 4}, cluster: "test"},
		{holder: certs.Request{Role: certs.Client}, cluster: "other"},
		{holder: certs.Request{Role: certs.Viewer, Name: "scraper"}, cluster: "other", nameless: true, allowed: true},
	} {
		dir := t.TempDir()
		s := doorSettings{certFile: dir + "/tls.crt", keyFile: dir + "/tls.key", clientCA: dir + "/ca.crt", clusterName: c.cluster}
		s.Listen = "127.0.0.1:0"
		if err := issuer.Issue(dir, c.holder); err != nil {
			t.Fatal(err)
		}
		if err := s.resolveClients(t.Context()); err != nil {
			t.Fatal(err)
		}
		leaf := *s.Door.TLS.Certificates[0].Leaf
		if c.nameless { // as from the application's own authority
			leaf.URIs = nil
		}
		if err := s.Door.TLS.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{&leaf}}); (err == nil) != c.allowed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
