package state

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

// Nearly every idempotency key is new, and Pebble takes tens of microseconds to say so. So each generation has a Bloom filter in memory.
// It only saves looking, so replicas need not agree on it. It is built from the rows in the background: after a start, and whenever the generation has outgrown it.
// The filters of a host have a limit. Beyond that they get fewer bits for each key, so more and more lookups reach Pebble.

const (
	// A filter is built with builtBits for each key, and built again once it has only leastBits, when it errs for one key in 300.
	builtBits, leastBits = 28, 13
	// A key sets bitsPerKey bits in one block, which is a line of the processor's cache.
	bitsPerKey, blockBits = 6, 512
	// firstBlocks is the size of a new generation's filter.
	firstBlocks = 16
)

// bitset is a set of hashes. An empty one may have any.
type bitset [][blockBits / 64]uint64

func hashOfID(key []byte) uint64 { return maphash.Bytes(keySeed, key[idOffset:]) }

// spot returns a hash's block, and a number whose digits name its bits there.
func (b bitset) spot(hash uint64) (_ *[blockBits / 64]uint64, digits uint64) {
	block, rest := bits.Mul64(hash, uint64(len(b)))
	high, low := bits.Mul64(rest, 0x9e3779b185ebca87)
	return &b[block], high ^ low
}

func (b bitset) add(hash uint64) {
	block, digits := b.spot(hash)
	for range bitsPerKey {
		block[digits%blockBits/64] |= 1 << (digits % 64)
		digits /= blockBits
	}
}

// filter is one generation's. Its machine's lock guards it.
type filter struct {
	bitset bitset
	noted  int
	// rebuildAt is the count of keys at which it is worth building again. queued means that a goroutine is to do that.
	rebuildAt uint64
	queued    bool
	// late has the keys that the goroutine's scan does not see. It is nil until that begins.
	late    []uint64
	dropped atomic.Bool
}

func (f *filter) mayHave(hash uint64) bool {
	if len(f.bitset) == 0 {
		return true
	}
	block, digits := f.bitset.spot(hash)
	found := uint64(1)
	for range bitsPerKey {
		found &= block[digits%blockBits/64] >> (digits % 64)
		digits /= blockBits
	}
	return found != 0
}

func (f *filter) add(hash uint64) {
	if len(f.bitset) > 0 {
		f.bitset.add(hash)
	}
	if f.late != nil {
		f.late = append(f.late, hash)
	}
}

func (m *Machine) setBitset(f *filter, b bitset) {
	m.db.filters.note(&f.noted, len(b)*blockBits/8)
	f.bitset, f.rebuildAt = b, uint64(len(b)*blockBits/leastBits)
}

// freeBlocks returns how many blocks a filter can have within the limit.
func (m *Machine) freeBlocks(f *filter) uint64 {
	return uint64(max(m.db.filters.limit-m.db.filters.used.Load()+int64(f.noted), 0)) * 8 / blockBits
}

// beginFilter is for a generation that has no rows.
func (m *Machine) beginFilter(end uint64) {
	f := new(filter)
	m.filters[end] = f
	m.setBitset(f, make(bitset, min(firstBlocks, m.freeBlocks(f))))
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
	defer from.from.Close()
	stopped := func() bool { return f.dropped.Load() || m.db.guard.Files.Fuse.Cause() != nil }
	err := from.scan(idSpace.at(end), idSpace.at(end+1), func(key, _ []byte) bool {
		built.add(hashOfID(key))
		return !stopped()
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && !stopped() {
		for _, hash := range f.late {
			built.add(hash)
		}
		retryAt := f.rebuildAt
		m.setBitset(f, built)
		f.rebuildAt = max(f.rebuildAt, retryAt)
	}
	f.late, f.queued = nil, false
}

// beginBuild returns a snapshot and an empty filter, unless there is no room for one that is much better.
func (m *Machine) beginBuild(f *filter, end uint64) (stored, bitset) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f.dropped.Load() || m.failure != nil || m.awaitWriteBack() != nil {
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
	if blocks*blockBits < 2*keys || 2*blocks < 3*uint64(len(f.bitset)) {
		f.queued = false
		return stored{}, nil
	}
	f.late = []uint64{}
	for _, r := range m.pending.flagged(nil, m.pending.dirty, dirty) {
		if key := r.key(); space(key[0]) == idSpace && numberIn(key) == end {
			f.late = append(f.late, hashOfID(key))
		}
	}
	return stored{m.db.engine.NewSnapshot(), m.stored.group}, make(bitset, blocks)
}
