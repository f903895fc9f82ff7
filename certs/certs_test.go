package certs_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func authority(t *testing.T, cluster string) *certs.Authority {
	a, err := certs.OpenAuthority(t.TempDir(), cluster)
	must(t, err)
	return a
}

func issue(t *testing.T, a *certs.Authority, req certs.Request) (*certs.Credential, string) {
	dir := t.TempDir()
	must(t, a.Issue(dir, req))
	c, err := certs.Load(dir)
	must(t, err)
	return c, dir
}

// connect returns what the server saw, and the objections of either end.
func connect(t *testing.T, client, server *tls.Config) (tls.ConnectionState, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	must(t, err)
	defer listener.Close()
	dialled := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			_, err = io.ReadAll(conn)
			conn.Close()
		}
		dialled <- err
	}()
	raw, err := listener.Accept()
	must(t, err)
	conn := raw.(*tls.Conn)
	err = conn.Handshake()
	conn.Close()
	return conn.ConnectionState(), errors.Join(err, <-dialled)
}

var host1 = certs.Request{Role: certs.Host, Host: 1, Addresses: []string{"127.0.0.1:7000", "one.example"}}

func TestAPortAdmitsOnlyGoodCertificatesOfItsRoles(t *testing.T) {
	a := authority(t, "pay/eu 1")
	server, _ := issue(t, a, host1)
	operator := certs.Request{Role: certs.Operator, Name: "ana/ops"}
	as := func(a *certs.Authority, req certs.Request) *tls.Config {
		c, _ := issue(t, a, req)
		config := c.ClientConfig()
		config.VerifyConnection = nil // so that any objection is the server's
		return config
	}

	state, err := connect(t, as(a, operator), server.ServerConfig(certs.Operator))
	must(t, err)
	if id, err := certs.Identify(state); id != (certs.Identity{Role: certs.Operator, Cluster: "pay/eu 1", Name: "ana/ops"}) {
		t.Errorf("got %v, %v", id, err)
	}
	for want, client := range map[string]*tls.Config{
		"the peer is host 2":           as(a, certs.Request{Role: certs.Host, Host: 2}),
		"the peer is client":           as(a, certs.Request{Role: certs.Client}),
		"unknown authority":            as(authority(t, "pay/eu 1"), operator),
		"expired":                      as(a, certs.Request{Role: certs.Operator, Expires: time.Now().Add(-time.Minute)}),
		"didn't provide a certificate": {InsecureSkipVerify: true},
	} {
		if _, err := connect(t, client, server.ServerConfig(certs.Operator)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := connect(t, as(authority(t, "pay/eu 1"), operator), server.OpenServerConfig()); err == nil {
		t.Error("an open port believed a forged certificate")
	}
}

func TestADiallerAcceptsOnlyAHostOfItsCluster(t *testing.T) {
	a := authority(t, "pay")
	client, clientDir := issue(t, a, certs.Request{Role: certs.Client})
	operator, _ := issue(t, a, certs.Request{Role: certs.Operator})
	forged, _ := issue(t, authority(t, "pay"), host1)
	foreign, foreignDir := issue(t, authority(t, "other"), host1)
	trustAlso(t, clientDir, foreignDir)
	for name, server := range map[string]*certs.Credential{"an operator": operator, "a forger": forged, "another cluster": foreign} {
		config := server.OpenServerConfig()
		config.ClientAuth = tls.NoClientCert
		if _, err := connect(t, client.ClientConfig(), config); err == nil {
			t.Errorf("%s passed for a host", name)
		}
	}
}

func trustAlso(t *testing.T, dir, other string) {
	ours, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
	must(t, err)
	theirs, err := os.ReadFile(filepath.Join(other, "ca.crt"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "ca.crt"), append(ours, theirs...), 0o600))
}

func TestAStockClientVerifiesAHostByItsAddress(t *testing.T) {
	server, dir := issue(t, authority(t, "pay"), host1)
	ca, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
	must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	for name, good := range map[string]bool{"127.0.0.1": true, "one.example": true, "two.example": false} {
		state, err := connect(t, &tls.Config{RootCAs: roots, ServerName: name}, server.OpenServerConfig())
		if (err == nil) != good {
			t.Errorf("%s: got %v", name, err)
		}
		if _, err := certs.Identify(state); !errors.Is(err, certs.ErrNoCredential) {
			t.Errorf("%s: a caller without a certificate got %v", name, err)
		}
	}
}

func TestARenewalNeedsNoRestartAndABrokenOneDoesNoHarm(t *testing.T) {
	a, expired := authority(t, "pay"), host1
	expired.Expires = time.Now().Add(-time.Minute)
	server, dir := issue(t, a, expired)
	client, _ := issue(t, a, certs.Request{Role: certs.Client})
	serverConfig, clientConfig := server.ServerConfig(certs.Client), client.ClientConfig()
	works := func(when string, want bool) {
		t.Helper()
		if _, err := connect(t, clientConfig, serverConfig); (err == nil) != want {
			t.Fatalf("%s: got %v", when, err)
		}
	}
	works("expired", false)
	must(t, a.Issue(dir, host1))
	works("renewed", true)

	must(t, os.WriteFile(filepath.Join(dir, "tls.key"), []byte("half a file"), 0o600))
	works("with a broken key", true)
	must(t, a.Issue(dir, certs.Request{Role: certs.Host, Host: 2}))
	if err := server.Reload(); err == nil || server.Identity().Host != 1 {
		t.Fatalf("a host became %v: %v", server.Identity(), err)
	}

	must(t, authority(t, "pay").Issue(dir, host1))
	works("under a new authority", false)
}

func TestAnAuthorityIsNeverReplacedAndKeysArePrivate(t *testing.T) {
	dir := t.TempDir()
	first, err := certs.OpenAuthority(dir, "pay")
	must(t, err)
	again, err := certs.OpenAuthority(dir, "pay")
	must(t, err)
	server, serverDir := issue(t, first, host1)
	client, _ := issue(t, again, certs.Request{Role: certs.Host, Host: 2})
	_, err = connect(t, client.PeerConfig(), server.PeerConfig())
	must(t, err)

	for _, key := range []string{filepath.Join(dir, "ca.key"), filepath.Join(serverDir, "tls.key")} {
		if info, err := os.Stat(key); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", key, info, err)
		}
	}
	if _, err := certs.OpenAuthority(dir, "other"); err == nil {
		t.Error("it served another cluster")
	}
	must(t, os.Remove(filepath.Join(dir, "ca.crt")))
	if _, err := certs.OpenAuthority(dir, "pay"); err == nil {
		t.Error("it overwrote the key")
	}
}

func FuzzIdentify(f *testing.F) {
	for _, seed := range []string{"afloat:///pay/host/1", "afloat:///pay/host/0", "afloat:///a%2Fb/client/c", "afloat:///pay/root/x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		uri, err := url.Parse(name)
		if err != nil {
			return
		}
		id, err := certs.Identify(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{uri}}}})
		if err == nil && (id.Cluster == "" || (id.Role == certs.Host) != (id.Host != 0) || id.Role == "root") {
			t.Fatalf("%q gave %+v", name, id)
		}
	})
}
