package transport

import (
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// founded is the identity of a host that has its cluster's id.
type founded uint64

func (f founded) ClusterID() uint64             { return uint64(f) }
func (founded) SetClusterID(uint64, bool) error { return ErrStranger }

func TestAHostHearsThatItWasRemovedOnlyFromThePeerOfItsOwnClusterThatItDialled(t *testing.T) {
	authority := newAuthority(t)
	for name, c := range map[string]struct {
		cluster  founded
		key      backend.HostID
		believed bool
	}{
		"its peer":           {7, 2, true},
		"a stranger":         {8, 2, false},
		"an empty store":     {0, 2, false},
		"another host's key": {7, 3, false},
	} {
		var told atomic.Bool
		a, b := pair(t, both(secured(t, authority), func(o *Options, _ *limits) {
			o.Identity, o.Removed = founded(7), func(backend.HostID) { told.Store(true) }
		}), func(o *Options, l *limits) {
			o.Host = c.key
			secured(t, authority)(o, l)
			o.Host, o.Identity, o.Banned = 2, c.cluster, []backend.HostID{1}
		})
		eventually(t, "it is refused", func() bool {
			a.sendOne(b, raft.MsgVote)
			return a.logCount("has been removed") > 0
		})
		if told.Load() != c.believed {
			t.Errorf("%s: believed is %v", name, told.Load())
		}
	}
}
