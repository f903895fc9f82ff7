package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/console"
	"github.com/afloat-raft/afloat/fleet/metrics"
	"github.com/afloat-raft/afloat/internal/buildinfo"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// serveAcrossMounts runs the host, and starts it again whenever its store's folder is replaced by another, as when a
// missing volume is mounted.
func serveAcrossMounts(ctx context.Context, s hostSettings) error {
	if err := s.resolve(); err != nil {
		return err
	}
	for {
		err := serve(ctx, s)
		if !errors.Is(err, afloat.ErrFolderReplaced) {
			return err
		}
		s.config.Logger.Warn("starting afresh as soon as the store's folder is there",
			"host", s.config.ID, "folder", s.config.Dir, "because", err)
		if !awaitFolder(ctx, s.config.Dir) {
			return nil
		}
		if supervisor := fleet.Supervised(); supervisor != nil {
			return supervisor.Again()
		}
	}
}

// awaitFolder waits until dir exists, and reports false if ctx ends first. It does not create the folder, since an
// operator who has just removed it may be about to move the right one there.
func awaitFolder(ctx context.Context, dir string) bool {
	for poll := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return false
		case <-poll:
		}
		if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
}

// serve runs a host until ctx ends, a rollout restarts it, or it fails.
func serve(ctx context.Context, s hostSettings) error {
	defer outlastSignals()()
	// Stopping has two stages. Canceling ctx ends the serving and starts moving the leaderships away, and canceling the
	// context patience cuts that short.
	patience, hurry := signal.NotifyContext(context.WithoutCancel(ctx), local.StopAtOnce)
	defer hurry()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(patience, stop)
	go afloat.TuneCollector(ctx)
	_ = afloat.RelaxTimers() // If this fails, the host only uses more CPU.

	mover := kv.NewMover(s.config.Logger.With("host", s.config.ID))
	s.config.Kinds = []afloat.Kind{mover.Kind(serviceLevel)}
	s.config.Events.Leads = mover.SetLeads
	port, err := newClientPort(ctx, &s, mover)
	if err != nil {
		return err
	}
	supervisor := fleet.Supervised()
	name := cmp.Or(os.Getenv(fleet.SupervisorRunningEnv), s.config.Release.Name)
	agent, err := fleet.Start(s.config, fleet.Options{
		Cluster: s.cluster, Join: s.join, Self: s.self, Listen: s.listenAdmin, Check: newStartChecker(supervisor).check,
		Spare: s.spare, RepairAfter: cmp.Or(s.repairAfter, -1),
		Versions: map[string]fleet.Version{kv.KindName: kv.SlotsVersion}, Closures: mover.Closures(),
		OnChange: func(dir *fleet.Directory) { port.topology.Store(topologyOf(dir)) },
		Releases: supervisor.Releases(), Restart: supervisor.Restart(stop), Failed: failedBefore(s.config.Dir, name, supervisor), KnowsCrashes: true,
		Connections: port.Connections, UnsafeClients: port.unsafeClients,
		SecondPassword: func() bool { return s.passwords != nil && len(s.passwords.Passwords()) > 1 },
	})
	if err != nil {
		return supervisor.NotStarted(err)
	}
	s.mountViews(agent, port)
	moving, stopMoving := context.WithCancel(patience) // The mover runs through the drain, so that slots which this host has frozen do not wait for it.
	defer stopMoving()
	go mover.Run(moving, agent)
	if err := port.attach(agent); err != nil {
		return errors.Join(err, agent.Close())
	}

	log := s.config.Logger.With("host", s.config.ID)
	defer stopRecordingCrashes()
	if err := recordCrashes(s.config.Dir, name); err != nil {
		log.Warn("a crash would not be recorded in the store", "err", err)
	}
	log.Info("serving", "release", s.config.Release.Name, "build", buildinfo.Name(), "client", s.self.Client, "admin", s.self.Admin)
	if err := supervisor.Up(); err != nil {
		log.Warn("serving without a supervisor", "err", err)
	}
	select {
	case <-ctx.Done():
		drain(patience, agent.Host(), s.drainTimeout, log)
	case <-agent.Done():
	}
	answering, cancel := context.WithTimeout(patience, clientport.StopTime)
	defer cancel()
	if err := port.Shutdown(answering); err != nil && patience.Err() == nil {
		log.Warn("not every client got its answer", "err", err)
	}
	return errors.Join(agent.Err(), agent.Close())
}

// mountViews adds the read-only endpoints to the admin port: metrics and the console.
func (s *hostSettings) mountViews(agent *fleet.Agent, port *clientPort) {
	scrapers := fleet.HostsAndViewers
	if s.openMetrics {
		scrapers = fleet.Anyone
	}
	metrics.Mount(agent, scrapers).MustRegister(port)
	console.Mount(agent)
}

// drain transfers the host's leaderships before it stops. A failure is only logged, since a group without a successor
// holds an election instead.
func drain(ctx context.Context, host *afloat.Host, timeout time.Duration, log *slog.Logger) {
	log.Info("stopping")
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := host.Drain(limited); err != nil && ctx.Err() == nil {
		log.Warn("stopping without a full handover", "err", err)
	}
}

// topologyOf builds the service's topology from the fleet directory. Initial group n starts with the n-th range of
// slots. Groups that were added later own only the slots that have moved to them.
func topologyOf(dir *fleet.Directory) *kv.Topology {
	t := &kv.Topology{Hosts: make(map[afloat.HostID]string, len(dir.Hosts))}
	for _, h := range dir.Hosts {
		t.Hosts[h.ID] = h.Client
	}
	groups := dir.GroupsOf(dir.Kind)
	t.Added = len(groups) - len(dir.InitialGroups())
	for _, p := range groups {
		t.Groups = append(t.Groups, kv.Group{ID: p.Group, Members: p.Hosts, Leader: p.Hosts[0]})
	}
	return t
}
