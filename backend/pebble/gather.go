package pebble

import (
	"sync"

	"github.com/afloat-raft/afloat/disk"
)

// Pebble writes its log 32 KiB at a time, and a value file a block at a time. This file buffers those writes until the
// next sync, or up to gatherBytes, so that they take few system calls and can bypass the page cache.

// gatherBytes is the size of the buffer. It is limited because a sync of the log may have to wait behind one write of
// this size from a flush.
const gatherBytes = 1 << 20

var zeros [disk.PageBytes]byte

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// gathered holds the bytes that Pebble has written to a file, and that have not been passed to the disk yet. They end
// at the file's current offset.
type gathered struct {
	bytes  []byte
	memory *[]byte // nil while there are no bytes
}

// gather implements Write for a write-ahead log or a blob file, by buffering the bytes.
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

// writeGathered writes the buffered bytes. A failure is not returned, but stops the backend. If maySync is set and the
// file is a write-ahead log that this write does not grow, the same step syncs it.
func (f *file) writeGathered(maySync bool) (synced bool) {
	g := f.gathered
	if g.memory == nil {
		return false
	}
	offset := f.Offset - int64(len(g.bytes))
	written, size := len(g.bytes), max(f.Size, f.grown)
	if f.isLog && pageEnd(offset) < f.Offset && f.Offset < size {
		// A write that enters a new page is padded with zeros to the end of that page, since the kernel would otherwise
		// first read the rest of it from the disk. Pebble takes zeros for the end of a log, as it does with its own
		// preallocation.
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
