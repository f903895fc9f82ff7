package kv

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

// credentials returns a host's and a client's, of which one expires within seconds.
func credentials(t *testing.T, brief certs.Role) (host, client *certs.Credential, expiry time.Time) {
	authority, err := certs.OpenAuthority(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	expiry = time.Now().Add(3 * time.Second).Truncate(time.Second)
	load := func(req certs.Request) *certs.Credential {
		if req.Role == brief {
			req.Expires = expiry
		}
		dir := t.TempDir()
		issueErr := authority.Issue(dir, req)
		c, err := certs.Load(dir)
		if err = errors.Join(issueErr, err); err != nil {
			t.Fatal(err)
		}
		return c
	}
	return load(certs.Request{Role: certs.Host, Host: 1}), load(certs.Request{Role: certs.Client}), expiry
}

func TestTheServerEndsAConnectionWhenTheClientsCertificateExpires(t *testing.T) {
	t.Parallel()
	host, client, expiry := credentials(t, certs.Client)
	s := newStage(t, ServerOptions{TLS: host.ServerConfig(certs.Client)})
	_, err := io.ReadAll(tls.Client(s.terminal(1).Conn, client.ClientConfig()))
	if errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(expiry) {
		t.Fatalf("%v after the expiry: %v", time.Since(expiry), err)
	}
}

func TestTheClientEndsAConnectionWhenTheHostsCertificateExpires(t *testing.T) {
	t.Parallel()
	host, client, expiry := credentials(t, certs.Host)
	s := newStage(t, ServerOptions{TLS: host.ServerConfig(certs.Client)})
	c := &Client{epoch: time.Now(), options: ClientOptions{TLS: client.ClientConfig(), Dial: dialTCP, MaxInFlight: 1}, life: t.Context()}
	l := &link{client: c, addr: s.topology.Hosts[1]}
	ended := make(chan error, 1)
	go func() { ended <- l.converse(new(session)) }()
	if err := receive(t, ended); time.Now().Before(expiry) {
		t.Fatal(err)
	}
}
