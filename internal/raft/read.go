package raft

import "github.com/afloat-raft/afloat/backend"

// reads finds the index that a linearizable read must wait for.
//
// A replica numbers its questions, and the answer to one serves all before it.
// The leader answers with its commit index, once it has committed in its own
// term and a quorum has replied to a heartbeat sent after the question arrived.
// Rounds are numbered by the leader within its term, and questions by the asker
// within its boot, so no delayed or repeated message can answer a later one.
type reads struct {
	asked, sent, answered uint64
	answer                uint64
	// answeredOverloaded means that the last answer came from a leader whose host was overloaded.
	answeredOverloaded bool

	readRound uint64
	questions []question
}

type question struct {
	from               backend.HostID
	boot, token, round uint64
}

// AskRead returns the number of the question that covers a read arriving now.
func (n *Node) AskRead() uint64 {
	n.asked++
	return n.asked
}

// ReadAnswer returns the last question answered, and the index that reads up to it must wait for.
func (n *Node) ReadAnswer() (question, index uint64) { return n.answered, n.answer }

func (n *Node) askLeader() {
	if n.sent >= n.asked || n.leader == 0 {
		return
	}
	n.sent = n.asked
	if n.role == leader {
		n.queueQuestion(n.host.ID, n.boot, n.asked)
	} else {
		Read{Question: n.asked}.Pack(n.Envelope(n.leader))
	}
}

func (n *Node) queueQuestion(from backend.HostID, boot, token uint64) {
	if len(n.questions) < n.host.Limits.Questions {
		n.questions = append(n.questions, question{from: from, boot: boot, token: token, round: n.readRound + 1})
	}
}

// startRound sends heartbeats whose replies can be told from all earlier ones.
func (n *Node) startRound() {
	n.readRound++
	n.observeSelf()
	n.broadcastHeartbeat()
}

// confirmReads starts a round for new questions, and answers those whose round a quorum has confirmed.
func (n *Node) confirmReads() {
	if len(n.questions) == 0 {
		return
	}
	if n.questions[len(n.questions)-1].round > n.readRound {
		n.startRound()
	}
	if !n.Established() {
		return
	}
	confirmed := n.quorumValue(n.questions[0].round-1, func(p *peer) uint64 { return p.readRound })
	done := 0
	for ; done < len(n.questions) && n.questions[done].round <= confirmed; done++ {
		if q := n.questions[done]; q.from == n.host.ID {
			n.noteAnswer(q.token, n.commit)
		} else {
			ReadReply{Question: q.token, AskerBoot: q.boot, Commit: n.commit, Overloaded: n.host.Now < n.host.OverloadedUntil}.Pack(n.Envelope(q.from))
		}
	}
	n.questions = append(n.questions[:0], n.questions[done:]...)
}

func (n *Node) onReadReply(reply ReadReply) {
	if reply.AskerBoot == n.boot && reply.Question <= n.asked {
		n.noteAnswer(reply.Question, reply.Commit)
		n.answeredOverloaded = reply.Overloaded
	}
}

// LeaderIsOverloaded reports whether this replica follows a leader that said so with its last answer.
func (n *Node) LeaderIsOverloaded() bool {
	return n.answeredOverloaded && n.role != leader && n.leader != 0
}

func (n *Node) noteAnswer(token, index uint64) {
	if token > n.answered {
		n.answered, n.answer, n.sent = token, index, max(n.sent, token)
	}
}
