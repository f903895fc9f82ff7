package fleet

import (
	"cmp"
	"encoding/json"
	"maps"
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
// rollout has no such evidence, and so has no original replica. What it does learn in time, that a replica has received
// a snapshot from the new build, it notes in its store.

// taughtNote is the key under which the store keeps its [taught].
const taughtNote = "taught"

// taught has the hosts of a new build from which replicas last received a snapshot, in the rollout from the build From.
type taught struct {
	From     string                           `json:"from"`
	Teachers map[afloat.GroupID]afloat.HostID `json:"teachers,omitempty"`
}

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
	// happens, and again for each new directory meanwhile.
	outdated atomic.Bool
	news     chan struct{}
	// taught is what the store has noted. examined has the teachers that have been considered for that.
	taught   atomic.Pointer[taught]
	examined atomic.Pointer[map[afloat.GroupID]afloat.HostID]
}

// watch reads the store's note, and hooks into the host's events to notice received snapshots. It must be called before
// the host starts.
func (l *lineage) watch(config *afloat.Config) {
	events, noted := &config.Events, new(taught)
	if data, err := afloat.ReadNote(*config, taughtNote); err == nil {
		_ = json.Unmarshal(data, noted) // Without it the replicas are still not original.
	}
	l.taught.Store(noted)
	l.examined.Store(&noted.Teachers)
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
	if noted := l.taught.Load(); dir.Version > 0 && noted.From != dir.startingBuild() {
		l.taught.Store(&taught{From: dir.startingBuild()})
	}
	if l.outdated.Load() {
		nudge(l.news)
	}
}

// startingBuild returns the build on which most hosts began the open rollout, or "".
func (d *Directory) startingBuild() string {
	if d.Rollout == nil {
		return ""
	}
	return d.Rollout.start(mostHosts).build()
}

// of reports whether a replica is known to have received no snapshot from a peer since the open rollout began
// (original). Otherwise, teacher is the peer from which it last received a snapshot, or 0.
func (l *lineage) of(g *afloat.GroupStatus) (original bool, teacher afloat.HostID) {
	if settled := l.settled.Load(); settled != nil && (*settled)[g.Group] == g.Received {
		return true, 0
	}
	return false, cmp.Or(g.Received.From, l.taught.Load().Teachers[g.Group])
}

func (l *lineage) teachers(groups []afloat.GroupStatus) map[afloat.GroupID]afloat.HostID {
	teachers := map[afloat.GroupID]afloat.HostID{}
	for i := range groups {
		if _, teacher := l.of(&groups[i]); teacher != 0 {
			teachers[groups[i].Group] = teacher
		}
	}
	if !maps.Equal(teachers, *l.examined.Load()) { // A refill to the same index raises no event.
		nudge(l.news)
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
		} else if dir != nil && dir.startingBuild() != "" {
			a.noteTeachers(dir)
		}
	}
}

// noteTeachers saves which replicas have received their state from a host that runs a new build, or does not answer.
func (a *Agent) noteTeachers(dir *Directory) {
	l := &a.lineage
	groups, err := a.host.Groups(a.ctx)
	if err != nil {
		return
	}
	teachers, noted := l.teachers(groups), l.taught.Load()
	if maps.Equal(teachers, *l.examined.Swap(new(maps.Clone(teachers)))) || dir.Rollout.isNewBuild(a.self.ID, a.identity) {
		return
	}
	s := a.client.surveyOf(a.ctx, slices.Compact(slices.Sorted(maps.Values(teachers))))
	maps.DeleteFunc(teachers, func(group afloat.GroupID, id afloat.HostID) bool {
		return noted.Teachers[group] != id && s.reports[id] != nil && !s.hasLeftStart(id)
	})
	next := &taught{From: noted.From, Teachers: teachers}
	if maps.Equal(teachers, noted.Teachers) || !l.taught.CompareAndSwap(noted, next) {
		return
	}
	data, err := json.Marshal(next)
	if err = cmp.Or(err, a.host.Storage().SaveNote(taughtNote, data)); err != nil && a.ctx.Err() == nil {
		a.log.Warn("the store could not note which replicas have a state of the new build, so a restart forgets that", "err", err)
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
