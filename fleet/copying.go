package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// This file has the code that backups and restores share. Both copy many groups at once, report progress, and abandon a
// stream that stalls.

// CopyProgress says how far a backup or a restore has come.
type CopyProgress struct {
	Groups, TotalGroups int
	// Bytes are those of the groups that are done.
	Bytes int64
}

// copyMeter reports progress, one call at a time.
type copyMeter struct {
	mu sync.Mutex
	CopyProgress
	report func(CopyProgress)
}

func (m *copyMeter) groupDone(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Groups, m.Bytes = m.Groups+1, m.Bytes+bytes; m.report != nil {
		m.report(m.CopyProgress)
	}
}

// flowWatch is an io.Writer that cancels a context once nothing has been written to it for the timeout, patience.
type flowWatch struct {
	timer    *time.Timer
	patience time.Duration
	cancel   context.CancelCauseFunc
}

func watchFlow(ctx context.Context, patience time.Duration) (context.Context, flowWatch) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(fmt.Errorf("nothing has moved for %v", patience)) })
	return ctx, flowWatch{timer, patience, cancel}
}

func (f flowWatch) Write(p []byte) (int, error) {
	f.timer.Reset(f.patience)
	return len(p), nil
}

func (f flowWatch) stop() {
	f.timer.Stop()
	f.cancel(nil)
}

// byFirstHost calls work for every group, until one call fails. At most atOnce calls run at a time, and at most perHost
// for groups with the same first host.
func byFirstHost(ctx context.Context, groups []Placement, atOnce, perHost int, work func(context.Context, Placement) error) error {
	queues := map[afloat.HostID][]Placement{}
	for _, p := range groups {
		queues[p.Hosts[0]] = append(queues[p.Hosts[0]], p)
	}
	all, ctx := errgroup.WithContext(ctx)
	turns := make(chan struct{}, atOnce)
	for _, queued := range queues {
		queue := make(chan Placement, len(queued))
		for _, p := range queued {
			queue <- p
		}
		close(queue)
		for range min(perHost, len(queued)) {
			all.Go(func() error {
				for p := range queue {
					turns <- struct{}{}
					err := work(ctx, p)
					if <-turns; err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return all.Wait()
}
