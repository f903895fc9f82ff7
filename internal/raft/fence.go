package raft

import (
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// From LevelFences on, a leader promotes a learner only after a fence. In a fence, most of the fleet's hosts sync a
// note of how far the leader's store has come (see package runs). Writes go on meanwhile.
//
// A copy of the leader's store from before the fence is then detected as old, even if several hosts are silent. A copy
// from after the fence has the learner in its log, with a seat and not on standby, and so waits for that learner's own
// answer. So after a reboot, a replica at this level need not wait for answers from all but one of the hosts: see
// lacksAnswers. test/spec/keepers is a model of these rules.

// LevelFences is the protocol level from which a leader, before it promotes a learner, has most hosts durably note how
// far its store has come (a fence). Only builds that do so can serve this level.
var LevelFences = backend.Level{Protocol: 3, App: 1}

// ErrFencing means that too few hosts have yet durably noted how far this store has come, so the fence is still in
// progress.
var ErrFencing = errors.New("the fence is under way")

// Fence polls one attempt to have most hosts durably note how far this store has come. It returns ErrFencing while the
// attempt is in progress, then nil if it has succeeded, or else the reason why it failed. It never blocks.
type Fence func() error

// fencing is a leader's latest attempt to have most hosts durably note how far its store has come (a fence). It began
// when the leader's log was synced up to the index upTo.
type fencing struct {
	upTo    uint64
	outcome Fence
	// awaitedAt is when a membership change last waited for this fence.
	awaitedAt time.Duration
}

// awaitFence reports whether most hosts have durably noted that this leader's store holds the last entry that it
// appended for the protocol itself. It begins that step (a fence) if necessary.
//
// The fence thus covers the entry that records the learner's store, and this term's first entry. A copy of the store
// from before those entries would vote for a deposed leader's log that has dropped the learner.
func (n *Node) awaitFence() (bool, error) {
	// Fence even if the feature level is only pending in this log, since another log may have activated it.
	if n.host.BeginFence == nil || !n.log.levelsAt(n.log.last).Pending.Covers(LevelFences) {
		return true, nil
	}
	if n.log.synced < n.announceAt {
		return false, nil
	}
	// Start again if the last fence is too old, or if it failed while no change was waiting. Such a failure says
	// nothing about the present change, since the operator may have declared hosts dead in the meantime.
	if n.fence.upTo < n.announceAt || n.host.Elapsed(Timeout, n.fence.awaitedAt) && n.fence.outcome() != nil {
		n.fence = fencing{upTo: n.log.synced, outcome: n.host.BeginFence()}
	}
	n.fence.awaitedAt = n.host.Now
	switch err := n.fence.outcome(); {
	case errors.Is(err, ErrFencing):
		return false, nil
	case err != nil:
		n.fence = fencing{}
		return false, err
	}
	return true, nil
}

// restsOnFences reports whether this replica may rely on other hosts' durable notes of its store's progress (fences) to
// detect that its disk is an old copy. Enough hosts must have answered since its start, and its log must show that
// every later leader had such notes taken before each promotion.
func (n *Node) restsOnFences() bool {
	return n.host.MeetsFences && n.log.showsFences()
}

// showsFences reports whether the log alone shows that the activation of LevelFences was committed. An uncommitted
// activation may be lost, and the feature level withdrawn. A replica that has just started knows of no commit beyond
// its snapshot, but each change of members or level proves that the previous change is committed. So a leader appends
// one more such entry after the activation: see activateLevel.
func (l *log) showsFences() bool {
	return l.levelsAt(max(l.lastChange(), 1) - 1).Active.Covers(LevelFences)
}

// withStandbys sets the Standby flag, which marks a learner that is not about to be promoted, on the learners that a
// change adds or has demoted. It clears the flag for those that the change promotes.
//
// A promotion thus follows an entry in which its learner is not on standby, and then a fence, in which most hosts note
// how far the leader's store has come. So a disk copy that is recent enough to pass the fence does not show that
// learner on standby, and a copy that does show a learner on standby need not ask it for a newer log. A demotion may
// never be committed, so only the entry after it sets the flag.
func (n *Node) withStandbys(members backend.Membership, c Change) backend.Membership {
	if !n.Levels().Active.Covers(LevelFences) {
		return members
	}
	for i := range members {
		switch m := &members[i]; {
		case slices.Contains(c.Promote, m.Host):
			m.Standby = false
		case m.Role == backend.Learner && (m.Since > n.log.last || slices.Contains(c.Demote, m.Host)):
			m.Standby = true
		}
	}
	return members
}

// mayDoWithout reports whether an election need not wait for a learner to say whether it has a newer log, however many
// other hosts are silent. A learner on standby cannot have been promoted without other hosts exposing this disk as old.
func (n *Node) mayDoWithout(learner backend.HostID) bool {
	m, _ := n.members.Find(learner)
	return m.Standby && n.restsOnFences()
}

// unconfirmedLearners yields the learners that may have been promoted since this log's end, even though no other host's
// notes (see fence.go) expose this disk as old. It skips the learners that have been asked, and have shown no newer
// log.
func (n *Node) unconfirmedLearners(yield func(backend.HostID) bool) {
	for host := range n.learners {
		c := n.roll.hosts[host]
		confirmed := c.answered != 0 && !n.hasForgotten(host) && !c.outdoes(n.log.lastPosition())
		if n.seat(host) != nil && !confirmed && !n.mayDoWithout(host) && !yield(host) {
			return
		}
	}
}

func (n *Node) hasUnconfirmedLearner() bool {
	for range n.unconfirmedLearners {
		return true
	}
	return false
}

// isUnchecked reports whether other hosts may yet report that this replica's disk is an old copy. As a learner, the
// replica then answers a candidate's question about its log (a roll call) as if its disk were known to be old. Since
// the disk was copied, it may have been promoted, and have promoted others as the leader.
func (n *Node) isUnchecked() bool {
	return n.standing == backend.Unproven && !n.host.MeetsFences && n.lacksAnswersOfTwo()
}
