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

// changeRelease restarts the host on the goal's release. If that does not come
// up or catch up, the host returns to the one that it ran, and the rollout halts.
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
	if err := j.snapshotFirst(ctx); err != nil {
		return err
	}
	if err := j.setAsideBeforeGoingBack(ctx); err != nil {
		return err
	}
	if err := j.tryPeers(ctx); err != nil {
		return err
	}
	err := j.restartOn(ctx, j.goal)
	if err == nil && (j.course.action == actionForward || j.course.action == actionRestart) {
		if j.watch(j.report); j.report.revived() { // sooner than the driver could see its first start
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
	otherOldBuild := j.course.action == actionBack && errors.Is(err, errOtherBuild) // which is nearer to the start than the program that it has left
	if !errors.Is(err, errNotUp) || errors.Is(err, errRelapsed) || otherOldBuild || former.name() == j.goal.name() {
		return err
	}
	j.failing.Store(true) // no other host starts while this one returns
	if undo := j.returnTo(ctx, former); undo != nil {
		return fmt.Errorf("%w; nor could it be returned to %s: %w", err, former.name(), undo)
	}
	return fmt.Errorf("%w; it is back on %s, and its log should say why", err, former.name())
}

// tryPeers has the host's peers try their disks and links. The look after the drain has the outcome.
func (j *hostJob) tryPeers(ctx context.Context) error {
	return retry(ctx, j.patience, func() error {
		untried := j.probePeers(ctx, j.spared.probesFor(j.id))
		if untried == nil {
			return nil
		}
		if err := j.untilSpare(ctx, j.objection); err != nil { // The peer may have died since the last look.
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
	if err != nil && j.command == nil && j.course.action == actionBack && !j.spared.stale(freshLook+freshOrder) { // the host counts from its report
		_ = sleep(ctx, freshOrder) // an order may still be on its way, and the host's peers may be next
	}
	switch {
	case err == nil || ctx.Err() != nil || isFinal(refusal) || errors.Is(err, ErrSuperseded):
		return err
	case unmoved: // so nothing is known against the release
		j.undrain(ctx)
		return fmt.Errorf("host %d has not taken the order to restart: %w", j.id, err)
	}
	return fmt.Errorf("host %d %w on %s: %w", j.id, errNotUp, goal.describeProgram(), err)
}

// orderRestart addresses only the process that was drained, so a lost reply never
// restarts the next one. Whatever has made the order late may have taken a peer
// as well, so a late one first looks again whether the host can be spared.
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

// undrain calls a restart off. If it fails, the next driver does it.
func (j *hostJob) undrain(ctx context.Context) {
	_ = j.briefOrder(ctx, j.id, "undrain")
}

// drain has the host give away its leaderships. That can take a while, so it
// then looks again whether the host can be spared. It also renews the report: a
// crash since the last one must not pass for the restart that is yet to be ordered.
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
		// The report stays the old one, by which setBack sees that the host has restarted by itself.
		if err := j.course.standIn(s.dir, s.reports[j.id]); err != nil {
			return final(err)
		}
		j.report = s.reports[j.id]
		return nil
	})
}

// awaitCaughtUp gives up once the host has got no further for the start timeout. A restore that fails and begins again
// looks like progress, so it also gives up after restlessFactor times that timeout.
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
		return s.countedOn(j.id, groups) // what the host has yet to apply may all be in the others
	}
	return s.caughtUp(j.id, j.held)
}

// catchUp follows the progress of a host that has restarted.
type catchUp struct {
	*headway
	// mostLag is the most entries that the host has had to apply. Its lag is 0 until it hears from leaders, so progress counts from that peak.
	mostLag uint64
}

// observe takes a look at a host. One of 4e5f285d reports no restored bytes, and so shows progress only as each replica is restored.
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
