package afloat

import (
	"context"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/runs"
)

// rosters keeps the store's [runs.Rosters] up to date. A roster is the list of the other hosts that the store had on
// record at some time. A fence must reach enough hosts of each roster: see fence.go.
type rosters struct {
	// changed is signalled when the known hosts may have changed, or when enough hosts may have answered the start's
	// inquiry (ask_peers.go).
	changed chan struct{}
	cancel  context.CancelFunc
	saving  sync.WaitGroup

	sync.Mutex
	// all has every roster that an old copy of this store may hold. A roster is dropped once a fence would expose any
	// copy that holds it.
	all runs.Rosters
	// unsaved means that the disk may lack the last roster in all. Otherwise savedAt is how far the store had come just
	// after that roster was saved, or zero if it was saved before this start.
	unsaved bool
	savedAt runs.Point
}

func (rs *rosters) current() runs.Rosters {
	rs.Lock()
	defer rs.Unlock()
	return rs.all
}

func (rs *rosters) wake() {
	select {
	case rs.changed <- struct{}{}:
	default:
	}
}

func (rs *rosters) stop() {
	rs.cancel()
	rs.saving.Wait()
}

// passed records that a fence, which began when the store was at point, has reached enough hosts of each roster in
// fenced. If point is beyond the one at which the last roster was saved, any copy of the store with an earlier roster
// is behind point. The fence exposes such a copy, so the earlier rosters are dropped.
func (rs *rosters) passed(fenced runs.Rosters, point runs.Point) {
	rs.Lock()
	defer rs.Unlock()
	if !rs.unsaved && rs.all.Len() == fenced.Len() && fenced.Len() > 1 && !rs.savedAt.Reaches(point) {
		rs.all, rs.unsaved = rs.all.OnlyLast(), true
		rs.wake()
	}
}

// keepRosters saves the known hosts now, and whenever they have changed, until the host stops.
func (h *Host) keepRosters() {
	rs := &h.rosters
	ctx, cancel := context.WithCancel(context.Background())
	rs.cancel = cancel
	shortest := h.config.ElectionTimeout / 20 // Hosts are named one by one, and should share a write.
	pause := shortest
	save := func() {
		err := h.saveRoster()
		if err == nil {
			pause = shortest
			return
		}
		h.config.Logger.Warn("cannot save the list of the known hosts, so after a reboot this host may wait for more of them", "err", err)
		pause = min(4*pause, longestAskPause)
		rs.wake()
	}
	save()
	rs.saving.Go(func() {
		for receive(ctx, rs.changed) && receive(ctx, time.After(pause)) {
			save()
		}
	})
}

// receive waits for an item, and reports false if ctx ends first.
func receive[T any](ctx context.Context, items <-chan T) bool {
	select {
	case <-ctx.Done():
		return false
	case <-items:
		return true
	}
}

// saveRoster saves the known hosts as the newest roster, if they have changed. It does nothing until enough hosts have
// answered whether this store is an old copy. An old copy must keep its roster, because those are the hosts that a
// fence has told of the newer store.
func (h *Host) saveRoster() error {
	if !h.inquiry.isSettled() {
		return nil
	}
	rs, known := &h.rosters, h.transport.Known()
	rs.Lock()
	all, changed := rs.all.With(known)
	rs.all, rs.unsaved = all, rs.unsaved || changed
	due := rs.unsaved
	rs.Unlock()
	if !due {
		return nil
	}
	if err := h.store.SaveRosters(all); err != nil {
		return err
	}
	point := h.store.Point()
	rs.Lock()
	defer rs.Unlock()
	rs.unsaved, rs.savedAt = false, point
	return nil
}
