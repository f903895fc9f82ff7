package disk

import "unsafe"

// PageBytes is the unit in which files are cached, and written past the cache.
const PageBytes = 4 << 10

// directBytes is the least that is worth writing past the page cache. That saves
// copying it, and finding memory for it, but takes one more trip to the disk.
const directBytes = 128 << 10

// Aligned returns an empty slice with room for size bytes, in buf's memory if
// that is enough. It lies within its page as offset does within the file's.
// [OS] gives a large write of such a slice straight to the disk, where it can.
// It is no more durable for that, and reading it back is slower.
func Aligned(buf *[]byte, size int, offset int64) []byte {
	if cap(*buf) < size+PageBytes {
		*buf = make([]byte, 0, size+size/4+PageBytes) // to grow it would copy what it held
	}
	skip := misalignment(*buf, offset)
	return (*buf)[skip:skip]
}

// ForOneReading returns a buffer for so many bytes at an offset of a file, which nobody is going to read again soon. If they are many, and
// not cached, [OS] reads them past the page cache where it can. To fill that cache and to empty it again is nearly half the cost of a restore.
func ForOneReading(size int, offset int64) []byte {
	if size < directBytes {
		return make([]byte, size)
	}
	buf := make([]byte, size+PageBytes)
	return buf[misalignment(buf, offset):][:size:size]
}

// misalignment returns how much further on b would have to start to be aligned with an offset.
func misalignment(b []byte, offset int64) int {
	return int((uintptr(offset) - uintptr(unsafe.Pointer(unsafe.SliceData(b)))) % PageBytes)
}

// directPart returns the whole pages of a write that should go past the cache, as b[from:to].
func directPart(b []byte, offset int64) (from, to int) {
	if len(b) < directBytes || misalignment(b, offset) != 0 {
		return 0, 0
	}
	from = int(-offset & (PageBytes - 1))
	return from, from + (len(b)-from)&^(PageBytes-1)
}
