package bolt

import (
	"bytes"
	"os"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// forgetful is a disk whose device has other bytes than its page cache, as after a failed sync. Only what is written again and synced reaches the device.
type forgetful struct {
	disk.FS
	path   string
	device []byte
}

type forgetfulFile struct {
	disk.File
	device, written []byte
}

func (d forgetful) Edit(path string) (disk.File, error) {
	f, err := d.FS.Edit(path)
	if err == nil && path == d.path {
		f = &forgetfulFile{f, d.device, bytes.Clone(d.device)}
	}
	return f, err
}

func (f *forgetfulFile) WriteAt(b []byte, offset int64) (int, error) {
	copy(f.written[offset:], b)
	return f.File.WriteAt(b, offset)
}

func (f *forgetfulFile) Sync() error {
	copy(f.device, f.written)
	return f.File.Sync()
}

// test/powercut shows the same on real file systems.
func TestACommitThatAStartShowsAfterAFailedSyncIsOnTheDevice(t *testing.T) {
	b := create(t)
	check(t, b.Apply(round(0)), b.Sync())
	before := b.image()
	check(t, b.Apply(round(1)), b.Close(), os.WriteFile(b.options.Dir+"/SYNCED", before.synced, 0o600))
	device := b.image().db
	copy(device[:2*pageBytes], before.db)
	again := must(open(backend.Options{Dir: b.options.Dir, Instance: 1, FS: forgetful{disk.OS(), b.path, device}}))
	defer again.Close()
	if got, err := exportImage(t, b, image{device, before.synced}); got != export(again) {
		t.Fatalf("a power cut takes back what the start has shown (%v)", err)
	}
}
