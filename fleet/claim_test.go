package fleet

import (
	"net/http"
	"testing"
	"time"
)

// afterFirst calls a function once the first request through it has been answered.
type afterFirst struct {
	http.RoundTripper
	then func()
}

func (a *afterFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := a.RoundTripper.RoundTrip(r)
	if then := a.then; then != nil {
		a.then = nil
		then()
	}
	return resp, err
}

func TestTheLateBeatOfAKilledDriverDoesNotKeepItsClaim(t *testing.T) {
	f := startFleet(t, 3, 1, 3, "v1")
	claim, err := f.takeClaim(f.ctx, Claim{Driver: "killed", Held: true, Action: actionForward})
	f.must(err)
	successor := f.newClient(ClientOptions{Lease: 300 * time.Millisecond})
	_, err = successor.Directory(f.ctx)
	f.must(err)
	successor.http.Transport = &afterFirst{successor.http.Transport, func() {
		claim.Beat++
		_, err := f.submit(f.ctx, command{Op: opBeat, holder: claim.holder(), Claim: claim})
		f.must(err)
	}}
	_, err = successor.takeClaim(f.ctx, Claim{Driver: "successor", Held: true, Action: actionForward})
	f.must(err)
}
