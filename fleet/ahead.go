package fleet

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A migration to another storage backend begins by replacing long logs with snapshots. If a host takes those snapshots
// before its restart, it is also down for less time, since it has little to replay. A snapshot takes no replica out of
// service, so hosts take theirs from the start of a rollout, beside the canary and in the order of their turns. Only a
// minority of a group's voters does so at a time, unless one whose turn is near would otherwise be late.
//
// This only saves time, so a failure never stops a rollout. An old release may not know the order. See
// journal/design/snapshots-beside-the-canary.md.

// turnsAhead, times [Rollout.Limit], is how many hosts prepare ahead of their turns. The logs of later ones would have
// grown again by then.
const turnsAhead = 5

// preparations tracks the work that hosts do ahead of their turns. It is safe for concurrent use.
type preparations struct {
	hosts   map[afloat.HostID]*preparation
	far     chan *preparation // the hosts whose turns are too far off yet, in their order
	running sync.WaitGroup
}

// preparation is one host's work ahead of its turn.
type preparation struct {
	// after has the peers whose preparations must end first. next has the peers whose turns follow this host's.
	after, next []*preparation
	// near is closed once the host's turn is near enough, and urged once it must begin regardless.
	near, urged chan struct{}
	urge        func()
	// over is closed at the end.
	over chan struct{}
}

// prepareAhead starts the preparations of the waves' hosts, which end with ctx at the latest. An observation period can
// last for hours, so with one a host prepares only when it is urged, during the wave before its own.
func (r *roller) prepareAhead(ctx context.Context, waves [][]afloat.HostID) *preparations {
	order, rank := slices.Concat(waves...), map[afloat.HostID]int{}
	all := &preparations{hosts: map[afloat.HostID]*preparation{}, far: make(chan *preparation, len(order))}
	for i, id := range order {
		p := &preparation{near: make(chan struct{}), urged: make(chan struct{}), over: make(chan struct{})}
		p.urge = sync.OnceFunc(func() { close(p.urged) })
		if all.hosts[id], rank[id] = p, i; r.Soak == 0 && i/turnsAhead < r.Limit {
			close(p.near)
		} else if r.Soak == 0 {
			all.far <- p
		}
	}
	for _, group := range r.groups {
		hosts := slices.DeleteFunc(slices.Clone(group.Hosts), func(id afloat.HostID) bool { return all.hosts[id] == nil })
		slices.SortFunc(hosts, func(a, b afloat.HostID) int { return rank[a] - rank[b] })
		minority := max(1, (len(group.Hosts)-1)/2)
		for i, id := range hosts {
			p := all.hosts[id]
			if i >= minority && !slices.Contains(p.after, all.hosts[hosts[i-minority]]) {
				p.after = append(p.after, all.hosts[hosts[i-minority]])
			}
			if r.Soak == 0 && i+1 < len(hosts) && !slices.Contains(p.next, all.hosts[hosts[i+1]]) {
				p.next = append(p.next, all.hosts[hosts[i+1]])
			}
		}
	}
	for id, p := range all.hosts {
		all.running.Go(func() {
			defer close(p.over)
			if p.awaitStart(ctx); ctx.Err() == nil && r.interrupted() == nil {
				_ = r.prepare(ctx, id) // The host's turn does what is left.
			}
		})
	}
	return all
}

func (p *preparation) awaitStart(ctx context.Context) {
	await := func(event <-chan struct{}) {
		select {
		case <-event:
		case <-p.urged:
		case <-ctx.Done():
		}
	}
	await(p.near)
	for _, peer := range p.after {
		await(peer.over)
	}
}

// noteTurn records that a host's turn has begun, which brings the later turns nearer.
func (all *preparations) noteTurn(id afloat.HostID) {
	if p := all.hosts[id]; p != nil {
		for _, due := range append([]*preparation{p}, p.next...) {
			due.urge()
		}
	}
	select {
	case p := <-all.far:
		close(p.near)
	default:
	}
}

// urge has some hosts prepare now.
func (all *preparations) urge(hosts []afloat.HostID) {
	for _, id := range hosts {
		if p := all.hosts[id]; p != nil {
			p.urge()
		}
	}
}

// prepare has a host do what it can ahead of its turn, and waits for that.
func (r *roller) prepare(ctx context.Context, id afloat.HostID) error {
	if r.course.action != actionForward && r.course.action != actionBack {
		return nil
	}
	s := r.Client.surveyOf(ctx, []afloat.HostID{id})
	report := s.reports[id]
	if report == nil {
		return s.down[id]
	}
	if r.course.action == actionBack {
		return r.readEarly(ctx, report)
	}
	if goal := r.course.goalOf(s.dir, id, report); report.Storage.Authority == goal.Backend || r.wouldSnapshotInVain(ctx, report) {
		return nil
	}
	return r.awaitSnapshots(ctx, id, forever)
}

// awaitSnapshots orders a host to take its snapshots, and waits for them for about as long as limit.
func (r *roller) awaitSnapshots(ctx context.Context, id afloat.HostID, limit time.Duration) error {
	err := errSlow
	for start := time.Now(); errors.Is(err, errSlow) && time.Since(start) < limit && r.interrupted() == nil; {
		err = r.order(ctx, id, "snapshot", order{holder: r.holder})
	}
	return err
}

// snapshotFirst waits for the snapshots of a host that is to be restarted and then migrated to another storage backend.
// That can take a while, so it then checks again that the host is safe to stop.
func (j *hostJob) snapshotFirst(ctx context.Context) error {
	if j.course.action != actionForward || j.report.Storage.Authority == j.goal.Backend || j.migratesFirst() || j.wouldSnapshotInVain(ctx, j.report) {
		return nil
	}
	j.enter(PhaseSnapshotting)
	_ = j.awaitSnapshots(ctx, j.id, j.StartTimeout)
	return j.untilSpare(ctx, j.objection)
}
