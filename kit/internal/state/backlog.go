package state

import "github.com/afloat-raft/afloat/route"

// These limits apply backpressure to senders. A receiving slot is crowded if more than slotBytes of messages wait for
// it in the outbox. Once an outbox is larger than outboxBytes, the group refuses commands that send to a crowded slot.
// So a group that is down holds up only the commands that send to it, and each of its slots adds about slotBytes to the
// outbox's bound.
//
// A message's handler cannot be refused like that. Instead, once the outbox is larger than relayBytes, a delivery stops
// after the first message whose handler sends to a crowded slot. The later messages stay in their sender's outbox. Each
// delivery still runs one message, so groups that wait for each other do not deadlock.
//
// The limits affect the result of applying an entry, so every build must use the same values, or replicas would
// diverge.
const (
	outboxBytes, relayBytes, slotBytes = 16 << 20, 64 << 20, 16 << 10
	// messageOverheadBytes is counted for each message beside its row.
	messageOverheadBytes = 64
)

// backlog has counts of the messages that wait in an outbox. It is derived from the rows, and kept only in memory.
type backlog struct {
	bytes int
	// bytesFor counts bytes by receiving slot. between counts messages by sending and receiving slot. A count that
	// falls to zero is deleted.
	bytesFor map[route.Slot]int
	between  map[[2]route.Slot]int
	// sentIn counts messages by the time at which they were sent, in buckets of about a second. A message's number
	// serves as that time.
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

// count adds a message to the counts if sign is 1, and removes it if sign is -1.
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
