package fleet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// differByChance leaves host 3 as the last replica of the old build, with a result that differs from the new build's.
// A result that is encoded from a Go map of two keys has the rarer order in one replica of eight.
func differByChance(t *testing.T, from, to string) *testFleet {
	t.Helper()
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
	f.amendRelease = map[string]func(*afloat.Kind){from: withOrder(strikes.Load), to: withOrder(func() bool { return false })}
	if from == "v1" {
		f.up(from)
	} else {
		f.file.FirstRollout = nil
		f.up(from).must(f.Commit(f.ctx, Rollout{To: Goal{from, "flat"}}))
	}
	f.must(f.Forward(f.ctx, Rollout{To: Goal{to, "flat"}, Hosts: []afloat.HostID{1, 2}}))
	must(f.add(1, afloat.RequestID{}))
	strikes.Store(true)
	must(f.add(1, afloat.RequestID{}))
	must(f.agent(1).compareOwn(f.ctx, 1, onPatrol))
	return f
}

func TestAResultThatDiffersByChanceStopsNoGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := differByChance(t, "v1", "v2")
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

// From protocol level 3 on, the old replica runs the reads of the new ones.
func TestAResultThatDiffersByChanceFailsNoReadOnAnyHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := differByChance(t, "v2", "v2.1")
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		for id := afloat.HostID(1); id <= 3; id++ {
			if n, err := f.agent(id).Host().Group(1).Read(ctx, nil); err != nil || n[7] != 2 {
				t.Fatalf("host %d reads %v, %v", id, n, err)
			}
		}
		if !must(f.agent(1).Host().Group(1).Status(f.ctx)).OnProbation {
			t.Fatal("the results have not differed")
		}
	})
}
