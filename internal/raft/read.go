package raft

import "github.com/afloat-raft/afloat/backend"

// This file finds the index that a linearizable read must wait for: the ReadIndex of the Raft thesis (section 6.4).
// There are no leases.
//
// A replica's request for a read index is called a question, and the answer to one question also serves all earlier
// ones. The leader answers with its commit index, once it has committed in its own term and a quorum has replied to a
// heartbeat sent after the question arrived. The leader numbers those rounds of heartbeats, and the asker numbers its
// questions within its boot, so no delayed or repeated message can answer a later question.

// asker tracks a replica's own requests for a read index (its questions). Always answered <= sent <= asked.
type asker struct {
	// asked, sent and answered are the numbers of the last request for a read index that was made, sent to the present
	// leader, and answered.
	asked, sent, answered uint64
	// index is the read index that the last answered request received.
	index uint64
	// overloaded means that the last reply came from a leader whose host was overloaded.
	overloaded bool
}

func (a *asker) ask() uint64 {
	a.asked++
	return a.asked
}

// waits reports whether some request for a read index has no answer yet.
func (a *asker) waits() bool { return a.answered < a.asked }

// askAgain causes the unanswered requests for a read index to be sent again.
func (a *asker) askAgain() { a.sent = a.answered }

// takeUnsent returns the number of the latest request for a read index, unless it has been sent already.
func (a *asker) takeUnsent() (question uint64, ok bool) {
	ok, a.sent = a.sent < a.asked, a.asked
	return a.asked, ok
}

// noteAnswer records the read index for a request (question), unless a later request has already been answered.
func (a *asker) noteAnswer(question, index uint64) {
	if question > a.answered {
		a.answered, a.index, a.sent = question, index, max(a.sent, question)
	}
}

// readRounds is a leader's state for confirming read indexes with rounds of heartbeats.
type readRounds struct {
	// current is the number of the round that heartbeats now carry. It never falls until the replica restarts.
	current uint64
	// waiting has the unanswered requests for a read index in their order of arrival, and so of their heartbeat rounds.
	waiting []question
}

// question is a request for a read index. boot identifies the start of the asking replica, and token the request. It is
// answered once a quorum has replied to the heartbeats numbered round, which had not been sent when the request
// arrived.
type question struct {
	from               backend.HostID
	boot, token, round uint64
}

// queue adds a request for a read index, to be confirmed by the next round of heartbeats. If limit requests are already
// waiting, it drops the new one, whose sender will repeat it.
func (r *readRounds) queue(from backend.HostID, boot, token uint64, limit int) {
	if len(r.waiting) < limit {
		r.waiting = append(r.waiting, question{from: from, boot: boot, token: token, round: r.current + 1})
	}
}

func (r *readRounds) begin()    { r.current++ }
func (r *readRounds) stepDown() { r.waiting = nil }

// dropAnswered removes the oldest count questions.
func (r *readRounds) dropAnswered(count int) { r.waiting = append(r.waiting[:0], r.waiting[count:]...) }

// AskRead requests a read index for a read that arrives now. It returns the number of the request, to be compared with
// ReadAnswer.
func (n *Node) AskRead() uint64 { return n.asker.ask() }

// ReadAnswer returns the number of the last AskRead request that was answered, and its read index. That index also
// serves all earlier requests.
func (n *Node) ReadAnswer() (question, index uint64) { return n.asker.answered, n.asker.index }

func (n *Node) askLeader() {
	if n.leader == 0 {
		return
	}
	switch question, unsent := n.asker.takeUnsent(); {
	case !unsent:
	case n.role == leader:
		n.queueQuestion(n.host.ID, n.boot, question)
	default:
		Read{Question: question}.Pack(n.Envelope(n.leader))
	}
}

func (n *Node) queueQuestion(from backend.HostID, boot, token uint64) {
	n.rounds.queue(from, boot, token, n.host.Limits.Questions)
}

// startRound sends heartbeats whose replies can be told from all earlier replies.
func (n *Node) startRound() {
	n.rounds.begin()
	n.observeSelf()
	n.broadcastHeartbeat()
}

// confirmReads starts a round of heartbeats for new requests for a read index, and answers the requests whose round a
// quorum has confirmed.
func (n *Node) confirmReads() {
	waiting := n.rounds.waiting
	if len(waiting) == 0 {
		return
	}
	if waiting[len(waiting)-1].round > n.rounds.current {
		n.startReadRound()
	}
	for i := 0; n.hasLate && i < len(waiting); i++ {
		if p := n.peer(waiting[i].from); p != nil {
			p.late = false // The follower's read waits for the entries, so stop holding them back.
		}
	}
	if !n.Established() {
		return
	}
	confirmed := n.quorumValue(waiting[0].round-1, func(p *peer) uint64 { return p.readRound })
	done := 0
	for ; done < len(waiting) && waiting[done].round <= confirmed; done++ {
		if q := waiting[done]; q.from == n.host.ID {
			n.asker.noteAnswer(q.token, n.commit)
		} else {
			ReadReply{Question: q.token, AskerBoot: q.boot, Commit: n.commit, Overloaded: n.host.Now < n.host.OverloadedUntil}.Pack(n.Envelope(q.from))
		}
	}
	n.rounds.dropAnswered(done)
}

func (n *Node) onReadReply(reply ReadReply) {
	if reply.AskerBoot == n.boot && reply.Question <= n.asker.asked {
		n.asker.noteAnswer(reply.Question, reply.Commit)
		n.asker.overloaded = reply.Overloaded
	}
}

// LeaderIsOverloaded reports whether this replica follows a leader whose last answer to a read said that its host is overloaded.
func (n *Node) LeaderIsOverloaded() bool {
	return n.asker.overloaded && n.role != leader && n.leader != 0
}
