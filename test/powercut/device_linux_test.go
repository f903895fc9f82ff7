package powercut

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	deviceBytes = 640 << 20
	pageBytes   = 4096
)

// device is the file behind a loop device. The loop driver turns a cache flush
// into fsync, so this is a disk with a volatile write cache.
type device struct {
	fs.Inode

	mu sync.Mutex
	// visible is what reads see, and durable is what the last flush left.
	visible, durable []byte
	// cached has what was written since then, in order.
	cached  []span
	flushes int
}

type span struct{ start, end int64 }

func newDevice() *device {
	return &device{visible: make([]byte, deviceBytes), durable: make([]byte, deviceBytes)}
}

// serve mounts a folder whose one file, at path, is the device.
func (d *device) serve(path string) (*fuse.Server, error) {
	root := &fs.Inode{}
	return fs.Mount(filepath.Dir(path), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild(filepath.Base(path), root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	})
}

func (d *device) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, deviceBytes
	return 0
}

func (d *device) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (d *device) Read(_ context.Context, _ fs.FileHandle, b []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return fuse.ReadResultData(b[:copy(b, d.visible[offset:])]), 0
}

func (d *device) Write(_ context.Context, _ fs.FileHandle, b []byte, offset int64) (uint32, syscall.Errno) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cached = append(d.cached, span{offset, offset + int64(len(b))})
	return uint32(copy(d.visible[offset:], b)), 0
}

func (d *device) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.cached {
		copy(d.durable[s.start:], d.visible[s.start:s.end])
	}
	d.cached = d.cached[:0]
	d.flushes++
	return 0
}

// cut fills image with the disk as a power cut now would leave it: each cached page
// is kept with the given chance. It calls meanwhile while the disk stands still.
func (d *device) cut(image []byte, keep float64, meanwhile func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	meanwhile()
	copy(image, d.durable)
	for _, s := range d.cached {
		for at := s.start; at < s.end; at += pageBytes {
			if rand.Float64() < keep {
				copy(image[at:], d.visible[at:min(at+pageBytes, s.end)])
			}
		}
	}
}

// powerOn brings the disk back as cut left it. Nothing may have it mounted.
func (d *device) powerOn(image []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	copy(d.visible, image)
	copy(d.durable, image)
	d.cached = nil
}
