package backendtest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// This file checks the parts of the contract that apply when no fault is injected.

// span returns n entries from an index on.
func (w workload) span(first uint64, n, size int) (entries []backend.Entry) {
	for i := range n {
		entries = append(entries, w.entry(first+uint64(i), size))
	}
	return entries
}

func (w workload) based(group backend.GroupID, base uint64) *backend.State {
	return w.state(group, base, backend.Snapshot{})
}

// checkUpdates applies a fixed list of edge cases of Update, and reopens the backend after each.
func checkUpdates(r *rig) error {
	w, m := newWorkload(r.seed), NewMemory()
	cases := []struct {
		name    string
		updates []backend.Update
	}{
		{"an empty batch", nil},
		{"erasing what is not stored", []backend.Update{{Group: 1, Erase: true}}},
		{"new groups", []backend.Update{
			{Group: 2, State: w.based(2, 0), Entries: w.span(1, 3, 10)},
			{Group: 1, State: w.based(1, 0), Entries: w.span(1, 20, 10)}}},
		{"a cut alone", []backend.Update{{Group: 1, Cut: 15}}},
		{"a cut past the end", []backend.Update{{Group: 1, Cut: 99}}},
		{"a cut, a base and entries", []backend.Update{{Group: 1, Cut: 9, State: w.based(1, 4), Entries: w.span(9, 2, 0)}}},
		{"a cut of what the same batch appended", []backend.Update{
			{Group: 1, Entries: w.span(11, 5, 10)}, {Group: 1, Cut: 13, Entries: w.span(13, 1, 10)}}},
		{"a base past a cut", []backend.Update{{Group: 1, Cut: 7, State: w.based(1, 8), Entries: w.span(9, 1, 10)}}},
		{"a cut of everything", []backend.Update{{Group: 1, Cut: 1}}},
		{"a base past the end", []backend.Update{{Group: 1, State: w.based(1, 50)}}},
		{"an entry of several MiB", []backend.Update{{Group: 1, Entries: w.span(51, 1, 3<<20)}}},
		{"a group begun again", []backend.Update{{Group: 1, Erase: true, State: w.based(1, 0), Entries: w.span(1, 2, 10)}}},
		{"a tombstone", []backend.Update{{Group: 2, Erase: true, State: &backend.State{Group: 2, Removed: backend.Dissolved}}}},
		{"an erasure", []backend.Update{{Group: 1, Erase: true}}},
	}
	if err := r.create(nothing); err != nil {
		return err
	}
	for i, c := range cases {
		err := r.reopen(func(b backend.Backend) error {
			if err := same(b, m); err != nil {
				return fmt.Errorf("on reopening before it: %w", err)
			}
			batch := backend.Batch{Sequence: uint64(i/2 + 1), Updates: c.updates} // a sequence may repeat
			return errors.Join(m.Apply(batch), b.Apply(batch), same(b, m), reclaimAll(b), same(b, m), b.Sync())
		})
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return r.reopen(func(b backend.Backend) error { return same(b, m) })
}

func same(b backend.Backend, m *Memory) error {
	if b.Sequence() != m.Sequence() {
		return fmt.Errorf("the sequence is %d, not %d", b.Sequence(), m.Sequence())
	}
	for _, group := range groups {
		want, wantErr := m.Replica(group)
		if got, err := b.Replica(group); !errors.Is(err, wantErr) || err == nil && !sameReplica(got, want) {
			return fmt.Errorf("group %d is %+v (%v), not %+v (%v)", group, got, err, want, wantErr)
		}
	}
	return sameLogs(b, m, never)
}

func reclaimAll(b backend.Backend) error {
	for range 100_000 {
		if more, err := b.Reclaim(); !more || err != nil {
			return err
		}
	}
	return errors.New("there is always more to reclaim")
}

func checkReads(r *rig) error {
	w, m := newWorkload(r.seed), NewMemory()
	batch := backend.Batch{Sequence: 1, Updates: []backend.Update{
		{Group: 1, State: w.based(1, 0), Entries: w.span(1, 5, 68)},
		{Group: 1, State: w.based(1, 2), Entries: w.span(6, 3, 68)},
		{Group: 2, State: w.based(2, 4)},
	}}
	return r.create(func(b backend.Backend) error {
		if err := errors.Join(m.Apply(batch), b.Apply(batch)); err != nil {
			return err
		}
		for group := range backend.GroupID(3) {
			for first := range uint64(10) {
				for _, last := range []uint64{first, first + 1, first + 4, math.MaxUint64} {
					for _, maxBytes := range []int{0, 1, 100, 101, 200, math.MaxInt} {
						want, wantErr := m.Entries(group, first, last, maxBytes)
						if got, err := b.Entries(group, first, last, maxBytes); !errors.Is(err, wantErr) || !sameEntries(got, want) {
							return fmt.Errorf("Entries(%d, %d, %d, %d) gave %d entries (%v), not the model's %d (%v)",
								group, first, last, maxBytes, len(got), err, len(want), wantErr)
						}
					}
				}
			}
		}
		return nil
	})
}

func checkBlobs(r *rig) error {
	w := newWorkload(r.seed)
	full, tail := w.bytes(backend.ChunkBytes), w.bytes(10)
	a, c, d := backend.BlobID{Group: 2, Number: 9}, backend.BlobID{Group: 2, Number: 10}, backend.BlobID{Group: 10, Number: 1}
	listed := func(b backend.Backend, want ...backend.Blob) error {
		if got, err := b.Blobs(); err != nil || !slices.Equal(got, want) {
			return fmt.Errorf("the blobs are %v (%v), not %v", got, err, want)
		}
		return nil
	}
	holds := func(b backend.Backend, blob backend.BlobID, n int, want []byte, wantErr error) error {
		if got, err := b.Chunk(blob, n); !errors.Is(err, wantErr) || !bytes.Equal(got, want) {
			return fmt.Errorf("chunk %d of blob %v is %d bytes (%v), not the %d expected (%v)", n, blob, len(got), err, len(want), wantErr)
		}
		return nil
	}
	err := r.create(func(b backend.Backend) error {
		return errors.Join(b.DeleteBlob(a), listed(b), holds(b, a, 0, nil, backend.ErrNotFound),
			b.AppendChunk(d, 0, tail), b.AppendChunk(c, 0, tail), b.AppendChunk(a, 0, full),
			b.Apply(backend.Batch{Updates: []backend.Update{{Group: 2, State: w.based(2, 0)}, {Group: 2, Erase: true}}}), b.Sync())
	})
	if err != nil {
		return err
	}
	return r.reopen(func(b backend.Backend) error {
		return errors.Join(b.AppendChunk(a, 1, tail),
			listed(b, backend.Blob{BlobID: a, Chunks: 2}, backend.Blob{BlobID: c, Chunks: 1}, backend.Blob{BlobID: d, Chunks: 1}),
			holds(b, a, 0, full, nil), holds(b, a, 1, tail, nil), holds(b, a, 2, nil, backend.ErrNotFound),
			b.DeleteBlob(c), b.DeleteBlob(a), holds(b, a, 0, nil, backend.ErrNotFound),
			b.AppendChunk(a, 0, tail), holds(b, a, 0, tail, nil), holds(b, a, 1, nil, backend.ErrNotFound),
			listed(b, backend.Blob{BlobID: a, Chunks: 1}, backend.Blob{BlobID: d, Chunks: 1}))
	})
}

func checkIdentity(r *rig) error {
	if err := r.reopen(nothing); !errors.Is(err, backend.ErrDamaged) {
		return fmt.Errorf("opening a missing folder gave %v, not ErrDamaged", err)
	}
	if err := r.fs.MkdirAll(r.dir); err != nil {
		return err
	}
	if err := r.reopen(nothing); !errors.Is(err, backend.ErrDamaged) {
		return fmt.Errorf("opening an empty folder gave %v, not ErrDamaged", err)
	}
	h := newHistory(r.seed)
	if err := r.create(func(b backend.Backend) error { return errors.Join(h.run(b, 10), h.sync(b)) }); err != nil {
		return err
	}
	other := r.options()
	other.Instance++
	err := r.unchanged(func() error {
		if r.with(other, nothing) == nil {
			return errors.New("it opened another instance's folder")
		}
		if r.create(nothing) == nil {
			return errors.New("it created an instance over another")
		}
		return nil
	})
	return errors.Join(err, r.reopen(h.recovered))
}

// unchanged runs f, and fails if that changed any of the backend instance's files.
func (r *rig) unchanged(f func() error) error {
	before, err := r.files()
	if err = errors.Join(err, f()); err != nil {
		return err
	}
	after, err := r.files()
	if err == nil && !maps.EqualFunc(before, after, bytes.Equal) {
		return errors.New("the files were changed")
	}
	return err
}

func checkReadOnly(r *rig) error {
	h := newHistory(r.seed)
	if err := r.create(func(b backend.Backend) error { return h.run(b, 80) }); err != nil {
		return err
	}
	if r.sim != nil {
		r.sim.PowerLoss() // there may now be a torn tail, which must not be cut
	}
	o := r.options()
	o.ReadOnly = true
	return r.unchanged(func() error {
		return r.with(o, func(b backend.Backend) error {
			if err := h.recovered(b); err != nil {
				return err
			}
			_, _ = b.Reclaim()
			if h.apply(b) == nil || h.appendChunk(b) == nil {
				return errors.New("it accepted a write")
			}
			return nil
		})
	})
}

// checkCanonical compares a backend's export with the model's, byte for byte. Any two backends that pass therefore
// export the same bytes.
func checkCanonical(r *rig) error {
	h := newHistory(r.seed)
	err := r.create(nothing)
	for round := 0; round < 3 && err == nil; round++ {
		err = r.reopen(func(b backend.Backend) error {
			err := h.recovered(b)
			for i := 0; i < 8 && err == nil; i++ {
				err = errors.Join(h.run(b, 10), same(b, h.latest()))
			}
			return errors.Join(err, h.sync(b))
		})
	}
	if err != nil {
		return err
	}
	m := h.latest()
	data := h.bytes(backend.ChunkBytes + 100)
	blob := backend.BlobID{Group: 77, Number: 1 << 40}
	state := h.state(blob.Group, 5, backend.Snapshot{Blob: blob.Number, Size: int64(len(data)), Sum: sha256.Sum256(data)})
	install := func(b backend.Backend) error {
		return errors.Join(b.AppendChunk(blob, 0, data[:backend.ChunkBytes]), b.AppendChunk(blob, 1, data[backend.ChunkBytes:]),
			b.Apply(backend.Batch{Sequence: b.Sequence(), Updates: []backend.Update{{Group: blob.Group, State: state}}}))
	}
	var want bytes.Buffer
	exports := func(b backend.Backend) error {
		var got bytes.Buffer
		if err := backend.Export(&got, b); err != nil || bytes.Equal(got.Bytes(), want.Bytes()) {
			return err
		}
		return errors.New("its canonical bytes are not the model's")
	}
	imported := r.beside("imported")
	return errors.Join(install(m), backend.Export(&want, m),
		r.reopen(func(b backend.Backend) error { return errors.Join(install(b), exports(b)) }),
		imported.create(func(b backend.Backend) error { return backend.Import(bytes.NewReader(want.Bytes()), b) }),
		imported.reopen(exports))
}
