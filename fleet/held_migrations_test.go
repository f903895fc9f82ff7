package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOnlyAHostThatHasLeftTheCommittedBuildAwaitsTheCommit(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.FirstRollout = nil
		f.up("v2")
		f.must(f.Commit(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		fix := Rollout{To: Goal{"v2.1", "flat"}, Hosts: []afloat.HostID{1}}
		if f.must(f.Forward(f.ctx, fix)); !f.agent(1).AwaitsCommit() || f.agent(2).AwaitsCommit() {
			t.Fatalf("the canary says %v, and an old host %v", f.agent(1).AwaitsCommit(), f.agent(2).AwaitsCommit())
		}
		f.must(f.Forward(f.ctx, Rollout{}))
		if f.must(f.Forward(f.ctx, Rollout{To: Goal{"v3", "flat"}, Hosts: fix.Hosts})); !f.agent(2).AwaitsCommit() {
			t.Fatal("a build counts as committed because the next rollout has started from it")
		}
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.awaitStatus("the canary has heard of the commit", func(Status) bool { return !f.agent(1).AwaitsCommit() })
	})
}

func TestACommitThatWouldBeginAnUnrehearsedMigrationNeedsAFlag(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.options[1] = Options{Cluster: f.file, Service: func() *ServiceReport {
			return &ServiceReport{Migrations: []Migration{{Name: "times-100", Level: 2, Held: true}}}
		}}
		f.up("v2").must(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}}))
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, `"times-100"`, "--no-rehearsal")
		f.must(f.Commit(f.ctx, Rollout{NoRehearsal: true}))
	})
}
