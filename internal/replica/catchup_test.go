package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

func TestAnAppendAtLeisureWaitsForTheBudgetUnlessTheLeaderIsInAHurry(t *testing.T) {
	d := newDistant(t, 2)
	d.shard.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, Term: 1, Kind: blankKind.Name})
	d.round(d.shard, time.Millisecond)
	// The wait for the budget ends only with the next round.
	send := func(after, token uint64, entries ...backend.Entry) uint64 {
		d.shard.Receive(&raft.Message{
			Type: raft.MsgAppend, Group: 1, From: 1, Term: 1, Index: after, LogTerm: min(after, 1), Token: token, Entries: entries,
		})
		d.shard.Flush()
		return d.last()
	}
	entry := func(index uint64) backend.Entry {
		return backend.Entry{Index: index, Term: 1, Level: backend.FirstLevel, Data: make([]byte, 32<<10)}
	}
	if send(0, raft.AtLeisure, entry(1)) != 0 || send(1, raft.AtLeisure) != 0 {
		t.Fatal("the append did not wait")
	}
	if d.round(d.shard, time.Millisecond); d.last() != 1 {
		t.Fatal("the append was paid for, and not taken")
	}
	if send(1, raft.AtLeisure, entry(2)) != 1 || send(2, 0) != 2 {
		t.Fatal("the leader's hurry did not end the wait")
	}
}

func (d *distant) last() uint64 {
	st, _ := d.shard.Status(1)
	return st.Last
}

func TestAppendsThatWaitForTheBudgetAreBoundedHoweverManyGroupsAreBehind(t *testing.T) {
	const groups = 100
	d := newDistant(t, 2)
	for g := range backend.GroupID(groups) {
		d.shard.Receive(&raft.Message{Type: raft.MsgInvite, Group: g + 1, From: 1, Term: 1, Kind: blankKind.Name})
	}
	d.round(d.shard, time.Millisecond)
	entries := []backend.Entry{{Index: 1, Term: 1, Level: backend.FirstLevel, Data: make([]byte, raft.DefaultLimits().LoadBytes)}}
	for _, r := range d.shard.ordered {
		d.shard.Receive(&raft.Message{Type: raft.MsgAppend, Group: r.group, From: 1, Term: 1, Token: raft.AtLeisure, Entries: entries})
	}
	held := 0
	for _, r := range d.shard.ordered {
		held += len(r.paced) * raft.DefaultLimits().LoadBytes
	}
	if held == 0 || held > 3*d.shard.config.MaxPendingBytes {
		t.Fatalf("%d bytes are held back", held)
	}
	d.shard.ordered[0].remove(0)
	for range groups {
		d.round(d.shard, time.Millisecond)
	}
	if d.shard.pacedBytes != 0 {
		t.Fatalf("%d bytes are still counted", d.shard.pacedBytes)
	}
}
