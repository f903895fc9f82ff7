package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/bench/summary"
)

// fixed takes the place of a competing library's name where a target is a plain number.
const fixed = summary.Fixed

type row = summary.Row

func atLeast(name string, ours, factor, against float64, againstName, unit string) row {
	return row{Name: name, Ours: ours, Against: against, AgainstName: againstName, Unit: unit, Met: ours >= factor*against}
}

func atMost(name string, ours, factor, against float64, againstName, unit string) row {
	return row{Name: name, Ours: ours, Against: against, AgainstName: againstName, Unit: unit, Met: ours <= factor*against}
}

// targets returns a row for each target whose figures were measured. They are medians.
func targets(r results) []row {
	rows := slices.Concat(againstPeers(r), ownTargets(r))
	return slices.DeleteFunc(rows, func(r row) bool { return math.IsNaN(r.Ours + r.Against) })
}

func againstPeers(r results) (rows []row) {
	onPebble := func(system string) bool { return strings.HasPrefix(system, "dragonboat-pebble") }
	for _, t := range []struct {
		groups         int
		peak, cpu, p99 float64
	}{{1, 1, 0.5, 1}, {32, 1, 0.5, 1}, {1000, 2, 0.2, 0.1}, {4000, 4, 0.2, 0.1}} {
		ours := func(metric string) float64 { return r.median("afloat", t.groups, metric) }
		name := func(what string, factor float64) string {
			return fmt.Sprintf("%s, %d groups (target %gx)", what, t.groups, factor)
		}
		peer, value := r.best(t.groups, "peak", true, isPeer)
		peak := atLeast(name("peak", t.peak), ours("peak"), t.peak, value, peer, "writes/s")
		peak.Met = peak.Met || (t.peak == 1 && peak.Ours >= 0.8*r.median("machine", 0, "disk_writes"))
		rows = append(rows, peak)
		for _, phase := range []string{"peak", "peak_burst", "zipf", "zipf_burst"} {
			what := fmt.Sprintf("writes failed in the worst run of %s, %d groups", phase, t.groups)
			if failed := r.runs("afloat", t.groups, phase+"_failed"); len(failed) > 0 {
				rows = append(rows, atMost(what, slices.Max(failed), 1, 0, fixed, "writes"))
			}
		}

		peer, value = r.best(t.groups, "zipf", true, isPeer)
		rows = append(rows, atLeast(name("peak with Zipf spread", t.peak), ours("zipf"), t.peak, value, peer, "writes/s"))
		peer, value = r.best(t.groups, "peak", true, onPebble)
		rows = append(rows, atLeast(name("peak on Pebble", 1), r.median("afloat-pebble", t.groups, "peak"), 1, value, peer, "writes/s"))
		peer, value = r.best(t.groups, "peak_cpu_us", false, isPeer)
		rows = append(rows, atMost(name("CPU a write at peak", t.cpu), ours("peak_cpu_us"), t.cpu, value, peer, "µs"))
		peer, value = r.best(t.groups, "p99_ms", false, isPeer)
		p99 := atMost(name("p99 at 20,000 writes/s", t.p99), ours("p99_ms"), t.p99, value, peer, "ms")
		p99.Met = p99.Met && ours("steady_failed") == 0 // a failed write has no latency
		rows = append(rows, p99)

		for i, system := range []string{"afloat", "afloat-pebble"} {
			what := fmt.Sprintf("bytes written a payload byte at peak, %s, %d groups", system, t.groups)
			rows = append(rows, atMost(what, r.median(system, t.groups, "peak_bytes_a_byte"), 1, []float64{1.3, 3}[i], fixed, "bytes"))
		}
	}
	return rows
}

func ownTargets(r results) []row {
	return []row{
		atMost("idle CPU, 4000 groups, five hosts", r.median("afloat", 4000, "idle_cores"), 1, 0.25, fixed, "cores"),
		atMost("idle memory a replica", r.median("afloat", 4000, "idle_kb"), 1, 20, fixed, "KB"),
		atMost("failed at 20,000 writes/s, 1000 replicas on one core", r.median("afloat-one-core", 1000, "steady_failed"), 1, 0, fixed, "writes"),
		atMost("restart to serving, 4000 replicas", r.median("afloat", 4000, "restart_s"), 1, 3, fixed, "s"),
		atLeast("peak while dual-writing (target 0.6x)", r.median("afloat-dual", 32, "peak"),
			0.6, r.median("afloat-pebble", 32, "peak"), "afloat-pebble", "writes/s"),
		atLeast("goodput under overload", r.median("afloat", 1000, "overload_goodput"), 1, 0.9, fixed, "of peak"),
		atMost("groups starved under overload", r.median("afloat", 1000, "overload_starved"), 1, 0, fixed, "groups"),
	}
}
