package machine

import (
	"cmp"
	"container/list"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
)

// sessions is the session table. It remembers which requests have run, so that none runs twice.
//
// The table is bounded, so it forgets requests, but it knows the highest index of any request that it has forgotten.
// Each request carries After, an index that the log had reached before the request was first sent. So if it ran at all,
// it ran at a later index. A request is therefore new if the table has no record of it, and has forgotten nothing later
// than its After. If it may have been forgotten, it is refused. No clock is involved, and a client need not register.
type sessions struct {
	limits   *raft.Limits
	byClient map[uint64]*list.Element
	order    list.List // of *session, least recently used first
	// forgotten is the highest index of any request in a session that was evicted.
	forgotten uint64
	// base is added to a log index to give the index that the table uses. It is 0 until another group's table is
	// imported: see handover.go.
	base uint64
	// time is the latest time that any request has carried, in nanoseconds since 1970, or 0. The table only stores it.
	time int64
	// records and resultBytes are the totals over all sessions. surplus counts the records beyond the number that is
	// reserved for each session: see share.
	records, surplus int
	resultBytes      int
	// reserves means that each session keeps a fixed number of its newest records, however busy the other clients are.
	// It is set from the application feature level Kind.ReserveLevel on.
	reserves bool

	// awaited has the entry data of the writes whose results the replica still needs. Like spilled, it is not
	// replicated, and lasts for one call of Apply: see [Machine.Await].
	awaited [][]byte
	// spilled keeps the awaited results that the table drops. It is nil until the table first drops a result, and then
	// has a key (client and seq) for each awaited write. The value is the write's record if its result was dropped, and
	// otherwise nil.
	spilled map[[2]uint64]*record
}

// session is what the table remembers of one client.
type session struct {
	client    uint64
	done      uint64   // the client will not send a lower Seq again
	forgotten uint64   // the highest index of any request of this client that may have been forgotten
	last      uint64   // the index of the client's newest request
	records   []record // in the order of seq
	room      int      // about how many records the array behind records holds, including those that were dropped
}

// record is what the table remembers of one request that has run.
type record struct {
	seq, index uint64
	// sum is a hash of the command, which distinguishes a retry from a different command with the same id. It is 0,
	// which matches any command, in a record imported from the format of version 0.0.1.
	sum    uint64
	result []byte
	// lost means that the result was dropped, or is not known yet.
	lost bool
}

// begin decides whether the request at an index is to run. If so, it records the request and returns its session,
// and the result counts as lost until end is called. Otherwise it returns no session, and either the result of the
// request's earlier run, which the caller must not change, or a refusal.
func (t *sessions) begin(id RequestID, command []byte, index uint64) (_ *session, earlier []byte, _ Refusal) {
	index += t.base
	if id.After >= index {
		return nil, nil, AfterAhead // A request that ran at or before its After could be forgotten unnoticed.
	}
	sum := xxhash.Sum64(command)
	element := t.byClient[id.Client]
	if element == nil {
		if id.After < t.forgotten {
			return nil, nil, TooOld
		}
		element = t.add(&session{client: id.Client, forgotten: t.forgotten})
	}
	s := sessionOf(element)
	at, found := s.find(id.Seq)
	switch {
	case found && s.records[at].sum != sum && s.records[at].sum != 0:
		return nil, nil, IDReused
	case found && s.records[at].lost:
		return nil, nil, ResultLost
	case found:
		return nil, s.records[at].result, NotRefused
	case id.Seq < s.done || id.After < s.forgotten:
		return nil, nil, TooOld
	}
	s.records = slices.Insert(s.records, at, record{seq: id.Seq, index: index, sum: sum, lost: true})
	s.room = max(s.room, cap(s.records))
	s.last, s.done = index, max(s.done, id.Done)
	if t.records++; len(s.records) > t.share() {
		t.surplus++
	}
	t.order.MoveToBack(element)
	t.trim(s)
	return s, nil, NotRefused
}

// end stores the result of a request that begin has recorded, unless the request has been forgotten since.
func (t *sessions) end(s *session, seq uint64, result []byte) {
	at, found := s.find(seq)
	if !found || !s.records[at].lost {
		return
	}
	s.records[at].result, s.records[at].lost = result, false
	if t.resultBytes += len(result); t.resultBytes > t.limits.ResultBytes {
		t.dropResults()
	}
}

// resultOf returns the result of a request, if that has run and its result is kept.
func (t *sessions) resultOf(id RequestID, command []byte) (result []byte, found bool) {
	if r := t.spilled[[2]uint64{id.Client, id.Seq}]; r != nil && r.sum == xxhash.Sum64(command) {
		return r.result, true
	}
	if element := t.byClient[id.Client]; element != nil {
		s := sessionOf(element)
		if at, ran := s.find(id.Seq); ran && !s.records[at].lost && s.records[at].sum == xxhash.Sum64(command) {
			return s.records[at].result, true
		}
	}
	return nil, false
}

func sessionOf(e *list.Element) *session { return e.Value.(*session) } //nolint:forcetypeassert // nothing else is listed

func (t *sessions) add(s *session) *list.Element {
	if t.byClient == nil {
		t.byClient = map[uint64]*list.Element{}
	}
	element := t.order.PushBack(s)
	t.byClient[s.client] = element
	return element
}

func (s *session) find(seq uint64) (int, bool) {
	n := len(s.records)
	if n == 0 || s.records[n-1].seq < seq {
		return n, false
	}
	// Most clients' requests arrive in order and without gaps, so try the position that this implies before searching.
	if back := s.records[n-1].seq - seq; back < uint64(n) && s.records[n-1-int(back)].seq == seq {
		return n - 1 - int(back), true
	}
	return slices.BinarySearchFunc(s.records, seq, func(r record, seq uint64) int { return cmp.Compare(r.seq, seq) })
}

// trim drops records and sessions until the table is within its limits again, after a request was recorded in s.
func (t *sessions) trim(s *session) {
	finished := 0
	for finished < len(s.records) && s.records[finished].seq < s.done {
		finished++
	}
	t.drop(s, finished)
	if len(s.records) > t.limits.SessionRecords {
		t.forget(s, 1)
	}
	for len(t.byClient) > t.limits.Sessions || !t.reserves && t.records > t.limits.Records {
		oldest := sessionOf(t.order.Front())
		t.forgotten = max(t.forgotten, oldest.last)
		t.drop(oldest, len(oldest.records))
		t.order.Remove(t.order.Front())
		delete(t.byClient, oldest.client)
	}
	// The records that are reserved for each session (see share) do not count towards Limits.Records. Otherwise clients
	// that are long gone would leave no room for a busy one.
	for e := t.order.Front(); t.surplus > t.limits.Records; e = e.Next() {
		t.forget(sessionOf(e), t.surplusOf(sessionOf(e)))
	}
}

// share returns how many of its newest request records each session may keep, however busy the other clients are.
func (t *sessions) share() int { return t.limits.Records / t.limits.Sessions }

func (t *sessions) surplusOf(s *session) int { return max(0, len(s.records)-t.share()) }

// forget drops a session's first n records although its client may still retry them, and raises s.forgotten so that
// such retries are refused.
func (t *sessions) forget(s *session, n int) {
	for _, r := range s.records[:n] {
		s.forgotten = max(s.forgotten, r.index)
	}
	t.drop(s, n)
}

// forgetUpTo makes the table assume that a request of which it has no record may have run, at any index up to the given
// one.
func (t *sessions) forgetUpTo(index uint64) {
	index += t.base
	t.forgotten = max(t.forgotten, index)
	for e := t.order.Front(); e != nil; e = e.Next() {
		s := sessionOf(e)
		s.forgotten = max(s.forgotten, index)
	}
}

// drop removes a session's first n records, and updates the table's totals.
func (t *sessions) drop(s *session, n int) {
	for _, r := range s.records[:n] {
		t.resultBytes -= len(r.result)
	}
	t.records -= n
	t.surplus -= min(n, t.surplusOf(s))
	if len(s.records) <= 8 {
		s.records = slices.Delete(s.records, 0, n) // This keeps the array for the next records.
	} else {
		clear(s.records[:n])
		s.records = s.records[n:]
	}
	if s.room > 4*len(s.records)+32 { // A burst has ended, and the session may stay for long.
		s.records, s.room = slices.Clone(s.records), 0
	}
}

// dropResults frees the oldest results, until the remaining ones take half of Limits.ResultBytes. It keeps the small
// results of reserved records, which together cannot take more than that half.
func (t *sessions) dropResults() {
	t.dropResultsTo(t.limits.ResultBytes/2, t.limits.ResultBytes/2/t.limits.Records)
}

// dropResultsTo frees the oldest results until the remaining ones take keepBytes. It keeps any result of a reserved
// record that has at most smallBytes.
func (t *sessions) dropResultsTo(keepBytes, smallBytes int) {
	if t.spilled == nil {
		t.spilled = map[[2]uint64]*record{}
		for _, data := range t.awaited {
			id, _, _ := DecodeRequest(&backend.Entry{Data: data})
			t.spilled[[2]uint64{id.Client, id.Seq}] = nil
		}
	}
	for e := t.order.Front(); e != nil; e = e.Next() {
		records := sessionOf(e).records
		for i := 0; i < len(records) && t.resultBytes > keepBytes; i++ {
			reserved := t.reserves && i >= len(records)-t.share()
			if r := &records[i]; len(r.result) > smallBytes || len(r.result) > 0 && !reserved {
				key := [2]uint64{sessionOf(e).client, r.seq}
				if _, awaited := t.spilled[key]; awaited {
					t.spilled[key] = new(*r)
				}
				t.resultBytes -= len(r.result)
				r.result, r.lost = nil, true
			}
		}
	}
}

// appendTo appends the table's encoding, with which every snapshot begins.
func (t *sessions) appendTo(b []byte) []byte {
	b = field.AppendUint(field.AppendUint(b, t.forgotten), len(t.byClient))
	for e := t.order.Front(); e != nil; e = e.Next() {
		s := sessionOf(e)
		for _, v := range [...]uint64{s.client, s.done, s.forgotten, s.last, uint64(len(s.records))} {
			b = field.AppendUint(b, v)
		}
		for _, r := range s.records {
			b = field.AppendUint(field.AppendUint(b, r.seq), r.index)
			if b = field.AppendUint(b, r.sum); r.lost {
				b = append(b, 0)
			} else {
				b = field.AppendBytes(append(b, 1), r.result)
			}
		}
	}
	if t.time != 0 || t.base != 0 { // Both are 0 below level 3, so the earlier format is unchanged.
		b = field.AppendUint(b, t.time)
	}
	if t.base != 0 {
		b = field.AppendUint(b, t.base)
	}
	return b
}

func decodeSessions(b []byte, limits *raft.Limits) (*sessions, error) {
	r := field.NewReader(b)
	t := &sessions{limits: limits, forgotten: r.Uint()}
	for range r.Count(5) {
		s := &session{client: r.Uint(), done: r.Uint(), forgotten: r.Uint(), last: r.Uint()}
		for range r.Count(4) {
			rec := record{seq: r.Uint(), index: r.Uint(), sum: r.Uint(), lost: r.UpTo(1) == 0}
			if !rec.lost {
				rec.result = slices.Clone(r.Bytes())
			}
			s.records = append(s.records, rec)
			t.records++
			t.resultBytes += len(rec.result)
		}
		if t.byClient[s.client] != nil {
			r.Fail()
		}
		t.add(s)
		t.surplus += t.surplusOf(s)
	}
	if r.Len() > 0 {
		t.time = int64(r.UpTo(math.MaxInt64))
		last := uint64(t.time)
		if r.Len() > 0 {
			t.base = r.Uint()
			last = t.base
		}
		if last == 0 {
			r.Fail()
		}
	}
	return t, r.End()
}

// Await asks the machine to keep the result of the write with this entry data until [Machine.EndAwait], even if
// the next call of Apply makes more results than the session table may hold.
func (m *Machine) Await(entryData []byte) { m.sessions.awaited = append(m.sessions.awaited, entryData) }

// EndAwait undoes every call of Await.
func (m *Machine) EndAwait() {
	m.sessions.awaited, m.sessions.spilled = emptied(m.sessions.awaited), nil
}

// HasDroppedResults reports whether the session table has dropped any result since EndAwait.
func (m *Machine) HasDroppedResults() bool { return m.sessions.spilled != nil }

// ResultOf returns the result of the request in an entry, if that request has run and its result is kept.
// The caller must not change the result.
func (m *Machine) ResultOf(e *backend.Entry) (result []byte, found bool) {
	id, command, err := DecodeRequest(e)
	if err != nil {
		return nil, false
	}
	screening, _ := m.screen(command) // If that fails, so will Apply.
	return m.sessions.resultOf(m.inTable(id, screening.Origin), command)
}

// Remembered returns how many requests the session table has a record of, and how many further records the machine
// keeps for writes whose results the replica still needs (see Await).
func (m *Machine) Remembered() (inTable, beside int) {
	return m.sessions.records, len(m.sessions.spilled)
}

// ForgetRequestsUpTo makes the machine refuse as TooOld any request that it has no record of, and that may have run at or before an index.
func (m *Machine) ForgetRequestsUpTo(index uint64) { m.sessions.forgetUpTo(index) }
