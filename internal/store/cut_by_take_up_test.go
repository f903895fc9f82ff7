package store

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Flat was the authority a moment ago, and has synced every one of these entries itself. Pebble cannot be read, so there is no other copy on this host.
func TestAStaleTakeUpDoesNotDestroyEntriesThatOnlyTheMirrorCanStillRead(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.open()
	u := r.create(1, 50, 64)
	r.write(u)
	r.migrate("pebble")
	r.reboot()
	r.loseWitness()
	for path := range files(t, r.disk, r.current().Authority.Dir("/data")) {
		if strings.Contains(path, "/MANIFEST-") {
			r.must(r.disk.FlipBit(path, 20))
			r.must(r.disk.FlipBit(path, 21)) // since a start repairs a single bit
		}
	}
	if _, err := Open(r.options); err == nil || !strings.Contains(err.Error(), "--allow-stale") {
		t.Fatalf("the start does not advise a stale take-up: %v", err)
	}
	r.must(Rollback(r.toolWithClock(), "flat"))
	r.openAs(r.oldRelease())
	if got := r.Replicas()[0]; got.Last < 50 {
		for path, content := range files(t, r.disk, "/data") { // a copy that is set aside would do
			if !strings.Contains(path, "/flat-") && !strings.Contains(path, "/pebble-") && strings.Contains(content, string(u.Entries[49].Data)) {
				return
			}
		}
		t.Fatalf("the flat files had all 50 acknowledged entries, sound and synced. The take-up has left %d", got.Last)
	}
}

// onlyInTheMirror returns a store that has lost its power just after a switch, and then its witness and its authority. It returns the last entry too.
func onlyInTheMirror(t *testing.T, entryBytes int) (*rig, backend.Entry) {
	r := newRig(t, 1)
	r.open()
	u := r.create(1, 50, entryBytes)
	r.write(u)
	r.migrate("twin")
	r.reboot()
	r.loseWitness()
	r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
	return r, u.Entries[49]
}

// hasSetAside reports whether a finished file in set-aside has these bytes in it.
func (r *rig) hasSetAside(data []byte) bool {
	for path, content := range files(r.t, r.disk, "/data") {
		if strings.HasSuffix(path, remainsSuffix) && strings.Contains(content, string(data)) {
			return true
		}
	}
	return false
}

func TestWhatAStaleTakeUpCutsIsSetAsideWhereverItCrashes(t *testing.T) {
	r, last := onlyInTheMirror(t, 64)
	w := wreckAt(r, 1, 0)
	r.must(Rollback(r.oldRelease(), "flat"))
	for _, w := range append(w.stop(), wreck{disk: r.disk, runtime: r.runtime}) {
		again := r.on(w)
		if again.must(Rollback(again.oldRelease(), "flat")); !again.hasSetAside(last.Data) {
			t.Fatalf("after a crash before %s, the entries are gone", w.step)
		}
	}
}

func TestAFullDiskDoesNotMakeAStaleTakeUpDestroyTheLastCopy(t *testing.T) {
	for name, tool := range map[string]func(*rig) Options{"old": (*rig).oldRelease, "new": (*rig).tool} {
		t.Run(name+" release, and the entries fit in the reserve", func(t *testing.T) {
			r, last := onlyInTheMirror(t, 64)
			r.fill()
			if r.must(Rollback(tool(r), "flat")); !r.hasSetAside(last.Data) {
				t.Fatal("the entries are gone")
			}
		})
		t.Run(name+" release, and they do not", func(t *testing.T) {
			r, last := onlyInTheMirror(t, 4<<10)
			r.fill()
			r.wantErr(Rollback(tool(r), "flat"), ErrNoSpace)
			r.makeRoom()
			if r.must(Rollback(tool(r), "flat")); !r.hasSetAside(last.Data) {
				t.Fatal("the entries are gone")
			}
		})
	}
}

func TestAStaleTakeUpSetsItsCutsAsideWithNoFreeInode(t *testing.T) {
	r := newRig(t, 1)
	r.options.ReserveBytes = defaultReserveBytes
	r.open()
	u := r.create(1, 50, 64)
	r.write(u)
	r.migrate("twin")
	r.reboot()
	r.loseWitness()
	r.takeInodes()
	if r.must(Rollback(r.oldRelease(), "flat")); !r.hasSetAside(u.Entries[49].Data) {
		t.Fatal("the entries are gone")
	}
}
