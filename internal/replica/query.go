package replica

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/machine"
)

// Most queries run in the job that applies entries, after it has applied them. For a kind with ConcurrentQueries, each
// query is a job of its own, which starts once its read index is applied.
//
// Such a query may also see entries that are applied while it runs. That is linearizable: they are committed, so any
// read that begins after this one ends waits for them too. But an Apply that fails may leave the state inconsistent,
// and the query may see that before the error is returned. So the query's answer is held until the apply job that was
// running when it ended has returned.

// queryJob runs one query concurrently with the state machine's other work.
type queryJob struct {
	replica  *replica
	querier  machine.Querier
	read     Read
	answered bool
	cancel   context.CancelFunc

	startedAt time.Duration
	// Only the job may use these fields until it finishes.
	data       []byte
	err, fault error
}

// startQueries starts a job for each read that is ready, up to the limit.
func (r *replica) startQueries() {
	if r.queryable.IsZero() || len(r.reads) == 0 {
		return
	}
	for _, q := range r.readyReads(r.applied, r.shard.host.Limits.Queries-len(r.queries)-len(r.overlapped), nil) {
		j := &queryJob{replica: r, querier: r.queryable, read: q, startedAt: r.shard.host.Now}
		j.read.Context, j.cancel = context.WithCancel(q.Context)
		r.queries = append(r.queries, j)
		r.jobStarted()
		r.shard.jobs = append(r.shard.jobs, j)
	}
}

func (j *queryJob) Run() {
	defer j.replica.working.Add(-1)
	if j.data, j.err, j.fault = j.querier.Query(j.read.Context, j.read.Query); j.fault != nil {
		j.err = stoppedBy(j.fault)
	}
}

func (j *queryJob) answer(result Result, err error) {
	if !j.answered {
		j.answered = true
		j.replica.shard.answerRead(&j.read, result, err)
	}
}

// abandon fails the read, and cancels the query's context.
func (j *queryJob) abandon(err error) {
	j.answer(Result{}, err)
	j.cancel()
}

func (j *queryJob) Finish() {
	r := j.replica
	j.cancel()
	r.queries = slices.DeleteFunc(r.queries, func(other *queryJob) bool { return other == j })
	r.overlapped = append(r.overlapped, j)
	if r.costlyReads != nil {
		r.costlyReads.noteAnswer(&j.read)
	}
	if j.fault != nil {
		r.machineFailed(j.fault, r.applied)
	}
	if r.job.replica == nil {
		r.answerOverlapped()
	}
	r.jobEnded()
}

// answerOverlapped answers the queries that have returned. If the machine has failed, they have been abandoned.
// The answer's index covers the entries that were applied while a query ran, since it may have seen those. It also
// covers those that the machine's files held when they were opened.
func (r *replica) answerOverlapped() {
	for _, j := range r.overlapped {
		j.answer(Result{Data: j.data, Index: max(r.applied, r.kept.Index)}, j.err)
	}
	r.overlapped = emptied(r.overlapped)
}

// stopQueries fails the concurrent queries that are running, and starts no more until a job returns the machine. It
// reports whether all of them have returned.
func (r *replica) stopQueries(err error) (ended bool) {
	r.queryable = machine.Querier{}
	for _, j := range slices.Concat(r.queries, r.overlapped) {
		j.abandon(err)
	}
	return len(r.queries) == 0
}
