package store

import (
	"bytes"
	"io/fs"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// unmounted returns a rig whose store, of cluster 7, ran groups 1 to 3 on the
// volume, and has now started on the empty disk beneath it.
func unmounted(t *testing.T) (r *rig, volume *disk.Sim) {
	r = newRig(t, 1)
	r.open()
	r.must(r.SetClusterID(7))
	r.write(r.create(1, 1, 10), r.create(2, 1, 10), r.create(3, 1, 10))
	r.must(r.Missing())
	volume = r.disk
	r.restartOn(disk.NewSim(2))
	return r, volume
}

func (r *rig) restartOn(d *disk.Sim) {
	r.crash(false)
	r.use(d)
	r.open()
}

// refill saves a replica with some standing, as a leader's catching it up does.
func (r *rig) refill(g backend.GroupID, standing backend.Standing) backend.Update {
	u := r.create(g, 2, 10)
	u.State.Standing = standing
	return u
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

func TestAnEmptyFolderWhereReplicasRanIsMissingUntilThatIsForgotten(t *testing.T) {
	r, _ := unmounted(t)
	for range 2 {
		r.wantErr(r.Missing(), ErrDiskMissing)
		r.wantErr(r.SetClusterID(8), ErrDiskMissing)
		if !r.HeldOnAnotherDisk(1) || r.HeldOnAnotherDisk(4) {
			t.Fatal("the store does not know which groups the volume has")
		}
		r.restartOn(r.disk)
	}
	r.wantErr(ForgetMark(r.options), ErrLocked)
	r.stopCleanly()
	r.must(ForgetMark(r.tool()))
	if left, _ := r.runtime.List("/run"); len(left) != 0 {
		t.Errorf("the runtime folder still has %v", left)
	}
	r.open()
	r.must(r.Missing())
	r.must(r.SetClusterID(8))
}

func TestTheClusterIDIsSetOnceAndTravelsWithABackup(t *testing.T) {
	r := started(t)
	r.must(r.SetClusterID(7))
	r.crash(true)
	r.open()
	r.wantStanding(backend.Proven)
	r.must(r.SetClusterID(7))
	r.wantErr(r.SetClusterID(8), ErrWrongStore)

	imported := newRig(t, 2)
	imported.must(Import(imported.options, "", bytes.NewReader(r.backup())))
	if imported.open(); imported.ClusterID() != 7 || r.ClusterID() != 7 {
		t.Errorf("the cluster id is %d, and %d after an import", r.ClusterID(), imported.ClusterID())
	}
}

func TestAVolumeThatReturnsIsStaleOnlyInTheGroupsThatWentOnWithoutIt(t *testing.T) {
	r, volume := unmounted(t)
	beneath := r.disk
	r.must(r.SetClusterID(7))
	r.write(r.refill(1, backend.Stale), r.refill(2, backend.Stale))
	r.must(r.Missing())
	r.write(r.refill(1, backend.Proven), r.refill(4, backend.Proven)) // the refill of group 2 never finishes

	r.restartOn(volume)
	r.wantStandings(backend.Stale, backend.Proven, backend.Proven)
	if r.must(r.Missing()); !r.HeldOnAnotherDisk(4) || r.HeldOnAnotherDisk(2) {
		t.Error("the volume does not know which groups the other disk has")
	}
	r.write(r.refill(1, backend.Proven))

	// The volume goes missing again, and what was left beneath it makes nothing of it stale.
	r.restartOn(beneath)
	r.wantStandings(backend.Stale, backend.Stale, backend.Proven)
	r.restartOn(volume)
	r.wantStandings(backend.Proven, backend.Proven, backend.Proven)
}

func TestTwoDisksNeverBothVouchForAGroupWhereverTheRefillCrashes(t *testing.T) {
	r, volume := unmounted(t)
	r.must(r.SetClusterID(7))
	w := wreckAt(r, 1, 0)
	r.write(r.refill(1, backend.Proven))
	for _, w := range append(w.stop(), wreck{disk: r.disk, runtime: r.runtime}) {
		r.options.RuntimeFS = w.runtime
		r.use(w.disk.Clone())
		r.open()
		refilled := len(r.Replicas()) > 0
		r.use(volume.Clone())
		if r.open(); refilled && r.Replicas()[0].Standing != backend.Stale {
			t.Fatal("the refill was saved, and yet the volume's replica counts")
		}
	}
}

func TestStartingOnAnOldCopyByMistakeCostsTheRightDiskNothing(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.must(r.SetClusterID(7))
	empty := r.copyOf()
	r.write(r.create(1, 1, 10))
	old := r.copyOf()
	r.write(r.extend(1, 1, 10))
	right := r.disk

	r.restartOn(empty)
	r.wantErr(r.Missing(), ErrDiskMissing)
	r.restartOn(old)
	r.wantStanding(backend.Stale)
	r.restartOn(right)
	r.wantStanding(backend.Proven)
}

func TestAMarkWithoutItsClaimsVouchesForNothing(t *testing.T) {
	r := started(t)
	r.stopCleanly()
	r.must(r.runtime.Remove("/run/" + r.claims.name))
	r.open()
	r.wantStanding(backend.Unproven)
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
	r.must(r.SetClusterID(7))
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
	other.must(other.SetClusterID(7))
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
