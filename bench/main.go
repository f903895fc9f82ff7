// Bench compares Afloat with other Raft libraries: five processes on this machine,
// real syncs, incompressible writes made inside the leaders' processes,
// and every group's state checked against what was acknowledged. It needs Linux.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// fullPlan has each peer at the settings that do best for it at each size.
const fullPlan = `
	machine  floor/1/one,read,light,steady,peak
	afloat/4000/idle,steady,peak,restart  dragonboat-pebble-many/4000/idle,steady,peak  afloat-pebble/4000/peak
	afloat/1000/peak,zipf,overload  dragonboat-pebble-many/1000/peak,zipf  afloat-pebble/1000/peak,zipf
	afloat/32/light,steady,peak,peak:16  afloat-before/32/light,peak  afloat-dual/32/light,peak  afloat-pebble/32/light,peak,peak:16
	dragonboat-tan-tuned/32/light,peak,peak:16  dragonboat-pebble-tuned/32/light,steady,peak,peak:16  afloat-tls/32/peak  afloat-pebble+tls/32/peak
	afloat/1/one,read,steady,peak  afloat-before/1/one,steady  afloat-dual/1/one,steady  afloat-pebble/1/one,steady,peak
	dragonboat-tan-tuned/1/one,read,steady,peak  dragonboat-pebble-tuned/1/peak  hashicorp-wal/1/one,read,light,steady,peak  etcd/1/peak
	afloat-one-core/1000/steady`

type settings struct {
	duration     time.Duration
	dir, profile string
	window       int
	burstGB      float64
	counts       bool
}

// entry is one cluster of a plan.
type entry struct {
	contender contender
	groups    int
	phases    []phase
}

// phase is one measurement. Its name is its kind, with a colon and the size of a write if that is not the default.
type phase struct {
	name, kind string
	bytes      int
}

func main() {
	var s settings
	node := flag.String("node", "", "run as one process of a cluster (for the driver's own use)")
	plan := flag.String("plan", fullPlan, "clusters to run in turn, each as SYSTEM[+CONDITION]/GROUPS/PHASE[:BYTES],PHASE")
	rounds := flag.Int("rounds", 3, "how often to run the whole plan")
	out := flag.String("out", "", "folder for summary.json, the table and the plots")
	from := flag.String("from", "", "report on the lines that an earlier run printed, and run nothing")
	flag.DurationVar(&s.duration, "for", 20*time.Second, "the length of each load")
	flag.StringVar(&s.dir, "dir", os.TempDir(), "where the clusters keep their data")
	flag.StringVar(&s.profile, "profile", "", "write CPU profiles with this prefix")
	flag.IntVar(&s.window, "window", 0, "writes in flight for each leading process, in place of each system's own")
	flag.Float64Var(&s.burstGB, "burst-gb", 20, "how much the disk takes faster than its sustained speed; a peak is measured after that")
	flag.BoolVar(&s.counts, "counts", false, "add one request's context switches, packets, device writes and allocations to the last table")
	flag.Parse()

	var all results
	var err error
	if s.profile != "" { // the processes work in another folder
		s.profile, _ = filepath.Abs(s.profile)
	}
	switch {
	case *node != "":
		err = runNode(*node)
	case *from != "":
		all, err = readResults(*from)
	default:
		all, err = runPlan(*plan, *rounds, s)
	}
	if *out != "" && len(all) > 0 {
		err = errors.Join(err, writeReport(*out, all))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

// runPlan goes through the whole plan once a round, so that the contenders alternate.
func runPlan(plan string, rounds int, s settings) (all results, failures error) {
	entries, err := parsePlan(plan)
	if err != nil {
		return nil, err
	}
	for range rounds {
		for _, e := range entries {
			samples, err := e.run(s)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s with %d groups: %w", e.contender.name, e.groups, err))
				continue
			}
			all = append(all, samples...)
			fmt.Println(samples.line())
		}
	}
	fmt.Print(compactTable(entries, all, s.counts))
	return all, failures
}

func (e entry) run(s settings) (results, error) {
	if e.contender.name == "machine" {
		return measureMachine(s.dir)
	}
	return runTrial(e, s)
}

func figure(v float64) string {
	if v >= 999.5 {
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	return strconv.FormatFloat(v, 'g', 3, 64)
}

func parsePlan(plan string) (entries []entry, err error) {
	for _, word := range strings.Fields(plan) {
		if word == "machine" {
			entries = append(entries, entry{contender: contender{name: word}})
			continue
		}
		parts := strings.Split(word, "/")
		if len(parts) != 3 {
			return nil, fmt.Errorf("%q is not SYSTEM/GROUPS/PHASES", word)
		}
		var e entry
		if e.contender, err = findContender(parts[0]); err != nil {
			return nil, err
		}
		if e.groups, err = strconv.Atoi(parts[1]); err != nil || e.groups < 1 {
			return nil, fmt.Errorf("%q needs a number of groups", word)
		}
		for name := range strings.SplitSeq(parts[2], ",") {
			p, err := parsePhase(name)
			if err != nil {
				return nil, err
			}
			e.phases = append(e.phases, p)
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func parsePhase(name string) (phase, error) {
	kind, size, _ := strings.Cut(name, ":")
	if _, known := phases[kind]; !known {
		return phase{}, fmt.Errorf("the phase %q is none of %q", kind, slices.Sorted(maps.Keys(phases)))
	}
	const mostBytes = windowBytes / 128
	bytes, err := strconv.Atoi(cmp.Or(size, strconv.Itoa(defaultBytes)))
	if err != nil || bytes < 16 || bytes > mostBytes || bytes%8 != 0 {
		return phase{}, fmt.Errorf("the size in %q must be a multiple of 8, from 16 to %d", name, mostBytes)
	}
	return phase{name, kind, bytes}, nil
}
