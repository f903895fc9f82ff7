package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// Messages between groups run exactly once. A message gets an increasing number, and stays in its sender's outbox until
// the receiver's log has it. The sender's leader reads the outbox in order, and writes batches of messages, called
// parcels, to the receivers. That may happen any number of times, and from several hosts at once.
//
// A parcel has, in order, every message from one set of slots to another, up to its last message, except those that
// were delivered before. So after a parcel the receiver records one mark: from those slots to these, every message up
// to that number has run. It skips any message that a mark covers (marks.go). So each message runs exactly once, and
// messages from one slot to another run in order.
//
// Marks name slots, and never groups. They stay true when slots move, because the slots' messages and marks move too,
// and the taker first raises its own numbering above the giver's. A parcel covers only the slots that its group served
// when the parcel was read, so it never covers a slot that has been frozen for a move. After a move, messages of two
// slots may share a number in one outbox, and no parcel may end between them.
//
// A message's number is also no less than the time at which it was sent, and its delivery raises the receiver's time to
// that number. After a forced recovery, a group serves only once its time is beyond that of all others. So it does not
// reuse a number that a receiver remembers, and its new messages are not mistaken for duplicates.

// maxLocal is the most messages that one handler, and the handlers that it triggers, may run within the same entry.
// Further ones go through the outbox, so an endless exchange cannot hold up the group. Every build must use the same
// value, or replicas would diverge.
const maxLocal = 256

// Ref names a message by its number, and by the slot that has sent it.
type Ref struct {
	Seq  uint64
	From route.Slot
}

func (r Ref) appendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(append(b, byte(outbox)), r.Seq), uint16(r.From))
}

// Message is a message that waits in an outbox.
type Message struct {
	Ref
	// To is the slot that it is for, and Level is the application level at which it was sent.
	To    route.Slot
	Level uint16
	// Row is the message as the outbox stores it: an encoded [letter].
	Row []byte
}

// messageIn decodes a row of the outbox. The message shares the row's bytes, and leaves it to its receiver to validate
// them.
func messageIn(key, row []byte) Message {
	r := field.NewReader(row)
	from, level := readSlot(&r), uint16(r.Uint())
	return Message{Ref: Ref{numberIn(key), from}, To: route.SlotOf(string(r.Bytes())), Level: level, Row: row}
}

// letter is the content of a message: the sender's slot and level, the receiving key, the handler's name and the
// payload.
type letter struct {
	from      route.Slot
	level     uint16
	key, name string
	payload   []byte
}

func (l *letter) encode() []byte {
	b := field.AppendUint(field.AppendUint(make([]byte, 0, 16+len(l.key)+len(l.name)+len(l.payload)), l.from), l.level)
	return append(field.AppendBytes(field.AppendBytes(b, l.key), l.name), l.payload...)
}

func decodeLetter(row []byte) (letter, error) {
	r := field.NewReader(row)
	from, level, key, name := readSlot(&r), uint16(r.Uint()), r.Bytes(), r.Bytes()
	both := string(key) + string(name) // The strings share one allocation.
	return letter{from, level, both[:len(key)], both[len(key):], r.Rest()}, r.Err()
}

// post is a machine's state for sending and receiving messages.
type post struct {
	// local has the messages to the group's own slots that the current entry will run. payloads is the buffer for their
	// payloads.
	local    []letter
	payloads []byte
	// sent has the messages that the present batch has put in the outbox.
	sent    []Message
	marks   map[markName]*mark
	backlog backlog
	// addedToBacklog is set when a message is sent to a slot for which more than slotBytes already wait in the outbox:
	// see backlog.go.
	addedToBacklog bool
}

// Send sends a message to a key.
func (tx *Tx) Send(key, name string, payload []byte) {
	tx.note(Sends, name, key, payload)
	m, to := tx.machine, route.SlotOf(key)
	if !tx.checkSize(name, len(key)+len(payload)) {
		return
	}
	l, h := letter{route.SlotOf(tx.key), m.level, key, name, payload}, &m.head
	if h.owns(to) && !m.backlog.has(l.from, to) && len(m.local) < maxLocal { // It must not overtake a message in the outbox.
		if len(m.local) == 0 {
			m.payloads = m.scratch.messages[:0]
		}
		m.payloads = append(m.payloads, payload...)
		l.payload = m.payloads[len(m.payloads)-len(payload):]
		m.local = append(m.local, l)
		h.traceLetter(&l)
		return
	}
	h.seq, m.addedToBacklog = max(h.seq+1, h.time), m.addedToBacklog || m.backlog.crowded(to)
	sent := Message{Ref: Ref{h.seq, l.from}, To: to, Level: m.level, Row: l.encode()}
	m.enqueue(sent)
	m.sent = append(m.sent, sent)
}

func (m *Machine) enqueue(message Message) {
	m.replace(message.appendKey(m.scratch.outboxKey[:0]), nil, message.Row)
	m.head.queued++
	m.backlog.count(message, 1)
}

func (m *Machine) dequeue(key, row []byte) {
	m.backlog.count(messageIn(key, row), -1)
	m.replace(key, row, nil)
	m.head.queued--
}

// unsend cancels the batch's sent messages after the first keep, and all local ones. The caller has rolled back their
// rows.
func (m *Machine) unsend(keep int) {
	for _, message := range m.sent[keep:] {
		m.backlog.count(message, -1)
	}
	m.sent, m.local = m.sent[:keep], m.local[:0]
}

// deliverLocal runs the messages that a handler has sent within the group, and those that they lead to.
func (m *Machine) deliverLocal() error {
	for i := 0; i < len(m.local); i++ {
		l := m.local[i]
		if err := m.rules.Message(m.begin(l.key), l.name, l.payload); err != nil {
			return err
		}
	}
	clear(m.local)
	m.local, m.payloads = m.local[:0], nil
	return nil
}

// Parcel has the next messages from one group's slots to one receiver. It is never empty.
type Parcel struct {
	From     SlotSet
	Messages []Message
}

// Deliver returns the entry that runs some batches of messages, which are all for the slots in to. cut is the number of
// the latest cross-group snapshot in which any of their senders has taken part. [Number] reads the outcome, which is
// the receiver's latest such number.
//
// Long sets of slots are sent only as their hashes, unless inFull is set. After [ErrUnknownSlots], send the delivery
// again with inFull.
func Deliver(m route.Map, cut uint64, to SlotSet, parcels []Parcel, inFull bool) []byte {
	b := field.AppendUint(to.appendTo(field.AppendUint(opDeliver.begin(m), cut), inFull), len(parcels))
	for _, p := range parcels {
		b = field.AppendUint(p.From.appendTo(b, inFull), len(p.Messages))
		var last uint64
		for _, message := range p.Messages {
			b, last = field.AppendBytes(field.AppendUint(b, message.Seq-last), message.Row), message.Seq
		}
	}
	return b
}

func readParcels(r *field.Reader) []Parcel {
	parcels := make([]Parcel, r.Count(2))
	for i := range parcels {
		p := Parcel{From: readSet(r), Messages: make([]Message, r.Count(2))}
		var last uint64
		for j := range p.Messages {
			last += r.Uint()
			p.Messages[j] = Message{Ref: Ref{Seq: last}, Row: r.Bytes()}
		}
		if parcels[i] = p; len(p.Messages) == 0 {
			r.Fail()
		}
	}
	return parcels
}

func (m *Machine) deliver(r *field.Reader) ([]byte, error) {
	cut, to, parcels := r.Uint(), readSet(r), readParcels(r)
	switch {
	case r.End() != nil || len(parcels) == 0:
		return malformed.result(), nil
	case m.moves.State().HoldsMessages:
		return closed.result(), nil
	case !m.fillInSlots(&to, parcels):
		return unknownSlots.result(), nil
	case !m.servesAll(to, m.marks[markName{parcels[0].From.name, to.name}]):
		return m.head.elsewhere(), nil
	}
	m.pass(cut)
	for _, p := range parcels { // No message arrives before it was sent.
		m.head.time = max(m.head.time, p.Messages[len(p.Messages)-1].Seq)
	}
	if err := m.fireTimers(); err != nil {
		return nil, err
	}
	for _, p := range parcels {
		for _, message := range p.Messages {
			r := field.NewReader(message.Row)
			_, _ = r.Uint(), r.Uint()
			m.prefetcher.expectHandlerAt(string(r.Bytes()))
		}
	}
	m.prefetch()
	for _, p := range parcels {
		if goOn, err := m.receiveParcel(p, to); err != nil || !goOn {
			return outboxFull.result(), err
		}
	}
	return field.AppendUint(done.result(), m.head.cut), nil
}

// fillInSlots finds the ranges of the slot sets that a delivery gives only by hash. It looks in the deduplication
// records that earlier deliveries have left, and reports whether every set then has its ranges.
func (m *Machine) fillInSlots(to *SlotSet, parcels []Parcel) bool {
	for i := range parcels {
		from := &parcels[i].From
		if k := m.marks[markName{from.name, to.name}]; k != nil {
			*from, *to = k.from, k.to
		} else if from.Ranges == nil {
			return false
		}
	}
	return to.Ranges != nil
}

// servesAll reports whether the group serves all of some slots. k is nil, or a deduplication record with exactly those
// receiving slots, in which the answer is cached.
func (m *Machine) servesAll(slots SlotSet, k *mark) bool {
	if k != nil && k.servedIn == m.head.tenure+1 {
		return true
	}
	serves := len(route.Minus(slots.Ranges, m.head.owned)) == 0
	if serves && k != nil {
		k.servedIn = m.head.tenure + 1
	}
	return serves
}

// receiveParcel runs a batch of messages, and records that they have run. To apply backpressure, it stops early and
// returns false if a handler sends to a backlogged slot while the outbox is larger than relayBytes.
func (m *Machine) receiveParcel(p Parcel, to SlotSet) (goOn bool, _ error) {
	own := m.raiseMark(p.From, to, 0)
	others := m.overlapping(own)
	var last uint64
	goOn = true
	for _, message := range p.Messages {
		if !goOn && message.Seq != last {
			break
		}
		if last, m.addedToBacklog = message.Seq, false; last <= own.seq {
			continue
		}
		if err := m.receive(message, others); err != nil {
			return false, err
		}
		goOn = goOn && (!m.addedToBacklog || m.backlog.bytes <= relayBytes)
	}
	m.supersede(m.raiseMark(p.From, to, last), others)
	return goOn, nil
}

// receive runs a message, unless one of the deduplication records in marks says that it has already run.
func (m *Machine) receive(message Message, marks []*mark) error {
	l, err := decodeLetter(message.Row)
	if err != nil || slices.ContainsFunc(marks, func(k *mark) bool { return k.covers(l.from, route.SlotOf(l.key), message.Seq) }) {
		return err
	}
	m.local = append(m.local, l)
	return m.deliverLocal()
}

// Forget returns the entry that removes delivered messages from the outbox. cut is the number of the latest cross-group
// snapshot in which any of their receivers had taken part.
func Forget(m route.Map, cut uint64, delivered []Ref) []byte {
	b := field.AppendUint(opForget.begin(m), cut)
	var last uint64
	for _, ref := range slices.SortedFunc(slices.Values(delivered), func(a, b Ref) int { return cmp.Compare(a.Seq, b.Seq) }) {
		b, last = field.AppendUint(field.AppendUint(b, ref.Seq-last), ref.From), ref.Seq
	}
	return b
}

func (m *Machine) forget(r *field.Reader) ([]byte, error) {
	m.pass(r.Uint())
	for ahead, seq := *r, uint64(0); ahead.Len() > 0; {
		seq += ahead.Uint()
		m.prefetcher.pending = append(m.prefetcher.pending, tagOf(Ref{seq, readSlot(&ahead)}.appendKey(m.scratch.outboxKey[:0])))
	}
	m.prefetch()
	for seq := uint64(0); r.Len() > 0; {
		seq += r.Uint()
		key := Ref{seq, readSlot(r)}.appendKey(m.scratch.outboxKey[:0])
		if row, err := m.peek(key); err != nil {
			return nil, err
		} else if row != nil {
			m.dequeue(key, row)
		}
	}
	return done.result(), nil
}

// ErrStaleTenure means that a group's slots have changed, or its state has been replaced, since the [Work] report that
// the caller is acting on.
var ErrStaleTenure = errors.New("the group's state has changed since its last report")

// Outbox calls visit, in order and until it returns false, with the undelivered messages whose numbers are above after
// and at most upTo. It skips messages from slots that the group does not serve. It fails with [ErrStaleTenure] if the
// group's slots have changed since it reported tenure, or if it has not reached the number upTo.
func (db *DB) Outbox(group afloat.GroupID, tenure, after, upTo uint64, visit func(Message) bool) error {
	m := db.seriesOf(group).machine.Load()
	if m == nil {
		return ErrStaleTenure
	}
	from, err := m.view(true)
	if err != nil {
		return err
	}
	defer from.close()
	h := &from.head
	if h.seq < upTo || h.tenure != tenure {
		return ErrStaleTenure
	}
	return from.scan(outbox.at(after+1), outbox.at(upTo+1), func(key, row []byte) bool {
		sender, _ := slotOf(key)
		return !h.owns(sender) || visit(messageIn(key, slices.Clone(row)))
	})
}

// Queued returns the query that counts a group's undelivered messages. Its outcome is read by [Number].
func Queued(m route.Map) []byte { return opQueued.begin(m) }

// Number decodes a result that is one number. If err is not nil, it returns err.
func Number(result []byte, err error) (uint64, error) {
	if result, err = Outcome(result, err); err != nil {
		return 0, err
	}
	r := field.NewReader(result)
	n := r.Uint()
	return n, r.End()
}
