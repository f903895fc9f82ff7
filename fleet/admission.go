package fleet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
)

// A build is admitted on a host on any of this evidence:
//   - The cluster was founded or restored on it, or most hosts began the open rollout on it.
//   - Another host reports it admitted.
//   - It has run as the canary, and its replicas have matched. In a rollout the controller says when. Otherwise the
//     host does that itself: see matching.go.
//   - It has taken the store over from another build, most of the host's peers run it, and some group has no trusted voter left. That is how a fleet that was stopped,
//     and started on another build, comes to serve.
//
// Once a build has differed while it was tried out, no host admits it by itself: see caught.go.

const (
	// A host that is not fully trusted looks for evidence again after a pause, which grows from the first of these to
	// the second.
	leastTrustPause, mostTrustPause = 50 * time.Millisecond, 5 * time.Second
	// strangersAsked is how many hosts with which it shares no group are asked, each time, whether they admit its build.
	strangersAsked = 8
)

// rolloutWithBuilds returns the open rollout, or nil if there is none, or if it does not say which build is the old one.
// It may be called on nil.
func (d *Directory) rolloutWithBuilds() *Ends {
	if d == nil || d.Rollout == nil || d.Rollout.start(mostHosts).build() == "" {
		return nil
	}
	return d.Rollout
}

// beganOn reports whether most hosts began the open rollout on a build. It may be called on nil.
func (d *Directory) beganOn(identity string) bool {
	return d != nil && d.Rollout != nil && d.Rollout.start(mostHosts).build() == identity
}

// isNewBuild reports whether a host began the open rollout on a build other than identity. It may be called on nil. It
// is false if no build was recorded, as by a controller of version 0.0.6, which would never end a probation.
func (e *Ends) isNewBuild(id afloat.HostID, identity string) bool {
	return e != nil && e.start(id).build() != "" && e.start(id).build() != identity
}

// triesOut reports whether the open rollout has yet to decide on a host's build, or has turned away from it. A host
// cannot be its own canary on such a build. After a rollback has begun, that does not hold for a file that has replaced
// the old program, since no controller will compare it.
func (d *Directory) triesOut(r *Report) bool {
	e := d.Rollout
	if !e.isNewBuild(r.ID, r.identity()) || e.Stage == WentForward || slices.Contains(e.Unseen, r.ID) && !r.runs(e.To) { // Its start is yet to be recorded.
		return false
	}
	start := e.start(r.ID)
	return e.Stage == GoingForward || r.name() != start.name() || e.To.changesProgram(start) && r.runs(e.To)
}

// awaitsController reports whether the host's build is not admitted, and the open rollout has to decide on it.
func (a *Agent) awaitsController(dir *Directory) bool {
	return !a.probation.read().Admitted && dir.Rollout != nil && dir.triesOut(a.program(dir))
}

// program returns the part of the host's report that names its program.
func (a *Agent) program(dir *Directory) *Report {
	r := new(Report)
	r.ID = a.self.ID
	r.Release, r.Build, _ = strings.Cut(a.identity, "/")
	if a.reportPrograms(r); r.Program == "" {
		r.recalled = dir.recall(r, dir.programs())
	}
	return r
}

// findsWitness reports whether one of a few other hosts has admitted this host's build. It returns at the first that has.
func (a *Agent) findsWitness(dir *Directory) bool {
	ctx, found := context.WithCancelCause(a.ctx)
	defer found(nil)
	hosts := strangersIn(dir, a.self.ID)
	fanOut(len(hosts), func(i int) {
		h, _ := dir.Host(hosts[i])
		if r, err := a.client.reportOf(ctx, h, a.client.timeout, ""); err == nil && r.Cluster == dir.ClusterID && r.identity() == a.identity && r.Trust != nil && r.Trust.Admitted {
			found(errFound)
		}
	})
	return errors.Is(context.Cause(ctx), errFound)
}

var errFound = errors.New("found")

// strangersIn returns up to strangersAsked random hosts of a directory, other than the known ones.
func strangersIn(dir *Directory, known ...afloat.HostID) []afloat.HostID {
	hosts := except(dir.hostIDs(), known...)
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts[:min(len(hosts), strangersAsked)]
}

// trustSearch is one stretch of a host's search for the evidence that it lacks.
type trustSearch struct {
	*Agent
	began time.Time
	// holdsSince is when the host began to be its own canary, which takes a replica.
	holdsSince time.Time
	// beat is the last heartbeat seen of a controller that works on this host, and beatSeen when it was first seen.
	beat     [2]uint64
	beatSeen time.Time
	// notBefore puts off the next comparison of each group whose last one was complete, and no match.
	notBefore map[afloat.GroupID]time.Time
}

// keepEarningTrust looks for the evidence that the host lacks, whenever it lacks any, until the agent stops.
func (a *Agent) keepEarningTrust() {
	var search *trustSearch
	for a.ctx.Err() == nil {
		var again <-chan time.Time
		if a.probation.read().isComplete() {
			search = nil
		} else {
			search = cmp.Or(search, &trustSearch{Agent: a, began: time.Now(), notBefore: map[afloat.GroupID]time.Time{}})
			search.look()
			again = time.After(min(max(time.Since(search.began)/8, leastTrustPause), mostTrustPause))
		}
		select {
		case <-a.ctx.Done():
		case <-a.probation.news:
		case <-again:
		}
	}
}

// look gathers what evidence there is now.
func (t *trustSearch) look() {
	dir := cmp.Or(t.offered.Load(), t.book)
	if dir == nil || t.host.ClusterID() == 0 {
		return
	}
	tried := dir.triesOut(t.program(dir))
	if tried && !t.probation.unlisted.Load() && t.isInAControllersHands() {
		return
	}
	held, err := t.host.Groups(t.ctx)
	if err != nil {
		return
	}
	held = slices.DeleteFunc(held, func(g afloat.GroupStatus) bool { return g.Group == DirectoryGroup })
	s, peers := t.surveyPeers(dir, held)
	if !t.probation.read().Admitted {
		if dir.Version > 0 && slices.ContainsFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].revision().replaces(dir.revision()) }) {
			return // The host's directory may be from before a rollout, as on an old disk.
		}
		if t.probation.read().Caught || s.hasCaught(t.identity, tried) {
			return
		}
		if witness := s.witnessOf(t.identity, tried); witness != nil {
			waived := witness.Trust.Waived && tried
			_ = t.admitBuild(t.ctx, waived, func(afloat.GroupID) bool { return waived }) // It fails only if the host is stopping.
			return                                                                       // The next look lists the replicas again.
		}
		if s.knowsCaught(t.identity) {
			t.noteSuspected()
			return
		}
		if !t.probation.read().Joined && s.leavesNoChoice(t.self.ID, t.identity, peers, held) {
			t.log.Warn("this build is admitted without a canary, since most hosts run it, and some group has no trusted replica")
			_ = t.admitBuild(t.ctx, false, noGroup)
			return
		}
	}
	if t.probation.read().Admitted {
		t.matchReplicas(s, held, tried)
	} else if dir.Version > 0 && (!tried || t.wasLeftOnProbation(s, held)) {
		t.beOwnCanary(s, held, tried)
	}
}

// wasLeftOnProbation reports whether a rollout is draining a voter of one of the host's groups, although all the others
// are on probation. Only a controller of version 0.0.6 does that, and it will never compare this host.
func (t *trustSearch) wasLeftOnProbation(s *survey, held []afloat.GroupStatus) bool {
	var last []afloat.HostID
	for i := range held {
		voters := briefly(&held[i]).Voters
		if others := except(voters, s.onProbationIn(held[i].Group, voters)...); len(others) == 1 && len(voters) >= 3 {
			last = append(last, others[0])
		}
	}
	if len(last) == 0 {
		return false
	}
	h, err := t.client.askDirectory(t.ctx, "/v1/directory/head", nil)
	return err == nil && h.Claim.Held && h.Claim.Action == actionForward &&
		slices.ContainsFunc(last, func(id afloat.HostID) bool { return h.Claim.Working[id] == PhaseDraining })
}

// isInAControllersHands reports whether a live controller is working on this host, and so will compare its replicas.
func (t *trustSearch) isInAControllersHands() bool {
	h, err := t.client.askDirectory(t.ctx, "/v1/directory/head", nil)
	c := h.Claim
	if err != nil || !c.Held || c.Action != actionForward && c.Action != actionRestart || !slices.Contains(c.Hosts, t.self.ID) {
		return false
	}
	if beat := [2]uint64{c.Epoch, c.Beat}; beat != t.beat {
		t.beat, t.beatSeen = beat, time.Now()
	}
	return time.Since(t.beatSeen) < callTimeout
}

// surveyPeers collects the reports of this host, of the voters of its groups, and of a few other hosts while its build
// is not admitted. It also returns those voters.
func (t *trustSearch) surveyPeers(dir *Directory, held []afloat.GroupStatus) (*survey, []afloat.HostID) {
	voters := map[afloat.HostID]bool{}
	for i := range held {
		mark(voters, briefly(&held[i]).Voters)
	}
	peers := sortedKeys(voters)
	asked := append(slices.Clone(peers), t.self.ID)
	if !t.probation.read().Admitted {
		asked = append(asked, strangersIn(dir, asked...)...)
	}
	s := newSurvey(dir)
	s.ask(t.ctx, t.client, slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return !slices.Contains(asked, h.ID) }), t.client.timeout)
	s.keepOnly(t.host.ClusterID())
	return s, peers
}

// hasCaught reports whether a build has differed while a host, or the open rollout, was trying it out.
func (s *survey) hasCaught(identity string, tried bool) bool {
	return slices.ContainsFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		r := s.reports[id]
		return r.identity() == identity && r.Trust != nil && (r.Trust.Caught || tried && len(r.Findings.Differences) > 0)
	})
}

// witnessOf returns the report of a host on which a build is admitted, or nil. A host that may not know yet that the
// build was rolled back is no witness.
func (s *survey) witnessOf(identity string, tried bool) (witness *Report) {
	for _, id := range sortedKeys(s.reports) {
		switch r := s.reports[id]; {
		case r.identity() != identity || r.Trust == nil:
		case tried && s.dir.Rollout.Stage == WentBack && s.dir.revision().replaces(r.revision()):
		case r.Trust.Admitted && (witness == nil || !r.Trust.Waived):
			witness = r
		}
	}
	return witness
}

// leavesNoChoice reports whether most voters of a host's groups run a build, and some group of that host could not
// serve without trusting it, though most of that group's voters answer.
func (s *survey) leavesNoChoice(host afloat.HostID, identity string, peers []afloat.HostID, held []afloat.GroupStatus) bool {
	running := slices.DeleteFunc(slices.Clone(peers), func(id afloat.HostID) bool { return s.reports[id] == nil || s.reports[id].identity() != identity })
	return 2*len(running) > len(peers) && slices.ContainsFunc(held, func(g afloat.GroupStatus) bool {
		view := briefly(&g)
		answering := except(view.Voters, sortedKeys(s.down)...)
		return g.Leader != 0 && view.isMajority(answering) && !slices.ContainsFunc(except(answering, host), func(id afloat.HostID) bool {
			r := s.reports[id]
			return r != nil && r.hasEvidence(g.Group)
		})
	})
}
