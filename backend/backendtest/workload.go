package backendtest

import (
	"math"
	"math/rand/v2"

	"github.com/afloat-raft/afloat/backend"
)

// groups are the ids that the workload uses. They are few, so that updates often touch the same group, and include the
// lowest and the highest id.
var groups = []backend.GroupID{0, 1, 2, 255, 256, math.MaxUint64}

// workload generates random changes that obey the contract.
type workload struct{ *rand.Rand }

func newWorkload(seed uint64) workload { return workload{rand.New(rand.NewPCG(seed, 0xaf10a7))} }

func (w workload) oneIn(n int) bool { return w.IntN(n) == 0 }

func (w workload) group() backend.GroupID { return groups[w.IntN(len(groups))] }

// between returns a number from low to high inclusive.
func (w workload) between(low, high uint64) uint64 { return low + w.Uint64N(high-low+1) }

func (w workload) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(w.Uint32()), byte(w.Uint32()), byte(w.Uint32()), byte(w.Uint32())}).Read(b)
	return b
}

// batch returns a random batch that is valid on top of m's contents.
func (w workload) batch(m *Memory) backend.Batch {
	batch := backend.Batch{Sequence: m.Sequence() + w.between(1, 3)}
	m = m.Clone()
	for range w.IntN(5) {
		u := w.update(m)
		if err := m.Apply(backend.Batch{Updates: []backend.Update{u}}); err != nil {
			panic("backendtest: the workload broke the contract: " + err.Error())
		}
		batch.Updates = append(batch.Updates, u)
	}
	return batch
}

func (w workload) update(m *Memory) backend.Update {
	u := backend.Update{Group: w.group(), Erase: w.oneIn(16)}
	r, err := m.Replica(u.Group)
	switch {
	case u.Erase && w.oneIn(3):
		return u
	case u.Erase && w.oneIn(2):
		u.State = &backend.State{Group: u.Group, Removed: w.between(1, 1000)}
		return u
	case u.Erase || err != nil || r.Removed != 0:
		u.Erase = err == nil || u.Erase
		r = backend.Replica{Last: w.between(0, 3)}
		if w.oneIn(8) {
			r.Last = 1<<32 - 3
		}
		u.State = w.state(u.Group, r.Last, backend.Snapshot{})
	default:
		if w.oneIn(4) {
			u.Cut = w.between(r.Base.Index+1, r.Last+1)
			r.Last = u.Cut - 1
		}
		switch w.IntN(12) {
		case 0, 1: // a vote
			u.State = w.state(u.Group, r.Base.Index, r.Snapshot)
		case 2, 3: // a compaction
			u.State = w.state(u.Group, w.between(r.Base.Index, r.Last), r.Snapshot)
		case 4: // a snapshot from the leader
			r.Last += w.between(0, 40)
			u.State = w.state(u.Group, r.Last, backend.Snapshot{})
		}
	}
	u.Entries = w.entries(r.Last + 1)
	return u
}

func (w workload) state(group backend.GroupID, base uint64, snapshot backend.Snapshot) *backend.State {
	term := w.between(1, 1<<40)
	snapshot.Position = backend.Position{Index: base, Term: term}
	snapshot.Members = backend.Membership{{Host: 1, Role: backend.Voter}, {Host: 7, Role: backend.Role(w.IntN(4)), Since: base}}
	seat := backend.Seat{Host: 7, Boot: term * term, Began: backend.Position{Index: base / 2, Term: 1}, Proof: snapshot.Position, Accepted: term&1 != 0}
	snapshot.Seats = []backend.Seat{{Host: 1}, seat}[term%3:]
	snapshot.Levels = backend.Levels{Active: backend.FirstLevel, Pending: backend.Level{Protocol: 2, App: uint16(w.Uint32())}}
	return &backend.State{
		Group: group, Kind: "kind", Since: w.between(0, 9), Standing: backend.Standing(w.IntN(3)),
		Term: term, Vote: backend.HostID(w.IntN(8)), Base: snapshot.Position, Snapshot: snapshot,
		Ticket:  backend.Ticket{Began: seat.Began, Proof: seat.Proof, Vouched: term&2 != 0},
		Terms:   []backend.Position{{Index: base + 1, Term: term}},
		Changes: []backend.Entry{w.entry(base+1, 12)}[:w.IntN(2)],
	}
}

// entries returns random entries from index first on: usually a few small ones, and sometimes very many or very large
// ones.
func (w workload) entries(first uint64) (entries []backend.Entry) {
	count, maxBytes := w.IntN(6), 300
	switch w.IntN(12) {
	case 0:
		count, maxBytes = w.IntN(200), 3
	case 1, 2:
		maxBytes = 50 << 10
	}
	for i := range count {
		entries = append(entries, w.entry(first+uint64(i), w.IntN(maxBytes)))
	}
	return entries
}

func (w workload) entry(index uint64, size int) backend.Entry {
	return backend.Entry{
		Index: index, Term: w.between(1, 300), Kind: backend.EntryKind(w.Uint32()),
		Level: backend.Level{Protocol: uint16(w.Uint32()), App: uint16(w.IntN(3))}, Data: w.bytes(size),
	}
}
