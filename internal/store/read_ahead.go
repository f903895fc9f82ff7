package store

import (
	"sync"

	"github.com/afloat-raft/afloat/disk"
)

// stretchBytes is how much of a file is read ahead at once.
const stretchBytes = 256 << 10

// readAhead serves a mirror whose log is about to be read, group by group. One group's entries lie far apart, and
// each would cost the device an operation. So the first read in each stretch of a file fetches all of it, within the budget.
type readAhead struct {
	fs     disk.FS
	budget *disk.Budget

	mu      sync.Mutex
	fetched map[stretch]bool
	// credit is how much has been fetched, and not yet compared.
	credit int
}

type stretch struct {
	path   string
	offset int64
}

// fetch brings the stretch around an offset into the page cache, unless it has done so before.
func (r *readAhead) fetch(path string, offset int64) {
	at := stretch{path, offset - offset%stretchBytes}
	r.mu.Lock()
	fetched := r.fetched[at]
	if !fetched {
		r.fetched[at], r.credit = true, r.credit+stretchBytes
	}
	r.mu.Unlock()
	if fetched {
		return
	}
	r.budget.Spend(stretchBytes)
	disk.Prefetch(r.fs, path, at.offset, stretchBytes)
}

// unpaid returns how many of the bytes that were just compared have yet to be paid for. r may be nil.
func (r *readAhead) unpaid(bytes int) int {
	if r == nil {
		return bytes
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	paid := min(bytes, r.credit)
	r.credit -= paid
	return bytes - paid
}

// beginReadingAhead comes before a verification, once the mirror has left the page cache. It leaves out the last small
// passes before a switch, and a routine pass that has fallen behind, since that may never come to most of what it would fetch.
// A mirror that does not preview is read by the writer too, which must not wait for the budget.
func (m *mirror) beginReadingAhead() {
	if !m.previews() || m.approach.close {
		return
	}
	if left := m.survey().leftBytes; left > stretchBytes && (m.approach.pending || left <= closeBytes) {
		m.synced.ahead.Store(&readAhead{fs: m.s.options.FS, budget: m.s.budget, fetched: map[stretch]bool{}})
	}
}
