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

// A rollout goes from one program to another. A program has a name, by which a supervisor or a restart command starts
// it. It also has an identity, which is the release and build that it reports. The name is usually the release's, but a
// second build of the same release needs another name.
//
// A rollout records both for each host's starting point, so that a rollback can check what has started. A host reports
// its name if its supervisor has told it. For other hosts, the directory remembers which identity started under which
// name. See journal/design/ends-are-programs.md.

// buildWord separates the name from the build in [Goal.Release]. No name contains a space. The build has no field of
// its own because directory replicas of version 0.0.6 (4e5f285d) would drop it.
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

// name returns the name of the program that a host was started as, if that is known, and otherwise the name of its
// release.
func (r *Report) name() string { return cmp.Or(r.Program, r.recalled, r.Release) }

func (r *Report) identity() string { return r.Release + "/" + r.Build }

// place returns the host's current program name and backend, as a Goal.
func (r *Report) place() Goal { return Goal{Release: r.name(), Backend: r.Storage.Authority} }

// exactPlace is like place, but includes the program's release and build.
func (r *Report) exactPlace() Goal { return r.place().withBuild(r.identity()) }

// runs reports whether a host runs the goal's program.
func (r *Report) runs(g Goal) bool { return r.name() == g.name() && isBuild(r.identity(), g.build()) }

// Runs reports whether the host is up, and runs the goal's program.
func (h *HostStatus) Runs(g Goal) bool {
	return h.Up && cmp.Or(h.Program, h.Release) == g.name() && isBuild(h.Release+"/"+h.Build, g.build())
}

var commitHash = regexp.MustCompile(`^[0-9a-f]{7,}$`)

// isBuild reports whether a program's identity matches the wanted build. An empty wanted matches any. An operator may
// give a longer commit hash than the build's name has.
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

// programs returns the programs that the fleet directory has recorded with both name and identity, in sorted order.
func (d *Directory) programs() (known []Goal) {
	for _, key := range sortedKeys(d.Releases) {
		if g := (Goal{Release: key}); g.build() != "" {
			known = append(known, g)
		}
	}
	return known
}

// abilitiesOf returns the feature levels and backends that the goal's program supports. They are empty if no rollout
// has recorded that program.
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

// recall returns the program name that the directory has recorded for a host's release and build, or "". If there are
// several, it prefers the fleet's most recent goal.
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

// recallNames fills in, from the fleet directory, the program names of the hosts that report none. Hosts for which the
// directory has no name get otherwise, unless that is "".
func (s *survey) recallNames(otherwise string) *survey {
	programs := s.dir.programs()
	for id, r := range s.reports {
		if r.Program == "" && r.recalled == "" {
			s.reports[id] = r.recalledAs(cmp.Or(s.dir.recall(r, programs), otherwise))
		}
	}
	return s
}

// recalledAs returns the report with its program name set. It makes a copy, since other surveys may share the report.
func (r *Report) recalledAs(name string) *Report {
	if name == r.recalled {
		return r
	}
	named := *r
	named.recalled = name
	return &named
}

// doubtName returns an error if a host's program name is only guessed from its release, and the guess is doubtful: its
// supervisor has no such name, or another build of that release has been started under a different name. A restart
// could then start the wrong program.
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

// errOtherBuild marks a host that started under the requested program name, but as the wrong build.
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

// recognise checks that j.report, the first report after a restart, shows the goal's program. before is the last report
// before the restart, or nil. If the restart reveals the name of a program whose hosts report none, it records that
// name in the fleet directory.
func (j *hostJob) recognise(ctx context.Context, before *Report, goal Goal) error {
	r := j.report
	if r.name() == goal.name() || r.Program != "" || r.Failed != "" || before == nil || !isBuild(r.identity(), goal.build()) || !j.obeyed(before, r) {
		return r.strayed(goal)
	}
	j.report = r.recalledAs(goal.name())
	return j.recordProgram(ctx, j.report)
}

// obeyed reports whether a restarted host that reports no program name must be running the requested program, and has
// not crashed back to its previous one.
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
	// The identity is unchanged. But every program that hosts ran when the goal was set is recorded. So if this one is
	// not, an earlier controller started it, and was killed before recording it.
	start := dir.Rollout.start(j.id).build()
	_, marked := dir.Releases[forerunner(j.goal, start)] // version 0.0.5 records no forerunners, so any recorded program may be one
	if _, ranBefore := dir.Releases[forerunner(j.goal, after.identity())]; marked && !ranBefore {
		return true
	}
	return start != "" && !slices.ContainsFunc(dir.programs(), func(g Goal) bool { return g.build() == after.identity() })
}

// forerunner returns the key in [Directory.Releases] which records that hosts may have run a given release and build
// (identity) at the time when a rollout's goal was set. It is encoded as a key because earlier builds would drop a new
// field.
func forerunner(goal Goal, identity string) string { return goal.name() + " after " + identity }

// markForerunners records in releases which build each host ran when the rollout's goal was set, for the hosts that
// report no program name. If some host is silent, it does so for every recorded program, since that host may run any of
// them.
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

// recordProgram adds a host's program to [Directory.Releases]. That is possible only while a rollout is open.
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

// abilities returns the feature levels and backends that a host's program supports, under two keys: its name, and its
// name with its identity.
func (r *Report) abilities() map[string]Abilities {
	can := Abilities{Supports: r.Supports, Backends: r.Backends}
	return map[string]Abilities{r.name(): can, r.exactPlace().Release: can}
}

// undoUnseenChange handles a host that reports no program name, and came up as the same build each time that it was
// told to start an unrecorded program. That program may be a copy of the same build, which the supervisor would then
// keep starting. So it restarts the host under its previous name. In any other case it just returns err.
func (j *hostJob) undoUnseenChange(ctx context.Context, err error) error {
	r := j.report
	if !errors.Is(err, errRelapsed) || j.course.action != actionForward || j.command != nil || r == nil || r.Program != "" ||
		len(j.known.Load().abilitiesOf(j.goal.anyBuild()).Backends) > 0 {
		return err
	}
	err = fmt.Errorf("%w; or else %s is the same build as %s, which only a host under `afloat supervise` can tell apart", err, j.goal.name(), r.name())
	return errors.Join(err, j.restartOn(ctx, r.place())) // even after a failure
}
