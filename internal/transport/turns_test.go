package transport

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

func TestGroupsTakeTurnsAtALaneAndEachKeepsItsOrder(t *testing.T) {
	b, next := new(batch), map[backend.GroupID]uint64{}
	add := func(group backend.GroupID, index uint64, bytes int) {
		m := &raft.Message{Type: raft.MsgAppend, Group: group, Index: index, Entries: []backend.Entry{{Index: index + 1, Data: make([]byte, bytes)}}}
		b.add(m, wire.Size(m))
	}
	for i := range uint64(20) {
		add(1, i, pieceBytes>>(i%2*8))
	}
	add(2, 0, 100)
	for b != nil {
		rest := b.keepOneTurn()
		for _, m := range b.msgs {
			if m.Index != next[m.Group] || m.Entries[0].Index != m.Index+1 || m.Group == 2 && next[1] > 1 {
				t.Fatalf("message %d of group %d came after %v", m.Index, m.Group, next)
			}
			next[m.Group]++
		}
		b.recycle()
		b = rest
	}
	if next[1] != 20 || next[2] != 1 {
		t.Errorf("the groups sent %v messages", next)
	}
}
