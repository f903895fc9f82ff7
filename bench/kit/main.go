// Kit measures transfers on package kit, and on the bbolt ledger of examples/ledger.
//
// Three hosts hold 64 groups, on the real disk and over loopback. The book is first filled through the log.
// Callers then make transfers with random ids, each waiting for its answer, and every balance is checked against what was acknowledged.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/replay"
	"github.com/afloat-raft/afloat/route"
)

const hosts, groups = 3, 64

var (
	system   = flag.String("system", "kit", "kit, kit-processes for each host in a process of its own, or bbolt")
	phases   = flag.String("phases", "within", "a list of within, between (not for bbolt), paced, which is within at half the last peak, for kit audits, which is paced while all accounts are added up without pause, and for kit-processes rollout and kills, which are paced while each host is upgraded, or killed and started again; each may have a length, as in within:1m")
	accounts = flag.Int("accounts", 1_000_000, "how many accounts the book has")
	callers  = flag.Int("callers", 4096, "how many transfers are under way at once")
	duration = flag.Duration("for", 8*time.Second, "how long a phase without a length lasts")
	cacheMiB = flag.Int64("cache", 0, "the kit's cache on each host, in MiB (default: the kit's)")
	keepIDs  = flag.Duration("keep-ids", 0, "how long the kit keeps an id, from a minute up (default: the kit's)")
	parent   = flag.String("dir", "", "`folder` for the data (default: the temporary one)")
	stretch  = flag.Duration("every", 0, "also print the p99 of each stretch of this length")
	profile  = flag.String("cpuprofile", "", "`file` for a profile of the phases")
)

// ledger is a system under test.
type ledger interface {
	// start starts a host, which listens for Raft and for its admin port. connect is called after the cluster's
	// bootstrap.
	start(spec hostSpec, listeners [2]net.Listener) error
	connect(ctx context.Context, cluster fleet.Cluster) error
	// transfer moves one cent, through the host that leads the payer's group.
	transfer(ctx context.Context, from, to, id string) error
	// settle waits until no money is on its way.
	settle(ctx context.Context) error
	balance(ctx context.Context, name string) (int64, error)
	close()
}

func groupOf(name string) afloat.GroupID {
	return route.Map{Founded: groups}.GroupOf(route.SlotOf(name))
}

func main() {
	level := bank.Level
	bank.Level = 2 // A rehearsal tries the level of the new release.
	replay.Main(bank.Scratch)
	bank.Level = level
	flag.Parse()
	bank.KeepIDs = *keepIDs
	slog.SetLogLoggerLevel(slog.LevelError)
	if spec := os.Getenv(hostVariable); spec != "" {
		if err := serveHost(spec); err != nil {
			log.Fatal(err)
		}
		return
	}
	l, known := map[string]ledger{"kit": new(kitLedger), "kit-processes": new(processLedger), "bbolt": new(boltLedger)}[*system]
	if !known || *accounts < 100*groups {
		log.Fatal("-system must be kit, kit-processes or bbolt, and -accounts at least 6400")
	}
	if err := run(context.Background(), l); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, l ledger) error {
	dir, err := os.MkdirTemp(*parent, "bench-kit-")
	marks, marksErr := os.MkdirTemp("/dev/shm", "bench-kit-")
	defer os.RemoveAll(dir)
	defer os.RemoveAll(marks)
	defer l.close()
	if err = errors.Join(err, marksErr); err == nil {
		err = found(ctx, l, dir, marks)
	}
	b, began := newBook(l), time.Now()
	if err == nil {
		err = b.fill(ctx)
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s: %d accounts filled in %.0f s, %d MiB on a host\n", *system, *accounts, time.Since(began).Seconds(), bytesIn(dir+"/state-1")>>20)
	if *profile != "" {
		f, err := os.Create(*profile)
		if err = errors.Join(err, pprof.StartCPUProfile(f)); err != nil {
			return err
		}
	}
	for phase := range strings.SplitSeq(*phases, ",") {
		phase, length, _ := strings.Cut(phase, ":")
		lasts, err := time.ParseDuration(cmp.Or(length, duration.String()))
		if err == nil {
			err = b.measure(ctx, phase, lasts)
		}
		if err != nil {
			return err
		}
	}
	pprof.StopCPUProfile()
	peaks, began := peakMiB(), time.Now()
	if err = b.audit(ctx); err == nil {
		fmt.Printf("every balance is right, read in %.0f s; %d MiB on a host's disk; the processes' peak memory was %v MiB\n", time.Since(began).Seconds(), bytesIn(dir+"/state-1")>>20, peaks)
	}
	return err
}

func found(ctx context.Context, l ledger, dir, marks string) error {
	cluster := fleet.Cluster{Groups: groups}
	var listeners [hosts][2]net.Listener
	for i := range listeners {
		for j := range listeners[i] {
			var err error
			if listeners[i][j], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
				return err
			}
		}
		cluster.Hosts = append(cluster.Hosts, fleet.Host{ID: afloat.HostID(i + 1), Zone: fmt.Sprint(i), Raft: listeners[i][0].Addr().String(), Admin: listeners[i][1].Addr().String()})
	}
	for i, h := range cluster.Hosts {
		if err := l.start(hostSpec{h.ID, dir, marks, cluster, "v1"}, listeners[i]); err != nil {
			return err
		}
	}
	admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
	if err != nil {
		return err
	}
	plan, err := admin.PlanInit(ctx)
	for began := time.Now(); err != nil && time.Since(began) < 10*time.Second; plan, err = admin.PlanInit(ctx) { // A process may not be up yet.
		time.Sleep(50 * time.Millisecond)
	}
	if err == nil {
		_, err = admin.Init(ctx, plan.Token)
	}
	if err == nil {
		err = l.connect(ctx, cluster)
	}
	return err
}
