package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// tombstone is what remains of a replica that was removed from its group.
type tombstone = tombstones.Tombstone

// grave returns a group's tombstone, or the zero one.
func (s *Shard) grave(group backend.GroupID) tombstone {
	grave, _ := s.tombstones.Get(group)
	return grave
}

// WasRemoved reports whether this host has a tombstone of a group.
func (s *Shard) WasRemoved(group backend.GroupID) bool {
	_, removed := s.tombstones.Get(group)
	return removed
}

// WasDissolved reports whether this host has the tombstone of a group that was dissolved.
func (s *Shard) WasDissolved(group backend.GroupID) bool {
	grave, _ := s.tombstones.Get(group)
	return grave.Index == backend.Dissolved
}

func (s *Shard) logClose(group backend.GroupID, err error) {
	if err != nil {
		s.config.Logger.Error("the state machine could not be closed", "group", group, "err", err, "stack", string(machine.StackOf(err)))
	}
}

// undeleted is a replica that has left a tombstone, and whose state machine has yet to delete its files.
type undeleted struct {
	*replica
	grave tombstone
	// failedAt is when the deletion last failed. The next attempt comes backOff after that.
	failedAt time.Duration
	backOff  raft.Ticks
}

// deletionSyncTime is how long a file system is given to make a deletion durable, since a state machine need not sync
// it. It is short, because a restart within that time repeats the deletion, which opens the state machine, and that may
// create empty files.
const deletionSyncTime = 5 * time.Second

// deletion is a state machine's deletion of its files that may not be durable yet. Until durableAt, a restart would
// repeat it.
type deletion struct {
	group     backend.GroupID
	grave     tombstone
	durableAt time.Duration
}

// receiveWhileStopped handles a message for a replica that has stopped permanently. Such a replica acts only on the
// news that its group has been dissolved.
func (r *replica) receiveWhileStopped(m *raft.Message) {
	switch {
	case m.Type.FromLeader():
		r.quietSince = r.shard.host.Now
	case m.IsDissolution() && r.node.MayReportDissolved(m.From) && !r.stoppedForRecovery():
		r.remove(backend.Dissolved)
	}
}

// askIfDissolved lets a stopped replica find out whether its group has been dissolved, in case it missed that news. It
// sends probes, which change nothing in a group that still exists.
func (r *replica) askIfDissolved() {
	if h := &r.shard.host; !r.gone && h.Elapsed(raft.LostLeaderTime, r.quietSince) && !r.stoppedForRecovery() {
		r.quietSince = h.Now
		r.node.Probe(0)
	}
}

// stoppedForRecovery reports whether a stopped replica must be kept for the operator, since after a forced recovery or
// a doubtful removal it may hold the last copy of some writes.
func (r *replica) stoppedForRecovery() bool {
	return r.node.Withdrawn() || r.settingAside || r.shard.recoveries.GaveUp(r.group, r.node.Incarnation()) ||
		slices.ContainsFunc([]error{errMetRecovery, errReplaced, errAbandoned, ErrRemovalInDoubt}, func(err error) bool { return errors.Is(r.failure, err) })
}

// saveTombstone stores a group's tombstone. kind names the group's type of state machine while that may still have
// files to delete, and is otherwise empty.
func (s *Shard) saveTombstone(group backend.GroupID, kind string) {
	grave := s.grave(group)
	state := &backend.State{Group: group, Incarnation: grave.Incarnation, Kind: kind, Removed: grave.Index}
	s.next.write.Updates = append(s.next.write.Updates, backend.Update{Group: group, Erase: true, State: state})
	s.afterSync(func() {}) // Without a callback, the batch would wait for another write.
}

// resumeDeletion schedules the deletion of the state machine's files that an earlier run has left behind with a
// tombstone.
func (s *Shard) resumeDeletion(stored *backend.Replica) {
	m := s.newMachine(stored.Kind, stored.Group, stored.Incarnation)
	if kind := m.Kind(); stored.Kind != "" && kind != nil && kind.Open != nil {
		m.ResumeDeletion(stored.Removed)
		r := &replica{shard: s, group: stored.Group, kind: stored.Kind, gone: true, hadFiles: true}
		r.machine = m
		s.undeleted = append(s.undeleted, undeleted{replica: r, grave: s.grave(r.group), backOff: raft.Beat})
	}
}

// jobEnded is called after each of a replica's jobs. After the last job of a deleted replica, it closes the state
// machine.
func (r *replica) jobEnded() {
	r.shard.touch(r)
	if r.running--; r.running == 0 && r.gone {
		r.shard.departed = slices.DeleteFunc(r.shard.departed, func(other *replica) bool { return other == r })
		r.closeDeparted(raft.Timeout)
	}
}

func (r *replica) closeDeparted(backOff raft.Ticks) {
	s := r.shard
	grave, removed := s.tombstones.Get(r.group) // Without a tombstone, keep the files: they may be the last copy of some history.
	s.leaving[r.group] = true
	// A group that continues from old disks keeps its history id (incarnation). So its next replica here would take
	// these files for its own, and overwrite them, unless they are quarantined.
	setsFilesAside := r.hadFiles && errors.Is(r.failure, ErrRemovalInDoubt)
	var err error
	s.env.Background(closureJob{
		run: func() {
			if setsFilesAside {
				err = r.machine.SetFilesAside(ErrRemovalInDoubt)
			} else {
				err = r.machine.Close(removed)
			}
			s.logClose(r.group, err)
		},
		finish: func() {
			if delete(s.leaving, r.group); errors.Is(err, machine.ErrNotDeleted) {
				s.undeleted = append(s.undeleted, undeleted{r, grave, s.host.Now, backOff})
			} else if removed && r.hadFiles {
				s.deletions = append(s.deletions, deletion{r.group, grave, s.host.Now + deletionSyncTime})
			}
		},
	})
}

// tickDeparted times out the requests that a deleted replica's state machine still holds, and tries again to delete files.
func (s *Shard) tickDeparted() {
	for _, r := range s.departed {
		r.giveUpOnMachine()
	}
	s.forgetDeletions(s.host.Now)
	s.undeleted = slices.DeleteFunc(s.undeleted, func(u undeleted) bool {
		if s.grave(u.group) != u.grave { // a later replica has taken the files over
			return true
		}
		due := s.host.Elapsed(u.backOff, u.failedAt) && !s.leaving[u.group]
		if due {
			u.closeDeparted(min(2*u.backOff, raft.LongestBackOff))
		}
		return due
	})
}

// forgetDeletions updates the tombstones of the deletions that are durable by the given time, so that a restart does
// not repeat them.
func (s *Shard) forgetDeletions(by time.Duration) {
	for ; len(s.deletions) > 0 && s.deletions[0].durableAt <= by; s.deletions = s.deletions[1:] {
		if d := s.deletions[0]; s.grave(d.group) == d.grave {
			s.saveTombstone(d.group, "")
		}
	}
}
