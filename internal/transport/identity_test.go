package transport

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// founded is the identity of a host that already belongs to a cluster.
type founded uint64

func (f founded) ClusterID() uint64       { return uint64(f) }
func (founded) SetClusterID(uint64) error { return errors.New("it has one") }
func (founded) Missing() error            { return nil }

func (founded) Era() (store, era, prior uint64)                     { return 0, 0, 0 }
func (founded) MeetEra(backend.HostID, uint64, uint64, uint64) bool { return false }
func (founded) Outlived(backend.HostID)                             {}

// Incarnations keep two groups apart. Only this keeps a leader from inviting a host of another cluster to its group.
func TestHostsOfTwoClustersOfOneNameExchangeNothing(t *testing.T) {
	of := func(id founded) setting {
		return func(o *Options, _ *limits) { o.Identity, o.OtherCluster = id, func(backend.HostID) {} }
	}
	a, b := pair(t, of(7), of(8))
	if err := a.Greet(2); err == nil {
		t.Fatal("the handshake succeeded")
	}
	requireRefused(t, a, b, a, "belongs to another cluster")
	requireRefused(t, a, b, b, "belongs to another cluster")
}
