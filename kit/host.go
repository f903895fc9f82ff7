package kit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/statemachine"
)

// Storage says where a host keeps the state of its groups.
type Storage struct {
	// Dir is the folder of the database that all of the host's groups share. It is required, and must not be inside
	// the store's folder, afloat.Config.Dir. If it does not exist, it is created private to the user.
	Dir string
	// CacheBytes is the size of the cache of rows. The default is 256 MiB. Together with indexes, filters of
	// idempotency keys and write buffers, the kit uses less than four times as much memory.
	CacheBytes int64
	// FS replaces the real disk, for tests.
	FS disk.FS
}

// protocolWithTime is the protocol level that [afloat.Request.Timed] needs.
const protocolWithTime = 3

func (s *Service) open(storage Storage, log *slog.Logger, report func(afloat.GroupID, state.Work)) (afloat.Kind, *state.DB, error) {
	if s.Name == "" || storage.Dir == "" || storage.CacheBytes < 0 {
		return afloat.Kind{}, nil, errors.New("kit: Service.Name and Storage.Dir are required, and Storage.CacheBytes must not be negative")
	}
	s.inUse.Store(true)
	db, err := state.OpenDB(cmp.Or(storage.FS, disk.OS()), storage.Dir, cmp.Or(storage.CacheBytes, 256<<20), log)
	if err != nil {
		return afloat.Kind{}, nil, fmt.Errorf("kit: %w", err)
	}
	return afloat.Kind{
		Name: s.Name, Level: s.Level, MinLevel: s.MinLevel, MinProtocol: protocolWithTime, Timed: true, ConcurrentQueries: true, SetAside: db.SetAside,
		Size: db.Size, Room: db.Room,
		OpenDisk: func(_ context.Context, r statemachine.Replica) (statemachine.OnDisk, afloat.Stamp, error) {
			return db.Open(r.Group, rules{s}, report)
		},
		Checksum: func(sm afloat.StateMachine, _ afloat.Point) func(io.Writer) error {
			return sm.(*state.Machine).Checksum()
		},
		SnapshotAtCut: func(sm afloat.StateMachine, cut uint64) func(io.Writer) error {
			return sm.(*state.Machine).SnapshotAtCut(cut)
		},
	}, db, nil
}

// Kind opens the service's database without starting a host, for package machinetest. It returns the service's state
// machine, and the database, which the caller must close. Without [Start], no messages are delivered between groups,
// and timers fire only when a command comes.
func (s *Service) Kind(storage Storage) (afloat.Kind, io.Closer, error) {
	kind, db, err := s.open(storage, slog.Default(), nil)
	if err != nil {
		return kind, nil, err
	}
	return s.explained(kind, db), db, nil
}

// Host is one process's part of a service. It is safe for concurrent use.
type Host struct {
	agent    *fleet.Agent
	db       *state.DB
	client   *Client
	done     chan struct{}
	closeErr error
}

// Start starts a host of a service, as [fleet.Start] does. It adds the service to config.Kinds, which may be empty.
// The fleet is then bootstrapped, monitored, repaired and upgraded like any other. Keys are spread over the groups
// that it is bootstrapped with, until [Client.Split] adds more.
func Start(s *Service, storage Storage, config afloat.Config, options fleet.Options) (*Host, error) {
	log := cmp.Or(config.Logger, slog.Default()).With("host", config.ID)
	duties, news := newDuties(log), newNewsDesk(s)
	kind, db, err := s.open(storage, log, func(group afloat.GroupID, w state.Work) {
		duties.report(group, w)
		news.report(group, w)
	})
	if err != nil {
		return nil, err
	}
	monitor := newMonitor(s, db)
	config.Kinds = append([]afloat.Kind{kind}, config.Kinds...)
	onLeads := config.Events.Leads
	config.Events.Leads = func(group afloat.GroupID, leads bool) {
		monitor.setLeads(group, leads)
		if duties.setLeads(group, leads); onLeads != nil {
			onLeads(group, leads)
		}
	}
	ownCuts, otherCuts := new(cuts), options.Cuts
	options.Cuts = map[string]fleet.Cuts{s.Name: ownCuts}
	maps.Copy(options.Cuts, otherCuts)
	options.Closures, options.Service = duties.mover, monitor.report.Load
	db.WaitForSpace(true)
	agent, err := fleet.Start(config, options)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	db.Pace(agent.Host().Storage().Budget())
	gate := new(gate)
	groups := route.ServeClients(agent, s.admit, gate.permit)
	gate.groups.Store(groups)
	h := &Host{agent: agent, db: db, client: &Client{groups: groups, admin: agent.Client()}, done: make(chan struct{})}
	ownCuts.host.Store(agent.Host())
	ownCuts.client.Store(h.client)
	h.mountSwitches(s)
	h.mountNews(news)
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		select {
		case <-agent.Done():
		case <-db.Failed():
			log.Error("the host stops", "err", db.Err())
		}
	}()
	go func() {
		defer close(h.done)
		var working sync.WaitGroup
		working.Go(func() { h.scrub(ctx, cmp.Or(config.ScrubInterval, 24*time.Hour)) })
		working.Go(func() { monitor.run(ctx, groups, h.levelOf, agent.AwaitsCommit) })
		if len(s.migrations) > 0 {
			working.Go(func() { migrator{groups, monitor.behind}.run(ctx) })
		}
		working.Go(func() { duties.run(ctx, hostFleet{groups, db, agent.Host()}) })
		<-ctx.Done()
		h.closeErr = h.shutDown(&working, log)
	}()
	return h, nil
}

// shutDown closes the agent, and then the database once the host's background work has ended. If a handler has never
// returned, that work may be waiting for its lock, and the handler may yet use the database, which therefore stays open.
// The log has all that the database lacks, as after a crash.
func (h *Host) shutDown(working *sync.WaitGroup, log *slog.Logger) error {
	h.db.WaitForSpace(false)
	err := h.agent.Close()
	if h.db.HasOpenMachines() {
		log.Error("a handler is stuck, so the database stays open until the process ends")
		return err
	}
	working.Wait()
	return errors.Join(err, h.db.Close())
}

// scrub runs the database's scrub, and sends a query to each replica whose rows it finds wrong. The query fails, which
// makes the host fetch the state from a peer even if the replica is idle.
func (h *Host) scrub(ctx context.Context, interval time.Duration) {
	h.db.Scrub(ctx, interval, func(group afloat.GroupID) { _, _ = h.agent.Host().Group(group).Peek(ctx, nil) })
}

func (h *Host) levelOf(ctx context.Context, group afloat.GroupID) uint16 {
	st, _ := h.agent.Host().Group(group).Status(ctx) // It is zero after a failure.
	return st.Level.App
}

// hostFleet implements dutiesFleet for a running host.
type hostFleet struct {
	*route.Client
	*state.DB
	host *afloat.Host
}

func (f hostFleet) Now(ctx context.Context, group afloat.GroupID) (time.Time, error) {
	return f.host.Group(group).Now(ctx)
}

func (f hostFleet) WriteAt(ctx context.Context, group afloat.GroupID, entry []byte, at time.Time) ([]byte, error) {
	res, err := f.host.Group(group).DoAt(ctx, afloat.Request{Command: entry, Frees: true}, at)
	return res.Data, err
}

// Client returns a client that reaches every key through this host.
func (h *Host) Client() *Client { return h.client }

// Agent returns the host's [fleet.Agent], which the console and the metrics need, and through which
// [afloat.Host.Drain] is reached.
func (h *Host) Agent() *fleet.Agent { return h.agent }

// Done is closed once the host has stopped: by [Host.Close], or by itself.
func (h *Host) Done() <-chan struct{} { return h.done }

// Err returns the failure that has stopped the host, if any. End the process then, and start it again. If the
// database was damaged, that start quarantines it, and the host's groups fetch their state from their peers.
func (h *Host) Err() error { return cmp.Or(h.db.Err(), h.agent.Err()) }

// Close stops the host. Drain it first, so that no group has to elect a leader.
func (h *Host) Close() error {
	h.db.WaitForSpace(false)
	_ = h.agent.Close() // Its error is part of closeErr.
	<-h.done
	return h.closeErr
}
