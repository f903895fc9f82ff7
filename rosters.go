package afloat

import (
	"context"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/runs"
)

// rosters keeps the store's [runs.Rosters] in step with the hosts that are known.
type rosters struct {
	// changed has an item when the known hosts may have changed, or the inquiry has settled.
	changed chan struct{}
	cancel  context.CancelFunc
	saving  sync.WaitGroup

	sync.Mutex
	// all has every roster that a copy of the store may have, unless a fence shows that copy to be old.
	all runs.Rosters
	// unsaved means that the disk may lack the last of those. Otherwise savedAt is the store's point after it was saved in this run, or zero.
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

// passed notes that a fence which began at some point has reached enough hosts of some rosters. Any copy that has one of the
// earlier rosters is behind that point, if the point is beyond the one at which the last roster was saved.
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

// saveRoster waits for the inquiry, since an old copy must not replace the roster by which a fence would find it out.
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
