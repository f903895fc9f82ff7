package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica whose state is not trusted yet (on probation) forwards its reads to the leader, which runs each as it would
// one of its own. The read begins at the leader after it began here, and ends there before it ends here, so it is as
// linearizable as any other. A read changes nothing, so it may be sent any number of times. If the leader's build does
// not support forwarded reads, none is sent, and the reader is told to try another host.

// The outcomes of a MsgQueryReply. The numbers are on the wire.
const (
	queryAnswered = iota
	queryFailed   // The result is the text of the state machine's error.
	queryShed
	queryTooLarge
)

// maxRemoteReadBytes bounds a query and its result, so that each fits a message.
const maxRemoteReadBytes = 16 << 20

// remoteRead is a read that waits for the leader's answer.
type remoteRead struct {
	Read
	number            uint64
	sentTo            leadership
	startedAt, sentAt time.Duration
	reply             *raft.QueryReply
}

// remoteReads holds the reads that a shard's replicas have forwarded to their leaders, by number.
type remoteReads struct {
	lastRemoteRead uint64
	remoteRead     map[uint64]*remoteRead
}

// readAtLeader forwards to the leader a read that this replica may not answer from its own state.
func (r *replica) readAtLeader(q Read) {
	s := r.shard
	if s.lastRemoteRead++; s.remoteRead == nil {
		s.remoteRead = map[uint64]*remoteRead{}
	}
	read := &remoteRead{Read: q, number: s.lastRemoteRead, startedAt: s.host.Now}
	s.remoteRead[read.number] = read
	r.charge(q.Bytes())
	r.tasks = append(r.tasks, runningTask{Task: Task{step: read.step}, cancelled: func() error { return nil }, done: func(err error) {
		delete(s.remoteRead, read.number)
		if r.charge(-q.Bytes()); err != nil {
			s.failRead(&q, err)
		} else {
			read.finish(r)
		}
	}})
}

// step sends the read to each new leader, and again if it may have been lost. It is Done once the read has a reply, or needs none.
func (q *remoteRead) step(r *replica, _ bool) (raft.Progress, error) {
	s, leader := r.shard, leadership{r.leader, r.term}
	switch {
	case r.stopped() != nil:
		return raft.Waiting, r.refusal()
	case q.reply != nil || !r.withholds():
		return raft.Done, nil
	case s.host.Now-q.startedAt >= s.config.RequestTimeout || q.Context.Err() != nil:
		return raft.Waiting, ErrUnavailable
	case r.leader == 0 || r.leader == s.host.ID:
	case !s.takesQueries(r.leader) || len(q.Query) > maxRemoteReadBytes:
		return raft.Waiting, stoppedBy(ErrProbation)
	case leader != q.sentTo || s.host.Elapsed(raft.Timeout, q.sentAt):
		q.sentTo, q.sentAt = leader, s.host.Now
		m := r.node.Envelope(r.leader)
		// A read with a MinIndex is sent as a linearizable read. That index was committed before the read began, so
		// such a read covers it.
		raft.Query{Number: q.number, Stale: q.Stale && q.MinIndex == 0, Query: q.Query}.Pack(m)
		m.Require(r.kind, raft.LevelQuery)
	}
	return raft.Waiting, nil
}

func (q *remoteRead) finish(r *replica) {
	local := q.Read
	local.Query = slices.Clone(q.Query) // The transport may still be sending the first copy, and a state machine may change what it is given.
	switch {
	case q.reply == nil:
		r.readHere(local)
	case q.reply.Outcome == queryAnswered:
		r.shard.answerRead(&q.Read, Result{Data: q.reply.Result, Index: q.reply.Index}, nil)
	case q.reply.Outcome == queryFailed:
		// Only an error's text can be sent, but the reader may test the error with errors.Is. So run the query here
		// too, and return this replica's own error if it has the same text.
		local.Done = func(_ Result, err error) {
			if text := string(q.reply.Result); err == nil || err.Error() != text {
				err = errors.New(text)
			}
			q.Done(Result{}, err)
		}
		r.readHere(local)
	case q.reply.Outcome == queryShed:
		r.shard.failRead(&q.Read, ErrBusy)
	default:
		r.shard.failRead(&q.Read, stoppedBy(ErrProbation))
	}
}

// onQuery runs a read that a peer has forwarded. If this replica refuses it for any reason but overload, it sends no
// reply: the peer tries the next leader, or times out at about the same time.
func (r *replica) onQuery(m *raft.Message) {
	ask, from, boot := m.Query(), m.From, m.Boot
	if _, member := r.node.Members().Find(from); !member {
		return
	}
	r.shard.Read(Read{Group: r.group, Query: slices.Clone(ask.Query), Stale: ask.Stale, Done: func(result Result, err error) {
		reply := raft.QueryReply{Number: ask.Number, AskerBoot: boot, Index: result.Index, Result: result.Data}
		switch {
		case errors.Is(err, ErrBusy):
			reply.Outcome = queryShed
		case errors.Is(err, ErrRefused):
			return
		case err != nil:
			reply.Outcome, reply.Result = queryFailed, []byte(err.Error())
		}
		if len(reply.Result) > maxRemoteReadBytes {
			reply.Outcome, reply.Result = queryTooLarge, nil
		}
		r.shard.env.Post(func() {
			m := r.node.Envelope(from)
			reply.Pack(m)
			m.Require(r.kind, raft.LevelQuery)
		})
	}})
}

func (r *replica) onQueryReply(m *raft.Message) {
	reply := m.QueryReply()
	if q := r.shard.remoteRead[reply.Number]; q != nil && q.Group == r.group && reply.AskerBoot == r.boot && q.reply == nil {
		reply.Result = slices.Clone(reply.Result)
		q.reply = &reply
	}
}

// takesQueries reports whether this host and another can exchange a MsgQuery and its reply.
func (s *Shard) takesQueries(peer backend.HostID) bool {
	needed := raft.LevelQuery.Protocol
	return s.config.Protocol >= needed && (s.config.ProtocolOf == nil || s.config.ProtocolOf(peer) >= needed)
}
