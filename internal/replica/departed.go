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

func (s *Shard) logClose(group backend.GroupID, err error) {
	if err != nil {
		s.config.Logger.Error("the state machine could not be closed", "group", group, "err", err, "stack", string(machine.StackOf(err)))
	}
}

// undeleted is a replica that has left a tombstone, and whose state machine has yet to delete its files.
type undeleted struct {
	*replica
	grave tombstone
	// The next attempt comes backOff after failedAt.
	failedAt time.Duration
	backOff  raft.Ticks
}

// deletionSyncTime is how long a file system is given to make a deletion durable, since a state machine need not sync it.
// It is short, because a start that repeats the deletion opens the state machine, which may then make empty files.
const deletionSyncTime = 5 * time.Second

// deletion is one that a start would repeat, until it is taken for durable.
type deletion struct {
	group     backend.GroupID
	grave     tombstone
	durableAt time.Duration
}

// receiveWhileStopped lets a replica that has stopped for good learn of its group's end, and of nothing else.
func (r *replica) receiveWhileStopped(m *raft.Message) {
	switch {
	case m.Type.FromLeader():
		r.quietSince = r.shard.host.Now
	case m.IsDissolution() && r.node.MayReportDissolved(m.From) && !r.stoppedForRecovery():
		r.remove(backend.Dissolved)
	}
}

// askIfDissolved is for a replica that has stopped, and may have missed that news. It sends probes, which change nothing in a group that goes on.
func (r *replica) askIfDissolved() {
	if h := &r.shard.host; !r.gone && h.Elapsed(raft.LostLeaderTime, r.quietSince) && !r.stoppedForRecovery() {
		r.quietSince = h.Now
		r.node.Probe(0)
	}
}

// stoppedForRecovery reports whether the replica is being kept for the operator, since it may be all that is left of some history.
func (r *replica) stoppedForRecovery() bool {
	return r.node.Withdrawn() || r.settingAside || r.shard.recoveries.GaveUp(r.group, r.node.Incarnation()) ||
		slices.ContainsFunc([]error{errMetRecovery, errReplaced, errAbandoned, ErrRemovalInDoubt}, func(err error) bool { return errors.Is(r.failure, err) })
}

// saveTombstone stores a tombstone. That names the group's kind for as long as the state machine may have files to delete.
func (s *Shard) saveTombstone(group backend.GroupID, kind string) {
	grave := s.grave(group)
	state := &backend.State{Group: group, Incarnation: grave.Incarnation, Kind: kind, Removed: grave.Index}
	s.next.write.Updates = append(s.next.write.Updates, backend.Update{Group: group, Erase: true, State: state})
	s.afterSync(func() {}) // or the batch would wait for another write
}

// resumeDeletion has the files deleted that an earlier run has left beside a tombstone.
func (s *Shard) resumeDeletion(stored *backend.Replica) {
	m := s.newMachine(stored.Kind, stored.Group, stored.Incarnation)
	if kind := m.Kind(); stored.Kind != "" && kind != nil && kind.Open != nil {
		m.ResumeDeletion(stored.Removed)
		r := &replica{shard: s, group: stored.Group, kind: stored.Kind, gone: true, hadFiles: true}
		r.machine = m
		s.undeleted = append(s.undeleted, undeleted{replica: r, grave: s.grave(r.group), backOff: raft.Beat})
	}
}

// jobEnded closes a deleted replica's state machine after its last job.
func (r *replica) jobEnded() {
	r.shard.touch(r)
	if r.running--; r.running == 0 && r.gone {
		r.shard.departed = slices.DeleteFunc(r.shard.departed, func(other *replica) bool { return other == r })
		r.closeDeparted(raft.Timeout)
	}
}

func (r *replica) closeDeparted(backOff raft.Ticks) {
	s := r.shard
	grave, removed := s.tombstones.Get(r.group) // without one, its files may be all that is left of some history
	s.leaving[r.group] = true
	// Old disks go on under the same incarnation, so the group's next replica here would take such files for its own, and overwrite them.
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

// forgetDeletions keeps a start from repeating those that are durable by some time.
func (s *Shard) forgetDeletions(by time.Duration) {
	for ; len(s.deletions) > 0 && s.deletions[0].durableAt <= by; s.deletions = s.deletions[1:] {
		if d := s.deletions[0]; s.grave(d.group) == d.grave {
			s.saveTombstone(d.group, "")
		}
	}
}
