package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// memoryDir returns a private folder on tmpfs.
func memoryDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "afloat-test-")
	if err != nil {
		t.Skip("this system has no /dev/shm:", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// realRig returns a rig with a real store's folder, and a real runtime folder that is fit for its mark.
func realRig(t *testing.T) *rig {
	t.Helper()
	dir, runtime := t.TempDir(), memoryDir(t)
	private, err := folder.OpenPrivate(runtime, dir, false)
	if errors.Is(err, folder.ErrTogether) {
		t.Skip("TMPDIR is on the same file system as /dev/shm")
	}
	r := newRig(t, 1)
	r.must(err)
	r.must(private.Close())
	r.options.FS, r.options.RuntimeFS = nil, nil
	r.options.Dir, r.options.RuntimeDir = filepath.Join(dir, "store"), runtime
	return r
}

// restarted runs a store with one replica, and starts it again.
func (r *rig) restarted() {
	r.open()
	r.write(r.create(1, 1, 10))
	r.stopCleanly()
	r.open()
}

// The store and the runtime folder are side by side on one volume, be that a disk or tmpfs.
func TestAMarkOnTheStoresOwnDiskVouchesForNothing(t *testing.T) {
	for _, volume := range []string{t.TempDir(), memoryDir(t)} {
		backup := t.TempDir()
		r := newRig(t, 1)
		r.options.FS, r.options.RuntimeFS = nil, nil
		r.options.Dir, r.options.RuntimeDir = filepath.Join(volume, "host-1"), filepath.Join(volume, "run")
		r.open()
		r.write(r.create(1, 1, 10))
		r.must(os.CopyFS(backup, os.DirFS(volume)))
		r.write(r.extend(1, 1, 10))
		r.stopCleanly()
		r.must(os.RemoveAll(volume))
		r.must(os.CopyFS(volume, os.DirFS(backup)))
		r.open()
		r.wantStanding(backend.Unproven)
	}
}

// A volume moves to another machine and back, or a host is run without its --runtime-dir.
// Stale cannot be vouched for, so on a majority of hosts this would end their groups.
func TestADiskThatIsNewerThanItsMarkIsNotStale(t *testing.T) {
	for _, starts := range []int{1, 3 * record.MaxLeftMarks} {
		r := newRig(t, 1)
		r.open()
		r.write(r.create(1, 1, 10))
		r.stopCleanly()
		for n := range starts {
			elsewhere := r.options
			elsewhere.RuntimeDir, elsewhere.TrustDisk = fmt.Sprint("/elsewhere-", n), true
			r.openAs(elsewhere)
			r.write(r.extend(1, 1, 10))
			r.stopCleanly()
		}
		r.open()
		r.wantStanding(backend.Unproven)
	}
}

func TestAnOldCopyIsStillStaleAfterItHasRunWithoutItsMark(t *testing.T) {
	r := started(t)
	restoredAfter((*rig).writeSomething)(r)
	elsewhere := r.options
	elsewhere.RuntimeDir = "/elsewhere"
	r.openAs(elsewhere)
	r.write(r.create(77, 1, 10))
	r.write(r.extend(77, 1, 10))
	r.stopCleanly()
	r.open()
	r.wantStanding(backend.Stale)
}

func TestTheMarkIsNotWrittenThroughAnotherUsersLink(t *testing.T) {
	for _, mode := range []os.FileMode{0o700, 0o777, 0o777 | os.ModeSticky} {
		for _, link := range []func(string, string) error{os.Symlink, os.Link} {
			r := realRig(t)
			r.restarted()
			r.stopCleanly()
			victim := filepath.Join(memoryDir(t), "victim")
			r.must(os.WriteFile(victim, []byte("precious"), 0o600))
			paths, _ := filepath.Glob(r.options.RuntimeDir + "/*")
			if len(paths) != 1 {
				t.Fatalf("the runtime folder holds %v, not just a mark", paths)
			}
			for _, path := range paths {
				r.must(errors.Join(os.Remove(path), link(victim, path)))
			}
			r.must(os.Chmod(r.options.RuntimeDir, mode))
			r.open()
			r.wantStanding(backend.Unproven)
			if got, _ := os.ReadFile(victim); string(got) != "precious" {
				t.Fatalf("the file now holds %q", got)
			}
		}
	}
}

func TestOnlyAPrivateFolderInMemoryHoldsAMark(t *testing.T) {
	const stranger = 12345
	shared := func(r *rig) string {
		r.must(os.Chmod(r.options.RuntimeDir, 0o777|os.ModeSticky))
		return filepath.Join(r.options.RuntimeDir, fmt.Sprint("afloat-", os.Geteuid()))
	}
	for _, tc := range []struct {
		name     string
		needRoot bool
		unfit    error
		prepare  func(*rig)
	}{
		{name: "a private folder", prepare: func(*rig) {}},
		{name: "one that is yet to be made", prepare: func(r *rig) { r.options.RuntimeDir += "/a/b" }},
		{name: "a sticky one that all share", prepare: func(r *rig) { shared(r) }},
		{name: "where a link has taken our name", prepare: func(r *rig) { r.must(os.Symlink(r.t.TempDir(), shared(r))) }},
		{name: "where another user has taken our name", needRoot: true, prepare: func(r *rig) {
			r.must(errors.Join(os.Mkdir(shared(r), 0o700), os.Chown(shared(r), stranger, stranger)))
		}},
		{name: "another user's", needRoot: true, unfit: folder.ErrNotOurs, prepare: func(r *rig) { r.must(os.Chown(r.options.RuntimeDir, stranger, stranger)) }},
		{name: "one that all may change", unfit: folder.ErrExposed, prepare: func(r *rig) { r.must(os.Chmod(r.options.RuntimeDir, 0o777)) }},
		{name: "a link", unfit: folder.ErrLink, prepare: func(r *rig) {
			r.must(os.Symlink(r.options.RuntimeDir, r.options.RuntimeDir+"/link"))
			r.options.RuntimeDir += "/link/"
		}},
		{name: "a disk", unfit: folder.ErrOnDisk, prepare: func(r *rig) { r.options.RuntimeDir = "/" }},
	} {
		t.Run(tc.name, func(t *testing.T) {
			if tc.needRoot && os.Geteuid() != 0 {
				t.Skip("only root can make another user's folder")
			}
			r := realRig(t)
			var log bytes.Buffer
			r.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
			tc.prepare(r)
			r.restarted()
			if tc.unfit == nil {
				r.wantStanding(backend.Proven)
				return
			}
			r.wantStanding(backend.Unproven)
			if strings.Count(log.String(), tc.unfit.Error()) != 2 {
				t.Errorf("two starts should each have said %q once:\n%s", tc.unfit, &log)
			}
		})
	}
}

func TestAStoreWhoseFolderIsReplacedStopsAndLeavesTheNewOneAlone(t *testing.T) {
	for name, notice := range map[string]func(*rig){
		"idle":            func(r *rig) { r.Work() },
		"replacing STORE": func(r *rig) { _ = r.try(Write{Pins: []Pin{{"kv", backend.Level{Protocol: 2, App: 1}}}}) },
		"saving some more": func(r *rig) {
			_ = errors.Join(r.SaveNote("a", nil), r.try(Write{Updates: []backend.Update{r.create(2, 100, 1000)}}))
			r.Work()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := realRig(t)
			r.restarted()
			dir := r.options.Dir
			r.must(errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old"))))
			before := files(t, disk.OS(), dir)
			notice(r)
			r.wantErr(r.Err(), ErrFolderReplaced)
			_ = r.Close()
			if !maps.Equal(before, files(t, disk.OS(), dir)) {
				t.Error("the store wrote into the folder that took its place")
			}
		})
	}
}

func TestAMarkServesOneCopyOfAStoreAtATime(t *testing.T) {
	r := realRig(t)
	r.restarted()
	twin := r.options
	twin.Dir = filepath.Join(t.TempDir(), "twin")
	r.must(os.CopyFS(twin.Dir, os.DirFS(r.options.Dir)))
	before := files(t, disk.OS(), twin.Dir)
	_, err := Open(twin)
	r.wantErr(err, ErrLocked)
	r.wantErr(ForgetMark(twin), ErrLocked)
	if !maps.Equal(before, files(t, disk.OS(), twin.Dir)) {
		t.Error("the refusal has changed the copy")
	}
	r.stopCleanly()
	r.open()
	r.wantStanding(backend.Proven)
	r.stopCleanly()
	r.options = twin
	r.open()
	r.wantStanding(backend.Stale)
}

func TestARollbackFindsTheMarkWhereTheHostLastKeptIt(t *testing.T) {
	r := realRig(t)
	r.options.AllowStale = false
	r.restarted()
	r.stopCleanly()
	r.options.RuntimeDir, r.options.TrustDisk = memoryDir(t), true
	r.open()
	r.migrate("twin")
	r.write(r.extend(1, 5, 10))
	r.must(r.follower.Sync())
	r.must(r.release()) // as a kill would
	r.Store = nil

	tool := r.oldRelease()
	tool.RuntimeDir = memoryDir(t)
	if err := Rollback(tool, "flat"); !errors.Is(err, ErrStale) || !strings.Contains(err.Error(), tool.RuntimeDir) || !strings.Contains(err.Error(), "--runtime-dir") {
		t.Fatalf("the refusal does not say where it looked: %v", err)
	}
	tool.RecallRuntimeDir = true
	r.must(Rollback(tool, "flat"))
	r.options.TrustDisk = false
	r.openAs(r.oldRelease())
	r.wantStanding(backend.Proven)
	r.check()
}
