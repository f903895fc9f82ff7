package starvation

import "fmt"

// leastTicks is the least processor time over which theft is judged. Linux counts it in hundredths of a second.
const leastTicks = 25

// theft follows the time that a hypervisor takes from this machine. Neither a thread's waits nor the quickest of a few timings show that.
type theft struct {
	// worked and stolen are the machine's ticks as of the last change of ratio.
	worked, stolen int64
	ratio          float64
}

// update takes the text of /proc/stat, and returns how long the machine has lately been kept waiting for each second that it has worked.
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
