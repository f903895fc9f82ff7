package store

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Before a switch of backends, each pass over the groups verifies what was written during the previous pass. With
// thousands of busy groups one goroutine reads no faster than they are written, so the passes stop shrinking, and the
// writer is paused for as long as a whole pass. So several goroutines read concurrently. That also speeds up the
// reading of a long log, which waits mostly for the device.
const (
	maxReaders = 4
	// abreastBytes bounds how much of each group is read at a time while several groups are verified concurrently.
	abreastBytes = 16 << 10
)

// verifyAbreast verifies some entries of the next groups in todo, several groups concurrently, while a switch is
// pending. It records only what it finds equal. It leaves any failure to verifySome, which reports it.
func (m *mirror) verifyAbreast() {
	count, each := maxReaders, m.stride/maxReaders
	if m.approach.close {
		count, each = 1+m.stepBytes()/turnCostBytes, abreastBytes // as many as a step can take
	} else if !m.approach.pending {
		return
	}
	groups := m.todo[:min(len(m.todo), count)]
	var entries, bytes atomic.Int64
	m.s.inParallel(len(groups), func(i int) {
		for left := each; left > 0; {
			n, size := m.verifyNext(m.shadows[groups[i]], min(left, pieceBytes))
			m.yield()
			entries.Add(int64(n))
			bytes.Add(int64(size))
			if left -= size; n == 0 {
				return
			}
		}
	})
	spent := m.spent
	if m.noteRead(int(entries.Load()), int(bytes.Load())); m.approach.close {
		m.spent = spent // so that this step goes on to end those groups' turns
	}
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

// verifyNext verifies a group's next entries, and returns how many it has found equal, and their size. It changes
// nothing but c, so it may run concurrently for different groups.
func (m *mirror) verifyNext(c *shadow, maxBytes int) (entries, bytes int) {
	if c == nil || !c.current() || len(c.digests.within(c.checked, everything)) > 0 {
		return 0, 0
	}
	if c.inDoubt() {
		if entries, bytes, err := c.rereadNext(m, maxBytes); err == nil {
			return entries, bytes
		}
		return 0, 0
	}
	first, last := c.toCheck(c.synced)
	if first > last {
		return 0, 0
	}
	read, err := m.readUnmoved(c.group, first, last, maxBytes)
	if err != nil {
		return 0, 0
	}
	ours := digestOf(read)
	if compareEntries(m, c.group, ours) != nil {
		return 0, 0
	}
	c.matched(ours)
	return len(read), ours.bytes
}
