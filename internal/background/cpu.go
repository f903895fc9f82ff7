package background

import (
	"runtime"
	"sync/atomic"
	"time"
)

// While background work could fill every processor, all of it rests for the last part of each period.
const period, rest = 4 * time.Millisecond, time.Millisecond

// CPU keeps background work from starving a host's connections. Go polls the network
// only when a processor has nothing to run, or else every 10 ms, and lets each goroutine
// run for 10 ms at a time. Jobs that rested in turns would never leave a processor idle,
// so they all rest at the same moments. The zero value is ready for use by any goroutine.
type CPU struct{ running atomic.Int64 }

var (
	epoch = time.Now()
	// cores is read once, since asking takes the scheduler's lock.
	cores = int64(runtime.GOMAXPROCS(0))
)

// Run counts a job as running while it calls it.
func (c *CPU) Run(job func()) {
	c.running.Add(1)
	defer c.running.Add(-1)
	job()
}

// Yield is called by a job after each small piece of its work. It may sleep for a millisecond.
func (c *CPU) Yield() {
	if left := period - time.Since(epoch)%period; left <= rest && c.running.Load() >= cores {
		time.Sleep(left)
	}
}
