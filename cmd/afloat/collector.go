package main

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Go lets a heap double between collections. That is too little for a small host,
// which then collects all the time, and too much for a large one, whose heap is
// nearly all stored values. We allow a fixed amount of garbage or a quarter of the
// heap, whichever is more, so 2.4 GB of values stay within a 4 GiB machine.
const (
	garbageBytes               = 64 << 20
	minGCPercent, maxGCPercent = 25, 800
)

// tuneCollector follows the heap's size until ctx ends. Setting GOGC turns it off.
func tuneCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; ; {
		metrics.Read(live)
		// Changing the setting stops the world, so small differences are ignored.
		if want := gcPercent(live[0].Value.Uint64()); want < current*9/10 || want > current*11/10 {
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

func gcPercent(liveBytes uint64) int {
	return int(min(max(100*garbageBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
