package main

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// certifiedCluster is a cluster file with two hosts, whose certificates have been made.
type certifiedCluster struct {
	t         *testing.T
	file, dir string
}

func newCertifiedCluster(t *testing.T, args ...string) certifiedCluster {
	root := t.TempDir()
	c := certifiedCluster{t, filepath.Join(root, "cluster.json"), filepath.Join(root, "certs")}
	c.must(os.WriteFile(c.file, []byte(`{"name": "test", "certs": "certs", "hosts": [
		{"id": 1, "raft": "10.0.0.1:7101", "client": "10.0.0.1:7001", "admin": "10.0.0.1:7201"},
		{"id": 2, "raft": "10.0.0.2:7101", "client": "10.0.0.2:7001", "admin": "10.0.0.2:7201"}]}`), 0o600))
	_, err := c.certs(args...)
	c.must(err)
	return c
}

func (c certifiedCluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c certifiedCluster) certs(args ...string) (output string, err error) {
	var out strings.Builder
	root := rootCommand()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(append([]string{"certs", "--cluster", c.file}, args...))
	err = root.Execute()
	return out.String(), err
}

func (c certifiedCluster) leaf(folder string) *x509.Certificate {
	c.t.Helper()
	pair, err := tls.LoadX509KeyPair(filepath.Join(folder, "tls.crt"), filepath.Join(folder, "tls.key"))
	c.must(err)
	return pair.Leaf
}

func (c certifiedCluster) trust() func(*x509.Certificate) error {
	authority, err := os.ReadFile(filepath.Join(c.dir, "host-2", "ca.crt"))
	c.must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return func(leaf *x509.Certificate) error {
		_, err := leaf.Verify(x509.VerifyOptions{Roots: roots})
		return err
	}
}

// The help says to keep the folder named authority off the machines. Renewing where it is absent makes a new authority,
// and overwrites the files that a running host reads at each handshake. Its peers then refuse it, and it them.
func TestRenewingWithoutTheAuthorityDoesNotOverwriteWorkingCertificates(t *testing.T) {
	c := newCertifiedCluster(t)
	trusted := c.trust()
	c.must(os.Rename(filepath.Join(c.dir, "authority"), filepath.Join(t.TempDir(), "authority")))
	output, err := c.certs()
	if why := trusted(c.leaf(filepath.Join(c.dir, "host-1"))); why != nil {
		t.Fatalf("the command ended with error %v, having printed %d lines. The other machines now refuse host 1: %v", err, strings.Count(output, "\n"), why)
	}
}

// The cluster file names the right folder, and --dir has a slip of the finger.
func TestAMistypedFolderDoesNotSilentlyMakeAnotherAuthority(t *testing.T) {
	c := newCertifiedCluster(t)
	trusted, mistyped := c.trust(), c.dir+"s"
	output, err := c.certs("--dir", mistyped, "--host", "11", "--address", "10.0.0.11")
	if err != nil || strings.Contains(strings.ReplaceAll(output, mistyped, ""), "authority") {
		return
	}
	if why := trusted(c.leaf(filepath.Join(mistyped, "host-11"))); why != nil {
		t.Fatalf("the command succeeded without a word, and no host accepts what it made: %v", why)
	}
}

// Someone has made another authority, and it is found where the first one was.
func TestAnotherAuthorityDoesNotOverwriteWorkingCertificates(t *testing.T) {
	c, other := newCertifiedCluster(t), newCertifiedCluster(t)
	trusted := c.trust()
	c.must(os.RemoveAll(filepath.Join(c.dir, "authority")))
	c.must(os.Rename(filepath.Join(other.dir, "authority"), filepath.Join(c.dir, "authority")))
	_, err := c.certs()
	if why := trusted(c.leaf(filepath.Join(c.dir, "host-1"))); why != nil || err == nil {
		t.Fatalf("the command ended with error %v. What the other machines say of host 1: %v", err, why)
	}
}

// The cluster file need not list a host that joined later.
func TestRenewalReachesAHostThatWasAddedLater(t *testing.T) {
	c := newCertifiedCluster(t, "--valid-for", "1h")
	_, err := c.certs("--host", "11", "--address", "10.0.0.11", "--valid-for", "1h")
	c.must(err)
	_, err = c.certs()
	c.must(err)
	leaf := c.leaf(filepath.Join(c.dir, "host-11"))
	if left := time.Until(leaf.NotAfter); left < 2*time.Hour {
		t.Fatalf("after a renewal, host 11's certificate still ends in %v", left.Round(time.Minute))
	}
	if err := leaf.VerifyHostname("10.0.0.11"); err != nil {
		t.Fatalf("the renewal has dropped the address by which stock clients know host 11: %v", err)
	}
}

// To many programs 0 means no limit. Here it would replace working certificates with ones that have ended.
func TestARenewalForNoTimeAtAllIsRefused(t *testing.T) {
	c := newCertifiedCluster(t)
	for _, life := range []string{"0", "-1h"} {
		_, err := c.certs("--valid-for", life)
		if why := c.trust()(c.leaf(filepath.Join(c.dir, "host-1"))); err == nil || why != nil {
			t.Errorf("--valid-for %s ends with %v, and the others say of host 1: %v", life, err, why)
		}
	}
}
