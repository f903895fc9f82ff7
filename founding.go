package afloat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/internal/transport"
)

// ClusterID tells a cluster from any other, even one of the same name. [Host.Init]
// draws it at random. 0 means none.
type ClusterID uint64

func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText writes the id in hexadecimal, since JSON's numbers are too small for it.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *ClusterID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*id = ClusterID(n)
	return err
}

// ClusterID returns the id of the host's cluster. It is 0 on a host that was started
// on an empty folder, until that founds a cluster, or a group's leader or founder connects to it.
func (h *Host) ClusterID() ClusterID { return ClusterID(h.store.ClusterID()) }

// metCluster is [HostStatus.MetCluster].
func (h *Host) metCluster() ClusterID {
	if h.ClusterID() != 0 {
		return 0
	}
	return ClusterID(h.transport.MetCluster())
}

// Init founds a new cluster. Call it once in the cluster's life, when an operator asks
// for that, on the host with the lowest id. Never call it at every start: a host whose
// volume is not mounted looks just like a new one.
//
// Init waits until every peer that the host knows has answered. It fails with
// [ErrExists] if any of them belongs to a cluster, and with [ErrDiskMissing] if any can
// tell that it has lost a store. Hosts that are started later need no call: each joins
// the cluster of the first leader or founder of a group that connects to it.
func (h *Host) Init(ctx context.Context) error {
	peers := h.transport.Known()
	if len(peers) > 0 && peers[0] < h.ID() { // or two hosts could each found a cluster at the same moment
		return fmt.Errorf("afloat: call Init on the host with the lowest id, which is %d: %w", peers[0], ErrInvalid)
	}
	if err := h.checkUnfounded(ctx, peers); err != nil {
		return fmt.Errorf("afloat: no cluster was founded: %w", err)
	}
	h.duties.Add(1)
	defer h.duties.Add(-1)
	if err := h.store.SetClusterID(max(rand.Uint64(), 1)); errors.Is(err, store.ErrWrongStore) { // another call was faster
		return fmt.Errorf("afloat: no cluster was founded: cluster %s: %w", h.ClusterID(), ErrExists)
	} else if err != nil {
		return fmt.Errorf("afloat: found the cluster: %w", err)
	}
	if err := h.greet(ctx, peers, nil); err != nil {
		return fmt.Errorf("afloat: the cluster is founded, but not every host has joined it yet: %w", err)
	}
	return nil
}

// checkUnfounded returns an error unless this host and its peers are all new.
func (h *Host) checkUnfounded(ctx context.Context, peers []HostID) (err error) {
	if h.ClusterID() == 0 {
		if err = h.store.Missing(); err == nil {
			err = h.greet(ctx, peers, transport.ErrNoCluster)
		}
	}
	if id := cmp.Or(h.ClusterID(), h.metCluster()); id != 0 { // it may have met a peer's just now
		return fmt.Errorf("cluster %s: %w", id, ErrExists)
	}
	return err
}

// greet repeats a handshake with each peer until that succeeds, or fails as expected.
func (h *Host) greet(ctx context.Context, peers []HostID, expected error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(64)
	for _, peer := range peers {
		all.Go(func() error {
			for {
				err := h.transport.Greet(peer)
				switch {
				case errors.Is(err, expected):
					return nil
				case err == nil, errors.Is(err, transport.ErrNotJoined) && h.ClusterID() == 0:
					return ErrExists
				case errors.Is(err, transport.ErrPeerDiskMissing):
					return fmt.Errorf("host %d: %w; mount its volume", peer, ErrDiskMissing)
				}
				select {
				case <-time.After(50 * time.Millisecond):
				case <-h.stopped:
					return errClosed
				case <-ctx.Done():
					return fmt.Errorf("host %d did not answer (%w): %w", peer, err, ctx.Err())
				}
			}
		})
	}
	return all.Wait()
}

// Join makes a host that belongs to no cluster a part of one whose id the application
// has learned by itself. It fails if the host belongs to another.
func (h *Host) Join(id ClusterID) error {
	if id == 0 {
		return ErrNoCluster
	}
	return h.store.SetClusterID(uint64(id))
}

// Create founds a group of some kind, and returns once it has a leader. Call it once,
// on any one of the founders; it does no harm on several at the same time. The first
// founder is the first leader. If ctx ends first, the founding may go on. One that is
// stuck because it named a wrong host can be corrected by another call on the same host.
//
// Every founder must be up, and agree that the group is new; otherwise Create fails
// with [ErrExists]. With fewer than three founders, so must every other peer that this
// host knows, since the founders alone could have lost their disks.
//
// A member that is added later, or that has lost its disk, needs no call: the leader invites it.
//
// The group starts at the lowest level that its kind supports, so that founding it in
// the middle of a rollout does not close the way back. See also [Host.CreateAt].
func (h *Host) Create(ctx context.Context, id GroupID, kind string, founders ...HostID) (*Group, error) {
	return h.CreateAt(ctx, id, kind, Level{}, founders...)
}

// Supports returns the highest level at which this build can run a kind.
func (h *Host) Supports(kind string) Level { return h.config.supports(kind) }

// CreateAt is Create for a group that starts at a level, as a rule [Host.Supports]. As after
// [Group.Upgrade], no founder can then go back to a build below that. If the group is founded
// and the level is not reached, the error says so, and Upgrade finishes the work.
func (h *Host) CreateAt(ctx context.Context, id GroupID, kind string, level Level, founders ...HostID) (*Group, error) {
	if highest := h.Supports(kind); !highest.Covers(level) {
		return nil, fmt.Errorf("afloat: create group %d at level %v: this build supports only %v: %w", id, level, highest, ErrInvalid)
	}
	if i := slices.IndexFunc(h.config.Kinds, func(k Kind) bool { return k.Name == kind }); i >= 0 {
		level.App = max(level.App, h.config.Kinds[i].MinLevel)
	}
	g, err := h.found(ctx, id, kind, founders)
	if err != nil || backend.FirstLevel.Covers(level) {
		return g, err
	}
	if err := g.Upgrade(ctx, level); err != nil {
		return nil, fmt.Errorf("afloat: group %d is founded, but may not be at level %v yet, so call Upgrade: %s (%w)", id, level, err.Error(), ErrUnknown)
	}
	return g, nil
}

func (h *Host) found(ctx context.Context, id GroupID, kind string, founders []HostID) (*Group, error) {
	if h.ClusterID() == 0 {
		return nil, fmt.Errorf("afloat: create group %d: %w", id, errors.Join(ErrNoCluster, h.store.Missing()))
	}
	h.duties.Add(1)
	defer h.duties.Add(-1)
	g := h.Group(id)
	founding := replica.Founding{Group: id, Kind: kind, Founders: founders, Peers: h.transport.Known(), Random: rand.Uint64()}
	for {
		err := g.runAfter(ctx, func(s *replica.Shard) error { return s.Create(founding) }, replica.AwaitLeader())
		switch {
		case err == nil:
			return g, nil
		case !errors.Is(err, ErrBusy):
			return nil, err
		}
		time.Sleep(time.Millisecond) // the replica of an earlier attempt is still being deleted
	}
}
