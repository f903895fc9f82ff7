package fleet

import (
	"context"
	"net/http"
	"testing"
	"time"
)

// loseClaim lets a driver take the claim unseen by host 3, and then loses the directory's other two hosts.
func (f *testFleet) loseClaim() (lost Claim, plan Recovery) {
	f.t.Helper()
	f.awaitHealth()
	_, err := f.agent(3).Host().Group(DirectoryGroup).Read(f.ctx, nil)
	f.must(err)
	f.stop(3)
	lost, err = f.takeClaim(f.ctx, Claim{Driver: "lost", Held: true, Action: actionForward})
	f.must(err)
	f.stop(1, 2)
	f.must(f.start(3, "v1"))
	plan, err = f.PlanRecovery(f.ctx, DirectoryGroup)
	f.must(err)
	return lost, plan
}

func TestAClaimThatARecoveryLostIsNeverGivenOutAgain(t *testing.T) {
	f := startFleet(t, 3, 0, 3, "v1")
	lost, plan := f.loseClaim()
	c := f.newClient(ClientOptions{})
	attachCord(c).after = func(r *http.Request) {
		if r.Method != http.MethodPost || r.URL.Path != "/v1/directory" {
			return
		}
		if f.order(f.ctx, 3, "undrain", order{Epoch: lost.Epoch}) == nil {
			t.Error("a host obeys the driver whose claim was lost")
		}
		if _, err := f.submit(f.ctx, command{Op: opBeat, Epoch: lost.Epoch, Claim: lost}); err == nil {
			t.Error("the directory obeys the driver whose claim was lost")
		}
	}
	f.must(c.Recover(f.ctx, plan))
}

func TestARecoveryEndsTheClaimThatItBringsBack(t *testing.T) {
	f := startFleet(t, 3, 0, 3, "v1")
	f.Client = f.newClient(ClientOptions{Lease: 100 * time.Millisecond})
	superseded, err := f.takeClaim(f.ctx, Claim{Driver: "superseded", Held: true, Action: actionBack})
	f.must(err)
	_, plan := f.loseClaim()

	c := f.newClient(ClientOptions{})
	ctx, kill := context.WithCancel(f.ctx)
	defer kill()
	attachCord(c).after = func(r *http.Request) {
		if r.URL.Path == "/v1/directory/head" { // the directory is back, and its claim is about to be taken
			kill()
		}
	}
	f.mustFail(c.Recover(ctx, plan), context.Canceled)
	f.mustFail(f.order(f.ctx, 3, "drain", order{Epoch: superseded.Epoch}), ErrSuperseded)
}
