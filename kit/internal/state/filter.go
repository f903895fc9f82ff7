package state

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// Nearly every idempotency key is new, and to ask each run of a shelf takes microseconds. So each generation has a Bloom filter in memory.
// It only saves looking, so replicas need not agree on it. It is built from the rows in the background: after a start, and whenever the generation has outgrown it.
// The filters of a host have a limit. Beyond that they get fewer bits for each key, so more and more lookups reach the shelves.

const (
	// A filter is built with builtBits for each key, and built again once it has only leastBits, when it errs for one key in 300.
	builtBits, leastBits = 28, 13
	blockBits            = 8 * sorted.FilterBlockBytes
	// firstBlocks is the size of a new generation's filter.
	firstBlocks = 16
)

func hashOfID(key []byte) uint64 { return maphash.Bytes(keySeed, key[idOffset:]) }

// filter is one generation's. Its machine's lock guards it.
type filter struct {
	bitset sorted.Filter
	noted  int
	// rebuildAt is the count of keys at which it is worth building again. queued means that a goroutine is to do that.
	rebuildAt uint64
	queued    bool
	// late has the keys that the goroutine's scan does not see. It is nil until that begins.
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

// freeBlocks returns how many blocks a filter can have within the limit.
func (m *Machine) freeBlocks(f *filter) uint64 {
	return uint64(max(m.db.filters.limit-m.db.filters.used.Load()+int64(f.noted), 0)) * 8 / blockBits
}

// beginFilter is for a generation that has no rows.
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

// tendFilters follows each batch, so an idle group reads none of its keys.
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

// buildFilter waits until the host builds no other. A failed read has stopped the database, or is met again by a command.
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

// beginBuild returns a snapshot and an empty filter, unless there is no room for one that is much better.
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

// appendIDs appends the hashes of a generation's dirty rows.
func (t *table) appendIDs(hashes []uint64, end uint64) []uint64 {
	for _, p := range t.dirty {
		if r := t.at(p); r.is(dirty) && space(r.key()[0]) == idSpace && numberIn(r.key()) == end {
			hashes = append(hashes, hashOfID(r.key()))
		}
	}
	return hashes
}
