package folder

import (
	"sync"

	"github.com/afloat-raft/afloat/disk"
)

// StretchBytes is how much of a file is read ahead at once.
const StretchBytes = 256 << 10

// ReadAhead speeds up the verification of a second backend, which reads the log group by group. One group's entries lie
// far apart, and each would cost the device an operation. So the first read in each stretch of a file fetches the whole
// stretch, within the disk's budget.
type ReadAhead struct {
	fs  disk.FS
	pay func(bytes int)

	mu      sync.Mutex
	fetched map[stretch]bool
	// credit is how many bytes were fetched, and so charged to the budget, and have not yet been compared.
	credit int
}

// NewReadAhead returns a ReadAhead that has fetched nothing yet. It calls pay before each fetch, to wait for the budget.
func NewReadAhead(fsys disk.FS, pay func(bytes int)) *ReadAhead {
	return &ReadAhead{fs: fsys, pay: pay, fetched: map[stretch]bool{}}
}

// fetch brings the stretch around an offset into the page cache, unless it has done so before.
func (r *ReadAhead) fetch(path string, offset int64) {
	at := stretch{path, offset - offset%StretchBytes}
	r.mu.Lock()
	fetched := r.fetched[at]
	if !fetched {
		r.fetched[at], r.credit = true, r.credit+StretchBytes
	}
	r.mu.Unlock()
	if fetched {
		return
	}
	r.pay(StretchBytes)
	disk.Prefetch(r.fs, path, at.offset, StretchBytes)
}

// Unpaid takes the number of bytes that were just compared, and returns how many of them have yet to be charged to the budget. r may be nil.
func (r *ReadAhead) Unpaid(bytes int) int {
	if r == nil {
		return bytes
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	paid := min(bytes, r.credit)
	r.credit -= paid
	return bytes - paid
}

type stretch struct {
	path   string
	offset int64
}
