package fleet

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// loseClaim has the claim change hands a few times unseen by host 3, and then loses the directory's other two hosts.
func (f *testFleet) loseClaim(takes int) (lost Claim, plan Recovery) {
	f.t.Helper()
	f.awaitHealth()
	err := retry(f.ctx, forever, func() error { _, err := f.agent(3).ownHead(f.ctx); return err })
	f.must(err)
	f.stop(3)
	hasty := f.newClient(ClientOptions{Lease: 100 * time.Millisecond})
	for range takes {
		lost, err = hasty.takeClaim(f.ctx, Claim{Driver: "lost", Held: true, Action: actionForward})
		f.must(err)
	}
	f.stop(1, 2)
	f.must(f.start(3, "v1"))
	plan, err = f.PlanRecovery(f.ctx, DirectoryGroup)
	f.must(err)
	return lost, plan
}

// recoverUnder recovers the directory. After each command of that, a driver tries to act under a claim that is over.
func (f *testFleet) recoverUnder(over Claim, plan Recovery) {
	f.t.Helper()
	c, ctx := f.newClient(ClientOptions{}), asDriver(f.ctx, over.Driver)
	var tries atomic.Int32
	attachCord(c).after = func(r *http.Request) {
		if r.Method != http.MethodPost || r.URL.Path != "/v1/directory" {
			return
		}
		tries.Add(1)
		if err := f.order(ctx, 3, "undrain", order{Epoch: over.Epoch}); !errors.Is(err, ErrSuperseded) {
			f.t.Errorf("a host answers the %s driver with %v", over.Driver, err)
		}
		if _, err := f.submit(ctx, command{Op: opBeat, Epoch: over.Epoch, Claim: over}); !errors.Is(err, ErrSuperseded) {
			f.t.Errorf("the directory answers the %s driver with %v", over.Driver, err)
		}
	}
	if f.must(c.Recover(f.ctx, plan)); tries.Load() == 0 {
		f.t.Error("the driver never tried")
	}
}

func TestADriverWhoseClaimARecoveryLostCannotActUnderItsEpoch(t *testing.T) {
	f := startFleet(t, 3, 0, 3, "v1")
	lost, plan := f.loseClaim(2)
	f.recoverUnder(lost, plan)
	if h, err := f.head(f.ctx); err != nil || h.Claim.Epoch != lost.Epoch {
		t.Fatalf("epoch %d was not given out again, so nothing was shown: %+v, %v", lost.Epoch, h.Claim, err)
	}
}

func TestARecoveryEndsTheClaimThatItBringsBack(t *testing.T) {
	f := startFleet(t, 3, 0, 3, "v1")
	superseded, err := f.takeClaim(f.ctx, Claim{Driver: "superseded", Held: true, Action: actionBack})
	f.must(err)
	_, plan := f.loseClaim(1)
	f.recoverUnder(superseded, plan)
}
