package fleet

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// A replica on the old build that receives a peer's snapshot may get a state that the new build computed. Its host may
// not know of the rollout yet, and may crash a moment later. So a host cannot reliably record such snapshots. Instead
// it keeps, in memory, evidence that a replica has received none.
//
// The host notes the last snapshot that each replica has received, and then confirms with a linearizable read that no
// rollout is open. A replica that has received no snapshot since then is "original". A host that starts during a
// rollout has no such evidence, and so has no original replica.

// The host makes a linearizable read of the fleet directory after a replica receives a snapshot, to confirm that no
// rollout is open. While such reads follow one another, the pause between them doubles from leastLineagePause to
// mostLineagePause.
const leastLineagePause, mostLineagePause = 5 * time.Millisecond, 5 * time.Second

// lineage is what a host knows of where its replicas' states have come from.
type lineage struct {
	// settled has the last snapshot that each replica had received at a moment when no rollout was open. It is nil
	// until such a moment has been confirmed.
	settled atomic.Pointer[map[afloat.GroupID]status.Received]
	// outdated means that a replica may have received a snapshot since settled was stored. news is signaled when that
	// happens, and again for each new directory without a rollout.
	outdated atomic.Bool
	news     chan struct{}
}

// watch hooks into events to notice received snapshots. It must be called before the host starts.
func (l *lineage) watch(events *afloat.Events) {
	l.news = make(chan struct{}, 1)
	l.outdated.Store(true)
	theirs := events.Snapshot
	events.Snapshot = func(group afloat.GroupID, index uint64, received bool) {
		if received {
			l.outdated.Store(true)
			nudge(l.news)
		}
		if theirs != nil {
			theirs(group, index, received)
		}
	}
}

func (l *lineage) follow(dir *Directory) {
	if dir.Rollout == nil && l.outdated.Load() {
		nudge(l.news)
	}
}

// of reports whether a replica is known to have received no snapshot from a peer since the open rollout began
// (original). Otherwise, teacher is the peer from which it last received a snapshot, or 0.
func (l *lineage) of(g *afloat.GroupStatus) (original bool, teacher afloat.HostID) {
	if settled := l.settled.Load(); settled != nil && (*settled)[g.Group] == g.Received {
		return true, 0
	}
	return false, g.Received.From
}

func (l *lineage) teachers(groups []afloat.GroupStatus) map[afloat.GroupID]afloat.HostID {
	teachers := map[afloat.GroupID]afloat.HostID{}
	for i := range groups {
		if _, teacher := l.of(&groups[i]); teacher != 0 {
			teachers[groups[i].Group] = teacher
		}
	}
	return teachers
}

// keepLineage renews the evidence that this host's replicas have received no snapshot during a rollout. It does so
// whenever one may have received a snapshot and no rollout is open, until the agent stops.
func (a *Agent) keepLineage() {
	l := &a.lineage
	for pause := leastLineagePause; sleep(a.ctx, pause) == nil; pause = min(2*pause, mostLineagePause) {
		if len(l.news) == 0 {
			pause = leastLineagePause
		}
		select {
		case <-a.ctx.Done():
			return
		case <-l.news:
		}
		if dir := a.offered.Load(); dir != nil && dir.Rollout == nil && l.outdated.Swap(false) && !a.settleLineage() {
			l.outdated.Store(true)
			nudge(l.news)
		}
	}
}

// settleLineage records each replica's last received snapshot, if a linearizable read then shows that no rollout is
// open. It reports whether it did.
func (a *Agent) settleLineage() bool {
	groups, err := a.host.Groups(a.ctx)
	if err != nil {
		return false
	}
	head, err := a.client.headOnce(a.ctx)
	if dir := a.offered.Load(); err != nil || head.revision().replaces(dir.revision()) || dir.Rollout != nil {
		return false
	}
	settled := map[afloat.GroupID]status.Received{}
	for i := range groups {
		if g := &groups[i]; g.Received.From != 0 {
			settled[g.Group] = g.Received
		}
	}
	a.lineage.settled.Store(&settled)
	return true
}

// isTouched reports whether a replica's state may come from the new build: its host runs that build, or it is known to
// have received a snapshot during the open rollout from a host that does.
func (s *survey) isTouched(id afloat.HostID, group afloat.GroupID) bool {
	r := s.reports[id]
	return r != nil && (s.hasLeftStart(id) || s.hasLeftStart(r.Teachers[group]))
}

// oldBuildFirst orders a group's hosts for a backup, with those whose state is free of the new build first. A new build
// may be wrong even after it has passed its comparison with the old one.
func (s *survey) oldBuildFirst(p Placement) []afloat.HostID {
	old := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.isTouched(id, p.Group) })
	return append(old, except(p.Hosts, old...)...)
}
