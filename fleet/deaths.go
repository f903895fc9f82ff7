package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A host that dies during a rollout or a rolling restart delays only the hosts that share a group with it. The
// controller continues with the others. Since it holds the fencing lock, it also does the automatic repair: between
// waves and during an observation period, it rebuilds the dead host's replicas on other hosts when that is due. It then
// plans the waves again, because those hosts have new peers. None of this relaxes any check before a restart.
//
// The new build may be what killed the host. So a death on the new build halts the run, unless the host would have
// reported a crash, and most hosts on that build are alive. See journal/design/dead-hosts-in-rollouts.md.

// errHeldUp marks a host whose update is postponed, because it or one of its peers is dead.
var errHeldUp = errors.New("held up")

// deaths is the controller's record of the hosts that have died during a rollout or a rolling restart. A rollback has
// its own rules: see absence.go.
type deaths struct {
	sync.Mutex
	since map[afloat.HostID]time.Time // when each host was declared dead; a host is removed when it answers again
	times map[afloat.HostID]int       // how often each host has been declared dead
	// onGoal has the dead hosts that had already been given the new program or backend.
	onGoal map[afloat.HostID]bool
	// cause is the error with which the rollout halts if it cannot continue without the dead hosts. It is nil while the
	// planned waves are still valid.
	cause error
	// waited are the hosts that have been left out of a wave.
	waited map[afloat.HostID]bool
}

func newDeaths() *deaths {
	return &deaths{since: map[afloat.HostID]time.Time{}, times: map[afloat.HostID]int{}, onGoal: map[afloat.HostID]bool{}, waited: map[afloat.HostID]bool{}}
}

func (d *deaths) hosts() []afloat.HostID {
	d.Lock()
	defer d.Unlock()
	return sortedKeys(d.since)
}

// showsCrashes reports whether the host is restarted after a crash, and then reports the crash. If such a host stays
// silent, its machine is gone.
func (r *Report) showsCrashes() bool { return r.KnowsCrashes || r.Program != "" }

// survives reports whether the rollout can continue without the silent hosts instead of halting with cause, and if so
// records them as dead. changed, unless nil, is the last report of a silent host that may have been given the goal's
// program or backend in the update that is under way.
func (r *roller) survives(ctx context.Context, silent []afloat.HostID, changed *Report, cause error) bool {
	goesOn := (r.course.action == actionForward || r.course.action == actionRestart) && len(r.course.only) == 0
	if !goesOn || len(silent) == 0 || ctx.Err() != nil || r.interrupted() != nil || r.hasBlamed() ||
		slices.ContainsFunc([]error{ErrSuperseded, ErrDiffers, ErrRegression, afloat.ErrMismatch}, func(grave error) bool { return errors.Is(cause, grave) }) {
		return false
	}
	rolled := r.watched()
	if changed != nil {
		rolled[changed.ID] = changed
	}
	d := r.deaths
	d.Lock()
	defer d.Unlock()
	onGoal := sortedKeys(d.onGoal)
	for _, id := range silent {
		if d.times[id] >= maxTries && d.since[id].IsZero() || rolled[id] != nil && !rolled[id].showsCrashes() {
			return false
		}
		if rolled[id] != nil && !d.onGoal[id] {
			onGoal = append(onGoal, id)
		}
	}
	if living := len(except(sortedKeys(rolled), onGoal...)); len(onGoal) > min(living, mostRepaired(living)) {
		return false
	}
	r.absent.Lock()
	defer r.absent.Unlock()
	for _, id := range silent {
		if d.since[id].IsZero() {
			d.since[id], d.times[id] = time.Now(), d.times[id]+1
			r.absent.since[id] = time.Now().Add(-r.patience) // backdated, so that surveys do not wait long for this host
		}
	}
	mark(d.onGoal, onGoal)
	d.cause = cmp.Or(d.cause, cause)
	return true
}

// noteReturns removes the hosts that have answered again from the dead. It returns an error if the goal's program has
// failed on one of them meanwhile.
func (r *roller) noteReturns(s *survey) error {
	d := r.deaths
	d.Lock()
	defer d.Unlock()
	for _, id := range sortedKeys(d.since) {
		report := s.reports[id]
		if report == nil || s.began.Before(d.since[id]) {
			continue
		}
		if d.onGoal[id] && report.Failed != "" && report.Failed == r.course.goalOf(s.dir, id, report).name() {
			r.blame(id)
			return crashError(report.Failed, report)
		}
		delete(d.since, id)
		delete(d.onGoal, id)
		r.absent.Lock()
		delete(r.absent.since, id)
		r.absent.Unlock()
	}
	return nil
}

// heldUpBy returns an error that matches errHeldUp if a dead host explains why the job has failed, and otherwise that failure.
func (j *hostJob) heldUpBy(ctx context.Context, failure error) error {
	if failure == nil || errors.Is(failure, errNotUp) || errors.Is(failure, errRelapsed) || errors.Is(failure, errHeldUp) || j.course.action == actionBack || j.interrupted() != nil {
		return failure
	}
	s := j.look(ctx)
	own, changed := s.reports[j.id], j.report
	if own != nil && (own.trouble() != "" || own.revived()) || j.objection(s) != nil {
		return failure
	}
	if own != nil || changed != nil && (j.course.action == actionRestart || !changed.runs(j.goal)) {
		changed = nil
	}
	if !j.survives(ctx, sortedKeys(s.down), changed, failure) {
		return failure
	}
	return fmt.Errorf("%w for now, by the silence of %s", errHeldUp, listed("host", sortedKeys(s.down)))
}

// diedInRestart reports whether a host that did not come up after its restart counts as dead, and the run can continue
// without it. A live supervisor would have restarted the previous release by now.
func (j *hostJob) diedInRestart(ctx context.Context, failure error) bool {
	if j.command != nil || j.id == j.canary || j.course.action == actionBack || !j.report.showsCrashes() {
		return false
	}
	alone := []afloat.HostID{j.id}
	silent := retry(ctx, j.patience, func() error { return j.surveyOf(ctx, alone).down[j.id] }) != nil
	return silent && j.survives(ctx, alone, j.report, failure)
}

// upsetWaves reports whether a death may have invalidated the planned waves.
func (d *deaths) upsetWaves() bool {
	d.Lock()
	defer d.Unlock()
	return d.cause != nil
}

// wavesPastDead plans the waves again after a host has died. If every remaining host is blocked by a dead one, it waits
// for the dead hosts to return or be replaced. It returns no waves once every host is done.
func (r *roller) wavesPastDead(ctx context.Context) (waves [][]afloat.HostID, err error) {
	for began := time.Now(); ; {
		waves, awaited, err := r.attendToDead(ctx)
		if err != nil {
			return nil, err
		}
		if len(waves) > 0 || awaited == nil {
			if awaited == nil {
				r.deaths.cause = nil
			}
			return waves, nil
		}
		r.waiting(began, awaited)
		if err := cmp.Or(sleep(ctx, pollGap(began)), r.paused()); err != nil {
			return nil, err
		}
	}
}

// attendToDead rebuilds the dead hosts' replicas elsewhere if that is due, and plans waves for the hosts that are not
// blocked. If some hosts are blocked, awaited says what they wait for. It fails if only an operator can unblock the
// run. It must not be called while a host is being restarted.
func (r *roller) attendToDead(ctx context.Context) (waves [][]afloat.HostID, awaited, err error) {
	s, err := r.surveyPatiently(ctx)
	if err != nil {
		return nil, nil, err
	}
	s.recallNames(r.StartedAs)
	if err := cmp.Or(r.objection(s), r.noteReturns(s)); err != nil {
		return nil, nil, err
	}
	dead, after := except(r.deaths.hosts(), s.vacant()...), s.repairAfter()
	if _, err := s.planHealing(healingWork{}, false); err != nil {
		return nil, nil, fmt.Errorf("%w; %s %w", r.deaths.cause, actionHeal, err)
	}
	due := slices.DeleteFunc(slices.Clone(dead), func(id afloat.HostID) bool { return after < 0 || time.Since(r.deaths.since[id]) < after })
	if plan, _ := s.planHealing(healingWork{dead: due}, false); len(plan.moves) > 0 {
		r.emit(Event{Phase: PhaseMoving, Detail: "replacing the replicas of " + listed("host", due)})
		if err := r.moveAll(ctx, s, plan.moves); err != nil {
			return nil, nil, fmt.Errorf("the replicas of %s were not replaced; run `afloat repair`, and then this again: %w", listed("host", due), err)
		}
		return r.attendToDead(ctx)
	}
	r.groups = s.guarded()
	r.judge(ctx, s, s.dir.hostIDs(), r.groups)
	waves, held := r.planWithout(s, dead)
	if len(held) == 0 {
		return waves, nil, nil
	}
	plan, _ := s.planHealing(healingWork{dead: dead}, false)
	switch {
	case len(waves) > 0 || after > 0 && len(plan.moves) > 0:
		return waves, fmt.Errorf("%s must return, or be replaced after %v, before the rollout goes on with %s", listed("host", dead), after, listed("host", held)), nil
	case after > 0 && plan.blocked != nil:
		return nil, nil, fmt.Errorf("%w; nor can %s be replaced: %w", r.deaths.cause, listed("host", dead), plan.blocked)
	}
	return nil, nil, r.deaths.cause
}

// planWithout returns the remaining waves without the dead hosts and their peers, and returns those hosts separately in
// held.
func (r *roller) planWithout(s *survey, dead []afloat.HostID) (waves [][]afloat.HostID, held []afloat.HostID) {
	near := map[afloat.HostID]bool{}
	mark(near, dead)
	for _, p := range r.groups {
		if slices.ContainsFunc(dead, p.Has) {
			mark(near, p.Hosts)
		}
	}
	plan := s.plan(r.course, nil)
	for _, wave := range plan.Waves {
		free := slices.DeleteFunc(slices.Clone(wave), func(id afloat.HostID) bool { return near[id] })
		if held = append(held, except(wave, free...)...); len(free) > 0 {
			waves = append(waves, free)
		}
	}
	mark(r.deaths.waited, held)
	waves, canary := withCanary(waves, plan.Done, s.dir.Groups)
	if canary {
		r.trials = append(r.trials, waves[0][0])
	}
	if canary && r.course.action == actionForward {
		r.canary = waves[0][0]
	}
	return waves, slices.Sorted(slices.Values(held))
}

// isRemnant reports whether a wave consists only of postponed hosts, and more than ten times as many hosts are done.
// Such a wave gets no observation period of its own.
func (r *roller) isRemnant(wave []afloat.HostID) bool {
	return len(except(wave, sortedKeys(r.deaths.waited)...)) == 0 && 10*len(wave) < len(r.watched())
}

// soak runs the observation period after the canary's update: see [roller.soak]. It then reloads the canary's groups
// and peers, which a repair may have changed meanwhile.
func (j *hostJob) soak(ctx context.Context, lastWave []afloat.HostID) error {
	err := j.roller.soak(ctx, lastWave)
	now := j.jobFor(j.id)
	j.held, j.circle = now.held, now.circle
	return err
}

// repairAfter returns [Options.RepairAfter], preferably as the fleet directory's leader has it. Hosts of version 0.0.6
// report none.
func (s *survey) repairAfter() (after time.Duration) {
	if lead := s.leads[DirectoryGroup]; lead != nil && s.reports[lead.Leader] != nil {
		after = s.reports[lead.Leader].RepairAfter
	}
	for _, id := range sortedKeys(s.reports) {
		after = cmp.Or(after, s.reports[id].RepairAfter)
	}
	return cmp.Or(after, DefaultRepairAfter)
}
