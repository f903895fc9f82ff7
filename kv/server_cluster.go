package kv

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/front"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

func (s serverBackend) Cluster(subcommand string, from front.Asker) []byte {
	switch {
	case subcommand == "MYID":
		return redcon.AppendBulkString(nil, nodeID(s.self))
	case subcommand == "ID" && s.cluster() != 0:
		return redcon.AppendBulkString(nil, s.cluster().String())
	case subcommand == "TOPOLOGY":
		return s.replyTopology()
	case subcommand == "HOSTS":
		return s.replyHosts()
	case subcommand == "DIGEST":
		return s.replyDigest()
	case subcommand == "LEADERS":
		return s.replyLeaders()
	}
	switch t := s.Topology(); {
	case t == nil && subcommand == "INFO":
		return replyInfoUnfounded
	case t == nil, subcommand == "ID": // A host that has no cluster may yet join any.
		return s.replyNoTopology()
	case subcommand == "INFO":
		failed := s.checkQuorum(t)
		return replyInfo(failed, len(t.Hosts), len(t.Hosts))
	default:
		return t.describe(subcommand, s.self, from.RESP3)
	}
}

// topology returns the topology from the server's options, with the moves that its host knows of. The caller must check
// that it is usable.
func (s *Server) topology() (t Topology) {
	if given := s.options.Topology(); given != nil {
		t = *given
	}
	t.Moves = s.options.Mover.moves.known()
	return t
}

// Topology returns the groups, with the leaders that this host's replicas know of; or nil while it is not known.
func (s *Server) Topology() *Topology {
	given := s.topology()
	if !given.usable() {
		return nil
	}
	t := &Topology{Groups: slices.Clone(given.Groups), Added: given.Added, Moves: given.Moves, Hosts: given.Hosts}
	for i := range t.Groups {
		if g := &t.Groups[i]; s.holds(g) {
			g.Leader = cmp.Or(s.replica(g.ID).Leader(), s.self) // This host will hold commands until there is a leader.
		} else if g.Leader != s.self && t.Hosts[g.Leader] != "" {
			continue
		} else if others := s.otherMembers(t, g); len(others) > 0 {
			g.Leader = others[0] // Any member will serve.
		}
	}
	return t
}

// holds reports whether this host has a replica of a group. A member may have none yet.
func (s *Server) holds(g *Group) bool {
	return slices.Contains(g.Members, s.self) && s.replica(g.ID).Level() != afloat.Level{}
}

// otherMembers lists a group's other members that have an address, with the likeliest leader first.
func (s *Server) otherMembers(t *Topology, g *Group) []afloat.HostID {
	return slices.DeleteFunc(t.leaderFirst(*g), func(id afloat.HostID) bool { return id == s.self })
}

// checkQuorum returns how many slots were found to have no quorum, of those that this host holds.
func (s *Server) checkQuorum(t *Topology) int {
	return s.quorum.run(t, func(ctx context.Context, group, _ int) bool {
		g := &t.Groups[group]
		if !s.holds(g) {
			return true
		}
		served := make(chan bool, 1)
		s.replica(g.ID).SubmitRead([]byte(indexPrefix), func(_ afloat.Result, err error) { served <- err == nil })
		select {
		case ok := <-served:
			return ok
		case <-ctx.Done():
			return false
		}
	})
}

// address returns this host's client address, or "" while it is not known.
func (s *Server) address() string {
	if t := s.options.Topology(); t != nil {
		return t.Hosts[s.self]
	}
	return ""
}

func (s *Server) replyTopology() []byte {
	if t := s.Topology(); t != nil {
		return t.reply()
	}
	return s.replyNoTopology()
}

func (s *Server) replyHosts() []byte {
	t := s.options.Topology()
	if !t.usable() {
		return s.replyNoTopology()
	}
	text, _ := json.Marshal(t.Hosts) // Numbers and strings cannot fail.
	return resp.Bulk(text)
}

func (s *Server) replyNoTopology() []byte {
	if s.options.Waiting != nil {
		if why := s.options.Waiting(); why != nil {
			return resp.Error("CLUSTERDOWN " + why.Error())
		}
	}
	return resp.Error("CLUSTERDOWN this host does not know the cluster's groups yet")
}
