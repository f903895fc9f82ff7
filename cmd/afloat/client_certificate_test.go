package main

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/certs"
)

func TestADoorShowsNoClientCertificateOfAnEarlierAuthority(t *testing.T) {
	dir, hostDir := t.TempDir(), t.TempDir()
	earlier, earlierErr := certs.OpenAuthority(t.TempDir(), "test")
	present, presentErr := certs.OpenAuthority(t.TempDir(), "test")
	if err := errors.Join(earlierErr, presentErr); err != nil {
		t.Fatal(err)
	}
	issueErr := present.Issue(hostDir, certs.Request{Role: certs.Host, Host: 1})
	host, err := certs.Load(hostDir)
	for _, authority := range []*certs.Authority{earlier, present} {
		dir += "/next"
		if err := errors.Join(issueErr, err, authority.Issue(clientCerts(dir), certs.Request{Role: certs.Client})); err != nil {
			t.Fatal(err)
		}
		if shown := validClientCertificate(host.ServerConfig(certs.Client), dir) != nil; shown != (authority == present) {
			t.Errorf("shown is %v, though being of the present authority is %v", shown, !shown)
		}
	}
}
