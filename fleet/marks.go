package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// markGap is how long a host of the directory collects other hosts' reports that groups are bootstrapped before it
// proposes them as one command. Nearly every host of a new fleet sends such reports, and each command costs the
// directory's replicas a pass over all groups. So the wait grows by markGap for every thousand groups, up to
// longestMarkGap.
const markGap, longestMarkGap = 50 * time.Millisecond, time.Second

// markBatches combines the hosts' reports of newly bootstrapped groups into few commands for the fleet directory. It is
// safe for concurrent use.
type markBatches struct {
	mu   sync.Mutex
	open *markBatch // nil unless marks are being gathered
}

type markBatch struct {
	groups []afloat.GroupID
	done   chan struct{} // closed once head and err are set
	head   head
	err    error
}

// proposeMarks marks groups as bootstrapped in the fleet directory, in one command with the groups that other hosts
// report meanwhile.
func (a *Agent) proposeMarks(ctx context.Context, groups []afloat.GroupID) (head, error) {
	// One unknown group makes the fleet directory refuse a whole command, so keep such a request out of the other
	// hosts' batch.
	dir := a.newest()
	if slices.ContainsFunc(groups, func(g afloat.GroupID) bool { return dir.slot(g) == nil }) {
		return a.propose(ctx, command{Op: opFounded, Groups: groups})
	}
	m := &a.marks
	m.mu.Lock()
	first := m.open == nil
	if first {
		m.open = &markBatch{done: make(chan struct{})}
	}
	batch := m.open
	batch.groups = append(batch.groups, groups...)
	m.mu.Unlock()

	if first {
		ctx, cancel := context.WithTimeout(a.ctx, callTimeout) // the others need the answer even if this caller has gone
		defer cancel()
		_ = sleep(ctx, min(markGap*time.Duration(1+len(dir.Groups)/1000), longestMarkGap))
		m.mu.Lock()
		m.open = nil
		m.mu.Unlock()
		batch.head, batch.err = a.propose(ctx, command{Op: opFounded, Groups: batch.groups})
		close(batch.done)
	}
	<-batch.done
	return batch.head, batch.err
}
