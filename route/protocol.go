package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// Package dispatch follows the leaders, gives writes request ids and retries them. This file implements its Protocol:
// it says where the groups are, and what their errors mean.

type (
	request   = dispatch.Request[op, afloat.Result]
	judgement = dispatch.Judgement[op, afloat.Result]
	host      = dispatch.Host[op, afloat.Result]
)

// op is a call, with the context that ends its attempts.
type op struct {
	ctx context.Context //nolint:containedctx // attempts run on other goroutines
	call
}

// way is a client's routing state for one group. Stale reads ([Client.Peek]) have a separate one, since they go to
// other replicas.
type way struct {
	*dispatch.Group[op, afloat.Result]
	wayID
	// laid has the fleet's placement and the client's zone from which the group's members and nearest replica were last
	// computed. It changes only while mu is held.
	laid atomic.Pointer[layout]
	mu   sync.Mutex
	// relaying means that a goroutine has been started to update laid.
	relaying atomic.Bool
}

type wayID struct {
	group afloat.GroupID
	peek  bool
}

type layout struct {
	dir  *fleet.Directory
	zone *string
	// nearest is the replica to use in place of the leader, or nil.
	nearest *wire
}

// protocol implements [dispatch.Protocol] for a Client.
type protocol struct{ *Client }

func (p protocol) GroupOf(o *op) *dispatch.Group[op, afloat.Result] {
	id := wayID{o.Group, o.Peek}
	found, ok := p.ways.Load(id)
	if !ok {
		found, _ = p.ways.LoadOrStore(id, p.newWay(id))
	}
	w := found.(*way) //nolint:forcetypeassert // nothing else is put there
	if l := w.laid.Load(); (l.dir != p.knownDirectory() || l.zone != p.zone.Load()) && !w.relaying.Swap(true) {
		go p.lay(w) // The caller may hold the group's lock.
	}
	return w.Group
}

func (c *Client) newWay(id wayID) *way {
	w := &way{wayID: id}
	w.Group = c.calls.NewGroup(dispatch.GroupOptions[op, afloat.Result]{Favourite: func(leader afloat.HostID) *host {
		// This host's replica can forward a request only while it knows the current leader. A stale read (peek) needs
		// no leader.
		if nearest := w.laid.Load().nearest; nearest != nil && (id.peek || c.agent.Host().Group(id.group).Leader() == leader) {
			return nearest.Host
		}
		return nil
	}})
	c.lay(w)
	return w
}

// lay recomputes a group's members and its nearest replica from the fleet's current placement.
func (c *Client) lay(w *way) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.relaying.Store(false)
	l := &layout{dir: c.knownDirectory(), zone: c.zone.Load()}
	defer w.laid.Store(l)
	if l.dir == nil || w.group < 1 || w.group > afloat.GroupID(len(l.dir.Groups)) {
		return
	}
	hosts := l.dir.Groups[w.group-1].Hosts
	if id := c.nearest(l, w.wayID); id != 0 {
		l.nearest = c.wireTo(l.dir, id)
		hosts = append([]afloat.HostID{id}, slices.DeleteFunc(slices.Clone(hosts), func(other afloat.HostID) bool { return other == id })...)
	}
	members := make([]dispatch.Member[op, afloat.Result], len(hosts))
	for i, id := range hosts {
		members[i].ID, members[i].Host = id, c.wireTo(l.dir, id).Host
	}
	w.SetMembers(members)
}

// nearest returns the host to use in place of a group's leader, or 0. It picks at random among equally near hosts, so
// that clients share the load.
func (c *Client) nearest(l *layout, id wayID) afloat.HostID {
	voters, readOnly := l.dir.Groups[id.group-1].Hosts, l.dir.ReadOnlyHosts(id.group)
	if c.agent != nil && slices.Contains(slices.Concat(voters, readOnly), c.agent.Self().ID) {
		return c.agent.Self().ID
	}
	inZone := func(hosts []afloat.HostID) []afloat.HostID {
		return slices.DeleteFunc(slices.Clone(hosts), func(id afloat.HostID) bool {
			h, _ := l.dir.Host(id)
			return *l.zone == "" || h.Zone != *l.zone
		})
	}
	for _, equals := range [][]afloat.HostID{inZone(readOnly), inZone(voters), readOnly} {
		if id.peek && len(equals) > 0 {
			return equals[rand.IntN(len(equals))]
		}
	}
	return 0
}

func (protocol) Probe(near *op, _ bool) op {
	return op{context.Background(), call{Group: near.Group, Peek: near.Peek, Probe: true}}
}

func (protocol) Closed() error { return nil }

// Doubt reads the fleet directory again in the background, since a group may have moved. A host's agent does that by
// itself.
func (p protocol) Doubt() {
	if p.agent != nil || p.refreshing.Swap(true) {
		return
	}
	go func() {
		// The directory itself is quick even if some host is silent. The hosts' copies are there even if it is down.
		var reading sync.WaitGroup
		reading.Go(func() { p.refresh(context.Background(), p.admin.Directory) })
		p.refresh(context.Background(), p.admin.DirectoryCopy)
		reading.Wait()
		time.AfterFunc(refreshGap, func() { p.refreshing.Store(false) })
	}()
}

func (protocol) Judge(req *request, a dispatch.Answer[afloat.Result]) judgement {
	j := judgement{Verdict: dispatch.Unavailable, Err: fmt.Errorf("group %d: %w", req.Op.Group, cmp.Or(a.Refusal, a.Lost))}
	if refusal, ok := errors.AsType[*hostError](a.Refusal); ok {
		j.Verdict = refusal.verdict
	} else if req.Op.ctx.Err() != nil { // The caller has given up, which is no fault of the host.
		j.Verdict = dispatch.Failed
	}
	return j
}
