package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// replica is one group on one host.
type replica struct {
	shard   *Shard
	node    *raft.Node
	failure error // why it has stopped
	gone    bool  // it is deleted
	// calm means that its last advance left nothing that waits for time to pass.
	calm, dirty, restless bool
	queued, called        [gateCount]bool
	running               int // jobs away from the shard
	// retryAt delays disk work after an error that may pass.
	retryAt time.Duration

	group backend.GroupID
	kind  string
	boot  uint64

	// The leader and term that requests were last routed by.
	leader backend.HostID
	term   uint64

	proposals
	reads []waitingRead
	tasks []runningTask
	applier
	snapshots
	transfer
	catchUp
	repair
	otherHistories
}

func (s *Shard) start(stored backend.Replica, unsaved bool) *replica {
	r := &replica{shard: s, group: stored.Group, kind: stored.Kind, boot: s.boot}
	r.node = raft.New(&s.host, stored, raft.Options{
		Boot: r.boot, Unsaved: unsaved,
		Supports: Supports(s.config.Protocol, s.config.Kinds, r.kind), Pinned: s.store.Floor(r.kind),
	})
	r.machine = machine{
		kind: findKind(s.config.Kinds, r.kind), group: r.group, sessions: &sessions{limits: &r.shard.host.Limits},
		levels: backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel},
	}
	s.replicas[r.group] = r
	s.ordered = append(s.ordered, r)
	s.gates[gateSnapshot].places = snapshotPlaces(len(s.ordered))
	s.gates[gateReplay].places = replayPlaces(len(s.ordered), s.config.Cores)
	s.touch(r)
	r.setLevel(stored.Snapshot.Levels.Active)
	if r.machine.kind == nil {
		r.fail(fmt.Errorf("kind %q is not in Config.Kinds", r.kind))
	}
	return r
}

func (r *replica) tick(beat bool) {
	r.node.Tick(beat)
	if r.calm && r.node.Calm() {
		return
	}
	r.shard.touch(r)
	if beat {
		r.expireProposals()
		r.expireReads()
		r.refuseStarvedReads()
		r.tickTransfer()
	}
}

// advance does all that the replica can do without waiting. A write passes
// through it from top to bottom: it is proposed, sent and saved, and in a later
// round applied.
func (r *replica) advance() {
	if !r.alive() {
		return
	}
	r.node.SetDamaged(r.blocked())
	r.followLeader()
	r.dispatchProposals()
	r.runTasks()
	if r.mayTrim() {
		r.node.Trim(r.expendable)
	}
	r.node.Flush()
	r.shard.save(r)

	switch {
	case r.node.Err() != nil:
		r.fail(r.node.Err())
		return
	case r.node.Removed() != 0:
		r.remove(r.node.Removed())
		return
	case r.node.ExistsOn() != 0:
		r.giveUpFounding(r.node.ExistsOn())
		return
	case r.proposalsMayMove():
		r.shard.touch(r)
	}
	r.feedMachine()
	r.loadForFollowers(gateLoad)
	r.loadForFollowers(gateCatchUp)
	r.payForCatchUp()
	r.startPull()
	r.startRepairPull()
	r.called = [gateCount]bool{}
	r.setFull(r.full && !r.hasRoom())
	r.calm = !r.full && r.applyBy == 0 && r.pendingBytes == 0 && len(r.tasks) == 0 && r.pull == nil && len(r.served) == 0 &&
		r.mayCreateSnapshot() && r.mayLoad()
	if !r.restless && (r.node.Restless() || len(r.tasks) > 0) {
		r.restless = true
		r.shard.restless = append(r.shard.restless, r)
	}
}

// followLeader reacts to a change of leader.
func (r *replica) followLeader() {
	leader, term := r.node.Leader(), r.node.Term()
	if leader == r.leader && (term == r.term || leader == 0) {
		return
	}
	r.leader, r.term = leader, term
	r.recallForwarded(func(*Proposal) bool { return true })
	if on := r.shard.config.OnLeader; on != nil {
		on(r.group, leader, term)
	}
}

func (r *replica) setLevel(level backend.Level) {
	if on := r.shard.config.OnLevel; on != nil && level != r.level {
		on(r.group, level)
	}
	r.level = level
}

// load reads entries off the shard. The caller has entered the gate.
func (r *replica) load(id gateID, first, last uint64, maxBytes int, then func([]backend.Entry, error)) {
	var entries []backend.Entry
	var err error
	trifle := r.trifleBytes()
	r.background(func() {
		if entries, err = r.shard.store.Entries(r.group, first, last, maxBytes); err != nil {
			entries, err = nil, fmt.Errorf("read entries %d to %d: %w", first, last, err)
		}
		if id == gateCatchUp && sizeOf(entries) > trifle {
			r.shard.store.Spend(sizeOf(entries))
		}
	}, func() {
		r.leave(id)
		if r.alive() {
			then(entries, err)
		}
	})
}

func (r *replica) alive() bool { return !r.gone && r.failure == nil }

func (r *replica) mayUseDisk() bool { return r.shard.host.Now >= r.retryAt }

// retryLater follows a failed read or write. If that was damage, the store has noted it: see repair.go.
func (r *replica) retryLater(err error) {
	r.shard.config.Logger.Warn("disk work failed, and will be tried again", "group", r.group, "err", err)
	r.retryAt = r.shard.host.Now + r.shard.host.ElectionTimeout
}

// fail stops this replica, and no other.
func (r *replica) fail(err error) {
	if !r.alive() {
		return
	}
	r.shard.config.Logger.Error("the replica has stopped", "group", r.group, "err", err)
	r.failure = err
	r.node.Stop(err)
	r.followLeader()
	r.abandon(r.refusal())
}

// refusal is why a stopped replica takes no request.
func (r *replica) refusal() error { return fmt.Errorf("%w: %w", ErrStopped, r.stopped()) }

// stopped returns why the replica takes no request, for good or until it is repaired, or nil.
func (r *replica) stopped() error {
	if r.failure == nil && r.blocked() {
		return fmt.Errorf("%w; it waits for a snapshot from a peer, and if none has one, a backup must be restored", r.damage.Err)
	}
	return r.failure
}

// abandon ends all that waits on this replica.
func (r *replica) abandon(err error) {
	r.failProposals(err, func(*Proposal) bool { return true })
	r.failReads(err, func(*waitingRead) bool { return true })
	r.failTasks(err)
	r.setFull(false)
	r.cancelSnapshot()
	r.endTransfers()
	r.dropAppends()
}

// remove deletes the replica. Unless index is 0, it leaves a tombstone.
func (r *replica) remove(index uint64) {
	s := r.shard
	update := backend.Update{Group: r.group, Erase: true}
	if index != 0 {
		s.tombstones[r.group] = tombstone{r.node.Incarnation(), index}
		update.State = &backend.State{Group: r.group, Incarnation: r.node.Incarnation(), Removed: index}
	}
	r.abandon(ErrNoReplica)
	r.node.Stop(ErrNoReplica) // a leader names its successor
	r.followLeader()
	r.setLevel(backend.Level{})
	r.node.Forget()
	r.gone = true
	delete(s.replicas, r.group)
	s.ordered = slices.DeleteFunc(s.ordered, func(other *replica) bool { return other == r })
	s.boot++

	s.next.write.Updates = append(s.next.write.Updates, update)
	s.leaving[r.group] = true
	r.running++
	s.afterSync(r.jobEnded)
}

// jobEnded closes a deleted replica's state machine after its last job.
func (r *replica) jobEnded() {
	r.shard.touch(r)
	if r.running--; r.running == 0 && r.gone {
		removed := !r.node.Blank() // whatever the state machine of a blank replica holds is from another life
		r.shard.env.Background(closureJob{
			run:    func() { r.machine.close(removed) },
			finish: func() { delete(r.shard.leaving, r.group) },
		})
	}
}

// find returns the replica that a request is for, or why there is none to take it.
func (s *Shard) find(group backend.GroupID) (*replica, error) {
	r := s.replicas[group]
	if r == nil {
		return nil, ErrNoReplica
	}
	if r.stopped() != nil {
		return nil, r.refusal()
	}
	s.touch(r)
	return r, nil
}
