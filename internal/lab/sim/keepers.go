package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// In this file a starting host asks its peers for their notes, hosts report their progress to their keepers, and
// leaders fence promotions, as the transport and package afloat do. None of that leaves a connection that carries Raft
// messages, so it needs no sockets here.

const tellInterval = time.Second

var errFenceFailed = errors.New("too few hosts have noted the promotion")

// others returns the hosts that this one knows.
func (p *process) others() (known []backend.HostID) {
	for _, h := range p.world.hosts {
		if h.id != p.id {
			known = append(known, h.id)
		}
	}
	return known
}

// call returns the process of host id, if a handshake with it would succeed just now, or else nil. behind reports
// whether that process's notes show this store to be an old copy, in which case this store becomes stale.
func (p *process) call(id backend.HostID, as string) (q *process, behind bool) {
	w, far := p.world, p.world.host(id).atItsAddress()
	if q = far.running; q == nil || q.pausedUntil > w.now || w.isCut(p.host, far) || w.isCut(far, p.host) || q.store.ClusterID() != p.store.ClusterID() {
		return nil, false
	}
	answer := &wire.Hello{From: id, Notes: q.store.NotesOf(p.id)}
	if behind = p.isBehind(answer); behind {
		w.reach(as + " shows a disk to be old")
		p.becomeStale(answer.Notes)
	}
	return q, behind
}

// askPeers stands in for Host.askPeersAtStart.
func (p *process) askPeers() {
	needsKeepers := p.shard.HasSoleVoter() || p.store.TakenOnTrust()
	if p.store.ClusterID() == 0 || !p.shard.HasUnproven() && !needsKeepers {
		return
	}
	members := map[backend.HostID]bool{}
	p.shard.AddMembers(members)
	p.inquiry = runs.NewInquiry(runs.Start{
		Host: p.id, Store: p.store.ID(), Known: p.others(), Roster: p.others(), Peers: members,
	})
	for _, id := range p.others() {
		p.keepAsking(id)
	}
	p.shard.SetAnswers(replica.AnswersTo(&p.inquiry))
}

func (p *process) keepAsking(id backend.HostID) {
	w := p.world
	p.after(2*w.latency, func() {
		q, _ := p.call(id, "question of a start")
		if q == nil || !q.store.Accepted() {
			p.after(w.electionTimeout, func() { p.keepAsking(id) })
			return
		}
		answer := runs.Answer{Notes: q.store.NotesOf(p.id), Hosts: len(w.hosts)}
		p.onDisk(0, func() { // behind becomeStale
			p.enqueue(func() {
				p.inquiry.Take(runs.HostAnswer{Host: id, Answer: answer})
				p.shard.SetAnswers(replica.AnswersTo(&p.inquiry))
			})
		})
	})
}

// tell has another host note how far this store has come, and returns that host's process, or nil if that fails.
func (p *process) tell(id backend.HostID) *process {
	point, ok := p.store.Reached()
	if !ok {
		return nil
	}
	q, behind := p.call(id, "keeper")
	if q == nil || behind {
		return nil
	}
	point.Ancestry = p.store.Ancestry()
	if q.store.NotePeer(p.id, point, q.store.NotesOf(p.id)) == runs.NewRun {
		q.onDisk(0, q.saveNotes)
	}
	return q
}

func (p *process) tellKeepers() {
	if !p.world.keepsNotes {
		return
	}
	p.after(tellInterval, func() {
		for _, id := range runs.Keepers(p.id, p.others()) {
			p.tell(id)
		}
		p.tellKeepers()
	})
}

// beginFence stands in for Host.beginFence. It reports to no more hosts than the fence needs.
func (p *process) beginFence() raft.Fence {
	w := p.world
	lacking := runs.FenceSize(len(w.hosts))
	if lacking == 0 {
		return func() error { return nil }
	}
	p.after(2*w.latency, func() {
		needed := lacking
		for _, id := range runs.Ranked(p.id, p.others()) {
			if needed == 0 {
				break
			}
			if q := p.tell(id); q != nil {
				needed--
				q.onDisk(0, func() { lacking -= count(q.store.SavePeerNotes() == nil) })
			}
		}
	})
	deadline := w.now + 2*w.electionTimeout
	return func() error {
		switch {
		case lacking == 0:
			w.reach("promotion is fenced")
			return nil
		case w.now > deadline:
			return errFenceFailed
		}
		return raft.ErrFencing
	}
}

// hasLostItsKeepers reports whether a sole voter's status asks the operator to vouch, and too many of its keepers are
// dead or permanently cut off.
func (p *process) hasLostItsKeepers() bool {
	if !p.inquiry.LacksKeepers() || !p.shard.HasSoleVoter() || p.world.now < p.startedAt+4*p.world.electionTimeout {
		return false
	}
	inReach := 0
	for _, id := range runs.Keepers(p.id, p.others()) {
		h := p.world.host(id)
		inReach += count(h.running != nil && h.running.store.ClusterID() == p.store.ClusterID() && h.running.store.Accepted() && !p.world.isCut(p.host, h))
	}
	return inReach < runs.KeepersNeeded(len(p.world.hosts)) && slices.ContainsFunc(p.shard.Statuses(), func(st replica.Status) bool {
		return strings.Contains(st.Withholds, "have not answered since the reboot")
	})
}
