package afloat

import (
	"context"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/runs"
)

// rosters keeps the store's [runs.Rosters] up to date. A roster is the list of the other hosts that the store had on
// record at some time. An old copy of the store asks the hosts of its own roster whether it is old. So before a leader
// here promotes a learner, enough hosts of each roster must record the store's progress: see fence.go.
type rosters struct {
	// changed is signalled when the known hosts may have changed, or when enough hosts may have answered whether this
	// store is an old copy (ask_peers.go).
	changed chan struct{}
	cancel  context.CancelFunc
	saving  sync.WaitGroup

	sync.Mutex
	// all has every list of known hosts that an old copy of this store may hold. A list is dropped once enough of its
	// hosts have recorded a later state of the store, and so would expose any copy that holds it.
	all runs.Rosters
	// unsaved means that the disk may lack the newest list of hosts in all. Otherwise savedAt is the store's watermark
	// just after that list was saved, or zero if it was saved before this start.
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

// passed notes that enough hosts of each list in fenced have durably recorded the store's watermark, point. If point is
// beyond the watermark at which the newest list of hosts was saved, any copy of the store with an earlier list is
// behind point. Those hosts would expose such a copy, so the earlier lists are dropped.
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

// saveRoster saves the list of known hosts in the store, if it has changed. It does nothing until enough hosts have
// answered whether this store is an old copy. An old copy must keep its own list, because those are the hosts that were
// made to record the newer store's progress.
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
