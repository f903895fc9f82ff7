package supervise

import (
	"cmp"
	"os"
	"strings"
	"time"
)

// The kernel kills a process for lack of memory with the same signal that an operator uses. Only the former says that
// the release is at fault. Linux counts such kills for the whole machine, without naming the victims, so a host's kill
// counts as one if that number has just risen.

// oomWindow is how long a process that was killed for memory may take to exit. oomPoll is the time between two reads of
// the count.
const oomWindow, oomPoll = 10 * time.Second, time.Second

// oomKills returns the machine's count of kills for memory, or "" if the system keeps none.
func (o *Options) oomKills() string {
	stats, _ := os.ReadFile(cmp.Or(o.vmstat, "/proc/vmstat"))
	_, rest, _ := strings.Cut(string(stats), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	return count
}

// watchOOM follows that count until the function that it returns is called. That reports whether the count has just
// risen.
func (o *Options) watchOOM() (justRose func() bool) {
	stop, rose, count := make(chan struct{}), make(chan bool), o.oomKills()
	go func() {
		var at time.Time
		for stopped := false; !stopped; {
			select {
			case <-stop:
				stopped = true
			case <-time.After(oomPoll):
			}
			if now := o.oomKills(); now != count && now != "" {
				count, at = now, time.Now()
			}
		}
		rose <- time.Since(at) < oomWindow
	}()
	return func() bool {
		close(stop)
		return <-rose
	}
}
