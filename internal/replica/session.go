package replica

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
)

var errAfterAhead = fmt.Errorf("the After of the request id is an index that the group has not reached: %w", ErrInvalid)

// sessions remembers which requests have run, so that none runs twice.
//
// Memory is bounded, so it forgets; but it knows the highest index of any request
// that it has forgotten. A request says After which index it was first sent. If it
// ran at all, it ran later than that; so if nothing later is forgotten and it is not
// on record, it is new. Otherwise it is refused. No clock is involved, and a client
// need not register.
type sessions struct {
	limits   *raft.Limits
	byClient map[uint64]*list.Element
	order    list.List // of *session, least recently used first
	// forgotten is the highest index of any request in a session that was evicted.
	forgotten   uint64
	records     int
	resultBytes int
	// These are no part of the table, and last for one job: see answerFromOwnMachine. awaited has the entries' data of the writes that the replica
	// has forwarded. Once any result is dropped, spilled has a key for each of them, its client and seq, and the records of those that were dropped.
	awaited [][]byte
	spilled map[[2]uint64]*record
}

type session struct {
	client    uint64
	done      uint64 // the client will not send a lower Seq again
	forgotten uint64 // as sessions.forgotten, for this client
	last      uint64 // the index of its newest request
	records   []record
	room      int // about how many the array of records has, those that were dropped included
}

type record struct {
	seq, index uint64
	// sum is a hash of the command, which tells a retry from another use of the same id.
	sum    uint64
	result []byte
	lost   bool
}

// begin records the request at an index, and returns its session, if it is to run. Its result counts
// as lost until end is called. If it has run, or may have, begin returns its answer instead, and no session.
// The caller must not change that result.
func (t *sessions) begin(id RequestID, command []byte, index uint64) (_ *session, earlier []byte, _ error) {
	if id.After >= index {
		return nil, nil, errAfterAhead // it would run at or before After, and so could be forgotten unnoticed
	}
	sum := xxhash.Sum64(command)
	element := t.byClient[id.Client]
	if element == nil {
		if id.After < t.forgotten {
			return nil, nil, ErrTooOld
		}
		element = t.add(&session{client: id.Client, forgotten: t.forgotten})
	}
	s := sessionOf(element)
	at, found := s.find(id.Seq)
	switch {
	case found && s.records[at].sum != sum:
		return nil, nil, ErrIDReused
	case found && s.records[at].lost:
		return nil, nil, ErrResultLost
	case found:
		return nil, s.records[at].result, nil
	case id.Seq < s.done || id.After < s.forgotten:
		return nil, nil, ErrTooOld
	}
	s.records = slices.Insert(s.records, at, record{seq: id.Seq, index: index, sum: sum, lost: true})
	s.room = max(s.room, cap(s.records))
	s.last, s.done = index, max(s.done, id.Done)
	t.records++
	t.order.MoveToBack(element)
	t.trim(s)
	return s, nil, nil
}

// end keeps the result of a request that has begun, unless that has been forgotten since.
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

// resultOf returns the result of the request in an entry, if that has run and its result is kept.
func (t *sessions) resultOf(e *backend.Entry) (result []byte, found bool) {
	id, command, err := decodeRequest(e)
	if r := t.spilled[[2]uint64{id.Client, id.Seq}]; err == nil && r != nil && r.sum == xxhash.Sum64(command) {
		return r.result, true
	}
	if element := t.byClient[id.Client]; err == nil && element != nil {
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
	// Most clients' requests arrive in order and without gaps, which gives the place at once.
	if back := s.records[n-1].seq - seq; back < uint64(n) && s.records[n-1-int(back)].seq == seq {
		return n - 1 - int(back), true
	}
	return slices.BinarySearchFunc(s.records, seq, func(r record, seq uint64) int { return cmp.Compare(r.seq, seq) })
}

// trim restores the bounds after a request was recorded in s.
func (t *sessions) trim(s *session) {
	finished := 0
	for finished < len(s.records) && s.records[finished].seq < s.done {
		finished++
	}
	t.drop(s, finished)
	if len(s.records) > t.limits.SessionRecords {
		s.forgotten = max(s.forgotten, s.records[0].index)
		t.drop(s, 1)
	}
	for len(t.byClient) > t.limits.Sessions || t.records > t.limits.Records {
		oldest := sessionOf(t.order.Front())
		t.forgotten = max(t.forgotten, oldest.last)
		t.drop(oldest, len(oldest.records))
		t.order.Remove(t.order.Front())
		delete(t.byClient, oldest.client)
	}
}

// forgetUpTo says that requests which are not on record may have run, up to an index.
func (t *sessions) forgetUpTo(index uint64) {
	t.forgotten = max(t.forgotten, index)
	for e := t.order.Front(); e != nil; e = e.Next() {
		s := sessionOf(e)
		s.forgotten = max(s.forgotten, index)
	}
}

// drop forgets a session's first n records.
func (t *sessions) drop(s *session, n int) {
	for _, r := range s.records[:n] {
		t.resultBytes -= len(r.result)
	}
	t.records -= n
	if len(s.records) <= 8 {
		s.records = slices.Delete(s.records, 0, n) // keeps the space for the next
	} else {
		clear(s.records[:n])
		s.records = s.records[n:]
	}
	if s.room > 4*len(s.records)+32 { // a burst has ended, and the session may stay for long
		s.records, s.room = slices.Clone(s.records), 0
	}
}

// dropResults frees the oldest results, until they take half of what they may.
func (t *sessions) dropResults() {
	if t.spilled == nil {
		t.spilled = map[[2]uint64]*record{}
		for _, data := range t.awaited {
			id, _, _ := decodeRequest(&backend.Entry{Data: data})
			t.spilled[[2]uint64{id.Client, id.Seq}] = nil
		}
	}
	for e := t.order.Front(); e != nil; e = e.Next() {
		records := sessionOf(e).records
		for i := 0; i < len(records) && t.resultBytes > t.limits.ResultBytes/2; i++ {
			if r := &records[i]; len(r.result) > 0 {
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

// appendTo appends the table's bytes, which open every snapshot.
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
	}
	return t, r.End()
}
