package pebble

import (
	"sync"

	"github.com/afloat-raft/afloat/disk"
)

// Pebble writes its log 32 KiB at a time, and a value file a block at a time. Those writes are gathered here until
// the next sync, or until they are many, so that they take few system calls and can go past the page cache.

// gatherBytes is the most that is gathered. A sync of the log may have to wait behind one such write of a flush.
const gatherBytes = 1 << 20

var zeros [disk.PageBytes]byte

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// gathered is what Pebble has written to a file, and the disk has not been given. It ends at the file's offset.
type gathered struct {
	bytes  []byte
	memory *[]byte // nil while there are no bytes
}

// gather is Write for a log or a value file.
func (f *file) gather(p []byte) {
	for g := &f.gathered; len(p) > 0; {
		if g.memory == nil {
			g.memory = gatherBuffers.Get().(*[]byte) //nolint:forcetypeassert // the pool has nothing else
			g.bytes = disk.Aligned(g.memory, gatherBytes, f.Offset)
		}
		room := gatherBytes - int(f.Offset%gatherBytes)
		n := min(len(p), room)
		if g.bytes, f.Offset, p = append(g.bytes, p[:n]...), f.Offset+int64(n), p[n:]; n == room {
			f.writeGathered(false)
		}
	}
}

// writeGathered leaves it to the fuse to report a failure. If it may, it syncs a log in the same step, unless that grows.
func (f *file) writeGathered(maySync bool) (synced bool) {
	g := f.gathered
	if g.memory == nil {
		return false
	}
	offset := f.Offset - int64(len(g.bytes))
	written, size := len(g.bytes), max(f.Size, f.grown)
	if f.isLog && pageEnd(offset) < f.Offset && f.Offset < size {
		// A write that enters a page fills it, since the kernel would otherwise first read the rest of that page from the disk.
		// Pebble takes zeros for the end of a log, as it does those of its own preallocation.
		g.bytes = append(g.bytes, zeros[:min(pageEnd(f.Offset), size)-f.Offset]...)
	}
	if synced = maySync && f.isLog && f.Offset <= size; synced {
		f.saveLog(g.bytes, offset)
	} else {
		_, _ = f.WriteAt(g.bytes, offset)
	}
	gatherBuffers.Put(g.memory)
	if f.gathered = (gathered{}); f.isLog && f.Offset > size && !f.files.Scarce() {
		if ahead := disk.ZerosAhead(f.Offset, written, f.files.logGrowthBytes); len(ahead) > 0 {
			_, _ = f.WriteAt(ahead, f.Offset)
			f.grown = f.Offset + int64(len(ahead))
		}
	}
	return synced
}

// saveLog writes to a log, and syncs it.
func (f *file) saveLog(b []byte, offset int64) {
	f.files.Fuse.Change(disk.Write{File: f.Direct, Bytes: b, Offset: offset}.Save)
}

func pageEnd(offset int64) int64 { return offset + -offset&(disk.PageBytes-1) }
