//go:build known_failures

package kv

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

// Whoever can reach the port opens as many connections as it takes, and sends not one byte. That needs neither
// a certificate nor the password. The default of 10,000 is lowered here only to save file descriptors.
func TestSilentStrangersCannotLockClientsOut(t *testing.T) {
	dir := t.TempDir()
	authority, err := certs.OpenAuthority(filepath.Join(dir, "authority"), "test")
	if err == nil {
		err = authority.Issue(dir, certs.Request{Role: certs.Host, Host: 1})
	}
	credential, loadErr := certs.Load(dir)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	const room = 600
	s := newStage(t, ServerOptions{TLS: credential.OpenServerConfig(), Password: "sesame", MaxConnections: room})
	s.automatic.Store(true)
	for range room { // the port accepts in order, so all of these come before the client
		stranger, err := net.Dial("tcp", s.topology.Hosts[1])
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
	}

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	c, err := Dial(ctx, ClientOptions{Addrs: []string{s.topology.Hosts[1]}, TLS: credential.ClientConfig(), Password: "sesame"})
	if err != nil {
		t.Fatalf("a client with the password cannot connect: %v", err)
	}
	_ = c.Close()
}
