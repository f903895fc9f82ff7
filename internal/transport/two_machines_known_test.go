//go:build known_failures

package transport

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

func TestAFailingPathIsDialledAgainOnlyIfTwoMachinesHaveTakenTurnsOnIt(t *testing.T) {
	a, b := pair(t, plain, plain) // no goroutine runs the detector
	a.reach(t, b, raft.MsgVote)
	p := a.allPeers(nil)[0]
	isReplaced := func() bool {
		current := func() *conn {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.lanes[controlLane].current
		}
		before := current()
		p.obey(Verdict{Failing: true})
		return current() != before
	}
	second := newHost(t, 2, plain)
	second.SetPeer(1, a.addr)
	if second.reach(t, a, raft.MsgVote); isReplaced() {
		t.Error("a peer that has only restarted lost its connection")
	}
	if b.reach(t, a, raft.MsgVoteReply); !isReplaced() {
		t.Error("it keeps the connection")
	}
}
