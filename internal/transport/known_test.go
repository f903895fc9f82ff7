//go:build known_failures

package transport

import (
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Some cases of these tests fail, and docs/known-failures.md says why.

func TestSilencesAddUpUnlessTheyAreShortOrRare(t *testing.T) {
	addUpSilences(t, func(e *ends, silent bool) { e.starved[1] = silent })
}

// The process that was put back goes on writing to its connection, which is dead. Another transport stands for that.
func TestAProcessThatHasForgottenAFrameIsToldThoughItHasWrittenAsManyInVain(t *testing.T) {
	var told atomic.Int64
	a, b := pair(t, process(7, &told), plain)
	a.reach(t, b, raft.MsgVote)
	must(t, a.Close())

	back, nowhere := pair(t, process(7, &told), plain)
	for lane := range laneCount {
		for back.peer(2).framesWritten[lane].Load() < a.peer(2).framesWritten[lane].Load() {
			back.reach(t, nowhere, []raft.Type{raft.MsgVote, raft.MsgAppend, raft.MsgChunk}[lane])
		}
	}
	must(t, nowhere.Close())
	b.SetPeer(1, back.addr)
	if err := b.Greet(1); err == nil || told.Load() != 1 {
		t.Fatalf("the handshake ended with %v, and the process was told %d times", err, told.Load())
	}
}
