package fleet

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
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
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		claim, err := f.takeClaim(f.ctx, nil, Claim{Driver: "killed", Held: true, Action: actionForward})
		f.must(err)
		successor := f.newClient(ClientOptions{Lease: 300 * time.Millisecond})
		_, err = successor.Directory(f.ctx)
		f.must(err)
		successor.http.Transport = &afterFirst{successor.http.Transport, func() {
			claim.Beat++
			_, err := f.submit(f.ctx, command{Op: opBeat, holder: claim.holder(), Claim: claim})
			f.must(err)
		}}
		_, err = successor.takeClaim(f.ctx, nil, Claim{Driver: "successor", Held: true, Action: actionForward})
		f.must(err)
	})
}

// While the directory does not answer, it records no beats either. That says nothing of the driver.
func TestALiveDriverIsNotTakenForDeadByAClientWhoseOwnRequestStalled(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 1, 1, 1, "v1")
		c, looks := f.newClient(ClientOptions{}), 0
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if r.URL.Path == "/v1/directory/head" {
				if looks++; looks == 2 {
					time.Sleep(c.lease)
				}
			}
			return resp, err
		}}
		f.must(f.drive(f.ctx, "alive", Goal{}, nil, func(context.Context, *driver) error {
			_, held, err := c.watchClaim(f.ctx)
			if err == nil && !held {
				err = errors.New("a driver that beats is taken for dead")
			}
			return err
		}))
	})
}
