package disk

import "unsafe"

// PageBytes is the page size of the page cache, and the unit of direct I/O.
const PageBytes = 4 << 10

// directBytes is the smallest transfer for which direct I/O pays. Bypassing the page cache saves a copy and an
// allocation, but takes one more round trip to the disk.
const directBytes = 128 << 10

// Aligned returns an empty slice with room for size bytes, in buf's memory if that is large enough. Its address has the
// same position within a page as offset has. So [OS] can use direct I/O for a large write or read of the slice at that offset.
// Such a write is no more durable than another, and reading it back is slower.
func Aligned(buf *[]byte, size int, offset int64) []byte {
	if cap(*buf) < size+PageBytes {
		*buf = make([]byte, 0, size+size/4+PageBytes) // a new buffer, since growing the old one would copy its contents
	}
	skip := misalignment(*buf, offset)
	return (*buf)[skip:skip]
}

// ForOneReading returns a buffer for reading size bytes at an offset of a file, when nobody will read those bytes again
// soon. If they are many and not cached, [OS] reads them with direct I/O where it can. Filling the page cache and
// emptying it again would be nearly half the cost of a restore.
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
