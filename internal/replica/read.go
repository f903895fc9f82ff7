package replica

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Read is a query on its way.
type Read struct {
	// Context is given to the state machine. Nil means one that never ends.
	Context context.Context //nolint:containedctx // the read crosses goroutines
	Group   backend.GroupID
	Query   []byte
	Done    func(Result, error)
	// Stale answers from whatever is applied, without asking anyone.
	Stale bool
}

// Bytes is what the read counts for against MaxPendingBytes.
func (q *Read) Bytes() int { return len(q.Query) + 128 }

type waitingRead struct {
	Read
	startedAt time.Duration
	// question is the one that must be answered; then it is 0, and index is what must be applied.
	question, index uint64
}

// Read takes on a query.
func (s *Shard) Read(q Read) {
	r, err := s.find(q.Group)
	switch {
	case err != nil:
	case q.Stale && r.node.Standing() == backend.Stale:
		err = ErrUnavailable
	case !r.hasRoom():
		err = ErrBusy
	}
	if err != nil {
		q.Done(Result{}, err)
		return
	}
	if q.Context == nil {
		q.Context = context.Background()
	}
	w := waitingRead{Read: q, startedAt: s.host.Now}
	if !q.Stale {
		w.question = r.node.AskRead()
	}
	r.charge(q.Bytes())
	r.reads = append(r.reads, w)
}

// readyReads takes up to limit of the reads that may be answered once an index is applied.
// A linearizable one also waits until the log has borne out the state machine's own files.
func (r *replica) readyReads(applied uint64, limit int, ready []waitingRead) []waitingRead {
	if len(r.reads) == 0 || r.node.Standing() == backend.Stale {
		return ready
	}
	answered, index := r.node.ReadAnswer()
	waiting := r.reads[:0]
	for _, w := range r.reads {
		if w.question != 0 && w.question <= answered {
			w.question, w.index = 0, index
		}
		if w.question == 0 && w.index <= applied && (w.Stale || r.kept.Index <= applied) && len(ready) < limit {
			r.charge(-w.Bytes())
			ready = append(ready, w)
		} else {
			waiting = append(waiting, w)
		}
	}
	clear(r.reads[len(waiting):])
	r.reads = waiting
	return ready
}

// takeBackReads puts the reads that a job has left at the head of the queue.
func (r *replica) takeBackReads(left []waitingRead) {
	for i := range left {
		r.charge(left[i].Bytes())
	}
	r.reads = slices.Insert(r.reads, 0, left...)
}

func (r *replica) expireReads() {
	if s := r.shard; len(r.reads) > 0 {
		r.failReads(ErrUnavailable, func(w *waitingRead) bool { return s.host.Now-w.startedAt >= s.config.RequestTimeout })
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
		w.Done(Result{}, err)
		return true
	})
}
