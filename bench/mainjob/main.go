// Mainjob measures the latency that clients see while a fleet is rolled, restarted and broken. It runs the two real
// programs, one process for each host, on capped disks, under an open-loop load through the service's own client, and
// checks every answer. It uses only the programs' command lines and their Redis port, so -bin and -against may name the
// programs of another commit.
//
// It prints a line for each scenario. A phase reads "name p50/p99/worst/p99.9/pause", in milliseconds, of the writes to
// the groups that were being worked on. "Worst" is the p99 of the worst ten seconds.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/bench/summary"
)

var scenarios = map[string]func(*rig) error{
	"migrate": migrate, "copy": copyAcross, "tight": tight, "crowded": crowded,
	"switches": switches, "bytes": bytesWritten, "storm": storm, "long-log": longLog,
	"rollout": rollout, "tail": tail, "many": many, "cost": cost, "mirror": mirror,
	"restart": restart, "freeze": freeze, "crash": crash, "kill": kill, "power": power,
	"large": large, "unpaced": unpaced, "saturated": saturated, "regions": regions,
}

const usualScenarios = "migrate,copy,tight,crowded,rollout,many,cost,mirror,restart,freeze,crash,kill,large,saturated,regions"

// errSkipped ends a scenario that this machine cannot run. That is not a failure.
var errSkipped = errors.New("skipped")

type settings struct {
	bin, dir, disks, hostArgs string
	scale                     float64
	duration, idle, timeout   time.Duration
	diskOperations, diskMiB   int
	wideMB, largeMB           int
	agedHosts, largeHosts     int
	threads, rounds           int
	aged, volumesInMemory     bool
	verbose, everySecond      bool
	backOnly, keepFolders     bool
	bySteps                   bool
}

func (s *settings) declareFlags() {
	flag.StringVar(&s.bin, "bin", "../bin", "the folder with afloat and afloat-v1")
	flag.StringVar(&s.dir, "dir", os.TempDir(), "where the clusters keep their data")
	flag.Float64Var(&s.scale, "scale", 1, "multiplies the data, the volumes, -for and -idle, for a quick look; the targets are for 1")
	flag.BoolVar(&s.aged, "aged", true, "overwrite the values until disk use has levelled off")
	flag.BoolVar(&s.backOnly, "back-only", false, "in migrate and copy, go forward without load or cap, and measure only what follows")
	flag.StringVar(&s.disks, "disks", "each", "cap the disk of `each` host, one disk that is shared, or none")
	flag.IntVar(&s.diskMiB, "disk-mib", 100, "the cap, in MiB a second")
	flag.IntVar(&s.diskOperations, "disk-iops", 0, "a cap on operations a second as well")
	flag.BoolVar(&s.volumesInMemory, "volumes-in-memory", false, "keep the capped volumes' images in memory: the same bytes and cap, but a sync costs less")
	flag.DurationVar(&s.duration, "for", 30*time.Second, "the length of each steady phase")
	flag.DurationVar(&s.idle, "idle", 330*time.Second, "how old a wide cluster is before its hosts are touched, so that unused links have closed")
	flag.DurationVar(&s.timeout, "timeout", 40*time.Minute, "end a scenario after this long, and print what it has measured")
	flag.IntVar(&s.wideMB, "wide-mb", 400, "the values that each host of the wide shape holds")
	flag.IntVar(&s.agedHosts, "aged-hosts", 3, "how many hosts migrate, copy, tight, crowded and crash have; each takes up to 20 GB of memory")
	flag.IntVar(&s.largeMB, "large-mb", 1000, "the values that each host of the scenario large holds; the target is for 5000")
	flag.IntVar(&s.largeHosts, "large-hosts", 5, "how many hosts that has; each holds every group")
	flag.IntVar(&s.threads, "threads", 0, "each host's GOMAXPROCS, in place of its share of the machine")
	flag.IntVar(&s.rounds, "rounds", 3, "how often the scenario tail goes forward and back, and how many hosts lose power in power")
	flag.StringVar(&s.hostArgs, "host-args", "", "flags for every host")
	flag.BoolVar(&s.verbose, "v", false, "print each step and figure as it comes")
	flag.BoolVar(&s.everySecond, "seconds", false, "print each second's latencies")
	flag.BoolVar(&s.bySteps, "steps", false, "make each step of a rollout, such as draining or verifying, a phase of its own")
	flag.BoolVar(&s.keepFolders, "keep", false, "keep the clusters' folders, for their logs")
}

func main() {
	var s settings
	s.declareFlags()
	names := flag.String("run", usualScenarios, "scenarios to run in turn; there are also tail, power, switches, bytes, storm, long-log and unpaced")
	against := flag.String("against", "", "a folder with the programs of another commit, to run each scenario with as well")
	summaryFile := flag.String("summary", "", "summary.json, in which to add or replace the rows of these targets")
	flag.Parse()
	s.duration = max(time.Duration(s.scale*float64(s.duration)), time.Second)
	s.idle = time.Duration(s.scale * float64(s.idle))
	// A write's latency includes any delay in sending it. At 70% of the peak, most of that delay comes from this
	// program's own garbage collector, so it runs seldom.
	debug.SetGCPercent(1000)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	ours, theirs, err := runAll(ctx, strings.Split(*names, ","), s, *against)
	stop()
	rows := targets(ours)
	rows = append(rows, compare(rows, targets(theirs), *against)...)
	for _, r := range rows {
		if !r.Met {
			fmt.Printf("missed: %s: %s against %s %s\n", r.Name, short(r.Ours), short(r.Against), r.Unit)
		}
	}
	if *summaryFile != "" {
		err = errors.Join(err, summary.Add(*summaryFile, rows))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "mainjob:", err)
		os.Exit(1)
	}
}

// runAll runs each scenario with our programs, and then with the others, if there are any.
func runAll(ctx context.Context, names []string, s settings, against string) (ours, theirs figures, failures error) {
	for _, name := range names {
		if scenarios[name] == nil {
			return nil, nil, fmt.Errorf("there is no scenario %q; choose from %v", name, slices.Sorted(maps.Keys(scenarios)))
		}
	}
	ours, theirs = figures{"scale": s.scale}, figures{"scale": s.scale}
	if !s.aged {
		ours["fresh"], theirs["fresh"] = 1, 1
	}
	other := s
	other.bin = against
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		failures = errors.Join(failures, runOne(ctx, name, name, s, ours))
		if against != "" {
			if err := runOne(ctx, name, name+" with "+against, other, theirs); err != nil {
				fmt.Println(err) // it is a result, and not our failure
			}
		}
	}
	return ours, theirs, failures
}

func runOne(ctx context.Context, name, label string, s settings, into figures) (err error) {
	if s.dir, err = filepath.Abs(s.dir); err != nil {
		return err
	}
	if s.bin, err = filepath.Abs(s.bin); err != nil {
		return err
	}
	r := newRig(ctx, name, s, into)
	if err = scenarios[name](r); errors.Is(err, errSkipped) {
		r.line, err = append(r.line, err.Error()), nil
	} else if err != nil {
		r.say("%v", err)
	}
	if err = errors.Join(err, r.close()); err != nil {
		err = fmt.Errorf("%s: %w", label, err)
		into[name+".broken"] = 1
		r.line = append(r.line, "FAILED")
	}
	fmt.Printf("%s: %s (%.0f s)\n", label, strings.Join(r.line, ", "), time.Since(r.began).Seconds())
	return err
}
