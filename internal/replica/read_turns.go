package replica

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// What a query costs shows only once it has run, and committed writes wait for the job that runs it. So a job stops
// running queries (ends its turn) once their results are large, or once it has taken long. The reads that are
// left over are marked as costly, and so is any read whose query has recently had a large result. Costly reads queue
// behind the writes and the other reads.
//
// If results are large, costly reads are refused as writes are (admission.go): the first after it has queued for too
// long, and from then on at once, unless the queue is short.
// If the queries are only slow, those that are queued keep their places, and new ones are refused once one has queued
// for a quarter of the request timeout.

const (
	// turnFactor times Limits.ApplyBytes is the size of large results at which a job stops running queries.
	turnFactor = 4
	// knownQueries bounds the queries with large results that a replica remembers.
	knownQueries = 4096
	// queuedBeats bounds the queue of costly reads on an overloaded replica, to as many as it answers in this many
	// tenths of an election timeout.
	queuedBeats = 3
)

// readTurn records whether a read is costly, which means that it has had to queue or is expected to have a large
// result, and since when it has queued.
type readTurn struct {
	costly bool
	// large means that the read's result was large. The job that answers the read sets it.
	large bool
	// queuedAt, unless 0, is when the read was first ready, and had to wait for others.
	queuedAt time.Duration
}

// costlyReads is a replica's state for pacing reads that are slow or have large results. The replica has one only while
// such reads keep coming.
type costlyReads struct {
	// large has the checksums of the queries whose last result was large.
	large map[uint32]bool
	// lastTurn is how many reads the last job answered. The next job is given about twice as many costly reads.
	lastTurn int
	// answered counts the costly reads that were answered since the last beat (slow tick). While the overload lasts,
	// which is until overloadedUntil, allowance is how many more may be admitted before the next beat.
	answered, allowance     int
	usedAt, overloadedUntil time.Duration
}

func (r *replica) noteCostlyReads() *costlyReads {
	if r.costlyReads == nil {
		r.costlyReads = &costlyReads{large: map[uint32]bool{}}
	}
	r.costlyReads.usedAt = r.shard.host.Now
	return r.costlyReads
}

// admitRead reports whether the replica admits a read, and marks the read if its query is known to be costly. If an
// overloaded replica has seen no large result, its queries are slow instead, and nothing identifies the costly ones.
// All reads then count as costly.
func (r *replica) admitRead(q *Read) bool {
	if c, h := r.costlyReads, &r.shard.host; c != nil {
		q.costly = c.large[crc32.ChecksumIEEE(q.Query)]
		if h.Now < c.overloadedUntil && (q.costly || len(c.large) == 0) {
			if q.costly, c.allowance = true, c.allowance-1; c.allowance < 0 {
				c.overloadedUntil = h.In(raft.Timeout)
				return false
			}
		}
	}
	return r.hasRoom(small)
}

// queueRead notes that a read is ready, and has to wait for others.
func (r *replica) queueRead(q *Read) {
	if q.queuedAt == 0 {
		q.costly, q.queuedAt = true, r.noteCostlyReads().usedAt
	}
}

// endsTurn counts the result of one of a job's reads, and reports whether the job should leave its remaining reads for
// a later job. It runs on the job's goroutine.
func (j *applyJob) endsTurn(q *Read, resultBytes int) bool {
	limits := &j.replica.shard.host.Limits
	if q.large = resultBytes > limits.WindowBytes; q.large {
		j.largeBytes += resultBytes
	}
	return j.largeBytes >= turnFactor*limits.ApplyBytes || j.overdue.Load()
}

// takeBackReads runs after a job. It notes which of the answered reads were costly, and queues the unanswered ones
// again, as ready at index.
func (r *replica) takeBackReads(j *applyJob, index uint64) {
	n := int(j.readsAnswered.Load())
	if j.largeBytes > 0 || n < len(j.reads) {
		r.noteCostlyReads()
	}
	c := r.costlyReads
	if c == nil {
		return
	}
	c.lastTurn = n
	for i := range j.reads[:n] {
		c.noteAnswer(&j.reads[i])
	}
	var oldest []waitingRead
	for _, q := range j.reads[n:] {
		queued := q.costly
		r.queueRead(&q)
		if r.charge(q.Bytes()); queued {
			oldest = append(oldest, waitingRead{Read: q, index: index})
		} else {
			r.reads = append(r.reads, waitingRead{Read: q, index: index})
		}
	}
	r.reads = slices.Insert(r.reads, 0, oldest...)
	switch every := func(*waitingRead) bool { return true }; {
	case r.gone:
		r.failReads(ErrNoReplica, every)
	case r.stopped() != nil:
		r.failReads(r.refusal(), every)
	case j.overdue.Load(): // The last beat has not seen these reads.
		r.shedReads()
	}
}

func (c *costlyReads) noteAnswer(q *Read) {
	if q.costly {
		c.answered++
	}
	if len(c.large) >= knownQueries {
		clear(c.large)
	}
	if q.large {
		c.large[crc32.ChecksumIEEE(q.Query)] = true
	} else if q.costly {
		delete(c.large, crc32.ChecksumIEEE(q.Query))
	}
}

// cutQueriesShort tells the running job to leave its remaining reads once a beat has seen it run them, so that
// writes can pass, and so that the reads count as queued. It first lets the queries run for as long as the job took to reach them.
func (r *replica) cutQueriesShort() {
	switch j, now := &r.job, r.shard.host.Now; {
	case j.replica == nil || j.readsAnswered.Load() == 0:
	case j.queryingAt == 0:
		j.queryingAt = now
	case now-j.queryingAt >= j.queryingAt-j.startedAt:
		j.overdue.Store(true)
	}
}

// hangsInQuery reports whether a query has kept the state machine for the whole request timeout. Without writes, a
// leader does not fall behind for that, and yet it answers no other read.
func (r *replica) hangsInQuery() bool {
	j := &r.job
	return len(j.reads) > 0 && len(j.entries) == 0 && !j.capture && r.shard.host.Now-j.startedAt >= r.shard.config.RequestTimeout
}

// paceReads runs on each beat (slow tick). It cuts a long job short, refuses the reads that have queued for too long,
// and sets how many costly reads the next beat admits.
func (r *replica) paceReads() {
	h, c := &r.shard.host, r.costlyReads
	r.cutQueriesShort()
	if c == nil {
		return
	}
	waiting := r.shedReads()
	c.allowance, c.answered = max(queuedBeats*c.answered, 1)-waiting, 0
	if waiting == 0 && h.Elapsed(raft.Memory, max(c.usedAt, c.overloadedUntil)) {
		r.costlyReads = nil
	}
}

// shedReads acts on the reads that have queued for too long, and returns how many costly ones are left.
func (r *replica) shedReads() (waiting int) {
	h, limit := &r.shard.host, r.shard.config.RequestTimeout/4
	areLarge := r.costlyReads != nil && len(r.costlyReads.large) > 0
	if areLarge {
		limit = r.shard.pace(raft.QueueTime)
	}
	r.failReads(ErrBusy, func(w *waitingRead) bool {
		late := w.queuedAt != 0 && r.costlyReads != nil && h.Now-w.queuedAt >= limit
		if late {
			r.noteCostlyReads().overloadedUntil = h.In(raft.Timeout)
		}
		refused := late && areLarge
		if w.costly && !refused {
			waiting++
		}
		return refused
	})
	return waiting
}
