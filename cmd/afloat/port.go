package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/kv"
	kvmetrics "github.com/afloat-raft/afloat/kv/metrics"
	"github.com/afloat-raft/afloat/kv/password"
)

// clientPort is where a host serves the Redis protocol.
type clientPort struct {
	clientport.Port
	topology atomic.Pointer[kv.Topology]
	agent    atomic.Pointer[fleet.Agent] // nil until the host runs
}

// newClientPort configures the host's client port. It does not open the port yet.
func newClientPort(ctx context.Context, s *hostSettings, mover *kv.Mover) (*clientPort, error) {
	door, credential, err := s.doorOptions(ctx)
	if err != nil {
		return nil, err
	}
	p := &clientPort{Port: clientport.Port{Addr: s.listenClient, Name: s.doorName(), Door: door}}
	o := kv.ServerOptions{Topology: p.topology.Load, Waiting: p.waiting, Mover: mover, Passwords: door.Passwords, Insecure: door.Insecure, Logger: door.Logger}
	o.AllowUnmarkedWrites = door.AllowUnmarkedWrites
	if o.TLS = door.TLS; credential != nil && door.Passwords == nil {
		o.TLS = p.admitDoors(credential)
	}
	p.Door.Local = kv.NewStandby(s.config.ID, o)
	return p, nil
}

// admitDoors returns a TLS config that admits clients, operators, and the certificates of hosts that are not retired. A
// host's proxy presents that host's certificate.
func (p *clientPort) admitDoors(credential *certs.Credential) *tls.Config {
	config := credential.ServerConfig(certs.Client, certs.Operator, certs.Host)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		caller, err := certs.Identify(state)
		if err != nil || caller.Role != certs.Host {
			return err
		}
		if agent := p.agent.Load(); agent != nil && agent.Directory() != nil && slices.Contains(agent.Directory().Retired, caller.Host) {
			return fmt.Errorf("host %d: %w", caller.Host, fleet.ErrRetired)
		}
		return nil
	}
	return config
}

func (p *clientPort) waiting() error {
	if agent := p.agent.Load(); agent != nil {
		return agent.Waiting()
	}
	return nil
}

func (p *clientPort) attach(agent *fleet.Agent) error {
	p.agent.Store(agent)
	return p.Attach(agent.Host())
}

func (p *clientPort) unsafeClients() (clients []fleet.UnsafeClient) {
	for _, w := range p.UnmarkedWriters() {
		clients = append(clients, fleet.UnsafeClient(w))
	}
	return clients
}

// Describe sends nothing, which tells a registry to take whatever Collect sends.
func (p *clientPort) Describe(chan<- *prometheus.Desc) {}

var doorUp = prometheus.NewDesc("afloat_door_up", "1 if the door on the host's client port answers.", nil, nil)

// Collect exports the proxy's metrics with the host's, since a host's proxy has no metrics port of its own.
func (p *clientPort) Collect(out chan<- prometheus.Metric) {
	up := 0.0
	if stats, err := p.DoorStats(); err == nil {
		up = 1
		kvmetrics.NewDoorCollector(func() kv.Stats { return stats }).Collect(out)
	}
	out <- prometheus.MustNewConstMetric(doorUp, prometheus.GaugeValue, up)
}

func (s *hostSettings) doorName() string {
	return clientport.Name(s.cluster.Name, s.config.ID, s.listenClient)
}

// doorOptions configures the proxy on the host's client port, and returns the host's credential if it has one. With
// certificates, a client needs the password if there is one, and otherwise a certificate of its own.
func (s *hostSettings) doorOptions(ctx context.Context) (o kv.DoorOptions, credential *certs.Credential, err error) {
	o = kv.DoorOptions{Self: s.self.Client, AtHosts: true, Insecure: s.cluster.Insecure, Logger: s.config.Logger}
	if o.AllowUnmarkedWrites, err = s.unmarkedWrites.allowed(); err != nil {
		return o, nil, err
	}
	if s.passwordFile != "" {
		if s.passwords, err = password.Watch(ctx, s.passwordFile, o.Logger); err != nil {
			return o, nil, err
		}
		o.Passwords, o.Hosts.Passwords = s.passwords.Passwords, s.passwords.Passwords
	}
	if s.cluster.Certs == "" {
		return o, nil, nil
	}
	if credential, err = certs.Load(fleet.HostCerts(s.cluster.Certs, s.config.ID)); err != nil {
		return o, nil, err
	}
	o.Hosts.TLS, o.TLS = credential.ClientConfig(), credential.OpenServerConfig()
	if o.Passwords == nil {
		o.TLS = credential.ServerConfig(certs.Client, certs.Operator)
	}
	return o, credential, nil
}

func clientAddrs(cluster fleet.Cluster) (addrs []string) {
	for _, h := range cluster.Hosts {
		if h.Client != "" {
			addrs = append(addrs, h.Client)
		}
	}
	return addrs
}

// watchPasswords watches a password file for changes until ctx ends. It returns nil if file is "".
func watchPasswords(ctx context.Context, file string, log *slog.Logger) (passwords func() []string, err error) {
	if file == "" {
		return passwords, nil
	}
	watched, err := password.Watch(ctx, file, log)
	if err != nil {
		return nil, err
	}
	return watched.Passwords, nil
}
