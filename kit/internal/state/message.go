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

// A message stays in its sender's outbox until the receiver's log has it. Whoever leads the sender reads the outbox
// in order, and writes parcels to the receivers. That may happen any number of times, and from several hosts at once.
//
// A parcel has, in order, every message from some slots to some others up to its last, but for those that were delivered before.
// So after a parcel the receiver notes one mark: from those slots to these, every message up to that number has been run.
// It skips any message that a mark covers (marks.go). So each message runs exactly once, and those from one slot to another run in order.
//
// Marks speak of slots, and never of groups. They stay true when slots move, if the slots' messages and marks
// go along, and the group that takes the slots first raises its own numbers above those of the group that gave them.
// A parcel speaks only for the slots that its group served when the parcel was read, so none speaks for a slot beyond its freeze.
// Two slots' messages may then share a number in one outbox, and no parcel ends between those.
//
// A message's number is also no less than the time at which it was sent. So a sender that a forced
// recovery has taken back does not use a number again, and its new messages are not mistaken for old ones.

// maxLocal is how many messages one handler and those that it leads to may have run at once, without the outbox.
// It keeps an endless exchange from holding up the group. It decides what an entry does, so it is part of the format.
const maxLocal = 256

// Ref names a message by its number, and by the slot that has sent it.
type Ref struct {
	Seq  uint64
	From route.Slot
}

func (r Ref) appendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(append(b, byte(outbox)), r.Seq), uint16(r.From))
}

// Message is one that waits in an outbox.
type Message struct {
	Ref
	// To is the slot that it is for, and Level is the application level at which it was sent.
	To    route.Slot
	Level uint16
	// Row is its value in the outbox.
	Row []byte
}

// messageIn returns the message in a row of an outbox. It shares the row's bytes, which its receiver checks.
func messageIn(key, row []byte) Message {
	r := field.NewReader(row)
	from, level := readSlot(&r), uint16(r.Uint())
	return Message{Ref: Ref{numberIn(key), from}, To: route.SlotOf(string(r.Bytes())), Level: level, Row: row}
}

// letter is what a message says.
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
	both := string(key) + string(name) // It is one allocation.
	return letter{from, level, both[:len(key)], both[len(key):], r.Rest()}, r.Err()
}

// post is a machine's part in messages.
type post struct {
	// local has the messages for the group's own slots that the present entry is to run, and payloads their bytes.
	local    []letter
	payloads []byte
	// sent has the messages that the present batch has put in the outbox.
	sent    []Message
	marks   map[markName]*mark
	backlog backlog
	// addedToBacklog is set when a message is sent to a slot for which many wait.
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

// unsend takes back all but the first so many messages of the batch, whose rows have been rolled back.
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

// Parcel has the next messages from one group's slots. It is never empty.
type Parcel struct {
	From     SlotSet
	Messages []Message
}

// Deliver returns the entry that runs the messages of some parcels, which are for the given slots. Their senders
// have passed no later cut than the given one. The entry's outcome is read by [Number], and is the receiver's cut.
// It gives long sets of slots only by their names, unless inFull is set, which must follow [ErrUnknownSlots].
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

// fillInSlots gives the sets of a delivery the ranges that the parcels' marks have. It reports whether all of them then have theirs.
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

// servesAll reports whether the group serves some slots. k is nil, or a mark for just those, which remembers the answer.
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

// receiveParcel runs a parcel's messages, and marks them. It stops early if their handlers add to a backlog that is beyond relayBytes.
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

// receive runs a message, unless one of some marks says that it has been run.
func (m *Machine) receive(message Message, marks []*mark) error {
	l, err := decodeLetter(message.Row)
	if err != nil || slices.ContainsFunc(marks, func(k *mark) bool { return k.covers(l.from, route.SlotOf(l.key), message.Seq) }) {
		return err
	}
	m.local = append(m.local, l)
	return m.deliverLocal()
}

// Forget returns the entry that takes delivered messages out of the outbox. Their receivers had passed no later cut than the given one.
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

// ErrStaleTenure means that a group's slots or its whole state have changed since the report by which its outbox is read.
var ErrStaleTenure = errors.New("the group's state has changed since its last report")

// Outbox visits in order the undelivered messages of the slots that a group serves, from after one number up to another, until visit returns false.
// It fails unless the machine is in the given tenure, and has come as far as that number.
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

// Number is [Outcome] for an answer that is one number.
func Number(result []byte, err error) (uint64, error) {
	if result, err = Outcome(result, err); err != nil {
		return 0, err
	}
	r := field.NewReader(result)
	n := r.Uint()
	return n, r.End()
}
