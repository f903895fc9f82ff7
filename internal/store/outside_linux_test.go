package store

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// onASecondDisk returns a store on real files that has switched to a backend in another folder.
func onASecondDisk(t *testing.T, name string) (r *rig, second string) {
	r, second = newRig(t, 1, "flat", name), filepath.Join(t.TempDir(), "second")
	r.options.Dir, r.options.FS = t.TempDir(), nil
	t.Cleanup(func() { _ = r.Close() })
	r.open()
	r.write(r.create(1, 10, 100))
	r.must(r.Migrate(name, second))
	r.reach(Following)
	return r, second
}

// copyFolder returns the options for a copy of the store's own folder, with another runtime folder.
func (r *rig) copyFolder() Options {
	o := r.options
	o.Dir, o.RuntimeFS = r.t.TempDir(), disk.NewSim(1)
	r.must(os.CopyFS(o.Dir, os.DirFS(r.options.Dir)))
	return o
}

func TestNoCommandOnACopyOfAStoreChangesTheOriginalsBackendInAnotherFolder(t *testing.T) {
	for _, name := range []string{"twin", "pebble"} {
		t.Run(name, func(t *testing.T) {
			r, second := onASecondDisk(t, name)
			r.must(r.Pause())
			r.drain()
			r.write(r.extend(1, 1, 100))
			rehearsal, another := r.copyFolder(), r.copyFolder()
			rehearsal.Drivers = drivers("flat")
			r.must(Rollback(rehearsal, "flat"))
			r.wantErr(DiscardKept(rehearsal), ErrLocked)
			_, err := Open(another)
			r.wantErr(err, ErrLocked)

			r.stopCleanly()
			before := files(t, disk.OS(), second)
			r.wantErr(DiscardKept(rehearsal), ErrWrongStore)
			r.wantErr(Rollback(another, "flat"), ErrWrongStore)
			if !maps.Equal(before, files(t, disk.OS(), second)) {
				t.Fatal("the original's files have changed")
			}
			r.open()
			r.check()
		})
	}
}

func TestAHostOnACopyDeletesAMirrorInAnotherFolderOnlyOnceTheOriginalIsGone(t *testing.T) {
	r, second := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.must(r.Pause())
	r.stopCleanly()
	moved := r.copyFolder()
	r.open() // It does not open a mirror that is paused.
	original := r.Store
	defer original.Close()
	r.openAs(moved)
	before := files(t, disk.OS(), second)
	r.must(r.DropMirror())
	r.drain()
	r.must(original.Close())
	r.pass(lastRetry)
	if r.drain(); !maps.Equal(before, files(t, disk.OS(), second)) {
		t.Fatal("the original's mirror has changed")
	}
	r.must(os.RemoveAll(r.options.Dir))
	r.pass(lastRetry)
	r.reach(Idle)
	if left := files(t, disk.OS(), second); len(left) > 0 {
		t.Fatalf("%d files are left", len(left))
	}
}

func TestAStoreThatWasMovedOwnsItsBackendInAnotherFolderOnceItsHostHasStarted(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.must(r.DropMirror())
	r.stopCleanly()
	moved := r.copyFolder()
	r.openAs(moved)
	r.stopCleanly()
	r.wantErr(Rollback(r.options, "flat"), ErrWrongStore)
	r.must(Rollback(moved, "flat"))
}

func TestAStoreWritesNothingIntoAVolumeThatTakesThePlaceOfItsSecondDisk(t *testing.T) {
	r, second := onASecondDisk(t, "twin")
	r.must(os.Rename(second, second+".hidden"))
	r.must(os.CopyFS(second, os.DirFS(second+".hidden")))
	dir := r.current().Authority.Dir(r.options.Dir)
	before := files(t, disk.OS(), dir)
	for range 4 { // These need new segments, and the store has had no time to look.
		_ = r.try(Write{Updates: []backend.Update{r.extend(1, 10, 1000)}})
	}
	r.Work()
	r.wantErr(r.Err(), ErrFolderReplaced)
	if _ = r.Close(); !maps.Equal(before, files(t, disk.OS(), dir)) {
		t.Fatal("the volume's files have changed")
	}
}

func TestACopyOfAWholeVolumeIsNotTheOwnerThoughItsFolderHasTheSameIdentity(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.must(r.DropMirror())
	r.stopCleanly()
	copied, err := begin(r.copyFolder(), false, func(*Store) error { return nil })
	r.must(err)
	r.must(copied.release())
	owner := record.Seal(field.AppendBytes(field.AppendUint([]byte(ownerMagic), copied.Folder()), r.options.Dir))
	r.must(os.WriteFile(r.current().Authority.OwnerPath(), owner, 0o600))
	o := r.options
	o.Dir = copied.options.Dir
	r.wantErr(Rollback(o, "flat"), ErrWrongStore)
}

func TestAMovedStoreStartsThoughAnotherHostRunsAtItsFormerPath(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.stopCleanly()
	moved, other := r.copyFolder(), r.options
	r.must(os.RemoveAll(other.Dir))
	other.Host = 2
	neighbour, err := Open(other)
	r.must(err)
	defer neighbour.Close()
	r.openAs(moved)
	r.stopCleanly()
}

func TestAVolumeThatIsMountedOverAMirrorKeepsItsBackend(t *testing.T) {
	r, second := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.idle()
	r.must(os.Rename(second, second+".hidden"))
	r.must(os.CopyFS(second, os.DirFS(second+".hidden")))
	before := files(t, disk.OS(), second)
	for range 4 { // A write fails before the store has looked for its files.
		r.write(r.extend(1, 10, 1000))
	}
	for range 3 {
		r.drain()
		r.pass(lastRetry)
	}
	if !maps.Equal(before, files(t, disk.OS(), second)) {
		t.Fatal("the volume's files have changed")
	}
}

// withoutItsNewerVolume returns a store that was put back to when its other volume had only the mirror. That volume is
// missing, under the suffix ".late", and the store has outrun its sync number.
func withoutItsNewerVolume(t *testing.T, earlierBuild bool, lacking ...string) (r *rig, second string, old Options) {
	r, second = onASecondDisk(t, "twin")
	r.migrate("flat")
	r.stopCleanly()
	old = r.copyFolder()
	for _, name := range lacking {
		r.must(os.Remove(filepath.Join(old.Dir, name)))
	}
	r.open()
	r.migrate("twin")
	r.write(r.create(2, 1, 10))
	r.write(r.extend(2, 1, 10))
	r.stopCleanly()
	if earlierBuild {
		r.must(os.Remove(r.current().Authority.ServedPath()))
	}
	r.must(os.RemoveAll(r.options.Dir))
	r.must(os.Rename(second, second+".late"))
	r.openAs(old)
	for range 20 {
		r.write(r.extend(1, 1, 10))
	}
	r.drain()
	return r, second, old
}

func TestABackendThatHasServedALaterRunIsKeptWheneverItsVolumeComes(t *testing.T) {
	for name, command := range map[string]func(*Store) error{
		"abort": (*Store).Abort, "drop": (*Store).DropMirror, "verify": (*Store).Verify, "earlier build": (*Store).Abort,
		"another id": func(s *Store) error { return cmp.Or(s.Renew(), s.Abort()) },
	} {
		t.Run(name, func(t *testing.T) {
			r, second, old := withoutItsNewerVolume(t, name == "earlier build")
			r.must(os.Rename(second+".late", second))
			before := files(t, disk.OS(), second)
			r.must(command(r.Store))
			r.drain()
			r.wantErr(r.Err(), errNewerMirror)
			_ = r.Close()
			r.openAs(old)
			r.drain()
			r.wantStanding(backend.Stale)
			if r.stopCleanly(); !maps.Equal(before, files(t, disk.OS(), second)) {
				t.Fatal("the volume's files have changed")
			}
			r.must(os.Remove(r.current().Kept[0].OwnerPath())) // as the command asks of a copy
			if r.must(DiscardKept(old)); len(files(t, disk.OS(), second)) > 0 {
				t.Fatal("the operator cannot discard it")
			}
		})
	}
}

func TestNoBackendIsPutIntoAnothersFolderOrDeletedWithIt(t *testing.T) {
	r, second := onASecondDisk(t, "twin")
	flat, link := r.current().Mirror.Dir(r.options.Dir), second+".link"
	r.must(os.Symlink(filepath.Join(r.current().Authority.Dir(r.options.Dir), "blobs"), link))
	for _, dir := range []string{flat, flat + "/a/b", link + "/new"} {
		if r.Migrate("flat", dir) == nil {
			t.Fatalf("a mirror is admitted in %s", dir)
		}
	}
	r.stopCleanly()
	r.must(os.Rename(second, flat+"/second"))
	r.must(os.Symlink(flat+"/second", second))
	r.open()
	r.must(r.DropMirror())
	r.drain()
	r.stopCleanly()
	r.open()
	r.check()
}

func TestAStoreThatHasLostRUNSDoesNotTakeItsFormerAuthorityForANewerOne(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.stopCleanly()
	r.must(os.Remove(filepath.Join(r.options.Dir, freshness.RunsName)))
	for range 2 {
		r.open()
		r.drain()
		r.must(r.Err())
		r.wantStanding(backend.Proven)
		r.stopCleanly()
	}
}

func TestAnOldSTOREWithoutRUNSDoesNotOutrunItsNewerBackend(t *testing.T) {
	r, second, old := withoutItsNewerVolume(t, false, freshness.RunsName)
	for range 10 {
		r.must(cmp.Or(r.Pause(), r.Resume()))
	}
	r.stopCleanly()
	r.openAs(old)
	r.must(os.Rename(second+".late", second))
	r.must(r.Abort())
	r.drain()
	r.wantErr(r.Err(), errNewerMirror)
}

// The second start finds its mark, and an earlier build leaves no SERVED.
func TestABackendThatHasServedAnEarlierBuildIsKeptThoughTheOldStoreHasRestarted(t *testing.T) {
	r, second, old := withoutItsNewerVolume(t, true)
	r.stopCleanly()
	r.openAs(old)
	r.must(os.Rename(second+".late", second))
	r.must(r.Abort())
	if r.drain(); len(files(t, disk.OS(), second)) == 0 {
		t.Fatal("the newer backend is deleted")
	}
}

func TestAStoreThatHasLostRUNSKeepsItsStandingThoughItsMirrorWasPaused(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.must(r.Pause())
	r.stopCleanly()
	r.must(os.Remove(r.options.Dir + "/" + freshness.RunsName))
	r.open()
	r.stopCleanly()
	r.open()
	r.must(r.Resume())
	r.drain()
	r.must(r.Err())
}

// The mirror then goes on beyond the number that the first start has noted. An earlier build would leave the note where it is.
func TestASoundMirrorWhoseVolumeCameLateDoesNotPassForANewerOne(t *testing.T) {
	for _, earlierBuild := range []bool{false, true} {
		r, second := onASecondDisk(t, "twin")
		r.migrate("flat")
		r.stopCleanly()
		r.rebootCleanly()
		r.must(os.Rename(second, second+".late"))
		r.open()
		r.stopCleanly()
		note, err := os.ReadFile(r.unseenPath())
		r.must(cmp.Or(err, os.Rename(second+".late", second)))
		for range 3 {
			r.open()
			r.workUntil("an attached mirror", func() bool { return r.Status().MirrorAttached })
			for range 5 {
				r.write(r.extend(1, 1, 10))
			}
			if r.stopCleanly(); earlierBuild {
				r.must(os.WriteFile(r.unseenPath(), note, 0o600))
			}
		}
	}
}

func TestABackendThatIsPutIntoItsOwnStoreMovesWithIt(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.migrate("flat")
	link := filepath.Join(t.TempDir(), "link")
	r.must(os.Symlink(r.options.Dir, link))
	if err := r.Migrate("twin", filepath.Join(link, "below")); err == nil {
		t.Fatal("a folder below the store was admitted")
	}
	r.must(r.Migrate("twin", link))
	r.workUntil("the switch", func() bool { return r.Status().Authority == "twin" })
	r.must(r.Migrate("twin", r.options.Dir))
	r.stopCleanly()
	moved := r.copyFolder()
	r.openAs(moved)
	r.write(r.extend(1, 1, 10))
	r.stopCleanly()
	r.must(os.RemoveAll(r.options.Dir))
	r.openAs(moved)
	_, err := r.Entries(1, r.replica(1).Last, r.replica(1).Last, 1)
	r.must(err)
}

// An earlier build has named the authority by the path of the store's own folder.
func TestACopyDoesNotStartOnABackendInsideItsOriginal(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.must(r.amend(func(next *record.Record) error { next.Authority.Parent = r.options.Dir; return nil }))
	r.stopCleanly()
	r.open()
	r.stopCleanly()
	moved := r.copyFolder()
	_, err := Open(moved)
	r.wantErr(err, ErrWrongStore)
	r.must(os.Remove(filepath.Join(r.options.Dir, record.Name))) // as the error advises
	r.openAs(moved)
	r.write(r.extend(1, 1, 10))
}

// The rollback raises the mirror's sync number, and no offline tool changes the boot. That of an earlier build leaves the note where it is.
func TestARollbackAndItsUndoDoNotMakeALateMirrorPassForANewerOne(t *testing.T) {
	for _, tc := range []struct{ stale, earlierBuild bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		r, second := onASecondDisk(t, "twin")
		r.migrate("flat")
		r.stopCleanly()
		r.rebootCleanly()
		r.must(os.Rename(second, second+".late"))
		r.open()
		for range 20 {
			r.write(r.extend(1, 1, 10))
		}
		r.stopCleanly()
		note, err := os.ReadFile(r.unseenPath())
		r.must(cmp.Or(err, os.Rename(second+".late", second)))
		first := r.options
		if tc.stale {
			first.Drivers, first.AllowStale = drivers("twin"), true
		}
		r.must(Rollback(first, "twin"))
		if r.must(Rollback(r.options, "flat")); tc.earlierBuild {
			r.must(os.WriteFile(r.unseenPath(), note, 0o600))
		}
		r.open()
		r.drain()
		r.must(r.Err())
		r.wantStanding(backend.Unproven)
	}
}

func TestACopyDoesNotSwitchToAMirrorInsideItsOriginal(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.must(r.DropMirror())
	r.must(r.Migrate("flat", ""))
	r.must(r.amend(func(next *record.Record) error { next.Mirror.Parent = r.options.Dir; return nil })) // as an earlier build has left it
	r.stopCleanly()
	r.openAs(r.copyFolder())
	r.workUntil("a failure", func() bool { return r.Status().Err != nil })
	r.wantErr(r.Status().Err, ErrWrongStore)
	r.wantErr(r.Migrate("flat", ""), ErrWrongStore)
	if r.Status().Authority != "twin" {
		t.Fatalf("%+v", r.Status())
	}
}

// An earlier build notes nothing of a mirror that it could not see.
func TestABackendThatHasServedAnEarlierBuildIsKeptThoughSuchABuildHasStartedTheOldStore(t *testing.T) {
	r, second, old := withoutItsNewerVolume(t, true)
	r.stopCleanly()
	r.must(os.Remove(r.unseenPath()))
	r.openAs(old)
	r.must(os.Rename(second+".late", second))
	r.must(r.Abort())
	if r.drain(); len(files(t, disk.OS(), second)) == 0 {
		t.Fatal("the newer backend is deleted")
	}
}
