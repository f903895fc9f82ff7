package kv

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/front"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// Package dispatch follows the leaders, gives writes request ids and retries them. This file implements its Protocol:
// it says where the groups are, and what kv's replies mean.

type (
	request   = dispatch.Request[Op, Reply]
	judgement = dispatch.Judgement[Op, Reply]
)

// These are the prefixes of dummy keys. The client reads one only to learn who leads, or for the index that comes with
// the answer.
const scoutPrefix, indexPrefix = "afloat-scout-", "afloat-index-"

// routing is a topology, with a route for each of its groups that the client has used. A group keeps its route when the
// topology is replaced.
type routing struct {
	topology *Topology
	routes   []atomic.Pointer[groupRoute]
}

// groupRoute is a client's state for one group.
type groupRoute struct {
	*dispatch.Group[Op, Reply]
	// batches is set once the group is known to accept batches. probedAt is when it was last probed for that, as the
	// time since Client.epoch.
	batches  atomic.Bool
	probedAt atomic.Int64
	// msets is set once the group is known to take MSET.
	msets atomic.Bool
	// askedAbout is set once a CLUSTER LEADERS command has been sent for this group, or a reply to one has covered it.
	askedAbout atomic.Bool
}

func (c *Client) routeOf(slot int) *groupRoute {
	r := c.routing.Load()
	position := r.topology.IndexOf(slot)
	if route := r.routes[position].Load(); route != nil {
		return route
	}
	return c.routeAt(position, 0)
}

// routeAt returns the route to the group at a position in the topology, and creates it if need be. A new route tries
// the given leader first, unless that is 0.
func (c *Client) routeAt(position int, leader afloat.HostID) *groupRoute {
	c.laying.Lock()
	defer c.laying.Unlock()
	r := c.routing.Load()
	route := r.routes[position].Load()
	if route == nil {
		g := r.topology.Groups[position]
		if slices.Contains(g.Members, leader) {
			g.Leader = leader
		}
		route = &groupRoute{Group: c.calls.NewGroup(dispatch.GroupOptions[Op, Reply]{IndexLife: c.indexLife})}
		route.SetMembers(c.membersOf(r.topology, g))
		r.routes[position].Store(route)
	}
	return route
}

func (c *Client) membersOf(t *Topology, g Group) (members []dispatch.Member[Op, Reply]) {
	for _, id := range t.leaderFirst(g) {
		members = append(members, dispatch.Member[Op, Reply]{ID: id, Host: c.linkTo(t.Hosts[id]).Host})
	}
	return members
}

// laid yields the routes that have been created, with their groups' positions.
func (r *routing) laid(yield func(int, *groupRoute) bool) {
	for position := range r.routes {
		if route := r.routes[position].Load(); route != nil && !yield(position, route) {
			return
		}
	}
}

// adopt replaces the client's topology, unless the new one has fewer groups, and so is older. Groups are only ever
// added, at the end.
func (c *Client) adopt(t *Topology) {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	last := c.routing.Load()
	if len(t.Groups) < len(last.routes) {
		return
	}
	next := &routing{t, make([]atomic.Pointer[groupRoute], len(t.Groups))}
	c.laying.Lock()
	for position, route := range last.laid {
		next.routes[position].Store(route)
	}
	c.routing.Store(next)
	c.laying.Unlock()
	for position, route := range next.laid {
		route.SetMembers(c.membersOf(t, t.Groups[position]))
	}
}

// movedTo returns the group to which the client knows a slot to have moved, or 0.
func (c *Client) movedTo(slot int) afloat.GroupID {
	if r := c.routing.Load(); r != nil && r.topology != nil {
		return r.topology.movedTo(slot)
	}
	return 0
}

// protocol implements [dispatch.Protocol] for a Client.
type protocol struct{ *Client }

func (p protocol) GroupOf(op *Op) *dispatch.Group[Op, Reply] { return p.routeOf(op.slot).Group }

func (p protocol) Doubt() {
	select {
	case p.stale <- struct{}{}:
	default:
	}
}

func (p protocol) Closed() error {
	if p.life.Err() != nil {
		return ErrClosed
	}
	return nil
}

func (p protocol) Probe(near *Op, forIndex bool) Op {
	if forIndex {
		return readIn(near.slot, indexPrefix)
	}
	return readIn(near.slot, scoutPrefix)
}

// readIn returns a read of a dummy key in the given slot. The key is unlikely to have a value.
func readIn(slot int, prefix string) Op {
	return Get(prefix + "{" + strconv.Itoa(int(tagOfSlot()[slot])) + "}")
}

// tagOfSlot returns, for each slot, a number that hashes to that slot when it is used as a key's hash tag.
var tagOfSlot = sync.OnceValue(func() *[Slots]uint32 {
	var tags [Slots]uint32
	for n, left := 1, Slots; left > 0; n++ {
		if slot := Slot(strconv.Itoa(n)); tags[slot] == 0 {
			tags[slot], left = uint32(n), left-1
		}
	}
	return &tags
})

func (p protocol) Judge(req *request, heard dispatch.Answer[Reply]) judgement {
	a := answer(heard)
	err := a.err()
	switch word, detail, _ := strings.Cut(a.failure(), " "); {
	case errors.Is(err, ErrAuth) && a.Lost != nil: // A host that refused the connection may be another cluster's.
		return judgement{Verdict: dispatch.FailedHere, Err: err}
	case errors.Is(err, ErrAuth):
		return judgement{Verdict: dispatch.Failed, Err: err}
	case word == "UNKNOWN":
		return judgement{Verdict: dispatch.Unknown, Err: err}
	case a.Lost != nil, word == "CLUSTERDOWN":
		return judgement{Verdict: dispatch.Unavailable, Err: err}
	case p.meetsOldBuild(req, &a):
		return judgement{Verdict: dispatch.Misrouted, Err: err}
	case req.Op.endsAtOverload && a.failure() == front.Overloaded:
		return judgement{Verdict: dispatch.Failed, Err: err}
	case a.failure() == front.Overloaded:
		return judgement{Verdict: dispatch.Overloaded, Err: err}
	case word == "TRYAGAIN":
		return judgement{Verdict: dispatch.Busy, Err: err}
	case word == "MOVED":
		_, addr, _ := strings.Cut(detail, " ")
		return judgement{Verdict: dispatch.Misrouted, Err: err, To: p.linkTo(addr).Host}
	case word == "TOOOLD":
		p.Doubt() // The answer may be that of a group to which the slot has moved.
		return judgement{Verdict: dispatch.TooOld, Err: err}
	case word == "RESULTLOST" && req.Op.alwaysOK:
		return judgement{Verdict: dispatch.Answered, Reply: Reply{OK: true}}
	case word == "RESULTLOST":
		return judgement{Verdict: dispatch.Answered, Err: fmt.Errorf("kv: %w", afloat.ErrResultLost)}
	case word == "FEATURE":
		return judgement{Verdict: dispatch.Failed, Err: fmt.Errorf("%w: %w", err, afloat.ErrLevel)}
	case word == "DISKFULL":
		return judgement{Verdict: dispatch.Failed, Err: fmt.Errorf("%w: %w", err, afloat.ErrDiskFull)}
	case isMachineError(a.failure()):
		return judgement{Verdict: dispatch.Refused, Err: fmt.Errorf("%w: %w", err, afloat.ErrInvalid)}
	case word == "ERR":
		return judgement{Verdict: dispatch.Invalid, Err: fmt.Errorf("%w: %w", err, afloat.ErrInvalid)}
	}
	return judgement{Verdict: dispatch.Failed, Err: fmt.Errorf("%w: %w", err, afloat.ErrInvalid)}
}

// meetsOldBuild reports whether a batch has reached a host whose build knows no batches, and so rejects the command
// after ONCE. The group is known to accept batches, so that host can have no replica of it.
func (p protocol) meetsOldBuild(req *request, a *answer) bool {
	return p.routeOf(req.Op.slot).batches.Load() && req.Numbered() && strings.HasPrefix(a.failure(), "ERR the form is ONCE")
}

func isMachineError(failure string) bool {
	reply := "-" + failure + "\r\n"
	return reply == string(command.ReplyNotInteger) || reply == string(command.ReplyOverflow)
}
