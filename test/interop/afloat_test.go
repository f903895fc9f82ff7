package interop

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// afloat is a replica of our core. Its writes take a random time, and messages do not wait for them.
type afloat struct {
	*seat
	host *raft.Host
	node *raft.Node

	stored  backend.Replica
	entries []backend.Entry // from index 1
	writes  []raft.Write
}

func newAfloat(s *seat, voters []id) replica {
	r := &afloat{seat: s, stored: raft.NewState(group, 1, "interop", 0)}
	r.stored.Standing = backend.Proven
	// The log begins at index 0, as etcd's does. So do the seats, which the zero ticket of every etcd replica then fits.
	for _, v := range voters {
		r.stored.Snapshot.Members = append(r.stored.Snapshot.Members, backend.Member{Host: v, Role: backend.Voter})
		r.stored.Snapshot.Seats = append(r.stored.Snapshot.Seats, backend.Seat{Host: v, Accepted: true})
	}
	return r
}

func (r *afloat) start(boot uint64) {
	survivors := r.random.IntN(len(r.writes) + 1)
	if survivors < len(r.writes) {
		r.reached("unsynced writes lost")
	}
	for i := range survivors {
		r.store(&r.writes[i].Update)
	}
	r.writes = nil
	r.host = &raft.Host{ID: r.id, CacheBytes: r.random.IntN(2) << 20, Limits: raft.DefaultLimits()}
	r.host.Init(electionTimeout)
	r.node = raft.New(r.host, r.stored, raft.Options{Boot: boot, Supports: backend.FirstLevel, Pinned: backend.FirstLevel})
}

func (r *afloat) store(u *backend.Update) {
	if u.Cut != 0 && int(u.Cut) <= len(r.entries) {
		r.reached("entries replaced")
		r.entries = r.entries[:u.Cut-1]
	}
	if u.State != nil {
		r.stored.State = *u.State
	}
	r.entries = append(r.entries, u.Entries...)
	r.stored.Last = uint64(len(r.entries))
}

func (r *afloat) step(m *raft.Message) {
	r.node.Step(m)
	r.observe()
}

func (r *afloat) tick(beat bool) {
	r.host.Now += stepTime
	r.node.Tick(beat)
	for len(r.writes) > 0 && r.random.IntN(r.syncSteps) == 0 {
		r.store(&r.writes[0].Update)
		r.node.Synced(r.writes[0].Receipt)
		r.writes = r.writes[1:]
	}
	r.node.Flush()
	r.must(r.node.Err())
	r.observe()
	if w := (raft.Write{}); r.node.TakeWrite(&w) {
		r.writes = append(r.writes, w)
	}
	for load := range r.node.Loads() {
		r.node.Loaded(load, slices.Clone(r.entries[load.First-1:load.Last]))
	}
	for r.applied < r.node.Commit() {
		entries, last := r.node.Committed(r.applied+1, 1<<20)
		if last != 0 {
			entries = r.entries[r.applied:last]
		}
		r.apply(entries)
	}
	r.node.Applied(r.applied)
	r.answered(r.node.ReadAnswer())
	r.host.Outbox.Drain(func(_ id, messages []raft.Message) {
		for _, m := range messages {
			r.send(m)
		}
	})
}

func (r *afloat) leader() (id, uint64) { return r.node.Leader(), r.node.Term() }

func (r *afloat) propose(data []byte) {
	if r.node.Accepting() {
		r.node.Propose(backend.EntryCommand, backend.FirstLevel, data)
	}
}

func (r *afloat) ask(uint64) { r.node.AskRead() } // it numbers its questions as the seat does

func (r *afloat) handOver(to id) { r.node.HandOver(to) }
