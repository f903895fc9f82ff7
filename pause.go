package afloat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// This file has the host's support for a continuous archive of the logs. Package fleet builds such an archive on it.

// LogEnd is where a replica's log ended during a [Pause].
type LogEnd = status.LogEnd

var (
	// ErrNotInLog means that a replica has already discarded its log at the given position, or has another entry
	// there.
	ErrNotInLog = replica.ErrNotInLog
	// ErrOtherEntry is the ErrNotInLog of a replica that has another committed entry there.
	ErrOtherEntry = replica.ErrOtherEntry

	errPauseLapsed = errors.New("afloat: the pause has ended by itself")
)

// Pause is a short period in which a host's replicas append and acknowledge nothing new. It is the means of taking a
// consistent cut across groups, as for a continuous archive.
//
// Pause enough hosts so that their pauses overlap at some instant. For each group, choose a [LogEnd] for which
// HasAllCommitted is true. Those logs have all that was committed before that instant, and nothing that was proposed
// after it. Once their last entries are committed too, they form a consistent cut for any application.
type Pause struct {
	host    *Host
	limit   *time.Timer
	resumed chan struct{}
	noting  sync.WaitGroup
	ends    [][]LogEnd
}

// Pause returns once the host is paused. The host resumes at [Pause.Resume], or by itself after limit or half an
// election timeout, whichever is less.
func (h *Host) Pause(limit time.Duration) (*Pause, error) {
	p := &Pause{host: h, resumed: make(chan struct{}), ends: make([][]LogEnd, len(h.loops))}
	p.limit = time.AfterFunc(min(limit, h.config.ElectionTimeout/2), func() { close(p.resumed) })
	paused := make(chan struct{}, len(h.loops))
	p.noting.Add(len(h.loops))
	for i, l := range h.loops {
		l.post(func() { // This is the one call that blocks a round.
			paused <- struct{}{}
			p.ends[i] = l.shard.LogEnds()
			p.noting.Done()
			<-p.resumed
		})
	}
	for range h.loops {
		select {
		case <-paused:
		case <-p.resumed:
			return nil, errPauseLapsed
		}
	}
	return p, nil
}

// Resume ends the pause, and returns where each replica's log ended during it. It fails if the pause has already
// ended.
func (p *Pause) Resume() ([]LogEnd, error) {
	if !p.limit.Stop() {
		return nil, errPauseLapsed
	}
	close(p.resumed)
	p.noting.Wait()
	return slices.Concat(p.ends...), nil
}

// Archived tells the host that an archive has all that was committed up to this pause, which must be the host's
// latest. Replicas keep the log that is not yet archived, in addition to what they usually keep. Each keeps up to 256
// MiB of it, less if the disk is filling, and none once Archived has not been called for five minutes.
func (p *Pause) Archived(ctx context.Context) error {
	return p.host.eachShard(ctx, (*replica.Shard).Archived)
}

// AwaitApplied waits until this host's state machine has applied the log up to index. It fails on the same replicas as
// [Group.ReadLog].
func (g *Group) AwaitApplied(ctx context.Context, index uint64) error {
	return g.run(ctx, replica.AwaitApplied(index))
}

// ReadLog waits until the entry at last is committed. It then passes to take the entries that follow after, up to and
// including last, in order and about a MiB at a time. It fails if last is overwritten. It also fails on a replica that
// is not trusted: one whose disk is old or empty, whose state differs from its peers', whose state machine hangs,
// or whose new build is on probation. Entries that were passed before a failure are still valid.
func (g *Group) ReadLog(ctx context.Context, history Incarnation, after, last backend.Position, take func([]backend.Entry) error) error {
	const pageBytes = 1 << 20
	for {
		// This is checked again for each page, and after it is read, since the replica may be replaced meanwhile.
		check := func() error { return g.run(ctx, replica.AwaitLog(history, after, last)) }
		err := check()
		if err == nil && after.Index >= last.Index {
			return nil
		}
		var entries []backend.Entry
		if err == nil {
			entries, err = g.loop.host.store.Entries(g.id, after.Index+1, last.Index, pageBytes)
		}
		if err == nil {
			err = check()
		}
		if err == nil {
			err = take(entries)
		}
		if err != nil {
			return fmt.Errorf("afloat: read the log of group %d from entry %d to %d: %w", g.id, after.Index+1, last.Index, err)
		}
		end := &entries[len(entries)-1]
		if after = (backend.Position{Index: end.Index, Term: end.Term}); after == last {
			return nil
		}
	}
}
