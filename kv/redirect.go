package kv

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Any replica can serve any command, since the library forwards writes and confirms reads.
// A redirect only saves later commands a hop, and in the middle of a pipeline it puts their
// order at risk. So a follower redirects only a command that came alone. A host redirects
// everything only if it holds no replica, is about to stop, or has just restarted.

// settleTime is how long a follower serves commands after it sees a new leader, before it redirects
// any. Without it a client could chase a leader that keeps moving, until it ran out of attempts.
const settleTime = refusalTime

// sightings holds each group's leader, as the last untagged command found it.
type sightings struct{ byGroup sync.Map } // GroupID to sighting

type sighting struct {
	leader afloat.HostID
	since  time.Time // zero for the first leader that was seen
}

// settled notes a group's leader, and reports whether no other has been seen for settleTime.
func (s *sightings) settled(group afloat.GroupID, leader afloat.HostID) bool {
	stored, _ := s.byGroup.Load(group)
	last, seen := stored.(sighting)
	if !seen || last.leader != leader {
		if last.leader = leader; seen {
			last.since = time.Now()
		}
		s.byGroup.Store(group, last)
	}
	return time.Since(last.since) >= settleTime
}

// redirect returns the MOVED for a request that this host's replica should not take, or nil.
//
// A follower that knows no leader takes it anyway: the library holds it until
// there is one, which is sooner than a client that backs off would find out.
func (r *request) redirect() []byte {
	s, leader := r.conn.server, r.replica.Leader()
	if r.tagged {
		return nil
	}
	switch settled := s.sightings.settled(r.group().ID, leader); {
	case leader == s.self, r.batch != nil && r.batch.cameBack && !s.outOfTime.Load():
	case r.stays && s.holds(r.group()) && !s.outOfTime.Load():
	case s.redirectsAll():
		if to := cmp.Or(r.nextMaster(), s.otherHost(r.topology, r.slot, 0)); to != 0 {
			return r.movedTo(r.topology.Hosts[to])
		}
	case r.client == goRedis:
		// It reads the slots every minute by itself, and a redirect would cost it one of only four attempts.
	case r.client == nodeRedis:
		// It reads the slots after each redirect, and meanwhile its later commands go ahead of those that were redirected.
	case settled && r.alone && !r.anywhere && r.topology.Hosts[leader] != "" && (r.client != ioRedis || !s.leadsAny(r.topology)):
		return r.movedTo(r.topology.Hosts[leader])
	}
	return nil
}

// redirectsAll reports whether stock clients are sent away from every group that this host does not lead.
func (s *Server) redirectsAll() bool { return s.leaving.Load() || s.catchingUp.Load() }

// leads reports whether this host leads a slot's group.
func (s *Server) leads(slot int) bool {
	t := s.options.Topology()
	return t.usable() && s.replica(t.Groups[t.IndexOf(slot)].ID).Leader() == s.self
}

// otherHost returns the leader of a slot's group, if that is known to be another host.
// Otherwise choice, which is any number from 0 up, picks one of the other members, and if it can, one that has just led a group.
// It returns 0 if there is none.
func (s *Server) otherHost(t *Topology, slot, choice int) afloat.HostID {
	if !t.usable() {
		return 0
	}
	g := t.Groups[t.IndexOf(slot)]
	leaders := s.survey.recent()
	for _, leader := range [...]afloat.HostID{s.replica(g.ID).Leader(), leaders[g.ID]} {
		if leader != s.self && t.Hosts[leader] != "" {
			return leader
		}
	}
	others := slices.DeleteFunc(t.leaderFirst(g), func(id afloat.HostID) bool { return id == s.self })
	if len(others) == 0 {
		return 0
	}
	known := slices.Collect(maps.Values(leaders))
	if running := slices.DeleteFunc(slices.Clone(others), func(id afloat.HostID) bool { return !slices.Contains(known, id) }); len(running) > 0 {
		others = running
	}
	return others[choice%len(others)]
}

func (r *request) movedTo(address string) []byte {
	s := r.conn.server
	if s.redirected.Add(1); r.client == goRedis && s.options.TLS != nil && s.leaving.Load() {
		r.conn.sentAway.Store(true)
		s.sentAway.Store(r.slot, nil)
	}
	return errorReply(fmt.Sprintf("MOVED %d %s", r.slot, address))
}

// noteReturn has a stopping host serve a pipeline of go-redis that it has sent away before, as its first slot suggests.
// It comes back if it has met a closed TLS connection at the other host, and has only four attempts.
// To serve it is safe even if it is a new pipeline. But on a connection that has had a redirect, it may be the tail of that pipeline.
func (p *pipeline) noteReturn(first *request) {
	if !first.conn.sentAway.Load() {
		_, first.batch.cameBack = p.server.sentAway.LoadAndDelete(first.slot)
	}
}

// mustStay reports whether a host that is stopping or catching up serves r all the same. redis-py sends redirected commands on
// one by one, and goes on behind one that fails. So only a slot's last command, or the reads that end it, tell that client where to go.
func (p *pipeline) mustStay(r *request) bool {
	return p.mayBeRedisPy() && r.nextInSlot != nil && p.lastInSlot[r.slot].lastWrite >= r.number
}
