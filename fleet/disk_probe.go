package fleet

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/afloat-raft/afloat"
)

// A follower whose groups are quiet has all of the log, so its leaders call it healthy whatever has become of its disk. Before a host is
// stopped, its peers therefore show that they can write. One that cannot says so in its report, and keeps trying until it can.

const (
	probeNote = "probe"
	// recentSync is for how long a sync of the log makes a probe needless.
	recentSync = time.Second
)

type diskProbe struct {
	writing singleflight.Group
	failure atomic.Pointer[string]
}

// answeringPeers returns the other hosts of a host's groups that have reported.
func (s *survey) answeringPeers(host afloat.HostID) []afloat.HostID {
	peers := map[afloat.HostID]bool{}
	for _, p := range append(s.groups(), s.unlistedWithLeaders()...) {
		if p.Has(host) {
			mark(peers, p.Hosts)
		}
	}
	return slices.DeleteFunc(sortedKeys(peers), func(id afloat.HostID) bool { return id == host || s.reports[id] == nil })
}

// probeDisks has some hosts write to their disks. The outcome is in their next reports. Hosts of 93481c62 take no such order.
func (c *Client) probeDisks(ctx context.Context, hosts []afloat.HostID) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+c.timeout)
	defer cancel()
	fanOut(len(hosts), func(i int) { _ = c.order(ctx, hosts[i], "storage/probe", order{}) })
}

func (a *Agent) probeDisk() {
	if a.latency.sinceSync() < recentSync {
		return
	}
	overdue := time.NewTimer(callTimeout)
	defer overdue.Stop()
	select {
	case <-a.writeProbe():
	case <-a.ctx.Done():
	case <-overdue.C:
		a.probe.failure.Store(new("a write has taken over " + callTimeout.String()))
	}
}

func (a *Agent) writeProbe() <-chan singleflight.Result {
	return a.probe.writing.DoChan("", func() (any, error) {
		var failure *string
		if err := a.host.Storage().SaveNote(probeNote, nil); err != nil && !errors.Is(err, syscall.ENOSPC) { // the store has a reserve, and says when it is full
			failure = new(err.Error())
		}
		a.probe.failure.Store(failure)
		return struct{}{}, nil
	})
}

// diskError says why the last probe failed, and then begins another.
func (a *Agent) diskError() string {
	failure := a.probe.failure.Load()
	if failure == nil {
		return ""
	}
	a.writeProbe()
	return *failure
}
