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
	// abreastBytes bounds the reading for each group.
	abreastBytes = 16 << 10
)

// verifyAbreast verifies the newest entries of the next groups in todo, several at a time.
// It records only what it finds equal. All else is left to verifySome, which says what is wrong.
func (m *mirror) verifyAbreast() {
	if !m.approach.close {
		return
	}
	groups := m.todo[:min(len(m.todo), 1+m.stepBytes()/turnCostBytes)] // as many as a step can take
	var bytes atomic.Int64
	m.s.inParallel(len(groups), func(i int) { bytes.Add(int64(m.verifyNewest(m.shadows[groups[i]]))) })
	m.passBytes += int(bytes.Load())
	m.tally.verifiedBytes += bytes.Load()
}

// inParallel calls do for each number below n, on several goroutines. In a store that is
// driven step by step, the calls take turns instead, since the order of I/O must not vary.
func (s *Store) inParallel(n int, do func(i int)) {
	var readers sync.WaitGroup
	start := func(reader func()) { reader() }
	s.mu.Lock()
	if s.running {
		start = readers.Go
	}
	s.mu.Unlock()
	count := min(maxReaders, runtime.GOMAXPROCS(0))
	for reader := range count {
		start(func() {
			for i := reader * n / count; i < (reader+1)*n/count; i++ {
				do(i)
			}
		})
	}
	readers.Wait()
}

// verifyNewest changes nothing but c. It returns the bytes that it has found equal.
func (m *mirror) verifyNewest(c *shadow) (bytes int) {
	if c == nil || !c.current() || len(c.digests) > 0 {
		return 0
	}
	first, last := c.toCheck(c.synced)
	if first > last {
		return 0
	}
	entries, err := m.readUnmoved(c.group, first, last, abreastBytes)
	if err != nil {
		return 0
	}
	ours := digestOf(entries)
	if compareEntries(m, c.group, ours) != nil {
		return 0
	}
	c.matched(ours)
	return ours.bytes
}
