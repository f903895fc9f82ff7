package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

// This file is a replica's part in a continuous archive of its log. The replica reports where its log ends, keeps the
// entries that the archive does not have yet, and lets the archive read them.

const (
	// archiveKeepBytes is how much log a replica keeps for the archive, beyond the usual amount. It keeps less on a
	// disk that is filling.
	archiveKeepBytes = 256 << 20
	// archivePatience is how long the archive may store nothing before the replicas stop keeping log for it.
	archivePatience = 5 * time.Minute
)

// ErrNotInLog means that a log does not contain some position: it has been compacted or truncated there, or has a
// different entry.
var ErrNotInLog = errors.New("the replica's log does not have that entry")

// archiving is what a replica knows of the archive.
type archiving struct {
	// commitAtPause is the replica's commit index at the last call of LogEnds. archived is the index up to which the
	// archive has all entries.
	commitAtPause, archived uint64
	// unwanted, unless it is zero, is the end of a part of the log that holds deleted data. That part is dropped as
	// soon as the archive has it.
	unwanted mark
}

// LogEnds describes the log of each replica that takes part in its group. The first call has all of them keep their logs for the archive.
func (s *Shard) LogEnds() []status.LogEnd {
	if s.keepsForArchiveUntil == 0 {
		s.keepsForArchiveUntil = s.host.Now + archivePatience
	}
	ends := make([]status.LogEnd, 0, len(s.ordered))
	for _, r := range s.ordered {
		if r.commitAtPause = r.node.Commit(); r.alive() && !r.node.Withdrawn() && !r.node.Empty() {
			end := r.node.LogEnd()
			end.Trusted = r.trustedByArchive() == nil
			ends = append(ends, end)
		}
	}
	return ends
}

// Archived tells the shard that the archive has stored all that was committed at the last call of LogEnds.
func (s *Shard) Archived() {
	s.keepsForArchiveUntil = s.host.Now + archivePatience
	for _, r := range s.ordered {
		if r.archived = r.commitAtPause; r.unwanted.index != 0 && r.unwanted.index <= r.archived {
			later := slices.DeleteFunc(r.marks, func(m mark) bool { return m.index <= r.unwanted.index })
			r.expendable, r.marks, r.unwanted = max(r.expendable, r.unwanted.index), slices.Insert(later, 0, r.unwanted), mark{}
			s.touch(r)
		}
	}
}

// dropsOnceArchived reports whether a log that holds deleted data must be kept until the archive has it. If so, it
// arranges to drop the log then. All replicas would otherwise drop such a log at about the same time, and leave a gap
// in the archive.
func (r *replica) dropsOnceArchived(upTo mark) bool {
	s := r.shard
	if s.host.Now >= s.keepsForArchiveUntil || upTo.index <= r.archived || s.space.Pressure > 0 {
		return false
	}
	r.unwanted = upTo
	return true
}

// keepsForArchive reports whether the log up to the point m must be kept until the archive has it, although the usual
// amount of log already follows that point.
func (r *replica) keepsForArchive(m mark, usualBytes int64) bool {
	s := r.shard
	return s.host.Now < s.keepsForArchiveUntil && m.index > r.archived && float64(r.logBytes-m.bytes-usualBytes) < archiveKeepBytes*(1-s.space.Pressure)
}

func (r *replica) trustedByArchive() error {
	switch {
	case r.stopped() != nil:
		return r.refusal()
	case r.onProbation:
		return ErrProbation
	case r.node.Standing() == backend.Stale:
		return fmt.Errorf("the replica is stale: %w", ErrUnavailable)
	case r.job.replica != nil && r.shard.host.Now-r.job.startedAt >= r.shard.config.RequestTimeout:
		return fmt.Errorf("the replica's state machine hangs: %w", ErrUnavailable)
	}
	return nil
}

// AwaitLog waits until the entry at last is committed and in the store, and checks that the log also has the earlier
// position after. If a different entry is committed at the index of last, the error is [ErrOverwritten].
func AwaitLog(history backend.Incarnation, after, last backend.Position) Task {
	var read readIndex
	return Task{step: func(r *replica, _ bool) (raft.Progress, error) {
		n := r.node
		if err := r.trustedByArchive(); err != nil {
			return raft.Waiting, err
		}
		switch end := n.LastPosition(); {
		case n.Incarnation() != history || last.Index+1 < n.First():
			return raft.Waiting, ErrNotInLog
		case !n.Holds(last) && (n.Commit() >= last.Index || n.Commit() == end.Index && end.Term > last.Term):
			return raft.Waiting, ErrOverwritten
		case n.Commit() < last.Index && !n.Leads(): // A follower of a quiet group hears of a commit only with the next heartbeat.
			_, err := read.await(r)
			return raft.Waiting, err
		case n.Stored() < last.Index:
			return raft.Waiting, nil
		case !n.Holds(after) && after.Index+1 >= n.First():
			return raft.Waiting, ErrOtherEntry
		case !n.Holds(after):
			return raft.Waiting, ErrNotInLog
		}
		return raft.Done, nil
	}}
}

// AwaitApplied waits until the replica has applied the entry at index.
func AwaitApplied(index uint64) Task {
	return Task{step: func(r *replica, _ bool) (raft.Progress, error) {
		if err := r.trustedByArchive(); err != nil || r.applied < index {
			return raft.Waiting, err
		}
		return raft.Done, nil
	}}
}

// ErrOverwritten means that an entry was never committed.
var ErrOverwritten = errors.New("a later leader has overwritten that entry")

// ErrOtherEntry is an [ErrNotInLog] for a position at whose index the log has another entry, which is committed.
var ErrOtherEntry = fmt.Errorf("%w, but another in its place", ErrNotInLog)
