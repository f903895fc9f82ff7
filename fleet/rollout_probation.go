package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	// canaryEntries entries, or for canaryTime. A canary that has applied no command passes at once.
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

// endProbation compares the replicas of a host that runs a new build, and lets it lead and answer if they match.
func (j *hostJob) endProbation(ctx context.Context) error {
	switch action := j.course.action; {
	case action == actionForward && (j.report.OnProbation || j.changedBuild): // A build may be too old to know probation.
	case action == actionRestart && j.report.OnProbation && j.changedBuild: // A file was replaced while a rollout was halted.
	default:
		return nil
	}
	j.leaveSlot() // A host on probation still votes, so the next host need not wait for it.
	if !j.NoCompare {
		j.enter(PhaseComparing)
		if err := j.compareUnderTraffic(ctx); err != nil {
			return err
		}
	}
	if !j.report.OnProbation {
		return nil
	}
	return retry(ctx, j.patience, func() error {
		err := j.order(ctx, j.id, "probation/end", order{holder: j.holder, Boot: j.report.Boot, Waived: j.NoCompare})
		if err != nil && j.hasRestarted(ctx) {
			return final(err)
		}
		return err
	})
}

func (j *hostJob) hasRestarted(ctx context.Context) bool {
	r := j.surveyOf(ctx, []afloat.HostID{j.id}).reports[j.id]
	return r != nil && r.Boot != j.report.Boot
}

// compareUnderTraffic compares the host's replicas with their peers. It compares those of the first upgraded host (the
// canary) again after its observation period.
func (j *hostJob) compareUnderTraffic(ctx context.Context) error {
	began := time.Now()
	entries, err := j.compareAndHalt(ctx)
	switch {
	case err != nil || j.id != j.canary:
		return err
	case j.Soak > 0:
		j.soaked = true
		err = j.soak(ctx, []afloat.HostID{j.id})
	case entries == 0 || entries >= canaryEntries:
		return nil
	default:
		err = sleep(ctx, canaryTime-time.Since(cmp.Or(j.startedAt, began)))
	}
	if err == nil {
		_, err = j.compareAndHalt(ctx)
	}
	return err
}

// compareAndHalt compares all of the host's replicas, and returns an error if any differ. It also returns how many entries the host has run.
func (j *hostJob) compareAndHalt(ctx context.Context) (entries uint64, err error) {
	s := j.look(ctx)
	groups := slices.DeleteFunc(j.applicationGroups(s), func(p Placement) bool {
		// Some replicas are known to be broken or on dead hosts (excused). Skip their group if this host's replica is
		// one of them, or if too few others are left to compare with. A replica that was unhealthy before the rollout
		// began is not this build's fault.
		sound := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.excused(id, p.Group) })
		return len(sound) < len(p.Hosts) && (len(sound) < 2 || !slices.Contains(sound, j.id) || s.leads[p.Group] == nil)
	})
	results, failure := j.compareGroups(ctx, s, groups)
	differences, err := j.settle(ctx, s, results)
	for _, c := range results {
		entries += c.entries
	}
	return entries, cmp.Or(s.dir.differenceError(differences), failure, err)
}

// applicationGroups returns the host's application groups that have at least three members, which a comparison needs to
// decide which replica is right. For a group that the fleet directory does not list, the returned placement has only
// this host.
func (j *hostJob) applicationGroups(s *survey) []Placement {
	groups := slices.Clone(j.held)
	for _, group := range s.dir.ReadOnly[j.id] {
		p, _ := s.dir.placement(group)
		groups = append(groups, p.with(j.id))
	}
	groups = slices.DeleteFunc(groups, func(p Placement) bool { return p.Group == DirectoryGroup || len(p.Hosts) < 3 })
	for group, holders := range s.unlistedGroups() {
		if lead := s.leads[group]; slices.Contains(holders, j.id) && s.adrift(j.id, group) == nil && (lead == nil || len(lead.members()) >= 3) {
			groups = append(groups, Placement{Group: group, Hosts: []afloat.HostID{j.id}})
		}
	}
	return groups
}

// compareGroups compares the replicas of each group, and returns the comparisons that succeeded. It stops at the first
// group that cannot be compared.
func (j *hostJob) compareGroups(ctx context.Context, s *survey, groups []Placement) ([]*comparison, error) {
	comparer, room := j.comparerFor(j.id), semaphore.NewWeighted(hashedBytes)
	if comparer.giveUpOn(sortedKeys(s.down)...); j.course.action == actionBack {
		comparer.persistence, comparer.returned = min(j.patience, callTimeout), j.rolled
	}
	results, least := make([]*comparison, len(groups)), int64(hashedBytes/min(max(len(groups)/32, fewestShares), mostShares))
	work, ctx := errgroup.WithContext(ctx)
	for i, p := range groups {
		lead, bytes := s.leads[p.Group], int64(hashedBytes)
		if lead != nil && lead.ThinSnapshot { // A thin snapshot's size says nothing about the state's size.
			bytes = min(max(lead.LogBytes, hashedBytes/fewestShares), hashedBytes)
		} else if lead != nil {
			bytes = lead.bytesToHash(least)
		}
		bytes = min(bytes, hashedBytes/2)
		if err := cmp.Or(j.paused(), room.Acquire(ctx, bytes)); err != nil {
			work.Go(func() error { return err })
			break
		}
		work.Go(func() (err error) {
			defer room.Release(bytes)
			results[i], err = comparer.compare(ctx, p, lead)
			return err
		})
	}
	err := work.Wait()
	results = slices.DeleteFunc(results, func(c *comparison) bool { return c == nil })
	discountChance(results)
	return results, err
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
