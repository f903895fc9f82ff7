package replica

import (
	"bytes"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Tail holds copies of the entries that a replica applies, until they are taken. The replica never waits for it.
// It ends when it is full, and at any gap, as when a snapshot is installed. It is safe for concurrent use.
type Tail struct {
	mu      sync.Mutex
	entries []backend.Entry
	last    uint64
	room    int
	ended   bool
}

// entryOverhead is about what an entry takes in memory beside its data.
const entryOverhead = 64

// NewTail returns a Tail that holds up to maxBytes of entries.
func NewTail(maxBytes int) *Tail { return &Tail{room: maxBytes} }

// Follow makes a replica copy each entry that it applies from now on into t.
func Follow(t *Tail) Task {
	return Task{step: func(r *replica, _ bool) (raft.Progress, error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.last, r.tails = r.applied, append(r.tails, t)
		return raft.Done, nil
	}}
}

func (r *replica) feedTails(applied []backend.Entry) {
	r.tails = slices.DeleteFunc(r.tails, func(t *Tail) bool { return !t.add(applied) })
}

// add copies entries into the tail. It returns false once the tail has ended.
func (t *Tail) add(entries []backend.Entry) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range entries {
		size := len(e.Data) + entryOverhead
		if t.ended = t.ended || e.Index != t.last+1 || size > t.room; t.ended {
			break
		}
		e.Data = bytes.Clone(e.Data)
		t.entries, t.last, t.room = append(t.entries, e), e.Index, t.room-size
	}
	return !t.ended
}

// Last returns the index of the last entry that the tail has been given, and whether it will be given no more.
func (t *Tail) Last() (index uint64, ended bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last, t.ended
}

// Take removes and returns the entries up to an index.
func (t *Tail) Take(upTo uint64) []backend.Entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := 0
	for ; n < len(t.entries) && t.entries[n].Index <= upTo; n++ {
		t.room += len(t.entries[n].Data) + entryOverhead
	}
	taken := slices.Clone(t.entries[:n])
	clear(t.entries[:n])
	t.entries = t.entries[n:]
	return taken
}

// Close ends the tail, and drops what it holds.
func (t *Tail) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries, t.ended = nil, true
}
