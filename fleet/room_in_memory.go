package fleet

import (
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/internal/memory"
)

// A host that runs out of memory loses all of its replicas, so a repair counts memory as well as disk. Nothing says how much one state
// machine takes. Its snapshot may be far smaller than that, and its log far larger. So the heap of the leader's host is shared
// out among that host's replicas, by what each has stored. See journal/design/self-healing.md.

const (
	// spareMemory is what a host is to have left, for garbage and for the copies on their way.
	spareMemory = 64 << 20
	// maxHeapPerStoredByte keeps a heap that is mostly something else from being put down to small replicas.
	maxHeapPerStoredByte = 8
)

// Memory is what a host says of its process's memory. It is zero on f88932a2.
type Memory struct {
	// FreeBytes is how much more it could take, or 0 if that is not known.
	FreeBytes int64 `json:"free_bytes,omitempty"`
	// HeapBytes is its live heap, and StoredBytes the size of the snapshots and logs of its replicas whose state is in that heap.
	HeapBytes   int64 `json:"heap_bytes,omitempty"`
	StoredBytes int64 `json:"stored_bytes,omitempty"`
	// OnDisk are the kinds whose state is not.
	OnDisk []string `json:"on_disk,omitempty"`
}

func (a *Agent) measureMemory(groups []afloat.GroupStatus) (m Memory) {
	m.HeapBytes, m.FreeBytes = memory.Measure()
	for _, kind := range a.config.Kinds {
		if kind.New == nil {
			m.OnDisk = append(m.OnDisk, kind.Name)
		}
	}
	for i := range groups {
		if g := &groups[i]; !slices.Contains(m.OnDisk, g.Kind) {
			m.StoredBytes += g.SnapshotBytes + g.LogBytes
		}
	}
	return m
}

// needsMemory estimates what a new replica would add to a host's memory, with a quarter more for the collector.
func (r room) needsMemory(host afloat.HostID, group afloat.GroupID) int64 {
	lead, size := r.leads[group], r.sizeOf(group)
	state := size.snapshot + size.log
	if lead == nil || slices.Contains(r.reports[host].Memory.OnDisk, lead.Kind) || r.copied(host, group) >= state {
		return 0
	}
	if leader := r.reports[lead.Leader]; leader != nil && leader.Memory.StoredBytes > 0 && !slices.Contains(leader.Memory.OnDisk, lead.Kind) {
		perByte := min(maxHeapPerStoredByte, float64(leader.Memory.HeapBytes)/float64(leader.Memory.StoredBytes))
		state = max(size.snapshot, int64(perByte*float64(state)))
	}
	return state + state/4
}

// fitsMemory reports whether a host that answers can hold one more replica. One that gives no figure must not block a repair.
func (r room) fitsMemory(host afloat.HostID, group afloat.GroupID) bool {
	free := r.reports[host].Memory.FreeBytes
	return free == 0 || r.promisedMemory[host]+r.needsMemory(host, group)+spareMemory <= free
}
