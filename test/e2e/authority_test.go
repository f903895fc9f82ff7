package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/kv"
)

// The operator follows the advice of status, on a machine of their own, and hands the new folders out one at a time.
func TestRenewingAlsoHelpsWhenItIsTheAuthorityThatEnds(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(3)
	file, inUse, desk := dir+"/cluster.json", dir+"/certs", dir+"/desk"
	s.succeeds(newProgram, "certs", "--cluster", file, "--dir", desk)
	parties := []string{"host-1", "operator", "host-2", "client", "host-3"}
	ends := time.Now().Add(time.Hour)
	aged := s.authorityThatEnds(desk+"/authority", ends)
	for _, party := range append(parties, "authority") {
		s.check(os.WriteFile(filepath.Join(desk, party, "ca.crt"), aged, 0o600))
	}
	s.check(os.CopyFS(inUse, os.DirFS(desk)))
	cluster.Certs = inUse
	s.check(cluster.Save(file))
	runtime := afloattest.RuntimeDir(t)
	start := func(id int) process { return s.spawn("--cluster", file, "--id", id, "--runtime-dir", runtime) }
	hosts := []process{start(1), start(2), start(3)}
	s.found("--cluster", file)
	var status string
	healthy := func() bool {
		out, _ := s.command(newProgram, "status", "--cluster", file).Output()
		status = string(out)
		return strings.Contains(status, "yes: all 3 hosts are up")
	}
	s.eventually("the fleet is healthy", healthy)
	const advice = "run `afloat certs` again"
	if !strings.Contains(status, advice) {
		t.Fatalf("status gives no advice:\n%s", status)
	}

	s.succeeds(newProgram, "certs", "--cluster", file, "--dir", desk)
	for _, party := range parties {
		s.succeeds("cp", "-r", filepath.Join(desk, party), inUse)
		hosts[1].kill() // so that it shakes hands again, with parties that have their new folders and those that do not
		hosts[1] = start(2)
		s.eventually("the fleet is healthy, though the folders up to "+party+" are new", healthy)
		credential, err := certs.Load(inUse + "/client")
		s.check(err)
		client, err := kv.Dial(s.ctx, kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client}, TLS: credential.ClientConfig()})
		s.check(err)
		s.check(client.Set(s.ctx, party, []byte("renewed")))
		client.Close()
	}
	if strings.Contains(status, advice) {
		t.Errorf("the advice was followed, and status gives it again:\n%s", status)
	}
	for _, party := range parties {
		pair, err := tls.LoadX509KeyPair(filepath.Join(inUse, party, "tls.crt"), filepath.Join(inUse, party, "tls.key"))
		s.check(err)
		trusted, err := os.ReadFile(inUse + "/host-1/ca.crt")
		s.check(err)
		later := x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: ends.Add(time.Hour), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
		later.Roots.AppendCertsFromPEM(trusted)
		if _, err := pair.Leaf.Verify(later); err != nil {
			t.Errorf("after the authority's first end, host 1 will refuse %s: %v", party, err)
		}
	}
}

// authorityThatEnds returns an authority's certificate as it would be had it been made long ago.
func (s shell) authorityThatEnds(dir string, ends time.Time) []byte {
	pair, err := tls.LoadX509KeyPair(dir+"/ca.crt", dir+"/ca.key")
	s.check(err)
	pair.Leaf.NotAfter = ends
	der, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	s.check(err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
