package raft

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

func TestAWipedFounderNeitherFollowsNorIsProvenByALeaderOfTermZero(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.only()
	w.wipe(2)
	w.deliver(Message{Type: MsgHeartbeat, From: 1, To: 2})
	w.expect(w.at(2).leader == 0, "it follows nobody")
	w.pass(time.Second)
	w.expect(w.at(2).standing == backend.Stale, "it is still stale")
}

// FuzzNoMessageMakesANodePanic sends nonsense to a leader, a follower and a
// candidate. A node may stop, and the group may go wrong, but the host lives.
func FuzzNoMessageMakesANodePanic(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 3)
		w.elect(1)
		w.propose(1, "x")
		w.propose(1, "y")
		w.beat(1)
		w.only()
		w.campaign(3)
		n := w.at(id(1 + random.IntN(3))).Node
		for range 200 {
			m := nonsense(random, n)
			n.Step(&m)
			n.host.Now += time.Duration(random.IntN(50)) * time.Millisecond
			n.Tick(random.IntN(4) == 0)
			if s := n.Offer(); s != nil {
				n.Install(*s)
			} else if random.IntN(20) == 0 {
				n.Compact(n.HeaderAt(n.commit), n.commit, random.IntN(2) == 0)
			}
			n.Flush()
			if write := (Write{}); n.TakeWrite(&write) {
				n.Synced(write.Receipt)
			}
			n.Committed(n.commit, 1<<10)
			n.Status()
			n.host.Outbox.Drain(func(id, []Message) {})
		}
	})
}

// nonsense returns a message whose numbers are mostly near those that the node expects.
func nonsense(random *rand.Rand, n *Node) Message {
	near := func(v uint64) uint64 {
		if random.IntN(40) == 0 {
			return []uint64{0, math.MaxUint64 - 1, math.MaxUint64}[random.IntN(3)]
		}
		return v - min(v, []uint64{0, 0, 0, 1, 2}[random.IntN(5)]) + uint64(random.IntN(12)/11)
	}
	var members backend.Membership
	for range random.IntN(4) {
		members = append(members, backend.Member{Host: id(random.IntN(5)), Role: backend.Role(random.IntN(4)), Since: near(2)})
	}
	last := n.log.lastPosition()
	position := func() backend.Position { return backend.Position{Index: near(1), Term: near(1)} }
	var seats []backend.Seat
	for range random.IntN(4) {
		seats = append(seats, backend.Seat{Host: id(random.IntN(5)), Boot: near(n.boot), Began: position(), Proof: position(), Accepted: random.IntN(2) == 0})
	}
	m := Message{
		Type: Type(random.IntN(int(LastType) + 2)), From: id(1 + random.IntN(4)), Reject: random.IntN(3) == 0,
		Standing: backend.Standing(random.IntN(4)), Fitness: Fitness(random.IntN(5)), Boot: near(2), Token: near(n.boot),
		Term: near(n.term), Index: near(last.Index), LogTerm: near(last.Term), Commit: near(last.Index),
		Ticket: backend.Ticket{Began: position(), Proof: position(), Vouched: random.IntN(4) == 0}, Accepted: random.IntN(2) == 0,
		Data: backend.AppendSnapshot(nil, &backend.Snapshot{
			Position: backend.Position{Index: near(last.Index + 1), Term: near(n.term)}, Members: members, Seats: seats, Size: 1,
		}),
	}
	if m.Type.FromLeader() && n.leader != 0 && random.IntN(50) > 0 {
		m.From = n.leader // or it would only ever stop
	}
	for i := range random.Uint64N(3) {
		data := [][]byte{
			nil, backend.AppendMembership(nil, members), backend.AppendLevel(nil, levelTwo),
			rejoinData(id(random.IntN(5)), near(n.boot), random.IntN(2) == 0),
		}[random.IntN(4)]
		m.Entries = append(m.Entries, backend.Entry{
			Index: m.Index + 1 + i, Term: near(m.Term), Kind: backend.EntryKind(random.IntN(10)), Data: data,
		})
	}
	return m
}
