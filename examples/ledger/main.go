// Ledger is a double-entry ledger that `afloat rollout` upgrades while it serves.
// Each group is one book. README.md walks through the upgrade.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/examples/ledger/book"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/console"
	"github.com/afloat-raft/afloat/fleet/metrics"
	"github.com/afloat-raft/afloat/replay"
)

func main() {
	file := flag.String("cluster", "cluster.json", "the cluster `file`")
	var id uint64
	flag.Func("id", "this host's `id` in it", func(text string) (err error) {
		id, err = strconv.ParseUint(text, 10, 64) // flag.Uint64 would read 010 as 8
		return err
	})
	dir := flag.String("data", "", "`folder` for its store and its books")
	runtimeDir := flag.String("runtime-dir", "", "`folder` on a tmpfs that outlives the process and does not hold the store (default: /dev/shm)")
	keepLog := flag.Int64("keep-log", 0, "`bytes` of log that each book keeps for followers (default: a share of 1 GiB)")
	if flag.Parse(); flag.Arg(0) == replay.Argument {
		if err := serveReplay(); err != nil {
			log.Fatal(err)
		}
		return
	}
	cluster, err := fleet.LoadCluster(*file)
	if err == nil {
		err = run(cluster, *dir, afloat.Config{ID: afloat.HostID(id), RuntimeDir: *runtimeDir, KeepLogBytes: *keepLog})
	}
	if err != nil {
		log.Fatal(err)
	}
}

// serveReplay lets `afloat replay` run a backup through this build, with books of its own.
func serveReplay() error {
	dir, err := os.MkdirTemp("", "ledger-replay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return replay.Serve([]afloat.Kind{book.Kind(dir)}, os.Stdin, os.Stdout)
}

func run(cluster fleet.Cluster, dir string, config afloat.Config) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("-data: %w", err)
	}
	signalled, ignore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer ignore()
	ctx, stop := context.WithCancel(signalled)
	defer stop()

	// A rollout identifies a release by its name. Here the releases differ only in the application's version.
	config.Release.Name = book.Version
	config.Dir, config.Kinds = filepath.Join(dir, "store"), []afloat.Kind{book.Kind(dir)}
	supervisor := fleet.Supervised()
	var open connections
	agent, err := fleet.Start(config, fleet.Options{
		Cluster: cluster, Connections: open.count,
		Releases: supervisor.Releases(), Restart: supervisor.Restart(stop), Failed: supervisor.Failed(),
	})
	if err != nil {
		return supervisor.NotStarted(err)
	}
	console.Mount(agent)
	metrics.Mount(agent, fleet.Anyone) // With fleet.HostsAndViewers, a scraper needs a viewer's certificate.

	listener, err := net.Listen("tcp", agent.Self().Client)
	if err != nil {
		return errors.Join(err, agent.Close())
	}
	server := &http.Server{Handler: api(agent), ReadTimeout: 10 * time.Second, ConnState: open.track}
	go func() { _ = server.Serve(listener); stop() }()
	err = supervisor.Up()
	if err == nil {
		select {
		case <-ctx.Done():
		case <-agent.Done():
		}
	}

	// Transfer the leaderships, answer the requests in progress, and only then stop. If either step runs out of time,
	// that costs an election or a retry, and nothing more.
	parting, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_ = agent.Host().Drain(parting)
	_ = server.Shutdown(parting)
	return errors.Join(err, agent.Err(), agent.Close())
}

// connections counts the clients' open connections, for `afloat status`, the console and the metrics.
type connections struct{ atomic.Int64 }

func (c *connections) count() int { return int(c.Load()) }

func (c *connections) track(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		c.Add(1)
	case http.StateClosed, http.StateHijacked:
		c.Add(-1)
	case http.StateActive, http.StateIdle:
	}
}
