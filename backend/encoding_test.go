package backend_test

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// Neighbouring fields differ, so that no two can change places unnoticed.
var (
	sampleEntry = backend.Entry{Index: 9, Term: 5, Kind: backend.EntryMembers, Level: backend.Level{Protocol: 1, App: 3}, Data: []byte("hi")}
	sampleState = backend.State{
		Group: 300, Incarnation: 0xabcdef, Kind: "kv", Since: 11, Standing: backend.Proven, Term: 5, Vote: 12,
		Ticket: backend.Ticket{Began: backend.Position{Index: 16, Term: 17}, Proof: backend.Position{Index: 18, Term: 19}, Vouched: true},
		Base:   backend.Position{Index: 6, Term: 3},
		Snapshot: backend.Snapshot{
			Position: backend.Position{Index: 7, Term: 4},
			Members:  backend.Membership{{Host: 12, Role: backend.Voter}, {Host: 14, Role: backend.Outgoing, Since: 2}},
			Seats: []backend.Seat{
				{Host: 12, Boot: 300, Began: backend.Position{Index: 32, Term: 33}, Proof: backend.Position{Index: 34, Term: 35}, Accepted: true},
				{Host: 14, Boot: 15},
			},
			Levels: backend.Levels{Active: backend.Level{Protocol: 1, App: 2}, Pending: backend.Level{Protocol: 3, App: 4}},
			Blob:   13, Size: 8, Sum: [32]byte{0: 0xaa, 31: 0xbb},
		},
		Terms:   []backend.Position{{Index: 7, Term: 4}, {Index: 9, Term: 5}},
		Changes: []backend.Entry{sampleEntry},
	}
)

func TestTheEncodingKeepsItsBytes(t *testing.T) {
	const entry = "0905" + "02" + "0103" + "026869"
	const seats = "02" + "0cac02" + "2021" + "2223" + "01" + "0e0f" + "0000" + "0000" + "00"
	const ticket = "1011" + "1213" + "01"
	snapshot := "0704" + "02" + "0c0100" + "0e0302" + seats + "0102" + "0304" + "0d08" + "aa" + strings.Repeat("00", 30) + "bb"
	state := "ac02" + "ef9baf05" + "026b76" + "0b00" + "02" + ticket + "050c" + "0603" + snapshot + "02" + "0704" + "0905" + "01" + entry
	for want, b := range map[string][]byte{
		entry:    backend.AppendEntry(nil, &sampleEntry),
		snapshot: backend.AppendSnapshot(nil, &sampleState.Snapshot),
		state:    backend.AppendState(nil, &sampleState),
	} {
		if got := hex.EncodeToString(b); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestAStateDecodesOnlyWholeAndKeepsNoReference(t *testing.T) {
	b := backend.AppendState(nil, &sampleState)
	for n := range b {
		if _, err := backend.DecodeState(b[:n]); err == nil {
			t.Errorf("%d of %d bytes were accepted", n, len(b))
		}
	}
	if _, err := backend.DecodeState(append(b, 0)); err == nil {
		t.Error("a byte too many was accepted")
	}
	got, err := backend.DecodeState(b)
	if clear(b); err != nil || !reflect.DeepEqual(got, sampleState) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// roundTrip demands that whatever decodes also survives being encoded.
func roundTrip[T any](t *testing.T, b []byte, decode func([]byte) (T, error), encode func([]byte, T) []byte) {
	if v, err := decode(b); err == nil {
		if again, err := decode(encode(nil, v)); err != nil || !reflect.DeepEqual(again, v) {
			t.Fatalf("%+v came back as %+v, %v", v, again, err)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(backend.AppendState(nil, &sampleState))
	f.Add(backend.AppendSnapshot(nil, &sampleState.Snapshot))
	f.Add(backend.AppendMembership(nil, sampleState.Snapshot.Members))
	f.Add(backend.AppendEntry(nil, &sampleEntry))
	f.Add(backend.AppendLevel(nil, backend.FirstLevel))
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, backend.DecodeLevel, backend.AppendLevel)
		roundTrip(t, b, backend.DecodeMembership, backend.AppendMembership)
		roundTrip(t, b, backend.DecodeSnapshot, func(b []byte, s backend.Snapshot) []byte { return backend.AppendSnapshot(b, &s) })
		roundTrip(t, b, backend.DecodeState, func(b []byte, s backend.State) []byte { return backend.AppendState(b, &s) })
		roundTrip(t, b, func(b []byte) (backend.Entry, error) {
			e, _, err := backend.DecodeEntry(b)
			return e, err
		}, func(b []byte, e backend.Entry) []byte { return backend.AppendEntry(b, &e) })
	})
}
