package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A follower passes its proposals to the leader, and repeats them when the
// leader changes or is silent. It gives each a request id first, if the
// application has not, so that repeating is safe.

// forwarding is a proposal's passage from a follower to a leader, at either end.
type forwarding struct {
	// At the follower.
	number   uint64 // of its first attempt, which the answer to any attempt names
	resendAt time.Duration
	seq      uint64 // of the request id that this replica gave it, or 0
	open     bool   // it counts against the window

	// At the leader: the term that it was sent to, which is never 0.
	term uint64
}

type forwarder struct {
	lastAttempt uint64
	// lookedUpAt is the applied index at which answerFromOwnMachine last looked.
	lookedUpAt uint64
	// The request ids that this replica has given out: those up to finishedSeq
	// have ended, and open says which of the rest have not.
	finishedSeq uint64
	open        []bool
	// senders has the last attempt that this leader took from each follower.
	senders     []sender
	sendersTerm uint64
}

type sender struct{ boot, attempt uint64 }

// outcomes are what a MsgForwardReply can say, by number. The numbers are on the wire.
var outcomes = []error{nil, ErrResultLost, ErrBusy, ErrLevel, ErrTooOld, errAfterAhead, ErrInvalid, ErrIDReused, ErrDiskFull}

func (p *Proposal) fromFollower() bool { return p.forward != nil && p.forward.term != 0 }

// forwardToLeader sends a proposal to the leader, unless it must wait for the window or for a request id.
func (r *replica) forwardToLeader(p *Proposal) (sent bool) {
	if r.forwardedBytes >= r.window {
		return false
	}
	// The group remembers only so many requests of one client, and of all clients together.
	if limits := &r.shard.host.Limits; !hasID(p.entry.Data) && len(r.open) >= max(1, min(limits.SessionRecords, limits.Records/8)) {
		return false
	}
	r.lastAttempt++
	if p.forward == nil {
		p.forward = &forwarding{number: r.lastAttempt}
	}
	if !hasID(p.entry.Data) {
		r.giveID(p)
	}
	// A resend adds to whatever made the answer slow, so a large write waits longer for it.
	host := &r.shard.host
	p.forward.resendAt = host.Now + min(host.Span(raft.Timeout+p.transferTime()), max(host.ElectionTimeout, r.shard.config.RequestTimeout/2))
	at, _ := r.findForwarded(p.forward.number)
	r.forwarded = slices.Insert(r.forwarded, at, p)
	p.forward.open = true
	r.forwardedBytes += p.bytes
	p.sentAt, p.backlog = host.Now, r.forwardedBytes

	m := r.node.Send(r.leader, raft.MsgForward)
	m.Token, m.Index, m.Entries = r.lastAttempt, p.forward.number, []backend.Entry{p.entry}
	m.Require(r.kind, p.entry.Level)
	return true
}

// endAttempt gives back a proposal's part of the window, if it is forwarded.
func (r *replica) endAttempt(p *Proposal) {
	if p.forward != nil && p.forward.open {
		p.forward.open = false
		r.forwardedBytes -= p.bytes
	}
}

func (r *replica) findForwarded(number uint64) (int, bool) {
	return slices.BinarySearchFunc(r.forwarded, number, func(p *Proposal, number uint64) int {
		return cmp.Compare(p.forward.number, number)
	})
}

// giveID makes this boot of the replica the proposal's client.
func (r *replica) giveID(p *Proposal) {
	r.open = append(r.open, true)
	p.forward.seq = r.finishedSeq + uint64(len(r.open))
	id := RequestID{Client: r.boot, Seq: p.forward.seq, Done: r.finishedSeq + 1, After: r.node.HeardCommit()}
	command := p.entry.Data[1:]
	p.entry.Data = append(appendID(make([]byte, 0, maxIDBytes+len(command)), id, frees(p.entry.Data)), command...)
}

// takeBackID undoes giveID, for a proposal that is sure never to run under that id.
func (r *replica) takeBackID(p *Proposal) {
	r.finishID(p)
	_, command, _ := decodeRequest(&backend.Entry{Data: p.entry.Data}) // still compressed, if it was
	p.entry.Data, p.forward = append(appendID(nil, RequestID{}, frees(p.entry.Data)), command...), nil
}

// finishID notes that a proposal will not be sent again.
func (r *replica) finishID(p *Proposal) {
	if p.forward == nil || p.forward.seq == 0 {
		return
	}
	r.open[p.forward.seq-r.finishedSeq-1] = false
	for len(r.open) > 0 && !r.open[0] {
		r.open = r.open[1:]
		r.finishedSeq++
	}
}

// recallForwarded holds proposals again, to be sent afresh. They are older than those that are held already.
func (r *replica) recallForwarded(pick func(*Proposal) bool) {
	var recalled []*Proposal
	r.forwarded = slices.DeleteFunc(r.forwarded, func(p *Proposal) bool {
		if !pick(p) {
			return false
		}
		p.ambiguous = true
		r.endAttempt(p)
		recalled = append(recalled, p)
		return true
	})
	r.held = slices.Insert(r.held, 0, recalled...)
}

// resendLate sends again the writes whose answer is late. If one is late for a second time, the
// network may be choked with such repeats, so the window starts again from its least.
func (r *replica) resendLate() {
	r.recallForwarded(func(p *Proposal) bool {
		late := r.shard.host.Now >= p.forward.resendAt+r.queueTime()
		if late && p.ambiguous {
			r.shrinkWindow(0)
		}
		return late
	})
}

// resendAfterLoss follows a gap in the leader's appends. Forwarded writes share their
// connection, so those that are not answered by now are most likely lost as well.
func (r *replica) resendAfterLoss() {
	r.recallForwarded(func(p *Proposal) bool { return r.shard.host.Elapsed(raft.Beat+p.transferTime(), p.sentAt) })
}

// onForward takes each attempt at most once, and only in the term that it was
// sent to. So a refusal is final even if the network repeats the message.
func (r *replica) onForward(m *raft.Message) {
	if !r.node.Leads() || m.Term != r.node.Term() || len(m.Entries) != 1 || !r.firstSight(m) {
		return
	}
	e := m.Entries[0]
	if !isCommand(&e) || len(e.Data) > MaxCommandBytes+maxIDBytes {
		return
	}
	from, boot, number := m.From, m.Boot, m.Index
	r.admit(&Proposal{
		group: r.group, entry: backend.Entry{Kind: e.Kind, Level: e.Level, Data: e.Data}, forward: &forwarding{term: m.Term},
		done: func(result Result, err error) {
			outcome := slices.IndexFunc(outcomes, func(o error) bool { return errors.Is(err, o) })
			if outcome < 0 {
				return // the follower will try again
			}
			r.shard.env.Post(func() {
				reply := r.node.Send(from, raft.MsgForwardReply)
				// The message borrows Raft's fields: see MsgForwardReply.
				reply.Token, reply.LogTerm = number, boot
				reply.Commit, reply.Index, reply.Data = uint64(outcome), result.Index, result.Data
			})
		},
	})
}

func (r *replica) firstSight(m *raft.Message) bool {
	if r.sendersTerm != m.Term {
		r.senders, r.sendersTerm = nil, m.Term
	}
	i := slices.IndexFunc(r.senders, func(s sender) bool { return s.boot == m.Boot })
	if i < 0 {
		i, r.senders = len(r.senders), append(r.senders, sender{boot: m.Boot})
	}
	if m.Token <= r.senders[i].attempt {
		return false
	}
	r.senders[i].attempt = m.Token
	return true
}

// answerFromOwnMachine answers the forwarded writes that the leader is slow to answer, if this replica
// has applied them. So whenever the group commits, writes end, whatever ails the leader's state machine.
func (r *replica) answerFromOwnMachine() {
	if r.busy || r.broken != nil || len(r.forwarded) == 0 || !r.shard.host.Elapsed(raft.Beat, r.forwarded[0].startedAt) || r.lookedUpAt == r.applied {
		return
	}
	r.lookedUpAt = r.applied
	r.forwarded = slices.DeleteFunc(r.forwarded, func(p *Proposal) bool {
		result, found := r.machine.sessions.resultOf(&p.entry)
		if found {
			r.resizeWindow(p, p.bytes, raft.ForwardTime)
			r.release(p)
			p.answer(Result{Data: slices.Clone(result), Index: r.applied}, nil)
		}
		return found
	})
}

func (r *replica) onForwardReply(m *raft.Message) {
	i, found := r.findForwarded(m.Token)
	if !found || m.LogTerm != r.boot || m.Commit >= uint64(len(outcomes)) {
		return
	}
	p, outcome := r.forwarded[i], outcomes[m.Commit]
	if p.ambiguous && errors.Is(outcome, ErrBusy) {
		return // an earlier attempt may be what keeps the leader busy: ask again later
	}
	copy(r.forwarded[1:], r.forwarded[:i]) // it is nearly always the first
	r.forwarded = dropFront(r.forwarded, 1)
	r.endAttempt(p)
	if errors.Is(outcome, ErrTooOld) && p.forward.seq != 0 && !p.ambiguous {
		r.takeBackID(p) // other clients have crowded this replica's session out; the next id has a later After
		r.held = append(r.held, p)
		return
	}
	if outcome == nil {
		r.resizeWindow(p, p.bytes, raft.ForwardTime)
	} else if errors.Is(outcome, ErrBusy) {
		r.answeredAt = r.shard.host.Now
		r.shrinkWindow(p.backlog / 2) // what the leader refuses has crossed the network in vain
	}
	r.release(p)
	p.answer(Result{Data: slices.Clone(m.Data), Index: m.Index}, outcome)
}
