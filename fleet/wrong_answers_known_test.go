//go:build known_failures

package fleet

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// wrongOnRare is a flaw that only the command "rare" meets.
func wrongOnRare(c *counter, cmd *afloat.Command) {
	if string(cmd.Data) == "rare" {
		wrongAmount(c, cmd)
	}
}

func (f *testFleet) expectCountOn(host afloat.HostID, group afloat.GroupID, want uint64) {
	f.t.Helper()
	if got := binary.BigEndian.Uint64(must(f.agent(host).Host().Group(group).Read(f.ctx, nil))); got != want {
		f.t.Fatalf("host %d counts %d, want %d", host, got, want)
	}
}

// It fails with: host 1 counts 2, want 1
func TestACommandThatFirstRunsAfterTheCanaryHasPassedIsAnsweredRightly(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongOnRare)}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}}))
		must(f.agent(2).Host().Group(1).Propose(f.ctx, []byte("rare")))
		f.expectCountOn(1, 1, 1)
	})
}

// miscounting answers every query wrongly, from the right state.
type miscounting struct{ counter }

func (m *miscounting) Query(context.Context, []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, m.n+1), nil
}

// It fails with: host 1 counts 2, want 1
func TestABuildWhoseQueriesAreWrongAnswersNobody(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2.1": func(k *afloat.Kind) {
			k.New = func(afloat.GroupID) afloat.StateMachine { return new(miscounting) }
		}}
		f.file.FirstRollout = nil
		f.up("v2").must(f.Commit(f.ctx, Rollout{To: toV2}))
		must(f.add(1, afloat.RequestID{}))
		for id := afloat.HostID(1); id <= 3; id++ {
			f.expectCountOn(id, 1, 1)
		}
		_ = f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}}) // It may halt.
		f.expectCountOn(1, 1, 1)
	})
}

// It fails with: host 1 counts 2, want 1
func TestARollbackOfEveryHostUndoesWhatTheNewBuildHasComputed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongOnRare)}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: toV2}))
		must(f.agent(2).Host().Group(1).Propose(f.ctx, []byte("rare")))
		for id := afloat.HostID(1); id <= 3; id++ {
			f.must(f.agent(id).Host().Group(1).Snapshot(f.ctx))
		}
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectCountOn(1, 1, 1)
	})
}

// It fails with: host 1 counts 2, want 1
func TestASoleVoterAnswersNothingFromAStateThatAnUncheckedBuildHasComputed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 1, 1, 1)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		f.up("v1").reboot(1, "v2")
		must(f.add(1, afloat.RequestID{}))
		f.expectCountOn(1, 1, 1)
	})
}

// verbose adds a field to its answers, as a sound release may.
type verbose struct{ counter }

func (m *verbose) Query(ctx context.Context, q []byte) ([]byte, error) {
	answer, err := m.counter.Query(ctx, q)
	return append(answer, 1), err
}

func TestABuildThatAddsAFieldToItsAnswersRolls(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": func(k *afloat.Kind) {
			k.New = func(afloat.GroupID) afloat.StateMachine { return new(verbose) }
		}}
		f.up("v1")
		for id := afloat.HostID(1); id <= 3; id++ {
			f.expectCountOn(id, 1, 0)
		}
		f.must(f.Forward(f.ctx, Rollout{To: toV2}))
	})
}
