//go:build known_failures

package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// "Running this again renews them", but only those that the cluster file lists, and it need not list a host that joined later.
func TestRenewalReachesAHostThatWasAddedLater(t *testing.T) {
	c := newCertifiedCluster(t, "--valid-for", "1h")
	_, err := c.certs("--host", "11", "--address", "10.0.0.11", "--valid-for", "1h")
	c.must(err)
	output, err := c.certs()
	if err != nil || strings.Contains(output, "host-11") && time.Until(c.leaf(filepath.Join(c.dir, "host-11")).NotAfter) < 2*time.Hour {
		return // it has said that it leaves that one out
	}
	leaf := c.leaf(filepath.Join(c.dir, "host-11"))
	if left := time.Until(leaf.NotAfter); left < 2*time.Hour {
		t.Fatalf("after a renewal, host 11's certificate still ends in %v", left.Round(time.Minute))
	}
	if err := leaf.VerifyHostname("10.0.0.11"); err != nil {
		t.Fatalf("the renewal has dropped the address by which stock clients know host 11: %v", err)
	}
}
