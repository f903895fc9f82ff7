package store

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Before a switch, each pass verifies what was written during the last. With thousands
// of busy groups one goroutine reads no faster than they are written, so the passes
// stop shrinking, and the hold lasts as long as one of them. Several readers mend that.
const (
	maxReaders = 4
	// abreastGroups is as many as a step can take, and abreastBytes bounds the reading for each.
	abreastGroups, abreastBytes = stepBytes / turnCostBytes, 16 << 10
)

// verifyAbreast verifies the newest entries of the next groups in todo, several at a time.
// It records only what it finds equal. All else is left to verifySome, which says what is wrong.
func (m *mirror) verifyAbreast() {
	s := m.s
	s.mu.Lock()
	running := s.running // if not, the order of I/O must not vary
	s.mu.Unlock()
	if !running || !m.approach.close {
		return
	}
	groups, count := m.todo[:min(len(m.todo), abreastGroups)], min(maxReaders, runtime.GOMAXPROCS(0))
	var readers sync.WaitGroup
	var bytes atomic.Int64
	for reader := range count {
		readers.Go(func() {
			for _, g := range groups[reader*len(groups)/count : (reader+1)*len(groups)/count] {
				bytes.Add(int64(m.verifyNewest(m.shadows[g])))
			}
		})
	}
	readers.Wait()
	m.passBytes += int(bytes.Load())
	m.tally.verifiedBytes += bytes.Load()
}

// verifyNewest changes nothing but c. It returns the bytes that it has found equal.
func (m *mirror) verifyNewest(c *shadow) (bytes int) {
	if c == nil || c.have.state == nil || len(c.digests) > 0 || c.firstUnchecked() > c.have.last {
		return 0
	}
	entries, err := m.readUnmoved(c.group, c.firstUnchecked(), c.have.last, abreastBytes)
	if err != nil {
		return 0
	}
	ours := digestOf(entries)
	if compareEntries(m, c.group, ours) != nil {
		return 0
	}
	c.checked = ours.last
	return ours.bytes
}
