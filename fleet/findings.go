package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
)

// This file keeps only the descriptions of what the last comparison for a host has found, in that host's memory. The
// durable facts are elsewhere: a diverged replica records that itself, and a difference for which no replica was
// quarantined goes into the record in diverged.go.

// ErrDiffers means that a group's replicas have computed different states or results.
var ErrDiffers = errors.New("replicas differ")

// Findings are the results of comparing a host's replicas with their peers.
type Findings struct {
	// Differences describes each group in which the host's replica has diverged, or in which replicas differ and none
	// was quarantined.
	Differences map[afloat.GroupID]string `json:"differences,omitempty"`
	// Uncompared are the groups whose states or results could not be compared. It has the first hundred.
	Uncompared []afloat.GroupID `json:"uncompared,omitempty"`
}

const mostUncompared = 100

// add records a comparison that was inconclusive, or that found a difference. If settled, the differing replicas have
// been quarantined, and the difference is not recorded.
func (f *Findings) add(c *comparison, settled bool) {
	switch v := c.worst(); {
	case v.agreement == incomparable && len(f.Uncompared) < mostUncompared:
		f.Uncompared = append(f.Uncompared, c.group)
	case v.agreement >= disputed && !settled && len(f.Differences) < mostUncompared:
		if f.Differences == nil {
			f.Differences = map[afloat.GroupID]string{}
		}
		f.Differences[c.group] = c.String()
	}
}

// findingsBook keeps a host's Findings.
type findingsBook struct {
	mu sync.Mutex
	Findings
	// scattered has, for each state machine type, the last comparison in which replicas of one build had different
	// states. It is kept until that group is compared again.
	scattered map[string]*comparison
}

// discountChance marks c as incomparable if an earlier comparison showed that the states of its state machine type vary
// by chance.
func (b *findingsBook) discountChance(c *comparison) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.scattered == nil {
		b.scattered = map[string]*comparison{}
	}
	switch earlier := b.scattered[c.kind]; {
	case c.scattered:
		b.scattered[c.kind] = &comparison{group: c.group, kind: c.kind, scattered: true}
	case earlier != nil && earlier.group == c.group:
		delete(b.scattered, c.kind)
	case earlier != nil:
		discountChance([]*comparison{earlier, c})
	}
}

func (b *findingsBook) replace(f Findings) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Findings = f
}

// update replaces the findings for one group with those of a new comparison.
func (b *findingsBook) update(c *comparison, settled bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.Differences, c.group)
	b.Uncompared = slices.DeleteFunc(b.Uncompared, func(g afloat.GroupID) bool { return g == c.group })
	b.add(c, settled)
}

// read returns the findings for the host's replicas, which must be sorted by group. It forgets the findings for any
// other group.
func (b *findingsBook) read(replicas []afloat.GroupStatus) Findings {
	b.mu.Lock()
	defer b.mu.Unlock()
	gone := func(group afloat.GroupID) bool {
		_, held := slices.BinarySearchFunc(replicas, group, func(g afloat.GroupStatus, id afloat.GroupID) int { return cmp.Compare(g.Group, id) })
		return !held
	}
	maps.DeleteFunc(b.Differences, func(group afloat.GroupID, _ string) bool { return gone(group) })
	b.Uncompared = slices.DeleteFunc(b.Uncompared, gone)
	f := Findings{Differences: map[afloat.GroupID]string{}, Uncompared: slices.Clone(b.Uncompared)}
	maps.Copy(f.Differences, b.Differences)
	for i := range replicas {
		if g := &replicas[i]; g.Diverged != "" && g.Diverged != taintReason {
			f.Differences[g.Group] = g.Diverged
		}
	}
	if len(f.Differences) == 0 {
		f.Differences = nil
	}
	return f
}

// unsettled returns the groups in which replicas were last found to differ, merged with those in recorded.
func (b *findingsBook) unsettled(recorded []afloat.GroupID) []afloat.GroupID {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(append(sortedKeys(b.Differences), recorded...))))
}

// takeFindings handles the admin request in which a controller tells this host what it found when it compared the
// replicas of all of this host's groups.
func (a *Agent) takeFindings(ctx context.Context, o order) error {
	if a.findings.replace(o.Findings); len(o.Findings.Differences)+len(o.Findings.Uncompared) > 0 && !a.probation.read().Admitted {
		a.noteCaught()
	}
	if len(o.Findings.Differences) == 0 {
		return nil
	}
	return a.recordDifference(ctx, true, sortedKeys(o.Findings.Differences)...)
}

// difference returns an error that names the first difference which some host reports, or nil. It leaves out the hosts for which matters is false.
func (s *survey) difference(matters func(*Report) bool) error {
	all := map[afloat.GroupID]string{}
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id]; matters(r) {
			maps.Copy(all, r.Findings.Differences)
		}
	}
	return s.dir.differenceError(all)
}

func everyReport(*Report) bool { return true }

// differenceError names the first of some differences, and says what to do. It returns nil if there are none.
func (d *Directory) differenceError(differences map[afloat.GroupID]string) error {
	groups := sortedKeys(differences)
	if len(groups) == 0 {
		return nil
	}
	text, remedy := differences[groups[0]], "run `afloat group refill` for each replica that is wrong"
	if len(groups) > 1 {
		text += "; they also differ in " + listed("group", groups[1:])
	}
	if d.Rollout != nil && d.Rollout.Stage != WentBack {
		remedy = "unless one replica alone is at fault (see `afloat group refill`), run `afloat rollout back`"
	}
	return final(fmt.Errorf("%w: %s; %s", ErrDiffers, text, remedy))
}

// comparisonNotices returns lines of status that name the hosts whose new build is not yet trusted (on probation), and
// the groups whose replicas could not be compared.
func (s *survey) comparisonNotices() (notices []string) {
	var onProbation []afloat.HostID
	uncompared := map[afloat.GroupID]bool{}
	for _, id := range sortedKeys(s.reports) {
		if s.reports[id].OnProbation {
			onProbation = append(onProbation, id)
		}
		for _, group := range s.reports[id].Findings.Uncompared {
			uncompared[group] = true
		}
	}
	if len(onProbation) > 0 {
		notices = append(notices, fmt.Sprintf("on probation, and leading no group until its replicas have been compared: %s; %s",
			listed("host", onProbation), s.probationAdvice(onProbation[0])))
	}
	if len(uncompared) > 0 {
		notices = append(notices, fmt.Sprintf("could not be compared: %s; replicas of one build give different snapshots or results there, or only one build has a Kind.Checksum",
			listed("group", sortedKeys(uncompared))))
	}
	if groups := s.withoutReference(); len(groups) > 0 {
		notices = append(notices, fmt.Sprintf("fewer than two replicas of the old build are left in %s; going back there keeps what the new build "+
			"has computed up to each replica's last snapshot, or in its own files, and recomputes only the log after that", listed("group", groups)))
	}
	return notices
}

// withoutReference returns the groups that have fewer than two voters left with a state that the old build computed. A
// voter no longer counts once it has run another build in the open rollout, or has received its state from a host that
// has.
func (s *survey) withoutReference() (groups []afloat.GroupID) {
	for _, p := range s.dir.Groups {
		touched := func(id afloat.HostID) bool { return s.isTouched(id, p.Group) }
		if old := slices.DeleteFunc(slices.Clone(p.Hosts), touched); len(old) < min(2, len(p.Hosts)) {
			groups = append(groups, p.Group)
		}
	}
	return groups
}

// hasLeftStart reports whether a host answers, and runs another build than the one on which it began the open rollout.
func (s *survey) hasLeftStart(id afloat.HostID) bool {
	r := s.reports[id]
	return r != nil && s.dir.Rollout.isNewBuild(id, r.identity())
}
