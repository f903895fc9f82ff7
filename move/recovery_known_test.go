//go:build known_failures

package move

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// slowReclaim holds up a mover's reclaim step, and ends that mover.
type slowReclaim struct {
	*pair
	held afloat.Request
}

func (s *slowReclaim) Step(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	var e entry
	if cbor.Unmarshal(req.Command, &e) == nil && e.Step == reclaim {
		s.held = req
		return nil, errors.New("the mover has died")
	}
	return s.pair.Step(ctx, group, req)
}

// The taker is recovered from a replica that lacks its copy, and then again from one that has it.
//
// It fails with: both groups serve the slot
func TestALateReclaimGivesNoSlotToTwoGroups(t *testing.T) {
	p, now := newPair(t), time.Unix(1_800_000_000, 0)
	p.take(1, entry{Step: give, Peer: 2})
	n := p.take(1, entry{Step: claim}).Attempt
	p.take(2, entry{Step: open, Peer: 1, Attempt: n})
	p.take(1, entry{Step: freeze, Attempt: n})
	p.take(2, entry{Step: page, Peer: 1, Attempt: n, Page: 1, Seal: true})
	p.take(1, entry{Step: commit, Attempt: n})
	sealed, slow := p.replicas[2].Encoded(), &slowReclaim{pair: p}
	p.load(2, Doubt(nil, 2))
	if _, _, err := (&writer{groups: slow}).settle(t.Context(), 2, now, nil); slow.held.Command == nil {
		t.Fatalf("the mover has reclaimed nothing: %v", err)
	}
	p.load(2, Doubt(sealed, 2))
	p.settle(2, now)
	_, _ = p.Step(t.Context(), 1, slow.held)
	if route.Touched(p.replicas[1].State().Serving(), route.Range{}) && route.Touched(p.replicas[2].State().Serving(), route.Range{}) {
		t.Fatal("both groups serve the slot")
	}
}
