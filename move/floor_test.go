package move

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// pair is a service of two groups without rows.
type pair struct {
	t        *testing.T
	mu       sync.Mutex
	replicas map[afloat.GroupID]*Replica
}

type emptyStore struct{ noRows }

func (emptyStore) Scan(route.Range, []byte) ([]Row, []byte, error) { return nil, nil, nil }
func (emptyStore) Put(route.Range, []Row) error                    { return nil }
func (emptyStore) Sweep(route.Range, []byte) ([]byte, error)       { return nil, nil }
func (emptyStore) Pack(route.Range) ([]byte, error)                { return nil, nil }
func (emptyStore) Unpack(afloat.GroupID, []byte) error             { return nil }

func (p *pair) Step(_ context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.replicas[group].Apply(1, req.Command)
}

func (p *pair) State(_ context.Context, group afloat.GroupID) ([]byte, error) {
	return p.replicas[group].Encoded(), nil
}

func (*pair) Map(context.Context) (route.Map, error) { return route.Map{Founded: 2}, nil }

func (p *pair) Groups(context.Context) ([]afloat.GroupID, error) {
	return slices.Sorted(maps.Keys(p.replicas)), nil
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, replicas: map[afloat.GroupID]*Replica{}}
	p.load(1, nil)
	p.load(2, nil)
	return p
}

func (p *pair) load(group afloat.GroupID, encoded []byte) {
	p.replicas[group], _ = Open(group, emptyStore{}, encoded)
}

func (p *pair) take(group afloat.GroupID, e entry) State {
	p.t.Helper()
	e.Founded = 2
	var a answer
	if result, err := p.replicas[group].Apply(1, encode(&e)); err != nil || cbor.Unmarshal(result, &a) != nil || a.Verdict != taken {
		p.t.Fatalf("group %d answers %+v to %+v (%v)", group, a, e, err)
	}
	return a.State
}

func (p *pair) settle(group afloat.GroupID, now time.Time) {
	p.t.Helper()
	if _, _, err := (&writer{groups: p}).settle(p.t.Context(), group, now, nil); err != nil {
		p.t.Fatal(err)
	}
}

// giveSlot0 moves that slot from group 1 to group 2, and returns the attempt's number.
func (p *pair) giveSlot0() uint64 {
	p.take(1, entry{Step: give, Peer: 2})
	n := p.take(1, entry{Step: claim}).Attempt
	p.take(2, entry{Step: open, Peer: 1, Attempt: n})
	p.take(1, entry{Step: freeze, Attempt: n})
	p.take(2, entry{Step: page, Peer: 1, Attempt: n, Page: 1, Seal: true})
	p.take(2, entry{Step: activate, Peer: 1, Attempt: n, Moves: p.take(1, entry{Step: commit, Attempt: n}).Moves})
	p.take(1, entry{Step: finish, Attempt: n})
	return n
}

// Group 1 is recovered, recovered again from an older replica by a clock that lags, and then from a replica of the first recovery.
func TestASlotThatMovedBetweenTwoRecoveriesHasOneGroupWhateverTheClocksSay(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for name, othersGoBack := range map[string]bool{"the other group remembers": false, "every group loses the floor": true} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.load(1, Doubt(nil, 2))
			p.settle(1, now)
			first := p.replicas[1].Encoded()
			if p.load(1, Doubt(nil, 2)); othersGoBack {
				p.load(2, Doubt(nil, 2))
			}
			p.settle(1, now.Add(-time.Hour))
			p.settle(2, now.Add(-time.Hour))
			p.giveSlot0()
			p.load(1, Doubt(first, 2))
			p.settle(1, now.Add(-time.Hour))
			giver, taker := p.replicas[1].State(), p.replicas[2].State()
			if giver.owns(route.Range{}) || !taker.owns(route.Range{}) || giver.Moves.Merge(taker.Moves).GroupOf(0) != 2 {
				t.Fatalf("the giver is %+v, and the taker %+v", giver, taker)
			}
		})
	}
}

// Otherwise a late entry of the lost attempt would displace the new one, or pass for a part of it.
func TestARecoveredGroupsNumbersOutrankThoseThatNoOtherGroupHasHeardOf(t *testing.T) {
	p, now := newPair(t), time.Unix(1_800_000_000, 0)
	p.load(1, Doubt(nil, 2))
	p.settle(1, now)
	p.take(1, entry{Step: give, Peer: 2})
	lost := p.take(1, entry{Step: claim})
	p.load(1, Doubt(nil, 2))
	p.settle(1, now.Add(-time.Hour))
	if n, moves := p.giveSlot0(), p.replicas[2].State().Moves; n <= lost.Attempt || moves.Merge(lost.Moves).GroupOf(0) != 2 {
		t.Fatalf("attempt %d and the moves %v follow %+v", n, moves, lost)
	}
}

// Both groups have lost the move. An earlier mover's word of it reaches the taker between the survey and the settle.
func TestAGroupDoesNotSettleByAMoveThatItAloneHasLearnedOf(t *testing.T) {
	s, late := State{Version: 1, Founded: 2, InDoubt: true}, route.Moves{{Group: 2, Epoch: 1}}
	if s.learn(2, late); s.settle(2, &entry{}) != refused || s.settle(2, &entry{Moves: late}) != taken {
		t.Fatalf("the state is %+v", s)
	}
}
