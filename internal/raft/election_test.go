package raft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

func TestASilentLeaderIsReplacedInOneElection(t *testing.T) {
	w := newWorld(t, 5)
	w.elect(1)
	w.pass(time.Second)
	w.only(2, 3, 4, 5)
	w.pass(1200 * time.Millisecond)
	w.expect(w.leader() > 1 && w.at(w.leader()).term == 2, "the next term has a leader")
	w.expect(!w.at(1).Leads(), "the old leader has stepped down")
}

func TestAClosedConnectionStartsTheElectionAtOnce(t *testing.T) {
	w := newWorld(t, 5)
	w.elect(1)
	w.only(2, 3, 4, 5)
	for host := id(2); host <= 5; host++ {
		w.at(host).PeerDown(1)
	}
	w.pass(10 * time.Millisecond)
	w.expect(w.leader() > 1 && w.at(w.leader()).term == 2, "the next term has a leader")
}

func TestAWrongHintOrACutOffFollowerDisturbsNobody(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.at(2).PeerDown(1)
	w.pass(time.Second)
	w.only(1, 2)
	w.pass(5 * time.Second)
	w.heal()
	w.pass(time.Second)
	w.expect(w.at(3).leader == 1 && w.at(3).term == 1, "leader and term are as they were")
}

func TestALeaderWithAStalledDiskHandsOverOnlyToAFitterHost(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	for _, m := range w.members {
		m.host.Fitness = Stalled
	}
	w.pass(time.Second)
	for _, m := range w.members {
		m.host.Policy.SetLeaving(true)
	}
	w.pass(3 * time.Second)
	w.expect(w.at(1).Leads() && w.at(1).term == 1, "leadership does not circulate while all are slow")

	w.at(1).stalled = true
	w.propose(1, "x")
	w.at(3).host.Fitness = Fit
	w.at(3).host.Policy.SetLeaving(false)
	w.pass(300 * time.Millisecond)
	w.expect(w.leader() == 3, "the healthy follower takes over")
}

func TestAHandoverThatCannotFinishLetsWritesGoOn(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.alsoHold(MsgTakeOver)
	w.expect(w.at(1).HandOver(2), "the handover starts")
	w.pass(20 * time.Millisecond)
	w.expect(!w.at(1).Accepting(), "proposals are held")
	w.pass(600 * time.Millisecond)
	w.expect(w.at(1).Accepting(), "and are taken again")
}

func TestVotersDoNotWaitForACandidateWhoseConnectionClosed(t *testing.T) {
	w := newWorld(t, 5)
	w.elect(1)
	w.only(2, 3, 4, 5)
	w.alsoHold(MsgVoteReply)
	w.campaign(2)
	w.only(3, 4, 5)
	for host := id(3); host <= 5; host++ {
		w.at(host).PeerDown(2)
	}
	w.pass(100 * time.Millisecond)
	w.expect(w.leader() > 2, "one of the rest leads")
}

func TestALearnerThatWasNearlyPromotedBlocksNoElection(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.wipe(4)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.only()
	progress, _ := w.at(1).ChangeMembers(Change{Promote: []id{4}})
	w.settle()
	w.expect(progress == Appended, "host 1 alone takes host 4 for a voter")

	// Host 2 is elected, reaches only the learner, and dies.
	w.hold = func(m *Message) bool { return m.From == 1 || m.To == 1 || (m.Type == MsgAppend && m.To == 3) }
	w.elect(2)
	w.only(1, 3, 4)
	w.pass(10 * time.Second)
	w.expect(w.leader() != 0, "two of the three voters elect a leader")
}

func TestACandidateWaitsForTheVoteOfALastLeaderThatIsAlive(t *testing.T) {
	w := newWorld(t, 2)
	w.elect(1)
	w.restart(1)
	w.alsoHold(MsgVoteReply)
	w.campaign(2)
	term := w.at(2).Term()
	w.pass(200 * time.Millisecond) // a slow network, or a slow sync
	w.deliver(w.heldOf(MsgVoteReply)...)
	w.expect(w.at(2).Leads() && w.at(2).Term() == term, "it wins the term that it stood for")
}

// idle passes heartbeat intervals as a shard does when it has nothing else to do: without a Flush.
func (w *world) idle(beats int) (heartbeats int) {
	for range beats {
		for _, m := range w.members {
			m.host.Now += m.host.Span(Beat)
			m.host.Beats++
			m.Tick(true)
		}
		for host := range id(len(w.members)) { // the leader first, and then the replies
			w.at(host + 1).host.Outbox.Drain(func(to id, messages []Message) {
				for i := range messages {
					if messages[i].Type == MsgHeartbeat {
						heartbeats++
					}
					w.at(to).Step(&messages[i])
				}
			})
		}
	}
	return heartbeats
}

func TestARestingGroupKeepsItsLeaderAndReplacesItAsFastAsABusyOne(t *testing.T) {
	for phase := range beatsPerHeartbeat {
		w := newWorld(t, 5)
		w.elect(1)
		w.idle(20 + phase)
		w.expect(w.idle(10*beatsPerHeartbeat) == 10*4, "it rests")
		w.expect(w.at(1).Leads() && w.at(5).leader == 1 && w.at(5).term == 1, "rest causes no election")
		w.only(2, 3, 4, 5)
		w.pass(1200 * time.Millisecond)
		w.expect(w.leader() > 1 && w.at(w.leader()).term == 2, "the next term has a leader")
	}
}

func TestTwoCandidatesThatSplitAVoteDoNotStandTogetherAgain(t *testing.T) {
	for _, lastLeaders := range [][2]id{{1, 1}, {3, 2}, {1, 2}, {3, 1}} {
		w := newWorld(t, 3, []uint64{1}, []uint64{1}, []uint64{1})
		w.only()
		for i, host := range []id{2, 3} {
			w.at(host).lastLeader = lastLeaders[i]
			for range 3 {
				w.at(host).startElection(w.at(host).term + 1)
			}
		}
		gap := (w.at(2).delay() - w.at(3).delay()).Abs()
		w.expect(gap >= time.Second, "their next tries are an election timeout apart")
	}
}

func TestAPreVoteEndsWhenTheMembersChangeUnderIt(t *testing.T) {
	w := alone(t)
	n := w.at(2)
	n.startPreVote()
	n.append(backend.Entry{Index: 3, Term: 1, Kind: backend.EntryMembers, Data: backend.AppendMembership(nil, voters(1, 2, 3, 4))})
	w.deliver(Message{Type: MsgPreVoteReply, From: 3, To: 2, Term: 2, Boot: w.at(3).boot, Token: n.boot, Standing: backend.Proven, Ticket: firstTicket})
	w.expect(n.term == 1, "a majority of the former members starts no election")
}

func TestTheLateSyncOfALostElectionsOwnVoteCountsNoPreVotes(t *testing.T) {
	w := alone(t)
	n := w.at(2)
	n.stalled = true
	n.startPreVote()
	n.startElection(n.term + 1)
	w.deliver(Message{Type: MsgHeartbeat, From: 3, To: 2, Term: 2})
	n.resetAnswers() // as when its leader prepares it to take over
	n.peer(3).answer, n.peer(3).standing = granted, backend.Proven
	n.stalled = false
	w.settle()
	w.expect(!n.Leads(), "it does not become a second leader of the term")
}

// A pre-vote would have refused it too, but the voter's log may have grown since.
func TestAVoterRefusesACandidateWhoseLogIsOlder(t *testing.T) {
	for _, last := range []backend.Position{{Index: 1, Term: 1}, {Index: 9}, {Index: 2, Term: 1}} {
		w := alone(t)
		w.deliver(Message{Type: MsgVote, From: 3, To: 2, Term: 2, Boot: w.at(3).boot, Index: last.Index, LogTerm: last.Term})
		answers := w.heldOf(MsgVoteReply)
		w.expect(len(answers) == 1 && answers[0].Reject == (last.Index != 2), "only a log as new as its own gets the vote")
	}
}

func TestNoPreVoteIsGrantedForATermThatHasBegun(t *testing.T) {
	w := alone(t)
	w.at(2).becomeFollower(0)
	w.deliver(Message{Type: MsgPreVote, From: 3, To: 2, Term: 1, Boot: w.at(3).boot, Index: 2, LogTerm: 1})
	w.expect(w.heldOf(MsgPreVoteReply)[0].Reject, "it is refused")
}

// With a restored disk it may have forgotten that it voted for that leader.
func TestAFollowerGrantsNoVoteInItsLeadersTerm(t *testing.T) {
	w := alone(t)
	w.at(2).ballot.vote = 0
	w.deliver(Message{Type: MsgVote, From: 3, To: 2, Term: 1, Boot: w.at(3).boot, Index: 2, LogTerm: 1})
	w.expect(w.at(2).ballot.vote == 0, "it refuses")
}

// Otherwise a false alarm, long ago in the same term, lets the next election split.
func TestAVoterStandsBackAgainOnceItHasHeardItsLeaderAgain(t *testing.T) {
	w := newWorld(t, 5)
	w.elect(1)
	voter := w.at(3)
	for _, candidate := range []id{2, 4} {
		voter.PeerDown(1)
		last := voter.log.lastPosition()
		voter.Step(&Message{Type: MsgPreVote, From: candidate, To: 3, Term: 2, Index: last.Index, LogTerm: last.Term})
		w.expect(voter.deference.backed == candidate, "it stands back")
		w.pass(time.Second)
		w.expect(voter.leader == 1 && voter.term == 1, "it was a false alarm")
	}
}

// passWithLatency is pass for some hosts only, between which each message takes 5 ms. So their campaigns can cross.
func (w *world) passWithLatency(d time.Duration, hosts ...id) {
	w.hold = func(*Message) bool { return true }
	for range d / (5 * time.Millisecond) {
		due := slices.DeleteFunc(w.held, func(m Message) bool { return !slices.Contains(hosts, m.From) || !slices.Contains(hosts, m.To) })
		w.held = nil
		w.deliver(due...)
		w.pass(5 * time.Millisecond)
	}
}

// All three are needed. The last to suspect the leader has two requests before it, and grants both.
func TestVotersThatSuspectTheLeaderAtDifferentTimesDoNotSplitTheVote(t *testing.T) {
	for _, order := range [][]id{{3, 4, 5}, {3, 5, 4}, {4, 3, 5}, {4, 5, 3}, {5, 3, 4}, {5, 4, 3}} {
		for gap := 50 * time.Millisecond; gap < 400*time.Millisecond; gap += 5 * time.Millisecond {
			w := newWorld(t, 5)
			w.elect(1)
			for _, host := range order {
				w.at(host).PeerDown(1)
				w.passWithLatency(gap, order...)
			}
			w.passWithLatency(300*time.Millisecond, order...)
			stood := uint64(0)
			for _, host := range order {
				stood += w.at(host).host.Elections[CauseLeaderDown]
			}
			w.expect(stood == 1 && w.at(order[0]).leader > 2, fmt.Sprintf("one stands, and wins, if the hosts %v suspect it %v apart", order, gap))
		}
	}
}

func TestAPreCandidateDoesNotStandBackForARivalWhoseConnectionClosed(t *testing.T) {
	w := newWorld(t, 3, []uint64{1, 1}, []uint64{1}, []uint64{1})
	w.alsoHold(MsgPreVoteReply)
	w.campaign(1)
	w.only(2, 3)
	w.at(2).PeerDown(1)
	w.at(3).PeerDown(1)
	w.pass(100 * time.Millisecond)
	w.expect(w.leader() > 1, "the other two have elected one of themselves")
}

func TestASplitVoteIsTriedAgainWellWithinAnElectionTimeout(t *testing.T) {
	w := newWorld(t, 3)
	w.only(2, 3)
	w.alsoHold(MsgVote)
	w.at(2).startPreVote()
	w.at(3).startPreVote()
	for _, host := range []id{2, 3} {
		w.at(host).startElection(w.at(host).term + 1)
	}
	w.settle()
	w.only(2, 3)
	w.pass(500 * time.Millisecond)
	w.expect(w.leader() > 1 && w.at(w.leader()).term == 2, "the term after the split has a leader")
}

// Otherwise a host that is still restoring, or is about to stop, would win as often as any, and there would be a second pause.
func TestAFitVoterWinsWhateverItsRank(t *testing.T) {
	for unfit := id(2); unfit <= 3; unfit++ {
		w := newWorld(t, 3)
		w.elect(1)
		w.at(unfit).host.Fitness = Copying
		w.only(2, 3)
		w.pass(1200 * time.Millisecond)
		w.expect(w.leader() == 5-unfit, "the fit one leads")
	}
}

// Its log is as long as any, and it is back before the others have elected anyone. In a crash loop it would win every time.
func TestALeaderThatHasJustRestartedLetsTheOthersGoFirst(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.hold = func(m *Message) bool { return m.From != 1 && m.Type == MsgPreVote }
	w.restart(1)
	w.at(1).startPreVote()
	w.pass(100 * time.Millisecond)
	w.expect(w.leader() == 0, "it is refused")
	w.pass(time.Second)
	w.expect(w.leader() == 1, "it is elected once nobody else has been")
}

// The second in rank refuses the first an instant before it gives up the leader itself.
func TestFourVotersThatMissTheirLeaderTogetherNeedOneElection(t *testing.T) {
	w := founded(t, 5)
	four, term := []id{2, 3, 4, 5}, w.at(2).term
	slices.SortFunc(four, func(a, b id) int { return w.at(2).rank(a) - w.at(2).rank(b) })
	w.only(four...)
	w.alsoHold(MsgPreVoteReply)
	w.alsoHold(MsgVote)
	for _, host := range four[2:] {
		w.at(host).becomeFollower(0)
	}
	for _, host := range four[:2] {
		w.at(host).becomeFollower(0)
		w.at(host).startPreVote()
		w.settle()
	}
	w.deliver(w.heldOf(MsgPreVoteReply)...)
	votes := w.heldOf(MsgVote)
	isFarther := func(m Message) bool { return slices.Index(four, m.To) != slices.Index(four, m.From)+2 }
	w.deliver(slices.Concat(slices.DeleteFunc(slices.Clone(votes), isFarther), votes)...)
	w.only(four...)
	w.pass(3 * time.Second)
	w.expect(w.leader() > 1 && w.at(w.leader()).term == term+1, "one election is enough")
}

// The followers take most of a timeout to give host 1 up. Its links then open for an instant, and an entry reaches two of them,
// so their first candidate loses. Host 1 campaigns with the newest log, but hears them only in the next such instant.
func TestCutsThatKeepChangingPauseNoGroupOfFiveForTwoElectionTimeouts(t *testing.T) {
	const cut = 700 * time.Millisecond
	w, four := founded(t, 5), []id{2, 3, 4, 5}
	slices.SortFunc(four, func(a, b id) int { return w.at(2).rank(a) - w.at(2).rank(b) })
	w.only(four...)
	w.at(1).Propose(backend.EntryNoop, backend.FirstLevel, nil)
	w.pass(cut)
	late := slices.DeleteFunc(w.heldOf(MsgAppend), func(m Message) bool { return slices.Index(four, m.To) < 2 })
	w.at(1).Propose(backend.EntryNoop, backend.FirstLevel, nil)
	w.alsoHold(MsgVote)
	for _, host := range four {
		w.at(host).host.Policy.PathFailing(1)
		w.at(host).PathFailing(1)
	}
	w.at(four[0]).startPreVote()
	w.settle()
	votes := w.heldOf(MsgVote)
	w.hold = func(m *Message) bool { return m.To == 1 }
	w.deliver(slices.Concat(late, votes)...)
	w.expect(w.leader() == 0, "the first election fails")
	yield := w.at(1).host.Span(yieldTime + 2*Tick)
	w.pass(yield)
	w.at(1).startPreVote()
	w.pass(cut - yield)
	w.deliver(w.heldOf(MsgPreVoteReply)...)
	w.pass(2*time.Second - 2*cut)
	w.expect(w.leader() > 1, "a sound host leads")
}
