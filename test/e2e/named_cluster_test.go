package e2e

import (
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Host 3 is started for a rehearsal, on an empty folder, where it reaches the live hosts.
func TestAnEmptyHostThatIsGivenAClusterIDJoinsNoOther(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New})
	r.check(r.Stop(r.ctx, 3))
	r.check(r.StopDoor(r.ctx, 3))
	args := []any{"--cluster", r.File(), "--id", 3, "--data", t.TempDir(), "--runtime-dir", afloattest.RuntimeDir(t), "--cluster-id"}
	host := r.spawn(append(args, "00000000000000a1")...)
	r.awaitLine([]string{host.log}, "belongs to another cluster of the same name", "ours is 00000000000000a1")
	host.kill()
	r.refuses("it is of the cluster with id 00000000000000a1", newProgram, append(append([]any{"host"}, args...), "00000000000000a2")...)
}
