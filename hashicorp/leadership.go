package hashicorp

import (
	"context"
	"errors"
	"fmt"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// patience is the timeout of a leadership transfer, or of one step of a membership change, in election timeouts.
const patience = 10

// State returns Leader, Follower or Shutdown. A server that campaigns counts as a follower.
func (r *Raft) State() raft.RaftState {
	switch _, err := r.leadingTerm(); {
	case err == nil:
		return raft.Leader
	case errors.Is(err, raft.ErrRaftShutdown):
		return raft.Shutdown
	}
	return raft.Follower
}

// leadingTerm returns Afloat's term, or the error of a server that does not lead.
func (r *Raft) leadingTerm() (uint64, error) {
	switch l := r.leader.Load(); {
	case r.ctx.Err() != nil:
		return 0, raft.ErrRaftShutdown
	case l.host != r.config.ID:
		return 0, raft.ErrNotLeader
	default:
		return l.term, nil
	}
}

// LeaderWithID returns the leader that this server knows of, or empty strings.
func (r *Raft) LeaderWithID() (raft.ServerAddress, raft.ServerID) {
	if r.ctx.Err() != nil {
		return "", ""
	}
	s := r.server(r.leader.Load().host)
	return s.Address, s.ID
}

// Leader returns the leader's address, as LeaderWithID does.
func (r *Raft) Leader() raft.ServerAddress {
	address, _ := r.LeaderWithID()
	return address
}

func (r *Raft) server(host afloat.HostID) raft.Server {
	known, _ := r.servers.Load(host)
	s, _ := known.(raft.Server)
	return s
}

// LeaderCh delivers true when this server gains leadership, and false when it loses it. A slow receiver gets only the latest.
func (r *Raft) LeaderCh() <-chan bool { return r.observers.leaderCh }

// VerifyLeader succeeds only if a quorum confirms that this server still led at some moment after the call.
func (r *Raft) VerifyLeader() raft.Future {
	term, err := r.leadingTerm()
	if err != nil {
		return finished(err)
	}
	f := newFuture()
	go func() {
		confirmed, err := r.group.ConfirmLeadership(r.ctx, 0)
		if err == nil && confirmed != term {
			err = raft.ErrLeadershipLost
		}
		if m := r.machine; err == nil && m.applied.Load() < m.doubtedUntil.Load() {
			err = r.pipeline.add(command{op: opBarrier, term: term}, 0).Error()
		}
		f.finish(r.translate(err))
	}()
	return f
}

// LeadershipTransfer hands leadership to the best voter. Only the leader can do it.
func (r *Raft) LeadershipTransfer() raft.Future { return r.transfer(0) }

// LeadershipTransferToServer hands leadership to a voter, at the address that the configuration has for it.
func (r *Raft) LeadershipTransferToServer(id raft.ServerID, _ raft.ServerAddress) raft.Future {
	if r.State() == raft.Leader && (id == r.self.ID || find(withSuffrage(r.members(), raft.Voter), id) < 0) {
		return finished(fmt.Errorf("server %q is not one of the other voters", id))
	}
	return r.transfer(hostID(id))
}

func (r *Raft) transfer(to afloat.HostID) raft.Future {
	if _, err := r.leadingTerm(); err != nil {
		return finished(err)
	}
	if r.transferring.Swap(true) {
		return finished(raft.ErrLeadershipTransferInProgress)
	}
	f := newFuture()
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, patience*r.config.ElectionTimeout)
		defer cancel()
		err := r.group.Transfer(ctx, to)
		r.transferring.Store(false)
		f.finish(r.translate(err))
	}()
	return f
}

// noteLeader handles a change of leader. It is called on the host's goroutine, and never blocks.
func (r *Raft) noteLeader(now leadership) {
	self := r.config.ID
	if now.host == self {
		r.pipeline.lead(now.term)
		now.opening = r.pipeline.open()
	} else {
		r.pipeline.follow(r.config.ElectionTimeout / 2)
	}
	before := r.leader.Swap(&now)
	if before.host == self {
		r.observers.post(raft.Follower)
	}
	if now.host == self {
		r.observers.post(raft.Leader)
	}
	r.announceLeader()
}

// announceLeader tells observers of the leader, if that has changed. It is also called after a change of members, since
// a new member may hear from its leader before it knows that leader's server id.
func (r *Raft) announceLeader() {
	s := r.server(r.leader.Load().host)
	if now := (raft.LeaderObservation{Leader: s.Address, LeaderAddr: s.Address, LeaderID: s.ID}); now != r.observers.leader {
		r.observers.leader = now
		r.observers.post(now)
	}
}
