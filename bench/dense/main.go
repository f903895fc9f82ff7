// Dense measures what very many idle groups cost on a few hosts, and how they come through faults. Each host is a process of its
// own, on loopback, and holds a replica of every group. The program prints one line for each step, and checks at the end that the
// groups hold exactly the writes that they may.
//
// With -fleet the hosts run package fleet too, as a real service does, and the step "commit" can follow "pebble".
//
// It uses only Afloat's public API, so it can be built against another commit too. -last-host then runs a fleet of two builds.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

type settings struct {
	groups, hosts, cores, level int
	dir, steps, lastHost        string
	profiles                    string
	limit, idleFor              time.Duration
	fleet                       bool

	// These are given only to the hosts' processes.
	host         int
	peers, marks string
}

func main() {
	var s settings
	flag.IntVar(&s.groups, "groups", 10_000, "how many groups")
	flag.IntVar(&s.hosts, "hosts", 3, "how many hosts")
	flag.IntVar(&s.cores, "cores", 2, "GOMAXPROCS of each host")
	flag.IntVar(&s.level, "level", 3, "the protocol level at which the groups are created")
	flag.StringVar(&s.dir, "dir", os.TempDir(), "where the hosts keep their data")
	flag.StringVar(&s.steps, "steps", "rest,idle,busy,scatter,drain,freeze,kill,restart,switch", "what to measure once the groups are created; there are also wipe, raise, pebble, blackout and commit")
	flag.StringVar(&s.lastHost, "last-host", "", "another build of this program, for the last host")
	flag.StringVar(&s.profiles, "profiles", "", "a folder for host 1's CPU profile of each step")
	flag.DurationVar(&s.limit, "limit", 2*time.Minute, "how long a host may take over one order")
	flag.DurationVar(&s.idleFor, "idle", 10*time.Second, "how long the step idle measures; Go collects garbage at least every two minutes")
	flag.BoolVar(&s.fleet, "fleet", false, "run the hosts as a fleet, with a directory")
	flag.IntVar(&s.host, "host", 0, "internal: run this host")
	flag.StringVar(&s.peers, "peers", "", "internal: the hosts' addresses")
	flag.StringVar(&s.marks, "marks", "", "internal: the hosts' runtime folder")
	flag.Parse()

	run := measure
	if s.host != 0 {
		run = serve
	}
	if err := run(s); err != nil {
		fmt.Fprintln(os.Stderr, "dense:", err)
		os.Exit(1)
	}
}

func measure(s settings) (err error) {
	first := "alone,create,"
	if s.fleet {
		first = "init,"
	}
	names := strings.FieldsFunc(first+s.steps+",check", func(r rune) bool { return r == ',' })
	for _, name := range names {
		if steps[name] == nil {
			return fmt.Errorf("there is no step %q", name)
		}
	}
	if s.hosts < 3 || s.groups < busyGroups {
		return fmt.Errorf("it needs at least 3 hosts and %d groups", busyGroups)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	f := &fleet{settings: s, ctx: ctx}
	defer func() { err = errors.Join(err, f.close()) }()
	if err := f.found(); err != nil {
		return err
	}
	for _, name := range names {
		if err := f.step(name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}
