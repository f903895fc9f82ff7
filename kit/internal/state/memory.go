package state

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
)

// All groups of a host share two pools of memory: one for cached rows, and one for pending changes. A goroutine that
// finds a pool over its limit makes the machines give up memory in round-robin order, so an idle group gives way to a
// busy one.

// pool accounts for one use of memory across all of a host's machines.
type pool struct {
	limit int64
	used  atomic.Int64
	// turn is the round-robin position among the machines that are asked to give up memory.
	turn atomic.Uint64
}

// note records that one user of the pool now has the given number of bytes. *noted is that user's previous amount, and
// is updated.
func (p *pool) note(noted *int, bytes int) {
	if bytes != *noted {
		p.used.Add(int64(bytes - *noted))
		*noted = bytes
	}
}

// memory has a database's pools, and the machines that share them.
type memory struct {
	cached, pending pool
	// unwritten counts the changes that the database lacks, for which its disk must keep room. It has no limit.
	unwritten pool
	// filters accounts for the Bloom filters of idempotency keys, and keys counts the keys that they cover. building is
	// a semaphore that lets one filter be built at a time.
	filters, keys pool
	building      chan struct{}
	// writers is a semaphore that limits the background writes of changed rows to the database. A write that somebody
	// is waiting for bypasses it.
	writers chan struct{}

	machinesMu sync.RWMutex
	machines   []*Machine
}

func (mem *memory) enrol(m *Machine) {
	mem.machinesMu.Lock()
	defer mem.machinesMu.Unlock()
	mem.machines = append(mem.machines, m)
}

func (mem *memory) discharge(m *Machine) {
	mem.machinesMu.Lock()
	defer mem.machinesMu.Unlock()
	mem.machines = slices.DeleteFunc(mem.machines, func(other *Machine) bool { return other == m })
}

// HasOpenMachines reports whether some machine has not been closed.
func (mem *memory) HasOpenMachines() bool {
	mem.machinesMu.RLock()
	defer mem.machinesMu.RUnlock()
	return len(mem.machines) > 0
}

// next returns the machine whose turn it is to give up memory from a pool, and the number of machines.
func (mem *memory) next(p *pool) (_ *Machine, count int) {
	mem.machinesMu.RLock()
	defer mem.machinesMu.RUnlock()
	if count = len(mem.machines); count == 0 {
		return nil, 0
	}
	return mem.machines[p.turn.Add(1)%uint64(count)], count
}

// Each time that a machine is asked to give up memory, it looks for rows to evict in 1/shedShare of its cache, and in
// at most shedChunks chunks.
const shedShare, shedChunks = 16, 64

// trim brings the pools within their limits. It skips a machine that is locked, since that machine calls trim itself
// when it is done. It waits only for applied, the machine that has just applied a batch, if any. The building of a
// filter may hold that one's lock for a moment.
func (mem *memory) trim(applied *Machine) {
	mem.trimPool(&mem.pending, applied, (*Machine).shedPending)
	mem.trimPool(&mem.cached, applied, (*Machine).shedCached)
}

func (mem *memory) trimPool(p *pool, applied *Machine, shed func(*Machine)) {
	for turns := 0; p.used.Load() > p.limit; turns++ {
		m, count := mem.next(p)
		if turns >= 2*shedShare*count {
			return
		}
		if m == applied {
			m.mu.Lock()
		} else if !m.mu.TryLock() {
			continue
		}
		if m.failure == nil && (m.writing == nil || turns >= count) { // To shed could mean waiting for that write-back, so all others come first.
			shed(m)
		}
		m.account()
		m.mu.Unlock()
	}
}

func (m *Machine) shedPending() {
	if m.pending.count > 0 {
		m.failure = m.beginWriteBack(false)
	}
}

func (m *Machine) shedCached() {
	t := &m.cached
	if 2*t.dirtyBytes > t.chunkedBytes || len(t.chunks) == 1 && t.dirtyBytes > 0 || m.mustWriteBack() {
		m.failure = m.beginWriteBack(false)
	}
	if m.writing != nil {
		m.writing.indexCopies()
	}
	for n := min(1+len(t.chunks)/shedShare, shedChunks); n > 0 && len(t.chunks) > 0; n-- {
		t.recycle(true)
	}
}

// account reports the machine's current use of memory to the pools.
func (m *Machine) account() {
	m.db.cached.note(&m.cachedNoted, m.cached.bytes())
	m.db.pending.note(&m.pendingNoted, m.pending.bytes())
	unwritten := m.cached.dirtyBytes + m.pending.dirtyBytes
	if m.writing != nil {
		unwritten += m.writing.rows.chunkedBytes
	}
	m.db.unwritten.note(&m.unwrittenNoted, unwritten)
}

// compact reclaims some of the cache's dead space, which records leave behind when they change size.
func (m *Machine) compact() {
	t := &m.cached
	for n := 0; n < shedChunks && len(t.chunks) > 1 && 2*t.deadBytes > t.chunkedBytes; n++ {
		t.recycle(false)
	}
}

// dropRows discards all of the machine's rows and filters in memory. The machine then fails every call with why.
func (m *Machine) dropRows(why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_ = m.awaitWriteBack() // Its rows are dropped too.
	m.writing, m.durable, m.durableNumber = nil, afloat.Stamp{}, m.writeBacks
	m.failure, m.version = why, m.version+1
	m.cached, m.pending, m.ordered, m.forgotten = table{}, table{}, nil, false
	m.newTimers = newTimers{}
	for end := range m.filters {
		m.dropFilter(end)
	}
	m.db.keys.note(&m.keysNoted, 0)
	m.account()
}
