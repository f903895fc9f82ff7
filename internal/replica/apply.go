package replica

import (
	"bytes"
	"io"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// applier feeds the state machine. One job at a time has the machine, so it needs
// no lock, and a slow one holds up no tick and no other group.
type applier struct {
	machine machine
	busy    bool          // a job has the machine, or is loading entries for it
	applyBy time.Duration // unless 0, how long committed entries are being put off
	job     applyJob
	loaded  []backend.Entry

	// These are the machine's, as of its last job.
	applied uint64
	level   backend.Level
	past    past

	cleared bool // it has been told to delete a past that no log vouches for
}

// applyJob applies entries, answers their proposals, and then runs queries.
type applyJob struct {
	replica *replica
	entries []backend.Entry
	winners []*Proposal // in the order of their entries
	reads   []Read
	capture bool

	captured func(io.Writer) error
	fault    error
}

// feedMachine gives the state machine its next job, if it is free and there is one.
func (r *replica) feedMachine() {
	if r.busy {
		return
	}
	if r.applied < r.node.Snapshot().Index || (r.machine.sm == nil && r.machine.kind.Open != nil) {
		r.restore()
		return
	}
	j := &r.job
	if r.applied < r.node.Commit() && !r.putOffApplying() {
		j.entries = r.nextEntries()
	}
	if r.busy {
		return
	}
	if len(j.entries) > 0 {
		j.winners = r.settle(j.entries, j.winners)
		if on := r.shard.config.OnCommit; on != nil && len(j.winners) > 0 {
			on(r.shard.host.Now - j.winners[0].startedAt)
		}
	}
	upTo := r.applied + uint64(len(j.entries))
	j.reads = r.readyReads(upTo, j.reads)
	j.capture = r.beginSnapshot(upTo)
	if len(j.entries) > 0 || len(j.reads) > 0 || j.capture {
		j.replica, r.busy = r, true
		r.running++
		r.shard.jobs = append(r.shard.jobs, j)
	}
}

// putOffApplying reports whether committed entries should wait for more. Nobody
// waits for a follower's state machine, as a rule, and each job costs as much as many entries.
func (r *replica) putOffApplying() bool {
	now := r.shard.host.Now
	if r.applyBy == 0 {
		r.applyBy = now + r.shard.host.HeartbeatInterval()/2
	}
	if now < r.applyBy && r.pendingBytes == 0 && len(r.tasks) == 0 && r.node.MayPutOff(r.shard.host.Limits.PutOffBytes) {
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
	if last = r.readableUpTo(last); last >= first && r.mayUseDisk() && r.enter(gateReplay) {
		r.busy, r.shard.replayingUntil = true, r.shard.host.Now+r.shard.host.ElectionTimeout/2
		r.load(gateReplay, first, last, r.shard.host.Limits.ApplyBytes, func(entries []backend.Entry, err error) {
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
	m := &j.replica.machine
	j.fault = m.open()
	winners := j.winners
	for i := 0; i < len(j.entries) && j.fault == nil; i++ {
		e := &j.entries[i]
		wins := len(winners) > 0 && winners[0].entry.Index == e.Index
		if wins && e.Index <= m.kept {
			j.fault = m.aheadOfGroup(e.Index)
			break
		}
		result, refusal, fault := m.apply(e)
		if j.fault = fault; fault == nil && wins {
			if hasID(e.Data) {
				result = bytes.Clone(result) // the session table keeps the original, for retries
			}
			winners[0].answer(Result{Data: result, Index: e.Index}, refusal)
			winners = winners[1:]
		}
	}
	for _, p := range winners {
		p.done(Result{}, unknown(j.fault))
	}
	for _, q := range j.reads {
		switch {
		case j.fault != nil:
			q.Done(Result{}, ErrStopped)
		case m.dissolved:
			q.Done(Result{}, ErrNoReplica)
		default:
			q.Done(Result{Data: m.sm.Query(q.Query), Index: m.applied}, nil)
		}
	}
	if j.capture && j.fault == nil && !m.dissolved {
		j.captured = m.capture()
	}
}

func (j *applyJob) Finish() {
	r := j.replica
	r.countLog(j.entries)
	if j.capture {
		r.writeSnapshot(j.captured)
	}
	fault := j.fault
	clear(j.winners)
	clear(j.reads)
	*j = applyJob{winners: j.winners[:0], reads: j.reads[:0]}
	r.machineReturned(fault)
	r.jobEnded()
}

// machineReturned takes the machine back from a job.
func (r *replica) machineReturned(fault error) {
	r.busy = false
	if fault != nil {
		r.fail(fault)
	}
	if !r.alive() {
		return
	}
	r.applied, r.past = r.machine.applied, r.machine.past()
	r.node.Applied(r.applied)
	r.setLevel(r.machine.levels.Active)
	if r.machine.dissolved {
		for _, member := range r.node.Members() {
			if member.Host != r.shard.host.ID {
				r.node.Send(member.Host, raft.MsgRemoved).Index = backend.Dissolved
			}
		}
		r.remove(backend.Dissolved)
	}
}
