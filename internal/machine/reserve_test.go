package machine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

// Earlier builds apply the same entries below that level, and must refuse the same.
func TestRoomIsReservedOnlyFromTheKindsLevelOn(t *testing.T) {
	limits := raft.Limits{Sessions: 4, SessionRecords: 8, Records: 8, ResultBytes: 1 << 10}
	for reserveLevel, want := range map[uint16]Refusal{0: TooOld, 1: NotRefused, 2: TooOld} {
		m := New(&statemachine.Kind{ReserveLevel: reserveLevel}, History{}, &limits, nil)
		m.sm = blank{}
		send := func(client, seq uint64) Refusal {
			e, _ := EncodeRequest(&Request{ID: RequestID{Client: client, Seq: seq}})
			e.Index = m.applied + 1
			outcomes := []Outcome{{Result: statemachine.Result{Index: e.Index}}}
			must(t, m.Apply([]backend.Entry{e}, outcomes))
			return outcomes[0].Refusal
		}
		send(1, 1)
		for seq := range uint64(limits.Records) {
			send(2, seq+1)
		}
		if got := send(1, 1); got != want {
			t.Errorf("with ReserveLevel %d, the retry at level 1 gave %v, want %v", reserveLevel, got, want)
		}
	}
}

func TestEveryClientKeepsItsLastRequestsAndABusyOneAllOfItsOwn(t *testing.T) {
	d := newDesk(t)
	d.table.reserves = true
	const quiet, each = 4090, 20
	for client := range uint64(defaults.Sessions) {
		requests, result := each, make([]byte, 64)
		if client >= quiet {
			requests, result = defaults.SessionRecords, make([]byte, 1000)
		}
		for seq := range uint64(requests) {
			_, _ = d.send(RequestID{Client: client + 1, Seq: seq + 1}, result)
		}
	}
	for client := range uint64(quiet) {
		d.expect(RequestID{Client: client + 1, Seq: each - 16}, TooOld)
		for back := range uint64(16) {
			d.expect(RequestID{Client: client + 1, Seq: each - back}, NotRefused)
		}
	}
	d.expect(RequestID{Client: uint64(defaults.Sessions), Seq: 1}, ResultLost)
}

// The desks also fail the test if a request runs twice.
func TestASmallTableThatReservesKeepsItsBoundsAndIsWholeInItsSnapshot(t *testing.T) {
	limits := raft.Limits{Sessions: 5, SessionRecords: 10, Records: 12, ResultBytes: 48}
	rng := rand.New(rand.NewPCG(1, 2))
	plain, restored := newDesk(t), newDesk(t)
	plain.table.limits = &limits
	var sent []RequestID
	for i := range uint64(20_000) {
		sent = append(sent, RequestID{Client: 1 + rng.Uint64N(1<<rng.IntN(4)), Seq: i + 1, Done: i - min(i, rng.Uint64N(500)), After: plain.index})
		id, result := sent[i-min(i, rng.Uint64N(1<<rng.IntN(6)))], make([]byte, rng.IntN(6))
		var err error
		restored.table, err = decodeSessions(plain.table.appendTo(nil), &limits)
		must(t, err)
		for _, d := range []*desk{plain, restored} {
			d.table.reserves = true
			_, _ = d.send(id, result)
		}
		if !bytes.Equal(plain.table.appendTo(nil), restored.table.appendTo(nil)) {
			t.Fatalf("%+v left another table after a snapshot", id)
		}
		if table := plain.table; len(table.byClient) > limits.Sessions || table.records > 2*limits.Records || table.resultBytes > limits.ResultBytes {
			t.Fatalf("it has %d sessions, %d records and %d bytes", len(table.byClient), table.records, table.resultBytes)
		}
	}
}
