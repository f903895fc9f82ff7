package replica

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Read is a query that has not been answered yet.
type Read struct {
	// Unhindered lets the read pass a standing refusal: see hold.go.
	Unhindered bool
	// Context is given to the state machine. Nil means one that never ends.
	Context context.Context //nolint:containedctx // the read crosses goroutines
	Group   backend.GroupID
	Query   []byte
	Done    func(Result, error)
	// Stale answers from this replica's applied state, without asking the leader, once the applied index reaches
	// MinIndex.
	Stale    bool
	MinIndex uint64

	startedAt time.Duration
	readTurn
}

// Bytes is what the read counts for against MaxPendingBytes.
func (q *Read) Bytes() int { return len(q.Query) + 128 }

type waitingRead struct {
	Read
	// question is the request for a read index that the read waits for. Once it is answered, question is 0, and index
	// is the entry that must be applied first.
	question, index uint64
}

// Read admits a query, or refuses it. Either way, q.Done is eventually called with the outcome.
func (s *Shard) Read(q Read) {
	r, err := s.find(q.Group)
	if err == nil && !q.Unhindered {
		err = s.config.Gate.refusalOf(q.Group)
	}
	switch {
	case err != nil:
	case q.Stale && r.node.Standing() == backend.Stale:
		err = ErrUnavailable
	case !r.admitRead(&q):
		err = ErrBusy
	}
	if err != nil {
		s.failRead(&q, err)
		return
	}
	if q.Context == nil {
		q.Context = context.Background()
	}
	if r.withholds() {
		r.readAtLeader(q)
	} else {
		r.readHere(q)
	}
}

// readHere queues a read for this replica's own state machine.
func (r *replica) readHere(q Read) {
	q.startedAt = r.shard.host.Now
	r.countRequests(requestCounts{reads: 1})
	w := waitingRead{Read: q, index: q.MinIndex}
	if !q.Stale {
		w.question = r.node.AskRead()
	} else if q.MinIndex > r.node.Commit() {
		r.node.AskRead() // Nothing waits for the answer, but it brings the commit index sooner than the next heartbeat would.
	}
	r.charge(q.Bytes())
	r.reads = append(r.reads, w)
}

// readyReads removes the waiting reads that may be answered once the index applied is applied, and appends them to
// ready, up to limit. A linearizable read also waits until the log has confirmed every entry that the state machine's
// own files hold.
func (r *replica) readyReads(applied uint64, limit int, ready []Read) []Read {
	if len(r.reads) == 0 || r.node.Standing() == backend.Stale {
		return ready
	}
	if ready = r.takeReady(false, applied, limit, ready); r.costlyReads != nil { // see read_turns.go
		ready = r.takeReady(true, applied, min(limit, len(ready)+r.shard.host.Limits.Queries+2*r.costlyReads.lastTurn), ready)
	}
	return ready
}

func (r *replica) takeReady(costly bool, applied uint64, limit int, ready []Read) []Read {
	answered, index := r.node.ReadAnswer()
	waiting := r.reads[:0]
	for _, w := range r.reads {
		if w.question != 0 && w.question <= answered {
			w.question, w.index = 0, index
		}
		if w.costly == costly && w.question == 0 && w.index <= applied && (w.Stale || r.kept.Index <= applied) {
			if len(ready) < limit {
				r.charge(-w.Bytes())
				ready = append(ready, w.Read)
				continue
			}
			r.queueRead(&w.Read)
		}
		waiting = append(waiting, w)
	}
	clear(r.reads[len(waiting):])
	r.reads = waiting
	return ready
}

func (r *replica) expireReads() {
	r.paceReads()
	if s := r.shard; len(r.reads) > 0 {
		r.failReads(ErrUnavailable, func(w *waitingRead) bool {
			// A replica that lags gives up early, since another may have the index.
			return s.host.Now-w.startedAt >= s.config.RequestTimeout || w.MinIndex > r.applied && s.host.Elapsed(raft.Timeout, w.startedAt)
		})
	}
	for _, j := range slices.Concat(r.queries, r.overlapped) {
		if r.shard.host.Now-j.startedAt >= r.shard.config.RequestTimeout {
			j.abandon(ErrUnavailable)
		}
	}
}

func (r *replica) failReads(err error, pick func(*waitingRead) bool) {
	r.reads = slices.DeleteFunc(r.reads, func(w waitingRead) bool {
		if !pick(&w) {
			return false
		}
		r.charge(-w.Bytes())
		r.shard.failRead(&w.Read, err)
		return true
	})
}
