package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat"
)

// errNotUp marks a restart after which the host did not serve.
var errNotUp = errors.New("did not come up")

// changeRelease restarts the host on the goal's release. If the host does not come up or catch up, it is returned to
// its previous release, and the rollout halts.
func (j *hostJob) changeRelease(ctx context.Context) error {
	former, formerBuild := j.report.place(), j.report.identity()
	if j.report.runs(j.goal) && !j.course.restart.awaits(j.report) {
		return nil
	}
	if err := j.wouldStrayToo(); err != nil {
		return err
	}
	if err := j.untilSpare(ctx, j.objection); err != nil {
		return err
	}
	if err := j.compareWhileOld(ctx); err != nil {
		return err
	}
	if err := j.snapshotFirst(ctx); err != nil {
		return err
	}
	err := j.leaveBuild(ctx)
	if j.report != nil && j.report.identity() == formerBuild {
		j.refillQuarantined(ctx)
	}
	if err == nil && (j.course.action == actionForward || j.course.action == actionRestart) {
		if j.watch(j.report); j.report.revived() { // it crashed and was restarted before the controller saw its first start
			return crashError(j.report.Failed, j.report)
		}
	}
	if err == nil {
		j.changedBuild, j.startedAt = j.report.identity() != formerBuild, time.Now()
		err = j.awaitCaughtUp(ctx)
	}
	if before := j.spared.reports[j.id]; err == nil && j.changedBuild && before != nil {
		err = j.awaitRefilled(ctx, sortedKeys(before.Findings.Differences))
	}
	if errors.Is(err, errNotUp) && j.diedInRestart(ctx, err) {
		return fmt.Errorf("%w for now, since it has not answered after its restart", errHeldUp)
	}
	otherOldBuild := j.course.action == actionBack && errors.Is(err, errOtherBuild) // another old build is still closer to the goal than the new program, so the host stays on it
	if !errors.Is(err, errNotUp) || errors.Is(err, errRelapsed) || otherOldBuild || former.name() == j.goal.name() {
		return err
	}
	j.failing.Store(true) // no other host begins a step while this one is returned to its release
	if undo := j.returnTo(ctx, former); undo != nil {
		return fmt.Errorf("%w; nor could it be returned to %s: %w", err, former.name(), undo)
	}
	return fmt.Errorf("%w; it is back on %s, and its log should say why", err, former.name())
}

// leaveBuild quarantines the states that the next build must not take over, and restarts the host.
func (j *hostJob) leaveBuild(ctx context.Context) error {
	for _, step := range []func(context.Context) error{j.prepareToGoBack, j.setAsideBeforeTheFix, j.tryPeers} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return j.restartOn(ctx, j.goal)
}

// tryPeers orders the host's peers to test their disks and links. The results appear in the reports that are collected
// after the host has given up its leaderships.
func (j *hostJob) tryPeers(ctx context.Context) error {
	return retry(ctx, j.patience, func() error {
		untried := j.probePeers(ctx, j.spared.probesFor(j.id))
		if untried == nil {
			return nil
		}
		if err := j.untilSpare(ctx, j.objection); err != nil { // The peer may have died since the last survey.
			return final(err)
		}
		return untried
	})
}

func (j *hostJob) returnTo(ctx context.Context, former Goal) error {
	err := retry(ctx, j.patience, func() error {
		s := j.look(ctx)
		if j.report = s.reports[j.id]; j.report == nil && j.command == nil {
			return errors.New("it does not answer, and its supervisor has not brought it back")
		}
		if j.report != nil && j.report.runs(former) {
			return nil
		}
		return j.spare(s, j.held) // it may be part of a quorum, even if it does not answer
	})
	if err == nil && (j.report == nil || !j.report.runs(former)) {
		err = j.restartOn(ctx, former)
	}
	return err
}

// restartOn returns once the host answers on the goal's program. j.report is nil if it does not answer now.
func (j *hostJob) restartOn(ctx context.Context, goal Goal) error {
	var boot uint64
	if j.report != nil {
		if err := j.drain(ctx); err != nil {
			j.undrain(ctx)
			return err
		}
		boot = j.report.Boot
	}
	before := j.report
	j.emit(Event{Host: j.id, Phase: PhaseRestarting, Detail: goal.name()})
	seen := func() {}
	if j.command != nil {
		var err error
		if seen, err = j.commandRestart(ctx, goal, boot); err != nil {
			return err
		}
	}
	var refusal error
	tries, unmoved := 0, false
	err := retry(ctx, j.StartTimeout, func() error {
		tries++
		r := j.surveyOf(ctx, []afloat.HostID{j.id}).reports[j.id]
		switch unmoved = false; {
		case r == nil:
			return errors.New("it does not answer")
		case r.Boot != boot:
			seen()
			j.report = r
			return j.recognise(ctx, before, goal)
		case j.command == nil && r.Restarting == "":
			if refusal = j.orderRestart(ctx, goal.name(), boot, tries > 1); isFinal(refusal) {
				return refusal
			}
			if unmoved = refusal != nil; unmoved {
				return refusal
			}
		}
		return errors.New("it has not stopped")
	})
	if err != nil && j.command == nil && j.course.action == actionBack && !j.spared.stale(freshLook+freshOrder) { // the host measures an order's age from its own report
		_ = sleep(ctx, freshOrder) // let a restart order that is in flight expire, since the host's peers may be restarted next
	}
	switch {
	case err == nil || ctx.Err() != nil || isFinal(refusal) || errors.Is(err, ErrSuperseded):
		return err
	case unmoved: // the host never stopped, so the release is not at fault
		j.undrain(ctx)
		return fmt.Errorf("host %d has not taken the order to restart: %w", j.id, err)
	}
	return fmt.Errorf("host %d %w on %s: %w", j.id, errNotUp, goal.describeProgram(), err)
}

// orderRestart orders the host to restart. The order names the process that was drained (boot), so a retry after a lost
// reply never restarts the next process. If the order is late, it first checks again that the host is safe to stop,
// since whatever delayed it may have stopped a peer too.
func (j *hostJob) orderRestart(ctx context.Context, release string, boot uint64, late bool) error {
	if err := j.lookAgain(ctx, late); err != nil {
		j.undrain(ctx)
		return final(err)
	}
	r := j.spared.reports[j.id]
	if r == nil {
		return errors.New("it does not answer")
	}
	return j.order(ctx, j.id, "restart", order{holder: j.holder, Release: release, Boot: boot, Looked: r.Clock})
}

// undrain lets a host lead again, if it gave up its leaderships for a restart that will not happen after all. If the
// order fails, the next controller repeats it.
func (j *hostJob) undrain(ctx context.Context) {
	_ = j.briefOrder(ctx, j.id, "undrain")
}

// drain orders the host to transfer its leaderships. That can take a while, so it then checks again that the host is
// safe to stop. It also refreshes j.report, so that a crash since the last report is not mistaken for the restart that
// is about to be ordered.
func (j *hostJob) drain(ctx context.Context) error {
	j.enter(PhaseDraining)
	err := retry(ctx, j.patience, func() error { return j.order(ctx, j.id, "drain", order{holder: j.holder}) })
	if err != nil {
		return err
	}
	return j.untilSpare(ctx, func(s *survey) error {
		if s.reports[j.id] == nil {
			return fmt.Errorf("host %d does not answer", j.id)
		}
		// On this error j.report is not refreshed, so that setBack can see that the host has restarted by itself.
		if err := j.course.standIn(s.dir, s.reports[j.id]); err != nil {
			return final(err)
		}
		j.report = s.reports[j.id]
		return nil
	})
}

// awaitCaughtUp waits for the restarted host to catch up, and gives up once it has made no progress for StartTimeout. A
// snapshot restore that keeps failing and starting over looks like progress, so the whole wait is also limited to
// restlessFactor times that timeout.
func (j *hostJob) awaitCaughtUp(ctx context.Context) error {
	j.enter(PhaseCatchingUp)
	way := catchUp{headway: newHeadway()}
	var behind error
	err := retry(ctx, forever, func() error {
		s := j.look(ctx)
		way.observe(s, j.id, j.held)
		if behind = j.caughtUp(s); way.idle() >= j.StartTimeout || time.Since(way.began)/restlessFactor >= j.StartTimeout {
			return nil
		}
		if time.Since(way.began) >= j.StartTimeout && behind != nil && !isFinal(behind) {
			j.waiting(way.began, fmt.Errorf("host %d is slow, but is catching up: %w", j.id, behind))
		}
		return behind
	})
	if err = cmp.Or(err, behind); err != nil && ctx.Err() == nil {
		err = fmt.Errorf("host %d %w on %s: %w", j.id, errNotUp, j.goal.describeProgram(), err)
	}
	return err
}

func (j *hostJob) caughtUp(s *survey) error {
	if r := s.reports[j.id]; r != nil && r.Boot != j.report.Boot {
		if !r.runs(j.goal) {
			return r.strayed(j.goal)
		}
		if err := j.crashed(s); err != nil {
			return err
		}
	}
	if groups := s.stillToRejoin(j.id, j.held, j.spared); len(groups) < len(j.held) {
		return s.countedOn(j.id, groups) // ignore the apply lag, which may all be in the other groups
	}
	return s.caughtUp(j.id, j.held)
}

// catchUp follows the progress of a host that has restarted.
type catchUp struct {
	*headway
	// mostLag is the most entries that the host has had to apply. Its lag is 0 until it hears from leaders, so progress counts from that peak.
	mostLag uint64
}

// observe records a host's progress in catching up, from the reports in s. A host of version 0.0.6 (4e5f285d) reports
// no restored bytes, and so shows progress only as each replica finishes its restore.
func (c *catchUp) observe(s *survey, host afloat.HostID, held []Placement) {
	r := s.reports[host]
	if r == nil {
		return
	}
	var rejoined, pulled int64
	for i := range held {
		if s.countedOn(host, held[i:i+1]) == nil {
			rejoined++
		}
	}
	for i := range r.Adrift {
		pulled += r.Adrift[i].PulledBytes
	}
	c.mostLag = max(c.mostLag, r.Replicas.ApplyLag)
	c.note(rejoined, "groups")
	c.note(pulled, "pulled")
	c.note(r.Replicas.RestoredBytes, "restored")
	c.note(int64(c.mostLag-r.Replicas.ApplyLag)/appliedSlack, "applied")
}
