//go:build known_failures

package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// The volume of STORE goes back to before the second was first named. Nothing that a start can find differs from an honest disk's files.
func TestANewerBackendThatSTOREDoesNotNameMakesTheReplicasStale(t *testing.T) {
	r := onTwoVolumes(t)
	old := r.copyOf()
	moveToSecond(r)
	writeMany(r)
	r.reboot()
	r.putVolumeBack(old, "/data")
	r.open()
	r.wantStanding(backend.Stale)
}
