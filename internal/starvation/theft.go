package starvation

import "fmt"

// leastTicks is the least CPU time over which steal time is measured, in Linux's ticks of 10 ms.
const leastTicks = 25

// theft tracks steal time, which a hypervisor takes from this machine. It shows neither in the threads' waiting times
// nor in the quickest of a few timings.
type theft struct {
	// worked and stolen are the machine's ticks as of the last change of ratio.
	worked, stolen int64
	ratio          float64
}

// update takes the text of /proc/stat, and returns the recent ratio of stolen to worked CPU time.
func (t *theft) update(stat string) float64 {
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen int64
	if _, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen); err != nil {
		return 0
	}
	worked := user + nice + system + irq + softIRQ
	if worked+stolen-t.worked-t.stolen >= leastTicks {
		*t = theft{worked, stolen, float64(max(stolen-t.stolen, 0)) / float64(max(worked-t.worked, 1))}
	}
	return t.ratio
}
