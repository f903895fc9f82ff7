package afloat

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/afloat-raft/afloat/internal/timerslack"
)

// Go lets a heap double between collections. That is too little for a small host,
// which then collects all the time, and too much for a large one, whose heap is
// nearly all stored values. What a collection costs depends on the pointers that it
// follows, hardly on the bytes between them. So we allow garbage in proportion to the
// pointers, but at least a fixed amount, and beyond that a quarter of the heap at most.
// 2.4 GB of values stay within a 4 GiB machine, and 5 GB of large ones need 100 MB more.
const (
	garbageBytes, garbagePerScannedByte = 64 << 20, 6
	minGCPercent, maxGCPercent          = 2, 800
)

// TuneCollector keeps adjusting Go's garbage collector to the size of the heap, until ctx ends. Run it in a goroutine
// of its own. It does nothing if GOGC is set. A host never calls it, because the setting affects the whole process.
//
// Use it if the state machines fill much of the machine's memory. A host with 2.4 GB of values then peaked at 3,416
// MiB, whereas Go's default lets the heap double. A small heap gains nothing. See journal/design/collector.md.
func TuneCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	var live, scanned uint64
	for current := 0; ; {
		if metrics.Read(heap); heap[0].Value.Uint64() != live { // only after a collection: later, the scan metric counts garbage too
			live, scanned = heap[0].Value.Uint64(), heap[1].Value.Uint64()
		}
		// Changing the setting stops the world, so small differences are ignored.
		if want := gcPercent(live, scanned); want < current*9/10 || want > current*11/10 {
			debug.SetGCPercent(want)
			current = want
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

func gcPercent(liveBytes, scannedBytes uint64) int {
	garbage := max(garbageBytes, min(garbagePerScannedByte*scannedBytes, liveBytes/4))
	return int(min(max(100*garbage/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// RelaxTimers lets the kernel fire the process's timers up to a millisecond late, so that Go's runtime wakes far
// fewer threads. Requests in a healthy cluster wait for no timer. It needs Linux and a program built without cgo, and
// otherwise returns [errors.ErrUnsupported].
//
// Under a light load it saves about a quarter of a host's CPU time, and shortens writes and reads. A host never calls
// it, because the setting affects the whole process and its children. Call it unless the program needs more exact
// timers. See journal/design/timer-slack.md.
func RelaxTimers() error { return timerslack.Relax() }
