// Package memory measures how much memory this process uses, and how much more it could take.
package memory

import (
	"math"
	"runtime/metrics"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// cgroupLimit is read once, since that takes a look at every mount.
var cgroupLimit = sync.OnceValues(memlimit.FromCgroup)

// Measure returns the live heap as of the last collection, and what is left under the tightest of GOMEMLIMIT, the control group's limit,
// the limits on the process's data and address space, and the machine's available memory. left is at least 1, or 0 if no limit is known.
func Measure() (heap, left int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	// The heap grows first into its free pages, which are resident, and then into those that it has released, which are only mapped.
	live, goLimit, mapped, free, released := value(0), value(1), value(2), value(3), value(4)
	within := func(limit, used, reusable uint64) {
		if room := max(1, int64(limit)-int64(used)+int64(reusable)); limit < math.MaxInt64/2 && (left == 0 || room < left) {
			left = room
		}
	}
	within(goLimit, mapped, free+released)

	proc, err := procfs.NewDefaultFS() // Only Linux has one.
	if err != nil {
		return int64(live), left
	}
	if machine, err := proc.Meminfo(); err == nil && machine.MemAvailableBytes != nil {
		within(*machine.MemAvailableBytes, 0, free)
	}
	self, err := proc.Self()
	if err != nil {
		return int64(live), left
	}
	uses, _ := self.NewStatus() // If this fails, the limits count in full.
	if limit, err := cgroupLimit(); err == nil {
		within(limit, uses.VmRSS, free)
	}
	if limits, err := self.Limits(); err == nil {
		within(limits.DataSize, uses.VmData, free+released)
		within(limits.AddressSpace, uses.VmSize, free+released)
	}
	return int64(live), left
}
