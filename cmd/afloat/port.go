package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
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

// newClientPort opens nothing, unless the process before this one left the port open.
func newClientPort(ctx context.Context, s *hostSettings, mover *kv.Mover) (*clientPort, error) {
	door, credential, err := s.doorOptions(ctx)
	if err != nil {
		return nil, err
	}
	p := &clientPort{Port: clientport.Port{Addr: s.listenClient, Name: s.doorName(), Door: door}}
	p.ShowsHostCertificate, p.Seeds = s.showsHostCertificate(door), clientAddrs(s.cluster)
	o := kv.ServerOptions{Topology: p.topology.Load, Waiting: p.waiting, Mover: mover, Passwords: door.Passwords, Insecure: door.Insecure, Logger: door.Logger}
	o.AllowUnmarkedWrites = door.AllowUnmarkedWrites
	if o.TLS = door.TLS; credential != nil && door.Passwords == nil {
		o.TLS = p.admitDoors(credential)
	}
	p.Door.Local = kv.NewStandby(s.config.ID, o)
	left, ok := handoff.Inherited().Take()
	if !ok {
		return p, nil
	}
	if left.Addr != p.Addr {
		return p, left.Listener.Close()
	}
	if last := new(kv.Topology); json.Unmarshal(left.Note, last) == nil && len(last.Groups) > 0 {
		p.topology.Store(last)
	}
	return p, p.ServeEarly(left.Listener)
}

// admitDoors admits the hosts' certificates as well, which their doors show, unless the host is retired.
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

// keepOpen leaves the port to the next process, if the host holds it and its supervisor keeps it.
func (p *clientPort) keepOpen() error {
	if p.Listener() == nil {
		return nil
	}
	note, _ := json.Marshal(p.topology.Load()) // numbers and strings cannot fail
	return handoff.Inherited().Leave(handoff.Port{Addr: p.Addr, Listener: p.Listener(), Note: note})
}

// Describe sends nothing, which tells a registry to take whatever Collect sends.
func (p *clientPort) Describe(chan<- *prometheus.Desc) {}

var doorUp = prometheus.NewDesc("afloat_door_up", "1 if the door on the host's client port answers.", nil, nil)

// Collect shows the door's metrics among the host's, since a host's door has no port for them.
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

// doorOptions describes the door on the host's client port, and returns the host's credential if it has one.
// With certificates, a client needs the password if there is one, and otherwise a certificate of its own.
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
		preferClientCertificate(o.Hosts.TLS, o.TLS, s.cluster.Certs)
	}
	return o, credential, nil
}

// preferClientCertificate has a door show the client's certificate, if the folder has one that is still valid.
// Without a password, a host of f88932a2 admits no host's certificate on its client port.
func preferClientCertificate(config, port *tls.Config, dir string) {
	own := config.GetClientCertificate
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if client := validClientCertificate(port, dir); client != nil {
			return client, nil
		}
		return own(request)
	}
}

// validClientCertificate returns nil unless the folder has one that the host's own client port would admit. A copy may be left from an earlier authority.
func validClientCertificate(port *tls.Config, dir string) *tls.Certificate {
	client, err := certs.Load(clientCerts(dir))
	if err != nil {
		return nil
	}
	pair, _ := client.ClientConfig().GetClientCertificate(nil) // It only returns what was loaded.
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil || port.VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) != nil {
		return nil
	}
	return pair
}

// showsHostCertificate returns nil unless hosts admit a door by its certificate.
func (s *hostSettings) showsHostCertificate(door kv.DoorOptions) func() bool {
	if door.TLS == nil || door.Passwords != nil {
		return nil
	}
	return func() bool { return validClientCertificate(door.TLS, s.cluster.Certs) == nil }
}

func clientCerts(dir string) string { return filepath.Join(dir, "client") }

func clientAddrs(cluster fleet.Cluster) (addrs []string) {
	for _, h := range cluster.Hosts {
		if h.Client != "" {
			addrs = append(addrs, h.Client)
		}
	}
	return addrs
}

// watchPasswords follows a password file until ctx ends. It returns nil if no file is named.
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
