package console

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

const (
	// historySpan is how far back the latency is kept.
	historySpan = 2 * time.Minute
	// maxGap is the longest time that one sample may cover. A longer gap means that nobody was viewing the page.
	maxGap = 15 * time.Second
)

// watch keeps the history that a single status cannot give: latency samples, and the controller's last heartbeat. It
// needs no lock, since the cache requests one overview at a time, and encodes it before the next.
type watch struct {
	now      func() time.Time
	seen     time.Time
	readings map[afloat.HostID]reading
	history  []sample

	epoch, beat uint64
	beatSeen    time.Time
}

// reading is a host's cumulative latency since the start that boot identifies.
type reading struct {
	boot uint64
	fleet.Latency
}

// sample is the whole fleet's latency between two status requests. A quantile is 0 if nothing was measured.
type sample struct {
	AtMillis  int64         `json:"at_ms"`
	CommitP50 time.Duration `json:"commit_p50_ns"`
	CommitP99 time.Duration `json:"commit_p99_ns"`
	SyncP99   time.Duration `json:"sync_p99_ns"`
	// Measured is false for the first sample, and for the first after a gap. They say nothing about writes.
	Measured bool `json:"measured"`
}

func (w *watch) see(st *fleet.Status) {
	now := w.now()
	if c := st.Rollout; c != nil && (c.Epoch != w.epoch || c.Beat != w.beat) {
		w.epoch, w.beat, w.beatSeen = c.Epoch, c.Beat, now
	}
	// Histograms are added up, since quantiles cannot be.
	var commit, sync fleet.Histogram
	readings := make(map[afloat.HostID]reading, len(st.Hosts))
	for i := range st.Hosts {
		h := &st.Hosts[i]
		if !h.Up {
			continue
		}
		if last, ok := w.readings[h.ID]; ok && last.boot == h.Boot {
			commit, sync = commit.Plus(h.Latency.Commit.Since(last.Commit)), sync.Plus(h.Latency.Sync.Since(last.Sync))
		}
		readings[h.ID] = reading{h.Boot, h.Latency}
	}
	s := sample{AtMillis: now.UnixMilli()}
	if now.Sub(w.seen) <= maxGap {
		s.Measured = true
		s.CommitP50, s.CommitP99, s.SyncP99 = commit.Quantile(0.5), commit.Quantile(0.99), sync.Quantile(0.99)
	}
	oldest := now.Add(-historySpan).UnixMilli()
	w.history = append(slices.DeleteFunc(w.history, func(s sample) bool { return s.AtMillis < oldest }), s)
	w.seen, w.readings = now, readings
}

// driverSilence returns how long the controller has sent no heartbeat. It uses this process's clock, since the
// controller's may be wrong.
func (w *watch) driverSilence() time.Duration { return w.seen.Sub(w.beatSeen) }
