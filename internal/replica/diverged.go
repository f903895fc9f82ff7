package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica has diverged if its state differs from the state that counts as right for its group (the reference). The
// shard's owner detects that, and calls SetStateAside. The replica stops answering at once. The store then keeps a copy
// of its snapshot and log if it has room, and a void snapshot, which holds no state (machine/void.go), replaces its
// snapshot. From then on no build can start from the diverged state, or pass it to a peer.
//
// Every build treats a void snapshot as damage, which repair.go repairs with a peer's snapshot. So the safety argument
// there holds here too: the term, the vote, the seat and the log stay as they are, and the replica goes on voting and
// acknowledging. Only the build that computed the state waits for Refill, since it would most likely diverge again. Any
// other build refills the replica as soon as it starts.

// divergence is the state of a replica whose state machine was found to differ from its peers'. It is kept until the
// replica has fetched a correct state from a peer.
type divergence struct {
	*machine.VoidError
	stage divergenceStage
	// failure is why the last attempt to quarantine the state has failed, or nil.
	failure error
	// sources, unless empty, are the only peers from which the replica may get its state again.
	sources []backend.HostID
}

type divergenceStage uint8

const (
	stillInPlace divergenceStage = iota // The store has the diverged snapshot, and the state machine is given nothing more.
	voided                              // The void snapshot is durable. The state machine's own files are set aside as it is reopened.
	awaitsRefill
	refilling
)

// SetStateAside stops a replica's service, and ends once its state is durably quarantined. The quarantine goes on even
// if the task is cancelled.
func SetStateAside(reason string) Task {
	return Task{needsNoMachine: true, step: func(r *replica, started bool) (raft.Progress, error) {
		switch d := r.diverged; {
		case d == nil && started, d != nil && d.stage >= awaitsRefill:
			return raft.Done, nil
		case d != nil:
			return raft.Appended, d.failure
		case r.node.Withdrawn(): // Its commit index is tentative, and a void snapshot would store that.
			return raft.Waiting, r.refusal()
		case len(r.node.Members()) < 2:
			return raft.Waiting, fmt.Errorf("the group has no other replica that could refill this one: %w", ErrInvalid)
		case r.node.Commit() <= 1: // No peer offers a snapshot for the group's first entry.
			return raft.Waiting, nil
		}
		r.diverge(reason)
		return raft.Appended, nil
	}}
}

// diverge marks the replica's state as differing from its peers', and ends every request, snapshot and transfer that
// could expose that state.
func (r *replica) diverge(reason string) {
	r.shard.config.Logger.Error("the replica has diverged, and answers nothing until it is refilled", "group", r.group, "reason", reason)
	r.diverged = &divergence{VoidError: &machine.VoidError{Build: r.shard.config.Build, Reason: reason}}
	r.failProposals(r.refusal(), func(*Proposal) bool { return true })
	r.failReads(r.refusal(), func(*waitingRead) bool { return true })
	r.stopQueries(r.refusal())
	r.cancelSnapshot()
	r.endTransfers()
	r.shard.touch(r)
}

// Refill makes a replica whose state was quarantined fetch a snapshot from one of the given peers, or from any peer if
// none is given. It ends once the replica serves again. The sources of a later call replace those of an earlier one.
func Refill(sources []backend.HostID) Task {
	var named *divergence
	return Task{needsNoMachine: true, step: func(r *replica, _ bool) (raft.Progress, error) {
		for _, host := range sources {
			if _, member := r.node.Members().Find(host); !member || host == r.shard.host.ID {
				return raft.Waiting, fmt.Errorf("host %d holds no other replica of the group: %w", host, ErrInvalid)
			}
		}
		d := r.diverged
		if d == nil {
			return raft.Done, nil
		}
		if d.stage >= awaitsRefill && d != named {
			named, d.stage, d.sources = d, refilling, sources
			r.dropOtherSources()
		}
		return raft.Waiting, d.failure
	}}
}

// dropOtherSources gives up a snapshot that is offered by, or being fetched from, a peer that may no longer supply the
// replica's state.
func (r *replica) dropOtherSources() {
	if may, _ := r.mayBeRepairedBy(r.offeredBy); !may {
		r.peerOffer = nil
	}
	if p := r.pull; p != nil && p.repairs {
		if may, _ := r.mayBeRepairedBy(p.from); !may {
			r.endTransfers()
		}
	}
}

// holdsDivergedState reports whether the replica still has a state that was found to differ from its peers', so that
// the state machine must be given no work. Once no other snapshot is being written, it starts to replace the snapshot
// with one that holds no state.
func (r *replica) holdsDivergedState() bool {
	d := r.diverged
	if d == nil || d.stage != stillInPlace {
		return false
	}
	if r.taking != nil || r.pull != nil || !r.mayCreateSnapshot() {
		return true
	}
	if place := r.enter(background.Snapshot, true); place != nil {
		r.voidSnapshot(d, place)
	}
	return true
}

// voidSnapshot has the store keep a copy of a diverged replica if there is room, and then replaces its snapshot with
// one that holds no state (a void one), so that no build can start from the wrong state. It keeps the log.
func (r *replica) voidSnapshot(d *divergence, place *background.Place) {
	contents := d.Snapshot()
	writer := r.createSnapshot(place, int64(len(contents)))
	if writer == nil {
		return
	}
	r.busy = true
	keepsCopy := r.shard.takeRoomForCopy(r.storedBytes())
	var written backend.Snapshot
	var path string
	var err error
	r.background(func() {
		if keepsCopy {
			path, err = r.shard.store.SetAside(r.group)
		}
		if err == nil {
			_, err = writer.Write(contents)
		}
		if err == nil {
			err = writer.Finish(&written)
		}
	}, func() {
		place.Leave()
		r.shard.afterSync(writer.Release) // By then the state names the blob, or never will.
		if d.failure = err; err != nil {
			r.busy = false
			r.createLater(err)
			return
		}
		header := r.node.HeaderAt(r.node.Commit())
		header.Blob, header.Size, header.Sum, header.Thin = written.Blob, written.Size, written.Sum, true
		r.node.Compact(header, r.expendable, true)
		r.shard.afterSync(func() {
			r.shard.config.Logger.Warn("the diverged replica's snapshot has been voided", "group", r.group, "room_for_a_copy", keepsCopy, "copy", path)
			d.stage, r.busy, r.mustClose = voided, false, true
			r.reopenAt = min(r.reopenAt, r.shard.host.Now) // The state on which the machine may have failed is gone.
			r.shard.touch(r)
		})
	})
}

// takeRoomForCopy reports whether the store should keep a copy of a diverged replica of the given size, and if so
// reserves the room. A copy is only evidence, and fetching the correct state needs as much room again. So an event
// loop's copies take no more than an eighth of the free space.
func (s *Shard) takeRoomForCopy(bytes int64) bool {
	if s.divergedBytes+bytes > s.space.SnapshotBytes/8 {
		return false
	}
	s.divergedBytes += bytes
	return true
}

// noteRestore updates r.diverged after each attempt to restore the state machine from a readable snapshot. Finding the
// empty (void) snapshot that replaced a wrong state marks the replica as diverged, and a successful restore clears the
// mark.
func (r *replica) noteRestore(fault error) {
	if d := r.diverged; d != nil && d.stage == stillInPlace {
		return // The attempt began before the replica was found to have diverged.
	}
	if void, ok := errors.AsType[*machine.VoidError](fault); ok {
		if r.diverged = (&divergence{VoidError: void, stage: refilling}); void.Build == r.shard.config.Build {
			r.diverged.stage = awaitsRefill
		}
	} else if fault == nil {
		r.diverged = nil
	}
}

// mayBeRepairedBy reports whether a damaged replica may ask a peer for a snapshot, and whether that peer is the only
// one that it may ask.
func (r *replica) mayBeRepairedBy(peer backend.HostID) (may, sole bool) {
	d := r.diverged
	if d == nil {
		return true, false
	}
	return d.stage == refilling && (len(d.sources) == 0 || slices.Contains(d.sources, peer)), len(d.sources) == 1
}

// refusal says why a diverged replica takes no request.
func (d *divergence) refusal() error {
	if d.stage == refilling {
		return fmt.Errorf("%w, and is being refilled: %s", ErrDiverged, d.Reason)
	}
	return fmt.Errorf("%w: %s", ErrDiverged, d.Reason)
}
