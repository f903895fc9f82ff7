package v2

import "github.com/afloat-raft/afloat/internal/raft"

// maxSlots bounds the table of each group's last heartbeat and reply, at 128 bytes a slot. When the table is full it
// starts afresh, which also frees the slots of groups that have left.
const maxSlots = 1 << 16

// beats is a table with one slot for each group's last heartbeat, and one for its last heartbeat reply.
//
// Hosts send their heartbeats in much the same order every round, so each slot links to the one that came after it last
// time. Following a link needs no lookup and no bytes on the wire. A group that joins, leaves or comes out of turn
// costs one jump, which corrects the link for the next round.
type beats struct {
	slots []slot
	at    uint32 // the slot used last
}

type slot struct {
	words words
	typ   raft.Type
	next  uint32
}

// isBeat reports whether m is a heartbeat, or a reply to one, without any payload. Both ends remember such a message,
// so that a repeat takes almost no bytes.
func isBeat(m *raft.Message) bool {
	return (m.Type == raft.MsgHeartbeat || m.Type == raft.MsgHeartbeatReply) &&
		len(m.Kind)|len(m.Entries)|len(m.Data) == 0
}

// peek returns the slot that the current one links to. The table must not be empty.
func (t *beats) peek() *slot { return &t.slots[t.slots[t.at].next] }

// advance moves to the next slot.
func (t *beats) advance() *slot {
	t.at = t.slots[t.at].next
	return &t.slots[t.at]
}

// link makes the current slot link to the given one.
func (t *beats) link(to uint32) { t.slots[t.at].next = to }

// add inserts a new slot after the current one, as a copy of it, and makes the new slot current.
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
