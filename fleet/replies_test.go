package fleet

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// keepWrongReply has host 1 pass on a build whose replies are wrong, and keep one of them in a snapshot. The host then
// restarts, and so forgets which results it has given. It returns a function that checks a retry on that host.
func keepWrongReply(t *testing.T) (f *testFleet, retryOnHost1 func()) {
	t.Helper()
	f = newFleet(t, 3, 1, 3)
	f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongResult)}
	f.up("v1").must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}})) // It passes, since no command has run.
	f.must(f.Transfer(f.ctx, 1, 2))
	request := afloat.Request{Command: []byte("+"), ID: afloat.RequestID{Client: 7, Seq: 1}}
	first := must(f.agent(2).Host().Group(1).Do(f.ctx, request))
	must(f.agent(1).Host().Group(1).Read(f.ctx, nil))
	f.must(f.agent(1).Host().Group(1).Snapshot(f.ctx))
	f.reboot(1, "v2")
	return f, func() {
		t.Helper()
		f.awaitTrusted()
		f.must(f.Transfer(f.ctx, 1, 1))
		if again := must(f.agent(1).Host().Group(1).Do(f.ctx, request)); !slices.Equal(again.Data, first.Data) {
			t.Fatalf("the retry is answered %v, and was %v", again.Data, first.Data)
		}
	}
}

func TestNoRetryGetsAReplyOfABuildThatItsHostHasLeftAfterItPassed(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*testFleet){
		"a fallback": func(f *testFleet) { f.reboot(1, "v1") },
		"a rollback": func(f *testFleet) { f.must(f.Back(f.ctx, Rollout{})) },
		"a fix":      func(f *testFleet) { f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f, retryOnHost1 := keepWrongReply(t)
				leave(f)
				retryOnHost1()
			})
		})
	}
}

func TestARollbackRebuildsNoReplicaWhoseRepliesAreRight(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}}))
		must(f.add(1, afloat.RequestID{Client: 7, Seq: 1}))
		f.must(f.Back(f.ctx, Rollout{}))
		f.awaitTrusted()
		if from := must(f.agent(1).Host().Group(1).Status(f.ctx)).Received.From; from != 0 {
			t.Fatalf("the replica has taken the state of host %d", from)
		}
	})
}
