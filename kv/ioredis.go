package kv

import (
	"slices"

	"github.com/afloat-raft/afloat"
)

// No server can put commands in order that come on two connections, and ioredis changes connections without waiting for replies.
// When one closes, as in a restart, it neither connects again nor reads the slots, but sends each command for that host to one of
// the masters at random. If it has none left, it keeps those commands, reads the slots, and sends them to the new master,
// while later ones go by the slots. So ioredis is shown only one master, which also gets every slot that it has a replica for.
//
// It takes the first entry of a range for a master, but skips an entry without a name. And it sends a slot's commands
// to the first host that it has not skipped, master or not. See journal/bugs/service/service-5-one-host-for-a-key.md.

// slotsWithOneMaster is CLUSTER SLOTS for ioredis, and changes the view that it is given. The master has an empty range.
func (s *Server) slotsWithOneMaster(t *Topology) list {
	master := s.masterOf(t)
	if master != 0 && master != s.self {
		if _, err, _ := s.probes.Do(t.Hosts[master], func() (any, error) { return nil, probe(t.Hosts[master]) }); err != nil {
			master = 0
		}
	}
	if master == 0 {
		// This host is known to be running, but it may not be able to serve, so it gets no more slots than it has.
		master = s.self
		if other := s.otherHost(t, 0, 0); other != 0 && (s.leaving.Load() || t.Hosts[master] == "") {
			master = other
		}
	} else {
		for i, g := range t.Groups {
			if slices.Contains(g.Members, master) {
				t.Groups[i].Leader = master
			}
		}
	}
	return append(clusterSlots(t, list{"", 0, ""}), emptyRange(t, master))
}

// masterOf returns the lowest host that leads a group in a view, or 0. So all hosts name the same one, and reading the slots again moves none.
// A host that stops, or is unfit, has handed over its groups.
func (s *Server) masterOf(t *Topology) (master afloat.HostID) {
	for _, g := range t.Groups {
		if g.Leader == s.self && (s.leaving.Load() || s.replica(g.ID).Leader() != s.self) {
			continue // a view also names this host for a group that has no leader
		}
		if t.Hosts[g.Leader] != "" && (master == 0 || g.Leader < master) {
			master = g.Leader
		}
	}
	return master
}

// nextMaster returns the host that ioredis will be told to send r's slot to, if that is another that holds it, and otherwise 0.
func (r *request) nextMaster() afloat.HostID {
	if r.client != ioRedis {
		return 0
	}
	s := r.conn.server
	if t := s.view(false); t != nil {
		if master := s.masterOf(t); master != s.self && slices.Contains(r.group().Members, master) && s.holds(r.group()) {
			return master
		}
	}
	return 0
}

// leadsAny reports whether this host leads a group. It then serves all that ioredis sends it, since a redirect would change connections.
func (s *Server) leadsAny(t *Topology) bool {
	return slices.ContainsFunc(t.Groups, func(g Group) bool {
		return slices.Contains(g.Members, s.self) && s.replica(g.ID).Leader() == s.self
	})
}
