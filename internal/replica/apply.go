package replica

import (
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// applier gives the state machine its work. One job at a time uses the machine, so it needs no lock, and a slow machine
// holds up no tick and no other group.
type applier struct {
	machine *machine.Machine
	busy    bool          // a job has the machine, or is loading entries for it
	applyBy time.Duration // unless 0, the time until which applying committed entries is delayed
	job     applyJob
	loaded  []backend.Entry
	tails   []*Tail

	// applied, level and kept are copies of the state machine's values as of its last job: its last applied index, its
	// feature level, and how far its own files had come when it was opened.
	applied uint64
	level   backend.Level
	kept    machine.Stamp
	// keptQuestion, unless 0, is a request for a read index, which must show that the group has committed all that the
	// state machine's files hold: see checkKeptCommitted.
	keptQuestion uint64
	// recentBytes is about how many bytes of entries the replica has applied in the last fifth of an election timeout.
	recentBytes int

	// queryable is zero unless queries may run concurrently with the state machine's other jobs.
	queryable  machine.Querier
	queries    []*queryJob // the concurrent queries that are running
	overlapped []*queryJob // the concurrent queries that have returned, and wait for the apply job that overlapped them
	// costlyReads is nil unless reads have lately had to queue, or had large results.
	costlyReads *costlyReads
	reopening
}

// applyJob applies entries, answers their proposals, and then runs queries.
type applyJob struct {
	replica *replica
	entries []backend.Entry
	// winners are this host's proposals that were committed as some of the entries, in the same order. Whoever sets
	// answered must answer them: the job once it has applied them, or the event loop once it has waited for too long.
	// Reads are claimed one by one through readsAnswered instead, since any one query may hang.
	winners       []*Proposal
	reads         []Read
	answered      atomic.Bool
	readsAnswered atomic.Int64
	// The job leaves its remaining reads for a later job once overdue is set, or once largeBytes, the size of its large
	// results, reaches a limit: see read_turns.go.
	overdue    atomic.Bool
	largeBytes int
	// queryingAt, unless 0, is the time of the first beat (slow tick) at which the job had answered a read.
	queryingAt time.Duration
	// outcomes has the result of each proposal in winners, in the same order.
	outcomes  []machine.Outcome
	startedAt time.Duration
	// capture means that the job finally captures the state for a snapshot, and checksum that it does so to hash the
	// state. At most one is set.
	capture, checksum bool
	// thin means that the snapshot omits the application's state: see thin.go.
	thin bool
	// cut, unless 0, identifies the earlier state that a backup wants: see Backup.Cut.
	cut uint64
	// replays means that the entries were read back from the store, so that applying them is background work.
	replays bool
	// singlyFrom, unless 0, is the index from which entries are applied one at a time, to find the one that fails.
	// failedAt is then that entry's index: see reopen.go.
	singlyFrom, failedAt uint64

	captured func(io.Writer) error
	fault    error
}

// feedMachine gives the state machine its next job, if it is free and there is one.
func (r *replica) feedMachine() {
	r.startQueries()
	if r.busy || r.holdsDivergedState() || r.awaitsReopening() || r.node.BlankOnDisk() {
		return // A bootstrap may yet be discarded, so a blank replica must stamp no files.
	}
	kind := r.machine.Kind()
	if first := r.node.Snapshot(); r.applied < first.Index && first.Blob == 0 && kind.Open == nil && r.broken == nil {
		r.machineReturned(r.machine.Restore(first, nil), first.Index) // An empty snapshot needs no read, and so no background job.
	}
	if r.applied < r.node.Snapshot().Index || (!r.machine.IsOpen() && (kind.Open != nil || kind.ConcurrentQueries || r.broken != nil)) {
		r.restore()
		return
	}
	j := &r.job
	stops := r.stopsBeforeFailure()
	if r.applied < r.node.Commit() && (!stops || r.applied+1 < r.failsAt) && !r.putOffApplying() {
		j.replays = r.loaded != nil
		j.entries = r.nextEntries()
	}
	if r.busy {
		return
	}
	if stops {
		j.entries = before(j.entries, r.failsAt)
	}
	var atMarker bool
	if j.entries, atMarker = r.cutAtMarker(j.entries); atMarker && r.holdsMarker(r.applied+uint64(len(j.entries))) {
		j.entries, atMarker = j.entries[:len(j.entries)-1], false
	}
	if len(j.entries) > 0 {
		j.winners = r.settle(j.entries, j.winners)
		r.awaitResults()
		if on := r.shard.config.OnCommit; on != nil && len(j.winners) > 0 {
			on(r.shard.host.Now - j.winners[0].startedAt)
		}
	}
	upTo := r.applied + uint64(len(j.entries))
	if !kind.ConcurrentQueries {
		j.reads = r.readyReads(upTo, math.MaxInt, j.reads)
	}
	j.checksum = atMarker && r.beginChecksum(upTo)
	if j.capture = r.beginSnapshot(upTo); j.capture {
		j.thin, j.cut = r.taking.header.Thin, r.cutOfCapture()
	}
	if len(j.entries) > 0 || len(j.reads) > 0 || j.capture {
		for _, p := range j.winners {
			j.outcomes = append(j.outcomes, machine.Outcome{Result: Result{Index: p.entry.Index}})
		}
		if r.broken != nil && len(j.winners) == 0 {
			j.singlyFrom = r.appliedWell + 1
		}
		j.replica, j.startedAt = r, r.shard.host.Now
		r.busy = true
		r.jobStarted()
		r.shard.jobs = append(r.shard.jobs, j)
	}
}

// putOffApplying reports whether a follower should wait for more committed entries before it applies any. Usually
// nobody waits for a follower's state machine, and each job costs as much as many entries.
func (r *replica) putOffApplying() bool {
	now := r.shard.host.Now
	if r.applyBy == 0 {
		r.applyBy = r.node.PutOffUntil()
	}
	if now < min(r.applyBy, r.usedUntil) && !r.machine.Kind().ApplyAtOnce && r.pendingBytes == 0 && len(r.tasks) == 0 && r.node.MayPutOff(r.shard.host.Limits.PutOffBytes) {
		return true
	}
	r.applyBy = 0
	return false
}

// nextEntries returns committed entries to apply, or starts to load them.
func (r *replica) nextEntries() []backend.Entry {
	if loaded := r.loaded; loaded != nil {
		r.loaded = nil
		return loaded
	}
	first := r.applied + 1
	entries, last := r.node.Committed(first, r.shard.host.Limits.ApplyBytes)
	if last = r.readableUpTo(last); last < first || !r.mayUseDisk() {
		return entries
	}
	if place := r.enter(background.Replay, r.awaited()); place != nil {
		r.busy, r.shard.replayingUntil = true, r.shard.host.In(raft.Patience)
		r.load(place, raft.Load{First: first, Last: last, MaxBytes: r.shard.host.Limits.LoadBytes}, func(entries []backend.Entry, err error) {
			r.busy = false
			if first < r.node.First() {
				return // a snapshot was installed meanwhile
			}
			if r.loaded = entries; err != nil {
				r.retryLater(err)
			}
		})
	}
	return entries
}

func (j *applyJob) Run() {
	defer j.replica.working.Add(-1)
	if j.replays {
		j.replica.shard.env.Yield()
	}
	m := j.replica.machine
	if j.fault = m.Open(); j.fault == nil && j.singlyFrom != 0 {
		j.fault = j.applySingly(m)
	} else if j.fault == nil {
		j.fault = m.Apply(j.entries, j.outcomes)
	}
	if j.answered.CompareAndSwap(false, true) {
		for i, p := range j.winners {
			if j.fault == nil {
				p.answer(j.outcomes[i].Result, refusals[j.outcomes[i].Refusal])
			} else {
				p.countError(ErrStopped)
				p.done(Result{}, unknown(j.fault))
			}
		}
		j.runQueries()
	}
	if j.cut != 0 && j.fault == nil && !m.IsDissolved() {
		j.captured, j.fault = m.CaptureAtCut(j.cut)
	} else if j.capture && j.fault == nil && !m.IsDissolved() {
		j.captured, j.fault = m.Capture(j.thin)
	} else if j.checksum && j.fault == nil && !m.IsDissolved() {
		j.captured, j.fault = m.CaptureChecksum()
	}
}

func (j *applyJob) runQueries() {
	m := j.replica.machine
	for i, q := range j.reads {
		var data []byte
		var err error
		switch {
		case j.fault != nil:
			err = stoppedBy(j.fault)
		case m.IsDissolved():
			err = ErrNoReplica
		default:
			if data, err, j.fault = m.Query(q.Context, q.Query); j.fault != nil {
				err = stoppedBy(j.fault)
			}
		}
		if !j.readsAnswered.CompareAndSwap(int64(i), int64(i+1)) {
			return
		}
		j.replica.shard.answerRead(&j.reads[i], Result{Data: data, Index: max(m.Applied(), m.Kept().Index)}, err)
		if j.endsTurn(&j.reads[i], len(data)) && j.fault == nil {
			return
		}
	}
}

// abandon fails the requests that a job has not answered yet. The job itself goes on running.
func (j *applyJob) abandon(err error) {
	if j.replica == nil {
		return
	}
	if j.answered.CompareAndSwap(false, true) {
		for _, p := range j.winners {
			p.countError(err)
			p.done(Result{}, unknown(err))
		}
	}
	j.abandonReads(err)
}

// abandonReads is abandon for the reads alone.
func (j *applyJob) abandonReads(err error) {
	for _, q := range j.reads[j.readsAnswered.Swap(int64(len(j.reads))):] {
		j.replica.shard.failRead(&q, err)
	}
}

// dropCapture makes the state machine release the state that a job has captured, if the shard has stopped before it
// could finish that job.
func (j *applyJob) dropCapture() {
	if j.captured != nil {
		var unwanted taking
		unwanted.cancelled.Store(true)
		_ = j.captured(&unwanted)
	}
}

// giveUpOnMachine fails the requests that wait for a state machine that is stuck. If another replica leads by now, it
// does so before the request timeout, since a retry there will get its answer.
func (r *replica) giveUpOnMachine() {
	s, j := r.shard, &r.job
	replaced := r.leader != 0 && !r.node.Leads() && s.host.Elapsed(raft.Timeout, j.startedAt)
	late := s.host.Now-j.startedAt >= s.config.RequestTimeout
	if j.replica != nil && (replaced || late) {
		if late || !j.answered.Load() { // A query that is merely slow gets the full request timeout.
			j.abandon(ErrUnavailable)
		}
		r.failProposals(ErrUnavailable, func(p *Proposal) bool { return p.entry.Index != 0 })
	}
}

func (j *applyJob) Finish() {
	r, logBytes := j.replica, j.replica.logBytes
	r.countLog(j.entries)
	if len(r.tails) > 0 {
		r.feedTails(j.entries)
	}
	r.recentBytes += int(r.logBytes - logBytes)
	if len(j.entries) > 0 {
		r.shard.movedAt = r.shard.host.Now
		r.timeBatch(j)
	}
	if j.capture {
		r.writeSnapshot(j.captured)
	} else if j.checksum {
		r.hashState(j.captured)
	}
	fault, upTo := j.fault, r.applied+uint64(len(j.entries))
	if j.failedAt != 0 {
		r.appliedWell, r.failsAt = j.failedAt-1, j.failedAt
	}
	r.takeBackReads(j, upTo)
	*j = applyJob{winners: emptied(j.winners), reads: emptied(j.reads), outcomes: emptied(j.outcomes)}
	r.machineReturned(fault, upTo)
	r.answerOverlapped()
	r.jobEnded()
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// machineReturned takes the machine back from a job that was to bring it up to index. fault is the job's error, or nil.
func (r *replica) machineReturned(fault error, index uint64) {
	r.busy = false
	if fault != nil {
		r.machineFailed(fault, index)
	}
	if !r.alive() || r.mustClose {
		return
	}
	r.applied = r.machine.Applied()
	r.settleRestored()
	r.noteOpened()
	r.node.Applied(r.applied)
	r.setLevel(r.level.Join(r.machine.Level())) // a reopened machine passes through earlier levels
	r.checkReopened()
	if r.machine.Kind().ConcurrentQueries {
		r.queryable = r.machine.Querier()
	}
	if r.machine.IsDissolved() {
		r.dissolve()
	}
}

// noteOpened runs after a job that may have opened the state machine. If its files hold entries beyond the known commit
// index, noteOpened asks for a read index, to check that those entries are really committed.
func (r *replica) noteOpened() {
	if r.kept != r.machine.Kept() {
		r.kept, r.keptQuestion = r.machine.Kept(), 0
		if r.kept.Index > r.node.Commit() {
			r.keptQuestion = r.node.AskRead()
		}
	}
}

// checkKeptCommitted quarantines the state machine's files if they go beyond what the group had committed after they
// were opened.
func (r *replica) checkKeptCommitted() {
	if answered, committed := r.node.ReadAnswer(); r.keptQuestion != 0 && r.keptQuestion <= answered {
		if r.keptQuestion = 0; committed < r.kept.Index {
			r.machineFailed(machine.Foreign("they end with entry %d, and the group has committed only %d", r.kept.Index, committed), committed)
		}
	}
}

// dissolve tells the other members that the group has been dissolved, and deletes this replica. The entry that
// dissolves the group must be committed.
func (r *replica) dissolve() {
	for _, member := range r.node.Members() {
		if member.Host != r.shard.host.ID {
			raft.Dissolution().Pack(r.node.Envelope(member.Host))
		}
	}
	r.remove(backend.Dissolved)
}
