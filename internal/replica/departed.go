package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// undeleted is a replica that has left a tombstone, and whose state machine would not open to delete its files.
type undeleted struct {
	*replica
	grave tombstone
	// The next attempt comes backOff after failedAt.
	failedAt time.Duration
	backOff  raft.Ticks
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
	grave, removed := s.tombstones[r.group] // without one, its files may be all that is left of some history
	s.leaving[r.group] = true
	var err error
	s.env.Background(closureJob{
		run: func() {
			err = r.machine.Close(removed)
			r.logClose(err)
		},
		finish: func() {
			if delete(s.leaving, r.group); errors.Is(err, machine.ErrNotDeleted) {
				s.undeleted = append(s.undeleted, undeleted{r, grave, s.host.Now, backOff})
			}
		},
	})
}

// tickDeparted times out the requests that a deleted replica's state machine still holds, and tries again to delete files.
func (s *Shard) tickDeparted() {
	for _, r := range s.departed {
		r.giveUpOnMachine()
	}
	s.undeleted = slices.DeleteFunc(s.undeleted, func(u undeleted) bool {
		if s.tombstones[u.group] != u.grave { // a later replica has taken the files over
			return true
		}
		due := s.host.Elapsed(u.backOff, u.failedAt) && !s.leaving[u.group]
		if due {
			u.closeDeparted(min(2*u.backOff, raft.LongestBackOff))
		}
		return due
	})
}
