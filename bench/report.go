package main

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/bench/summary"
)

// writeReport writes summary.json, a table of the targets and of every run, and a plot for each main figure.
func writeReport(dir string, all results) error {
	rows := targets(all)
	err := errors.Join(os.MkdirAll(dir, 0o755), summary.Write(filepath.Join(dir, "summary.json"), rows))
	for name, content := range map[string][]byte{
		"table.md": table(rows, all),
		"peak.svg": plot(all, "peak", "Peak writes a second (longer is better)"),
		"cpu.svg":  plot(all, "peak_cpu_us", "CPU µs a write at peak, all five processes (shorter is better)"),
		"p99.svg":  plot(all, "p99_ms", "p99 in ms at 20,000 writes a second (shorter is better)"),
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
	return err
}

// figures returns each distinct figure once, by size of cluster, without its value.
func figures(all results) (distinct results) {
	for _, s := range all {
		if s.value = 0; !slices.Contains(distinct, s) {
			distinct = append(distinct, s)
		}
	}
	slices.SortStableFunc(distinct, func(a, b sample) int { return a.groups - b.groups })
	return distinct
}

func table(rows []row, all results) []byte {
	var b bytes.Buffer
	b.WriteString("| target | ours | against | | unit | |\n|---|---|---|---|---|---|\n")
	for _, r := range rows {
		verdict := map[bool]string{true: "met", false: "**missed**"}[r.Met]
		fmt.Fprintf(&b, "| %s | %s | %s | %s | %s | %s |\n", r.Name, figure(r.Ours), figure(r.Against), r.AgainstName, r.Unit, verdict)
	}
	b.WriteString("\n| system | groups | figure | every run |\n|---|---|---|---|\n")
	for _, s := range figures(all) {
		fmt.Fprintf(&b, "| %s | %d | %s |", s.system, s.groups, s.metric)
		for _, v := range all.runs(s.system, s.groups, s.metric) {
			fmt.Fprintf(&b, " %s", figure(v))
		}
		b.WriteString(" |\n")
	}
	return b.Bytes()
}

// compactTable has a line for each cluster of a plan, with the medians of the main figures.
// Its lines are comments to readResults. With counts, each latency is followed by one request's context switches, packets, device writes and allocations.
func compactTable(plan []entry, all results, counts bool) string {
	var b strings.Builder
	b.WriteString("# p50/p99/CPU in µs, or thousands a second/CPU; F failed; D detaches, and the time attached\n")
	for _, e := range plan {
		fmt.Fprintf(&b, "# %s/%d", e.contender.name, e.groups)
		for _, p := range e.phases {
			of := func(suffix string) float64 { return all.median(e.contender.name, e.groups, p.name+suffix) }
			micros := func(percentile int) float64 {
				return 1000 * all.median(e.contender.name, e.groups, latencyMetric(p.name, percentile))
			}
			switch {
			case !math.IsNaN(of("")):
				fmt.Fprintf(&b, "  %s %sk/%s", p.name, figure(of("")/1000), figure(of("_cpu_us")))
			case !math.IsNaN(micros(50)):
				fmt.Fprintf(&b, "  %s %.0f/%.0f/%s", p.name, micros(50), micros(99), figure(of("_cpu_us")))
				if counts {
					fmt.Fprintf(&b, " (%.1f %.1f %.1f %.0f)", of("_switches"), of("_packets"), of("_device_writes"), of("_allocations"))
				}
			default:
				continue
			}
			if failed := slices.Max(all.runs(e.contender.name, e.groups, p.name+"_failed")); failed > 0 {
				fmt.Fprintf(&b, " F%.0f", failed)
			}
			if of("_detaches") > 0 || of("_attached_percent") < 100 {
				fmt.Fprintf(&b, " D%.0f,%.0f%%", of("_detaches"), of("_attached_percent"))
			}
		}
		b.WriteString("\n")
	}
	return b.String()
}

// plot draws a bar for each median, and a tick for each run.
func plot(all results, metric, title string) []byte {
	const left, width, pitch = 270.0, 400.0, 22
	bars := slices.DeleteFunc(figures(all), func(s sample) bool { return s.metric != metric || s.system == "machine" })
	longest := 0.0
	for _, s := range bars {
		longest = max(longest, slices.Max(all.runs(s.system, s.groups, metric)))
	}
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="760" height="%d" font-family="sans-serif" font-size="12">`+
		`<rect width="100%%" height="100%%" fill="white"/><text x="10" y="20" font-weight="bold">%s</text>`+"\n", 45+pitch*len(bars), title)
	for i, s := range bars {
		y, median, runs := 35+pitch*i, all.median(s.system, s.groups, metric), all.runs(s.system, s.groups, metric)
		colour := map[bool]string{true: "#b8bec7", false: "#2f7fd1"}[isPeer(s.system)]
		fmt.Fprintf(&b, `<text x="%g" y="%d" text-anchor="end">%s, %d groups</text><rect x="%g" y="%d" width="%.1f" height="16" fill="%s"/>`,
			left-8, y+12, s.system, s.groups, left, y, width*median/longest, colour)
		for _, v := range runs {
			fmt.Fprintf(&b, `<rect x="%.1f" y="%d" width="1" height="16"/>`, left+width*v/longest, y)
		}
		fmt.Fprintf(&b, `<text x="%.1f" y="%d">%s</text>`+"\n", left+width*slices.Max(runs)/longest+6, y+12, figure(median))
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}
