package machine

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

// A session table can take in that of another group. It then knows of every request that either knew of, and counts as forgotten
// all that either had forgotten. The table's indexes are those of the log plus a base, which an import raises until they are
// above the other table's. So it still holds that a request which ran, in either group, ran at an index above its After.
//
// A client may use one id in all groups, and count Seq and Done in each by itself. So it has one session for each group that its keys were first in.
// That of the table's own group is under the client's id, and any other under that id with some bits flipped: see [Machine.flipFor].

const (
	// exportedResultBytes bounds the results in an export.
	exportedResultBytes = 2 << 20
	// maxLeap bounds how far one request can raise the base, and maxIndex how far all can, so that no client can use the numbers up by mistake.
	maxLeap, maxIndex = 1 << 40, 1 << 62
)

// requests implements [statemachine.Requests] for the command at an index.
type requests struct {
	machine *Machine
	index   uint64
}

func (q requests) Export() []byte {
	t := q.machine.sessions
	if t.resultBytes > exportedResultBytes {
		t, _ = decodeSessions(t.appendTo(nil), t.limits) // This makes a copy.
		t.reserves = q.machine.reserves()
		t.dropResultsTo(exportedResultBytes, t.limits.ResultBytes/2/t.limits.Records)
		t.dropResultsTo(exportedResultBytes, exportedResultBytes/t.limits.Records) // only if the reserved results alone are too many
	}
	return t.appendTo(field.AppendUint(field.AppendUint(nil, q.machine.history.Group), t.base+q.index))
}

func (q requests) Import(exported []byte) (uint64, error) {
	t, r := q.machine.sessions, field.NewReader(exported)
	flip, reached := q.machine.flipFor(backend.GroupID(r.Uint())), r.Uint()
	other, err := decodeSessions(r.Rest(), t.limits)
	if err != nil {
		return t.base, err
	}
	clear(other.byClient)
	for e := other.order.Front(); e != nil; e = e.Next() {
		sessionOf(e).client ^= flip
		other.byClient[sessionOf(e).client] = e
	}
	t.reserves = q.machine.reserves()
	t.merge(other)
	t.base = max(t.base+q.index, reached) - q.index
	q.machine.requestBase.Store(t.base)
	return t.base, nil
}

// flipFor returns the bits to flip in a client's id, for its requests to keys that were first in some group.
// The same bits turn any session's id in that group's table into its id in this one. They are stored, so they never change.
func (m *Machine) flipFor(origin backend.GroupID) uint64 {
	const scatter = 0xd6e8feb86659fd93
	return uint64(cmp.Or(origin, m.history.Group))*scatter ^ uint64(m.history.Group)*scatter
}

// merge takes in another table. A table without a session of some client may have forgotten one.
func (t *sessions) merge(other *sessions) {
	for e := t.order.Front(); e != nil; e = e.Next() {
		if s := sessionOf(e); other.byClient[s.client] == nil {
			s.forgotten = max(s.forgotten, other.forgotten)
		}
	}
	ours := t.newestFirst()
	var merged []*session
	for e := other.order.Front(); e != nil; e = e.Next() {
		theirs := sessionOf(e)
		element := t.byClient[theirs.client]
		if element == nil {
			element = t.add(&session{client: theirs.client, forgotten: t.forgotten})
		}
		t.absorb(sessionOf(element), theirs)
		merged = append(merged, sessionOf(element))
	}
	t.forgotten = max(t.forgotten, other.forgotten)
	// Two groups' indexes do not say whose client wrote last. So the tables take turns, and each keeps at least its newer half.
	theirs := other.newestFirst()
	for i := max(len(ours), len(theirs)) - 1; i >= 0; i-- {
		for _, clients := range [...][]uint64{ours, theirs} {
			if i < len(clients) {
				t.order.MoveToBack(t.byClient[clients[i]])
			}
		}
	}
	for _, s := range merged {
		t.trim(s)
	}
}

func (t *sessions) newestFirst() (clients []uint64) {
	for e := t.order.Back(); e != nil; e = e.Prev() {
		clients = append(clients, sessionOf(e).client)
	}
	return clients
}

// absorb adds one client's session from another table to its session in this one.
func (t *sessions) absorb(s, theirs *session) {
	s.done, s.forgotten, s.last = max(s.done, theirs.done), max(s.forgotten, theirs.forgotten), max(s.last, theirs.last)
	added := slices.DeleteFunc(theirs.records, func(r record) bool {
		at, known := s.find(r.seq)
		if known { // If the client has used one id for two commands, the record that stays must outlast both.
			s.records[at].index = max(s.records[at].index, r.index)
		} else {
			t.records, t.resultBytes = t.records+1, t.resultBytes+len(r.result)
		}
		return known
	})
	t.surplus -= t.surplusOf(s)
	s.records = append(s.records, added...)
	t.surplus += t.surplusOf(s)
	slices.SortFunc(s.records, func(a, b record) int { return cmp.Compare(a.seq, b.seq) })
}

// mayHaveRun reports whether a request is on record, or may have been forgotten. begin runs no such request.
func (t *sessions) mayHaveRun(id RequestID) bool {
	element := t.byClient[id.Client]
	if element == nil {
		return id.After < t.forgotten
	}
	s := sessionOf(element)
	_, found := s.find(id.Seq)
	return found || id.Seq < s.done || id.After < s.forgotten
}

// inTable returns a request's id as the session table has it.
func (m *Machine) inTable(id RequestID, origin backend.GroupID) RequestID {
	id.Client ^= m.flipFor(origin)
	return id
}

// leapPast raises the base, if that is needed for the entry at an index to lie above an After. A client
// that has not heard of a move gives one group's index to the other, and either may be ahead.
func (m *Machine) leapPast(after, index uint64) {
	if t := m.sessions; after >= t.base+index && after < min(t.base+index+maxLeap, maxIndex) {
		t.base = after + 1 - index
		m.requestBase.Store(t.base)
	}
}

// RequestBase returns what to add to an index of the group's log, for the After of a new request id. Any goroutine may call it at any time.
func (m *Machine) RequestBase() uint64 { return m.requestBase.Load() }

// screen asks the application about a command, before the session table sees it. The state that decides
// changes only by commands that run alone, so the answer does not depend on where batches end.
func (m *Machine) screen(command []byte) (s statemachine.Screening, err error) {
	if m.sm != nil && m.kind.Screen != nil {
		err = guard("Screen", func() error {
			s = m.kind.Screen(m.sm, command)
			return nil
		})
	}
	return s, err
}
