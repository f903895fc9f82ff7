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

// The hosts that a forced recovery has left behind (given up) may never hear from its survivor. So the shard's owner
// can keep a record of recoveries, and pass it to every host. A replica stops if its incarnation is earlier than the
// last one on record. With Config.AwaitsRecord, a survivor serves only once its own incarnation is the last on record.
// An interrupted recovery has then acknowledged nothing, and the record lists every incarnation that has acknowledged a
// write.
//
// So a recovery that is not on record does not count yet. Its survivor tells no replica of it, and gives way if the
// incarnation that it was to replace goes on.

// Recoveries lists, for each group that was recovered by force, the ids of the histories (incarnations) that its
// recoveries have created, oldest first. The last one is current. It is also the highest, unless version 0.0.4 made it,
// which chose the ids' high parts (epochs) partly at random.
type Recoveries map[backend.GroupID][]backend.Incarnation

// GaveUp reports whether a forced recovery of a group has superseded its history (incarnation) old.
func (rs Recoveries) GaveUp(group backend.GroupID, old backend.Incarnation) bool {
	return old != rs.Last(group) && slices.ContainsFunc(rs[group], func(i backend.Incarnation) bool { return i == old || i.Replaces(old) && !rs.IsStruck(i) })
}

// Last returns the history id (incarnation) that a group's last forced recovery created, or 0.
func (rs Recoveries) Last(group backend.GroupID) backend.Incarnation {
	for _, made := range slices.Backward(rs[group]) {
		if !rs.IsStruck(made) {
			return made
		}
	}
	return 0
}

// The epoch is the part of a history id (incarnation) that orders forced recoveries. A false entry in the record could
// name the highest possible epoch, and so leave none for a later recovery. So an incarnation whose epoch is at least
// firstStrikableEpoch, which no clock produces, can be cancelled (struck out). It then counts as superseded itself, and
// supersedes no other. The mark that strikes it out is listed under the group id 0.
const firstStrikableEpoch = 0xf800_0000

// StrikeOf returns the mark that cancels a falsely recorded forced recovery, i, in a Recoveries record. ok is false if
// its epoch is below firstStrikableEpoch, and so may be genuine.
func StrikeOf(i backend.Incarnation) (mark backend.Incarnation, ok bool) {
	return i ^ math.MaxUint32, i.Epoch() >= firstStrikableEpoch
}

// IsStruck reports whether the record has a mark that cancels the forced recovery i as a false entry.
func (rs Recoveries) IsStruck(i backend.Incarnation) bool {
	mark, ok := StrikeOf(i)
	return ok && slices.Contains(rs[0], mark)
}

// Replaces reports whether a group's history (incarnation) a supersedes b, as [backend.Incarnation.Replaces] does,
// except that a history which the record has superseded never replaces one that it has not.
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
		if both = append(both, rs[group]...); len(both) == len(theirs) { // The other list has all of ours, so keep its order.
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

// SetRecoveries adds to the event loop's record of forced recoveries. It stops the replicas of the histories that they
// have superseded, and this host follows none of their leaders. A replica on a disk known to be old (stale) that has no
// leader counts in no quorum, so it need not stop. It may be a backup, from which the group can be recovered once more.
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

// resumeGivenUp lets a replica that a forced recovery has superseded run again, so that the group can be recovered from
// it as the history next. From then on it counts in no quorum, like a backup of itself, so its old history gains no
// vote. Its state machine is opened afresh, since a stopped replica ignores what its last jobs have done.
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

// checkRecord runs before every step of a replica whose group was recovered by force, and refuses its waiting requests
// if the fleet has not recorded that recovery. The recovery's survivor counts as stale, which exempts it from the
// check, until its new state is synced. So it may have admitted requests meanwhile. It leads only after that sync, and
// no request may still be waiting when it does.
func (r *replica) checkRecord() {
	if r.node.Incarnation().Epoch() == 0 || !r.alive() {
		return
	}
	if r.heedRecoveries(); r.alive() && r.unrecorded() {
		r.failProposals(r.refusal(), func(*Proposal) bool { return true })
		r.failReads(r.refusal(), func(*waitingRead) bool { return true })
	}
}

// unrecorded reports whether this replica is the survivor of a forced recovery, and must not serve until SetRecoveries
// has reported that the fleet has recorded that recovery.
func (r *replica) unrecorded() bool { return r.offRecord() && r.node.Standing() != backend.Stale }

// offRecord reports whether this replica belongs to a forced recovery that the fleet has not recorded. Unlike
// unrecorded, it also holds for a replica on a disk known to be old, such as a backup of the survivor. A recovered
// group with several voters has been recorded, since no voter can be added before that. This host may just not have
// heard of the record yet.
func (r *replica) offRecord() bool {
	ours := r.node.Incarnation()
	return r.shard.config.AwaitsRecord && ours.Epoch() != 0 && ours != r.shard.recoveries.Last(r.group) && !r.node.HasOtherVoters()
}

// mayBeRivalOf reports whether this replica's forced recovery is on record, and the recovery with the higher id is not
// known to be the current one. The two may have been made independently, which only the keeper of the record can tell.
// So the replica stops, but is not quarantined until the record names the other.
func (r *replica) mayBeRivalOf(higher backend.Incarnation) bool {
	record := r.shard.recoveries
	return r.shard.config.AwaitsRecord && slices.Contains(record[r.group], r.node.Incarnation()) && higher != record.Last(r.group)
}

// provisional reports whether this replica's forced recovery is not on record, and has acknowledged no write. The log
// must show the latter, since a host can lose its record, and earlier builds served without one. To keep that evidence,
// such a replica takes no snapshot of its own accord.
func (r *replica) provisional() bool { return r.offRecord() && r.node.HoldsOnlyOrigin() }

// yieldTo handles a message from the group's earlier history, at the survivor of a forced recovery that is not on
// record and has acknowledged no write. It sends no reply, since that would stop the sender. If the sender is a leader
// that has all of this replica's committed writes, the replica is quarantined to make room for it. Any sender is listed
// in the replica's status, for whoever would finish the recovery.
func (r *replica) yieldTo(m *raft.Message) {
	if m.Term == 0 || r.shard.recoveries.GaveUp(r.group, m.Incarnation) { // A message without a term comes from a tombstone.
		return
	}
	if r.noteStranger(m.From); r.node.IsOutlivedBy(m) {
		r.fail(errAbandoned)
		r.setAside()
	}
}
