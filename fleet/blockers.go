package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A plan's blockers are the problems that would halt the planned rollout. The controller checks for them in the same
// way before it records or changes anything, so a plan that stays blocked never begins. Other problems are only
// warnings, since the rollout may be what fixes them.

// mostBlockers limits how many reasons for not starting a rollout a plan shows to the operator.
const mostBlockers = 5

// obstacle is one reason why a rollout would halt. about names the replica, host or group concerned, and is zero for
// the whole fleet.
type obstacle struct {
	about replicaID
	error
}

// obstacles returns what stands in the way of a plan, the most general first.
func (s *survey) obstacles(c course, p Plan, r Rollout) (found []obstacle) {
	note := func(about replicaID, err error) {
		if err != nil {
			found = append(found, obstacle{about, err})
		}
	}
	hosts := slices.Concat(p.Waves...)
	s = s.foreseeing(c)
	for _, id := range hosts { // The hosts on probation go first, which ends it, or halts the run.
		r := s.reports[id]
		if r != nil && r.OnProbation && (c.action == actionForward || c.action == actionBack || c.action == actionRestart && s.dir.isCaughtOutsideRollouts(r)) {
			compared := *r
			compared.Trust, compared.Withheld, s.reports[id] = &Trust{Admitted: true}, nil, &compared
		}
	}
	note(replicaID{}, s.equipped(p, r))
	if s.leads[DirectoryGroup] == nil && !s.followed(s.dir.Own) {
		note(replicaID{group: DirectoryGroup}, fmt.Errorf("the directory has no leader (%s); start its hosts, with their volumes", listed("host", s.dir.Own.Hosts)))
	}
	if c.action == actionBack {
		found = append(found, s.unequipped(p, r)...)
	} else {
		note(replicaID{}, cmp.Or(s.mismatch(), s.difference(c.hasDivergedOnGoal)))
		for _, id := range sortedKeys(s.reports) {
			if r := s.reports[id]; !r.fellBack(c.goal) || !s.triesAgain(c) {
				note(replicaID{host: id}, c.earlierCrash(s.dir.Rollout, r))
			}
		}
		for _, id := range hosts {
			if s.reports[id] == nil {
				note(replicaID{host: id}, fmt.Errorf("host %d is down; start it, replace it, or let automatic repair move its replicas first", id))
			}
		}
		for _, group := range s.inTheWay() {
			note(replicaID{group: group}, fmt.Errorf("no leader: %s; mend that first", groupName(group)))
		}
		found = append(found, s.uncheckedReplays(c, r)...)
	}
	var commands []OpenCommand
	if !r.ForgetCommands {
		commands = s.claim().strays()
	}
	restarted, groups := map[afloat.HostID]bool{}, s.guarded()
	for _, m := range p.restarts() {
		mark(restarted, m.Hosts)
	}
	for _, id := range hosts {
		if s.reports[id] == nil {
			continue
		}
		note(replicaID{host: id}, c.standIn(s.dir, s.reports[id]))
		for i, group := range groups {
			switch about, one := (replicaID{id, group.Group}), groups[i:i+1]; {
			case !group.Has(id):
			case !restarted[id] && c.action != actionBack: // a store is copied only while all voters of its groups are healthy
				note(about, s.whole(one))
			case !restarted[id]:
			case !s.givenUp(id, group.Group) && slices.ContainsFunc(group.Hosts, func(peer afloat.HostID) bool { return restarted[peer] && s.ailing[replicaID{peer, group.Group}] }):
				// Replicas that have long been unhealthy are restarted first, and the group is checked after they are
				// repaired.
			default:
				note(about, cmp.Or(s.threat(commands, one), s.spare(id, one), s.spareForProbation(c, id, one)))
			}
		}
	}
	return found
}

// foreseeing returns a copy of the hosts' reports as the planned rollout or restart would see them. Hosts that an
// earlier command drained count as undrained, and the controller does not wait for any unhealthy replica that it may
// repair by a restart.
func (s *survey) foreseeing(c course) *survey {
	ahead := *s
	ahead.reports = map[afloat.HostID]*Report{}
	claim := s.claim()
	for id, r := range s.reports {
		if ahead.reports[id] = r; claim != nil && slices.Contains(claim.Hosts, id) && !r.keepsItsDrain() {
			undrained := *r
			undrained.Replicas.Draining, ahead.reports[id] = false, &undrained
		}
	}
	ahead.presume(c)
	ahead.ailing = ahead.unfitReplicas(c, ahead.guarded())
	return &ahead
}

// lasting keeps only the reasons against a rollout that appeared in every poll of the hosts. Among thousands of groups
// some leader is always changing, so there may never be a single poll without any.
type lasting struct {
	obstacles []obstacle
	looked    bool
}

// observe drops the obstacles that are not in both found and the earlier polls of the hosts. It returns the first few
// that remain, or nil.
func (l *lasting) observe(found []obstacle) error {
	earlier := map[replicaID]bool{}
	for _, o := range l.obstacles {
		earlier[o.about] = true
	}
	l.obstacles, l.looked = slices.DeleteFunc(found, func(o obstacle) bool { return l.looked && !earlier[o.about] }), true
	var errs []error
	for _, o := range l.first() {
		errs = append(errs, o.error)
	}
	return errors.Join(errs...)
}

// first returns up to mostBlockers obstacles to show, with at most one for each host, and no two with the same text.
func (l *lasting) first() (first []obstacle) {
	for _, o := range l.obstacles {
		repeats := func(e obstacle) bool {
			return o.about.host != 0 && e.about.host == o.about.host || e.Error() == o.Error()
		}
		if len(first) < mostBlockers && !slices.ContainsFunc(first, repeats) {
			first = append(first, o)
		}
	}
	return first
}

// report adds the obstacles to a plan. In a rollback, an obstacle on one host only skips that host, and does not block
// the plan.
func (l *lasting) report(p *Plan) {
	for _, o := range l.first() {
		if p.Action == actionBack && o.about.host != 0 {
			p.PassedOver = append(p.PassedOver, o.Error())
		} else {
			p.Blockers = append(p.Blockers, o.Error())
		}
	}
}

// awaitUnblocked waits up to [ClientOptions.Patience] for the plan's blockers to clear. A rollback does not wait, since
// the controller has already checked everything that could block it.
func (r *roller) awaitUnblocked(ctx context.Context) error {
	if r.course.action == actionBack {
		return nil
	}
	var blockers lasting
	err := r.insist(ctx, r.patience, func() error {
		s, err := r.surveyPatiently(ctx)
		if err != nil {
			return err
		}
		s.recallNames(r.StartedAs)
		return errors.Join(r.paused(), blockers.observe(s.obstacles(r.course, s.plan(r.course, nil), r.Rollout)))
	})
	if err == nil || errors.Is(err, ErrPaused) {
		return err
	}
	return final(fmt.Errorf("the plan is blocked, so no host was touched: %w", err))
}
