package store

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// secondMount returns options for another machine's view of the store. As on NFS, the two share the locks of files, and not those of folders.
func (r *rig) secondMount() Options {
	o := r.options
	o.Dir, o.RuntimeDir = r.t.TempDir(), memoryDir(r.t.(*testing.T))
	r.must(fs.WalkDir(os.DirFS(r.options.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(o.Dir, name), 0o700)
		}
		return os.Link(filepath.Join(r.options.Dir, name), filepath.Join(o.Dir, name))
	}))
	return o
}

func TestALiveStoreCannotBeOpenedThroughASharedVolume(t *testing.T) {
	r := realRig(t)
	r.options.ReserveBytes = 1 << 16
	r.restarted()
	other := r.secondMount()
	before := files(t, disk.OS(), other.Dir)
	_, err := Open(other)
	r.wantErr(err, ErrLocked)
	_, err = Inspect(other)
	r.wantErr(err, ErrLocked)
	r.wantErr(Rollback(other, "twin"), ErrLocked)
	if !maps.Equal(before, files(t, disk.OS(), other.Dir)) {
		t.Error("a refusal changed a file")
	}
	r.stopCleanly()
	r.openAs(other)
}

func TestOnlyAStartThatIsAdmittedAddsALockFileToAStoreThatLacksIt(t *testing.T) {
	r := realRig(t)
	r.restarted()
	r.stopCleanly()
	lock := filepath.Join(r.options.Dir, lockName)
	r.must(os.Remove(lock))
	wrong := r.options
	wrong.Host = 2
	_, err := Open(wrong)
	r.wantErr(err, ErrWrongStore)
	authority := r.current().Authority.Dir(r.options.Dir)
	r.must(os.Rename(authority, authority+".away"))
	_, err = Open(r.options)
	r.wantErr(err, backend.ErrDamaged)
	r.must(os.Rename(authority+".away", authority))
	_, err = Inspect(r.options)
	r.must(err)
	_, err = os.Stat(lock)
	r.wantErr(err, fs.ErrNotExist)
	r.open()
	r.wantStanding(backend.Proven)
	_, err = Open(r.secondMount())
	r.wantErr(err, ErrLocked)
}
