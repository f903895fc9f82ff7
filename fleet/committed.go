package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// Commit records the operator's decision to make a rollout final.
//
// It excludes an old release only by raising a feature level that the release cannot read. The old backend's files are
// deleted, and that backend is not used again unless a later rollout goes there.
type Commit struct {
	Goal Goal `json:"goal"`
	// Levels has the feature level to which the groups of each state machine type are raised. No later commit lowers
	// them.
	Levels map[string]afloat.Level `json:"levels"`
	// LeftBackends are the backends that this commit and earlier ones moved away from. Goal's backend is never among
	// them.
	LeftBackends []string `json:"left_backends,omitempty"`
}

// Abilities are what a release can do, as a host that ran it reported.
type Abilities struct {
	// Supports is the highest feature level that it can read, for each type of state machine.
	Supports map[string]afloat.Level `json:"supports"`
	Backends []string                `json:"backends"`
}

// level returns the feature level that the fleet has committed to for a type of state machine. c may be nil.
func (c *Commit) level(kind string) afloat.Level {
	if c == nil {
		return backend.FirstLevel
	}
	return c.Levels[kind].Join(backend.FirstLevel)
}

// admits reports whether a release that supports these feature levels can read the data of a fleet with this commit. c
// may be nil.
func (c *Commit) admits(supports map[string]afloat.Level) bool {
	for kind, level := range supports {
		if !level.Covers(c.level(kind)) {
			return false
		}
	}
	return true
}

// leftBackend reports whether a commit has moved the fleet off a backend, and the open rollout neither starts nor ends
// on it.
func (d *Directory) leftBackend(name string) bool {
	if d.Rollout != nil && slices.ContainsFunc(append(d.Rollout.starts(), d.Rollout.To), func(g Goal) bool { return g.Backend == name }) {
		return false
	}
	return d.Commit != nil && slices.Contains(d.Commit.LeftBackends, name)
}

// leftBehind reports whether a host runs a release, or serves from a backend, that a committed rollout has moved the
// fleet away from.
func (d *Directory) leftBehind(r *Report) bool {
	return !d.Commit.admits(r.Supports) || d.leftBackend(r.Storage.Authority)
}

// allows returns an error if a committed rollout has ruled out g's release or backend. Either may be "". A release that
// no rollout has recorded passes this check; if it is too old, each store refuses it.
func (d *Directory) allows(g Goal) error {
	switch {
	case !d.Commit.admits(d.abilitiesOf(g).Supports):
		return fmt.Errorf("%w to %s, at levels that %s cannot read, so there is no way back to it; nothing was changed. "+
			"If a newer build is installed under that name now, name it with --to-build", ErrCommitted, d.Commit.Goal, g.describeProgram())
	case d.leftBackend(g.Backend):
		return fmt.Errorf("%w to %s, so there is no way back to %s but a new rollout, with --to-backend; nothing was changed",
			ErrCommitted, d.Commit.Goal, g.Backend)
	}
	return nil
}

// abilities returns the feature levels and backends that are supported by each program that some host runs.
func (s *survey) abilities() map[string]Abilities {
	releases := map[string]Abilities{}
	for _, id := range sortedKeys(s.reports) {
		maps.Copy(releases, s.reports[id].abilities())
	}
	return releases
}

// newCommit returns the record that makes a rollout final, for a fleet whose hosts all run the goal's release and
// backend. open is the open rollout, or nil.
func (s *survey) newCommit(goal Goal, open *Ends) *Commit {
	c := &Commit{Goal: goal, Levels: s.commonLevels()}
	left := slices.Clone(cmp.Or(s.dir.Commit, &Commit{}).LeftBackends)
	if open != nil {
		for _, start := range open.starts() {
			left = append(left, start.Backend)
		}
	}
	for _, r := range s.reports {
		left = append(left, r.Storage.Mirror, r.Storage.Evicted)
	}
	slices.Sort(left)
	c.LeftBackends = slices.DeleteFunc(slices.Compact(left), func(name string) bool { return name == "" || name == goal.Backend })
	return c
}

// commonLevels returns, for each type of state machine, the highest feature level that every host which runs it
// supports.
func (s *survey) commonLevels() map[string]afloat.Level {
	levels := map[string]afloat.Level{}
	for _, h := range s.dir.Hosts {
		for kind, l := range cmp.Or(s.reports[h.ID], &Report{}).Supports {
			least := cmp.Or(levels[kind], l)
			levels[kind] = afloat.Level{Protocol: min(least.Protocol, l.Protocol), App: min(least.App, l.App)}
		}
	}
	return levels
}

// outgrewCommit reports whether all hosts have moved past the last committed rollout without a new one: they share
// another release or backend, or they all support a higher feature level than was committed. That happens after a
// manual upgrade, or when the file behind a release's name was replaced.
func (s *survey) outgrewCommit() bool {
	last := s.dir.Commit
	for _, id := range s.present() {
		if r := s.reports[id]; r == nil || s.dir.leftBehind(r) {
			return false
		}
	}
	if place := s.common(); place.Release != "" && place.Backend != "" && place != last.Goal.anyBuild() {
		return true
	}
	for kind, level := range s.commonLevels() {
		if !last.level(kind).Covers(level) {
			return true
		}
	}
	return false
}

// uncommitted returns the hosts that have moved past the last committed rollout without a new one, to another release
// or backend, or to a build with higher feature levels.
func (s *survey) uncommitted() (hosts []afloat.HostID) {
	last := s.dir.Commit
	for _, id := range sortedKeys(s.reports) {
		r := s.reports[id]
		beyond := r.place() != last.Goal.anyBuild()
		for kind, level := range r.Supports {
			beyond = beyond || !last.level(kind).Covers(level)
		}
		if beyond && !s.dir.leftBehind(r) {
			hosts = append(hosts, id)
		}
	}
	return hosts
}

func uncommittedAdvice(hosts []afloat.HostID) string {
	return fmt.Sprintf("the fleet is mixed, and what runs on %s is not committed; give every host the same program and backend, and then commit", listed("host", hosts))
}

// couldRaise reports whether some group is below a feature level that all hosts support.
func (s *survey) couldRaise() bool {
	levels := s.commonLevels()
	for _, lead := range s.leads {
		if !lead.Level.Covers(levels[lead.Kind]) {
			return true
		}
	}
	return false
}

// pinned returns the hosts that cannot be rolled back, because their stores already require a higher feature level than
// the fleet has committed to.
func (s *survey) pinned() []afloat.HostID {
	var hosts []afloat.HostID
	for _, id := range sortedKeys(s.reports) {
		for kind, floor := range s.reports[id].Storage.Floors {
			if !s.dir.Commit.level(kind).Join(s.foundingLevel(id, kind)).Covers(floor) {
				hosts = append(hosts, id)
				break
			}
		}
	}
	return hosts
}

// foundingLevel returns the feature level that a host's store requires merely because it has bootstrapped a group of
// this state machine type. That level does not prevent a rollback. It returns zero if the program on which the host
// began the open rollout is known not to support that feature level.
func (s *survey) foundingLevel(id afloat.HostID, kind string) afloat.Level {
	level := s.reports[id].FoundsAt[kind]
	if open := s.dir.Rollout; open != nil {
		if supported, known := s.dir.abilitiesOf(open.start(id)).Supports[kind]; known && !supported.Covers(level) {
			return afloat.Level{}
		}
	}
	return level
}

// reversible reports whether a rollback is still allowed. It is false from a commit until the next rollout begins, and
// once a feature level has been raised by other means.
func (s *survey) reversible() bool {
	open := s.dir.Rollout != nil && s.dir.Rollout.Stage != WentBack
	return (open || s.dir.Commit == nil) && len(s.pinned()) == 0
}
