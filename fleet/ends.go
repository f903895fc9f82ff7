package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
)

// Goal is a program and a backend: where a rollout takes a host, or where the host came from.
type Goal struct {
	// Release is the name by which a supervisor or a restart command starts the program. The build that it must be may follow: see [Goal.Program].
	Release string `json:"release"`
	Backend string `json:"backend"`
}

func (g Goal) String() string { return g.describeProgram() + " on " + g.Backend }

// matches reports whether g agrees with a goal of which any part may be left empty.
func (g Goal) matches(part Goal) bool { return part.or(g) == g }

// or returns g with its empty parts filled in from other. It takes other's build only if the program's name is the
// same.
func (g Goal) or(other Goal) Goal {
	filled, build := Goal{Release: cmp.Or(g.name(), other.name()), Backend: cmp.Or(g.Backend, other.Backend)}, g.build()
	if filled.Release == other.name() {
		build = cmp.Or(build, other.build())
	}
	return filled.withBuild(build)
}

// mostHosts is the key in [Ends.Except] that stands for every host without an entry. No host has that id.
const mostHosts afloat.HostID = 0

// Ends records where the open rollout started and where it is going. It is written to the fleet directory before the
// first host is touched, and stays there until a commit closes the rollout or another rollout replaces it. A rollback,
// a commit and a rerun all read it, so they need no arguments.
type Ends struct {
	// From is where most hosts started. A host that joins during the rollout goes back there too.
	From Goal `json:"from"`
	// Except has the hosts' starting points, including their builds. Key 0 has that of most hosts, and any host that
	// differs has its own entry. From names no build, so that the commands of version 0.0.6 can roll back too.
	Except map[afloat.HostID]Goal `json:"except,omitempty"`
	// Unseen are the hosts that have not answered since the rollout was opened. Each one's starting point is recorded
	// before it is touched.
	Unseen []afloat.HostID `json:"unseen,omitempty"`
	To     Goal            `json:"to"`
	Stage  Stage           `json:"stage,omitempty"`
}

// Stage says how far the open rollout has come.
type Stage string

// The stages of a rollout. In each of them it can be run forward or back.
const (
	GoingForward Stage = "going-forward"
	WentForward  Stage = "went-forward"
	GoingBack    Stage = "going-back"
	WentBack     Stage = "went-back"
)

func (e *Ends) complete() bool {
	return !slices.Contains([]string{e.From.Release, e.From.Backend, e.To.Release, e.To.Backend}, "")
}

// start returns the release and backend on which a host began the rollout, and to which a rollback returns it.
func (e *Ends) start(id afloat.HostID) Goal { return cmp.Or(e.Except[id], e.Except[mostHosts], e.From) }

// migrates reports whether the rollout changes a host's backend.
func (e *Ends) migrates(id afloat.HostID) bool { return e.start(id).Backend != e.To.Backend }

// starts returns every release and backend on which some host began the rollout.
func (e *Ends) starts() []Goal {
	starts := []Goal{e.From}
	for _, id := range sortedKeys(e.Except) {
		starts = append(starts, e.Except[id])
	}
	return starts
}

// equal reports whether two records say the same. other may be nil.
func (e *Ends) equal(other *Ends) bool {
	return other != nil && e.From == other.From && e.To == other.To && e.Stage == other.Stage &&
		maps.Equal(e.Except, other.Except) && slices.Equal(e.Unseen, other.Unseen)
}

// at returns a copy of e at another stage.
func (e *Ends) at(stage Stage) *Ends {
	next := *e
	next.Stage = stage
	return &next
}

// seeing returns a copy of e that records the starting point of a host in Unseen, now that it has reported.
func (e *Ends) seeing(r *Report) *Ends {
	next := *e
	next.Unseen = except(e.Unseen, r.ID)
	if canary := r.runs(e.To) && e.To.changesProgram(e.From); r.exactPlace() != e.start(r.ID) && !canary {
		next.Except = map[afloat.HostID]Goal{r.ID: r.exactPlace()}
		maps.Copy(next.Except, e.Except)
	}
	return &next
}

// changesProgram reports whether g asks for another program than an earlier goal.
func (g Goal) changesProgram(earlier Goal) bool {
	return g.name() != earlier.name() || g.build() != "" && g.build() != earlier.build()
}

// openEnds returns the open rollout, or nil. In a fleet that has never had one, the cluster file's first rollout counts
// as open and not yet begun, unless a host runs a release that it does not name.
func (s *survey) openEnds(first *Ends) *Ends {
	if s.dir.Rollout != nil || s.dir.Commit != nil || first == nil {
		return s.dir.Rollout
	}
	for _, r := range s.reports {
		if !r.runs(first.From) && !r.runs(first.To) {
			return nil
		}
	}
	return &Ends{From: first.From, To: first.To, Stage: WentBack}
}

// common returns the release and backend that all answering hosts share. A field in which they differ is empty.
func (s *survey) common() Goal {
	var common Goal
	for i, id := range sortedKeys(s.reports) {
		place := s.reports[id].place()
		if i == 0 {
			common = place
		}
		if place.Release != common.Release {
			common.Release = ""
		}
		if place.Backend != common.Backend {
			common.Backend = ""
		}
	}
	return common
}

// forwardGoal fills in the program or backend that the operator left out. It takes them from the rollout that is not
// yet committed (open), or else from the last committed one. If the operator names a different release, the default
// backend is the one that the hosts use now.
func (s *survey) forwardGoal(asked Goal, open *Ends) (Goal, error) {
	var base Goal
	switch {
	case open != nil && open.Stage == WentBack && s.onlyMigrates(asked, open):
		base = open.From
	case open != nil:
		base = open.To
	case s.dir.Commit != nil:
		base = s.dir.Commit.Goal.anyBuild() // a rolling restart may have installed another build since
	case asked == Goal{}:
		return asked, fmt.Errorf("%w: no rollout is open; begin one with --to-release or --to-backend", ErrRefused)
	}
	if asked.name() != "" && asked.name() != base.name() {
		base = Goal{}
	}
	goal := asked.or(base).or(s.common())
	switch {
	case goal.name() == "":
		return goal, fmt.Errorf("%w: the hosts run different releases; choose one with --to-release", ErrRefused)
	case goal.Backend == "":
		return goal, fmt.Errorf("%w: the hosts serve from different backends; choose one with --to-backend", ErrRefused)
	case asked.name() == "":
		return goal, s.upgradesOnly(goal, open)
	}
	return goal, nil
}

// onlyMigrates reports whether the operator, after a rollback, asks only for a third backend that the current release
// has. The rollout should then not retry the release that was just rolled back.
func (s *survey) onlyMigrates(asked Goal, open *Ends) bool {
	if asked.Release != "" || asked.Backend == open.To.Backend || asked.Backend == open.From.Backend {
		return false
	}
	return slices.Contains(s.dir.Releases[open.From.Release].Backends, asked.Backend)
}

// upgradesOnly prevents an accidental downgrade when the operator did not name the release. Release names have no
// order, so a host may be moved only from a release that is known to be earlier: one on which this rollout began, or
// one that a committed rollout has ruled out.
func (s *survey) upgradesOnly(goal Goal, open *Ends) error {
	earlier := []string{goal.name()}
	if open != nil {
		for _, start := range open.starts() {
			earlier = append(earlier, start.name())
		}
	}
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id]; !slices.Contains(earlier, r.name()) && s.dir.Commit.admits(r.Supports) {
			return fmt.Errorf("%w: host %d runs %s, which may be newer than %s; nothing was changed. Say which the fleet is to run, with --to-release",
				ErrRefused, id, r.name(), goal.name())
		}
	}
	return nil
}

// forwardEnds returns the record of a rollout to goal. A half-done rollout keeps its starting point when it gets a new
// goal. So if a canary's release is replaced by a fix, a rollback still returns to where the fleet was. forwardEnds
// returns nil if the fleet is committed to goal and no rollout is open, since there is then nothing to roll back to.
func (s *survey) forwardEnds(goal Goal, open *Ends) *Ends {
	if open == nil {
		if s.committedTo(goal) {
			return nil
		}
		return s.newEnds(goal, cmp.Or(s.dir.Commit, &Commit{}).Goal)
	}
	arrived := open.Stage == WentForward || (open.Stage == GoingForward && len(s.present()) == s.countAt(open.To))
	switch {
	case goal.anyBuild() == open.To.anyBuild() && s.allRun(goal): // the same goal, except that it may now name the build
	case arrived && goal != open.To:
		return s.newEnds(goal, open.To)
	case open.Stage == WentBack && (goal != open.To || !s.allRun(goal)),
		open.start(mostHosts).build() == "" && s.countAt(open.From) == len(s.present()): // a rollback of the cluster file's rollout has recorded no builds
		return s.newEnds(goal, open.From)
	}
	next := open.at(GoingForward)
	next.To = goal
	return next
}

// newEnds returns a new rollout to goal, which starts from the hosts' current releases and backends. last is the
// fleet's previous goal, if there was one.
func (s *survey) newEnds(goal, last Goal) *Ends {
	starts, mixed := map[afloat.HostID]Goal{}, !s.allRun(goal)
	for id, r := range s.reports {
		// A host that was put on the new release by hand counts as this rollout's canary, and is rolled back with the
		// others.
		canary := r.runs(goal) && goal.changesProgram(last) && mixed
		if !canary && !s.dir.leftBehind(r) {
			starts[id] = r.exactPlace()
		}
	}
	e := &Ends{From: last, To: goal, Stage: GoingForward, Except: map[afloat.HostID]Goal{}, Unseen: sortedKeys(s.down)}
	counts := map[Goal]int{}
	for _, id := range sortedKeys(starts) {
		if counts[starts[id]]++; counts[starts[id]] > counts[e.From] {
			e.From = starts[id]
		}
	}
	for id, start := range starts {
		if start != e.From {
			e.Except[id] = start
		}
	}
	if e.From.build() != "" {
		e.Except[mostHosts], e.From = e.From, e.From.anyBuild()
	}
	return e
}

func (s *survey) countAt(goal Goal) int {
	n := 0
	for _, r := range s.reports {
		if r.at(goal) {
			n++
		}
	}
	return n
}

// expect returns an error if the rollout's start or goal does not match what the operator named in from and to. e may
// be nil.
func (e *Ends) expect(from, to Goal) error {
	if e == nil || (e.From.matches(from) && e.To.matches(to)) {
		return nil
	}
	return fmt.Errorf("%w: this rollout goes from %s to %s, which is not what was named; nothing was changed", ErrRefused, e.From, e.To)
}
