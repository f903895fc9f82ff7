package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/wire"
	"github.com/afloat-raft/afloat/status"
)

// Two hosts exchange messages only once both have the same cluster id on their disks. A new or wiped host has none, and
// joins by taking the id of the first peer that leads a group or is bootstrapping one. Only such a peer has anything to
// send it, and a host that was started by mistake on an earlier cluster's disk does neither.
//
// If the joining host has an address for a peer that calls it, it dials that address, and takes the id of whoever
// answers there. The caller might be a copy of the peer, as in a restore drill.

// Identity is where a host keeps its cluster's id. The store implements it.
type Identity interface {
	// ClusterID returns 0 while the host belongs to no cluster.
	ClusterID() uint64
	// SetClusterID durably stores the id, and whether the store counts as confirmed by an operator to be on the host's
	// real volume. It fails if the host already has another id.
	SetClusterID(id uint64, accepted bool) error
}

var (
	// ErrNoCluster ends a handshake between two hosts of which neither belongs to a cluster.
	ErrNoCluster = errors.New("neither host belongs to a cluster yet")
	// ErrNotJoined ends a handshake between a host that belongs to no cluster and one that does, but neither leads nor
	// is bootstrapping a group: see [Options.Idle].
	ErrNotJoined = errors.New("one host belongs to no cluster yet, and joins the other's only once that leads a group")
	// ErrStranger ends a handshake between hosts of two clusters that have the same name.
	ErrStranger = errors.New("it belongs to another cluster of the same name")
)

// CheckIdentity joins the peer's cluster if this host has none, and otherwise checks that the peer's is the same. Both
// ends of a handshake apply it.
func CheckIdentity(id Identity, peer *wire.Hello) error {
	switch ours := id.ClusterID(); {
	case ours == 0 && peer.ClusterID == 0:
		return ErrNoCluster
	case ours == 0 && peer.Idle:
		return ErrNotJoined
	case ours == 0:
		return id.SetClusterID(peer.ClusterID, peer.Founding)
	case peer.ClusterID != 0 && peer.ClusterID != ours:
		return fmt.Errorf("host %d at %.300q is a stranger: %w. Its cluster's id is %016x, and ours is %016x; check its addresses and its disk",
			peer.From, peer.Advertise, ErrStranger, peer.ClusterID, ours)
	}
	return nil
}

// checkIdentity is CheckIdentity, and also records the peers that it refuses, for the host's status.
func (t *Transport) checkIdentity(peer *wire.Hello) error {
	if t.opts.Identity == nil {
		return nil
	}
	if peer.Hosts == 0 {
		t.metEarlier.Store(true)
	}
	err := CheckIdentity(t.opts.Identity, peer)
	if errors.Is(err, ErrNotJoined) {
		t.metCluster.Store(peer.ClusterID)
	} else if errors.Is(err, ErrStranger) {
		t.noteStranger(peer)
	}
	return err
}

// checkCaller is checkIdentity for the accepting end. Before this host joins a caller's cluster, it dials the caller
// back if it knows its address.
func (t *Transport) checkCaller(caller *wire.Hello) error {
	id, p := t.opts.Identity, t.peer(caller.From)
	if id != nil && id.ClusterID() == 0 && caller.ClusterID != 0 && !caller.Idle && !caller.Founding && p != nil && p.knownAddress() != "" {
		ctx, cancel := context.WithTimeout(t.ctx, t.limits.dialTimeout)
		defer cancel()
		if err := t.Greet(ctx, caller.From); id.ClusterID() == 0 {
			if ctx.Err() != nil { // a lane's dial can take longer, and holds up no caller
				p.mu.Lock()
				p.connect()
				p.mu.Unlock()
			}
			t.metCluster.Store(caller.ClusterID)
			return fmt.Errorf("this host joins the cluster of host %d only once that answers at %s: %w", caller.From, p.knownAddress(), err)
		}
	}
	return t.checkIdentity(caller)
}

// maxStrangers is how many refused hosts of other clusters are remembered. The least recently seen is dropped first.
const maxStrangers = 32

func (t *Transport) noteStranger(peer *wire.Hello) {
	t.mu.Lock()
	defer t.mu.Unlock()
	met := status.Stranger{Host: peer.From, ClusterID: peer.ClusterID, Address: peer.Advertise, Refusals: 1, LastSeen: time.Now()}
	if i := slices.IndexFunc(t.strangers, func(s status.Stranger) bool { return s.Host == met.Host && s.ClusterID == met.ClusterID }); i >= 0 {
		met.Refusals += t.strangers[i].Refusals
		t.strangers = slices.Delete(t.strangers, i, i+1)
	}
	t.strangers = append(t.strangers[max(0, len(t.strangers)+1-maxStrangers):], met)
}

// Strangers returns the hosts of other clusters that have been refused, with the most recent last.
func (t *Transport) Strangers() []status.Stranger {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Clone(t.strangers)
}

// MetCluster returns the id of the last cluster that this host met while it belonged to none, and did not join; or 0.
func (t *Transport) MetCluster() uint64 { return t.metCluster.Load() }

// MetEarlierVersion reports whether some peer runs version 0.0.6, whose handshake does not say how many hosts it knows.
func (t *Transport) MetEarlierVersion() bool { return t.metEarlier.Load() }

// Known returns, in order, the hosts that have an address and are not banned.
func (t *Transport) Known() (hosts []backend.HostID) {
	for _, p := range t.allPeers(nil) {
		if p.knownAddress() != "" {
			hosts = append(hosts, p.host)
		}
	}
	slices.Sort(hosts)
	return hosts
}

// Banned returns how many hosts are banned.
func (t *Transport) Banned() (hosts int) {
	for _, p := range t.allPeers(nil) {
		if p.isClosed() {
			hosts++
		}
	}
	return hosts
}

// IsBanned reports whether a host is banned.
func (t *Transport) IsBanned(host backend.HostID) bool {
	p := t.peer(host)
	return p != nil && p.isClosed() && t.ctx.Err() == nil // stopping closes every peer too
}

// everKnown returns the number of hosts that this host has known: itself, those with an address, and the banned ones.
// It looks at each peer only once, so that a concurrent ban cannot change the count. Every handshake needs it, so the
// count is cached until the next tick or a new peer.
func (t *Transport) everKnown() int {
	tick, peers := t.ticks.Load(), t.peerCount()
	if last := t.counted.Load(); last != nil && last.tick == tick && last.peers == peers {
		return last.hosts
	}
	hosts := 1
	for _, p := range t.allPeers(nil) {
		if p.knownAddress() != "" || p.isClosed() {
			hosts++
		}
	}
	t.counted.Store(&hostCount{tick, peers, hosts})
	return hosts
}

// hostCount is a cached result of everKnown, with the tick and the number of peers for which it is valid.
type hostCount struct {
	tick         int64
	peers, hosts int
}

func (p *peer) knownAddress() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return ""
	}
	return cmp.Or(p.address, p.advertised)
}

// Greet makes one attempt to connect to a known host, and waits for the handshake.
// If that succeeds, both hosts belong to the same cluster.
func (t *Transport) Greet(ctx context.Context, host backend.HostID) error {
	p := t.ensurePeer(host)
	addr := p.knownAddress()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	raw, err := t.open(ctx, addr, t.limits.patientDialTimeout)
	if err != nil {
		return err
	}
	c, err := t.call(raw, t.helloFor(host, controlLane), addr)
	if err == nil {
		p.attach(c)
	}
	return err
}
