package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// expectSilence demands that no host answers a read of group 1.
func (f *testFleet) expectSilence(hosts ...afloat.HostID) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	fanOut(len(hosts), func(i int) {
		if got, err := f.agent(hosts[i]).Host().Group(1).Read(ctx, nil); err == nil {
			f.t.Errorf("in a dispute, host %d answers %d", hosts[i], binary.BigEndian.Uint64(got))
		}
	})
}

func TestAGroupInDisputeAnswersNothingUntilItsOperatorHasSaidWhoIsRight(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startTaught(t)
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrDiffers, "answers nothing", "--from 3")
		f.expectSilence(1, 2, 3)
		f.stop(2)
		f.must(f.start(2, "v1"))
		f.expectSilence(1, 2, 3)
		f.must(f.Refill(f.ctx, 1, 1, 3))
		for _, id := range []afloat.HostID{1, 2, 3} {
			if got, err := f.agent(id).Host().Group(1).Read(f.ctx, nil); err == nil && binary.BigEndian.Uint64(got) != 1 || err != nil && id == 3 {
				t.Fatalf("host %d answers %v, %v", id, got, err)
			}
		}
		f.must(errors.Join(f.Refill(f.ctx, 1, 2, 3), f.Back(f.ctx, Rollout{})))
		f.expectCountOfOne()
	})
}

func TestEveryMemberRecordsADifferenceThatOneOfThemHasFound(t *testing.T) {
	t.Parallel()
	for name, find := range map[string]func(*testFleet){
		"a driver": func(f *testFleet) { f.mustFail(f.Back(f.ctx, Rollout{}), ErrDiffers) },
		"a host":   func(f *testFleet) { must(f.agent(1).compareOwn(f.ctx, 1, onPatrol)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startTaught(t)
				find(f)
				f.stop(1)
				if s := must(f.surveyAll(f.ctx)); len(s.diverged()[1]) != 2 {
					t.Fatalf("without host 1, the difference is known to hosts %v", s.diverged()[1])
				}
				f.expectSilence(2, 3)
			})
		})
	}
}

func TestAMemberThatReturnsDecidesADispute(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1}}))
		f.stop(2)
		must(f.add(1, afloat.RequestID{}))
		must(f.agent(1).compareOwn(f.ctx, 1, onPatrol))
		f.expectSilence(1, 3)
		f.must(f.start(2, "v1"))
		f.awaitStatus("host 1 is set aside, and host 3 is trusted", func(st Status) bool {
			return st.Hosts[0].Replicas.Diverged == 1 && st.Hosts[2].Up && st.Hosts[2].Replicas.OnProbation == 0
		})
		if got := must(f.agent(3).Host().Group(1).Read(f.ctx, nil)); binary.BigEndian.Uint64(got) != 1 {
			t.Fatalf("host 3 answers %v", got)
		}
	})
}
