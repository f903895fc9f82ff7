//go:build known_failures

package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// STORE has one copy. A second would mend this: see journal/impossible-damage-while-down.md.
func TestOneBitThatTurnsInSTOREWhileAHostIsDownDoesNotCostItsReplicas(t *testing.T) {
	r := started(t)
	r.stopCleanly()
	r.must(r.disk.FlipBit("/data/STORE", 12))
	r.open()
	r.check()
}

// startAfterRot turns a bit of one recent entry while the host is down. In an older entry, that costs only the entry.
func startAfterRot(t *testing.T, stop func(*rig)) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, name)
			r.open()
			u := r.create(1, 3, 64)
			r.write(u)
			r.churnOthers()
			authority := r.current().authority
			stop(r)
			r.rot(authority, u.Entries[1].Data)
			r.open()
		})
	}
}

func TestOneBitThatTurnsInTheLogAfterAKillDoesNotCostEveryReplica(t *testing.T) {
	startAfterRot(t, func(r *rig) { r.crash(false) })
}

// A checkpoint or a flush at the stop would mend this one.
func TestOneBitThatTurnsInTheLogAfterACleanStopDoesNotCostEveryReplica(t *testing.T) {
	startAfterRot(t, (*rig).stopCleanly)
}

// The write is only in Pebble. That matters if the new program, which could bring the mirror up to date, does not run.
func TestTheOldProgramGoesBackWithAWriteThatADetachedMirrorLacks(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale = false
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.detach()
	r.write(r.extend(1, 1, 10))
	r.crash(false)
	if err := Rollback(r.oldRelease(), "flat"); err != nil {
		t.Fatalf("%.120s", err)
	}
	r.openAs(r.oldRelease())
	r.check()
}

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
