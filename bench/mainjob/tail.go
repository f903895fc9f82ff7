package main

import (
	"fmt"
	"sort"
	"strings"

	"github.com/afloat-raft/afloat/internal/cli/load"
)

// allowedTail is the target for the touched groups' p99 in a rollout, as a multiple of the p99 at rest.
const allowedTail = 1.25

// tail takes the wide fleet forward and back several times, with a rest before, between and after. Each phase pools all
// of its rounds, so that a drift in the disk's latency affects the rests and the rollouts alike.
func tail(r *rig) error {
	steps := []func() error{r.upWide, r.letLinksGoIdle, r.steady("rest")}
	for range r.rounds {
		steps = append(steps,
			r.evictAll, func() error { return r.drive("forward", "rollout", "forward") }, r.steady("switched"),
			r.evictAll, func() error { return r.drive("back", "rollout", "back") }, r.steady("rest"),
		)
	}
	return inTurn(steps...)
}

// touched returns the writes to the groups that a phase has worked on, or all of its writes if it has worked on none.
func touched(p *load.Phase) *load.Histogram {
	if p.Touched.Count() == 0 {
		return &p.Writes
	}
	return &p.Touched
}

// bookTails notes the p99 of each part of a rollout, as a multiple of the p99 at rest. With -steps it also notes each
// step's share of the part's writes, and of those writes that are slower than the target.
func (r *rig) bookTails(report *load.Report) {
	whole := map[string]*load.Histogram{"rest": {}, "forward": {}, "switched": {}, "back": {}}
	for _, p := range report.Phases {
		if name, _, _ := strings.Cut(p.Name, ":"); whole[name] != nil {
			whole[name].Merge(touched(p))
		}
	}
	rest := whole["rest"].Percentile(99)
	if rest == 0 || whole["forward"].Count() == 0 {
		return
	}
	aim := load.Millis(allowedTail * float64(rest))
	for _, name := range []string{"forward", "switched", "back"} {
		all := whole[name]
		r.note(name+"_over_rest", float64(all.Percentile(99))/float64(rest))
		for _, p := range report.Phases {
			if step, ok := strings.CutPrefix(p.Name, name+":"); ok && countAbove(all, aim) > 0 {
				h := touched(p)
				r.line = append(r.line, fmt.Sprintf("%s %d%%/%.0f%%", step, 100*h.Count()/all.Count(), 100*countAbove(h, aim)/countAbove(all, aim)))
			}
		}
	}
}

// countAbove returns how many durations exceed a limit, to a hundredth of a percent of all.
func countAbove(h *load.Histogram, limit load.Millis) float64 {
	const parts = 10_000
	within := sort.Search(parts, func(i int) bool { return h.Percentile(100*float64(i+1)/parts) > limit })
	return float64(h.Count()) * float64(parts-within) / parts
}
