package machinetest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/afloat-raft/afloat/disk"
)

// device is a replica's disk: a real folder and a simulated one. A simulated power cut copies both, as the loss of
// power would leave them. The replica does not notice, and is later stopped cleanly. The next replica starts on the
// copy.
type device struct {
	dir string
	// memory is the simulated disk. Each change to it counts as a step. A storage engine may make changes on goroutines
	// of its own.
	memory *disk.Sim

	mu     sync.Mutex
	random *rand.Rand
	// durable is the index up to which Sync has promised that the state survives a power cut.
	durable int
	// If armed, the power fails after stepsLeft more steps, and keptPercent of what was not synced survives.
	armed                  bool
	stepsLeft, keptPercent int
	left                   image
}

// image is a disk's contents at one moment. durable is the least index whose state its files must have.
type image struct {
	// copied, unless "", is a copy of the real folder dir.
	dir, copied string
	memory      *disk.Sim
	durable     int
	err         error
}

func (c *check) newDisk() *device {
	dir, err := os.MkdirTemp(c.dir, "disk-")
	must("making a folder", err)
	memory := disk.NewSim(0)
	must("making a folder", memory.MkdirAll(dir))
	return c.mount(dir, memory)
}

// putBack makes a disk from a saved image of one. The replica that ran on the original disk must have stopped.
func (c *check) putBack(i image) *device {
	must("copying a folder", i.err)
	if i.copied != "" {
		must("deleting a folder", os.RemoveAll(i.dir))
		must("moving a folder", os.Rename(i.copied, i.dir))
	}
	return c.mount(i.dir, i.memory)
}

func (c *check) mount(dir string, memory *disk.Sim) *device {
	d := &device{dir: dir, memory: memory, random: rand.New(rand.NewPCG(c.random.Uint64(), 0))}
	memory.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() {
			d.step()
		}
		return nil
	})
	return d
}

func (d *device) promise(durable int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.durable = durable
}

func (d *device) cutAfter(steps, keptPercent int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed, d.stepsLeft, d.keptPercent = true, steps, keptPercent
}

// step counts one point at which the power may fail.
func (d *device) step() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stepsLeft--; d.stepsLeft < 0 {
		d.fail()
	}
}

// cut returns the image that the power cut has left. If the cut has not happened yet, it happens now.
func (d *device) cut() image {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fail()
	return d.left
}

// asItIs returns the image of a disk whose replica has stopped without a power cut.
func (d *device) asItIs() image { return image{dir: d.dir, memory: d.memory, durable: d.durable} }

func (d *device) fail() {
	if !d.armed {
		return
	}
	i := image{dir: d.dir, durable: d.durable, memory: d.memory.Clone()}
	i.memory.Reseed(d.random.Uint64())
	i.memory.PowerLossKeeping(d.keptPercent)
	if i.copied, i.err = os.MkdirTemp(filepath.Dir(d.dir), "image-"); i.err == nil {
		i.err = os.CopyFS(i.copied, os.DirFS(d.dir))
	}
	d.armed, d.left = false, i
}
