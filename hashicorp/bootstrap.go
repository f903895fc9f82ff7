package hashicorp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// Under hashicorp/raft, any number of servers may be told to bootstrap, at every start. Afloat needs exactly one Init,
// on the host with the lowest id, and one CreateGroup. So each server that was told to bootstrap, or has a log to
// import, becomes a candidate for doing so. It polls all the voters, and if none objects, it asks the voter with the
// lowest host id for the right to go ahead. That server grants the right to one candidate, and calls Init.
//
// The grant is not durable, so a restart can give it to a second candidate. Therefore a candidate that has it refuses
// all others from then on, and asks every voter once more before it creates the group. If that is interrupted, its
// replica goes on refusing the others, and it takes the grant back from whoever has it.

// question is what a candidate for the bootstrap asks a voter.
type question struct {
	From raft.ServerID
	// Claim, unless empty, asks for the right to bootstrap these voters.
	Claim []raft.Server
	// Join, unless 0, asks the voter to join that cluster and accept its own store. Init normally does both, so this
	// matters only if Init was interrupted.
	Join uint64
	// Begun means that the candidate has a replica from an earlier attempt of its own.
	Begun bool `cbor:",omitempty"`
	// Imports only tells the server that it is a voter in the old log of the one who asks.
	Imports bool `cbor:",omitempty"`
	// Compare, unless zero, asks for a summary of a part of the old log.
	Compare span
}

type answer struct {
	Refusal string
	// Servers is the configuration that the voter is itself trying to bootstrap, if any.
	Servers []raft.Server
	// Log is the end of the old log that the voter has to import, or zero if it has none.
	Log logEnd
	// First is the first index of that log after its snapshot. Version 0.1.0 leaves it 0, and compares nothing.
	First   uint64 `cbor:",omitempty"`
	Summary summary
	// Snapshot is the index of the newest snapshot in the voter's snapshot store.
	Snapshot uint64 `cbor:",omitempty"`
	// Cluster is the cluster's id. It is set once a claim has been granted.
	Cluster uint64
}

type bootstrap struct {
	// old is the data to import, or nil. It is set before the server answers anybody.
	old     *oldData
	grantee atomic.Pointer[raft.ServerID]
	// creating is set while this server uses a grant.
	creating atomic.Bool
	// importer, unless nil, is a server whose old log has this one as a voter.
	importer atomic.Pointer[raft.ServerID]

	mu sync.Mutex
	// servers is the configuration that this server is trying to bootstrap.
	servers []raft.Server
	// polled means that another server that is trying to bootstrap has polled this one while it had no replica. over
	// means that this server has had a replica, so its bootstrap is over.
	polled, over bool
}

func (b *bootstrap) pendingServers() []raft.Server {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.over {
		return nil
	}
	return slices.Clone(b.servers)
}

// expectedServers returns the configuration of the bootstrap or the import that is under way, if any.
func (b *bootstrap) expectedServers() []raft.Server {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.over:
		return nil
	case b.old != nil:
		return slices.Clone(b.old.servers)
	}
	return slices.Clone(b.servers)
}

func sameServers(a, b []raft.Server) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(s raft.Server) bool { return !slices.Contains(b, s) })
}

// BootstrapCluster begins a new cluster, of which this server must be a voter. It may be called on one voter or on several, with the
// same configuration. It does not wait: the cluster gets its first leader once all of its voters run.
// A server that has state already, or has some to import, returns raft.ErrCantBootstrap.
func (r *Raft) BootstrapCluster(c raft.Configuration) raft.Future {
	if r.ctx.Err() != nil {
		return finished(raft.ErrRaftShutdown)
	}
	if err := checkServers(c.Servers); err != nil {
		return finished(err)
	}
	if find(withSuffrage(c.Servers, raft.Voter), r.self.ID) < 0 {
		return finished(raft.ErrNotVoter)
	}
	snapshots, err := r.machine.snaps.List()
	if err != nil {
		return finished(err)
	}
	b, exists, members := &r.bootstrap, r.hasReplica() || len(snapshots) > 0, r.members()
	b.mu.Lock()
	defer b.mu.Unlock()
	// Servers that are told to bootstrap at about the same time must all succeed, even if the first has finished the
	// bootstrap before the last is told.
	overtaken := b.polled && !slices.ContainsFunc(members, func(s raft.Server) bool { return find(c.Servers, s.ID) < 0 })
	if b.servers != nil || b.old != nil || (exists || b.over) && !overtaken {
		return finished(raft.ErrCantBootstrap)
	}
	b.servers = slices.Clone(c.Servers)
	return finished(nil)
}

// hasReplica reports whether this server belongs to a cluster whose bootstrap is complete.
func (r *Raft) hasReplica() bool {
	st, err := r.group.Status(r.ctx)
	return err == nil && !st.Founding
}

// found runs until this server has a replica. If the server was told to bootstrap the cluster, or has a log to import,
// it keeps trying to bootstrap.
func (r *Raft) found() {
	b := &r.bootstrap
	if b.old != nil {
		defer b.old.Close()
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		for _, s := range withSuffrage(b.old.servers, raft.Voter) {
			if s.ID != r.self.ID {
				go r.announceImport(ctx, s)
			}
		}
	}
	started := time.Now()
	for warned := started; !r.hasReplica(); {
		if !pause(r.ctx, r.config.ElectionTimeout/20) {
			return
		}
		// A sole voter has nobody to poll, so it waits a while instead. If it has lost its folder after its cluster had
		// grown, that cluster's leader will call meanwhile.
		servers := b.pendingServers()
		if servers == nil || len(withSuffrage(servers, raft.Voter)) == 1 && time.Since(started) < 2*r.config.ElectionTimeout {
			continue
		}
		if err := r.campaign(servers); err != nil && r.ctx.Err() == nil && time.Since(warned) > 3*r.config.ElectionTimeout {
			r.config.Logger.Warn("the bootstrap is waiting", "reason", err)
			warned = time.Now()
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.over = true
}

// announceImport keeps telling a voter of the old cluster that it is one. If that voter has lost its old folder, and its
// program bootstraps at each start, it would otherwise begin an empty cluster.
func (r *Raft) announceImport(ctx context.Context, to raft.Server) {
	for ok := true; ok; ok = pause(ctx, r.config.ElectionTimeout/4) {
		_, _ = r.network.ask(to, question{From: r.self.ID, Imports: true}) // The poll reports a voter that does not answer.
	}
}

// campaign makes one attempt at bootstrapping.
func (r *Raft) campaign(servers []raft.Server) error {
	voters, old := withSuffrage(servers, raft.Voter), r.bootstrap.old
	if importer := r.bootstrap.importer.Load(); importer != nil && old == nil {
		return fmt.Errorf("server %q is importing a cluster of which this server is a voter", *importer)
	}
	if err := r.poll(servers); err != nil {
		return err
	}
	lowest := slices.MinFunc(voters, func(a, b raft.Server) int { return cmp.Compare(hostID(a.ID), hostID(b.ID)) })
	grant, err := r.ask(lowest, question{From: r.self.ID, Claim: voters, Begun: len(r.status().Members) > 0})
	if err != nil {
		return err
	}
	r.bootstrap.creating.Store(true)
	defer r.bootstrap.creating.Store(false)
	group := afloat.NewGroup{ID: groupID, Kind: kindName, Founders: []afloat.HostID{r.config.ID}, Addresses: addressesOf(voters...)}
	for _, s := range voters {
		if _, err := r.ask(s, question{From: r.self.ID, Join: grant.Cluster}); err != nil {
			return err
		}
		if s.ID != r.self.ID {
			group.Founders = append(group.Founders, hostID(s.ID))
		}
	}
	group.Snapshot = func(w io.Writer) error { return writeRecord(w, snapshotHeader{View: view{Servers: servers}}) }
	if old != nil {
		group.Snapshot = old.writeFirstSnapshot
	}
	_, err = r.host.CreateGroup(r.ctx, group)
	return err
}

// poll returns an error unless every voter answers, and none objects to this candidate.
//
// An import needs what an election under hashicorp/raft would: a majority of the voters of the candidate's latest
// configuration, each with a log that is no newer. The candidate's log then has every committed entry. A voter with
// nothing to import may have lost its log, and does not count.
func (r *Raft) poll(servers []raft.Server) error {
	voters, own, votes := withSuffrage(servers, raft.Voter), r.bootstrap.old.logEnd(), 0
	answers := make([]answer, len(voters))
	for i, s := range voters {
		a, err := r.ask(s, question{From: r.self.ID})
		answers[i] = a
		switch order := a.Log.compare(own); {
		case err != nil:
			return err
		case order > 0 && (a.Servers != nil || own == logEnd{}):
			return fmt.Errorf("server %q has a newer log to import", s.ID)
		case a.Snapshot > own.Index:
			return fmt.Errorf("server %q has a snapshot of index %d in its snapshot store, which is left from a cluster that has served; "+
				"bring back that cluster's folders, or give the server an empty snapshot store", s.ID, a.Snapshot)
		case order == 0 && a.Servers != nil && !sameServers(a.Servers, servers):
			return fmt.Errorf("server %q has another configuration, %v", s.ID, a.Servers)
		case order == 0 || order < 0 && a.Log != logEnd{}:
			votes++
		}
	}
	if 2*votes <= len(voters) {
		return fmt.Errorf("only %d of %d voters have a log to import that is no newer, so this one may lack acknowledged writes", votes, len(voters))
	}
	return r.compareOldLogs(voters, answers)
}

func (r *Raft) ask(to raft.Server, q question) (a answer, err error) {
	if to.ID == r.self.ID {
		a = r.answer(q)
	} else if a, err = r.network.ask(to, q); err != nil {
		return a, fmt.Errorf("server %q at %s does not answer: %w", to.ID, to.Address, err)
	}
	if a.Refusal != "" {
		return a, fmt.Errorf("server %q refuses: %s", to.ID, a.Refusal)
	}
	return a, nil
}

func (r *Raft) answer(q question) answer {
	b := &r.bootstrap
	if q.Imports {
		b.importer.Store(&q.From)
		return answer{}
	}
	if err := r.comply(q); err != nil {
		return answer{Refusal: err.Error()}
	}
	newest, err := r.machine.snaps.newest()
	if err != nil {
		return answer{Refusal: err.Error()}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.polled = true
	a := answer{Servers: b.servers, Log: b.old.logEnd(), Snapshot: newest.Index, Cluster: uint64(r.host.ClusterID())}
	if b.old != nil {
		a.First, a.Summary = b.old.first, b.old.summarize(q.Compare)
	}
	return a
}

// comply does what a server that is trying to bootstrap the cluster asks, or returns an objection.
func (r *Raft) comply(q question) error {
	switch st, err := r.group.Status(r.ctx); {
	case err != nil && !errors.Is(err, afloat.ErrNoReplica):
		return err
	case err == nil && !st.Founding:
		return errors.New("it belongs to a cluster already")
	case len(st.Members) > 0 && st.Members[0].Host != hostID(q.From):
		return fmt.Errorf("server %q has begun a bootstrap, which only that server can complete", serverOf(st.Members[0]).ID)
	case r.bootstrap.creating.Load() && q.From != r.self.ID:
		return errors.New("it is bootstrapping the cluster itself")
	case len(q.Claim) > 0:
		return r.grant(q)
	case q.Join != 0:
		if err := r.host.Join(afloat.ClusterID(q.Join)); err != nil {
			return err
		}
		return r.host.Accept(r.ctx)
	}
	return nil
}

// grant gives one candidate the right to create the group, and bootstraps the cluster with Init.
func (r *Raft) grant(q question) error {
	if r.bootstrap.grantee.CompareAndSwap(nil, &q.From); q.Begun {
		r.bootstrap.grantee.Store(&q.From)
	}
	if grantee := *r.bootstrap.grantee.Load(); grantee != q.From {
		return fmt.Errorf("server %q is bootstrapping the cluster", grantee)
	}
	// Init marks the store as accepted, so an accepted store here means that an earlier Init was cut short. A store
	// that has merely joined some leader's cluster is not accepted, and Init refuses it.
	if host, err := r.host.Status(r.ctx); err != nil || host.Accepted && host.Cluster != 0 {
		return err
	}
	for host, address := range addressesOf(q.Claim...) {
		r.host.SetPeer(host, address)
	}
	return r.host.Init(r.ctx)
}
