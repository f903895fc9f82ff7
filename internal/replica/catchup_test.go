package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

func TestABackgroundAppendIsAnsweredOnceTheBudgetHasPaidUnlessTheLeaderIsInAHurry(t *testing.T) {
	d := newDistant(t, 2)
	d.shard.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, Term: 1, Kind: blankKind.Name})
	d.round(d.shard, time.Millisecond)
	// While the test has every place, nothing is paid for.
	var places []*background.Place
	occupy := func() {
		places = nil
		for range 2 {
			places = append(places, d.shard.scheduler.Enter(&background.Client{}, background.Refill, background.Normal))
		}
	}
	acknowledged := func() (index uint64) {
		for range 5 {
			d.round(d.shard, time.Millisecond)
		}
		for _, m := range d.sent {
			if m.Type == raft.MsgAppendReply {
				index = max(index, m.Index)
			}
		}
		return index
	}
	send := func(after, token uint64, entries ...backend.Entry) uint64 {
		d.shard.Receive(&raft.Message{
			Type: raft.MsgAppend, Group: 1, From: 1, Term: 1, Index: after, LogTerm: min(after, 1), Token: token, Entries: entries,
		})
		return acknowledged()
	}
	entry := func(index uint64) backend.Entry {
		return backend.Entry{Index: index, Term: 1, Level: backend.FirstLevel, Data: make([]byte, 32<<10)}
	}
	occupy()
	if send(0, raft.Background, entry(1)) != 0 || send(1, raft.Background) != 0 {
		t.Fatal("the answer did not wait")
	}
	for _, place := range places {
		place.Leave()
	}
	if acknowledged() != 1 {
		t.Fatal("the append was paid for, and not answered")
	}
	occupy()
	if send(1, raft.Background, entry(2)) != 1 || send(2, 0) != 2 {
		t.Fatal("the leader's hurry did not end the wait")
	}
}
