package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A host that crashes on a rollout's new build or backend halts the rollout, whenever that happens.
//
// A running controller watches for restarts of the hosts that it has changed. It cannot tell a crash from a kill or a
// reboot, so it halts for any of them, unless the host knows that it did not crash ([Options.KnowsCrashes]). It then
// halts at the second such restart, since the host may be running out of memory. Between two runs, only [Report.Failed]
// shows a crash.

// crashError returns the error for a host that restarted by itself after the rollout had put it on program.
func crashError(program string, now *Report) error {
	return final(fmt.Errorf("host %d has crashed on %s, or was stopped by something else, and now runs %s; read its log before you run this again", now.ID, program, now.name()))
}

// probation has a report from each host that the rollout has already changed, so that a later restart of the host can
// be detected.
type probation struct {
	mu      sync.Mutex
	reports map[afloat.HostID]*Report
	since   map[afloat.HostID]time.Time // when the report was stored; an older survey may show the previous start
	killed  map[afloat.HostID]bool      // the hosts that have restarted once without a crash
	looked  time.Time                   // when all of them last answered
}

// isNew reports whether this rollout or rolling restart has already changed a host's program or backend, or restarted
// it.
func (c course) isNew(r *Report) bool {
	if c.action == actionRestart {
		_, listed := c.restart.Boots[r.ID]
		return listed && !c.restart.awaits(r)
	}
	if c.action != actionForward || c.ends == nil || !r.runs(c.goal) {
		return false
	}
	start := c.ends.start(r.ID)
	return !r.runs(start) || r.Storage.Authority == c.goal.Backend && start.Backend != c.goal.Backend
}

// watch starts watching a host for crashes, unless it is already watched.
func (r *roller) watch(report *Report) {
	r.probation.mu.Lock()
	defer r.probation.mu.Unlock()
	if r.probation.reports[report.ID] == nil {
		r.probation.reports[report.ID], r.probation.since[report.ID] = report, time.Now()
	}
}

// crashed returns an error if the reports in s show a crash of a host that the rollout has already changed (a watched
// host). A host that has a different store, or that someone put on another program, has not crashed. It is no longer
// watched, and is rolled again. Only a supervisor can tell a change of program from a crash, so with a restart command
// such a change counts as a crash.
func (r *roller) crashed(s *survey) error {
	r.probation.mu.Lock()
	defer r.probation.mu.Unlock()
	for _, id := range sortedKeys(s.reports) {
		was, now := r.probation.reports[id], s.reports[id]
		switch {
		case was == nil, was.Boot == now.Boot, s.began.Before(r.probation.since[id]):
		case now.KnowsCrashes && now.Failed == "" && now.StoreID == was.StoreID && now.identity() == was.identity() && !r.probation.killed[id]:
			r.probation.killed[id], r.probation.reports[id], r.probation.since[id] = true, now, time.Now()
		case now.Failed == was.name(), now.StoreID == was.StoreID && (now.identity() == was.identity() || r.command != nil):
			r.blame(id)
			return crashError(was.name(), now)
		default:
			delete(r.probation.reports, id)
		}
	}
	return nil
}

// blame records in the fencing lock's state that the rollout halts because of this host. The operator then knows of the
// failure, so the next run may try the host again.
func (d *driver) blame(id afloat.HostID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.blamed == nil {
		d.blamed = map[afloat.HostID]Phase{}
	}
	d.blamed[id] = PhaseHalted
}

func (d *driver) hasBlamed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.blamed) > 0
}

// watched returns the stored report of each host that is watched for crashes.
func (r *roller) watched() map[afloat.HostID]*Report {
	r.probation.mu.Lock()
	defer r.probation.mu.Unlock()
	return maps.Clone(r.probation.reports)
}

// awaitSurvivors waits until every host that the rollout has already changed has answered and has not crashed. A silent
// host is an error, unless the rollout can continue without it (see survives).
func (r *roller) awaitSurvivors(ctx context.Context) error {
	dead := r.deaths.hosts()
	silent := append(except(sortedKeys(r.watched()), dead...), dead...)
	err := r.insist(ctx, r.patience, func() error {
		s := r.surveyOf(ctx, silent)
		if err := cmp.Or(r.crashed(s), r.noteReturns(s)); err != nil {
			return err
		}
		if silent = except(sortedKeys(s.down), r.deaths.hosts()...); len(silent) > 0 {
			return cmp.Or(r.paused(), fmt.Errorf("down since the rollout's change: %s; read the log there, and start or replace", listed("host", silent)))
		}
		return nil
	})
	if err != nil && (isFinal(err) || !r.survives(ctx, silent, nil, err)) {
		return err
	}
	r.probation.mu.Lock()
	defer r.probation.mu.Unlock()
	r.probation.looked = time.Now()
	return nil
}

// glanceAtSurvivors checks, before the next host is updated, whether an updated host has crashed. It does so at most
// once every watchGap. A wave may take hours, so checking only between waves is not enough.
func (r *roller) glanceAtSurvivors(ctx context.Context) error {
	r.probation.mu.Lock()
	due := time.Since(r.probation.looked) >= watchGap
	r.probation.mu.Unlock()
	if !due {
		return nil
	}
	return r.awaitSurvivors(ctx)
}

// failedNote is the key under which the store saves the name of a release that has failed on this host
// ([Options.Failed]). The value begins with a line that identifies the program which saved it.
const failedNote = "failed"

// recallFailure saves [Options.Failed] in the store, or loads it from there, so that the failure is remembered even if
// the supervisor that saw it has died.
func (a *Agent) recallFailure() {
	own := a.config.Release.Name + "/" + a.config.Release.Build + "\n"
	if a.options.Failed != "" {
		if err := a.host.Storage().SaveNote(failedNote, []byte(own+a.options.Failed)); err != nil {
			a.log.Warn("the next start will not know that a release has failed", "release", a.options.Failed, "err", err)
		}
		return
	}
	note, _ := a.host.Storage().Note(failedNote) // as a rule there is none
	if failed, ok := strings.CutPrefix(string(note), own); ok {
		a.options.Failed = failed
	} else if len(note) > 0 {
		a.forgetFailure()
	}
}

// forgetFailure clears the stored failure. It is called when the host is stopped on purpose, or has started on another
// build.
func (a *Agent) forgetFailure() {
	if err := a.host.Storage().SaveNote(failedNote, nil); err != nil {
		a.log.Warn("a later start may still say that a release has failed", "err", err)
	}
}

// revived reports whether a host's supervisor has restarted it on the same program after a crash.
func (r *Report) revived() bool { return r.Failed != "" && r.Failed == r.name() }

// fellBack reports whether a host runs another program because its supervisor saw the goal's program fail.
func (r *Report) fellBack(goal Goal) bool {
	return r != nil && r.Failed != "" && r.Failed == goal.name() && !r.revived()
}

// crashAdvice describes the failure that a host's supervisor saw, and what to do about it. r.Failed must be set.
func (r *Report) crashAdvice() string {
	if r.revived() {
		return fmt.Sprintf("host %d has crashed on %s, and was started on it again; read its log. If %[2]s is not at fault, run `afloat rollout restart --hosts %[1]d`, or stop and start it by hand", r.ID, r.Failed)
	}
	return fmt.Sprintf("host %d has failed on %s, and runs %s instead%s; read its log. To try %[2]s there again, run the rollout with `--hosts %[1]d`", r.ID, r.Failed, r.name(), r.failureText())
}

// failureText returns [Report.Failure] in parentheses, for use in a message, or "" if it is empty.
func (r *Report) failureText() string {
	if r.Failure == "" {
		return ""
	}
	return " (" + r.Failure + ")"
}

// earlierCrash returns an error if a host crashed on the open rollout's program before this run began. A host that fell
// back to its old program may be tried again if the operator names it, or if the previous run halted because of it.
func (c course) earlierCrash(open *Ends, r *Report) error {
	if c.action != actionForward || c.ends == nil {
		return nil
	}
	goesOn := open != nil && open.To == c.goal && (open.Stage == GoingForward || open.Stage == WentForward)
	copies := r.runs(c.goal) && c.ends.migrates(r.ID) && r.Storage.Target == c.goal.Backend
	if r.revived() && (c.isNew(r) || copies) ||
		r.fellBack(c.goal) && goesOn && !slices.Contains(c.only, r.ID) && !slices.Contains(c.culprits, r.ID) {
		return errors.New(r.crashAdvice())
	}
	return nil
}

// triesAgain reports whether the operator has named only hosts whose supervisors went back to the old program because
// the new one failed. Other hosts that fell back then do not block the rollout.
func (s *survey) triesAgain(c course) bool {
	return len(c.only) > 0 && !slices.ContainsFunc(c.only, func(id afloat.HostID) bool { return !s.reports[id].fellBack(c.goal) })
}

// culprits returns the hosts whose failure halted the last holder of this fencing lock. c may be nil.
func (c *Claim) culprits() []afloat.HostID {
	if c == nil {
		return nil
	}
	return slices.DeleteFunc(sortedKeys(c.Working), func(id afloat.HostID) bool { return c.phase(id) != PhaseHalted })
}

// failedFirst moves each host on which the goal's program has failed into a wave of its own, ahead of the other waves.
func (s *survey) failedFirst(waves [][]afloat.HostID, goal Goal) [][]afloat.HostID {
	var first, rest [][]afloat.HostID
	for _, wave := range waves {
		for _, id := range wave {
			if s.reports[id].fellBack(goal) {
				first, wave = append(first, []afloat.HostID{id}), except(wave, id)
			}
		}
		if len(wave) > 0 {
			rest = append(rest, wave)
		}
	}
	return append(first, rest...)
}

// crashNotices describes the first few hosts whose supervisors have seen a crash.
func (s *survey) crashNotices() (notices []string) {
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id]; r.Failed != "" && len(notices) < mostBlockers {
			notices = append(notices, r.crashAdvice())
		}
	}
	return notices
}
