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
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/examples/ledger/book"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/console"
	"github.com/afloat-raft/afloat/fleet/metrics"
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
	flag.Parse()
	cluster, err := fleet.LoadCluster(*file)
	if err == nil {
		err = run(cluster, *dir, afloat.Config{ID: afloat.HostID(id), RuntimeDir: *runtimeDir, KeepLogBytes: *keepLog})
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(cluster fleet.Cluster, dir string, config afloat.Config) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("-data: %w", err)
	}
	signalled, ignore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer ignore()
	ctx, stop := context.WithCancel(signalled)
	defer stop()

	// A rollout knows a release by its name. Here only the application differs between them.
	config.Release.Name = book.Version
	config.Dir, config.Kinds = filepath.Join(dir, "store"), []afloat.Kind{book.Kind(dir)}
	supervisor := fleet.Supervised()
	agent, err := fleet.Start(config, fleet.Options{Cluster: cluster, Releases: supervisor.Releases(), Restart: supervisor.Restart(stop), Failed: supervisor.Failed()})
	if err != nil {
		return supervisor.NotStarted(err)
	}
	console.Mount(agent)
	metrics.Mount(agent, fleet.Anyone) // any key that a scraper could be given can also write

	listener, err := net.Listen("tcp", agent.Self().Client)
	if err != nil {
		return errors.Join(err, agent.Close())
	}
	server := &http.Server{Handler: api(agent), ReadTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener); stop() }()
	err = supervisor.Up()
	if err == nil {
		select {
		case <-ctx.Done():
		case <-agent.Done():
		}
	}

	// Hand over the groups, answer what was asked, and only then stop. If either
	// runs out of time, it costs an election or a retry, and nothing more.
	parting, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_ = agent.Host().Drain(parting)
	_ = server.Shutdown(parting)
	return errors.Join(err, agent.Err(), agent.Close())
}
