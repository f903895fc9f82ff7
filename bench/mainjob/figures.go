package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/load"
)

// figures are a run's measurements, under names such as "rollout.forward.p99" and "large.migrate_s".
type figures map[string]float64

// get returns NaN for what was not measured.
func (f figures) get(name string) float64 {
	if v, ok := f[name]; ok {
		return v
	}
	return math.NaN()
}

// worst returns the highest of one figure over some phases.
func (f figures) worst(figure string, phases ...string) (highest float64) {
	for _, phase := range phases {
		highest = max(highest, f.get(phase+"."+figure))
	}
	return highest
}

func short(v float64) string {
	if v >= 100 {
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	return strconv.FormatFloat(v, 'g', 3, 64)
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

func (r *rig) note(name string, value float64) {
	r.figures[r.name+"."+name] = value
	r.line = append(r.line, name+" "+short(value))
	r.say("%s %s", name, short(value))
}

func (r *rig) book(report *load.Report) {
	var phases []string
	for _, p := range report.Phases {
		writes := touched(p)
		// The groups that are not touched count too, since leaderships return to hosts that are done.
		values := []load.Millis{
			writes.Percentile(50), writes.Percentile(99), max(p.WorstTouchedP99, p.WorstP99), writes.Percentile(99.9), p.LongestPause,
		}
		var texts []string
		for i, figure := range []string{"p50", "p99", "worst", "p999", "pause"} {
			ms := milliseconds(time.Duration(values[i]))
			r.figures[r.name+"."+p.Name+"."+figure] = ms
			texts = append(texts, short(ms))
		}
		if p.Name != between {
			phases = append(phases, p.Name+" "+strings.Join(texts, "/"))
		}
	}
	r.line = append(phases, r.line...)
	r.bookTails(report)
	r.note("generator_late_p99", milliseconds(time.Duration(report.Total().Late.Percentile(99))))
	r.note("failed", float64(report.Total().Failed))
	if report.FirstFailure != "" {
		r.line = append(r.line, "first with "+strconv.Quote(report.FirstFailure))
	}
	r.elections.mu.Lock()
	defer r.elections.mu.Unlock()
	counts := r.elections.total
	r.figures[r.name+".unplanned"] = 0
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		if counts[cause] > 0 {
			r.note(cause, float64(counts[cause]))
		}
		if cause != "handover" {
			r.figures[r.name+".unplanned"] += float64(counts[cause])
		}
	}
}

// electionCounter adds up, by cause, what each process counts since its own start.
type electionCounter struct {
	mu    sync.Mutex
	seen  map[string]uint64 // by boot and cause
	total map[string]uint64
}

// countElections reads every host's count of elections. The first call only sets the baseline. A count is lost when its
// process ends, so a scenario calls this before it ends one.
func (r *rig) countElections() {
	status, err := r.cluster.status(r.ctx)
	if err != nil {
		return // the next look makes up for it
	}
	c := &r.elections
	c.mu.Lock()
	defer c.mu.Unlock()
	first := c.seen == nil
	if first {
		c.seen, c.total = map[string]uint64{}, map[string]uint64{}
	}
	for _, h := range status.Hosts {
		for cause, n := range h.Replicas.Elections {
			if key := fmt.Sprint(h.Boot, cause); n > c.seen[key] {
				if !first {
					c.total[cause] += n - c.seen[key]
				}
				c.seen[key] = n
			}
		}
	}
}
