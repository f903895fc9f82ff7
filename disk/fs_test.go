package disk_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// onBoth holds the simulated disk to the behaviour of the real one.
func onBoth(t *testing.T, test func(t *testing.T, fsys disk.FS, dir string)) {
	for name, fsys := range map[string]disk.FS{"os": disk.OS(), "sim": disk.NewSim(1)} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "a", "b")
			succeed(t, fsys.MkdirAll(dir), fsys.MkdirAll(dir))
			test(t, fsys, dir)
		})
	}
}

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func errOf[T any](_ T, err error) error { return err }

func contentOf(t *testing.T, fsys disk.FS, path string) string {
	t.Helper()
	b, err := disk.ReadFile(fsys, path)
	succeed(t, err)
	return string(b)
}

func TestFilesHoldWhatWasWrittenWithZerosBetween(t *testing.T) {
	onBoth(t, func(t *testing.T, fsys disk.FS, dir string) {
		f, err := fsys.Create(dir + "/f")
		succeed(t, err)
		succeed(t, errOf(f.WriteAt([]byte("abcd"), 0)), f.Truncate(2), errOf(f.WriteAt([]byte("z"), 4)), f.Sync())
		if n, err := f.ReadAt(make([]byte, 9), 3); n != 2 || err != io.EOF {
			t.Errorf("a read past the end gave %d, %v", n, err)
		}
		succeed(t, f.Close(), fsys.Rename(dir+"/f", dir+"/g"), fsys.MkdirAll(dir+"/d"))
		if got := contentOf(t, fsys, dir+"/g"); got != "ab\x00\x00z" {
			t.Errorf("got %q", got)
		}
		if list, err := fsys.List(dir); !slices.Equal(list, []disk.Info{{Name: "d", IsDir: true}, {Name: "g", Size: 5}}) {
			t.Errorf("got %v, %v", list, err)
		}
		if free, err := fsys.Free(dir); free <= 0 {
			t.Errorf("got %d, %v", free, err)
		}
	})
}

func TestMisuseIsAnError(t *testing.T) {
	onBoth(t, func(t *testing.T, fsys disk.FS, dir string) {
		absent := dir + "/absent"
		for i, err := range []error{errOf(fsys.Open(absent)), errOf(fsys.Edit(absent)), errOf(fsys.Create(absent + "/f")),
			errOf(fsys.List(absent)), errOf(fsys.Lock(absent)), fsys.Remove(absent), fsys.Rename(absent, dir+"/f"), fsys.SyncDir(absent)} {
			if !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("call %d: %v", i, err)
			}
		}
		succeed(t, disk.ReplaceFile(fsys, dir+"/f", nil))
		f, _ := fsys.Open(dir + "/f")
		if errOf(f.WriteAt([]byte("x"), 0)) == nil || f.Close() != nil || f.Sync() == nil || fsys.Remove(dir) == nil {
			t.Error("a read-only file was written, a closed one synced, or a full folder removed")
		}
	})
}

func TestAFolderOrAFileHasOneLockHolderAtATime(t *testing.T) {
	onBoth(t, func(t *testing.T, fsys disk.FS, dir string) {
		succeed(t, disk.ReplaceFile(fsys, dir+"/f", nil))
		for _, path := range []string{dir, dir, dir + "/f", dir + "/f"} {
			lock, err := fsys.Lock(path)
			succeed(t, err)
			if _, err := fsys.Lock(path); !errors.Is(err, disk.ErrLocked) {
				t.Errorf("got %v", err)
			}
			succeed(t, lock.Close())
		}
	})
}

func TestRemoveAllTakesNestedAndLargeFilesAndCanBeRepeated(t *testing.T) {
	onBoth(t, func(t *testing.T, fsys disk.FS, dir string) {
		succeed(t, fsys.MkdirAll(dir+"/d"), disk.ReplaceFile(fsys, dir+"/d/f", []byte("x")))
		large, _ := fsys.Create(dir + "/large")
		succeed(t, large.Truncate(17<<20), large.Close(), disk.RemoveAll(fsys, dir), disk.RemoveAll(fsys, dir))
		if _, err := fsys.List(dir); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("got %v", err)
		}
	})
}
