package load

import "time"

// windowSeconds is the length of the window in which the worst p99 is sought.
const windowSeconds = 10

// worstWindow finds the highest p99 over any windowSeconds consecutive seconds. A percentile over a whole phase would
// hide a bad moment, and more so the longer the phase took. Seconds without a sample do not count, so a phase may be
// interrupted.
type worstWindow struct {
	// recent is a ring of the latest seconds. The second that is being filled is at (opened-1) modulo its length.
	recent [windowSeconds]Histogram
	opened int
	// second is the second that is being filled, in Unix time.
	second int64
	sum    Histogram
	// worst is the highest p99 of the full windows that have been closed.
	worst Millis
}

// record adds the latency of a request that ended at some time.
func (w *worstWindow) record(ended time.Time, latency time.Duration) {
	if w.opened == 0 || ended.Unix() > w.second {
		if w.opened >= windowSeconds {
			w.worst = w.p99()
		}
		w.recent[w.opened%windowSeconds].reset()
		w.second = ended.Unix()
		w.opened++
	}
	w.recent[(w.opened-1)%windowSeconds].Record(latency)
}

// p99 returns the highest p99 of any window so far. If less than one window has passed, it is the p99 of all samples.
func (w *worstWindow) p99() Millis {
	w.sum.reset()
	for i := range w.recent {
		w.sum.Merge(&w.recent[i])
	}
	return max(w.worst, w.sum.Percentile(99))
}
