package fleet

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

const (
	// longReadingBytes is how much must be left to read for a switch back, for that to be hurried or waited for. A host
	// whose pending switch has that much left gives its leaderships away by itself.
	longReadingBytes = 16 << 20
	// hurryTime is how long a host reads unpaced after each order to hurry.
	hurryTime = 5 * watchGap
)

// changeBackend returns once the store is on the goal's backend, and also sends each write to the old backend, so that
// it can roll back.
func (j *hostJob) changeBackend(ctx context.Context) error {
	st := j.report.Storage
	if settledOn(st, j.goal.Backend) && !j.course.awaitsWayBack(st) {
		return nil
	}
	if err := j.switchBackend(ctx); err != nil {
		return err
	}
	if settledOn(st, j.goal.Backend) && st.Stage == afloat.StoragePaused { // resume it, as a repeated migration order would
		if err := j.order(ctx, j.id, "storage/resume", order{holder: j.holder}); err != nil {
			return err
		}
	}
	stalled := j.storageStall(j.id)
	return j.watchStorage(ctx, j.id, func(st afloat.StorageStatus) (bool, error) {
		if !j.course.awaitsWayBack(st) {
			return true, nil
		}
		return false, cmp.Or(j.interrupted(), stalled(st))
	})
}

func (j *hostJob) switchBackend(ctx context.Context) error {
	if settledOn(j.report.Storage, j.goal.Backend) {
		return nil
	}
	if err := j.interrupted(); err != nil {
		return err
	}
	var last Event
	looked, lapsed, stalled := time.Now(), lapses{}, j.storageStall(j.id)
	look := func(groups []Placement) error {
		if j.course.action == actionBack { // skip health checks: a copy stops no replica, and the new release may be the cause of any trouble
			return cmp.Or(context.Cause(ctx), j.interrupted())
		}
		s := j.look(ctx)
		looked = time.Now()
		return cmp.Or(context.Cause(ctx), j.objection(s), lapsed.overdue(looked, j.patience, groups, s.whole))
	}
	o := order{holder: j.holder, Backend: j.goal.Backend}
	if j.changedBuild {
		o.Boot = j.report.Boot
	}
	hurry, stopHurrying := j.hurrier(ctx)
	defer stopHurrying()
	err := j.migrate(ctx, j.id, o, func(st afloat.StorageStatus) error {
		if j.course.action == actionBack && st.TotalBytes-st.DoneBytes > longReadingBytes {
			hurry()
		}
		e := Event{Host: j.id, Phase: phaseOf(st), Done: st.DoneBytes, Total: st.TotalBytes}
		if e.Phase != "" && (e.Phase != last.Phase || 100*(e.Done-last.Done) > e.Total) {
			j.emit(e)
			last = e
		}
		if time.Since(looked) < watchGap || settledOn(st, j.goal.Backend) {
			return nil
		}
		err := look(j.held)
		if err != nil { // pause the copy to free the disk for recovery; the next run resumes it
			_ = j.order(ctx, j.id, "storage/pause", order{holder: j.holder})
		}
		return cmp.Or(err, stalled(st))
	})
	for since := time.Now(); err == nil && len(lapsed) > 0; { // groups that were unhealthy during the copy must still recover
		_ = sleep(ctx, pollGap(since))
		err = look(lapsed.among(j.held))
	}
	return err
}

// hurrier returns a function that starts keepHurrying in the background, at most once, and one that ends it.
func (j *hostJob) hurrier(ctx context.Context) (start, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	return sync.OnceFunc(func() { running.Go(func() { j.keepHurrying(ctx) }) }), func() {
		cancel()
		running.Wait()
	}
}

// keepHurrying lets the host read unpaced for its switch, for as long as it leads nothing and its groups can do without
// it. Each order lapses by itself, so nothing has to be undone if the switch fails or the controller dies. This only
// saves time, so errors are ignored. Up to version 0.1.0 a host does not know the order.
func (j *hostJob) keepHurrying(ctx context.Context) {
	for began, gap := time.Now(), time.Duration(0); sleep(ctx, gap) == nil; {
		s := j.look(ctx)
		gap = pollGap(began)
		if own := s.reports[j.id]; own != nil && own.Replicas.Leading == 0 && s.spare(j.id, j.held) == nil {
			_, gap = j.briefOrder(ctx, j.id, "storage/hurry"), watchGap
		}
	}
}

func (a *Agent) hurrySwitch(context.Context, order) error {
	a.host.Storage().HurrySwitch(hurryTime)
	return nil
}

// readEarly orders a host that is to be rolled back to do the reading for its switch, so that little is left of it when
// the host's turn comes. It waits for that, so that few hosts of a group read at once. Up to version 0.1.0 a host does
// not know the order.
func (r *roller) readEarly(ctx context.Context, report *Report) error {
	to := r.course.goalOf(r.known.Load(), report.ID, report).Backend
	if report.Storage.Mirror != to || report.Storage.Target != "" {
		return nil
	}
	err := r.order(ctx, report.ID, "storage/read-early", order{holder: r.holder, Backend: to})
	for reading := true; reading && err == nil; {
		var st afloat.StorageStatus
		if err = cmp.Or(sleep(ctx, watchGap/2), r.interrupted()); err == nil {
			err = r.get(ctx, report.ID, "/v1/storage", &st)
		}
		reading = st.Mirror == to && st.MirrorAttached && st.TotalBytes-st.DoneBytes > longReadingBytes
	}
	return err
}

// earlyReading is a host's last order to read ahead of a switch.
type earlyReading struct {
	sync.Mutex
	sender   holder
	withdraw func() // nil before the first order
}

func (a *Agent) readEarly(_ context.Context, o order) error {
	a.early.Lock()
	defer a.early.Unlock()
	a.early.sender, a.early.withdraw = o.holder, a.host.Storage().ReadEarly(o.Backend)
	return nil
}

// keepOnlyFor is called before a migration begins. It withdraws the early reading, unless the same run of a controller
// has ordered both.
func (e *earlyReading) keepOnlyFor(sender holder) {
	e.Lock()
	defer e.Unlock()
	if e.withdraw != nil && (sender.Epoch == 0 || sender != e.sender) {
		e.withdraw()
	}
}
