package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A rollout's two ends are programs. A program has a name, by which a supervisor or a restart command starts it, and an identity, which is
// the release and the build that it reports of itself. The name is the release's as a rule, but a second build of one release needs another.
//
// A rollout records each host's start with both, so going back can check what has come up. A host says its name if its supervisor has
// told it. For other hosts, the directory remembers which identity came up under which name. See journal/design/ends-are-programs.md.

// buildWord joins a name and a build in [Goal.Release]. No name has a space, and the directory replicas of 4e5f285d would drop a field of its own.
const buildWord = " build "

// Program returns the name of the goal's program, and the build that it must be. The build is "" if any will do.
// It may begin with the release and a slash, as in "v2/4e5f285".
func (g Goal) Program() (name, build string) {
	name, build, _ = strings.Cut(g.Release, buildWord)
	return name, build
}

func (g Goal) name() string  { name, _ := g.Program(); return name }
func (g Goal) build() string { _, build := g.Program(); return build }

// withBuild returns g with another build, or with "" for any.
func (g Goal) withBuild(build string) Goal {
	if g.Release = g.name(); build != "" {
		g.Release += buildWord + build
	}
	return g
}

func (g Goal) anyBuild() Goal { return g.withBuild("") }

// describeProgram gives the goal's program as messages show it.
func (g Goal) describeProgram() string {
	name, build := g.Program()
	if build == "" {
		return name
	}
	return fmt.Sprintf("%s (build %s)", name, strings.TrimPrefix(build, name+"/"))
}

// name returns the name under which a host was started, as far as that is known, and otherwise its release's.
func (r *Report) name() string { return cmp.Or(r.Program, r.recalled, r.Release) }

func (r *Report) identity() string { return r.Release + "/" + r.Build }

// place returns the name of what a host runs, and the backend that it serves from.
func (r *Report) place() Goal { return Goal{Release: r.name(), Backend: r.Storage.Authority} }

// exactPlace is place with the program's identity.
func (r *Report) exactPlace() Goal { return r.place().withBuild(r.identity()) }

// runs reports whether a host runs the goal's program.
func (r *Report) runs(g Goal) bool { return r.name() == g.name() && isBuild(r.identity(), g.build()) }

// Runs reports whether the host is up, and runs the goal's program.
func (h *HostStatus) Runs(g Goal) bool {
	return h.Up && cmp.Or(h.Program, h.Release) == g.name() && isBuild(h.Release+"/"+h.Build, g.build())
}

var commitHash = regexp.MustCompile(`^[0-9a-f]{7,}$`)

// isBuild reports whether an identity is that of a wanted build. An operator may give more of a commit's hash than a build's name has.
func isBuild(identity, wanted string) bool {
	_, build, _ := strings.Cut(identity, "/")
	return wanted == "" || wanted == identity || wanted == build ||
		strings.HasPrefix(wanted, build) && commitHash.MatchString(build) && commitHash.MatchString(wanted)
}

// allRun reports whether every host that answers runs the goal's program.
func (s *survey) allRun(g Goal) bool {
	for _, r := range s.reports {
		if !r.runs(g) {
			return false
		}
	}
	return true
}

// programs returns those that the directory has on record with their identities, in order.
func (d *Directory) programs() (known []Goal) {
	for _, key := range sortedKeys(d.Releases) {
		if g := (Goal{Release: key}); g.build() != "" {
			known = append(known, g)
		}
	}
	return known
}

// abilitiesOf returns what the goal's program can do. They are empty if no rollout has met it.
func (d *Directory) abilitiesOf(g Goal) Abilities {
	if g.build() == "" {
		return d.Releases[g.Release]
	}
	for _, known := range d.programs() {
		if known.name() == g.name() && isBuild(known.build(), g.build()) {
			return d.Releases[known.Release]
		}
	}
	return Abilities{}
}

// recall returns the name that the directory has for a host's identity, or "". Of several, it prefers the one to which the fleet was last taken.
func (d *Directory) recall(r *Report, programs []Goal) string {
	var names, preferred []string
	for _, g := range programs {
		if g.build() == r.identity() && (len(r.Installed) == 0 || slices.Contains(r.Installed, g.name())) {
			names = append(names, g.name())
		}
	}
	if e := d.Rollout; e != nil {
		if preferred = []string{e.To.name(), e.start(r.ID).name()}; e.Stage == GoingBack || e.Stage == WentBack {
			slices.Reverse(preferred)
		}
	}
	if d.Commit != nil {
		preferred = append(preferred, d.Commit.Goal.name())
	}
	for _, name := range append(preferred, names...) {
		if slices.Contains(names, name) {
			return name
		}
	}
	return ""
}

// recallNames finds the names of the hosts that report none. otherwise, unless it is "", is the name of those that the directory has no name for.
func (s *survey) recallNames(otherwise string) *survey {
	programs := s.dir.programs()
	for id, r := range s.reports {
		if r.Program == "" && r.recalled == "" {
			s.reports[id] = r.recalledAs(cmp.Or(s.dir.recall(r, programs), otherwise))
		}
	}
	return s
}

// recalledAs returns a copy of a report with a name, since other surveys may share the report.
func (r *Report) recalledAs(name string) *Report {
	if name == r.recalled {
		return r
	}
	named := *r
	named.recalled = name
	return &named
}

// doubtName returns an error if a host's name is only guessed from its release, and there is a reason to doubt the guess: its
// supervisor has no such name, or another build of that release has been started under another. A restart would start the wrong program.
func (s *survey) doubtName(r *Report) error {
	renamed := func(g Goal) bool {
		return g.name() != r.Release && strings.HasPrefix(g.build(), r.Release+"/") && slices.Contains(r.Installed, g.name())
	}
	if r.Program != "" || r.recalled != "" || len(r.Installed) == 0 ||
		slices.Contains(r.Installed, r.Release) && !slices.ContainsFunc(s.dir.programs(), renamed) {
		return nil
	}
	return fmt.Errorf("%w: host %d runs build %s of %s, and does not say which of its supervisor's programs that is (%s); name it with --started-as",
		ErrRefused, r.ID, r.Build, r.Release, strings.Join(r.Installed, ", "))
}

// errOtherBuild marks a host that has come up under the name that was asked for, as another build than it was to run.
var errOtherBuild = errors.New("another build is installed under that name")

// strayed returns nil if a host that has restarted runs the goal's program, and otherwise says what it runs.
func (r *Report) strayed(goal Goal) error {
	switch name := goal.name(); {
	case r.runs(goal):
		return nil
	case r.Failed == name:
		return final(errors.New("it came back on " + r.name() + r.failureText()))
	case r.name() == name:
		return final(fmt.Errorf("%w, so it runs %s. Install the right one there and run this again, or keep this one with `afloat rollout forward --to-release %s --to-build %s --to-backend %s`",
			errOtherBuild, r.exactPlace().describeProgram(), name, r.Build, goal.Backend))
	}
	return final(fmt.Errorf("it %w on %s, after a crash or because %s failed", errRelapsed, r.name(), goal.name()))
}

// recognise judges j.report, the first since a restart on the goal's program. before is the last one until then, or nil.
// If the restart has shown the name of a program whose hosts report none, the directory is told.
func (j *hostJob) recognise(ctx context.Context, before *Report, goal Goal) error {
	r := j.report
	if r.name() == goal.name() || r.Program != "" || r.Failed != "" || before == nil || !isBuild(r.identity(), goal.build()) || !j.obeyed(before, r) {
		return r.strayed(goal)
	}
	j.report = r.recalledAs(goal.name())
	return j.recordProgram(ctx, j.report)
}

// obeyed reports whether a host that has restarted without a name must be running what it was told to, and has not crashed back to what it ran.
func (j *hostJob) obeyed(before, after *Report) bool {
	dir := j.known.Load()
	switch {
	case j.course.action == actionRestart:
		return after.Release == before.Release
	case dir.Rollout == nil || j.course.action != actionForward:
		return after.identity() != before.identity()
	case after.identity() != before.identity():
		return after.identity() != dir.Rollout.start(j.id).build()
	}
	// Every program that hosts ran when the goal was set is on record. So this one came up for an earlier driver, which was killed before it could record it.
	start := dir.Rollout.start(j.id).build()
	_, marked := dir.Releases[forerunner(j.goal, start)] // 93481c62 marks none, so any program on record may then be one
	if _, ranBefore := dir.Releases[forerunner(j.goal, after.identity())]; marked && !ranBefore {
		return true
	}
	return start != "" && !slices.ContainsFunc(dir.programs(), func(g Goal) bool { return g.build() == after.identity() })
}

// forerunner is the key in [Directory.Releases] which says that hosts may have run an identity when a goal was set. Earlier builds would drop a field of its own.
func forerunner(goal Goal, identity string) string { return goal.name() + " after " + identity }

// markForerunners adds those keys for the hosts that say no name. A host that is silent may run any program on record.
func (s *survey) markForerunners(releases map[string]Abilities, goal Goal) {
	for _, r := range s.reports {
		if r.Program == "" {
			releases[forerunner(goal, r.identity())] = Abilities{}
		}
	}
	if len(s.down) > 0 {
		for _, g := range s.dir.programs() {
			releases[forerunner(goal, g.build())] = Abilities{}
		}
	}
}

// recordProgram adds a host's program to the directory. Only an open rollout can do that.
func (r *roller) recordProgram(ctx context.Context, of *Report) error {
	r.recording.Lock()
	defer r.recording.Unlock()
	for dir := r.known.Load(); dir.Rollout != nil && len(dir.abilitiesOf(of.exactPlace()).Backends) == 0; {
		_, err := r.submit(ctx, command{Op: opRoll, holder: r.holder, Version: dir.Version, Rollout: dir.Rollout, Releases: of.abilities()})
		if err == nil {
			dir, err = r.Directory(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abilities returns what a host's program can do, under its name and under its name and identity.
func (r *Report) abilities() map[string]Abilities {
	can := Abilities{Supports: r.Supports, Backends: r.Backends}
	return map[string]Abilities{r.name(): can, r.exactPlace().Release: can}
}

// undoUnseenChange is for a host that reports no name, and came up as the same build each time that it was told to start a program which no
// rollout has met. That program may be a copy of the same build, and its supervisor would then go on starting it.
func (j *hostJob) undoUnseenChange(ctx context.Context, err error) error {
	r := j.report
	if !errors.Is(err, errRelapsed) || j.course.action != actionForward || j.command != nil || r == nil || r.Program != "" ||
		len(j.known.Load().abilitiesOf(j.goal.anyBuild()).Backends) > 0 {
		return err
	}
	err = fmt.Errorf("%w; or else %s is the same build as %s, which only a host under `afloat supervise` can tell apart", err, j.goal.name(), r.name())
	return errors.Join(err, j.restartOn(ctx, r.place()))
}
