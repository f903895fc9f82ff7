package store

import (
	"bytes"
	"io/fs"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// unmounted returns a rig whose store, of cluster 7 and accepted, ran groups 1 to 3 on the
// volume, and has now started on the empty disk beneath it.
func unmounted(t *testing.T) (r *rig, volume *disk.Sim) {
	r = newRig(t, 1)
	r.open()
	r.must(r.SetClusterID(7, true))
	r.write(r.create(1, 1, 10), r.create(2, 1, 10), r.create(3, 1, 10))
	volume = r.disk
	r.restartOn(disk.NewSim(2))
	return r, volume
}

func (r *rig) restartOn(d *disk.Sim) {
	r.crash(false)
	r.use(d)
	r.open()
}

func (r *rig) wantAccepted(want bool) {
	r.t.Helper()
	if r.Accepted() != want {
		r.t.Fatalf("the store is accepted: %v", !want)
	}
}

func (r *rig) wantStandings(want ...backend.Standing) {
	r.t.Helper()
	var got []backend.Standing
	for _, replica := range r.Replicas() {
		got = append(got, replica.Standing)
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the replicas are %v, want %v", got, want)
	}
}

func TestAMarkIsForgottenOnlyWhileTheHostIsStopped(t *testing.T) {
	r := started(t)
	r.must(r.Accept())
	r.wantErr(ForgetMark(r.options), ErrLocked)
	r.stopCleanly()
	r.must(ForgetMark(r.tool()))
	if left, _ := r.runtime.List("/run"); len(left) != 0 {
		t.Errorf("the runtime folder still has %v", left)
	}
	r.open()
	r.wantStanding(backend.Unproven)
	r.wantAccepted(true)
}

func TestTheClusterIDIsSetOnceAndTravelsWithABackup(t *testing.T) {
	r := started(t)
	r.must(r.SetClusterID(7, false))
	r.crash(true)
	r.open()
	r.wantStanding(backend.Proven)
	r.must(r.SetClusterID(7, false))
	r.wantErr(r.SetClusterID(8, false), ErrWrongStore)

	imported := newRig(t, 2)
	imported.must(Import(imported.options, "", bytes.NewReader(r.backup())))
	if imported.open(); imported.ClusterID() != 7 || r.ClusterID() != 7 {
		t.Errorf("the cluster id is %d, and %d after an import", r.ClusterID(), imported.ClusterID())
	}
}

// Whether a group went on without the volume is for that group's log to say: see package raft.
func TestTheStoreBeneathAVolumeIsNotAcceptedAndLeavesTheVolumeAsItWas(t *testing.T) {
	r, volume := unmounted(t)
	beneath := r.disk
	r.must(r.SetClusterID(7, false))
	r.write(r.create(1, 2, 10))
	for range 2 {
		r.wantAccepted(false)
		r.restartOn(volume)
		r.wantStandings(backend.Proven, backend.Proven, backend.Proven)
		r.wantAccepted(true)
		r.restartOn(beneath)
	}
}

func TestOnlyTheWriteThatSetsTheClusterIDCanAcceptAStoreWithIt(t *testing.T) {
	for _, first := range []bool{false, true} {
		r := started(t)
		r.wantAccepted(false)
		r.must(r.SetClusterID(7, first))
		r.must(r.SetClusterID(7, !first))
		r.wantErr(r.SetClusterID(8, !first), ErrWrongStore)
		r.crash(true)
		r.open()
		r.wantAccepted(first)
	}
}

func TestAcceptanceOutlastsJoiningPowerLossRebootsAndMigration(t *testing.T) {
	r := started(t)
	r.must(r.Accept())
	r.crash(true)
	r.open()
	r.wantAccepted(true)
	r.must(r.SetClusterID(7, false))
	r.migrate("twin")
	r.reboot()
	r.open()
	r.wantStanding(backend.Unproven)
	r.wantAccepted(true)
}

func TestAnImportedStoreIsNotAccepted(t *testing.T) {
	r, imported := started(t), newRig(t, 2)
	r.must(r.SetClusterID(7, true))
	r.must(Import(imported.options, "", bytes.NewReader(r.backup())))
	imported.open()
	imported.wantStanding(backend.Stale)
	imported.wantAccepted(false)
}

func TestStartingOnAnOldCopyByMistakeCostsTheRightDiskNothing(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.must(r.SetClusterID(7, true))
	empty := r.copyOf()
	r.write(r.create(1, 1, 10))
	old := r.copyOf()
	r.write(r.extend(1, 1, 10))
	right := r.disk

	r.restartOn(empty)
	r.wantAccepted(false)
	for range 2 { // the second time, it has a mark of its own
		r.restartOn(old)
		r.wantStanding(backend.Stale)
		r.wantAccepted(false)
	}
	r.restartOn(right)
	r.wantStanding(backend.Proven)
	r.wantAccepted(true)
}

func TestANoteIsBelievedOnlyByTheStoreAndClusterThatSavedIt(t *testing.T) {
	r := started(t)
	none := func(r *rig, name string) {
		t.Helper()
		_, err := r.Note(name)
		r.wantErr(err, fs.ErrNotExist)
	}
	none(r, "a")
	r.must(r.SaveNote("a", []byte("early")))
	r.must(r.SetClusterID(7, false))
	none(r, "a")
	r.must(r.SaveNote("a", []byte("hello")))
	r.crash(true)
	r.open()
	if got, err := r.Note("a"); err != nil || string(got) != "hello" {
		t.Fatalf("got %q, %v", got, err)
	}
	if r.SaveNote("../STORE", nil) == nil {
		t.Error("a note was saved outside its folder")
	}

	saved := []byte(files(t, r.disk, "/data")["/data/notes/a"])
	r.must(disk.ReplaceFile(r.disk, "/data/notes/b", saved))
	none(r, "b")
	r.must(r.disk.FlipBit("/data/notes/a", int64(len(saved)-6)))
	none(r, "a")
	other := newRig(t, 2)
	other.open()
	other.must(other.SetClusterID(7, false))
	other.must(other.disk.MkdirAll("/data/notes"))
	other.must(disk.ReplaceFile(other.disk, "/data/notes/a", saved))
	none(other, "a")
}

func TestAReplicaThatIsSetAsideCanBeImportedAndIsNeverOverwritten(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 10), r.create(2, 1, 10))
	_, err := r.SetAside(3)
	r.wantErr(err, backend.ErrNotFound)
	var paths []string
	for range 2 {
		r.write(r.extend(1, 1, 10))
		r.snapshot(1, 100)
		path, err := r.SetAside(1)
		r.must(err)
		paths = append(paths, path)
	}
	r.crash(true)
	if report, err := Inspect(r.tool()); err != nil || !slices.Equal(report.SetAside, paths) {
		t.Fatalf("inspect lists %v, not %v: %v", report.SetAside, paths, err)
	}
	for i, path := range paths {
		b, err := disk.ReadFile(r.disk, path)
		r.must(err)
		imported := newRig(t, 2)
		r.must(Import(imported.options, "", bytes.NewReader(b)))
		imported.open()
		if got := imported.Replicas(); len(got) != 1 || got[0].Last != uint64(i+2) || got[0].Snapshot.Size != 100 {
			t.Errorf("%s holds %+v", path, got)
		}
	}
}

func TestAnAcceptanceOutlastsARestartOnlyAgainstAStoreThatMayHaveComeFirst(t *testing.T) {
	anotherStore := func(r *rig) {
		r.crash(false)
		o := r.options
		o.Dir += "-other"
		other, err := Open(o)
		r.must(err)
		r.must(other.Close())
	}
	restart := func(r *rig) { r.crash(false) }
	for name, test := range map[string]struct {
		stop               func(*rig)
		predecessor, keeps bool
	}{
		"a restart":                    {restart, true, true},
		"the other store is the later": {restart, false, false},
		"a reboot":                     {(*rig).reboot, true, false},
		"a start on another store":     {anotherStore, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := started(t, "flat")
			r.must(r.Accept())
			test.stop(r)
			r.open()
			r.must(r.save(r.authority, []Write{{Supplanted: true, MayBePredecessor: test.predecessor}}))
			if r.Accepted() != test.keeps {
				t.Fatalf("the store is accepted: %v", r.Accepted())
			}
		})
	}
}

func TestAnOperatorHasTheLastWordOnlyWhileTheSameStoreIsBeingFilled(t *testing.T) {
	kill := func(r *rig) { r.crash(false) }
	for name, c := range map[string]struct {
		standing backend.Standing
		restart  func(*rig)
		accepted bool
	}{
		"a kill while it is filled":   {backend.Stale, kill, true},
		"a reboot while it is filled": {backend.Stale, (*rig).reboot, false},
		"a kill once it is filled":    {backend.Proven, kill, false},
		"a kill in a later refill": {backend.Proven, func(r *rig) {
			kill(r)
			r.open()
			refill := r.create(2, 1, 64)
			refill.State.Standing = backend.Stale
			r.write(refill)
			kill(r)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.open()
			r.must(r.Accept())
			replica := r.create(1, 1, 64)
			replica.State.Standing = c.standing
			r.write(replica)
			c.restart(r)
			r.open()
			for _, replica := range r.Replicas() { // Each meets another store's seat. One that is being filled has no ticket.
				r.must(r.save(r.authority, []Write{{Supplanted: true, MayBePredecessor: replica.Standing == backend.Stale}}))
			}
			r.wantAccepted(c.accepted)
		})
	}
}
