//go:build known_failures

package kv

import (
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

// cutShort sends the first bytes that it is given, and swallows the rest.
type cutShort struct {
	net.Conn
	left int
}

func (c *cutShort) Write(p []byte) (int, error) {
	n := min(c.left, len(p))
	c.left -= n
	_, err := c.Conn.Write(p[:n])
	return len(p), err
}

// A stranger begins a TLS handshake, and sends nearly all of a certificate message of 250 KiB. The server keeps
// that until the handshake times out, for each of its 10,000 connections, and outside its budget. docs/kv.md
// says that a connection adds 160 KiB at most. Strangers together should get far less than that.
func TestUnfinishedHandshakesCannotFillTheMemory(t *testing.T) {
	dir := t.TempDir()
	authority, err := certs.OpenAuthority(filepath.Join(dir, "authority"), "test")
	if err == nil {
		err = authority.Issue(dir, certs.Request{Role: certs.Host, Host: 1})
	}
	credential, loadErr := certs.Load(dir)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	s := newStage(t, ServerOptions{TLS: credential.ServerConfig(certs.Client), StallTimeout: 5 * time.Minute})

	rubbish := &tls.Certificate{Certificate: [][]byte{make([]byte, 250<<10)}}
	config := &tls.Config{
		InsecureSkipVerify:   true, //nolint:gosec // a stranger does not care whom it meets
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return rubbish, nil },
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key"))
	if err != nil {
		t.Fatal(err)
	}
	rubbish.PrivateKey = own.PrivateKey // any key would do: its signature is never sent

	inUse := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc + m.StackInuse)
	}
	const strangers = 2500
	before, sockets := inUse(), make([]net.Conn, strangers)
	var dialling sync.WaitGroup
	for worker := range 4 {
		dialling.Go(func() {
			for i := worker; i < strangers; i += 4 {
				if socket, err := net.Dial("tcp", s.topology.Hosts[1]); err == nil { // to be turned away is fine
					sockets[i] = socket
					_ = socket.SetDeadline(time.Now().Add(time.Second))
					_ = tls.Client(&cutShort{socket, 248 << 10}, config).Handshake()
				}
			}
		})
	}
	dialling.Wait()
	time.Sleep(time.Second) // for the server to read what was sent
	held := inUse() - before
	for _, socket := range sockets {
		if socket != nil {
			_ = socket.Close()
		}
	}
	if held > strangers*160<<10 {
		t.Fatalf("%d strangers hold %d MiB, which is %d KiB each, and %d MiB with every connection taken",
			strangers, held>>20, held/strangers>>10, held/strangers*10_000>>20)
	}
}
