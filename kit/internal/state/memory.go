package state

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
)

// All groups of a host share two pools of memory. Whoever finds one over its limit takes memory from the machines in turn, so an idle group gives way to a busy one.

// pool is the memory for one of every machine's tables.
type pool struct {
	limit int64
	used  atomic.Int64
	// turn counts the machines that were asked to shed memory.
	turn atomic.Uint64
}

// note sets how much of the pool one user has.
func (p *pool) note(noted *int, bytes int) {
	if bytes != *noted {
		p.used.Add(int64(bytes - *noted))
		*noted = bytes
	}
}

// memory is a database's part in that.
type memory struct {
	cached, pending pool
	// filters is the memory of those, and keys counts the idempotency keys that they are for. building is full while one is built.
	filters, keys pool
	building      chan struct{}
	// writers has a place for each write-back that may run although nobody waits for it.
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

// next returns the machine whose turn it is, and how many there are.
func (mem *memory) next(p *pool) (_ *Machine, count int) {
	mem.machinesMu.RLock()
	defer mem.machinesMu.RUnlock()
	if count = len(mem.machines); count == 0 {
		return nil, 0
	}
	return mem.machines[p.turn.Add(1)%uint64(count)], count
}

// shedShare is the part of its cache that a machine looks through in one turn, up to shedChunks.
const shedShare, shedChunks = 16, 64

// trim brings the pools within their limits. It passes over a machine that is busy, since that calls trim when it is done.
// It waits only for the machine that has just applied, if any, whose lock the building of a filter may hold for a moment.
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

// account tells the pools what the machine holds.
func (m *Machine) account() {
	m.db.cached.note(&m.cachedNoted, m.cached.bytes())
	m.db.pending.note(&m.pendingNoted, m.pending.bytes())
}

// compact reclaims some of the room of records that have grown or shrunk.
func (m *Machine) compact() {
	t := &m.cached
	for n := 0; n < shedChunks && len(t.chunks) > 1 && 2*t.deadBytes > t.chunkedBytes; n++ {
		t.recycle(false)
	}
}

// dropRows forgets all that is in memory. The machine then serves nothing, and gives this reason.
func (m *Machine) dropRows(why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_ = m.awaitWriteBack() // Its rows are dropped too.
	m.writing, m.durable, m.durableNumber = nil, afloat.Stamp{}, m.writeBacks
	m.failure, m.version = why, m.version+1
	m.cached, m.pending, m.ordered, m.forgotten = table{}, table{}, nil, false
	for end := range m.filters {
		m.dropFilter(end)
	}
	m.db.keys.note(&m.keysNoted, 0)
	m.account()
}
