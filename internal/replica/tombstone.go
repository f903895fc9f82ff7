package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// A state machine deletes its own files only after its replica's tombstone is synced. So the stored tombstone
// names the kind until that deletion is durable, and a start that finds the name repeats the deletion.
// Files without a stamp may predate the group, so they stay, even the empty ones that opening has just made.

// writebackTime is how long the kernel is given to make a deletion durable, since a state machine need not sync one.
const writebackTime = time.Minute

// WasRemoved reports whether this host has a tombstone of a group.
func (s *Shard) WasRemoved(group backend.GroupID) bool {
	_, removed := s.tombstones.Get(group)
	return removed
}

// deletion says when the state machine of a removed replica deleted its files.
type deletion struct {
	grave tombstones.Tombstone
	at    time.Duration
}

// bury gives a group a tombstone in this shard's memory.
func (s *Shard) bury(group backend.GroupID, incarnation backend.Incarnation, index uint64) tombstones.Tombstone {
	grave := tombstones.Tombstone{Group: group, Incarnation: incarnation, Index: index}
	s.tombstones.Put(grave)
	return grave
}

// burial returns what replaces a stored replica with its tombstone.
func burial(grave tombstones.Tombstone, kind string) backend.Update {
	state := grave.State()
	state.Kind = kind
	return backend.Update{Group: grave.Group, Erase: true, State: state}
}

// kindWithFiles returns the name of the replica's kind if its state machine has files of its own, and "" otherwise.
func (r *replica) kindWithFiles() string {
	if kind := r.machine.Kind(); kind != nil && kind.Open != nil && r.applied > 0 {
		return kind.Name
	}
	return ""
}

func (s *Shard) restartTombstone(stored backend.Replica) {
	s.bury(stored.Group, stored.Incarnation, stored.Removed)
	if kind := findKind(s.config.Kinds, stored.Kind); kind != nil && kind.Open != nil {
		s.leaving[stored.Group] = true
		m := s.newMachine(stored.Kind, stored.Group, stored.Incarnation)
		s.closeMachine(stored.Group, func() error { return m.Close(true) }, true)
	}
}

// closeMachine makes the last call on a deleted replica's state machine.
func (s *Shard) closeMachine(group backend.GroupID, last func() error, deletesFiles bool) {
	var err error
	s.env.Background(closureJob{run: func() { err = last() }, finish: func() {
		delete(s.leaving, group)
		if s.logClose(group, err); err == nil && deletesFiles {
			grave, _ := s.tombstones.Get(group)
			s.deletions = append(s.deletions, deletion{grave, s.host.Now})
		}
	}})
}

func (s *Shard) logClose(group backend.GroupID, err error) {
	if err != nil {
		s.config.Logger.Error("the state machine could not be closed", "group", group, "err", err, "stack", string(machine.StackOf(err)))
	}
}

// finishDeletions runs on each beat.
func (s *Shard) finishDeletions() {
	for ; len(s.deletions) > 0 && s.host.Now-s.deletions[0].at > writebackTime; s.deletions = s.deletions[1:] {
		deleted := s.deletions[0].grave
		if grave, found := s.tombstones.Get(deleted.Group); found && grave == deleted {
			s.next.write.Updates = append(s.next.write.Updates, burial(grave, ""))
		}
	}
}
