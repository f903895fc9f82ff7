package front

import (
	"maps"
	"sync"
	"sync/atomic"
)

// Stats has the fields of kv.Stats, which documents them.
type Stats struct {
	Connections                int
	BufferedBytes              int64
	Accepted, Refused, Stalled uint64
	Reads, Writes              uint64
	Batches, BatchedCommands   uint64
	Errors                     map[string]uint64
	UnmarkedWriters            []UnmarkedWriter
}

type counts struct {
	accepted, refused, stalled atomic.Uint64
	reads, writes              atomic.Uint64
	batches, batchedCommands   atomic.Uint64

	mu     sync.Mutex
	errors map[string]uint64
}

func (c *counts) addErrors(word string, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.errors == nil {
		c.errors = map[string]uint64{}
	}
	c.errors[word] += uint64(n)
}

// Stats returns the load at present, and the counts since New.
func (f *Front) Stats() Stats {
	c := &f.counts
	s := Stats{
		BufferedBytes: f.Limits.heldBytes.Load(),
		Accepted:      c.accepted.Load(), Refused: c.refused.Load(), Stalled: c.stalled.Load(),
		Reads: c.reads.Load(), Writes: c.writes.Load(),
		Batches: c.batches.Load(), BatchedCommands: c.batchedCommands.Load(),
		UnmarkedWriters: f.unmarked.list(),
	}
	f.mu.Lock()
	s.Connections = len(f.conns)
	f.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	s.Errors = maps.Clone(c.errors)
	return s
}
