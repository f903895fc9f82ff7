package v2

import "github.com/afloat-raft/afloat/internal/raft"

// maxSlots bounds the table, at 128 bytes a slot. When it is full it starts afresh,
// which is also how the slots of groups that have left are given back.
const maxSlots = 1 << 16

// beats remembers the last heartbeat, and the last reply to one, of each group.
//
// Hosts send their heartbeats in much the same order every round, so each slot links
// to the one that came after it last time. Following a link needs no lookup and no
// bytes. A group that joins, leaves or comes out of turn costs one jump, which mends
// the link for the next round.
type beats struct {
	slots []slot
	at    uint32 // the slot used last
}

type slot struct {
	words words
	typ   raft.Type
	next  uint32
}

// isBeat reports whether m is kept in a slot.
func isBeat(m *raft.Message) bool {
	return (m.Type == raft.MsgHeartbeat || m.Type == raft.MsgHeartbeatReply) &&
		len(m.Kind)|len(m.Entries)|len(m.Data) == 0
}

// peek returns the next slot. There must be one.
func (t *beats) peek() *slot { return &t.slots[t.slots[t.at].next] }

// advance moves to the next slot.
func (t *beats) advance() *slot {
	t.at = t.slots[t.at].next
	return &t.slots[t.at]
}

// link makes another slot the next.
func (t *beats) link(to uint32) { t.slots[t.at].next = to }

// add moves to a new slot, which starts as a copy of the last one used and goes between
// that and the next.
func (t *beats) add(typ raft.Type) *slot {
	if len(t.slots) == maxSlots {
		t.slots = t.slots[:0]
	}
	var s slot
	if len(t.slots) > 0 {
		s = t.slots[t.at]
		t.link(uint32(len(t.slots)))
	}
	s.typ, t.at = typ, uint32(len(t.slots))
	t.slots = append(t.slots, s)
	return &t.slots[t.at]
}
