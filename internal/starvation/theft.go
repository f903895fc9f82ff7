package starvation

import (
	"fmt"
	"strings"
	"time"
)

// leastTicks is the least CPU time over which steal time is measured, in Linux's ticks.
const leastTicks, tick = 25, 10 * time.Millisecond

// theft tracks steal time, which a hypervisor takes from this machine. It shows neither in the threads' waiting times
// nor in the quickest of a few timings.
type theft struct {
	// worked and stolen are the machine's ticks as of the last change of ratio.
	worked, stolen int64
	ratio          float64
}

// update takes the text of /proc/stat, and returns the recent ratio of stolen to worked CPU time.
func (t *theft) update(stat string) float64 {
	worked, stolen := machineTicks(stat)
	if worked+stolen-t.worked-t.stolen >= leastTicks {
		*t = theft{worked, stolen, float64(max(stolen-t.stolen, 0)) / float64(max(worked-t.worked, 1))}
	}
	return t.ratio
}

// stolenFromEach takes the text of /proc/stat, and returns the time that was stolen from the average processor.
func stolenFromEach(stat string) time.Duration {
	_, stolen := machineTicks(stat)
	return time.Duration(stolen) * (tick / time.Duration(max(strings.Count(stat, "\ncpu"), 1)))
}

// machineTicks returns the totals of all processors in the text of /proc/stat, or zeros if it has none.
func machineTicks(stat string) (worked, stolen int64) {
	var user, nice, system, idle, ioWait, irq, softIRQ int64
	if _, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen); err != nil {
		return 0, 0
	}
	return user + nice + system + irq + softIRQ, stolen
}
