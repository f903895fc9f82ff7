package e2e

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/local"
)

// The second rollout here changes only the backend. Package fleet tests those that bring a third release.
func TestThePlainCommitDoesNotUndoASecondRollout(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2})
	load := r.startTraffic()
	r.operate("rollout forward")
	r.operate("rollout commit", "--yes")
	r.says("`afloat rollout commit` makes it final", "rollout forward", "--to-backend=bolt")
	r.refuses("not confirmed", newProgram, r.operatorArgs("rollout commit")...) // no --yes, and nobody to ask
	r.statusSays("3 of 3 hosts run v2 on bolt")

	r.says("Every host is back on v2 on pebble", "rollout back")
	r.says("Every host runs v2 on bolt", "rollout forward", "--from-release=v2", "--from-backend=pebble")
	r.says("committed to v2 on bolt", "rollout commit", "--yes")
	r.operate("rollout forward")
	r.expectFleet("v2", "bolt", "", 2)
	load.verify()
}
