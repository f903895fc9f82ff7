package fleet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A result that is encoded from a Go map of two keys has the rarer order in one replica of eight. Here that is the last replica of the old build.
func TestAResultThatDiffersByChanceStopsNoGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		var strikes atomic.Bool
		withOrder := func(rarer func() bool) func(*afloat.Kind) {
			return func(k *afloat.Kind) {
				k.SnapshotsVary, k.EqualSnapshots = true, false
				withFlaw(func(_ *counter, cmd *afloat.Command) {
					if rarer() {
						cmd.Result = append(cmd.Result, 1)
					}
				})(k)
			}
		}
		f.amendRelease = map[string]func(*afloat.Kind){"v1": withOrder(strikes.Load), "v2": withOrder(func() bool { return false })}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1, 2}}))
		must(f.add(1, afloat.RequestID{}))
		strikes.Store(true)
		must(f.add(1, afloat.RequestID{}))
		must(f.agent(1).compareOwn(f.ctx, 1, onPatrol))
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		f.must(retry(ctx, forever, func() error {
			_, err := f.agent(3).Host().Group(1).Propose(ctx, []byte("+"))
			return err
		}))
		f.mustFail(must(f.PlanForward(f.ctx, Rollout{})).Blocked(), nil, "host 3 cannot be spared")
		f.must(f.Back(f.ctx, Rollout{}))
		f.awaitTrusted()
	})
}
