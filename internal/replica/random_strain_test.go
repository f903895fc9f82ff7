package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// witnessed is a state machine that notes the name of each command in a table which all replicas of its group share.
// So the table is whole, though a replica may skip commands by a snapshot.
type witnessed struct {
	blank
	names map[uint64]string
}

func (w *witnessed) Apply(batch []*Command) error {
	for _, c := range batch {
		name, _, _ := bytes.Cut(c.Data, []byte(" "))
		w.names[c.Index] = string(name)
	}
	return nil
}

// Faults and overload come and go for ten timeouts. Requests have all the time they need, so none may run out of it.
func TestWritesEndTruthfullyAndLeaveNothingBehindAfterRandomStrain(t *testing.T) {
	for seed := range testenv.Sample(uint64(300)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, g := rand.New(rand.NewPCG(seed, 0)), newLoaded(t, load{groups: 3, leaders: 3})
			tables := []map[uint64]string{{}, {}, {}}
			for _, h := range g.hosts {
				h.shard.config.RequestTimeout = 35 * timeout
				for _, r := range h.shard.ordered {
					install(t, r, &witnessed{names: tables[r.group-1]})
				}
			}
			answers := map[string]*answer{}
			for range 20 {
				g.strainAtRandom(random)
				g.pass(timeout/2, g.every(20*time.Millisecond, func() {
					name, a := fmt.Sprint(len(answers)), &answer{}
					answers[name] = a
					command := name + " " + strings.Repeat("x", []int{10, 10, 8000, 60_000}[random.IntN(4)])
					p, _ := NewProposal(backend.GroupID(random.IntN(3)+1), Request{Command: []byte(command), Frees: random.IntN(8) == 0}, func(_ Result, err error) {
						if a.given {
							t.Errorf("write %s was answered twice", name)
						}
						a.given, a.err = true, err
					})
					g.hosts[random.IntN(3)].shard.Propose(p)
				}))
			}
			g.relieve()
			g.pass(20 * timeout)

			applied := map[string]int{}
			for _, table := range tables {
				for _, name := range table {
					applied[name]++
				}
			}
			for name, a := range answers {
				denied := a.err != nil && !errors.Is(a.err, ErrUnknown) && !errors.Is(a.err, ErrResultLost)
				if n := applied[name]; !a.given || n > 1 || a.err == nil && n == 0 || denied && n > 0 {
					t.Fatalf("write %s was applied %d times; answered: %v, with %v", name, n, a.given, a.err)
				}
			}
			for _, h := range g.hosts {
				s := h.shard
				for way, windows := range s.routes {
					for _, w := range windows {
						if w.inFlight() != 0 || len(w.waiting) > 0 {
							t.Errorf("host %d, route %v: %+v", s.host.ID, way, w)
						}
					}
				}
				for _, r := range s.ordered {
					if r.pendingBytes != 0 || r.inFlight() != 0 || r.refusedBytes != 0 || len(r.open) > 0 || r.node.Leads() && r.sendersTerm == r.term && len(r.taken) > 0 {
						t.Errorf("host %d, group %d: %+v, %+v", s.host.ID, r.group, r.admission, r.forwarder)
					}
				}
				if s.wantsRound() || len(s.contended) > 0 {
					t.Errorf("host %d does not come to rest", s.host.ID)
				}
			}
		})
	}
}

func (g *strained) relieve() {
	g.lose, g.byteTime = nil, 0
	for _, h := range g.hosts {
		h.syncTime, h.jobTime = 0, 0
		h.shard.Undrain()
	}
}

func (g *strained) strainAtRandom(random *rand.Rand) {
	a, b := backend.HostID(random.IntN(3)+1), backend.HostID(random.IntN(3)+1)
	switch h := g.hosts[a-1]; random.IntN(12) {
	case 0:
		g.lose = func(m *raft.Message) bool { return m.From == a || m.To == a }
	case 1:
		g.lose = func(m *raft.Message) bool { return m.From == a && m.To == b }
	case 2:
		g.lose = func(m *raft.Message) bool { return m.From == a && len(m.Entries) > 0 }
	case 3:
		g.byteTime = 2 * time.Microsecond
	case 4:
		h.syncTime = time.Duration(random.Int64N(int64(2 * timeout)))
	case 5:
		h.jobTime = time.Duration(random.Int64N(int64(2 * timeout)))
	case 6:
		h.shard.Drain()
	case 7:
		h.shard.Lost(b)
	case 8:
		h.shard.PeerDown(b)
	case 9:
		g.latency = time.Duration(random.Int64N(int64(timeout/5))).Truncate(time.Millisecond) + g.latency/2
		g.stalledUntil = g.now + timeout/2
	default:
		g.relieve()
	}
}
