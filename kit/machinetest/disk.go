package machinetest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// disk is a real folder and a simulated one. A power cut copies both as the cut would leave them.
// The process does not notice, and is later stopped in good order, and the next one starts on the copy.
type disk struct {
	dir    string
	memory *vfs.MemFS
	// fs counts the operations on memory as steps. An engine may make those on goroutines of its own.
	fs vfs.FS

	mu     sync.Mutex
	random *rand.Rand
	// durable is the entry that Sync has promised.
	durable int
	// If armed, the power fails after stepsLeft more steps, and keptPercent of what was not synced survives.
	armed                  bool
	stepsLeft, keptPercent int
	left                   image
}

// image is what a disk holds at one moment, and the entry that its files must have.
type image struct {
	// copied, unless "", is a copy of the real folder dir.
	dir, copied string
	memory      *vfs.MemFS
	durable     int
	err         error
}

func (c *check) newDisk() *disk {
	dir, err := os.MkdirTemp(c.dir, "disk-")
	must("making a folder", err)
	memory := vfs.NewCrashableMem()
	must("making a folder", memory.MkdirAll(dir, 0o700))
	return c.mount(dir, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.random}))
}

// putBack makes a disk of an image. The process that ran on the original must have stopped.
func (c *check) putBack(i image) *disk {
	must("copying a folder", i.err)
	if i.copied != "" {
		must("deleting a folder", os.RemoveAll(i.dir))
		must("moving a folder", os.Rename(i.copied, i.dir))
	}
	return c.mount(i.dir, i.memory)
}

func (c *check) mount(dir string, memory *vfs.MemFS) *disk {
	d := &disk{dir: dir, memory: memory, random: rand.New(rand.NewPCG(c.random.Uint64(), 0))}
	d.fs = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			d.step()
		}
		return nil
	}))
	return d
}

func (d *disk) promise(durable int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.durable = durable
}

func (d *disk) cutAfter(steps, keptPercent int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed, d.stepsLeft, d.keptPercent = true, steps, keptPercent
}

// step is a moment at which the power may fail.
func (d *disk) step() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stepsLeft--; d.stepsLeft < 0 {
		d.fail()
	}
}

// cut returns what the power cut has left, and lets it happen now if it has not yet.
func (d *disk) cut() image {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fail()
	return d.left
}

// asItIs returns the disk of a process that has stopped, without a power cut.
func (d *disk) asItIs() image { return image{dir: d.dir, memory: d.memory, durable: d.durable} }

func (d *disk) fail() {
	if !d.armed {
		return
	}
	i := image{dir: d.dir, durable: d.durable, memory: d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: d.keptPercent, RNG: d.random})}
	if i.copied, i.err = os.MkdirTemp(filepath.Dir(d.dir), "image-"); i.err == nil {
		i.err = os.CopyFS(i.copied, os.DirFS(d.dir))
	}
	d.armed, d.left = false, i
}
