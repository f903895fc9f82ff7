package kv

import (
	"github.com/afloat-raft/afloat"
)

// NewStandby returns a server for a host that is still starting. Until [Server.Attach] it acts
// as one that holds no replica, and redirects every command, so that no client waits for the store.
func NewStandby(id afloat.HostID, options ServerOptions) *Server {
	var s *Server
	s = newServer(id, func(group afloat.GroupID) replica {
		if host := s.host.Load(); host != nil {
			return host.Group(group)
		}
		return noReplica{}
	}, options)
	return s
}

// Attach has a server from [NewStandby] serve its host's replicas from now on.
func (s *Server) Attach(host *afloat.Host) { s.host.Store(host) }

// Topology returns the groups with their leaders, as a stock client would be told now, or nil.
func (s *Server) Topology() *Topology { return s.view(true) }

type noReplica struct{}

func (noReplica) Leader() afloat.HostID { return 0 }
func (noReplica) Level() afloat.Level   { return afloat.Level{} }

func (noReplica) Submit(_ afloat.Request, done func(afloat.Result, error)) {
	done(afloat.Result{}, afloat.ErrNoReplica)
}

func (noReplica) SubmitRead(_ []byte, done func(afloat.Result, error)) {
	done(afloat.Result{}, afloat.ErrNoReplica)
}
