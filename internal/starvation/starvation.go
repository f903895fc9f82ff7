// Package starvation measures how long this process's threads wait for a processor, as they do under a tight quota or beside greedy neighbours.
// It reads Linux's scheduler statistics. Where there are none, no thread seems to wait. It also times the processor itself, which may be throttled,
// or shared with other machines by a hypervisor.
package starvation

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// period is the least time over which a figure is taken.
const period = 250 * time.Millisecond

// Meter is safe for concurrent use. Its zero value is ready, and it costs nothing between calls.
type Meter struct {
	mu sync.Mutex
	// ran and waited are the sums over all threads as of readAt, in nanoseconds.
	ran, waited int64
	readAt      time.Time
	factor      float64
	// pace is the result of the last measurement by Pace, which was made at timedAt. result keeps the compiler from
	// optimizing the timed loop away.
	pace    time.Duration
	timedAt time.Time
	result  uint64
	theft   theft
}

// Starvation returns the factor by which waiting for a processor has slowed the process's threads since an earlier
// call. It is 1 if they have not waited.
func (m *Meter) Starvation() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) >= period {
		ran, waited := sumThreads()
		m.factor = 1
		if ran > m.ran && waited > m.waited { // Otherwise a thread has ended, or nothing could be read.
			m.factor += float64(waited-m.waited) / float64(ran-m.ran)
		}
		m.ran, m.waited, m.readAt = ran, waited, time.Now()
	}
	return m.factor
}

// paceSteps makes the timed loop last about 20 µs. The quickest of paceTries timings is used, which excludes any wait
// for a processor.
const paceSteps, paceTries = 10_000, 4

// Pace returns how long the processor takes for a fixed piece of work, scaled up by the time that a hypervisor steals.
// Each step of the work needs the result of the last, so a busy thread on the same core hardly slows it. Hosts compare
// their paces, so every build must time the same work.
func (m *Meter) Pace() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.timedAt) >= period {
		m.pace = period
		for range paceTries {
			m.timedAt = time.Now()
			x := m.result | 1
			for range paceSteps {
				x = (x ^ x>>29) * 0x9e3779b97f4a7c15
			}
			m.result, m.pace = x, min(m.pace, time.Since(m.timedAt))
		}
		stat, _ := os.ReadFile("/proc/stat") // Where there is none, nothing seems stolen.
		m.pace += time.Duration(float64(m.pace) * m.theft.update(string(stat)))
	}
	return m.pace
}

// Delays returns how long the process's threads have waited for a processor in all, and how long a hypervisor has
// withheld the machine's average processor. known is false if the system does not say how long threads wait.
func (*Meter) Delays() (waited, stolen time.Duration, known bool) {
	ran, waits := sumThreads()
	stat, _ := os.ReadFile("/proc/stat") // Where there is none, nothing seems stolen.
	return time.Duration(waits), stolenFromEach(string(stat)), ran > 0
}

func sumThreads() (ran, waited int64) {
	threads, _ := filepath.Glob("/proc/self/task/*") // The pattern is valid.
	for _, thread := range threads {
		var r, w int64
		text, _ := os.ReadFile(thread + "/schedstat") // A thread that has just ended counts for nothing.
		if _, err := fmt.Sscan(string(text), &r, &w); err == nil {
			ran, waited = ran+r, waited+w
		}
	}
	return ran, waited
}
