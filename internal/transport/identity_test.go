package transport

import (
	"errors"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// identity is a store's cluster id and acceptance.
type identity struct {
	mu       sync.Mutex
	id       uint64
	accepted bool
}

func (i *identity) use(o *Options, _ *limits) { o.Identity = i }

func (i *identity) state() (id uint64, accepted bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.id, i.accepted
}

func (i *identity) ClusterID() uint64 {
	id, _ := i.state()
	return id
}

func (i *identity) SetClusterID(id uint64, accepted bool) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.id != 0 && i.id != id {
		return errors.New("it has another")
	}
	i.id, i.accepted = id, i.accepted || accepted
	return nil
}

// Incarnations keep two groups apart. Only this keeps a leader from inviting a host of another cluster to its group.
func TestHostsOfTwoClustersOfOneNameExchangeNothing(t *testing.T) {
	a, b := pair(t, (&identity{id: 7}).use, (&identity{id: 8}).use)
	if err := a.Greet(t.Context(), 2); !errors.Is(err, ErrStranger) {
		t.Fatalf("the handshake gave %v", err)
	}
	requireRefused(t, a, b, a, "belongs to another cluster")
	requireRefused(t, a, b, b, "belongs to another cluster")
	for h, want := range map[*host]struct {
		other   *host
		cluster uint64
	}{a: {b, 8}, b: {a, 7}} {
		got := h.Strangers()
		if len(got) != 1 || got[0].Host != want.other.opts.Host || got[0].ClusterID != want.cluster || got[0].Address != want.other.addr ||
			got[0].Refusals == 0 || got[0].LastSeen.IsZero() {
			t.Errorf("host %d lists the strangers %+v", h.opts.Host, got)
		}
	}
}

func TestOnlyTheStrangersThatWereSeenLastAreListed(t *testing.T) {
	h := newHost(t, 1, (&identity{id: 7}).use)
	meet := func(host backend.HostID, cluster uint64) {
		_ = h.checkIdentity(&wire.Hello{From: host, ClusterID: cluster})
	}
	meet(2, 7)
	meet(3, 0)
	if got := h.Strangers(); len(got) != 0 {
		t.Fatalf("a host of this cluster, or of none, is listed: %+v", got)
	}
	for cluster := range uint64(maxStrangers) {
		meet(2, 100+cluster)
	}
	meet(2, 100)
	full := h.Strangers()
	meet(3, 100)
	got := h.Strangers()
	if len(full) != maxStrangers || full[0].ClusterID != 101 || len(got) != maxStrangers || got[0].ClusterID != 102 {
		t.Fatalf("the list was %+v, and after one more is %+v", full, got)
	}
	if again, last := got[maxStrangers-2], got[maxStrangers-1]; again.ClusterID != 100 || again.Refusals != 2 || last.Host != 3 || last.Refusals != 1 {
		t.Errorf("it ends with %+v and %+v", again, last)
	}
}

func TestAStoreIsAcceptedOnlyIfItJoinsWhileTheClusterIsFoundedWithIt(t *testing.T) {
	for name, tc := range map[string]struct {
		foundsWith backend.HostID
		idle       bool
		had, want  uint64
		accepted   bool
	}{
		"an empty host that is named":         {foundsWith: 2, want: 7, accepted: true},
		"an empty host that is not":           {foundsWith: 3, want: 7},
		"an empty host that an idle one met":  {idle: true},
		"a host that had joined":              {foundsWith: 2, had: 7, want: 7},
		"one that had, and meets an idle one": {idle: true, had: 7, want: 7},
		"a stranger":                          {foundsWith: 2, had: 8, want: 8},
	} {
		for _, founderDials := range []bool{true, false} {
			own, other := &identity{id: 7}, &identity{id: tc.had}
			a, b := newHost(t, 1, own.use, func(o *Options, _ *limits) {
				o.Founding, o.Idle = func(peer backend.HostID) bool { return peer == tc.foundsWith }, func() bool { return tc.idle }
			}), newHost(t, 2, other.use)
			if !founderDials {
				a, b = b, a
			}
			a.SetPeer(b.opts.Host, b.addr)
			err := a.Greet(t.Context(), b.opts.Host)
			if err == nil {
				a.sendOne(b, raft.MsgHeartbeat) // once, since only a second handshake would mend a first that one end has refused
				b.await(t, 1)
			}
			if met := max(a.MetCluster(), b.MetCluster()); (met == 7) != (tc.want == 0) {
				t.Errorf("%s has met the cluster %d without joining it", name, met)
			}
			if id, accepted := other.state(); id != tc.want || accepted != tc.accepted || (err == nil) != (tc.want == 7) {
				t.Errorf("%s, where host %d dials, is of cluster %d and accepted: %v; the handshake gave %v", name, a.opts.Host, id, accepted, err)
			}
		}
	}
}

func TestAnEmptyHostJoinsTheClusterThatAnswersAtItsCallersAddress(t *testing.T) {
	for name, want := range map[string]uint64{"it answers": 7, "it refuses": 0} {
		t.Run(name, func(t *testing.T) {
			var joined identity
			rehearsed, empty := pair(t, (&identity{id: 8}).use, joined.use)
			live := newHost(t, 1, (&identity{id: 7}).use)
			empty.SetPeer(1, live.addr)
			if want == 0 {
				live.Ban(2)
			}
			if err := rehearsed.Greet(t.Context(), 2); err == nil || joined.ClusterID() != want {
				t.Errorf("the handshake gave %v, and the host is of cluster %d", err, joined.ClusterID())
			}
		})
	}
}
