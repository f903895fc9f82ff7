// Payments is a sharded ledger on package kit: accounts over 64 groups, transfers between them, and holds that lapse.
// README.md shows how to use it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/console"
	"github.com/afloat-raft/afloat/fleet/metrics"
	"github.com/afloat-raft/afloat/kit"
	"github.com/afloat-raft/afloat/replay"
)

var (
	file       = flag.String("cluster", "examples/payments/cluster.json", "the cluster `file`")
	id         = flag.Uint64("id", 0, "run only the host with this `id` (default: start every host, and found the fleet if it is new)")
	data       = flag.String("data", "payments-data", "`folder` for the hosts' folders")
	runtimeDir = flag.String("runtime-dir", "", "`folder` on a tmpfs that outlives the process (default: /dev/shm)")
	follow     = flag.String("follow", "", "print each payment that the consumer with this `name` has not seen, and wait for more")
	audit      = flag.Bool("audit", false, "print a trial balance of all accounts at one cut; with -follow, go on from there")
	split      = flag.Uint64("split", 0, "move half of the accounts of the `group` with this number to a new group")
	skew       = flag.Duration("skew", 0, "make this host's wall clock wrong by a `duration`, to see that it does no harm")
)

func main() {
	replay.Main(bank.Scratch)
	flag.Parse()
	slog.SetLogLoggerLevel(slog.LevelWarn)
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cluster, err := fleet.LoadCluster(*file)
	switch {
	case err != nil:
	case *audit || *follow != "" || *split != 0:
		err = runClient(ctx, cluster)
	case *id != 0:
		err = runHost(ctx, cluster)
	default:
		err = runFleet(ctx, cluster)
	}
	if err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func runHost(ctx context.Context, cluster fleet.Cluster) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	dir, supervisor := filepath.Join(*data, fmt.Sprint("host-", *id)), fleet.Supervised()
	host, err := kit.Start(bank, kit.Storage{Dir: dir + "/state"},
		afloat.Config{ID: afloat.HostID(*id), Dir: dir + "/store", RuntimeDir: *runtimeDir, Clock: func() time.Time { return time.Now().Add(*skew) }},
		fleet.Options{Cluster: cluster, Releases: supervisor.Releases(), Restart: supervisor.Restart(stop), Failed: supervisor.Failed()})
	if err != nil {
		return supervisor.NotStarted(err)
	}
	console.Mount(host.Agent())
	metrics.Mount(host.Agent(), fleet.HostsAndViewers)
	server, served := &http.Server{Addr: host.Agent().Self().Client, Handler: api(host.Client()), ReadTimeout: 10 * time.Second}, make(chan error, 1)
	go func() { served <- server.ListenAndServe() }()
	if err = supervisor.Up(); err == nil {
		select {
		case err = <-served:
		case <-host.Done():
		case <-ctx.Done():
		}
	}
	// If either step runs out of time, that costs an election or a retry, and nothing more.
	parting, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_, _ = host.Agent().Host().Drain(parting), server.Shutdown(parting)
	return errors.Join(err, host.Err(), host.Close())
}

func runClient(ctx context.Context, cluster fleet.Cluster) error {
	client, err := kit.Dial(ctx, cluster)
	if err == nil && *split != 0 {
		var taker afloat.GroupID
		if taker, err = client.Split(ctx, afloat.GroupID(*split)); err == nil {
			fmt.Printf("Group %d has taken half of group %d.\n", taker, *split)
		}
	}
	if err == nil && *audit {
		err = printTrialBalance(ctx, client)
	}
	if err != nil || *follow == "" {
		return err
	}
	return payments.Follow(ctx, client, *follow, func(events []kit.Event[Payment]) (err error) {
		for _, e := range events {
			err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(e))
		}
		return err
	})
}

// printTrialBalance adds up the books while payments go on. The total is always 0.
func printTrialBalance(ctx context.Context, client *kit.Client) error {
	cut, err := client.Cut(ctx)
	if err != nil {
		return err
	}
	defer cut.Close()
	var accounts, booked, inFlight int64
	err = errors.Join(
		account.Scan(ctx, cut, func(_ string, a Account) error { accounts++; booked += a.Cents; return nil }),
		credit.InFlight(ctx, cut, func(_ string, cents int64) error { inFlight += cents; return nil }))
	if err == nil && *follow != "" {
		err = payments.Seek(ctx, cut, *follow)
	}
	if err == nil {
		fmt.Printf("%d accounts hold %d cents, and %d are on their way. Total: %d\n", accounts, booked, inFlight, booked+inFlight)
	}
	return err
}

// runFleet runs every host as a process on this machine, and bootstraps the fleet if it is new. In production an
// operator bootstraps it, once, with `afloat init`.
func runFleet(ctx context.Context, cluster fleet.Cluster) error {
	admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, h := range cluster.Hosts {
		host := exec.CommandContext(ctx, os.Args[0], "-id", fmt.Sprint(h.ID), "-cluster", *file, "-data", *data, "-runtime-dir", *runtimeDir)
		host.Stderr, host.Cancel = os.Stderr, func() error { return host.Process.Signal(syscall.SIGTERM) }
		all.Go(host.Run)
	}
	all.Go(func() error {
		plan, err := admin.PlanInit(ctx)
		if err == nil {
			_, err = admin.Init(ctx, plan.Token)
		}
		if err == nil {
			fmt.Printf("Ready: accounts at http://%s/accounts/NAME, and the console at http://%s/\n", cluster.Hosts[0].Client, cluster.Hosts[0].Admin)
		}
		return err
	})
	return all.Wait()
}
