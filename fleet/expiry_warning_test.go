package fleet

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// `afloat certs` gives every party the same last day, and at that moment every connection is closed and the whole fleet
// stops. An hour before, status should say so.
func TestStatusWarnsOfCertificatesThatAreAboutToExpire(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
			text, err := json.Marshal(status.Notices)
			if f.must(err); mention.Match(text) {
				return
			}
		}
		t.Fatalf("every host's certificate ends within the hour. Status does not mention it; healthy is %t, and its advice is %q", status.Healthy, status.Next)
	})
}

func TestStatusSaysWhoseRenewalCannotBeLoadedAndWhenTheOperatorsCertificateEnds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		authority := f.secure()
		f.up("v1")
		f.awaitHealth()
		f.awaitStatus("with a year to go, there is no notice", func(st Status) bool { return len(st.Notices) == 0 })
		f.must(os.WriteFile(filepath.Join(HostCerts(f.file.Certs, 2), "tls.key"), []byte("half a key"), 0o600))
		f.must(authority.Issue(OperatorCerts(f.file.Certs), certs.Request{Role: certs.Operator, Expires: time.Now().Add(20 * 24 * time.Hour)}))
		f.awaitStatus("status names both", func(st Status) bool {
			got := strings.Join(st.Notices, "\n")
			return strings.Contains(got, "cannot be used on host 2") && strings.Contains(got, "the operator's certificate ends")
		})
	})
}
