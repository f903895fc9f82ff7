package pebbledb

import (
	"sync"
	"testing"
	"testing/synctest"
)

// The kit's groups write side by side. A writer that is not woken leaves the bubble deadlocked.
func TestOneMeasurementWakesEveryWriterThatWaitsForLevel0(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler()
		s.depth.Store(StopDepth)
		var writers sync.WaitGroup
		for range 3 {
			writers.Go(func() {
				if s.AwaitRoom(nil); s.depth.Load() >= StopDepth {
					t.Error("a writer has not waited")
				}
			})
		}
		synctest.Wait()
		s.depth.Store(0)
		signal(s.measured)
		writers.Wait()
	})
}
