package fleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// A new build runs the log after each replica's stored state again, and is compared with the replicas that serve. A
// group whose state machine fails or hangs on every voter has no such replica, so nothing would notice if the new build
// gave other results than clients were given. Replicas that fail therefore store the state just before the failing entry
// (internal/replica/reopen.go). Where they have not, only the operator can vouch for the new build.

// uncheckedReplays returns an obstacle for each stopped group whose answered commands a rollout would run again on
// another build, with nothing to compare the outcome with.
func (s *survey) uncheckedReplays(c course, r Rollout) (found []obstacle) {
	if r.NoCompare {
		return nil
	}
	for _, p := range s.guarded() {
		var unstored []afloat.HostID
		lead, works := s.leaderOf(p.Group), false
		for _, id := range p.Hosts {
			own, report := s.adrift(id, p.Group), s.reports[id]
			hangs := own == nil && lead != nil && slices.Contains(lead.Unhealthy, id) // Or it lags, but then some voter does not.
			switch {
			case report == nil:
			case !hangs && (own == nil || own.Stopped == "" && own.Standing != standingStale):
				works = true
			case (hangs || own.machineFails() && !own.StoredBeforeFailure) && c.bringsNewBuild(report):
				unstored = append(unstored, id)
			}
		}
		if !works && len(unstored) > 0 {
			found = append(found, obstacle{replicaID{group: p.Group}, fmt.Errorf("%s has stopped or hangs, and its last state is not stored on %s, "+
				"so the new build would run commands again that were already answered, and nothing could check it; "+
				"if it gives the same results as the old build for all that did not fail, run `afloat rollout forward` with --no-compare", groupName(p.Group), listed("host", unstored))})
		}
	}
	return found
}

// bringsNewBuild reports whether a host would be restarted on another build, other than by a rollback. A rolling restart
// does that if the program's file has been replaced.
func (c course) bringsNewBuild(r *Report) bool {
	return c.action == actionForward && !r.runs(c.goal) || c.action == actionRestart && slices.Contains(r.Replaced, r.name())
}

// machineFails reports whether the replica has stopped because of its state machine. Hosts of every version say so only
// in the text.
func (r *Replica) machineFails() bool {
	return strings.HasPrefix(r.Stopped, "the state machine panicked in ") || strings.HasPrefix(r.Stopped, "the state machine failed in ")
}
