package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/bench/summary"
)

type row = summary.Row

// judge turns figures into rows. No target is met by a scenario that broke off,
// gave a wrong answer, or failed a request.
type judge struct {
	figures
	rows []row
}

// targets returns a row for each target whose figures were measured.
func targets(f figures) []row {
	j := &judge{figures: f}
	j.agedHost("migrate", "")
	j.agedHost("copy", ", between two disks")
	j.wholeCycle("tight", "whole cycle on an 8 GiB volume")
	j.wholeCycle("crowded", "whole cycle on an 8 GiB volume that was 70% full")
	j.rollouts()
	j.costs()
	j.pauses()
	j.largeHost()
	return j.rows
}

// compare returns a row that compares our figure with the other programs', for each row that both have. In every such
// row less is better.
func compare(ours, theirs []row, theirName string) (rows []row) {
	for _, r := range ours {
		if i := slices.IndexFunc(theirs, func(t row) bool { return t.Name == r.Name }); i >= 0 && r.Unit != completedUnit {
			r.Name += ", against the other programs"
			r.Against, r.AgainstName = theirs[i].Ours, theirName
			r.Met = r.Ours <= r.Against
			rows = append(rows, r)
		}
	}
	return rows
}

func (j *judge) add(scenario string, r row) {
	r.Met = r.Met && j.figures[scenario+".broken"]+j.figures[scenario+".failed"] == 0
	if j.figures["uncapped"] > 0 {
		r.Name += " (disks not capped)"
	}
	if j.figures["fresh"] > 0 {
		r.Name += " (not aged)"
	}
	if scale := j.figures["scale"]; scale != 0 && scale != 1 {
		r.Name += fmt.Sprintf(" (at scale %g)", scale)
	}
	if !math.IsNaN(r.Ours + r.Against) {
		j.rows = append(j.rows, r)
	}
}

// near adds a row whose target is that a phase's figure is at most factor times that of the phase base, or at most
// above milliseconds more.
func (j *judge) near(name, phase, base, figure string, factor, above float64) {
	scenario, _, _ := strings.Cut(phase, ".")
	ours, against := j.get(phase+"."+figure), j.get(scenario+"."+base+"."+figure)
	name = fmt.Sprintf("%s (target %gx or +%g ms)", name, factor, above)
	j.add(scenario, row{Name: name, Ours: ours, Against: against, AgainstName: base, Unit: "ms", Met: ours <= max(factor*against, against+above)})
}

// unfelt adds the rows that compare a phase's worst ten seconds, and its p99.9, with those at rest.
func (j *judge) unfelt(what, phase string) {
	j.near("touched p99 in the worst 10 s, "+what, phase, "rest", "worst", 1.25, 1)
	j.near("touched p99.9, "+what, phase, "rest", "p999", 3, 10)
}

func (j *judge) atMost(scenario, name string, ours, limit float64, unit string) {
	j.add(scenario, row{Name: name, Ours: ours, Against: limit, AgainstName: summary.Fixed, Unit: unit, Met: ours <= limit})
}

// capped adds a row that compares one figure, such as "migrate.forward_s", with a fixed limit.
func (j *judge) capped(name, figure string, limit float64, unit string) {
	scenario, _, _ := strings.Cut(figure, ".")
	j.atMost(scenario, name, j.get(figure), limit, unit)
}

// agedHost judges a migration. The targets are meant for one disk; the copy between two is shown against the same.
func (j *judge) agedHost(scenario, how string) {
	get := func(figure string) float64 { return j.get(scenario + "." + figure) }
	host := "aged host of 2.4 GB" + how
	j.capped("stored, "+host, scenario+".stored_gb", 5, "GB")
	j.atMost(scenario, "stored while dual-writing, "+host, get("dual_gb")/get("stored_gb"), 1.5, "times as much as alone")
	j.capped("time to migrate, "+host, scenario+".forward_s", 75, "s")
	j.atMost(scenario, "written by a migration, "+host, get("forward_written_gb")/get("values_gb"), 1.3, "times the values")
	j.unfelt("migrating an "+host, scenario+".forward")
	j.capped("time to go back, "+host, scenario+".back_s", 10, "s")
	j.capped("time to go back after a power loss, "+host, scenario+".power_back_s", 10, "s")
	j.capped("bytes written a payload byte while dual-writing, "+host, scenario+".dual_bytes_a_byte", 3.5, "bytes")
}

const completedUnit = "cycles completed"

func (j *judge) wholeCycle(scenario, name string) {
	completed := j.get(scenario + ".completed")
	j.add(scenario, row{Name: name, Ours: completed, Against: 1, AgainstName: summary.Fixed, Unit: completedUnit, Met: completed == 1})
}

func (j *judge) rollouts() {
	j.capped("time to roll ten hosts of "+short(1000*j.figures["rollout.values_gb"])+" MB forward", "rollout.forward_s", 60, "s")
	for _, scenario := range [][2]string{{"rollout", ""}, {"many", ", 1000 replicas a host"}} {
		j.unfelt("rollout forward"+scenario[1], scenario[0]+".forward")
		j.unfelt("rollout back"+scenario[1], scenario[0]+".back")
		j.unfelt("leadership's return"+scenario[1], scenario[0]+".return")
		j.unfelt("replacing a host"+scenario[1], scenario[0]+".replace")
	}
	j.near("p99, Pebble with a flat mirror", "mirror.pebble+flat", "pebble", "p99", 1.2, 1)
	j.near("p99, flat with a Pebble mirror", "mirror.flat+pebble", "flat", "p99", 1.2, 1)
}

func (j *judge) costs() {
	for _, scarce := range [][2]string{{"cost.cpu", " on 0.15 core a host"}, {"cost.iops", " at 500 disk operations a second"}} {
		phase, where := scarce[0], scarce[1]
		j.capped("p99"+where, phase+".p99", 15, "ms")
		j.capped("CPU a write"+where, phase+"_cpu_us", 400, "µs")
		j.capped("packets between hosts a write"+where, phase+"_packets", 5, "packets")
		j.capped("syncs a write"+where, phase+"_syncs", 1, "syncs")
	}
	j.capped("CPU a write with resources to spare", "cost.spare_cpu_us", 700, "µs")
	// The real target is to be no worse than an earlier release, which -against shows.
	j.capped("p99 with resources to spare", "cost.spare.p99", 15, "ms")
}

func (j *judge) pauses() {
	pause := func(name, scenario, phase string, limit float64) {
		j.atMost(scenario, "longest pause, "+name, j.worst("pause", scenario+"."+phase, scenario+"."+phase+"_return"), limit, "ms")
	}
	pause("planned restart", "restart", "stop", 25)
	j.capped("failed requests, planned restart", "restart.failed", 0, "requests")
	pause("kill -9 at 70% of peak", "kill", "kill", 150)
	pause("kill -9 with 2.4 GB of state", "crash", "kill", 150)
	pause("silent failure", "freeze", "freeze", 300)
	j.capped("unplanned elections, 4000 groups on saturated disks", "saturated.unplanned", 0, "elections")
}

func (j *judge) largeHost() {
	host := short(j.figures["large.values_gb"]) + " GB host"
	j.capped("time to migrate a "+host, "large.migrate_s", 60*j.get("large.values_gb"), "s")
	j.capped("time to roll back a "+host, "large.rollback_s", 30, "s")
	j.unfelt("migrating a "+host, "large.migrate")
	j.unfelt("rolling back a "+host, "large.rollback")
	j.unfelt("a "+host+" returns", "large.return")
	j.unfelt("a "+host+" returns empty", "large.refill")
	j.atMost("large", "writes held by a switch", max(j.get("large.migrate_hold_ms"), j.get("large.rollback_hold_ms")), 50, "ms")
	j.capped("memory added by the copy (target 256 and Pebble's 96)", "large.migrate_mib", 256+96, "MiB")
	j.capped("unplanned elections, "+host, "large.unplanned", 0, "elections")
}
