package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestWhatIsLeftFollowsTheLiveHeap(t *testing.T) {
	const limit, held, slack = 256 << 20, 128 << 20, 32 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	for _, live := range []int64{held, 0} {
		state := make([]byte, live)
		runtime.GC()
		if heap, left := Measure(); heap < live || heap > live+slack || left > limit-live || left < limit-live-slack {
			t.Errorf("with %d MiB held, the heap has %d MiB, and %d are left", live>>20, heap>>20, left>>20)
		}
		runtime.KeepAlive(state)
	}
}

func BenchmarkMeasure(b *testing.B) {
	for b.Loop() {
		Measure()
	}
}
