package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A forced recovery can lose acknowledged writes, so it first makes sure that the group cannot go on by itself. The
// group's new history (incarnation) then begins with a snapshot of this replica's state, and no log. So every later
// member gets that very state, wherever it came from.

var errRecovering = errors.New("the group is being recovered from this replica")

// recovery is a replica's state during a forced recovery. It is kept from the first probe of the other members until
// the group's new history begins.
type recovery struct {
	// random is the number that identifies this recovery's probes.
	random uint64
	// next is the id (incarnation) of the history that the recovery is to begin.
	next backend.Incarnation
	// departed are the members that the caller knows to have left the group since this replica's log ended. Replies
	// from their tombstones are ignored.
	departed []backend.HostID
	// voters says, for each host that has answered, whether it may vote.
	voters map[backend.HostID]bool
	// answers has the latest reply of each replica.
	answers map[backend.HostID]raft.Message
	// better, unless 0, is a host that has answered with a newer log.
	better backend.HostID
	// leader is the last leader that any replica has reported, and leaderAt is when. Until one is reported, leaderAt is
	// when the probes began.
	leader                       backend.HostID
	startedAt, leaderAt, probeAt time.Duration
	// firstTentative is the first index that was not known to be committed when the replica stopped taking part in its
	// group. The recovery applies the entries from there on too, but may yet be interrupted.
	firstTentative uint64
}

// Recover recovers a group by force. It makes this replica the only member of a new history (incarnation), which
// replaces every history that it knows of. It refuses if a majority of the voters answers and may vote, or if a replica
// with a newer log answers. It also needs a whole election timeout in which nobody knows of a leader.
func Recover(random uint64, clock time.Time) Task {
	return recoverTask(random, nil, func(r *replica) backend.Incarnation {
		latest, members := r.node.Incarnation(), r.node.Members()
		for _, made := range r.shard.recoveries[r.group] {
			if made.Replaces(latest) {
				latest = made
			}
		}
		rank := slices.IndexFunc(members, func(m backend.Member) bool { return m.Host == r.shard.host.ID })
		return latest.Recovered(latest.NextEpoch(clock, rank, len(members)))
	})
}

// RecoverAs is Recover for a caller that has chosen the id of the new history, and knows which of this replica's
// members have left the group. It also works on a replica that an earlier recovery has superseded.
func RecoverAs(random uint64, next backend.Incarnation, departed ...backend.HostID) Task {
	task := recoverTask(random, slices.Clone(departed), func(*replica) backend.Incarnation { return next })
	task.recoversAs = next
	return task
}

func (r *replica) mayRecoverAs(next backend.Incarnation) bool {
	return next.Replaces(r.node.Incarnation()) && !r.shard.recoveries.GaveUp(r.group, next)
}

func recoverTask(random uint64, departed []backend.HostID, choose func(*replica) backend.Incarnation) Task {
	var own *recovery
	return Task{needsNoRecord: true, step: func(r *replica, started bool) (raft.Progress, error) {
		now := r.shard.host.Now
		switch {
		case started && r.node.Leads() && r.node.Established():
			return raft.Done, nil
		case started:
			return raft.Waiting, nil
		case r.diverged != nil: // It has diverged since the probes began, and the new incarnation would begin with that state.
			return raft.Waiting, r.refusal()
		case r.node.Empty() || r.node.Blank():
			return raft.Waiting, fmt.Errorf("this replica holds nothing to recover the group from: %w", ErrInvalid)
		case own == nil:
			next := choose(r)
			if !r.mayRecoverAs(next) {
				return raft.Waiting, fmt.Errorf("incarnation %s does not replace %s, or the last on record: %w", next, r.node.Incarnation(), ErrInvalid)
			}
			own = &recovery{
				random: random, next: next, departed: departed, startedAt: now, leaderAt: now,
				voters: map[backend.HostID]bool{}, answers: map[backend.HostID]raft.Message{},
			}
			r.recovery = own
		case r.recovery != own:
			return raft.Waiting, fmt.Errorf("a later call is recovering the group: %w", ErrInvalid)
		}
		if needed, err := r.probe(); !needed || !r.mayWithdraw() {
			return raft.Waiting, err
		}
		r.withdraw()
		return raft.Appended, nil
	}}
}

// probe asks the other members whether the group can go on, and reports whether it is now known to need a recovery. It
// returns an error once the recovery must be refused.
func (r *replica) probe() (needed bool, err error) {
	h, rc := &r.shard.host, r.recovery
	if h.Now >= rc.probeAt {
		rc.probeAt = h.In(raft.Beat)
		r.node.Probe(rc.random)
	}
	rc.voters[h.ID] = r.node.Standing() != backend.Stale
	r.noteLeaderForRecovery(r.node.Leader())
	switch {
	case r.unrecorded(): // An unrecorded survivor is its own majority, but serves nobody.
	case r.node.IsMajority(func(host backend.HostID) bool { return rc.voters[host] }), r.node.CouldElectOlder(rc.answers):
		return false, fmt.Errorf("a majority of the group's voters answers, so it needs no recovery; "+
			"if they elect nobody after a reboot, vouch for their hosts; if some run on old disks that the group has replaced, stop those instead: %w", ErrInvalid)
	case rc.leaderAt-rc.startedAt >= h.Span(raft.LostLeaderTime):
		return false, fmt.Errorf("host %d leads the group, or is already recovering it, so it needs no recovery: %w", rc.leader, ErrInvalid)
	case !h.Elapsed(raft.Timeout, rc.leaderAt):
		return false, nil
	case rc.better != 0:
		return false, fmt.Errorf("host %d has a newer log, or has seen one; recover the group where that is, or stop that host first: %w", rc.better, ErrInvalid)
	}
	if !h.Accepted { // The store may be the folder beneath an unmounted volume that holds more.
		return false, raft.NotAccepted([]backend.HostID{h.ID})
	}
	return true, nil
}

func (r *replica) noteLeaderForRecovery(leader backend.HostID) {
	if leader != 0 {
		r.recovery.leader, r.recovery.leaderAt = leader, r.shard.host.Now
	}
}

// answerProbe answers a RecoveryProbe. If the state machine's files hold more than the log, it sends a second reply
// with their position. That reply has Left set, as a tombstone's does, but differs in having a term.
func (r *replica) answerProbe(m *raft.Message) {
	r.node.AnswerProbe(m)
	if files := r.filesBeyondLog(); files.Index != 0 && !m.RecoveryProbe().RollCall {
		raft.RecoveryProbeReply{Number: m.RecoveryProbe().Number, Left: true, Last: files}.Pack(r.node.Envelope(m.From))
	}
}

func (r *replica) onProbeReply(m *raft.Message) {
	if rc, reply := r.recovery, m.RecoveryProbeReply(); rc != nil && reply.Number == rc.random {
		mayVote, better := r.node.WeighProbeReply(m, r.filesBeyondLog())
		if reply.Left && reply.Last.Term == 0 && slices.Contains(rc.departed, m.From) {
			return
		}
		if rc.voters[m.From] = rc.voters[m.From] || mayVote; better {
			rc.better = m.From
		}
		if !reply.Left {
			rc.answers[m.From] = *m
		}
		r.noteLeaderForRecovery(reply.Leader)
	}
}

// mayWithdraw reports whether the replica is ready to stop taking part in its group, and be recovered by force. The
// state machine must have applied all that is known to be committed. Any later entry makes its files unusable if the
// recovery is interrupted, so the store must first have a full snapshot from which to rebuild them. That holds even for
// a state machine without Sync, since an earlier build may have left a snapshot that omits its state.
func (r *replica) mayWithdraw() bool {
	if r.node.WasApplied(r.kept.Position); r.busy || r.applied < r.node.Commit() {
		return false
	}
	if r.machine.Kind().Open == nil || r.filesOutrunLog() || r.node.Commit() == r.node.Last() {
		return true
	}
	r.requestSnapshot(need{full: true})
	current := r.node.Snapshot()
	return !current.Thin && r.shard.store.HasSaved(r.group, current.Blob)
}

// filesOutrunLog reports whether the state machine's files end with an entry that the log lacks, as after a
// power loss. Those files hold more than the log does, and the log's last entries may be ones that were replaced.
func (r *replica) filesOutrunLog() bool { return r.kept.Index > r.node.Commit() }

// filesBeyondLog returns the position of the last entry in the state machine's files, if the files are sound and the
// log lacks that entry. Otherwise it returns zero.
func (r *replica) filesBeyondLog() backend.Position {
	if r.broken != nil || !r.filesOutrunLog() || r.node.Holds(r.kept.Position) {
		return backend.Position{}
	}
	return r.kept.Position
}

// withdraw stops the replica's part in the group's old history, for a forced recovery. Any entry of the log may have
// been acknowledged, so all of them are now applied, unless the state machine's files hold more than the log.
func (r *replica) withdraw() {
	r.shard.config.Logger.Warn("recovering the group by force; writes that this replica lacks are lost", "group", r.group)
	r.recovery.firstTentative = r.node.Commit() + 1
	r.machine.BeginRecovery(r.recovery.firstTentative)
	r.node.Withdraw(!r.filesOutrunLog())
	r.keptQuestion = 0
	r.failProposals(r.refusal(), func(*Proposal) bool { return true })
	r.failReads(r.refusal(), func(*waitingRead) bool { return true })
	r.cancelSnapshot()
	r.endTransfers()
}

// abortRecovery stops a replica in the middle of a forced recovery. Its store is as it was, so a restart brings it back
// into the group's old history.
func (r *replica) abortRecovery(why error) {
	r.fail(fmt.Errorf("the recovery has failed, and has changed nothing; restart the host: %w", why))
}

// finishRecovery writes the snapshot with which a forced recovery begins the group's new history, once the replica has
// applied all that it will.
func (r *replica) finishRecovery() {
	if r.blocked() { // A withdrawn replica can ask no peer for a repair.
		r.abortRecovery(r.damage.Err)
	}
	if !r.alive() || r.busy || r.broken != nil || r.applied < r.node.Commit() || r.taking != nil || r.pull != nil || !r.mayCreateSnapshot() {
		return
	}
	place := r.enter(background.Snapshot, true)
	if place == nil {
		return
	}
	writer := r.createSnapshot(place, r.snapshotBound())
	if writer == nil {
		return
	}
	m := r.machine
	header := r.node.RecoveryHeader(m.Kept().Index, backend.Level{App: m.Kept().Level})
	m.SkipToFiles(header.Levels)
	var err error
	r.busy = true
	r.background(func() { err = writeOrigin(m, writer, &header, r.stream(nil, writer, place)) }, func() {
		place.Leave()
		r.shard.afterSync(writer.Release) // By then the replica's stored state refers to the blob, or never will.
		switch r.busy = false; {
		case !r.alive():
		case machine.NeedsReopening(err):
			r.machineFailed(err, r.applied)
		case err != nil:
			r.createLater(fmt.Errorf("write the recovered group's snapshot: %w", err))
		default:
			// The state machine is now behind the snapshot, so it is restored from it, which also marks its files as
			// belonging to the new history.
			r.node.Recover(header, r.recovery.next.Epoch())
			r.recovery = nil
			m.EndRecovery(r.node.Incarnation())
		}
	})
}
