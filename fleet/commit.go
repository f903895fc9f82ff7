package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// raiseWait is how long an order to upgrade waits for its groups. Their raises go on after it.
const raiseWait = 2 * time.Second

// PlanCommit says what [Client.Commit] would do, and changes nothing.
func (c *Client) PlanCommit(ctx context.Context, r Rollout) (Plan, error) {
	r = r.withDefaults()
	s, err := c.surveyPatiently(ctx)
	if err != nil {
		return Plan{}, err
	}
	if err := s.permits(actionCommit, r.To); err != nil {
		return Plan{}, err
	}
	p := s.plan(actionCommit, r.To, nil)
	p.Canary, p.Levels = false, s.commonLevels()
	if p.Committed {
		p.Levels = s.dir.Commit.Levels
	} else {
		p.Blockers = s.unready(r.To)
	}
	return p, nil
}

// Commit closes the way back, for good. It refuses unless every host is at r.To.
// It records the decision, raises every group to the level that all hosts
// support, and deletes the old backend's files. If it is cut off, run it again.
func (c *Client) Commit(ctx context.Context, r Rollout) error {
	r = r.withDefaults()
	// A refusal should not replace the claim, which tells what the last rollout did.
	if _, err := c.Directory(ctx); err != nil {
		return err
	}
	if _, err := c.readyToCommit(ctx, r.To); err != nil {
		return err
	}
	return c.drive(ctx, actionCommit, r.To, r.OnEvent, func(ctx context.Context, d *driver) error {
		if err := d.record(ctx, r); err != nil {
			return err
		}
		ro, err := newRoller(d, actionCommit, r)
		if err != nil {
			return err
		}
		if err := ro.retrieveSlipped(ctx); err != nil {
			return err
		}
		if err := d.raise(ctx); err != nil {
			return err
		}
		return d.dropMirrors(ctx)
	})
}

func (s *survey) committedTo(goal Goal) bool { return s.dir.Commit != nil && s.dir.Commit.Goal == goal }

func (c *Client) readyToCommit(ctx context.Context, goal Goal) (*survey, error) {
	s, err := c.surveyPatiently(ctx)
	if err != nil || s.committedTo(goal) {
		return s, err
	}
	if reasons := s.unready(goal); len(reasons) > 0 {
		return nil, fmt.Errorf("%w: %s; nothing was committed", ErrRefused, reasons[0])
	}
	return s, s.permits(actionCommit, goal)
}

// unready lists what stands in the way of a commit.
func (s *survey) unready(goal Goal) []string {
	var down, behind []afloat.HostID
	for _, h := range s.dir.Hosts {
		if r := s.reports[h.ID]; r == nil {
			down = append(down, h.ID)
		} else if !r.at(goal) {
			behind = append(behind, h.ID)
		}
	}
	var reasons []string
	if len(down) > 0 {
		reasons = append(reasons, fmt.Sprintf("no answer from %s: start, replace or remove", listed("host", down)))
	}
	if len(behind) > 0 {
		reasons = append(reasons, fmt.Sprintf("not yet %s: %s; run `afloat rollout forward`", goal, listed("host", behind)))
	}
	if err := s.mismatch(); err != nil {
		reasons = append(reasons, err.Error())
	}
	return reasons
}

// commonLevels returns, for each kind, the highest level that every host which runs it supports.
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

// record passes the point of no return, unless an earlier run has.
func (d *driver) record(ctx context.Context, r Rollout) error {
	s, err := d.readyToCommit(ctx, r.To)
	if err == nil && !s.committedTo(r.To) {
		commit := &Commit{Goal: r.To, Levels: s.commonLevels(), Left: []Goal{r.From}}
		if _, err = d.submit(ctx, command{Op: opCommit, Epoch: d.epoch, Commit: commit}); err == nil {
			_, err = d.Directory(ctx)
		}
	}
	if err == nil {
		d.emit(Event{Phase: PhaseCommitted, Detail: r.To.String() + "; there is no way back"})
	}
	return err
}

// belowCommit returns the groups that are not known to be at the committed level.
func (s *survey) belowCommit() []afloat.GroupID {
	var groups []afloat.GroupID
	for _, p := range s.dir.all() {
		if lead := s.leads[p.Group]; lead == nil || !lead.Level.Covers(s.dir.Commit.level(lead.Kind)) {
			groups = append(groups, p.Group)
		}
	}
	return groups
}

// raise has every leader raise its groups, until all are done or none has been for the patience.
func (d *driver) raise(ctx context.Context) error {
	fewest, progressed, idle := -1, time.Now(), false
	for {
		s, err := d.surveyPatiently(ctx)
		if err := cmp.Or(err, d.paused()); err != nil {
			return err
		}
		below, total := s.belowCommit(), len(s.dir.Groups)+1
		if fewest < 0 || len(below) < fewest {
			fewest, progressed, idle = len(below), time.Now(), false
			d.emit(Event{Phase: PhaseRaising, Done: int64(total - fewest), Total: int64(total)})
		}
		if len(below) == 0 {
			return nil
		}
		leaders, blockers := map[afloat.HostID]bool{}, map[afloat.HostID]bool{}
		for _, group := range below {
			if lead := s.leads[group]; lead != nil {
				leaders[lead.Leader] = true
				mark(blockers, lead.Blockers)
			}
		}
		if idle && time.Since(progressed) > d.patience {
			why := "a leader"
			if len(blockers) > 0 {
				why = listed("host", sortedKeys(blockers))
			}
			return fmt.Errorf("the commit stands, but the level is not raised in %s, for want of %s; "+
				"repair or replace, then commit again", listed("group", below), why)
		}
		hosts := sortedKeys(leaders)
		errs := make([]error, len(hosts))
		fanOut(len(hosts), func(i int) { errs[i] = d.briefOrder(ctx, hosts[i], "upgrade") })
		if i := slices.IndexFunc(errs, isFinal); i >= 0 {
			return errs[i]
		}
		if err := sleep(ctx, pollGap(progressed)); err != nil {
			return err
		}
		idle = true
	}
}

// dropMirrors has every host delete what the commit left behind, at its disk's own pace.
func (d *driver) dropMirrors(ctx context.Context) error {
	dir := d.known.Load()
	hosts := dir.hostIDs()
	d.emit(Event{Phase: PhaseDropping, Total: int64(len(hosts))})
	errs := make([]error, len(hosts))
	fanOut(len(hosts), func(i int) {
		errs[i] = retry(ctx, d.patience, func() error { return d.briefOrder(ctx, hosts[i], "storage/shed") })
	})
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("the commit stands, but an old backend is not deleted; commit again once this is mended: %w", err)
	}
	fanOut(len(hosts), func(i int) { errs[i] = d.watchStorage(ctx, hosts[i], dropped) })
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	d.emit(Event{Phase: PhaseDropping, Done: int64(len(hosts)), Total: int64(len(hosts))})
	return nil
}

// upgrade raises the groups that this host leads to the committed level. The
// level comes from the directory, so no order can raise one before the commit.
func (a *Agent) upgrade(ctx context.Context, _ order) error {
	commit := a.commit()
	if commit == nil {
		return fmt.Errorf("%w: levels are raised only after `afloat rollout commit`", ErrRefused)
	}
	groups, err := a.host.Groups(ctx)
	ctx, cancel := context.WithTimeout(ctx, raiseWait)
	defer cancel()
	var raises sync.WaitGroup
	for i := range groups {
		g := &groups[i]
		if want := commit.level(g.Kind); g.Leader == a.self.ID && !g.Level.Covers(want) {
			// The driver reads the outcome from the next report.
			raises.Go(func() { _ = a.host.Group(g.Group).Upgrade(ctx, want.Join(g.Level)) })
		}
	}
	raises.Wait()
	return err
}

// shed drops a mirror that the commit left behind. The store has the last word:
// where there are replicas, the mirror goes only once the floor keeps the old release out.
func (a *Agent) shed(context.Context, order) error {
	commit, st := a.commit(), a.host.Storage().Status()
	if commit == nil {
		return fmt.Errorf("%w: the mirror is the way back until `afloat rollout commit`", ErrRefused)
	}
	if err := commit.allows(Goal{Backend: cmp.Or(st.Target, st.Authority)}); err != nil {
		return fmt.Errorf("%w: the store has gone back to %s", ErrRefused, cmp.Or(st.Target, st.Authority))
	}
	if st.Mirror == "" || commit.allows(Goal{Backend: st.Mirror}) == nil {
		return nil
	}
	dir := a.offered.Load()
	for _, p := range dir.HeldBy(a.self.ID) {
		kind := dir.Kind
		if p.Group == DirectoryGroup {
			kind = directoryKind
		}
		floor := st.Floors[kind].Join(afloat.Level{Protocol: max(st.ProtocolFloor, 1), App: 1})
		if !floor.Covers(commit.level(kind)) {
			return fmt.Errorf("the store's floor for %s is still %s", kind, floor)
		}
	}
	return storageError(a.host.Storage().DropMirror())
}
