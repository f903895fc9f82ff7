package backendtest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
)

// history drives a backend with a random workload, and knows at every moment,
// even in the middle of a call, what a crash may and may not take away.
type history struct {
	workload
	mu sync.Mutex // guards changes to promises, against fork
	promises
}

type promises struct {
	// prefixes has the logs as they were at the last sync, and after each batch
	// since. Batches are told apart by their sequence.
	prefixes []*Memory
	// written has every chunk that was ever passed to AppendChunk. owed has how many chunks of each blob must survive a
	// crash.
	written map[backend.BlobID][][]byte
	owed    map[backend.BlobID]int
	// growing is a blob that can take another chunk, because all of its chunks are full. Its number is 0 if there is
	// none.
	growing backend.BlobID
}

func newHistory(seed uint64) *history {
	return &history{workload: newWorkload(seed), promises: promises{
		prefixes: []*Memory{NewMemory()},
		written:  map[backend.BlobID][][]byte{}, owed: map[backend.BlobID]int{},
	}}
}

// fork runs f while the record of what must survive a crash cannot change, and returns an independent copy of the
// history as of that moment.
func (h *history) fork(seed uint64, f func()) *history {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
	return &history{workload: newWorkload(seed), promises: promises{
		prefixes: slices.Clone(h.prefixes), written: maps.Clone(h.written), owed: maps.Clone(h.owed),
	}}
}

func (h *history) promise(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *history) latest() *Memory { return h.prefixes[len(h.prefixes)-1] }

// errWrite marks a failure of Apply or Sync.
var errWrite = errors.New("write")

func (h *history) run(b backend.Backend, steps int) error {
	for range steps {
		if err := h.step(b); err != nil {
			return err
		}
	}
	return nil
}

// step makes one call that changes the backend.
func (h *history) step(b backend.Backend) error {
	switch n := h.IntN(20); {
	case n < 11:
		return h.apply(b)
	case n < 16:
		return h.sync(b)
	case n < 18:
		_, err := b.Reclaim()
		return err
	case n < 19:
		return h.appendChunk(b)
	default:
		return h.deleteBlob(b)
	}
}

func (h *history) apply(b backend.Backend) error { return h.applyBatch(b, h.batch(h.latest())) }

func (h *history) applyBatch(b backend.Backend, batch backend.Batch) error {
	next := h.latest().Clone()
	if err := next.Apply(batch); err != nil {
		return err
	}
	h.promise(func() { h.prefixes = append(h.prefixes, next) })
	if err := b.Apply(batch); err != nil {
		return fmt.Errorf("%w: apply: %w", errWrite, err)
	}
	for _, u := range batch.Updates { // Apply must have kept no reference
		for _, e := range u.Entries {
			clear(e.Data)
		}
		clear(u.Entries)
	}
	return nil
}

func (h *history) sync(b backend.Backend) error {
	if err := b.Sync(); err != nil {
		return fmt.Errorf("%w: sync: %w", errWrite, err)
	}
	h.promise(func() { h.prefixes = []*Memory{h.latest()} })
	return nil
}

func (h *history) appendChunk(b backend.Backend) error {
	blob, size := h.growing, 1+h.IntN(3000)
	if h.growing = (backend.BlobID{}); blob.Number == 0 {
		blob = backend.BlobID{Group: h.group(), Number: uint64(len(h.written)) + 1}
		if h.oneIn(8) {
			h.growing, size = blob, backend.ChunkBytes
		}
	}
	return h.appendTo(b, blob, size)
}

func (h *history) appendTo(b backend.Backend, blob backend.BlobID, size int) error {
	chunk, n := h.bytes(size), len(h.written[blob])
	h.promise(func() { h.written[blob] = append(slices.Clip(h.written[blob]), chunk) })
	if err := b.AppendChunk(blob, n, bytes.Clone(chunk)); err != nil {
		return fmt.Errorf("append chunk %d to blob %v: %w", n, blob, err)
	}
	h.promise(func() { h.owed[blob] = n + 1 })
	return nil
}

func (h *history) deleteBlob(b backend.Backend) error {
	number := h.between(1, uint64(len(h.written))+1)
	for blob := range h.written {
		if blob.Number == number && blob != h.growing {
			h.promise(func() { delete(h.owed, blob) })
			return b.DeleteBlob(blob)
		}
	}
	return nil
}

// recovered checks a backend that has just been opened after a crash. Open syncs what it recovers, so all of that must
// survive later crashes too.
func (h *history) recovered(b backend.Backend) error { return h.check(b, never) }

func never(error) bool { return false }

// check is like recovered, but lets reads fail with any error for which excused returns true.
func (h *history) check(b backend.Backend, excused func(error) bool) error {
	at := slices.IndexFunc(h.prefixes, func(m *Memory) bool { return m.Sequence() == b.Sequence() })
	if at < 0 {
		return fmt.Errorf("it came back at sequence %d; %d was synced and %d applied",
			b.Sequence(), h.prefixes[0].Sequence(), h.latest().Sequence())
	}
	h.promise(func() { h.prefixes, h.growing = []*Memory{h.prefixes[at]}, backend.BlobID{} })
	if err := sameLogs(b, h.latest(), excused); err != nil {
		return fmt.Errorf("at sequence %d: %w", b.Sequence(), err)
	}
	return h.checkBlobs(b, excused)
}

func (h *history) checkBlobs(b backend.Backend, excused func(error) bool) error {
	blobs, err := b.Blobs()
	if err != nil {
		return unless(excused, err)
	}
	owed := maps.Clone(h.owed)
	for _, blob := range blobs {
		written := h.written[blob.BlobID]
		if blob.Chunks > len(written) {
			return fmt.Errorf("blob %v has %d chunks, but only %d were written", blob.BlobID, blob.Chunks, len(written))
		}
		owed[blob.BlobID] -= blob.Chunks
		for n, want := range written[:blob.Chunks] {
			if got, err := b.Chunk(blob.BlobID, n); err != nil && !excused(err) {
				return fmt.Errorf("chunk %d of blob %v: %w", n, blob.BlobID, err)
			} else if err == nil && !bytes.Equal(got, want) {
				return fmt.Errorf("chunk %d of blob %v has the wrong bytes", n, blob.BlobID)
			}
		}
	}
	for blob, missing := range owed {
		if missing > 0 {
			return fmt.Errorf("blob %v has lost %d durable chunks", blob, missing)
		}
	}
	return nil
}

func unless(excused func(error) bool, err error) error {
	if excused(err) {
		return nil
	}
	return err
}

// sameLogs compares the states and entries of a backend with the model's.
func sameLogs(b backend.Backend, m *Memory, excused func(error) bool) error {
	got, err := b.Replicas()
	if err != nil {
		return unless(excused, err)
	}
	want, _ := m.Replicas()
	if !slices.EqualFunc(got, want, sameReplica) {
		return fmt.Errorf("the replicas are\n%+v\nand should be\n%+v", got, want)
	}
	for _, r := range want {
		for next := r.Base.Index + 1; next <= r.Last; {
			const maxBytes = 64 << 10
			want, _ := m.Entries(r.Group, next, r.Last, maxBytes)
			if got, err := b.Entries(r.Group, next, r.Last, maxBytes); err != nil && !excused(err) {
				return fmt.Errorf("group %d, entries from %d: %w", r.Group, next, err)
			} else if err == nil && !sameEntries(got, want) {
				return fmt.Errorf("group %d: the %d entries read from %d are not the %d that were written", r.Group, len(got), next, len(want))
			}
			next += uint64(len(want))
		}
	}
	return nil
}

func sameReplica(a, b backend.Replica) bool {
	return a.Last == b.Last && bytes.Equal(backend.AppendState(nil, &a.State), backend.AppendState(nil, &b.State))
}

func sameEntries(a, b []backend.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b backend.Entry) bool {
		return a.Index == b.Index && a.Term == b.Term && a.Kind == b.Kind && a.Level == b.Level && bytes.Equal(a.Data, b.Data)
	})
}
