package raft

import (
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// From LevelFences a leader promotes a learner only after a fence: most of the fleet has synced a note of how far the leader's store has
// come (see package runs). Writes go on meanwhile. A copy of that store from before the fence is then found out, though several hosts
// are silent. A later copy has the learner in its log, with its seat and not on standby, and waits for that learner's own answer.
// So a replica at that level
// need not wait for all but one of the hosts: see lacksAnswers. test/spec/keepers is a model of these rules.

// LevelFences is the first protocol level that no build without fences can serve.
var LevelFences = backend.Level{Protocol: 3, App: 1}

// ErrFencing means that a fence has yet to end.
var ErrFencing = errors.New("the fence is under way")

// Fence returns nil once it has passed, ErrFencing until then, or why it has failed. It never blocks.
type Fence func() error

// fencing is a leader's latest fence, which began when its log was synced up to an index.
type fencing struct {
	upTo    uint64
	outcome Fence
	// awaitedAt is when a change last waited for it.
	awaitedAt time.Duration
}

// awaitFence reports whether a fence covers the last entry that this leader has appended for the protocol. It begins one if need be.
//
// That includes the learner's seat, and this term's first entry. An earlier copy would vote for a deposed leader's log that has dropped the learner.
func (n *Node) awaitFence() (bool, error) {
	// Another log may have activated the level that is only pending in this one.
	if n.host.BeginFence == nil || !n.log.levelsAt(n.log.last).Pending.Covers(LevelFences) {
		return true, nil
	}
	if n.log.synced < n.announceAt {
		return false, nil
	}
	// A failure that no change was waiting for says nothing of the present one, whose operator may have named the dead hosts since.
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

// restsOnFences reports whether this replica's host has the answers that a fence calls for, and every later leader has fenced.
func (n *Node) restsOnFences() bool {
	return n.host.MeetsFences && n.log.showsFences()
}

// showsFences reports whether the log by itself shows that LevelFences was committed. An activation that is not may be lost, and the
// level withdrawn. A start knows of no commit beyond its snapshot, but each change of members or level shows that the one before is
// committed. So a leader follows that activation with another such entry: see activateLevel.
func (l *log) showsFences() bool {
	return l.levelsAt(max(l.lastChange(), 1) - 1).Active.Covers(LevelFences)
}

// withStandbys marks the learners that a change adds or has demoted as on standby, and takes that mark from those that it promotes.
//
// A promotion thus follows an entry in which its learner has no mark, and then a fence. So a copy that passes the fence has no mark for
// that learner, and one that has the mark need not ask it. A demotion may never be committed, so only the next entry gives the mark.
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

// mayDoWithout reports whether an election needs no answer from a learner, whatever else is silent.
func (n *Node) mayDoWithout(learner backend.HostID) bool {
	m, _ := n.members.Find(learner)
	return m.Standby && n.restsOnFences()
}

// unconfirmedLearners yields the learners that may have been promoted after a fence that this log has passed, and have not shown otherwise.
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

// isUnchecked reports whether this replica's own disk may yet be found old. As a learner it then answers a roll call as a stale one does,
// since it may have been promoted, and have fenced as the leader, since that disk was copied.
func (n *Node) isUnchecked() bool {
	return n.standing == backend.Unproven && !n.host.MeetsFences && n.lacksAnswersOfTwo()
}
