package hashicorp

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// Afloat's own membership decides who votes. After each change, the leader also writes the list of servers to the log
// as a command, called the record. The record gives the configuration its index and its order, shows it to the FSM, and
// says which learners are staging, that is, waiting to become voters. If a leader fails before it has written the
// record, its successor writes it.

// GetConfiguration returns the latest configuration that this server knows, which may not be committed.
func (r *Raft) GetConfiguration() raft.ConfigurationFuture {
	f := &configurationFuture{future: newFuture()}
	f.index = r.machine.view.Load().ServersIndex
	if f.servers = r.members(); len(f.servers) == 0 {
		f.servers = r.bootstrap.expectedServers()
	}
	f.finish(nil)
	return f
}

type configurationFuture struct {
	*future
	servers []raft.Server
}

func (f *configurationFuture) Configuration() raft.Configuration {
	return raft.Configuration{Servers: f.servers}
}

// members returns Afloat's membership as servers, in the order of the list of servers that the leader has last written
// to the log.
func (r *Raft) members() (servers []raft.Server) {
	recorded := r.machine.view.Load().Servers
	for _, m := range r.status().Members {
		s := serverOf(m)
		if i := find(recorded, s.ID); i >= 0 && s.Suffrage == raft.Nonvoter && recorded[i].Suffrage == raft.Staging {
			s.Suffrage = raft.Staging
		}
		servers = append(servers, s)
	}
	// find returns -1 for a server that is not in the recorded list. As an unsigned number, that sorts last.
	slices.SortStableFunc(servers, func(a, b raft.Server) int { return cmp.Compare(uint(find(recorded, a.ID)), uint(find(recorded, b.ID))) })
	return servers
}

// AddVoter adds a server as a staging one, or changes its address. The leader makes it a voter once it has caught up.
// The future succeeds only then. After three election timeouts, it fails if the server is silent or the timeout has
// passed. The server then stays staging, and still becomes a voter when it has caught up.
//
// Only the leader can change the configuration. Unless it is 0, prevIndex must be the index of the current one.
// Unless it is 0, the timeout bounds the wait for earlier changes.
func (r *Raft) AddVoter(id raft.ServerID, address raft.ServerAddress, prevIndex uint64, timeout time.Duration) raft.IndexFuture {
	term, _ := r.leadingTerm()
	ctx, cancel := within(r.ctx, timeout)
	added := r.change(prevIndex, timeout, func(c change) error { return c.add(raft.Server{ID: id, Address: address, Suffrage: raft.Staging}) })
	f := newFuture()
	go func() {
		defer cancel()
		err := added.Error()
		if err == nil {
			f.index, err = r.awaitVoter(ctx, id, term)
		}
		f.finish(err)
	}()
	return f
}

// awaitVoter waits until the list of servers in the log has a server as a voter, and returns that list's index. It
// holds up no other change, so a server that never catches up can be removed.
func (r *Raft) awaitVoter(ctx context.Context, id raft.ServerID, term uint64) (uint64, error) {
	answers := func(m afloat.MemberStatus) bool {
		return m.Host == hostID(id) && m.Silence < 2*r.config.ElectionTimeout
	}
	for {
		v := r.machine.view.Load()
		switch now, _ := r.leadingTerm(); {
		case find(withSuffrage(v.Servers, raft.Voter), id) >= 0:
			return v.ServersIndex, nil
		case now != term:
			return 0, r.translate(raft.ErrLeadershipLost)
		case find(withSuffrage(v.Servers, raft.Staging), id) < 0:
			return 0, fmt.Errorf("server %q was removed or demoted before it became a voter", id)
		case ctx.Err() != nil || !slices.ContainsFunc(r.status().Members, answers):
			return 0, r.translate(fmt.Errorf("server %q is not a voter yet: it is staging, and becomes one when it runs and has caught up", id))
		}
		pause(ctx, r.config.ElectionTimeout/20)
	}
}

// AddNonvoter adds a server that gets the log but has no vote. If the server is already a member, it changes only the
// address.
func (r *Raft) AddNonvoter(id raft.ServerID, address raft.ServerAddress, prevIndex uint64, timeout time.Duration) raft.IndexFuture {
	return r.change(prevIndex, timeout, func(c change) error { return c.add(raft.Server{ID: id, Address: address, Suffrage: raft.Nonvoter}) })
}

// DemoteVoter makes a server a non-voter, if it is in the cluster.
func (r *Raft) DemoteVoter(id raft.ServerID, prevIndex uint64, timeout time.Duration) raft.IndexFuture {
	return r.change(prevIndex, timeout, func(c change) error {
		servers := r.members()
		switch i := find(servers, id); {
		case i < 0:
			return nil
		case servers[i].Suffrage == raft.Staging:
			servers[i].Suffrage = raft.Nonvoter
			return c.record(servers)
		}
		return c.commit(afloat.Change{Demote: []afloat.HostID{hostID(id)}})
	})
}

// RemoveServer takes a server out of the cluster, if it is there. That server deletes its log.
// A leader that removes itself shuts down, if ShutdownOnRemove is set.
func (r *Raft) RemoveServer(id raft.ServerID, prevIndex uint64, timeout time.Duration) raft.IndexFuture {
	return r.change(prevIndex, timeout, func(c change) error {
		if find(r.members(), id) < 0 {
			return r.ctx.Err()
		}
		err := c.commit(afloat.Change{Remove: []afloat.HostID{hostID(id)}})
		if err == nil && id == r.self.ID && r.conf.Load().ShutdownOnRemove {
			r.stop()
		}
		return err
	})
}

// turns makes changes of the configuration run in the order of their calls.
type turns struct{ last atomic.Pointer[future] }

// take returns the previous caller's turn, and a new one for this caller. The caller must finish its own turn, but only
// after the previous one has finished.
func (t *turns) take() (before, own *future) {
	own = newFuture()
	return cmp.Or(t.last.Swap(own), finished(nil)), own
}

// change waits for its turn, and then runs steps, provided that this server still leads in the term of the call.
func (r *Raft) change(prevIndex uint64, timeout time.Duration, steps func(change) error) *future {
	term, err := r.leadingTerm()
	if err != nil {
		return finished(err)
	}
	f := newFuture()
	before, own := r.changes.take()
	go func() {
		ctx, cancel := within(r.ctx, timeout)
		defer cancel()
		err := raft.ErrEnqueueTimeout
		select {
		case <-before.done:
			f.index, err = change{r, term}.run(prevIndex, steps)
		case <-ctx.Done():
		}
		f.finish(r.translate(err))
		own.finish(before.Error())
	}()
	return f
}

// change is one change of the configuration, by the leader of a given term.
type change struct {
	*Raft
	term uint64
}

func (c change) run(prevIndex uint64, steps func(change) error) (index uint64, err error) {
	if err := c.catchUp(); err != nil {
		return 0, err
	}
	c.caughtUpIn.Store(c.term)
	if latest := c.machine.view.Load().ServersIndex; prevIndex != 0 && prevIndex != latest {
		return 0, fmt.Errorf("the configuration has index %d, and not %d", latest, prevIndex)
	}
	if err := steps(c); err != nil {
		return 0, err
	}
	_ = c.record(c.members()) // The change is committed. If this server no longer leads, its successor records it.
	return c.machine.view.Load().ServersIndex, nil
}

// catchUp brings the list of servers in the log up to date with Afloat's membership. The first leader also adds the
// non-voters of the bootstrap's configuration.
func (c change) catchUp() error {
	if err := c.settle(); err != nil {
		return err
	}
	if v := c.machine.view.Load(); v.ServersIndex == 0 {
		rest := afloat.Change{Addresses: addressesOf(v.Servers...)}
		for _, s := range v.Servers {
			if s.Suffrage != raft.Voter {
				rest.Add = append(rest.Add, hostID(s.ID))
			}
		}
		if err := c.commit(rest); err != nil {
			return err
		}
	}
	return c.record(c.members())
}

// settle waits until the machine has all earlier entries. The first time in a term, it needs no new barrier for that.
func (c change) settle() error {
	if l := c.leader.Load(); c.caughtUpIn.Load() != c.term && l.term == c.term && l.opening != nil && l.opening.Error() == nil {
		return c.VerifyLeader().Error()
	}
	return c.pipeline.add(command{op: opBarrier, term: c.term}, 0).Error()
}

func (c change) record(servers []raft.Server) error {
	if len(servers) == 0 {
		return raft.ErrNotLeader
	}
	if v := c.machine.view.Load(); v.ServersIndex != 0 && slices.Equal(v.Servers, servers) {
		return nil
	}
	data := raft.EncodeConfiguration(raft.Configuration{Servers: servers})
	return c.pipeline.add(command{op: opConfiguration, term: c.term, data: data}, 0).Error()
}

func (c change) commit(step afloat.Change) error {
	if term, _ := c.leadingTerm(); term != c.term {
		return raft.ErrLeadershipLost
	}
	for host, address := range step.Addresses {
		c.host.SetPeer(host, address) // The commit may need that very server.
	}
	ctx, cancel := context.WithTimeout(c.ctx, patience*c.config.ElectionTimeout)
	defer cancel()
	return c.group.Change(ctx, step)
}

func (c change) add(s raft.Server) error {
	servers := c.members()
	if i := find(servers, s.ID); i < 0 {
		servers = append(servers, s)
	} else {
		if servers[i].Suffrage != raft.Nonvoter {
			s.Suffrage = servers[i].Suffrage
		}
		servers[i] = s
	}
	if err := checkServers(servers); err != nil {
		return err
	}
	if err := c.commit(afloat.Change{Add: []afloat.HostID{hostID(s.ID)}, Addresses: addressesOf(s)}); err != nil || s.Suffrage != raft.Staging {
		return err
	}
	if c.record(servers) != nil {
		return raft.ErrLeadershipLost
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*c.config.ElectionTimeout)
	defer cancel()
	for !slices.Contains(c.readyToVote(), hostID(s.ID)) {
		if !pause(ctx, 5*time.Millisecond) {
			return nil
		}
	}
	return c.promote()
}

func (c change) promote() error {
	for _, host := range c.readyToVote() {
		if err := c.commit(afloat.Change{Promote: []afloat.HostID{host}}); err != nil {
			return err
		}
	}
	return nil
}

// readyToVote returns the staging servers that have caught up, and have confirmed their stores as their real ones
// ([afloat.Host.Accept]).
func (r *Raft) readyToVote() (hosts []afloat.HostID) {
	staging := withSuffrage(r.members(), raft.Staging)
	for _, m := range r.status().Members {
		if m.Healthy && m.Accepted && find(staging, serverOf(m).ID) >= 0 {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}

// tendMembers does the background work of membership. On a leader, it brings the list of servers in the log up to date
// in each new term, and promotes staging servers that have caught up. On a staging server, it confirms the store as the
// server's real one ([afloat.Host.Accept]).
func (r *Raft) tendMembers() {
	for pause(r.ctx, r.config.ElectionTimeout/20) {
		switch term, err := r.leadingTerm(); {
		case err != nil:
			r.acceptIfStaging()
		case term != r.caughtUpIn.Load() || len(r.readyToVote()) > 0 || !slices.Equal(r.members(), r.machine.view.Load().Servers):
			if err := r.change(0, 0, change.promote).Error(); err != nil && r.State() == raft.Leader {
				r.config.Logger.Warn("cannot bring the configuration up to date", "err", err)
				pause(r.ctx, r.config.ElectionTimeout)
			}
		}
	}
}

// acceptIfStaging calls [afloat.Host.Accept] if this server is staging, that is, waiting to become a voter. The
// operator's call of AddVoter counts as the statement that the store is the server's real one. A voter that returns
// with an empty folder may replay an old list of servers in which it was staging. So the list counts only after a
// linearizable read.
func (r *Raft) acceptIfStaging() {
	staged := func(servers []raft.Server) bool { return find(withSuffrage(servers, raft.Staging), r.self.ID) >= 0 }
	if !staged(r.machine.view.Load().Servers) {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience*r.config.ElectionTimeout)
	defer cancel()
	if _, err := r.group.Read(ctx, nil); err == nil && staged(r.members()) {
		if err := r.host.Accept(ctx); err != nil && r.ctx.Err() == nil {
			r.config.Logger.Warn("this staging server cannot vote yet", "err", err)
		}
	}
}
