package fleet

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func doNothing(context.Context, *driver) error { return nil }

func TestAutomaticRepairsSinceACommandBeganDoNotGetItRefused(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string]bool{"after a command": false, "after a pause": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 6, 2, 3).healing().up("v1")
				if f.must(f.drive(f.ctx, "an earlier command", Goal{}, nil, doNothing)); paused {
					f.must(f.PauseRollout(f.ctx))
				}
				outset := f.outset(f.ctx, nil)
				f.stop(5)
				f.awaitHolding(5, false)
				f.must(f.newClient(ClientOptions{}).driveSince(f.ctx, outset, "a command", Goal{}, nil, doNothing))
			})
		})
	}
}

func TestAHealerAtWorkHidesNoPauseFromACommand(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var outset *Claim
		f, release := stuckHealer(t, func(f *testFleet) {
			f.must(f.drive(f.ctx, "an earlier command", Goal{}, nil, doNothing))
			outset = f.outset(f.ctx, nil)
			f.must(f.PauseRollout(f.ctx))
			f.must(f.drive(f.ctx, "a command that clears the mark", Goal{}, nil, doNothing))
		})
		defer release()
		f.mustFail(f.newClient(ClientOptions{}).driveSince(f.ctx, outset, "a command", Goal{}, nil, doNothing), ErrRefused, "may have been a pause")
	})
}

func TestAHealerTakesOnlyTheClaimThatItWillPutBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		seen := f.outset(f.ctx, nil)
		f.mustFail(f.drive(f.ctx, actionForward, Goal{}, nil, func(context.Context, *driver) error { return errors.New("halted") }), nil)
		f.mustFail(f.agent(1).client.driveSince(f.ctx, seen, actionHeal, Goal{}, nil, doNothing), ErrClaimed)
	})
}

func TestAPauseKeepsARolloutThatHasHaltedFromGoingBackByItself(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithFlawedV2(t, 3, withFlaw(wrongAmount))
		c := f.clientBehind(30*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			lettingGo := r.URL.Path == "/v1/directory" && r.Method == http.MethodPost && bodyHas(r, `"halted":"replicas differ`)
			resp, err := next.RoundTrip(r)
			if lettingGo {
				err = errors.Join(err, f.PauseRollout(f.ctx))
			}
			return resp, err
		})
		f.mustFail(c.Forward(f.ctx, Rollout{AutoBack: true}), ErrPaused, "replicas differ")
		if verify(); f.restartCount() != 1 {
			t.Errorf("there were %d restarts", f.restartCount())
		}
	})
}

func TestAPauseThatAFailedHealerHasSeenIsNotHiddenByTheNext(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3).healing().up("v1")
		f.must(f.drive(f.ctx, "an earlier command", Goal{}, nil, doNothing))
		outset := f.outset(f.ctx, nil)
		time.Sleep(testRepairAfter) // The healer sees that claim.
		f.mustFail(f.drive(f.ctx, actionHeal, Goal{}, nil, func(ctx context.Context, d *driver) error {
			_, err := d.submit(ctx, command{Op: opPause})
			return errors.Join(err, errors.New("failed"))
		}), nil, "failed")
		f.awaitStatus("the next healer has let go", func(st Status) bool {
			claim := st.Rollout
			return claim != nil && claim.Epoch > outset.Epoch+1 && !claim.Held
		})
		f.mustFail(f.newClient(ClientOptions{}).driveSince(f.ctx, outset, "a command", Goal{}, nil, doNothing), ErrRefused, "may have been a pause")
	})
}
