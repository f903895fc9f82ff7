package fleet

import (
	"context"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// A replica keeps its replies for retries, also in its snapshots. They are compared as results only until either side
// restarts. So a host that leaves a new build, for its old one or for a fix, also compares the replies that it has kept.
//
// Such a difference blames no build, and only has the replica rebuilt. Sound replicas can keep different replies too, as
// for an export of the session table, or since an earlier rollout without comparing.

// keptOtherReplies returns the replicas that the new build has not touched, if the subject's replies differ from those
// of each. The subject's checksum comes first. Replicas up to version 0.1.0 give no replies, and so differ from nobody.
func (p panel) keptOtherReplies(sums []markedChecksum) (right []afloat.HostID) {
	own := map[uint64]uint32{}
	for _, reply := range sums[0].Replies {
		own[reply.Index] = reply.Sum
	}
	differs := func(reply status.Reply) bool {
		sum, kept := own[reply.Index] // Replicas need not keep the same replies.
		return kept && sum != reply.Sum
	}
	for _, sum := range sums[1:] {
		if p.isTouched(sum.Host) {
			continue
		}
		if !slices.ContainsFunc(sum.Replies, differs) {
			return nil
		}
		right = append(right, sum.Host)
	}
	return right
}

// withOtherReplies returns the groups in which the host's replica keeps other replies than the old build's replicas do.
// A group that cannot be compared now is left out, since the fix may be what it needs.
func (j *hostJob) withOtherReplies(ctx context.Context, s *survey, groups []Placement) []Placement {
	groups = slices.DeleteFunc(groups, func(p Placement) bool {
		return j.NoCompare || s.leads[p.Group] == nil || s.adrift(j.id, p.Group) != nil || len(s.trustedWithout(j.id, p.Group, s.onOldBuild(p))) == 0
	})
	comparer, leads, differ := j.comparerFor(j.id), make([]*Replica, len(groups)), make([]Placement, len(groups))
	comparer.persistence, comparer.asksReplies = min(j.patience, callTimeout), true
	comparer.giveUpOn(sortedKeys(s.down)...)
	for i, p := range groups {
		leads[i] = s.leads[p.Group]
	}
	_ = hashInTurn(ctx, leads, j.paused, func(ctx context.Context, i int) error { // The caller's next check notices a pause.
		c, err := comparer.compare(ctx, groups[i], leads[i])
		if err == nil && len(c.otherReplies) > 0 {
			differ[i] = groups[i]
		}
		return err
	})
	return slices.DeleteFunc(differ, func(p Placement) bool { return p.Group == 0 })
}
