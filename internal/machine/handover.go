package machine

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

// When keys move between groups, one group's session table can import the other's. It then knows every request that
// either table knew, and treats as forgotten all that either had forgotten. A table's indexes are those of the log plus
// a base, which an import raises until they are above the other table's. So it still holds that a request which ran, in
// either group, ran at an index above its After.
//
// A client may use one id in all groups, and count Seq and Done separately in each. So it has one session for each
// group that its keys were originally in. The session for the table's own group is stored under the client's id, and
// any other under that id with some bits flipped: see [Machine.flipFor].

const (
	// exportedResultBytes bounds the cached results in a session table that is exported to another group when keys
	// move.
	exportedResultBytes = 2 << 20
	// A session table's indexes are the log's plus an offset (base), which a request from a client of another group can
	// raise. maxLeap bounds how far one request can raise it, and maxIndex how far all requests together can, so that
	// no faulty client can exhaust the indexes.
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
		t.dropResultsTo(exportedResultBytes, exportedResultBytes/t.limits.Records) // This drops more only if the reserved results alone are too large.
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

// flipFor returns the bits to XOR into a client's id, for its requests to keys that were originally in the group
// origin. The same bits turn any session's id in that group's table into its id in this group's. The resulting ids are
// stored, so this function must never change.
func (m *Machine) flipFor(origin backend.GroupID) uint64 {
	const scatter = 0xd6e8feb86659fd93
	return uint64(cmp.Or(origin, m.history.Group))*scatter ^ uint64(m.history.Group)*scatter
}

// merge adds the sessions of another table to t. If either table has no session for a client, that table may have
// evicted one. So the merged session treats as possibly forgotten every request up to the highest index that that table
// has evicted.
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
	// Indexes of different groups do not show which client wrote last. So the two eviction orders are interleaved, and
	// each table keeps at least its newer half.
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

// mayHaveRun reports whether the table has a record of a request, or may have forgotten it. begin never runs such a
// request.
func (t *sessions) mayHaveRun(id RequestID) bool {
	element := t.byClient[id.Client]
	if element == nil {
		return id.After < t.forgotten
	}
	s := sessionOf(element)
	_, found := s.find(id.Seq)
	return found || id.Seq < s.done || id.After < s.forgotten
}

// inTable returns the id under which the session table stores a request for keys that were originally in the group
// origin.
func (m *Machine) inTable(id RequestID, origin backend.GroupID) RequestID {
	id.Client ^= m.flipFor(origin)
	return id
}

// leapPast raises the offset between log indexes and the session table's indexes (base), if necessary, so that the
// entry at index lies above a request's After, the index at which the client first sent it. A client that does not know
// that its keys have moved sends one group's index to the other, and either group may be ahead.
func (m *Machine) leapPast(after, index uint64) {
	if t := m.sessions; after >= t.base+index && after < min(t.base+index+maxLeap, maxIndex) {
		t.base = after + 1 - index
		m.requestBase.Store(t.base)
	}
}

// RequestBase returns the offset between the group's log indexes and its session table's, which is 0 until keys have
// moved between groups. A client adds it to a log index to get the After of a new request id. Any goroutine may call it
// at any time.
func (m *Machine) RequestBase() uint64 { return m.requestBase.Load() }

// screen calls the application's Screen function, which may decline a command or have it run in a batch of its own,
// before the session table sees the command. The state that Screen reads is changed only by commands that run in a
// batch of their own, so its answer does not depend on where batches end.
func (m *Machine) screen(command []byte) (s statemachine.Screening, err error) {
	if m.sm != nil && m.kind.Screen != nil {
		err = guard("Screen", func() error {
			s = m.kind.Screen(m.sm, command)
			return nil
		})
	}
	return s, err
}
