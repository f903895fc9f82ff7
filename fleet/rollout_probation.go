package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/afloat-raft/afloat"
)

// This file is the controller's side of a probation, in which a host on a new build votes, but neither leads nor
// answers. The controller compares the replicas of a host that runs a new build, and then either ends the probation or
// halts the rollout.

const (
	// If Rollout.Soak is 0, the first upgraded host (the canary) neither leads nor answers until it has applied
	// canaryEntries entries, or for canaryTime. One that has applied none yet waits too, since a fleet may be
	// quiet without being idle.
	canaryEntries = 1000
	canaryTime    = 2 * time.Second

	// A host hashes two replicas at a time, so that one makes progress while the other waits for its slowest peer. It
	// hashes more at once only if they total less than hashedBytes. A higher limit would take the CPUs of the host and
	// its peers away from writes.
	hashedBytes = 2 << 20
	// These bound the number of comparisons in flight on a host. Comparing a small group is mostly waiting for its
	// followers, so a host with thousands of groups runs more at once. See sharesOf.
	fewestShares, mostShares = 16, 256
	// During the observation period between waves, the wait between two comparisons is this many times as long as the
	// last one took.
	soakIdleFactor = 50
)

// matchesPerOrder keeps an order that lists matched groups well below maxOrderBytes.
const matchesPerOrder = 2048

// errUncompared marks a host whose replicas no comparison has shown to be right, or wrong.
var errUncompared = errors.New("its replicas could not be compared")

// endProbation compares the replicas of a host that runs a new build, and lets those lead and answer that match. A host
// whose build the rollout does not try out does that itself.
func (j *hostJob) endProbation(ctx context.Context) error {
	switch action := j.course.action; {
	case action == actionForward && (j.report.OnProbation || j.changedBuild): // A build may be too old to know probation.
	case !j.changedBuild && (action != actionRestart || !j.known.Load().isCaughtOutsideRollouts(j.report)):
		return nil
	case action == actionRestart && j.known.Load().triesOut(j.report): // A file was replaced while a rollout was halted.
	default:
		return j.awaitOwnMatches(ctx)
	}
	j.leaveSlot() // A host on probation still votes, so the next host need not wait for it.
	m := matching{settled: map[afloat.GroupID]bool{}}
	if !j.NoCompare {
		j.enter(PhaseComparing)
		var err error
		if m, err = j.compareUnderTraffic(ctx); err != nil {
			return err
		}
		// A host with nothing to compare shows nothing about its build. It stays on probation until another host has passed.
		shown := m.compared > 0 || len(m.skipped) == 0 && (len(m.settled) > 0 || len(j.known.Load().Groups) == 0)
		if !shown && !j.proven.Load() {
			j.unchecked.set(j.id, m.skipped)
			j.emit(Event{Host: j.id, Phase: PhaseComparing, Detail: "none of its replicas could be compared, so it stays on probation"})
			return nil
		}
	}
	j.proven.Store(true)
	if j.report.Trust == nil && !j.report.OnProbation {
		return nil
	}
	o, matched := order{holder: j.holder, Boot: j.report.Boot, Waived: j.NoCompare}, sortedKeys(m.settled)
	for first := true; first || len(matched) > 0; first = false {
		n := min(len(matched), matchesPerOrder)
		if j.report.Trust != nil { // Version 0.1.0 knows no list, and ends the probation of all replicas.
			o.Matched = append([]afloat.GroupID{}, matched[:n]...)
		}
		matched = matched[n:]
		err := retry(ctx, j.patience, func() error {
			err := j.order(ctx, j.id, "probation/end", o)
			if err != nil && j.hasRestarted(ctx) {
				return final(err)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitOwnMatches waits while a restarted host compares its replicas by itself. It does not wait for those that have no
// leader. A rollback goes on whatever comes of it, since a replica answers nothing until it has matched.
func (j *hostJob) awaitOwnMatches(ctx context.Context) error {
	if j.report.Trust == nil {
		return nil
	}
	way := newHeadway()
	err := retry(ctx, forever, func() error {
		s := j.surveyOf(ctx, []afloat.HostID{j.id})
		r := s.reports[j.id]
		if err := j.objection(s); err != nil {
			return final(err)
		}
		if r == nil || r.Trust == nil || s.dir.triesOut(r) {
			return nil // The next host's checks deal with that.
		}
		if err := s.difference(func(r *Report) bool { return !r.trustsNewReplicas() }); err != nil {
			return fmt.Errorf("%w. Host %d stays on probation: %s", err, j.id, caughtAdvice)
		}
		if r.Trust.Caught {
			return final(fmt.Errorf("%w: host %d stays on probation: %s", ErrDiffers, j.id, caughtAdvice))
		}
		waiting := slices.DeleteFunc(slices.Clone(r.Withheld), func(group afloat.GroupID) bool {
			own := s.adrift(j.id, group)
			return r.hasEvidence(group) || own != nil && own.Leader == 0
		})
		if len(waiting) == 0 {
			return nil
		}
		way.note(-int64(len(waiting)), "matched")
		err := fmt.Errorf("host %d is still on probation in %s; %s", j.id, listed("group", waiting), s.probationAdvice(j.id))
		if j.waiting(way.began, err); way.idle() >= max(j.patience, j.StartTimeout) || j.course.action == actionBack && way.idle() >= j.patience {
			return final(err)
		}
		return err
	})
	if j.course.action == actionBack {
		return cmp.Or(context.Cause(ctx), j.interrupted())
	}
	return err
}

// uncheckedReplicas has, by host, the groups whose replicas a controller could not check.
type uncheckedReplicas struct {
	mu     sync.Mutex
	groups map[afloat.HostID][]afloat.GroupID
}

func (u *uncheckedReplicas) set(host afloat.HostID, groups []afloat.GroupID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.groups == nil {
		u.groups = map[afloat.HostID][]afloat.GroupID{}
	}
	if delete(u.groups, host); len(groups) > 0 {
		u.groups[host] = groups
	}
}

// leftUnchecked returns an error that names the replicas which this run could not check, or nil. In a rollout that
// matters only if the new build has passed on no host. Call it only after every host's update has ended.
func (r *roller) leftUnchecked() error {
	var replicas []string
	for _, id := range sortedKeys(r.unchecked.groups) {
		replicas = append(replicas, fmt.Sprintf("host %d in %s", id, listed("group", r.unchecked.groups[id])))
	}
	switch {
	case len(replicas) == 0 || r.proven.Load():
		return nil
	case r.course.action == actionBack:
		return fmt.Errorf("these replicas could be neither compared nor rebuilt, so they may keep a state that the new build has computed: %s. "+
			"Once their groups serve, run `afloat group checksum` on each, and `afloat group refill` if it differs", strings.Join(replicas, "; "))
	}
	return fmt.Errorf("the new build stays on probation, since %w: %s. Mend what `afloat status` names, and run this again", errUncompared, strings.Join(replicas, "; "))
}

func (j *hostJob) hasRestarted(ctx context.Context) bool {
	r := j.surveyOf(ctx, []afloat.HostID{j.id}).reports[j.id]
	return r != nil && r.Boot != j.report.Boot
}

// compareWhileOld runs before a rollout restarts a host on the new build, and compares the groups that would then lose
// their reference of the old build. The restart runs the log after the last snapshot again, so a command on which the
// new build has gone wrong since its own comparison would afterwards be wrong here too, and never be noticed.
//
// A group's last old replica is always compared. Its last but one is, if the new build has served since before this run,
// because two old replicas can still show which side is right.
func (j *hostJob) compareWhileOld(ctx context.Context) error {
	s := j.spared
	if j.course.action != actionForward || j.NoCompare || s.hasLeftStart(j.id) {
		return nil
	}
	groups, _ := j.applicationGroups(s)
	groups = slices.DeleteFunc(groups, func(p Placement) bool {
		old := s.onOldBuild(p)
		serving := except(s.trustedWithout(j.id, p.Group, p.Hosts), old...)
		due := len(old) == 1 || len(old) == 2 && len(except(serving, j.rolled...)) == 0
		return !due || len(serving) == 0 || s.leads[p.Group] == nil || s.unfit(replicaID{j.id, p.Group})
	})
	if len(groups) == 0 {
		return nil
	}
	j.emit(Event{Host: j.id, Phase: PhaseChecking, Detail: "comparing its replicas while they run the old build"})
	results, failure := j.compareGroups(ctx, s, groups)
	differences, err := j.settle(ctx, s, results)
	if err := cmp.Or(s.dir.differenceError(differences), failure, err); err != nil {
		return err
	}
	return j.untilSpare(ctx, j.objection)
}

// compareUnderTraffic compares the host's replicas with their peers. It compares those of the first upgraded host (the
// canary) again after its observation period. Every host is a canary until one has passed.
func (j *hostJob) compareUnderTraffic(ctx context.Context) (matching, error) {
	began := time.Now()
	m, err := j.compareAndHalt(ctx)
	switch {
	case err != nil || j.id != j.canary && j.proven.Load() || len(m.settled) == 0:
		return m, err
	case j.Soak > 0:
		j.soaked.Store(true)
		err = j.soak(ctx, []afloat.HostID{j.id})
	case m.compared == 0 || m.entries >= canaryEntries:
		return m, nil
	default:
		err = sleep(ctx, canaryTime-time.Since(cmp.Or(j.startedAt, began)))
	}
	if err != nil {
		return m, err
	}
	return j.compareAndHalt(ctx)
}

// compareAndHalt compares the host's replicas, and returns an error if any differ, or if a comparison cannot decide.
func (j *hostJob) compareAndHalt(ctx context.Context) (matching, error) {
	s, m := j.look(ctx), matching{settled: map[afloat.GroupID]bool{}}
	groups, small := j.applicationGroups(s)
	for _, p := range small {
		m.settled[p.Group] = true
	}
	groups = slices.DeleteFunc(groups, func(p Placement) bool {
		if s.refereesOf(j.id, p.Group, p.Hosts).haveAllStopped(len(p.Hosts)) {
			m.settled[p.Group] = true
			return true
		}
		// Some replicas are known to be broken or on dead hosts (excused). Skip their group if this host's replica is
		// one of them, or if too few others are left to compare with. That is not this build's fault, so it does not
		// halt the rollout. The replica stays on probation until the host has compared it.
		sound := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.excused(id, p.Group) })
		skip := len(sound) < len(p.Hosts) && (len(sound) < 2 || !slices.Contains(sound, j.id) || s.leads[p.Group] == nil)
		if own := s.adrift(j.id, p.Group); own != nil && own.Leader == 0 && s.leads[p.Group] != nil { // It is cut off, and would hear of no checksum.
			skip = true
		}
		if skip {
			m.skipped = append(m.skipped, p.Group)
		}
		return skip
	})
	results, failure := j.compareGroups(ctx, s, groups)
	differences, err := j.settle(ctx, s, results)
	var undecided []afloat.GroupID
	for _, c := range results {
		switch m.entries += c.entries; {
		case c.results.agreement == incomparable || c.state.agreement == incomparable && !c.varies:
			undecided = append(undecided, c.group)
		case c.isMatch(j.id, s.refereesOf(j.id, c.group, c.voters)):
			m.settled[c.group], m.compared = true, m.compared+1
		default:
			m.skipped = append(m.skipped, c.group)
		}
	}
	if len(undecided) > 0 {
		err = cmp.Or(err, final(fmt.Errorf("host %d stays on probation, since %w in %s: they are not equal, and nothing shows which is right. "+
			"The new build may be faulty, so run `afloat rollout back`. Only if you know that equal states give different snapshots or results there, "+
			"or that just one build has a Kind.Checksum, declare Kind.SnapshotsVary, or pass --no-compare", j.id, errUncompared, listed("group", undecided))))
	}
	return m, cmp.Or(s.dir.differenceError(differences), failure, err)
}

// applicationGroups returns the host's application groups that have at least three members, which a comparison needs to
// decide which replica is right, and then the smaller ones. For a group that the fleet directory does not list, the
// returned placement has only this host.
func (j *hostJob) applicationGroups(s *survey) (groups, small []Placement) {
	held := slices.Clone(j.held)
	for _, group := range s.dir.ReadOnly[j.id] {
		p, _ := s.dir.placement(group)
		held = append(held, p.with(j.id))
	}
	known := map[afloat.GroupID]bool{}
	for _, p := range held {
		if known[p.Group] = true; p.Group != DirectoryGroup && len(p.Hosts) < 3 {
			small = append(small, p)
		} else if p.Group != DirectoryGroup {
			groups = append(groups, p)
		}
	}
	for group, holders := range s.unlistedGroups() {
		switch lead, p := s.leads[group], (Placement{Group: group, Hosts: []afloat.HostID{j.id}}); {
		case known[group] || !slices.Contains(holders, j.id) || s.adrift(j.id, group) != nil:
		case lead != nil && len(lead.members()) < 3:
			small = append(small, p)
		default:
			groups = append(groups, p)
		}
	}
	return groups, small
}

// compareGroups compares the replicas of each group, and returns the comparisons that succeeded. It stops at the first
// group that cannot be compared, except in a rollback.
func (j *hostJob) compareGroups(ctx context.Context, s *survey, groups []Placement) ([]*comparison, error) {
	comparer, goingBack := j.comparerFor(j.id), j.course.action == actionBack
	if comparer.giveUpOn(sortedKeys(s.down)...); goingBack {
		comparer.persistence, comparer.returned, comparer.asksReplies = min(j.patience, callTimeout), j.rolled, true
	} else if s.hasLeftStart(j.id) { // Before a restart, it is the peers that are in question.
		comparer.calm = s
	}
	results, leads := make([]*comparison, len(groups)), make([]*Replica, len(groups))
	for i, p := range groups {
		leads[i] = s.leads[p.Group]
	}
	var failures atomic.Int32
	err := hashInTurn(ctx, leads, j.paused, func(ctx context.Context, i int) (err error) {
		if results[i], err = comparer.compare(ctx, groups[i], leads[i]); err != nil && goingBack && failures.Add(1) < fewestShares {
			return nil
		}
		return err
	})
	results = slices.DeleteFunc(results, func(c *comparison) bool { return c == nil })
	discountChance(results)
	return results, err
}

// hashInTurn calls compare for each of one host's groups, as many at a time as their sizes allow, until compare or
// paused returns an error. views has a report of each group, or nil.
func hashInTurn(ctx context.Context, views []*Replica, paused func() error, compare func(ctx context.Context, i int) error) error {
	room, least := semaphore.NewWeighted(hashedBytes), int64(hashedBytes/min(max(len(views)/32, fewestShares), mostShares))
	work, ctx := errgroup.WithContext(ctx)
	for i, view := range views {
		bytes := view.bytesToHash(least)
		if view != nil && view.ThinSnapshot { // A thin snapshot's size says nothing about the state's size.
			bytes = max(view.LogBytes, hashedBytes/fewestShares)
		}
		bytes = min(bytes, hashedBytes/2)
		err := paused()
		if err == nil {
			err = room.Acquire(ctx, bytes)
		}
		if err != nil {
			work.Go(func() error { return err })
			break
		}
		work.Go(func() error {
			defer room.Release(bytes)
			return compare(ctx, i)
		})
	}
	return work.Wait()
}

// settle acts on the comparisons: it quarantines each diverged replica, stops a group from answering if it is unknown
// which of its replicas are right, and sends the host the remaining findings. It returns a description of each
// difference.
func (j *hostJob) settle(ctx context.Context, s *survey, results []*comparison) (map[afloat.GroupID]string, error) {
	var findings Findings
	differences, errs := map[afloat.GroupID]string{}, make([]error, len(results))
	fanOut(len(results), func(i int) {
		if v := results[i].worst(); v.agreement == diverged {
			for _, id := range v.dissenters {
				errs[i] = cmp.Or(j.setAside(ctx, j.holder, id, results[i].group, results[i].String()), errs[i])
			}
		}
		if c := results[i]; c.worst().agreement == disputed || errs[i] != nil {
			j.tellEach(ctx, j.holder, c.inDispute(), "group/withhold", c.group)
			j.tellEach(ctx, j.holder, sortedKeys(c.builds), "group/differs", c.group)
		}
	})
	for i, c := range results {
		if findings.add(c, c.worst().agreement == diverged && errs[i] == nil); c.worst().agreement >= disputed {
			differences[c.group] = c.String()
		}
	}
	if r := s.reports[j.id]; r != nil && r.Compares && len(findings.Differences)+len(findings.Uncompared)+len(r.Findings.Differences)+len(r.Findings.Uncompared) > 0 {
		errs = append(errs, j.order(ctx, j.id, "findings", order{holder: j.holder, Findings: findings}))
	}
	return differences, cmp.Or(errs...)
}

// compareWhileSoaking returns a function to call repeatedly during the observation period between waves. The function
// compares the hosts' replicas again whenever that is due.
func (r *roller) compareWhileSoaking(ctx context.Context, hosts []afloat.HostID) func() error {
	due := time.Now().Add(canaryTime)
	return func() error {
		if r.course.action != actionForward || r.NoCompare || time.Now().Before(due) {
			return nil
		}
		began, s := time.Now(), r.surveyOf(ctx, hosts)
		errs := make([]error, len(hosts))
		fanOut(len(hosts), func(i int) {
			if !s.hasLeftStart(hosts[i]) {
				return
			}
			if _, err := r.jobFor(hosts[i]).compareAndHalt(ctx); errors.Is(err, ErrDiffers) { // The soak has its own checks for any other trouble.
				errs[i] = err
			}
		})
		due = time.Now().Add(max(canaryTime, soakIdleFactor*time.Since(began)))
		return cmp.Or(errs...)
	}
}
