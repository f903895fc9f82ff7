package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/anchor"
	"github.com/afloat-raft/afloat/anchor/anchortest"
	"github.com/afloat-raft/afloat/internal/cli/anchorurl"
)

// etcdServer is a real etcd of one member on loopback. It demands a client certificate.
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

func (e *etcdServer) control(args ...any) {
	e.Helper()
	flags := []any{"--endpoints", "https://" + e.client, "--cacert", e.cert, "--cert", e.cert, "--key", e.key, "--dial-timeout", "1m", "--command-timeout", "1m"}
	if out, err := e.isolated("etcdctl", slices.Concat(flags, args)...).CombinedOutput(); err != nil {
		e.Fatalf("etcdctl %v: %v\n%s", args, err, out)
	}
}

const asEtcdRoot = "--user=root:root"

// url names the anchor, for a client without a user.
func (e *etcdServer) url() string {
	return fmt.Sprintf("etcd://%s/afloat?ca=%s&cert=%[2]s&key=%s", e.client, e.cert, e.key)
}

// requireUser takes the steps of docs/anchor.md, and returns the anchor's URL and the file with its password.
func (e *etcdServer) requireUser() (url, passwordFile string) {
	e.control("role", "add", "afloat")
	e.control("role", "grant-permission", "afloat", "--prefix", "readwrite", "/afloat/")
	e.control("user", "add", "afloat:secret")
	e.control("user", "grant-role", "afloat", "afloat")
	e.control("user", "add", "root:root")
	e.control("auth", "enable")
	passwordFile = filepath.Join(e.TempDir(), "password")
	e.check(os.WriteFile(passwordFile, []byte("secret\r\n"), 0o600))
	return e.url() + "&user=afloat&password-file=" + passwordFile, passwordFile
}

func (s shell) openAnchor(url string) anchor.Anchor {
	s.Helper()
	a, err := anchorurl.Open(url)
	s.check(err)
	return a
}

// anchorRefuses demands an error, and not the answer that there is no value.
func (s shell) anchorRefuses(words, url string) {
	s.Helper()
	if _, err := s.openAnchor(url).Load(s.ctx, "host-1"); err == nil || !strings.Contains(err.Error(), words) {
		s.Errorf("%s: the load ended with %v; want %q", url, err, words)
	}
}

func TestTheEtcdAnchorKeepsItsContract(t *testing.T) {
	e := newShell(t).startEtcd()
	anchortest.Check(t, e.openAnchor(e.url()))

	url, passwordFile := e.requireUser()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	e.check(err)
	defer silent.Close()
	a := e.openAnchor(strings.Replace(url, e.client, fmt.Sprint(e.spareHost().Client, ",", silent.Addr(), ",", e.client), 1))
	_, err = a.Load(e.ctx, "host-1")
	e.check(err)

	a = e.openAnchor(url)
	anchortest.Check(t, a)
	e.control(asEtcdRoot, "user", "delete", "afloat")
	e.control(asEtcdRoot, "user", "add", "afloat:changed")
	e.control(asEtcdRoot, "user", "grant-role", "afloat", "afloat")
	e.anchorRefuses("invalid user ID or password", url)
	e.check(os.WriteFile(passwordFile, []byte("changed"), 0o600))
	anchortest.Check(t, a)

	e.anchorRefuses("permission denied", strings.Replace(url, "/afloat?", "/other?", 1))
	e.anchorRefuses("answered 4", e.url())
	e.anchorRefuses("certificate", "etcd://"+e.client)
}
