package e2e

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// The sector has the command that founded the fleet's directory, and nothing of the key's group. The salvage keeps that group whole.
func TestASoleCopyWhoseDirectoryHasLostItsFoundingServesItsOtherGroups(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 3, Release: local.Old})
	client := r.dial()
	r.check(client.Set(r.ctx, "key", []byte("value")))
	r.check(r.Kill(r.ctx, 1))
	r.loseSectorOfLog(1, `"op":"found"`)
	r.check(r.Start(r.ctx, 1, ""))
	r.operate("host accept", "--host", 1)
	for _, group := range []int{1000000, 1, 2, 3} {
		r.operate("group recover", "--group", group, "--yes")
	}
	if got, _, err := client.Get(r.ctx, "key"); err != nil || string(got) != "value" {
		t.Errorf("the key is %q (%v)", got, err)
	}
}

func TestTheDryRunOfARecoveryThatIsBlockedFails(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1, Release: local.Old})
	r.check(r.Kill(r.ctx, 1))
	r.loseSectorOfLog(1, `"op":"found"`)
	r.check(r.Start(r.ctx, 1, ""))
	r.refuses("afloat host accept", newProgram, "group", "recover", "--cluster", r.File(), "--group", 1000000, "--dry-run")
}
