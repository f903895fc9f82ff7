//go:build linux

// Wide measures what each host pays for being one of many. It runs a whole fleet on this machine, with a supervisor, a proxy
// and a host process for each host, stores in memory and no load. It takes that fleet through its life, and prints a line a step:
//
//	wall s     how long the step took
//	cpu ms     the CPU time of all supervisors, proxies and hosts, divided by the number of hosts
//	work ms    the same, less what they would have used meanwhile at the rate of the last idle step
//	admin kB   the packets to and from all admin ports, divided likewise
//	client kB  those of all client ports, over which proxies learn where the groups are
//	driver ms  the CPU time of the operator's commands, divided likewise
//	dials      the TCP connections that anyone has dialled, beyond the rate of the last idle step, and divided likewise
//	open       those that are open at the end, for each host
//	own ms     the mean CPU time of the host processes 6 to 10, in this step or since they started if that is later
//	dir ms     the same for hosts 1 to 5, which hold the directory
//
// The step "one" restarts hosts 6 to 10 in turn, and is divided by five. The step "idle" is for one second, but for four in the last two columns.
// In the step "use", a client writes and reads a few keys at every proxy. The step "blackout" is "restart" with the watermarks gone, as after a reboot.
// The program needs ip and nft, and runs in namespaces of its own, so all that it counts is its own, and ends with it.
package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

const usualSteps = "start,init,idle,status,one,slots,use,restart,forward,back,forward,idle,repair,commit,blackout"

type settings struct {
	bin, steps, logs string
	hostArgs         string
	hosts, groups    int
	timeout          time.Duration
}

func main() {
	var s settings
	flag.StringVar(&s.bin, "bin", "../bin", "the folder with afloat and afloat-v1")
	flag.IntVar(&s.hosts, "hosts", 50, "how many hosts, in five zones")
	flag.IntVar(&s.groups, "groups", 0, "how many groups of five (default: 20 for every 3 hosts)")
	flag.StringVar(&s.steps, "steps", usualSteps, "the steps, which must begin with start and init")
	flag.StringVar(&s.logs, "logs", "", "a folder to copy the logs to at the end")
	flag.StringVar(&s.hostArgs, "host-args", "", "more flags for every host; --election-timeout=10s lets a small machine carry many")
	flag.DurationVar(&s.timeout, "timeout", 3*time.Minute, "fail if a step takes longer")
	flag.Parse()
	if err := isolated(func(dir string) error { return run(s, dir) }); err != nil {
		fmt.Fprintln(os.Stderr, "wide:", err)
		os.Exit(1)
	}
}

func run(s settings, dir string) error {
	names := strings.Split(s.steps, ",")
	for _, name := range names {
		if steps[name] == nil {
			return fmt.Errorf("there is no step %q; the usual ones are %s", name, usualSteps)
		}
	}
	r, err := newRig(s, dir)
	if err != nil {
		return err
	}
	defer r.keepLogs(s.logs)
	fmt.Printf("%4d hosts %6s %7s %7s %8s %9s %9s %6s %5s %6s %6s\n", s.hosts, "wall s", "cpu ms", "work ms", "admin kB", "client kB", "driver ms", "dials", "open", "own ms", "dir ms")
	var idleCores, idleDials float64
	for _, name := range names {
		cost, shares, err := r.measure(steps[name], s.timeout)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		wall, cpu, dials := cost.wall.Seconds(), cost.fleetCPU.Seconds(), float64(cost.dials)
		if name == "idle" {
			idleCores, idleDials = cpu/wall, dials/wall
		} else {
			dials -= idleDials * wall
		}
		fmt.Printf("%-10s %6.1f %7.1f %7.1f %8.1f %9.1f %9.2f %6.1f %5.1f %6.0f %6.0f\n", name, wall, 1e3*cpu/shares, 1e3*(cpu-idleCores*wall)/shares,
			float64(cost.adminBytes)/1e3/shares, float64(cost.clientBytes)/1e3/shares, 1e3*cost.driverCPU.Seconds()/shares,
			dials/shares, float64(cost.connections)/float64(len(r.live)), cost.ordinary.meanMillis(), cost.directory.meanMillis())
	}
	return nil
}
