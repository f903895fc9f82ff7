package fleet

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A migration begins by replacing long logs with snapshots. A host that takes those before its
// restart is also down for less time, since it has little to replay. And a snapshot takes no replica
// out of service, so the next wave can take its own while this one migrates.
//
// All of this only saves time, so no failure of it stops a rollout. An old release may not know the order.

// lookahead knows when the next wave may take its snapshots: once no host of this one has a restart left.
type lookahead struct {
	orders sync.WaitGroup

	mu        sync.Mutex
	waveSize  int
	migrating map[afloat.HostID]bool
	// next is the next wave, until it has been given the order.
	next []afloat.HostID
}

func (l *lookahead) begin(waveSize int, later [][]afloat.HostID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waveSize = waveSize
	l.migrating, l.next = map[afloat.HostID]bool{}, nil
	if len(later) > 0 {
		l.next = later[0]
	}
}

// migrates notes that a host has begun to migrate. For the last of its wave, it returns the next wave.
func (l *lookahead) migrates(id afloat.HostID) (next []afloat.HostID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.migrating[id] = true; len(l.migrating) == l.waveSize {
		next, l.next = l.next, nil
	}
	return next
}

// prepareNextWave is called as a host's migration begins. It does not wait.
func (j *hostJob) prepareNextWave(ctx context.Context) {
	if j.course.action != actionForward || !j.report.runs(j.goal) {
		return
	}
	next := j.ahead.migrates(j.id)
	for _, id := range next[:min(len(next), j.Limit)] {
		j.ahead.orders.Go(func() { _ = j.order(ctx, id, "snapshot", order{holder: j.holder}) })
	}
}

// snapshotFirst waits for the snapshots of a host that is to be restarted and then migrated.
// That can take a while, so it then looks again whether the host can be spared.
func (j *hostJob) snapshotFirst(ctx context.Context) error {
	if j.course.action != actionForward || j.report.Storage.Authority == j.goal.Backend || j.migratesFirst() {
		return nil
	}
	j.enter(PhaseSnapshotting)
	for start := time.Now(); time.Since(start) < j.StartTimeout && j.interrupted() == nil; {
		if err := j.order(ctx, j.id, "snapshot", order{holder: j.holder}); !errors.Is(err, errSlow) {
			break
		}
	}
	return j.untilSpare(ctx, j.objection)
}
