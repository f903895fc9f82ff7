package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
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
	alsoOnRealSockets(t, ServerOptions{TLS: credential.OpenServerConfig(), Password: "sesame", MaxConnections: room}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		for range room { // the port accepts in order, so all of these come before the client
			s.connect()
		}

		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		c, err := Dial(ctx, ClientOptions{Addrs: []string{s.addr}, TLS: credential.ClientConfig(), Password: "sesame", Dial: s.network.dial})
		if err != nil {
			t.Fatalf("a client with the password cannot connect: %v", err)
		}
		_ = c.Close()
	})
}

// Each client has one try. All have connected before any shakes hands, and strangers were there first.
func TestAThousandClientsThatConnectAtOnceAllGetIn(t *testing.T) {
	host, client, _ := credentials(t, certs.Operator)
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig(), Password: "sesame"})
	for range 1500 {
		s.terminal(1)
	}
	var sockets []net.Conn
	for range 1000 {
		sockets = append(sockets, s.terminal(1).Conn)
	}
	var clients sync.WaitGroup
	for _, socket := range sockets {
		clients.Go(func() {
			secure, reply := tls.Client(socket, client.ClientConfig()), make([]byte, 5)
			_, _ = io.WriteString(secure, "AUTH sesame\r\n")
			if _, err := io.ReadFull(secure, reply); string(reply) != "+OK\r\n" {
				t.Errorf("a client got %q, %v", reply, err)
			}
		})
	}
	clients.Wait()
}

func TestALargeCommandMayFollowThePasswordAtOnce(t *testing.T) {
	host, client, _ := credentials(t, certs.Operator)
	atServerAndDoor(t, ServerOptions{TLS: host.OpenServerConfig(), Password: "sesame"}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		secure := tls.Client(s.connect().Conn, client.ClientConfig())
		c := terminalOn(t, secure)
		c.send("AUTH sesame", "*3", "$3", "SET", "$1", "k", "$500000", strings.Repeat("v", 500_000)).expect("+OK", "+OK")
	})
}
