package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
)

func TestAFormerBackendIsNotDeletedWithAnotherStoresFilesInIt(t *testing.T) {
	for name, place := range map[string]func(other *rig, dir string){
		"its folder": func(other *rig, dir string) { other.options.Dir = dir; other.open() },
		"its backend": func(other *rig, dir string) {
			other.open()
			other.must(other.Migrate("twin", dir))
			other.reach(Following)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := onASecondDisk(t, "twin")
			former := r.current().Mirror.Dir(r.options.Dir)
			other := newRig(t, 2, "flat", "twin")
			other.options.Dir, other.options.FS, other.options.Cluster = t.TempDir(), nil, "another"
			place(other, former+"/other")
			other.write(other.create(1, 10, 100))
			other.stopCleanly()
			r.must(r.DropMirror())
			r.drain()
			other.open()
			other.check()
			other.stopCleanly()

			r.must(os.RemoveAll(former + "/other"))
			r.stopCleanly()
			r.open()
			r.drain()
			if _, err := os.Stat(former); err == nil {
				t.Error("the former backend is still there")
			}
		})
	}
}

// The volume holds the same names as the folder beneath it.
func TestAVolumeThatIsMountedInOrAboveAFormerBackendKeepsItsFiles(t *testing.T) {
	for _, at := range []string{".", "former", "former/blobs"} {
		for _, meanwhile := range []bool{false, true} {
			if at == "." && !meanwhile {
				continue
			}
			beneath, volume, names := t.TempDir(), t.TempDir(), []string{"former/blobs/1", "former/blobs/2", "former/log"}
			for _, name := range names {
				for _, top := range []string{beneath, volume} {
					if err := disk.OS().MkdirAll(filepath.Dir(filepath.Join(top, name))); err != nil {
						t.Fatal(err)
					} else if err := os.WriteFile(filepath.Join(top, name), nil, 0o600); err != nil {
						t.Fatal(err)
					}
				}
			}
			mounted := false
			mount := func() {
				if mounted {
					return
				} else if err := syscall.Mount(filepath.Join(volume, at), filepath.Join(beneath, at), "", syscall.MS_BIND, ""); err != nil {
					t.Skipf("this needs to mount a folder: %v", err)
				}
				mounted = true
				t.Cleanup(func() { _ = syscall.Unmount(filepath.Join(beneath, at), syscall.MNT_DETACH) })
			}
			if !meanwhile {
				mount()
			}
			err := folder.Removal{View: func(fsys disk.FS) disk.FS { mount(); return fsys }, Admit: func() error { return nil }}.Remove(beneath + "/former")
			for _, name := range names {
				if _, lost := os.Stat(filepath.Join(volume, name)); lost != nil || err == nil {
					t.Errorf("with a volume at %s, the deletion says %v: %v", at, err, lost)
				}
			}
		}
	}
}
