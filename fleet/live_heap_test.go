package fleet

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// It is not parallel, since it measures the whole process. What earlier tests have left on the heap is taken off.
func TestWhatIsLeftFollowsTheLiveHeap(t *testing.T) {
	const limit, held, slack = 256 << 20, 128 << 20, 32 << 20
	measure := func() Memory {
		runtime.GC()
		runtime.GC() // which empties the pools
		return new(Agent).memory()
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	for _, live := range []int64{held, 0} {
		others := measure().LiveBytes
		state := make([]byte, live)
		m := measure()
		if m.LiveBytes < live || m.LiveBytes > others+live+slack || m.MostBytes != max(limit, memoryLimit()/2) {
			t.Errorf("with %d MiB held, the heap has %d MiB, and may have %d", live>>20, m.LiveBytes>>20, m.MostBytes>>20)
		}
		runtime.KeepAlive(state)
	}
}
