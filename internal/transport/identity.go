package transport

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/wire"
)

// Two hosts exchange messages only once both have the same cluster id on their
// disks. A host that has none takes the id of the first peer that leads a group or
// is founding one, which is how a new or wiped host joins. Only such a peer has
// anything to give it, and a host that was started on an earlier cluster's disk is neither.

// Identity is where a host keeps its cluster's id. The store implements it.
type Identity interface {
	// ClusterID returns 0 while the host belongs to no cluster.
	ClusterID() uint64
	// SetClusterID makes an id durable. It fails if the host already has another.
	SetClusterID(id uint64) error
	// Missing returns an error if the host's folder is empty although a store has run there.
	Missing() error
	// Era says which copy of its store the host runs on. MeetEra notes a peer's, and reports
	// whether a later one has been met. Outlived is told if a peer says so of ours.
	Era() (store, era, prior uint64)
	MeetEra(peer backend.HostID, store, era, prior uint64) (outlived bool)
	Outlived(peer backend.HostID)
}

var (
	// ErrNoCluster ends a handshake between two hosts of which neither belongs to a cluster.
	ErrNoCluster = errors.New("neither host belongs to a cluster yet")
	// ErrPeerDiskMissing is ErrNoCluster from a peer that did belong to one.
	ErrPeerDiskMissing = errors.New("the peer's folder is empty, although a store has run there")
	// ErrNotJoined ends a handshake between a host that belongs to no cluster and an idle one that does.
	ErrNotJoined = errors.New("one host belongs to no cluster yet, and joins the other's only once that leads a group")

	errOutlived = errors.New("the peer runs on a store of which a later copy has run elsewhere")
)

// checkIdentity joins the peer's cluster, or checks that it is ours. Both ends apply it.
func (t *Transport) checkIdentity(peer *wire.Hello) error {
	if t.opts.Identity == nil {
		return nil
	}
	switch ours := t.opts.Identity.ClusterID(); {
	case ours == 0 && peer.ClusterID != 0 && peer.Idle:
		t.metCluster.Store(peer.ClusterID)
		return ErrNotJoined
	case ours == 0 && peer.ClusterID != 0:
		return t.opts.Identity.SetClusterID(peer.ClusterID)
	case ours == 0 && peer.DiskMissing:
		return ErrPeerDiskMissing
	case ours == 0:
		return ErrNoCluster
	case peer.ClusterID != 0 && peer.ClusterID != ours:
		t.opts.OtherCluster(peer.From)
		return fmt.Errorf("host %d belongs to another cluster named %q: its id is %x, and that of host %d is %x; "+
			"one of the two was started on the wrong disk", peer.From, peer.Cluster, peer.ClusterID, t.opts.Host, ours)
	}
	return nil
}

// checkEra follows checkIdentity, at both ends.
func (t *Transport) checkEra(peer *wire.Hello) error {
	switch id := t.opts.Identity; {
	case id == nil:
	case peer.Outlived:
		id.Outlived(peer.From)
		return errShut
	case id.MeetEra(peer.From, peer.Store, peer.Era, peer.PriorEra):
		return errOutlived
	}
	return nil
}

// MetCluster returns the id of the last cluster that this host met while it belonged to none, and did not join; or 0.
func (t *Transport) MetCluster() uint64 { return t.metCluster.Load() }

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
func (t *Transport) Greet(host backend.HostID) error {
	p := t.ensurePeer(host)
	c, err := p.lanes[controlLane].connect(p.knownAddress())
	if err == nil {
		p.attach(c)
	}
	return err
}
