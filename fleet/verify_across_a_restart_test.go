//go:build known_failures

package fleet

import (
	"net/http"
	"testing"
)

// The host restarts just after it was told to verify, and forgets that. The command must not take the idle mirror for the outcome.
func TestAVerificationThatARestartCutOffIsNotReportedAsPassed(t *testing.T) {
	f := startFleet(t, 3, 1, 3, "v2")
	f.write()()
	f.must(f.Migrate(f.ctx, 3, "pebble", "", nil))
	f.must(f.Migrate(f.ctx, 3, "flat", "", nil))
	f.must(f.VerifyStorage(f.ctx, 3, nil))
	f.stop(1, 2) // so that nothing more is written
	f.reboot(3, "v2")
	f.must(f.VerifyStorage(f.ctx, 3, nil))

	c, restarted := f.newClient(ClientOptions{}), false
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		resp, err := send()
		if r.URL.Path == "/v1/storage/verify" && !restarted {
			restarted = true
			f.stop(3)
			f.rotten.Store(true) // the pass had not come to the damage
			f.must(f.start(3, "v2"))
		}
		return resp, err
	}}
	if err := c.VerifyStorage(f.ctx, 3, nil); err == nil {
		t.Fatalf("the verification has passed, though the same one now gives: %v", f.VerifyStorage(f.ctx, 3, nil))
	}
}
