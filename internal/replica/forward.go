package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A follower forwards its proposals to the leader. It sends them again when the leader changes or the transport may
// have lost them, but never because the answer is slow. It first gives each proposal a request id, if the application
// has not, so that sending it again is safe.

// forwarding is the state of a forwarded proposal, at the follower or at the leader.
type forwarding struct {
	// number, seq and flight are used only at the follower that forwards the write.
	number uint64 // the number of the first attempt, which identifies the proposal in every answer
	seq    uint64 // the Seq of the request id that this replica gave the proposal, or 0
	flight flight

	// term is set only at the leader. It is the term that the proposal was sent to, which is never 0.
	term uint64
}

type forwarder struct {
	lastAttempt uint64
	// forwardedTo is the last leader and term that this replica knew of. It is kept while the replica has no leader, so
	// that wrongly suspecting a leader resends nothing.
	forwardedTo leadership
	// lookedUpAt is the applied index at which answerFromOwnMachine last looked for results.
	lookedUpAt uint64
	// finishedSeq and open track the request ids that this replica has assigned. All requests up to finishedSeq have
	// ended, and open[i] says whether request finishedSeq+1+i is still pending.
	finishedSeq uint64
	open        []bool
	// senders has the last attempt number that this leader has accepted from each start of a follower, in the term
	// sendersTerm, so that a duplicated message is ignored.
	senders     []sender
	sendersTerm uint64
	// taken has the forwarded proposals that this leader has accepted, and has yet to answer.
	taken map[proposalOf]bool
}

// proposalOf identifies a forwarded proposal by the start (boot) of the follower that sent it, and its number since
// that start.
type proposalOf struct{ boot, number uint64 }

type leadership struct {
	leader backend.HostID
	term   uint64
}

type sender struct{ boot, attempt uint64 }

// outcomes lists the errors that a MsgForwardReply can report. Their indexes are part of the wire format.
var outcomes = []error{nil, ErrResultLost, ErrBusy, ErrLevel, ErrTooOld, errAfterAhead, ErrInvalid, ErrIDReused, ErrDiskFull}

func (p *Proposal) fromFollower() bool { return p.forward != nil && p.forward.term != 0 }

// forwardToLeader sends a proposal to the leader, unless too many bytes are in flight, or too many of this replica's
// request ids are still open.
func (r *replica) forwardToLeader(p *Proposal) (sent bool) {
	// The group remembers only so many requests of one client, and of all clients together.
	if limits := &r.shard.host.Limits; !machine.HasID(p.entry.Data) && len(r.open) >= max(1, min(limits.SessionRecords, limits.Records/8)) {
		r.flow(p.class).wait()
		return false
	}
	flight, ok := r.takeOff(p)
	if !ok {
		return false
	}
	r.lastAttempt++
	if p.forward == nil {
		p.forward = &forwarding{number: r.lastAttempt}
	}
	if !machine.HasID(p.entry.Data) {
		r.giveID(p)
	}
	at, _ := r.findForwarded(p.forward.number)
	r.forwarded = slices.Insert(r.forwarded, at, p)
	p.forward.flight = flight

	m := r.node.Envelope(r.leader)
	write := raft.Forward{Entries: []backend.Entry{p.entry}, Proposal: p.forward.number, Attempt: r.lastAttempt, Overdue: p.insists() || r.backlog > 0}
	if write.Repeated = p.ambiguous; !p.ambiguous {
		write.TimeLeft = max(p.arrivedAt+p.allowed-r.shard.wall.Now-r.flightTime(p)/2, 1)
	}
	write.Pack(m)
	m.Require(r.kind, p.entry.Level)
	return true
}

// endAttempt releases a forwarded proposal's room in the admission windows.
func (r *replica) endAttempt(p *Proposal, gotThrough bool) {
	if p.forward != nil {
		r.land(&p.forward.flight, gotThrough)
	}
}

func (r *replica) findForwarded(number uint64) (int, bool) {
	return slices.BinarySearchFunc(r.forwarded, number, func(p *Proposal, number uint64) int {
		return cmp.Compare(p.forward.number, number)
	})
}

// giveID gives a proposal a request id, so that it can be sent again without running twice. The client id comes from
// the number of the replica's present start (boot). A host's replicas may have the same number, and when keys move, the
// ids from two groups may end up in one session table. So the client id also depends on the group.
func (r *replica) giveID(p *Proposal) {
	r.open = append(r.open, true)
	p.forward.seq = r.finishedSeq + uint64(len(r.open))
	client := max(1, r.boot+uint64(r.group)*0x9e3779b97f4a7c15)
	id := RequestID{Client: client, Seq: p.forward.seq, Done: r.finishedSeq + 1, After: r.node.HeardCommit() + r.machine.RequestBase()}
	p.entry.Data = machine.WithID(p.entry.Data, id)
}

// takeBackID undoes giveID, for a proposal that is sure never to run under that id.
func (r *replica) takeBackID(p *Proposal) {
	r.finishID(p)
	p.entry.Data, p.forward = machine.WithID(p.entry.Data, RequestID{}), nil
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

// recallForwarded moves the forwarded proposals back to the front of the held queue, since they are the oldest, so that
// they are sent again.
func (r *replica) recallForwarded() {
	for _, p := range r.forwarded {
		p.ambiguous = true
		r.endAttempt(p, false)
	}
	r.held, r.forwarded = append(r.forwarded, r.held...), nil
}

// Lost tells the shard that messages to or from a host may have been lost. Writes that were forwarded to that host are
// sent again.
func (s *Shard) Lost(host backend.HostID) {
	s.host.Lost(host)
	for r := range s.awake() {
		if r.forwardedTo.leader == host && len(r.forwarded) > 0 {
			r.recallForwarded()
			s.touch(r)
		}
	}
}

// onForward handles a write from a follower. It accepts each attempt at most once, and only in the term that it was
// sent to. So a refusal is final even if the network duplicates the message.
func (r *replica) onForward(m *raft.Message) {
	write := m.Forward()
	if !r.node.Leads() || m.Term != r.node.Term() || len(write.Entries) != 1 || !r.firstSight(m, write.Attempt) {
		return
	}
	e := write.Entries[0]
	if !machine.IsCommand(&e) || len(e.Data) > machine.MaxEntryBytes {
		return
	}
	from, id, taken := m.From, proposalOf{m.Boot, write.Proposal}, r.taken
	if taken[id] {
		return // an earlier attempt has arrived after all, and its answer will do
	}
	taken[id] = true
	r.admit(&Proposal{
		group: r.group, entry: backend.Entry{Kind: e.Kind, Level: e.Level, Data: e.Data},
		forward: &forwarding{term: m.Term}, overdue: write.Overdue, repeated: write.Repeated, allowed: write.TimeLeft,
		done: func(result Result, err error) {
			outcome := slices.IndexFunc(outcomes, func(o error) bool { return errors.Is(err, o) })
			r.shard.env.Post(func() {
				if delete(taken, id); outcome < 0 {
					return // The follower sends the write to the next leader, or times out at about the same time.
				}
				reply := raft.ForwardReply{Proposal: id.number, AskerBoot: id.boot, Outcome: uint64(outcome), Index: result.Index, Result: result.Data}
				reply.Pack(r.node.Envelope(from))
			})
		},
	})
}

func (r *replica) firstSight(m *raft.Message, attempt uint64) bool {
	if r.sendersTerm != m.Term {
		r.senders, r.sendersTerm, r.taken = nil, m.Term, map[proposalOf]bool{}
	}
	i := slices.IndexFunc(r.senders, func(s sender) bool { return s.boot == m.Boot })
	if i < 0 {
		i, r.senders = len(r.senders), append(r.senders, sender{boot: m.Boot})
	}
	if attempt <= r.senders[i].attempt {
		return false
	}
	r.senders[i].attempt = attempt
	return true
}

// awaitResults asks the session table to keep the results of this replica's forwarded writes for answerFromOwnMachine,
// however many results the next job produces.
func (r *replica) awaitResults() {
	for _, p := range r.forwarded {
		r.machine.Await(p.entry.Data)
	}
}

// answerFromOwnMachine answers the forwarded writes that the leader is slow to answer, if this replica has applied them
// itself. So whenever the group commits, writes are answered, even if the leader's state machine is stuck. It does not
// wait for the leader if the last job produced more results than the session table keeps, since the leader's queue may
// have no room for so many either.
func (r *replica) answerFromOwnMachine() {
	if r.busy {
		return
	}
	defer r.machine.EndAwait()
	if r.broken != nil || len(r.forwarded) == 0 || r.withholds() || r.lookedUpAt == r.applied {
		return
	}
	if !r.machine.HasDroppedResults() && !r.shard.host.Elapsed(raft.Beat, r.forwarded[0].startedAt) {
		return
	}
	r.lookedUpAt = r.applied
	r.forwarded = slices.DeleteFunc(r.forwarded, func(p *Proposal) bool {
		result, found := r.machine.ResultOf(&p.entry)
		if found {
			r.endAttempt(p, true)
			r.release(p)
			p.answer(Result{Data: slices.Clone(result), Index: r.applied}, nil)
		}
		return found
	})
}

func (r *replica) onForwardReply(m *raft.Message) {
	reply := m.ForwardReply()
	i, found := r.findForwarded(reply.Proposal)
	if !found || reply.AskerBoot != r.boot || reply.Outcome >= uint64(len(outcomes)) {
		return
	}
	p, outcome := r.forwarded[i], outcomes[reply.Outcome]
	if errors.Is(outcome, ErrRefused) && m.From != r.forwardedTo.leader {
		return // The write has since been sent to the next leader, which may apply it.
	}
	copy(r.forwarded[1:], r.forwarded[:i]) // The answered proposal is nearly always the first, so this copies little.
	r.forwarded = dropFront(r.forwarded, 1)
	r.endAttempt(p, !errors.Is(outcome, ErrBusy))
	if errors.Is(outcome, ErrTooOld) && p.forward.seq != 0 && !p.ambiguous {
		r.takeBackID(p) // Other clients have evicted this replica's session. A new id will have a later After.
		r.held = append(r.held, p)
		return
	}
	r.release(p)
	p.answer(Result{Data: slices.Clone(reply.Result), Index: reply.Index}, outcome)
}
