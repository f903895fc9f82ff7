// Package hashicorp runs a program that was written for github.com/hashicorp/raft on Afloat.
//
// A [Raft] has the methods of that library's *raft.Raft, and takes and returns its types. It is one Afloat host with one group.
// The program keeps its FSM, its SnapshotStore and its StreamLayer. Afloat replaces the log store, the stable store and the
// protocol on the wire, so all servers of a cluster move together. docs/building/from-hashicorp.md has the steps, and lists every difference.
package hashicorp

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

const (
	groupID  = 1
	kindName = "hashicorp-fsm"
	// protocolLevel is the group's protocol level. It is the highest at which an idle group keeps sending heartbeats,
	// which LastContact relies on.
	protocolLevel = 2
)

// Options are the settings for which raft.Config has no place.
type Options struct {
	// Host is passed to [afloat.Start]. Dir is required, and must be a folder of its own. ElectionTimeout defaults to the
	// HeartbeatTimeout of raft.Config, and Logger to its logger. The server's id, its FSM and its StreamLayer
	// take the place of ID, Kinds, Peers, Listen, Advertise, Listener, Dial and TLS, which must be left zero.
	Host afloat.Config
	// Import, unless nil, opens what this server stored under hashicorp/raft. Package oldstore makes such functions.
	// While Host.Dir holds no replica, the cluster is bootstrapped from the newest of its voters' logs, once all of them
	// run and a majority has something to import. After that, NewRaft fails if hashicorp/raft has gone on with that log.
	Import func() (OldStore, error)
}

// Raft is one server. It is safe for concurrent use.
type Raft struct {
	self   raft.Server
	conf   atomic.Pointer[raft.Config]
	config afloat.Config
	host   *afloat.Host
	group  *afloat.Group

	network   *network
	machine   *machine
	pipeline  *pipeline
	bootstrap bootstrap
	observers observers
	changes   turns

	leader atomic.Pointer[leadership]
	// caughtUpIn is the last term in which this server, as leader, has brought the list of servers in the log up to
	// date: see membership.go.
	caughtUpIn   atomic.Uint64
	transferring atomic.Bool
	restoring    sync.Mutex
	snapshotting sync.Mutex
	// servers has every member that this server has heard of, as a map from afloat.HostID to raft.Server.
	servers     sync.Map
	lastContact atomic.Pointer[time.Time]
	lastStatus  atomic.Pointer[afloat.GroupStatus]

	// ctx ends when the shutdown begins. stopped finishes when the shutdown is complete.
	ctx     context.Context
	stop    context.CancelFunc
	stopped *future
}

// leadership is the known leader, or 0 for none, and Afloat's term.
type leadership struct {
	host afloat.HostID
	term uint64
	// opening is the barrier with which this server has begun its term, if it leads.
	opening *future
}

// NewRaft starts a server, and returns once the FSM has been given the last snapshot. Shutdown closes the stream layer.
func NewRaft(conf *raft.Config, fsm raft.FSM, snaps raft.SnapshotStore, stream raft.StreamLayer, options Options) (*Raft, error) {
	if conf == nil || fsm == nil || snaps == nil || stream == nil {
		return nil, errors.New("NewRaft needs a configuration, an FSM, a snapshot store and a stream layer")
	}
	r := &Raft{self: raft.Server{ID: conf.LocalID, Address: raft.ServerAddress(stream.Addr().String())}, stopped: newFuture()}
	if err := cmp.Or(raft.ValidateConfig(conf), checkServers([]raft.Server{r.self})); err != nil {
		return nil, err
	}
	r.conf.Store(new(*conf))
	r.leader.Store(&leadership{})
	r.lastContact.Store(&time.Time{})
	r.observers.init()
	r.network = newNetwork(stream, r.self.ID)
	started := make(chan struct{}) // A sole voter may lead before Start returns.
	r.pipeline = newPipeline(func(req afloat.Request, done func(afloat.Result, error)) {
		if <-started; r.group != nil {
			r.group.Submit(req, done)
		}
	})
	err := r.configure(options.Host)
	if err != nil {
		return nil, err
	}
	r.machine = newMachine(fsm, conf, snaps, r.pipeline, r.config)
	if r.machine.holding, err = readHolding(r.config.Dir); err != nil {
		return nil, err
	}
	r.bootstrap.over, _ = HasExistingState(r.config) // Only a stopped store shows that it was removed. Start reports what is wrong with one.
	r.machine.isNew = !r.bootstrap.over
	if r.host, err = afloat.Start(r.config); err == nil {
		r.group = r.host.Group(groupID)
	}
	if close(started); err != nil {
		return nil, err
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	if err := r.load(options.Import); err != nil {
		r.stop()
		return nil, errors.Join(err, r.host.Close())
	}
	go r.run()
	return r, nil
}

// configure completes the application's settings for the host.
func (r *Raft) configure(c afloat.Config) error {
	if c.ID != 0 || c.Kinds != nil || c.Peers != nil || c.Listen != "" || c.Advertise != "" || c.Listener != nil || c.Dial != nil || c.TLS != nil {
		return errors.New("leave ID, Kinds, Peers, Listen, Advertise, Listener, Dial and TLS of Options.Host zero: LocalID, the FSM and the stream layer take their place")
	}
	conf := r.conf.Load()
	c.ID, c.Advertise, c.Listener, c.Dial = hostID(r.self.ID), memberAddress(r.self), r.network, r.network.dialHost
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, conf.HeartbeatTimeout)
	c.Logger = cmp.Or(c.Logger, loggerOf(conf))
	c.Shards = cmp.Or(c.Shards, 1)
	c.Kinds = []afloat.Kind{{
		Name: kindName, MinProtocol: protocolLevel, ApplyAtOnce: true, ReuseData: true,
		New:   func(afloat.GroupID) afloat.StateMachine { return r.machine },
		Close: func(afloat.StateMachine, bool) { r.machine.close() },
	}}
	theirs := c.Events
	c.Events.Leader = func(group afloat.GroupID, leader afloat.HostID, term uint64) {
		r.noteLeader(leadership{host: leader, term: term})
		if theirs.Leader != nil {
			theirs.Leader(group, leader, term)
		}
	}
	c.Events.Members = func(group afloat.GroupID, members []afloat.MemberStatus) {
		r.noteMembers(members)
		if theirs.Members != nil {
			theirs.Members(group, members)
		}
	}
	r.config = c
	return nil
}

// load waits until the stored snapshot is restored. If there is no replica, it opens the data that is to be imported.
func (r *Raft) load(open func() (OldStore, error)) error {
	for {
		st, err := r.group.Status(r.ctx)
		switch failure := r.machine.failure.Load(); {
		case errors.Is(err, afloat.ErrNoReplica) || st.Founding:
			return r.openImport(open)
		case err != nil:
			return err
		case failure != nil && !errors.Is(*failure, afloat.ErrStoreDamaged):
			return *failure
		case st.Applied >= st.Snapshot:
			return checkNotResumed(open, r.machine.view.Load().TermBase)
		case st.Stopped != "": // A damaged replica can be repaired only once its peers can reach it.
			return nil
		}
		time.Sleep(time.Millisecond)
	}
}

// run starts the server's background work, waits for the shutdown, and then closes the host.
func (r *Raft) run() {
	go r.network.serve(r.answer, r.config.Logger)
	var background sync.WaitGroup
	background.Go(r.found)
	background.Go(r.deliverObservations)
	background.Go(r.tendMembers)
	background.Go(r.watch)
	background.Go(r.snapshotPeriodically)
	select {
	case <-r.ctx.Done():
	case <-r.host.Done():
		r.stop()
	}
	r.pipeline.shutDown()
	r.lastStatus.Store(new(r.askStatus(context.WithoutCancel(r.ctx))))
	err := r.host.Close()
	background.Wait()
	r.snapshotting.Lock() // The FSM is not called after the shutdown.
	defer r.snapshotting.Unlock()
	r.stopped.finish(errors.Join(r.host.Err(), err))
}

// Shutdown stops the server, without a leadership transfer. The future's error says why the host failed, if it did.
func (r *Raft) Shutdown() raft.Future {
	r.stop()
	return r.stopped
}

// Host returns Afloat's host, for what hashicorp/raft lacks: Storage, Drain, Accept, Vouch and Status.
func (r *Raft) Host() *afloat.Host { return r.host }

// Group returns Afloat's group, for Status and Recover. Write to it, and change its members, only through r.
func (r *Raft) Group() *afloat.Group { return r.group }

// HasExistingState reports whether a stopped server is or was a member of a cluster on Afloat.
func HasExistingState(host afloat.Config) (bool, error) {
	if files, err := os.ReadDir(host.Dir); errors.Is(err, fs.ErrNotExist) || err == nil && len(files) == 0 {
		return false, nil
	}
	report, err := afloat.InspectStore(host)
	// Index 1 is the initial snapshot. A replica with nothing after it is from an unfinished bootstrap, which must be
	// repeated.
	return slices.ContainsFunc(report.Replicas, func(r backend.Replica) bool { return r.Last > 1 || r.Removed != 0 }), err
}

// ReloadableConfig returns the settings that ReloadConfig replaces.
func (r *Raft) ReloadableConfig() raft.ReloadableConfig {
	c := r.conf.Load()
	return raft.ReloadableConfig{
		SnapshotInterval: c.SnapshotInterval, SnapshotThreshold: c.SnapshotThreshold,
		TrailingLogs: c.TrailingLogs, HeartbeatTimeout: c.HeartbeatTimeout, ElectionTimeout: c.ElectionTimeout,
	}
}

// ReloadConfig replaces some settings. Only SnapshotInterval and SnapshotThreshold have an effect.
func (r *Raft) ReloadConfig(to raft.ReloadableConfig) error {
	c := *r.conf.Load()
	c.SnapshotInterval, c.SnapshotThreshold = to.SnapshotInterval, to.SnapshotThreshold
	c.TrailingLogs, c.HeartbeatTimeout, c.ElectionTimeout = to.TrailingLogs, to.HeartbeatTimeout, to.ElectionTimeout
	if err := raft.ValidateConfig(&c); err != nil {
		return err
	}
	r.conf.Store(&c)
	return nil
}

// pause sleeps for d. It returns false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
