package fleet

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// A replica of the old build that takes a peer's snapshot may get a state which the new build has computed. Its host may not have heard of the
// rollout by then, and may crash a moment later. So a host keeps no record of such snapshots, and keeps evidence of the opposite, in memory.
//
// It notes the last snapshot that each replica has received, and then has the directory's quorum say that no rollout is open. A replica
// that has received no other is original. A host that starts during a rollout has no such evidence, and so no original replica.

// The pause between two such questions to the directory doubles from the least to the most, while they follow each other.
const leastLineagePause, mostLineagePause = 5 * time.Millisecond, 5 * time.Second

// lineage is what a host knows of where its replicas' states have come from.
type lineage struct {
	// settled has the snapshots that were received before a moment at which no rollout was open. It is nil until there has been one.
	settled atomic.Pointer[map[afloat.GroupID]status.Received]
	// outdated means that a replica may have received another since. news follows that, and each directory without a rollout.
	outdated atomic.Bool
	news     chan struct{}
}

// watch is called before the host starts.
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

// of says whether a replica is known to be original. If it is not, teacher is the peer whose snapshot it has last taken, or 0.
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

// keepLineage runs for as long as the agent does.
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

// settleLineage reports whether the directory's quorum has said that no rollout is open.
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

// isTouched reports whether a host runs the new build, or its replica is known to have taken a snapshot in the open rollout from a host that does.
func (s *survey) isTouched(id afloat.HostID, group afloat.GroupID) bool {
	r := s.reports[id]
	return r != nil && (s.hasLeftStart(id) || s.hasLeftStart(r.Teachers[group]))
}

// oldBuildFirst orders a group's hosts for a backup. A host that has passed on a new build may yet be wrong, so those that have nothing from one come first.
func (s *survey) oldBuildFirst(p Placement) []afloat.HostID {
	old := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.isTouched(id, p.Group) })
	return append(old, except(p.Hosts, old...)...)
}
