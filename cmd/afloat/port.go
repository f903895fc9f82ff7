package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
	"github.com/afloat-raft/afloat/kv"
)

// clientPort is where a host serves the Redis protocol. It stays open across a planned
// restart, and redirects clients while the store recovers. After any other start it opens
// only once the host runs, so that clients find it closed and go elsewhere.
type clientPort struct {
	addr     string
	server   *kv.Server
	topology atomic.Pointer[kv.Topology]
	agent    atomic.Pointer[fleet.Agent] // nil until the host runs

	listener net.Listener // nil until the port is open
	serving  bool
	failed   chan error // why it stopped serving
}

// newClientPort takes over the port of the process before this one, if that left it open.
func newClientPort(s *hostSettings) (*clientPort, error) {
	p := &clientPort{addr: cmp.Or(s.listenClient, s.self.Client), failed: make(chan error, 1)}
	options, err := s.clientOptions(p.topology.Load)
	if err != nil {
		return nil, err
	}
	options.Leaders, options.Waiting = p.leaders, p.waiting
	p.server = kv.NewStandby(s.config.ID, options)
	left, ok := handoff.Inherited().Take()
	if !ok {
		return p, nil
	}
	if left.Addr != p.addr {
		return p, left.Listener.Close()
	}
	p.listener = left.Listener
	if last := new(kv.Topology); json.Unmarshal(left.Note, last) == nil && len(last.Groups) > 0 {
		p.topology.Store(last)
		return p, p.serve()
	}
	return p, nil
}

func (p *clientPort) leaders(ctx context.Context) map[afloat.GroupID]afloat.HostID {
	if agent := p.agent.Load(); agent != nil {
		return agent.Client().Leaders(ctx)
	}
	return nil
}

func (p *clientPort) waiting() error {
	if agent := p.agent.Load(); agent != nil {
		return agent.Waiting()
	}
	return nil
}

// attach serves a running host's replicas, and opens the port unless it is open.
func (p *clientPort) attach(agent *fleet.Agent) (err error) {
	p.agent.Store(agent)
	p.server.Attach(agent.Host())
	if p.listener == nil {
		if p.listener, err = net.Listen("tcp", p.addr); err != nil {
			return fmt.Errorf("listen for clients: %w", err)
		}
	}
	if p.serving {
		return nil
	}
	return p.serve()
}

func (p *clientPort) serve() error {
	if err := p.server.Check(p.listener); err != nil {
		return errors.Join(fmt.Errorf("listen for clients: %w", err), p.listener.Close())
	}
	p.serving = true
	go func() { p.failed <- p.server.Serve(p.listener) }()
	return nil
}

// keepOpen leaves the port to the next process, with the leaders as they are now.
func (p *clientPort) keepOpen() error {
	note, _ := json.Marshal(p.server.Topology()) // numbers and strings cannot fail
	return handoff.Inherited().Leave(handoff.Port{Addr: p.addr, Listener: p.listener, Note: note})
}
