package fleet

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAnAdminConnectionEndsWithTheCertificateOfEitherEnd(t *testing.T) {
	testenv.NeedsRealClock(t) // its server has a real socket
	for name, brief := range map[string]certs.Role{"the caller's": certs.Operator, "the host's": certs.Host} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 1, 1)
			authority, expiry := f.secure(), time.Now().Add(3*time.Second).Truncate(time.Second)
			credential := func(role certs.Role) *certs.Credential {
				dir, req := t.TempDir(), certs.Request{Role: role}
				if role == certs.Host {
					req.Host = 1
				}
				if role == brief {
					req.Expires = expiry
				}
				f.must(authority.Issue(dir, req))
				c, err := certs.Load(dir)
				f.must(err)
				return c
			}
			endless := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}))
			defer endless.Close()
			var err error
			endless.Listener, err = (&Agent{options: Options{Listener: endless.Listener}}).listen(credential(certs.Host))
			f.must(err)
			endless.Start()

			resp, err := newClient(f.file, credential(certs.Operator), ClientOptions{}).open(f.ctx, Host{Admin: endless.Listener.Addr().String()}, "/", nil)
			if err != nil && time.Now().After(expiry) {
				t.Skip("this machine took until the expiry to connect")
			}
			f.must(err)
			defer resp.Body.Close()
			if _, _ = io.Copy(io.Discard, resp.Body); f.ctx.Err() != nil {
				t.Fatal("the connection stayed open")
			}
		})
	}
}
