package backendtest

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
)

// Memory is the model: the simplest implementation of the contract, with no disk. The suite compares every backend's
// answers with the model's. Memory refuses a batch that breaks the contract, which also makes it a strict fake for
// testing a backend's callers.
type Memory struct {
	mu       sync.Mutex
	sequence uint64
	logs     map[backend.GroupID]memoryLog
	blobs    map[backend.BlobID][][]byte
}

// memoryLog is never changed in place, so copies of a Memory may share it.
type memoryLog struct {
	state   backend.State
	entries []backend.Entry
}

func (l *memoryLog) replica() backend.Replica {
	return backend.Replica{State: l.state, Last: l.state.Base.Index + uint64(len(l.entries))}
}

// NewMemory returns an empty model.
func NewMemory() *Memory {
	return &Memory{logs: map[backend.GroupID]memoryLog{}, blobs: map[backend.BlobID][][]byte{}}
}

// Clone returns a copy that later changes to m do not reach.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{sequence: m.sequence, logs: maps.Clone(m.logs), blobs: maps.Clone(m.blobs)}
}

// Apply implements [backend.Backend].
func (m *Memory) Apply(batch backend.Batch) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	logs := maps.Clone(m.logs)
	for _, u := range batch.Updates {
		if err := update(logs, u); err != nil {
			return fmt.Errorf("group %d: %w", u.Group, err)
		}
	}
	m.logs, m.sequence = logs, batch.Sequence
	return nil
}

func update(logs map[backend.GroupID]memoryLog, u backend.Update) error {
	if u.Erase {
		delete(logs, u.Group)
	}
	l, stored := logs[u.Group]
	if !stored && u.State == nil {
		if u.Erase && len(u.Entries) == 0 {
			return nil
		}
		return fmt.Errorf("an update without a state: %w", backend.ErrNotFound)
	}
	for u.Cut != 0 && len(l.entries) > 0 && l.entries[len(l.entries)-1].Index >= u.Cut {
		l.entries = l.entries[:len(l.entries)-1]
	}
	if u.State != nil {
		if u.State.Group != u.Group || u.State.Base.Index < l.state.Base.Index {
			return fmt.Errorf("a state of group %d with base %d, over base %d", u.State.Group, u.State.Base.Index, l.state.Base.Index)
		}
		l.state = *u.State
		for len(l.entries) > 0 && l.entries[0].Index <= l.state.Base.Index {
			l.entries = l.entries[1:]
		}
	}
	l.entries = slices.Clip(l.entries)
	for _, e := range u.Entries {
		if last := l.replica().Last; e.Index != last+1 {
			return fmt.Errorf("entry %d does not follow %d", e.Index, last)
		}
		e.Data = bytes.Clone(e.Data)
		l.entries = append(l.entries, e)
	}
	logs[u.Group] = l
	return nil
}

// Attest implements [backend.Backend].
func (m *Memory) Attest() error { return nil }

// Sequence implements [backend.Backend].
func (m *Memory) Sequence() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sequence
}

// Replicas implements [backend.Backend].
func (m *Memory) Replicas() (replicas []backend.Replica, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, group := range slices.Sorted(maps.Keys(m.logs)) {
		l := m.logs[group]
		replicas = append(replicas, l.replica())
	}
	return replicas, nil
}

// Replica implements [backend.Backend].
func (m *Memory) Replica(group backend.GroupID) (backend.Replica, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, stored := m.logs[group]
	if !stored {
		return backend.Replica{}, backend.ErrNotFound
	}
	return l.replica(), nil
}

// Entries implements [backend.Backend].
func (m *Memory) Entries(group backend.GroupID, first, last uint64, maxBytes int) (entries []backend.Entry, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.logs[group]
	base := l.state.Base.Index
	if first <= base || first > last || last > l.replica().Last {
		return nil, backend.ErrNotFound
	}
	for _, e := range l.entries[first-base-1 : last-base] {
		entries = append(entries, e)
		if maxBytes -= e.Size(); maxBytes <= 0 {
			break
		}
	}
	return entries, nil
}

// AppendChunk implements [backend.Backend].
func (m *Memory) AppendChunk(blob backend.BlobID, n int, chunk []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if have := len(m.blobs[blob]); n != have || len(chunk) == 0 || len(chunk) > backend.ChunkBytes {
		return fmt.Errorf("blob %v has %d chunks, and cannot take %d bytes as chunk %d", blob, have, len(chunk), n)
	}
	m.blobs[blob] = append(slices.Clip(m.blobs[blob]), bytes.Clone(chunk))
	return nil
}

// Chunk implements [backend.Backend].
func (m *Memory) Chunk(blob backend.BlobID, n int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n < 0 || n >= len(m.blobs[blob]) {
		return nil, backend.ErrNotFound
	}
	return bytes.Clone(m.blobs[blob][n]), nil
}

// Blobs implements [backend.Backend].
func (m *Memory) Blobs() (blobs []backend.Blob, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, chunks := range m.blobs {
		blobs = append(blobs, backend.Blob{BlobID: id, Chunks: len(chunks)})
	}
	slices.SortFunc(blobs, func(a, b backend.Blob) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Number, b.Number))
	})
	return blobs, nil
}

// DeleteBlob implements [backend.Backend].
func (m *Memory) DeleteBlob(blob backend.BlobID) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.blobs, blob)
	return nil
}

// Sync does nothing.
func (m *Memory) Sync() error { return nil }

// Reclaim does nothing.
func (m *Memory) Reclaim() (more bool, err error) { return false, nil }

// DiskBytes returns 0.
func (m *Memory) DiskBytes() int64 { return 0 }

// Close does nothing.
func (m *Memory) Close() error { return nil }
