package main

import (
	"math"
	"strings"

	"github.com/afloat-raft/afloat/bench/summary"
)

type row = summary.Row

// targets returns a row for each target whose figures were measured. None is
// met by a scenario that broke off, gave a wrong answer, or failed a request.
func targets(f figures) (rows []row) {
	add := func(scenario string, r row) {
		r.Met = r.Met && f[scenario+".broken"]+f[scenario+".failed"] == 0
		if f["uncapped"] > 0 {
			r.Name += " (disks not capped)"
		}
		if !math.IsNaN(r.Ours + r.Against) {
			rows = append(rows, r)
		}
	}
	// near holds a phase to a multiple of another's figure, or some milliseconds above it.
	near := func(name, phase, base, figure string, factor, above float64) {
		scenario, _, _ := strings.Cut(phase, ".")
		ours, against := f.get(phase+"."+figure), f.get(scenario+"."+base+"."+figure)
		add(scenario, row{Name: name, Ours: ours, Against: against, AgainstName: base, Unit: "ms", Met: ours <= max(factor*against, against+above)})
	}
	unfelt := func(what, phase string) {
		near("touched p99, "+what+" (target 1.5x or +2 ms)", phase, "rest", "p99", 1.5, 2)
		near("touched p99.9, "+what+" (target 3x or +10 ms)", phase, "rest", "p999", 3, 10)
	}
	atMost := func(scenario, name string, ours, limit float64, unit string) {
		add(scenario, row{Name: name, Ours: ours, Against: limit, AgainstName: summary.Fixed, Unit: unit, Met: ours <= limit})
	}

	unfelt("rollout forward", "rollout.forward")
	unfelt("rollout back", "rollout.back")
	near("p99, Pebble with a flat mirror (target 1.2x or +1 ms)", "mirror.pebble+flat", "pebble", "p99", 1.2, 1)
	near("p99, flat with a Pebble mirror (target 1.2x or +1 ms)", "mirror.flat+pebble", "flat", "p99", 1.2, 1)
	atMost("restart", "longest pause, planned restart", f.worst("pause", "restart.down", "restart.return"), 25, "ms")
	atMost("restart", "failed requests, planned restart", f.get("restart.failed"), 0, "requests")
	atMost("kill", "longest pause, kill -9 at 70% of peak", f.worst("pause", "kill.down", "kill.return"), 150, "ms")
	atMost("freeze", "longest pause, silent failure", f.worst("pause", "freeze.down", "freeze.return"), 1500, "ms")

	host := short(f["large.stored_gb"]) + " GB host"
	atMost("large", "time to migrate a "+host, f.get("large.migrate_s"), 60*f.get("large.stored_gb"), "s")
	atMost("large", "time to roll back a "+host, f.get("large.rollback_s"), 30, "s")
	unfelt("migrating a "+host, "large.migrate")
	unfelt("rolling back a "+host, "large.rollback")
	unfelt("a "+host+" returns", "large.return")
	unfelt("a "+host+" returns empty", "large.refill")
	atMost("large", "writes held by a switch", max(f.get("large.migrate_hold_ms"), f.get("large.rollback_hold_ms")), 50, "ms")
	atMost("large", "memory added by the copy (target 256 and Pebble's 96)", f.get("large.migrate_mib"), 256+96, "MiB")
	atMost("large", "unplanned elections, "+host, f.get("large.unplanned"), 0, "elections")
	atMost("dense", "unplanned elections, 4000 groups on saturated disks", f.get("dense.unplanned"), 0, "elections")
	return rows
}
