package fleet

import (
	"cmp"
	"math"
	"runtime/metrics"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Memory describes the heap of a host's process, and its limit.
type Memory struct {
	// LiveBytes were in use at the last garbage collection.
	LiveBytes int64 `json:"live_bytes"`
	// MostBytes may be in use before the process risks being ended for want of memory.
	MostBytes int64 `json:"most_bytes"`
	// LimitBytes is all the memory that the process may use. It is 0 up to version 0.1.0.
	LimitBytes int64 `json:"limit_bytes,omitzero"`
	// Kinds are the kinds of state machine whose states the host keeps in memory.
	Kinds []string `json:"kinds,omitempty"`
}

// limit returns LimitBytes, or the most that it can be.
func (m Memory) limit() int64 { return cmp.Or(m.LimitBytes, 2*min(m.MostBytes, math.MaxInt64/2)) }

// memoryLimit is the smallest of the machine's memory, the limit of the process's cgroup, and its RLIMIT_DATA.
var memoryLimit = sync.OnceValue(func() int64 {
	least := uint64(math.MaxInt64)
	for _, source := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, dataLimit} {
		if limit, err := source(); err == nil {
			least = min(least, limit)
		}
	}
	return int64(least)
})

func (a *Agent) memory() Memory {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(heap)
	// Go lets a heap double between collections, unless GOMEMLIMIT keeps it lower.
	m := Memory{LiveBytes: int64(heap[0].Value.Uint64()), MostBytes: memoryLimit() / 2, LimitBytes: memoryLimit()}
	if soft := int64(heap[1].Value.Uint64()); soft <= memoryLimit() {
		m.MostBytes = max(m.MostBytes, soft)
	}
	for i := range a.config.Kinds {
		if kind := &a.config.Kinds[i]; kind.Sync == nil && kind.Name != directoryKind { // the directory is small, and must never be refused a host
			m.Kinds = append(m.Kinds, kind.Name)
		}
	}
	return m
}
