package hashicorp

import (
	"context"
	"fmt"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// status returns the replica's status with the application's indexes and terms. It is zero while there is no replica.
// After a shutdown it is the last one.
func (r *Raft) status() afloat.GroupStatus {
	if last := r.lastStatus.Load(); last != nil {
		return *last
	}
	return r.askStatus(r.ctx)
}

func (r *Raft) askStatus(ctx context.Context) afloat.GroupStatus {
	v, applied := r.machine.view.Load(), r.machine.applied.Load() // A base that is read first is never too high.
	st, err := r.group.Status(ctx)
	if err != nil {
		return afloat.GroupStatus{}
	}
	st.Term += v.TermBase
	st.LastTerm += v.TermBase
	st.Snapshot += v.IndexBase
	st.Applied = max(st.Applied+v.IndexBase, applied) // A future ends before the replica hears that its command has run.
	st.Commit = max(st.Commit+v.IndexBase, applied)
	st.Last = max(st.Last+v.IndexBase, applied)
	return st
}

// CurrentTerm returns this server's term.
func (r *Raft) CurrentTerm() uint64 { return r.status().Term }

// LastIndex returns the last index of this server's log.
func (r *Raft) LastIndex() uint64 { return r.status().Last }

// CommitIndex returns the last index that this server knows to be committed.
func (r *Raft) CommitIndex() uint64 { return r.status().Commit }

// AppliedIndex returns the last index that this server has applied. That need not be a command's.
func (r *Raft) AppliedIndex() uint64 { return r.status().Applied }

// LastContact returns when this server last heard from a leader, or the zero time.
func (r *Raft) LastContact() time.Time {
	asked := time.Now()
	r.noteContact(asked, r.status())
	return *r.lastContact.Load()
}

func (r *Raft) noteContact(asked time.Time, st afloat.GroupStatus) {
	for _, m := range st.Members {
		if m.Host == st.Leader && m.Host != r.config.ID {
			r.lastContact.Store(new(asked.Add(-m.Silence)))
		}
	}
}

// Stats returns figures for an operator, under hashicorp/raft's keys, and Afloat's "standing".
func (r *Raft) Stats() map[string]string {
	st, state, servers := r.status(), r.State(), r.members()
	contact, peers, snapshotTerm := "never", 0, uint64(0)
	if at := r.LastContact(); state == raft.Leader {
		contact = "0"
	} else if !at.IsZero() {
		contact = time.Since(at).String()
	}
	if voters := withSuffrage(servers, raft.Voter); find(voters, r.self.ID) >= 0 {
		peers = len(voters) - 1
	}
	if list, _ := r.machine.snaps.List(); len(list) > 0 {
		st.Snapshot, snapshotTerm = list[0].Index, list[0].Term
	}
	return map[string]string{
		"state": state.String(), "standing": string(st.Standing), "term": fmt.Sprint(st.Term), "last_contact": contact,
		"last_log_index": fmt.Sprint(st.Last), "last_log_term": fmt.Sprint(st.LastTerm),
		"commit_index": fmt.Sprint(st.Commit), "applied_index": fmt.Sprint(st.Applied), "fsm_pending": fmt.Sprint(st.Commit - min(st.Applied, st.Commit)),
		"last_snapshot_index": fmt.Sprint(st.Snapshot), "last_snapshot_term": fmt.Sprint(snapshotTerm),
		"latest_configuration": fmt.Sprintf("%+v", servers), "latest_configuration_index": fmt.Sprint(r.machine.view.Load().ServersIndex),
		"num_peers": fmt.Sprint(peers), "protocol_version": fmt.Sprint(r.conf.Load().ProtocolVersion),
	}
}

func (r *Raft) String() string {
	return fmt.Sprintf("server %s at %s (%v)", r.self.ID, r.self.Address, r.State())
}

// watch keeps the time for LastContact up to date. On a leader, it also tells observers when a peer falls silent or is
// heard again.
func (r *Raft) watch() {
	silent := map[afloat.HostID]bool{}
	for pause(r.ctx, r.config.ElectionTimeout/4) {
		asked := time.Now()
		st := r.status()
		r.noteContact(asked, st)
		if st.Leader != r.config.ID {
			clear(silent)
			continue
		}
		backlog := len(r.observers.posted) > 0 // Repeated news must not pile up behind a receiver that blocks.
		for _, m := range st.Members {
			was, is := silent[m.Host], m.Host != st.Leader && m.Silence > r.config.ElectionTimeout
			if silent[m.Host] = is; is && (!was || !backlog) {
				r.observers.post(raft.FailedHeartbeatObservation{PeerID: serverOf(m).ID, LastContact: asked.Add(-m.Silence)})
			} else if was && !is {
				r.observers.post(raft.ResumedHeartbeatObservation{PeerID: serverOf(m).ID})
			}
		}
	}
}
