package afloat

import (
	"cmp"
	"context"
	"slices"

	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// HostStatus is a host's view of itself. Its size does not grow with the groups.
type HostStatus struct {
	ID      HostID `json:"id"`
	Release string `json:"release"`
	// Build is [Release.Build].
	Build string `json:"build"`
	// TrustDisk is [Config.TrustDisk], which gives up the defence against old disks.
	TrustDisk bool `json:"trust_disk,omitempty"`
	// Cluster is 0 while the host belongs to none.
	Cluster ClusterID `json:"cluster_id"`
	// MetCluster, while it belongs to none, is the cluster of a peer that has connected to it, or 0.
	// The host has not joined that, since the peer led no group.
	MetCluster ClusterID `json:"met_cluster_id,omitzero"`
	// Accepted means that an operator has accepted the host's store: see [Host.Accept].
	Accepted bool `json:"accepted"`
	// Strangers are the hosts of other clusters of the same name that have been refused since this one started.
	Strangers []status.Stranger `json:"strangers,omitempty"`
	// Boot differs after every start.
	Boot uint64 `json:"boot,string"`
	// Supports is the highest level that this release can read, for each kind.
	Supports map[string]Level `json:"supports"`
	// Backends are those that this release links.
	Backends []string      `json:"backends"`
	Replicas ReplicaCounts `json:"replicas"`
	Storage  StorageStatus `json:"storage"`
	Peers    []PeerStatus  `json:"peers"`
}

type (
	// ReplicaCounts sums up a host's replicas, and counts its elections by cause: see [status.Replicas].
	ReplicaCounts = status.Replicas
	// PeerStatus describes the connections to one peer: see [status.Peer].
	PeerStatus = status.Peer
)

// Status describes the host.
func (h *Host) Status(ctx context.Context) (HostStatus, error) {
	var counts ReplicaCounts
	if err := h.eachShard(ctx, func(s *replica.Shard) { s.Count(&counts) }); err != nil {
		return HostStatus{}, err
	}
	st := HostStatus{
		ID: h.config.ID, Cluster: h.ClusterID(), Release: h.config.Release.Name, Boot: h.boot, Supports: map[string]Level{},
		Build: h.config.Release.Build, TrustDisk: h.config.TrustDisk, MetCluster: h.metCluster(),
		Accepted: h.store.Accepted(), Strangers: h.transport.Strangers(),
		Replicas: counts, Storage: h.store.Status(), Peers: h.transport.Peers(),
	}
	for _, k := range h.config.Kinds {
		st.Supports[k.Name] = h.config.supports(k.Name)
	}
	for _, b := range h.config.Release.Backends {
		st.Backends = append(st.Backends, b.Name)
	}
	return st, nil
}

// Groups describes every replica on the host, by group.
func (h *Host) Groups(ctx context.Context) ([]GroupStatus, error) {
	var all []GroupStatus
	if err := h.eachShard(ctx, func(s *replica.Shard) { all = append(all, s.Statuses()...) }); err != nil {
		return nil, err
	}
	slices.SortFunc(all, func(a, b GroupStatus) int { return cmp.Compare(a.Group, b.Group) })
	return all, nil
}
