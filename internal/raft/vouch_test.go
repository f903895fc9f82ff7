package raft

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// giveUpNewerLogs restarts those of some hosts whose status says that they wait for a newer log which they were shown before their vouching.
func (w *world) giveUpNewerLogs(hosts ...id) {
	w.settle()
	for _, host := range hosts {
		if strings.Contains(w.at(host).Status().Withholds, "to go on without that log, restart host") {
			w.restart(host)
		}
	}
}

// Host 2 is moved to another machine while host 3 is down. The operator's word is true when it is given.
func TestAnOriginalIsNotProvenOnceItsCopyHasBeenVouchedForAndHasServed(t *testing.T) {
	for name, vouch := range map[string]bool{"control": false, "vouched": true} {
		t.Run(name, func(t *testing.T) {
			w := founded(t, 3)
			original := w.at(2).disk.clone()
			w.only()
			w.restore(2, original)
			w.pass(3 * time.Second)
			if vouch {
				w.at(2).Vouch()
				w.expect(w.serves(1, 2), "the vouching revives the group")
			}
			w.heal()
			w.pass(10 * time.Second) // all three are up, and healthy
			w.expect(w.serves(1, 2), "the copy commits a write")
			w.only()
			delete(w.members, 2)
			w.startOn(2, original) // its machine has not rebooted, so its mark is intact
			w.expect(!w.serves(2, 3), "the original lacks that write, and makes no quorum with a voter that lacks it too")
		})
	}
}

func TestRepeatingAVouchingDoesNotUndoIt(t *testing.T) {
	for name, again := range map[string]bool{"control": false, "repeated": true} {
		t.Run(name, func(t *testing.T) {
			w := missedRejoin(t, 3)
			w.expect(!w.serves(2, 3), "two unproven voters wait")
			w.at(2).Vouch()
			w.at(3).Vouch()
			w.alsoHold(MsgAppend) // host 2 is slow to catch up
			w.pass(3 * time.Second)
			w.expect(w.at(3).Leads(), "the vouching has given the group a leader")
			if again {
				w.at(2).Vouch()
				w.settle()
			}
			w.expect(w.serves(2, 3), "the group serves once host 2 has caught up")
		})
	}
}

func TestAReplicaSaysThatItIsProvenOnceItIsVouchedFor(t *testing.T) {
	w := missedRejoin(t, 3)
	w.expect(!w.serves(2, 3), "two unproven voters wait")
	w.at(2).Vouch()
	w.pass(2 * time.Second)
	w.expect(w.at(3).peer(2).standing == backend.Proven, "the only candidate that can win counts it")
	w.expect(w.at(2).Standing() == backend.Proven, "status no longer names it")
}

func TestACandidateThatHearsNobodyDoesNotSpoilAVouching(t *testing.T) {
	w := missedRejoin(t)
	w.hold = func(m *Message) bool { return m.To == 1 }
	for range 5 {
		w.pass(3 * time.Second)
		w.at(2).Vouch()
		w.at(3).Vouch()
	}
	w.giveUpNewerLogs(2, 3)
	w.pass(5 * time.Second)
	w.expect(w.leader() != 0, "two of three, which are vouched for and hear each other, elect a leader")
}

func TestAVouchingTakesTheRecordOfItsSeatFromTheNewestLogThatStillAsks(t *testing.T) {
	older, newer, newest := firstPosition, backend.Position{Index: 8, Term: 3}, backend.Position{Index: 9, Term: 4}
	quote := func(began, proof, last backend.Position) Message {
		return Message{Type: MsgPreVote, From: 3, To: 2, Term: 5, Index: last.Index, LogTerm: last.Term, Ticket: backend.Ticket{Began: began, Proof: proof}}
	}
	for name, tc := range map[string]struct {
		first, second Message
		between       time.Duration
		want          backend.Position
	}{
		"an older log than its own": {second: quote(firstPosition, newer, older), want: firstPosition},
		"another seat":              {second: quote(newer, newer, newer), want: firstPosition},
		"two candidates":            {quote(firstPosition, newest, newest), quote(firstPosition, newer, newer), 0, newest},
		"one that has gone silent":  {quote(firstPosition, newest, newest), quote(firstPosition, newer, newer), 2 * time.Second, newer},
	} {
		w := founded(t, 3)
		w.only()
		w.deliver(tc.first)
		w.pass(tc.between)
		w.deliver(tc.second)
		w.at(2).Vouch()
		w.settle()
		stored := w.at(2).disk
		w.expect(stored.Ticket.Proof == tc.want, fmt.Sprintf("with %s it takes %v", name, tc.want))
		w.expect(stored.Term >= tc.want.Term, "no leader of an earlier term can give it a Rejoin")
	}
}

// Hosts reboot and are vouched for at random, while links fail. No disk is old.
func TestOneVouchingByStatusRevivesAnyBareMajority(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			voters := 2 + random.IntN(4)
			w := founded(t, id(voters))
			for range random.IntN(60) {
				w.disturb(random)
			}
			var up []id
			for _, i := range random.Perm(voters)[:voters/2+1] {
				up = append(up, id(i+1))
			}
			if !w.serves(up...) {
				for _, host := range up {
					if w.at(host).Standing() == backend.Unproven {
						w.at(host).Vouch()
					}
				}
				if !w.serves(up...) {
					w.giveUpNewerLogs(up...)
				}
				w.expect(w.serves(up...), fmt.Sprint("the hosts ", up, " serve"))
			}
			w.wantCounting(voters, "once all are back")
			for _, m := range w.members { // two voters can spare neither
				w.expect(m.Standing() == backend.Proven && (voters == 2 || !m.ticket.Vouched), "a Rejoin has ended every vouching")
			}
		})
	}
}

func (w *world) disturb(random *rand.Rand) {
	switch host := id(1 + random.IntN(len(w.members))); random.IntN(10) {
	case 0, 1:
		w.restore(host, w.at(host).disk)
	case 2:
		w.restart(host)
	case 3, 4:
		w.at(host).Vouch()
		w.settle()
	case 5:
		cut, slow := random.Uint64()&random.Uint64(), random.Uint64()
		w.hold = func(m *Message) bool {
			link := uint64(1) << (6*m.From + m.To)
			return cut&link != 0 || (slow&link != 0 && len(m.Entries) > 0)
		}
	case 6:
		if leader := w.leader(); leader != 0 && w.at(leader).Accepting() {
			w.propose(leader, fmt.Sprint(random.Int()))
		}
	default:
		w.pass(time.Duration(random.IntN(1500)) * time.Millisecond)
	}
}

// Every disk is put back, twice. What each lost history has written may live on in a state machine's files.
func TestAGroupOnOldDisksDoesNotElectTheSameTermsAgain(t *testing.T) {
	for name, putBack := range map[string]func(*world, id, image){
		"all three vote":       (*world).restore,
		"they are vouched for": func(w *world, host id, d image) { w.restore(host, d); w.at(host).Vouch() },
		"disks are trusted":    func(w *world, host id, d image) { w.startOn(host, d); w.at(host).host.TrustsDisk = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := founded(t, 3)
			old, term := []image{w.at(1).disk.clone(), w.at(2).disk.clone(), w.at(3).disk.clone()}, w.at(1).term
			w.elect(2)
			w.expect(w.at(2).term == term+1, "proven voters elect the very next term")
			for range 2 {
				clear(w.committed)
				for i, d := range old {
					putBack(w, id(i+1), d)
				}
				w.elect(2) // the world fails if a term has a second leader
			}
		})
	}
}

func TestAVouchingIsNotUndoneByARejoinThatOnlyAVoterWhichHasJustGoneCouldCommit(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	w.restore(2, w.at(2).disk)
	w.at(2).Vouch()
	w.expect(w.serves(1, 2), "one vouching is enough")
}

// Host 1 is away while hosts 2 and 3 elect a leader. Those two are then put back, and host 1 is not.
func TestACandidateThatWasNotPutBackDoesNotElectATermThatItsVotersHaveForgotten(t *testing.T) {
	for _, hasVoted := range []bool{false, true} {
		w := founded(t, 3)
		if hasVoted { // then only its voters can make it doubt the terms
			w.only(2, 3)
			w.elect(2)
			w.heal()
			w.pass(3 * time.Second)
			w.only(1, 3)
			w.elect(1)
			w.heal()
			w.pass(3 * time.Second)
		}
		old := map[id]image{2: w.at(2).disk.clone(), 3: w.at(3).disk.clone()}
		w.only(2, 3)
		w.elect(2)
		clear(w.committed)
		w.heal()
		for host, d := range old {
			w.startOn(host, d)
		}
		for _, m := range w.members {
			m.host.TrustsDisk = true
		}
		w.elect(1) // the world fails if a term has a second leader
	}
}

// putBackBesideAFrozenLeader returns a world whose first leader has missed all of term 2, and finds its followers on old disks.
func putBackBesideAFrozenLeader(t *testing.T, putBack func(*world, id, image)) *world {
	w := founded(t, 3)
	old := map[id]image{2: w.at(2).disk.clone(), 3: w.at(3).disk.clone()}
	w.only(2, 3)
	w.elect(2)
	clear(w.committed)
	for host, d := range old {
		putBack(w, host, d)
	}
	return w
}

// The world fails if a term has a second leader.
func TestALeaderThatWasFrozenUntilAfterAVouchingLetsNoTermBeElectedAgain(t *testing.T) {
	for name, replace := range map[string]func(w *world){
		"an election": func(w *world) { w.wantCounting(3, "once all have met"); w.elect(3) },
		"a handover":  func(w *world) { w.expect(w.serves(1, 2) && w.at(1).HandOver(2), "it hands over") },
		"a stop":      func(w *world) { w.expect(w.serves(1, 2), "it serves"); w.at(1).Resign() },
	} {
		t.Run(name, func(t *testing.T) {
			w := putBackBesideAFrozenLeader(t, func(w *world, host id, d image) { w.restore(host, d); w.at(host).Vouch() })
			replace(w)
			w.wantCounting(3, "in the end")
			for _, m := range w.members {
				w.expect(m.term > 2 && !m.ticket.Vouched, "the forgotten term is behind it, and the vouching has ended")
			}
		})
	}
}

// The original of a vouched copy is a danger until a Rejoin has ended the vouching. Operators are told that it has, once every member is healthy.
func TestAGroupIsNotCalledHealthyWhileTheRejoinThatEndsAVouchingWaitsForItsQuorum(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	w.restore(2, w.at(2).disk)
	w.at(2).Vouch()
	w.expect(w.serves(1, 2), "the vouching revives the group")
	w.campaign(1)
	w.expect(w.serves(1, 2), "it has a leader that was elected after the vouching")
	lead := w.at(w.leader())
	w.hold = func(m *Message) bool { return m.Type == MsgHeartbeatReply && m.From == 3 && lead.syncRound != 0 }
	w.pass(time.Second)
	w.expect(lead.healthy(lead.peer(3)) && w.at(2).ticket.Vouched, "host 3 is back, and has yet to answer for the Rejoin")
	w.expect(!lead.Status().Members[1].Healthy, "host 2 is not called healthy")
	w.wantCounting(3, "in the end")
	w.expect(lead.Status().Members[1].Healthy && !w.at(2).ticket.Vouched, "it is once the vouching has ended")
}

// Under TrustDisk, voters that were put back look to a leader that was frozen just like voters that have restarted.
func TestALeaderThatWasFrozenLetsNoTermBeElectedAgainThoughDisksAreTrusted(t *testing.T) {
	w := putBackBesideAFrozenLeader(t, func(w *world, host id, d image) { w.startOn(host, d); w.at(host).host.TrustsDisk = true })
	w.wantCounting(3, "once all have met")
	w.elect(3) // the world fails if a term has a second leader
}

func TestALeaderThatWasFrozenHandsOverToNoTermThatWasElectedThoughDisksAreTrusted(t *testing.T) {
	w := putBackBesideAFrozenLeader(t, func(w *world, host id, d image) { w.startOn(host, d); w.at(host).host.TrustsDisk = true })
	w.wantCounting(3, "once all have met")
	w.expect(w.at(1).HandOver(3), "it hands over")
	w.wantCounting(3, "after the handover") // the world fails if a term has a second leader
	term := w.at(3).term
	w.elect(2)
	w.expect(w.at(2).term == term+1, "voters that have voted since they started elect the very next term")
}

// Host 4 was vouched for under this leader, and so counts towards no Rejoin. Host 3 answers, so the leader does not step down for it.
func TestAVoterWhoseDiskHangsDoesNotHoldBackARejoinAfterAVouching(t *testing.T) {
	w := founded(t, 5)
	w.only(1, 2, 4)
	w.pass(2 * time.Second)
	w.restore(4, w.at(4).disk)
	w.at(4).Vouch()
	w.expect(w.serves(1, 2, 4), "the vouching keeps the leader in office")
	w.at(3).stalled = true
	w.restore(5, w.at(5).disk)
	w.expect(w.serves(1, 2, 3, 4, 5) && w.at(5).Standing() == backend.Proven, "host 5 is proven again")
}

// tookBackItsRejoin returns a world in which host 3 is dead. Host 2 has rebooted, and has led. Host 1 alone has its Rejoin, which it is about to take back.
func tookBackItsRejoin(t *testing.T) (w *world, hasCut func() bool) {
	w = founded(t, 3)
	w.restart(1)
	w.restore(2, w.at(2).disk)
	w.hold = func(m *Message) bool { return m.To == 3 && w.at(2).seat(2).Proof != firstPosition }
	w.elect(2)
	w.beat(2)
	rejoin := w.at(1).seat(2).Proof
	w.expect(rejoin.Index > w.at(2).commit, "host 1 has the Rejoin, which is not committed")
	w.only(1, 2)
	return w, func() bool { return w.at(1).Last() < rejoin.Index }
}

// The vouching takes the record that host 1 quotes, so that one must not cut it.
func TestOneVouchingIsEnoughWheneverItFollowsTheTakingBackOfARejoin(t *testing.T) {
	for wait := 1500 * time.Millisecond; wait < 4*time.Second; wait += 100 * time.Millisecond {
		w, _ := tookBackItsRejoin(t)
		w.pass(wait)
		w.at(2).Vouch()
		w.expect(w.serves(1, 2), fmt.Sprint("the vouching revives the group after ", wait))
	}
}

// The first vouching comes before host 1 has quoted the record, which then displaces host 2, and is cut.
func TestARepeatedVouchingDoesNotTakeARecordThatHasBeenCut(t *testing.T) {
	for name, hides := range map[string]Type{"a pre-vote shows the cut": MsgPreVoteReply, "a grant shows the cut": MsgPreVote} {
		t.Run(name, func(t *testing.T) {
			w, hasCut := tookBackItsRejoin(t)
			w.only()
			w.pass(1200 * time.Millisecond)
			w.at(2).Vouch()
			w.hold = func(m *Message) bool { return m.To == 3 || m.From == 3 || m.From == 1 && m.Type == hides && hasCut() }
			for i := 0; i < 1000 && !hasCut(); i++ {
				w.pass(5 * time.Millisecond)
			}
			w.pass(400 * time.Millisecond)
			w.expect(hasCut() && w.leader() == 0, "host 1 has cut the Rejoin, and nobody leads yet")
			w.at(2).Vouch()
			w.expect(w.serves(1, 2), "the vouching revives the group")
		})
	}
}
