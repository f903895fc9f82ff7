//go:build kubernetes && linux

package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// etcdServer is a real etcd of one member on loopback, for the API server. It demands a client certificate.
type etcdServer struct {
	shell
	dir, client, peer string
	// cert is its own authority, and serves both ends.
	cert, key string
	running   process
}

// loopbackCertificate writes a self-signed certificate for 127.0.0.1 that has no common name.
func (s shell) loopbackCertificate() (cert, key string) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	s.check(err)
	template := &x509.Certificate{
		Subject: pkix.Name{Organization: []string{"test"}}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, DNSNames: []string{"kubernetes.default.svc"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	s.check(err)
	keyDER, err := x509.MarshalECPrivateKey(private)
	s.check(err)
	cert, key = filepath.Join(s.TempDir(), "tls.crt"), filepath.Join(s.TempDir(), "tls.key")
	s.check(os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o600))
	s.check(os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: keyDER}), 0o600))
	return cert, key
}

// runIsolated starts a program with an empty environment, so that it can find no server but those in its arguments.
func (s shell) runIsolated(program string, args ...any) process {
	s.Helper()
	return s.spawnCommand(s.isolated(program, args...))
}

func (s shell) isolated(program string, args ...any) *exec.Cmd {
	s.Helper()
	cmd := s.command(program, args...)
	if cmd.Env = []string{}; cmd.Err != nil {
		s.Fatalf("%v; docs/CONTRIBUTING.md says what the tests need", cmd.Err)
	}
	return cmd
}

func (s shell) startEtcd() *etcdServer {
	ports := s.spareHost()
	e := &etcdServer{shell: s, dir: filepath.Join(s.TempDir(), "data"), client: ports.Client, peer: "http://" + ports.Raft}
	e.cert, e.key = s.loopbackCertificate()
	e.start()
	return e
}

func (e *etcdServer) memberFlags() []any {
	return []any{"--data-dir", e.dir, "--initial-advertise-peer-urls", e.peer, "--initial-cluster", "default=" + e.peer}
}

func (e *etcdServer) start() {
	e.running = e.runIsolated("etcd", append(e.memberFlags(), "--listen-peer-urls", e.peer, "--bcrypt-cost", 4,
		"--listen-client-urls", "https://"+e.client, "--advertise-client-urls", "https://"+e.client,
		"--cert-file", e.cert, "--key-file", e.key, "--trusted-ca-file", e.cert, "--client-cert-auth")...)
	e.awaitLine([]string{e.running.log}, "serving client", e.client)
}
