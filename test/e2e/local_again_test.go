package e2e

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestALocalClusterOfOneHostComesUpAgainOrSaysWhatItNeeds(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1})
	r.expectWrite(1)
	r.succeeds(newProgram, "local", "down", "--dir", r.Dir)
	r.succeeds(newProgram, "local", "up", "--dir", r.Dir)
	r.expectWrite(2)

	r.check(r.Down(r.ctx)) // That is like a reboot.
	r.refuses("afloat status", newProgram, "local", "up", "--dir", r.Dir)
	r.awaitStatusText("`afloat host vouch --host 1`")
	r.operate("host vouch", "--host", 1)
	r.expectWrite(3)
}
