package e2e

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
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
	r.expectFleet("v2", "bolt", "", 3)
	load.verify()
}

// Host 3 began where the rollout was going, so the plan has no move for it.
func TestGoingBackDoesNotSayThatEveryHostIsWhereOnlyMostAre(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New})
	r.operate("storage migrate", "--host", 3, "--to", "bolt")
	r.eventually("host 3 serves from bolt", func() bool { return r.status().Hosts[2].Authority == "bolt" })
	r.operate("rollout forward", "--to-backend=bolt")
	said := r.operate("rollout back")
	if on := r.status().Hosts[2].Authority; on != "pebble" && strings.Contains(said, "Every host is back on v2 on pebble") {
		t.Fatalf("it says that every host is back on pebble, and host 3 is on %s", on)
	}
}
