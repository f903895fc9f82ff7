package machine

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"runtime"
	"testing"
	"weak"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

var defaults = raft.DefaultLimits()

// desk runs requests through a session table, and fails the test if one runs twice.
type desk struct {
	t     *testing.T
	table *sessions
	index uint64
	ran   map[[2]uint64]bool
}

func newDesk(t *testing.T) *desk {
	return &desk{t: t, table: &sessions{limits: &defaults}, ran: map[[2]uint64]bool{}}
}

func (d *desk) send(id RequestID, result []byte) ([]byte, Refusal) {
	d.index++
	s, earlier, err := d.table.begin(id, nil, d.index)
	if s == nil {
		return earlier, err
	}
	if d.ran[[2]uint64{id.Client, id.Seq}] {
		d.t.Fatalf("%+v ran twice", id)
	}
	d.ran[[2]uint64{id.Client, id.Seq}] = true
	d.table.end(s, id.Seq, result)
	return result, NotRefused
}

func (d *desk) expect(id RequestID, want Refusal) {
	d.t.Helper()
	if _, err := d.send(id, nil); err != want {
		d.t.Fatalf("%+v gave %v, want %v", id, err, want)
	}
}

func TestAForgottenClientsRetryIsRefusedEvenAfterItReturns(t *testing.T) {
	d := newDesk(t)
	old := RequestID{Client: 1, Seq: 1}
	d.expect(old, NotRefused)
	for client := range uint64(defaults.Sessions) {
		d.expect(RequestID{Client: client + 2, Seq: 1, After: d.index}, NotRefused)
	}
	d.expect(old, TooOld)
	d.expect(RequestID{Client: 1, Seq: 2, After: d.index}, NotRefused)
	d.expect(old, TooOld)
}

func TestAClientThatNeverSaysDoneIsBounded(t *testing.T) {
	d := newDesk(t)
	for seq := range uint64(2 * defaults.SessionRecords) {
		d.expect(RequestID{Client: 1, Seq: seq + 1, After: d.index}, NotRefused)
	}
	d.expect(RequestID{Client: 1, Seq: 1}, TooOld)
	if d.table.records != defaults.SessionRecords {
		t.Fatalf("%d records are kept", d.table.records)
	}
}

// The table bounds its records. Each of thousands of clients may once have had thousands, as in a bulk load.
func TestAClientsBurstTakesNoMemoryOnceItIsDone(t *testing.T) {
	const burst = 4000
	for name, stride := range map[string]uint64{"at once": burst, "little by little": 100} {
		d, seq := newDesk(t), uint64(0)
		for ; seq < burst; seq++ {
			d.expect(RequestID{Client: 1, Seq: seq + 1}, NotRefused)
		}
		array := weak.Make(&sessionOf(d.table.byClient[1]).records[0])
		for done := stride; done <= burst; done += stride {
			seq++
			d.expect(RequestID{Client: 1, Seq: seq, Done: done}, NotRefused)
		}
		if runtime.GC(); array.Value() != nil {
			t.Errorf("%s: %d records are left, and hold the memory of %d", name, d.table.records, burst)
		}
		d.expect(RequestID{Client: 1, Seq: seq}, NotRefused) // a retry, which must not run
	}
}

func TestLargeResultsAreDroppedButTheirRequestsStillDoNotRunAgain(t *testing.T) {
	d := newDesk(t)
	for seq := range uint64(20) {
		_, _ = d.send(RequestID{Client: 1, Seq: seq + 1}, make([]byte, 1<<20))
	}
	d.expect(RequestID{Client: 1, Seq: 1}, ResultLost)
	d.expect(RequestID{Client: 1, Seq: 20}, NotRefused)
	if d.table.resultBytes > defaults.ResultBytes {
		t.Fatalf("%d bytes of results are kept", d.table.resultBytes)
	}
}

func TestNoRequestRunsTwiceAndASnapshotDecidesAlike(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	plain, restored := newDesk(t), newDesk(t)
	var sent []RequestID
	seqs, refused := map[uint64]uint64{}, 0
	for i := range 200_000 {
		var id RequestID
		if len(sent) > 0 && rng.IntN(3) == 0 {
			id = sent[len(sent)-1-rng.IntN(min(len(sent), 1<<rng.IntN(18)))]
		} else {
			id = RequestID{Client: 1 + rng.Uint64N(1<<rng.IntN(15)), After: plain.index - rng.Uint64N(min(plain.index, 50)+1)}
			seqs[id.Client]++
			id.Seq, id.Done = seqs[id.Client], seqs[id.Client]-min(seqs[id.Client], rng.Uint64N(40))
			sent = append(sent, id)
		}
		a, refusalA := plain.send(id, []byte{byte(i)})
		b, refusalB := restored.send(id, []byte{byte(i)})
		if !bytes.Equal(a, b) || refusalA != refusalB {
			t.Fatalf("%+v gave %v, %v, but %v, %v after a snapshot", id, a, refusalA, b, refusalB)
		}
		if refusalA != NotRefused {
			refused++
		}
		if i%20_000 == 0 {
			var err error
			if restored.table, err = decodeSessions(restored.table.appendTo(nil), &defaults); err != nil {
				t.Fatal(err)
			}
		}
	}
	if plain.table.forgotten == 0 || refused == 0 {
		t.Fatal("the table never forgot anything")
	}
}

func TestRequestAndSessionBytesAreFrozen(t *testing.T) {
	id := RequestID{Client: 0x0102030405060708, Seq: 300, Done: 298, After: 9}
	plain, _ := EncodeRequest(&Request{Command: []byte("hi")})
	named, _ := EncodeRequest(&Request{Command: []byte("hi"), ID: id})
	d := newDesk(t)
	_, _ = d.send(RequestID{Client: 5, Seq: 2, Done: 1}, []byte("ok"))
	for want, got := range map[string][]byte{
		"006869":                         plain.Data,
		"010807060504030201ac0202096869": named.Data,
		"00010501000101020199d3e38ef5e6b6a3ef0101026f6b": d.table.appendTo(nil),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	// The compressor may improve; what it once wrote must stay readable.
	packed := []byte{0, 64, 0, 'a', 0xfa, 1, 0}
	_, command, err := DecodeRequest(&backend.Entry{Kind: backend.EntryCompressed, Data: packed})
	if err != nil || !bytes.Equal(command, bytes.Repeat([]byte("a"), 64)) {
		t.Errorf("a compressed entry gave %q, %v", command, err)
	}
}

func FuzzRequest(f *testing.F) {
	e, _ := EncodeRequest(&Request{Command: make([]byte, 99), ID: RequestID{Client: 1, Seq: 1}, Compress: true})
	f.Add(e.Data)
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _, _ = DecodeRequest(&backend.Entry{Kind: backend.EntryCompressed, Data: data})
	})
}

func FuzzSessions(f *testing.F) {
	f.Add([]byte("\x00\x01\x05\x01\x00\x01\x01\x02\x01\x07\x01\x02ok"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := decodeSessions(data, &defaults); err == nil {
			if _, err := decodeSessions(table.appendTo(nil), &defaults); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// The limits are so small that every one of them is met again and again. One table is
// restored from its snapshot before each request, and must stay equal to the other.
func TestASmallTableKeepsItsBoundsAndIsWholeInItsSnapshot(t *testing.T) {
	limits := raft.Limits{Sessions: 5, SessionRecords: 10, Records: 24, ResultBytes: 40}
	rng := rand.New(rand.NewPCG(1, 2))
	plain, restored := newDesk(t), newDesk(t)
	plain.table.limits = &limits
	var sent []RequestID
	seqs, results := map[uint64]uint64{}, map[RequestID][]byte{}
	for i := range 20_000 {
		id := RequestID{Client: 1 + rng.Uint64N(1<<rng.IntN(4)), After: plain.index - min(plain.index, rng.Uint64N(1<<rng.IntN(7)))}
		if len(sent) > 0 && rng.IntN(3) == 0 {
			id = sent[len(sent)-1-rng.IntN(min(len(sent), 1<<rng.IntN(8)))]
		} else {
			seqs[id.Client]++
			id.Seq, id.Done = seqs[id.Client], seqs[id.Client]-min(seqs[id.Client], rng.Uint64N(1<<(i/500%9)))
			sent, results[id] = append(sent, id), bytes.Repeat([]byte{byte(i)}, rng.IntN(6))
		}
		var err error
		if restored.table, err = decodeSessions(plain.table.appendTo(nil), &limits); err != nil {
			t.Fatal(err)
		}
		a, refusalA := plain.send(id, results[id])
		b, refusalB := restored.send(id, results[id])
		if refusalA == NotRefused && !bytes.Equal(a, results[id]) {
			t.Fatalf("%+v gave %v, want %v", id, a, results[id])
		}
		if !bytes.Equal(a, b) || refusalA != refusalB || !bytes.Equal(plain.table.appendTo(nil), restored.table.appendTo(nil)) {
			t.Fatalf("%+v gave %v, %v, but %v, %v after a snapshot, or left another table", id, a, refusalA, b, refusalB)
		}
		if table := plain.table; len(table.byClient) > limits.Sessions || table.records > limits.Records || table.resultBytes > limits.ResultBytes {
			t.Fatalf("it has %d sessions, %d records and %d bytes", len(table.byClient), table.records, table.resultBytes)
		}
	}
}

// Its own index is the first that it cannot have been sent after.
func TestARequestRunsOnlyLaterThanItsAfter(t *testing.T) {
	d := newDesk(t)
	d.expect(RequestID{Client: 1, Seq: 1, After: d.index + 1}, AfterAhead)
	d.expect(RequestID{Client: 1, Seq: 2, After: d.index}, NotRefused)
}
