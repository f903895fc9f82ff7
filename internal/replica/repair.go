package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

// A replica repairs a damaged snapshot or entry by replacing it with a sound
// snapshot that covers it. If its state machine has applied that far, it takes the
// snapshot itself. If not, it pulls one from any peer, leader or not.
//
// This is safe because the snapshot is of entries that this replica knows to be
// committed, so to adopt it is no different from compacting its own log. Its term,
// vote, standing and later entries stay as they are. It therefore goes on voting and
// acknowledging, any number of replicas may be damaged at once, and nothing is
// dropped until its replacement is durable here. Where no sound copy exists, as
// with a sole voter, everything stays as it is for the operator.

// repair is a replica's state for repairing its own damaged data, and for helping its peers to repair theirs.
type repair struct {
	// damage is the damaged entry or snapshot to repair next, among those that the store reports and no snapshot covers
	// yet, or nil.
	damage *store.Damage
	// peerOffer is a peer's snapshot that would repair the damage, and offeredBy is that peer.
	peerOffer *backend.Snapshot
	offeredBy backend.HostID
	// resignAt, unless 0, is when this leader stops waiting for its repair, and resigns.
	resignAt time.Duration
	// peerNeeds is the highest index that a damaged peer has asked to have in a snapshot.
	peerNeeds uint64
}

// pollDamage runs on each beat (slow tick), and tells the replicas what the store cannot read.
func (s *Shard) pollDamage() {
	before := s.damaged
	s.damaged = nil
	for _, r := range before {
		r.damage = nil
		s.touch(r)
	}
	for _, r := range before {
		if r.lacks != nil && r.alive() {
			r.noteDamage(*r.lacks) // noteDamage ignores this once the snapshot has been replaced.
		}
	}
	for _, d := range s.store.Damage() {
		if r := s.replicas[d.Group]; r != nil && r.alive() {
			r.noteDamage(d)
		}
	}
	for _, r := range s.damaged {
		r.askForSnapshot()
	}
	for _, r := range before {
		r.resignIfBlocked()
	}
}

func (r *replica) noteDamage(d store.Damage) {
	r.shard.touch(r)
	switch current := *r.node.Snapshot(); {
	case d.Blob == 0 && d.Index <= current.Index:
		if d.Index >= r.node.First() { // Drop all that the snapshot covers, since a bad sector seldom holds just one entry.
			r.node.Compact(current, current.Index, false)
		}
	case d.Blob != 0 && d.Blob != current.Blob: // The damaged snapshot's replacement is being stored.
	case r.damage == nil:
		r.damage = &d
		r.shard.damaged = append(r.shard.damaged, r)
	case r.mended() || r.mendsFirst(&d, r.damage): // What was mended stays listed until the next heartbeat.
		r.damage = &d
	}
}

// mendsFirst reports whether damage a should be repaired before b. Damage beyond the applied index comes first, and
// otherwise the lower index. A state machine that is replaying the log up to the state in its own files can take no
// snapshot, so it could repair neither itself. The peer's snapshot that gets it past the later damage replaces the
// earlier too.
func (r *replica) mendsFirst(a, b *store.Damage) bool {
	if aheadA, aheadB := a.Index > r.applied, b.Index > r.applied; aheadA != aheadB {
		return aheadA
	}
	return a.Index < b.Index
}

// mended reports whether there is no damage, or the current snapshot has replaced the damaged data.
func (r *replica) mended() bool {
	d, current := r.damage, r.node.Snapshot()
	return d == nil || (current.Index >= d.Index && current.Blob != d.Blob)
}

// blocked reports whether the state machine needs something that cannot be read.
func (r *replica) blocked() bool { return !r.mended() && r.applied < r.damage.Index }

// snapshotDamaged reports whether the current snapshot cannot be read.
func (r *replica) snapshotDamaged() bool { return !r.mended() && r.damage.Blob != 0 }

// readableUpTo returns how far, up to last, the stored log can be read for the state machine.
func (r *replica) readableUpTo(last uint64) uint64 {
	if r.blocked() {
		return min(last, r.damage.Index-1)
	}
	return last
}

// repairDue reports whether a snapshot at index would repair this replica, or a peer that has asked for one.
func (r *replica) repairDue(index uint64) bool {
	return (!r.mended() && index >= r.damage.Index) || (r.peerNeeds > r.node.Snapshot().Index && index >= r.peerNeeds)
}

// resignIfBlocked makes a leader resign if damage blocks its state machine. It may be unable to transfer its
// leadership, for example because its followers lack the very entry that it cannot read. It waits an election timeout
// first: the others may be blocked too, and each must learn what is committed before it can be repaired.
func (r *replica) resignIfBlocked() {
	h := &r.shard.host
	switch {
	case !r.blocked() || !r.node.Leads() || !r.node.HasOtherVoters():
		r.resignAt = 0
	case r.resignAt == 0:
		r.resignAt = h.In(raft.Timeout)
	case h.Now >= r.resignAt:
		r.resignAt = 0
		r.node.ResignUnreadable(r.damage.Index)
	}
}

// askForSnapshot asks every peer to offer a snapshot that repairs the damage. Once one is being pulled, it asks only
// that sender, whose answers show that it is still there while a chunk is slow to arrive.
func (r *replica) askForSnapshot() {
	p := r.pull
	if r.peerOffer = nil; !r.blocked() || (p != nil && !p.repairs) || r.damage.Index > r.node.Commit() {
		return
	}
	for _, member := range r.node.Members() {
		if may, sole := r.mayBeRepairedBy(member.Host); may && member.Host != r.shard.host.ID && (p == nil || member.Host == p.from) {
			raft.Repair{Index: r.damage.Index, Sole: sole}.Pack(r.node.Envelope(member.Host))
		}
	}
	// Also ask a leader that has removed itself, since it keeps leading until some voter can take over.
	if _, member := r.node.Members().Find(r.leader); !member && r.leader != 0 && !r.node.Leads() && (p == nil || r.leader == p.from) {
		if may, _ := r.mayBeRepairedBy(r.leader); may {
			raft.Repair{Index: r.damage.Index}.Pack(r.node.Envelope(r.leader))
		}
	}
}

// onRepair offers a damaged peer the current snapshot. If that will not do, it has a new one taken, to be offered when
// the peer asks again.
func (r *replica) onRepair(m *raft.Message) {
	current, needed := r.node.Snapshot(), m.Repair().Index
	if r.leader == 0 && !r.busy { // nobody else will say what is committed
		r.node.WasApplied(r.kept.Position)
	}
	switch {
	case needed > r.node.Commit() || !r.sharesSnapshots():
	case (needed > current.Index && r.thins()) || current.Thin:
		// A full snapshot is expensive, so while there is a leader that can take one, only the leader does.
		if r.node.Leads() || r.leader == 0 || r.leader == m.From || m.Repair().Sole {
			r.peerNeeds = max(r.peerNeeds, needed)
			r.requestSnapshot(need{full: true})
		}
	case needed > current.Index:
		r.peerNeeds = max(r.peerNeeds, needed)
	case !r.snapshotDamaged() && r.serve(current.Blob) != nil:
		reply := r.node.Envelope(m.From)
		raft.RepairReply{Header: backend.AppendSnapshot(nil, current)}.Pack(reply)
		reply.Require(r.kind, current.Levels.Active)
	}
}

func (r *replica) onRepairReply(m *raft.Message) {
	if may, _ := r.mayBeRepairedBy(m.From); !may { // It answers a question from before the sources were named.
		return
	}
	if p := r.pull; p != nil && p.repairs && p.from == m.From {
		p.offeredAt = r.shard.host.Now
		return
	}
	offer, err := backend.DecodeSnapshot(m.RepairReply().Header)
	if err == nil && r.leader == 0 && r.blocked() { // a snapshot is of committed entries
		r.node.WasApplied(offer.Position)
	}
	if err == nil && r.peerOffer == nil && r.mendedBy(&offer) {
		r.peerOffer, r.offeredBy = &offer, m.From
	}
}

// mendedBy reports whether a peer's snapshot covers the damage, and matches this replica's committed log.
func (r *replica) mendedBy(s *backend.Snapshot) bool {
	return r.blocked() && s.Size > 0 && !s.Thin && s.Index >= max(r.damage.Index, r.node.Snapshot().Index) &&
		s.Index <= r.node.Commit() && s.Position == r.node.HeaderAt(s.Index).Position
}

// startRepairPull begins to pull the snapshot that a peer has offered for a repair.
func (r *replica) startRepairPull() {
	if r.peerOffer != nil && r.pull == nil && r.mendedBy(r.peerOffer) && r.beginPull(r.offeredBy, r.peerOffer) {
		r.pull.repairs, r.peerOffer = true, nil
	}
}

// adoptRepair replaces the damage with a peer's snapshot, whose bytes are now durable here.
func (r *replica) adoptRepair(pulled *backend.Snapshot) {
	if r.mendedBy(pulled) {
		header := r.node.HeaderAt(pulled.Index)
		header.Blob, header.Size = pulled.Blob, pulled.Size
		header.Sum = pulled.Sum
		r.node.Compact(header, header.Index, false)
	}
}
