// Mainjob measures what clients feel while a fleet is rolled, restarted and
// broken. It runs the two real binaries, one process a host on capped disks, under
// an open-loop load through the service's own client, and checks every answer.
//
// It prints a line for each scenario. A phase reads "name p50/p99/p99.9/pause",
// in milliseconds, of the writes to the groups that were being worked on.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/bench/summary"
)

var scenarios = map[string]func(*rig) error{
	"rollout": rollout, "mirror": mirror, "restart": restart, "kill": kill, "freeze": freeze,
	"large": large, "unpaced": unpaced, "dense": dense, "regions": regions,
}

type settings struct {
	bin, dir, disks      string
	duration             time.Duration
	diskOperations       int
	diskMiB              int
	wideMB, largeMB      int
	largeHosts           int
	hostArgs             string
	verbose, keepFolders bool
}

func main() {
	var s settings
	names := flag.String("run", "rollout,mirror,restart,kill,freeze,large,dense,regions", "scenarios to run in turn; there is also unpaced")
	summaryFile := flag.String("summary", "", "summary.json, in which to add or replace the rows of these targets")
	flag.StringVar(&s.bin, "bin", "../bin", "the folder with afloat and afloat-v1")
	flag.StringVar(&s.dir, "dir", os.TempDir(), "where the clusters keep their data")
	flag.StringVar(&s.disks, "disks", "each", "cap the disk of `each` host, one disk that is shared, or none")
	flag.IntVar(&s.diskMiB, "disk-mib", 100, "the cap, in MiB a second")
	flag.IntVar(&s.diskOperations, "disk-iops", 0, "a cap on operations a second as well")
	flag.DurationVar(&s.duration, "for", 5*time.Second, "the length of each steady phase")
	flag.IntVar(&s.wideMB, "wide-mb", 60, "what each host of the wide shape stores")
	flag.IntVar(&s.largeMB, "large-mb", 1000, "what each host of the scenario large stores; the target is for 5000")
	flag.IntVar(&s.largeHosts, "large-hosts", 5, "how many hosts that has; each holds every group")
	flag.StringVar(&s.hostArgs, "host-args", "", "flags for every host")
	flag.BoolVar(&s.verbose, "v", false, "print each second's figures, and each step")
	flag.BoolVar(&s.keepFolders, "keep", false, "keep the clusters' folders, for their logs")
	flag.Parse()
	// A write's latency includes the generator's lateness, and at 70% of peak that was mostly its own collector.
	debug.SetGCPercent(1000)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	all, err := runAll(ctx, strings.Split(*names, ","), s)
	stop()
	if *summaryFile != "" {
		err = errors.Join(err, summary.Add(*summaryFile, targets(all)))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "mainjob:", err)
		os.Exit(1)
	}
}

func runAll(ctx context.Context, names []string, s settings) (all figures, failures error) {
	all = figures{}
	if s.dir, failures = filepath.Abs(s.dir); failures != nil {
		return nil, failures
	}
	for _, name := range names {
		if scenarios[name] == nil {
			return nil, fmt.Errorf("there is no scenario %q; see -help", name)
		}
	}
	for _, name := range names {
		r, began := newRig(ctx, name, s, all), time.Now()
		err := scenarios[name](r)
		if err = errors.Join(err, r.close()); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			all[name+".broken"] = 1
			r.line = append(r.line, "FAILED")
		}
		fmt.Printf("%s: %s (%.0f s)\n", name, strings.Join(r.line, ", "), time.Since(began).Seconds())
	}
	return all, failures
}
