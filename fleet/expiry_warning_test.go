//go:build known_failures

package fleet

import (
	"encoding/json"
	"regexp"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
)

// `afloat certs` gives every party the same last day, and at that moment every connection is closed and the whole fleet
// stops. An hour before, status should say so.
func TestStatusWarnsOfCertificatesThatAreAboutToExpire(t *testing.T) {
	f := newFleet(t, 3, 1, 3)
	authority := f.secure()
	for _, h := range f.file.Hosts {
		f.must(authority.Issue(HostCerts(f.file.Certs, h.ID), certs.Request{Role: certs.Host, Host: h.ID, Expires: time.Now().Add(time.Hour)}))
	}
	f.up("v1")
	mention := regexp.MustCompile(`(?i)[^/a-z](certificate|expir)`) // but not in this test's folder
	var status Status
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(200 * time.Millisecond) {
		var err error
		status, err = f.Status(f.ctx)
		f.must(err)
		text, err := json.Marshal(status)
		if f.must(err); mention.Match(text) {
			return
		}
	}
	t.Fatalf("every host's certificate ends within the hour. Status does not mention it; healthy is %t, and its advice is %q", status.Healthy, status.Next)
}
