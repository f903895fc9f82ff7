package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"text/template"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// watchGap is how often the groups are looked at while a host copies, or the fleet soaks.
const watchGap = time.Second

// Forward takes every host to r.To: it restarts each on the new release, and
// then migrates its store. The way back stays open until [Client.Commit].
func (c *Client) Forward(ctx context.Context, r Rollout) error {
	return c.roll(ctx, actionForward, r.withDefaults())
}

// Back takes every host to r.From: it switches each store back, and then
// restarts the host on the old release. After a commit it changes nothing.
func (c *Client) Back(ctx context.Context, r Rollout) error {
	return c.roll(ctx, actionBack, r.withDefaults())
}

func (c *Client) roll(ctx context.Context, action string, r Rollout) error {
	// A refusal should leave no trace, not even in the claim. It is checked again under that.
	h, err := c.head(ctx)
	if err == nil {
		err = h.Commit.allows(r.goal(action))
	}
	if err != nil {
		return err
	}
	return c.drive(ctx, action, r.goal(action), r.OnEvent, func(ctx context.Context, d *driver) error {
		ro, err := newRoller(d, action, r)
		if err != nil {
			return err
		}
		return ro.run(ctx)
	})
}

// roller takes hosts to a goal, wave by wave.
type roller struct {
	*driver
	Rollout
	action  string
	goal    Goal
	command *template.Template // nil if the hosts restart themselves
	groups  []Placement        // cannot change while the claim is held
	failing atomic.Bool
}

func newRoller(d *driver, action string, r Rollout) (*roller, error) {
	command, err := parseRestartCommand(r.RestartCommand)
	return &roller{driver: d, Rollout: r, action: action, goal: r.goal(action), command: command}, err
}

func (r *roller) run(ctx context.Context) error {
	s, err := r.takeStock(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(s.permits(r.action, r.goal), s.equipped(r.goal, r.Rollout)); err != nil {
		return err
	}
	if err := r.runWaves(ctx, s.plan(r.action, r.goal, r.inherited()).Waves); err != nil {
		return err
	}
	return r.retrieveSlipped(ctx)
}

// retrieveSlipped rolls again the hosts that have left the goal since their turn,
// by a lost disk or an operator's hand. A host that is down is left out: it holds
// up its own groups only.
func (r *roller) retrieveSlipped(ctx context.Context) error {
	s, err := r.surveyPatiently(ctx)
	if err != nil {
		return err
	}
	var waves [][]afloat.HostID
	for _, wave := range s.plan(r.action, r.goal, nil).Waves {
		if wave = except(wave, sortedKeys(s.down)...); len(wave) > 0 {
			waves = append(waves, wave)
		}
	}
	if len(waves) == 0 {
		return nil
	}
	if _, err := r.takeStock(ctx); err != nil {
		return err
	}
	return r.runWaves(ctx, waves)
}

// takeStock undoes the drains of a driver that died, and surveys the fleet.
func (r *roller) takeStock(ctx context.Context) (*survey, error) {
	begun := r.inherited()
	strays := r.closeCommands(func(c openCommand) bool {
		begun = append(begun, c.Host)
		return r.ForgetCommands
	})
	for _, c := range strays {
		begun = except(begun, c.Host) // it had better lead nothing when it stops
	}
	fanOut(len(begun), func(i int) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		// A host that does not answer is restarting, or will fail the checks.
		_ = r.order(ctx, begun[i], "undrain", order{Epoch: r.epoch})
	})
	var s *survey
	leads := map[afloat.GroupID]*Replica{} // among thousands of groups, some leader is always on the move
	err := retry(ctx, r.patience, func() (err error) {
		if s, err = r.surveyPatiently(ctx); err != nil {
			return err
		}
		maps.Copy(leads, s.leads)
		s.leads = leads
		r.closeCommands(func(c openCommand) bool { return c.spent(s) || s.dir.isRetired(c.Host) })
		if groups := s.leaderless(); len(groups) > 0 {
			return fmt.Errorf("no leader: %s; mend that first", listed("group", groups))
		}
		r.groups = s.groups()
		return nil
	})
	return s, err
}

func (r *roller) runWaves(ctx context.Context, waves [][]afloat.HostID) error {
	for i, wave := range waves {
		if i > 0 && r.Soak > 0 {
			if err := r.soak(ctx); err != nil {
				return err
			}
		}
		if err := r.beat(ctx, func(c *Claim) { c.Wave, c.Waves, c.Hosts = i+1, len(waves), wave }); err != nil {
			return err
		}
		r.emit(Event{Phase: PhaseWave, Detail: listed("host", wave)})
		var hosts errgroup.Group
		hosts.SetLimit(r.Limit)
		for _, id := range wave {
			// One host's failure starts no other, but cancels none: a restart is seen through.
			hosts.Go(func() error {
				err := r.rollHost(ctx, id)
				if err == nil || errors.Is(err, errAnotherFailed) {
					return nil
				}
				r.failing.Store(true)
				return err
			})
		}
		if err := hosts.Wait(); err != nil {
			return err
		}
	}
	return r.beat(ctx, func(c *Claim) { c.Hosts = nil })
}

var errAnotherFailed = final(errors.New("another host has failed"))

// interrupted returns the reason to begin no further step, if there is one.
func (r *roller) interrupted() error {
	if r.failing.Load() {
		return errAnotherFailed
	}
	return r.paused()
}

// soak watches the fleet for a while, and halts if it is unhealthy for longer than the patience.
func (r *roller) soak(ctx context.Context) error {
	r.emit(Event{Phase: PhaseSoaking, Detail: r.Soak.String()})
	for end := time.Now().Add(r.Soak); time.Now().Before(end); {
		if err := sleep(ctx, min(watchGap, time.Until(end))); err != nil {
			return err
		}
		err := r.await(ctx, r.known.Load().hostIDs(), func(s *survey) error {
			if problems := s.problems(s.summary()); len(problems) > 0 {
				return errors.New("while soaking: " + problems[0])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// await surveys some hosts until they pass a check. It gives up after the
// patience, and at once for an objection.
func (r *roller) await(ctx context.Context, hosts []afloat.HostID, check func(*survey) error) error {
	return retry(ctx, r.patience, func() error {
		s := r.surveyOf(ctx, hosts)
		if err := r.objection(s); err != nil {
			return err
		}
		return check(s)
	})
}

// objection is an interruption or, going forward, a mismatch. Going back, a
// store whose backends differ refuses for itself, and holds up no other.
func (r *roller) objection(s *survey) error {
	if err := r.interrupted(); err != nil || r.action == actionBack {
		return err
	}
	return s.mismatch()
}

// hostJob is the work on one host.
type hostJob struct {
	*roller
	id     afloat.HostID
	held   []Placement
	circle []afloat.HostID // the host, and all that share a group with it
	report *Report         // the last one
}

// rollHost takes a host through its steps, and again if a crash has set it back.
func (r *roller) rollHost(ctx context.Context, id afloat.HostID) error {
	if err := r.interrupted(); err != nil {
		return err
	}
	j := &hostJob{roller: r, id: id, circle: []afloat.HostID{id}}
	for _, p := range r.groups {
		if p.Has(id) {
			j.held, j.circle = append(j.held, p), append(j.circle, p.Hosts...)
		}
	}
	slices.Sort(j.circle)
	j.circle = slices.Compact(j.circle)

	j.enter(PhaseChecking)
	err := j.takeSteps(ctx)
	for tries := 1; err != nil && tries < maxTries && j.setBack(ctx, err); tries++ {
		j.emit(Event{Host: id, Phase: PhaseChecking, Detail: "again, since it has restarted by itself"})
		err = j.takeSteps(ctx)
	}
	return err
}

// takeSteps does what is missing. The newer release is the one that links both
// backends, so it always does the migration.
func (j *hostJob) takeSteps(ctx context.Context) error {
	steps := []func(context.Context) error{j.awaitReport, j.changeRelease, j.changeBackend}
	if j.action == actionBack {
		steps[1], steps[2] = steps[2], steps[1]
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	j.enter(PhaseDone)
	return nil
}

func (j *hostJob) enter(phase Phase) { j.emit(Event{Host: j.id, Phase: phase}) }

// awaitReport waits for a host that an earlier driver may have left restarting.
func (j *hostJob) awaitReport(ctx context.Context) error {
	return j.await(ctx, []afloat.HostID{j.id}, func(s *survey) error {
		if j.report = s.reports[j.id]; j.report == nil || j.report.Restarting != "" || j.report.Busy {
			return fmt.Errorf("host %d is down; start it, or replace it. If its release will not start, "+
				"switch its store back with `afloat store rollback`, and start the old one", j.id)
		}
		return nil
	})
}

// spare returns nil if these groups can do without the host, and no earlier driver's command hangs over them.
func (j *hostJob) spare(s *survey, groups []Placement) error {
	strays := j.closeCommands(func(c openCommand) bool { return c.Driver != j.claim.Driver && c.spent(s) })
	return cmp.Or(s.threat(strays, groups), s.spare(j.id, groups))
}

func (j *hostJob) changeBackend(ctx context.Context) error {
	if settledOn(j.report.Storage, j.goal.Backend) {
		return nil
	}
	if err := j.interrupted(); err != nil {
		return err
	}
	var last Event
	looked, lapsed := time.Now(), lapses{}
	look := func(groups []Placement) error {
		s := j.surveyOf(ctx, j.circle)
		looked = time.Now()
		return cmp.Or(context.Cause(ctx), j.objection(s), lapsed.overdue(looked, j.patience, groups, s.whole))
	}
	err := j.migrate(ctx, j.id, order{Epoch: j.epoch, Backend: j.goal.Backend}, func(st afloat.StorageStatus) error {
		e := Event{Host: j.id, Phase: phaseOf(st), Done: st.DoneBytes, Total: st.TotalBytes}
		if e.Phase != "" && (e.Phase != last.Phase || 100*(e.Done-last.Done) > e.Total) {
			j.emit(e)
			last = e
		}
		if time.Since(looked) < watchGap || settledOn(st, j.goal.Backend) {
			return nil
		}
		err := look(j.held)
		if err != nil { // the disk is better spent on whatever is wrong; the next run resumes
			_ = j.order(ctx, j.id, "storage/pause", order{Epoch: j.epoch})
		}
		return err
	})
	for since := time.Now(); err == nil && len(lapsed) > 0; { // a copy that ends does not excuse what it has seen
		_ = sleep(ctx, pollGap(since))
		err = look(lapsed.among(j.held))
	}
	return err
}
