package kv

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// catchUpTime bounds how long a server goes on redirecting after Attach.
const catchUpTime = time.Minute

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

// Attach has a server from [NewStandby] serve its host's replicas. If it is already accepting clients, it goes
// on redirecting them until the replicas have caught up, since a read would wait for that.
func (s *Server) Attach(host *afloat.Host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.listeners) > 0 {
		s.catchingUp.Store(true)
		go s.catchUp(host)
	}
	s.host.Store(host)
}

// catchUp reads from each of the host's groups, which succeeds once its replica is up to date.
func (s *Server) catchUp(host *afloat.Host) {
	defer s.catchingUp.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), catchUpTime)
	defer cancel()
	t := s.options.Topology()
	if !t.usable() {
		return
	}
	for _, g := range t.Groups {
		for slices.Contains(g.Members, s.self) && ctx.Err() == nil && !s.leaving.Load() {
			if _, err := host.Group(g.ID).Read(ctx, nil); err == nil {
				break
			}
			time.Sleep(busyPause)
		}
	}
}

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
