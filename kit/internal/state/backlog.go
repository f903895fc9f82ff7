package state

import "github.com/afloat-raft/afloat/route"

// An outbox that is beyond outboxBytes takes no command that sends to a crowded slot, which is one for which more than slotBytes wait.
// So a group that is down holds up only the commands that send to it, and each of its slots adds about slotBytes to the bound.
//
// The handler of a message cannot be refused. So beyond relayBytes a delivery stops behind the first message whose handler sends to a
// crowded slot, and the rest waits in its sender's outbox. Each delivery still runs one message, so groups that wait for each other go on.
//
// These bounds decide what an entry does, so they are part of the format.
const (
	outboxBytes, relayBytes, slotBytes = 16 << 20, 64 << 20, 16 << 10
	// messageOverheadBytes is counted for each message beside its row.
	messageOverheadBytes = 64
)

// backlog counts what waits in an outbox. It follows from the rows, and is only in memory.
type backlog struct {
	bytes int
	// bytesFor is by the receiving slot, and between counts messages by the sending and the receiving slot. Neither has a zero.
	bytesFor map[route.Slot]int
	between  map[[2]route.Slot]int
	// sentIn counts messages by their numbers, which are times, to about a second.
	sentIn map[uint64]int
}

const secondBits = 30

// oldest returns a time before which the oldest message was sent, or Never.
func (b *backlog) oldest() uint64 {
	oldest := uint64(Never)
	for second := range b.sentIn {
		oldest = min(oldest, (second+1)<<secondBits)
	}
	return oldest
}

func (b *backlog) has(from, to route.Slot) bool { return b.between[[2]route.Slot{from, to}] > 0 }

func (b *backlog) crowded(to route.Slot) bool { return b.bytesFor[to] > slotBytes }

// count adds a message, or with a sign of -1 takes it away.
func (b *backlog) count(m Message, sign int) {
	if b.between == nil {
		b.bytesFor, b.between, b.sentIn = map[route.Slot]int{}, map[[2]route.Slot]int{}, map[uint64]int{}
	}
	bytes := sign * (messageOverheadBytes + len(m.Row))
	add(b.bytesFor, m.To, bytes)
	add(b.between, [2]route.Slot{m.From, m.To}, sign)
	add(b.sentIn, m.Seq>>secondBits, sign)
	if b.bytes += bytes; b.bytes == 0 { // A map never shrinks.
		*b = backlog{}
	}
}

func add[K comparable](counts map[K]int, key K, n int) {
	if counts[key] += n; n < 0 && counts[key] == 0 {
		delete(counts, key)
	}
}

func (m *Machine) loadBacklog() error {
	m.backlog = backlog{}
	return m.scan(outbox.key(), after(outbox.key()), func(key, row []byte) bool {
		m.backlog.count(messageIn(key, row), 1)
		return true
	})
}
