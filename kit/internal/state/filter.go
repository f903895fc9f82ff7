package state

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// Nearly every idempotency key is new, and looking for it in each stored run takes microseconds. So each generation of
// keys (ids.go) has a Bloom filter in memory. A filter only saves lookups, so replicas need not agree on it. It is
// built from the rows in the background: after a start, and whenever the generation has outgrown it.
//
// A host's filters share a memory limit. At that limit they get fewer bits for each key, so more lookups reach the
// database.

const (
	// A filter is built with builtBits bits for each key. It is rebuilt once it is down to leastBits, at which one
	// lookup in 300 is a false positive.
	builtBits, leastBits = 28, 13
	blockBits            = 8 * sorted.FilterBlockBytes
	// firstBlocks is the initial size, in blocks, of a Bloom filter of idempotency keys.
	firstBlocks = 16
)

func hashOfID(key []byte) uint64 { return maphash.Bytes(keySeed, key[idOffset:]) }

// filter is the Bloom filter of one generation of idempotency keys, which are the keys that expire together. Machine.mu
// guards it.
type filter struct {
	bitset sorted.Filter
	noted  int
	// rebuildAt is the number of keys at which the filter should be rebuilt. queued means that a goroutine has been
	// started to rebuild it.
	rebuildAt uint64
	queued    bool
	// late has the hashes of the keys that a rebuild's scan will miss, because they are not in its snapshot. It is nil
	// unless a rebuild is scanning.
	late    []uint64
	dropped atomic.Bool
}

func (f *filter) mayHave(hash uint64) bool { return f.bitset.MayHave(hash) }

func (f *filter) add(hash uint64) {
	f.bitset.Add(hash)
	if f.late != nil {
		f.late = append(f.late, hash)
	}
}

func (m *Machine) setBitset(f *filter, b sorted.Filter) {
	m.db.filters.note(&f.noted, len(b))
	f.bitset, f.rebuildAt = b, uint64(8*len(b)/leastBits)
}

// freeBlocks returns the most blocks that f can have without exceeding the host's memory limit for filters.
func (m *Machine) freeBlocks(f *filter) uint64 {
	return uint64(max(m.db.filters.limit-m.db.filters.used.Load()+int64(f.noted), 0)) * 8 / blockBits
}

// beginFilter creates the empty Bloom filter for the idempotency keys that expire by the time end.
func (m *Machine) beginFilter(end uint64) {
	f := new(filter)
	m.filters[end] = f
	m.setBitset(f, make(sorted.Filter, sorted.FilterBlockBytes*min(firstBlocks, m.freeBlocks(f))))
}

func (m *Machine) dropFilter(end uint64) {
	f := m.filters[end]
	f.dropped.Store(true)
	m.setBitset(f, nil)
	delete(m.filters, end)
}

// tendFilters starts rebuilding the filters that are missing or outgrown. It runs only after a batch, so an idle group
// never scans its keys.
func (m *Machine) tendFilters() {
	var keys uint64
	for _, g := range m.head.generations {
		keys += g.count
	}
	m.db.keys.note(&m.keysNoted, int(keys))
	for _, g := range m.head.generations {
		if f := m.filters[g.end]; g.count >= f.rebuildAt && !f.queued {
			f.queued = true
			m.db.watching.Go(func() { m.buildFilter(f, g.end) })
		}
	}
}

// buildFilter rebuilds the Bloom filter for the idempotency keys that expire by the time end. A host builds only one
// filter at a time. A read error is ignored here, because it has either stopped the database, or will be met again by a
// command.
func (m *Machine) buildFilter(f *filter, end uint64) {
	select {
	case m.db.building <- struct{}{}:
		defer func() { <-m.db.building }()
	case <-m.db.Failed():
		return
	}
	from, built := m.beginBuild(f, end)
	if built == nil {
		return
	}
	defer from.close()
	stopped := func() bool { return f.dropped.Load() || m.db.guard.Files.Fuse.Cause() != nil }
	err := from.scan(idSpace.at(end), idSpace.at(end+1), func(key, _ []byte) bool {
		built.Add(hashOfID(key))
		return !stopped()
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && !stopped() {
		for _, hash := range f.late {
			built.Add(hash)
		}
		retryAt := f.rebuildAt
		m.setBitset(f, built)
		f.rebuildAt = max(f.rebuildAt, retryAt)
	}
	f.late, f.queued = nil, false
}

// beginBuild returns a snapshot to scan, and an empty filter to fill. The filter is nil if there is no memory for one
// that is much better than the current one.
func (m *Machine) beginBuild(f *filter, end uint64) (stored, sorted.Filter) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f.dropped.Load() || m.failure != nil {
		return stored{}, nil
	}
	var keys uint64
	for _, g := range m.head.generations {
		if g.end == end {
			keys = g.count
		}
	}
	fairBits := min(builtBits, 8*float64(m.db.filters.limit)/float64(max(m.db.keys.used.Load(), 1)))
	blocks := min(max(uint64(fairBits*float64(keys))/blockBits, firstBlocks), m.freeBlocks(f))
	f.rebuildAt = keys + keys/4 + 1
	if blocks*blockBits < 2*keys || 2*blocks < 3*uint64(len(f.bitset)/sorted.FilterBlockBytes) {
		f.queued = false
		return stored{}, nil
	}
	if f.late = m.pending.appendIDs(make([]uint64, 0, len(m.pending.dirty)), end); m.writing != nil {
		f.late = m.writing.rows.appendIDs(f.late, end)
	}
	return m.stored.snapshot(), make(sorted.Filter, sorted.FilterBlockBytes*blocks)
}

// appendIDs appends the hashes of a generation's idempotency keys that are dirty in this table.
func (t *table) appendIDs(hashes []uint64, end uint64) []uint64 {
	for _, p := range t.dirty {
		if r := t.at(p); r.is(dirty) && space(r.key()[0]) == idSpace && numberIn(r.key()) == end {
			hashes = append(hashes, hashOfID(r.key()))
		}
	}
	return hashes
}
