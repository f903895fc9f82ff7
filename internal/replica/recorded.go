package replica

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

// The hosts that a recovery has given up may never meet its survivor. So the shard's owner can keep a record of recoveries, and tell
// every host. A replica of a history before the last on record stops. With Config.AwaitsRecord, a survivor serves only once its own
// history is the last. A recovery that is cut off has then acknowledged nothing, and the record has every history that has.
//
// So such a recovery does not count yet. Its survivor tells no replica of it, and gives way if the history that it was to replace goes on.

// Recoveries lists, for each group that was recovered by force, the incarnations that this has given it, oldest first.
// The last one counts. It is also the highest, unless f88932a2 made it, whose epochs are partly random.
type Recoveries map[backend.GroupID][]backend.Incarnation

// GaveUp reports whether one of a group's recoveries has left an incarnation behind.
func (rs Recoveries) GaveUp(group backend.GroupID, old backend.Incarnation) bool {
	return old != rs.Last(group) && slices.ContainsFunc(rs[group], func(i backend.Incarnation) bool { return i == old || i.Replaces(old) && !rs.IsStruck(i) })
}

// Last returns the incarnation of a group's last recovery, or 0.
func (rs Recoveries) Last(group backend.GroupID) backend.Incarnation {
	for _, made := range slices.Backward(rs[group]) {
		if !rs.IsStruck(made) {
			return made
		}
	}
	return 0
}

// A false record could name the last epoch, and so leave none for a recovery. So one of the last epochs, which no clock gives out,
// can be struck out. It then counts as given up itself, and gives up no other. The mark for that is listed under the group id 0.
const firstStrikableEpoch = 0xf800_0000

// StrikeOf returns the mark that strikes an incarnation out, if there is one.
func StrikeOf(i backend.Incarnation) (mark backend.Incarnation, ok bool) {
	return i ^ math.MaxUint32, i.Epoch() >= firstStrikableEpoch
}

// IsStruck reports whether an incarnation has been struck out.
func (rs Recoveries) IsStruck(i backend.Incarnation) bool {
	mark, ok := StrikeOf(i)
	return ok && slices.Contains(rs[0], mark)
}

// Replaces is [backend.Incarnation.Replaces], but no history that was given up replaces one that was not.
func (rs Recoveries) Replaces(group backend.GroupID, a, b backend.Incarnation) bool {
	if gaveUpB := rs.GaveUp(group, b); gaveUpB != rs.GaveUp(group, a) {
		return gaveUpB && uint32(a) == uint32(b)
	}
	return a.Replaces(b)
}

// Merge returns the recoveries of both records, and whether other had any that rs lacks. It changes neither.
func (rs Recoveries) Merge(other Recoveries) (merged Recoveries, grew bool) {
	merged = rs
	for group, theirs := range other {
		both := slices.DeleteFunc(slices.Clone(theirs), func(i backend.Incarnation) bool { return slices.Contains(rs[group], i) })
		if len(both) == 0 {
			continue
		}
		if both = append(both, rs[group]...); len(both) == len(theirs) { // theirs has all of ours, and knows the order
			both = theirs
		} else {
			slices.Sort(both)
		}
		if !grew {
			merged, grew = Recoveries{}, true
			maps.Copy(merged, rs)
		}
		merged[group] = both
	}
	return merged, grew
}

var (
	errGivenUp = errors.New("a forced recovery has given this replica up; add this host to the group again, retire it, or start it on an empty folder; " +
		"but if the group has no other replica, recover it from this one")
	errUnrecorded = errors.New("its recovery is not on record, as far as this host has heard; if that recovery was cut off, and the group has no leader, run it again")
)

var errAbandoned = errors.New("the group has gone on without this replica's recovery, which is on no record, so the replica is being set aside")

// SetRecoveries adds to the shard's record. It stops the replicas that were given up, and has this host follow none of their leaders.
// A stale replica counts for nothing and has no leader then, so it need not stop. It may be a backup, which the group can be recovered from once more.
func (s *Shard) SetRecoveries(rs Recoveries) {
	s.recoveries, _ = s.recoveries.Merge(rs)
	for _, r := range s.ordered {
		r.heedRecoveries()
	}
}

func (r *replica) heedRecoveries() {
	if r.shard.recoveries.GaveUp(r.group, r.node.Incarnation()) && (r.node.Standing() != backend.Stale || r.node.Leader() != 0) {
		if r.alive() {
			r.shard.save(r) // the store must have the whole log: see resumeGivenUp
		}
		r.fail(errGivenUp)
		r.shard.config.Gate.drop(r.group, r.refusal())
	}
}

func (r *replica) recoveryPhase() status.RecoveryPhase {
	switch err := r.stopped(); {
	case errors.Is(err, errRecovering):
		return status.Rebuilding
	case errors.Is(err, errUnrecorded):
		return status.Unrecorded
	case errors.Is(err, errGivenUp), errors.Is(err, errMetRecovery) && r.shard.recoveries.GaveUp(r.group, r.node.Incarnation()):
		return status.GivenUp
	}
	return ""
}

// resumeGivenUp lets a replica that was given up run again, for a recovery to next. It is stale from then on, like a backup of itself,
// so its old history gains no vote. Its state machine is opened afresh, since a stopped replica ignores what its last jobs have done.
func (r *replica) resumeGivenUp(next backend.Incarnation) {
	isNew := r.mayRecoverAs(next) && next != r.shard.recoveries.Last(r.group)
	if r.recoveryPhase() != status.GivenUp || !isNew || r.settingAside || r.running > 0 || !r.node.ResumeStale(r.shard.nextBoot(r.group)+1) {
		return
	}
	r.shard.deleted[r.group]++
	r.boot = r.shard.nextBoot(r.group)
	r.shard.config.Logger.Warn("the replica that was given up is stale from now on, so that the group can be recovered from it", "group", r.group)
	r.failure, r.mustClose = nil, true
	r.recovery = nil
	r.found = false // the state machine's files were made from this very store
}

// checkRecord precedes every step of a recovered replica. A survivor counts as stale until its new ticket is synced, so it has
// taken requests by then, and the record has not stopped it. It leads only after that, and nothing may be waiting in it when it does.
func (r *replica) checkRecord() {
	if r.node.Incarnation().Epoch() == 0 || !r.alive() {
		return
	}
	if r.heedRecoveries(); r.alive() && r.unrecorded() {
		r.failProposals(r.refusal(), func(*Proposal) bool { return true })
		r.failReads(r.refusal(), func(*waitingRead) bool { return true })
	}
}

// unrecorded reports whether this replica is the survivor of a recovery, and must wait for that to be recorded.
func (r *replica) unrecorded() bool { return r.offRecord() && r.node.Standing() != backend.Stale }

// offRecord is unrecorded for a stale replica too, such as a backup of the survivor.
// A history with several voters has been recorded, since none can be added before that. This host may only not have heard yet.
func (r *replica) offRecord() bool {
	ours := r.node.Incarnation()
	return r.shard.config.AwaitsRecord && ours.Epoch() != 0 && ours != r.shard.recoveries.Last(r.group) && !r.node.HasOtherVoters()
}

// mayBeRivalOf reports whether this replica's recovery is on record, and a higher one is not known to count. The two may have known nothing
// of each other, which only the record's owner can tell. So the replica stops, and is not set aside until the record names the other.
func (r *replica) mayBeRivalOf(higher backend.Incarnation) bool {
	record := r.shard.recoveries
	return r.shard.config.AwaitsRecord && slices.Contains(record[r.group], r.node.Incarnation()) && higher != record.Last(r.group)
}

// provisional reports whether this replica's history is on no record, and has acknowledged no write. The log must show the second,
// since a host can lose its record, and earlier builds served without one. So such a replica takes no snapshot of its own accord.
func (r *replica) provisional() bool { return r.offRecord() && r.node.HoldsOnlyOrigin() }

// yieldTo handles a message of an earlier history at a provisional replica. It gets no answer, which would stop its sender.
// The replica makes room for a leader that has all its committed writes. It lists any other sender, for whoever would finish the recovery.
func (r *replica) yieldTo(m *raft.Message) {
	if m.Term == 0 || r.shard.recoveries.GaveUp(r.group, m.Incarnation) { // the first comes from a tombstone
		return
	}
	if r.noteStranger(m.From); r.node.IsOutlivedBy(m) {
		r.fail(errAbandoned)
		r.setAside()
	}
}
