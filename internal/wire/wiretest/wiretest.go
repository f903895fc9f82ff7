// Package wiretest holds the checks and the benchmarks that every dialect goes through.
package wiretest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// Run checks that d keeps the contract of [wire.Dialect].
func Run(t *testing.T, d wire.Dialect) {
	t.Run("EveryFieldComesBackHoweverTheStreamIsCut", func(t *testing.T) {
		rapid.Check(t, func(t *rapid.T) { checkRandomStream(t, d) })
	})
	t.Run("NoFieldOfAMessageIsLeftOut", func(t *testing.T) { checkEachField(t, d) })
	t.Run("TheLargestMessagesFitInFrames", func(t *testing.T) {
		big := make([]byte, wire.MaxMessageBytes-256)
		Pass(t, d.NewEncoder(), d.NewDecoder(), []raft.Message{
			{Type: raft.MsgForward, Entries: []backend.Entry{{Data: big}}}, {Type: raft.MsgChunk, Data: big},
		})
	})
	t.Run("AnEntryThatIsKeptHoldsNoOtherMessageInMemory", func(t *testing.T) { checkSeparateMemory(t, d) })
	t.Run("NoFlippedBitIsDelivered", func(t *testing.T) {
		stream := d.NewEncoder().Encode(nil, Samples())
		for bit := range 8 * len(stream) {
			damaged := bytes.Clone(stream)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := wire.DecodeAll(d.NewDecoder(), nil, damaged); err == nil {
				t.Fatalf("bit %d was flipped, and nothing noticed", bit)
			}
		}
	})
	t.Run("AnOversizedFrameIsRefusedByItsHeader", func(t *testing.T) {
		if _, _, err := d.NewDecoder().Decode(nil, bytes.Repeat([]byte{0xff}, 8)); !errors.Is(err, wire.ErrDamaged) {
			t.Fatalf("got %v", err)
		}
	})
}

// checkSeparateMemory checks that keeping one small decoded entry does not keep other messages' bytes in memory. A log
// keeps entries while its state machine hangs, and counts only their own bytes.
func checkSeparateMemory(t *testing.T, d wire.Dialect) {
	got, err := wire.DecodeAll(d.NewDecoder(), nil, d.NewEncoder().Encode(nil, []raft.Message{
		{Type: raft.MsgAppend, Group: 1, Entries: []backend.Entry{{Data: make([]byte, 100)}}},
		{Type: raft.MsgForwardReply, Group: 2, Data: make([]byte, 1<<10)},
		{Type: raft.MsgAppend, Group: 3, Entries: []backend.Entry{{Data: make([]byte, 1<<20)}}},
	}))
	if err != nil {
		t.Fatal(err)
	}
	kept, result, large := got[0].Entries[0], weak.Make(&got[1].Data[0]), weak.Make(&got[2].Entries[0].Data[0])
	clear(got)
	if runtime.GC(); result.Value() != nil || large.Value() != nil {
		t.Error("the other groups' bytes are still in memory")
	}
	runtime.KeepAlive(kept)
}

// Pass sends msgs through a connection, checks what comes out, and returns the bytes used.
func Pass(t rapid.TB, e wire.Encoder, d wire.Decoder, msgs []raft.Message) int {
	t.Helper()
	stream := e.Encode(nil, msgs)
	got, err := wire.DecodeAll(d, nil, stream)
	if err != nil {
		t.Fatal(err)
	}
	requireEqual(t, got, msgs)
	return len(stream)
}

func requireEqual(t rapid.TB, got, want []raft.Message) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d messages, want %d", len(got), len(want))
	}
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("message %d:\n got %.900s\nwant %.900s", i, fmt.Sprintf("%+v", got[i]), fmt.Sprintf("%+v", want[i]))
		}
	}
}

func checkRandomStream(t *rapid.T, d wire.Dialect) {
	var (
		want, got      []raft.Message
		stream, buffer []byte
	)
	encoder, decoder := d.NewEncoder(), d.NewDecoder()
	for range rapid.IntRange(1, 8).Draw(t, "batches") {
		batch := rapid.SliceOfN(rapid.Custom(randomMessage), 0, 12).Draw(t, "batch")
		for range rapid.IntRange(1, 3).Draw(t, "times") {
			stream, want = wire.AppendKeepalive(encoder.Encode(stream, batch)), append(want, batch...)
		}
	}
	for piece := range slices.Chunk(stream, rapid.IntRange(1, 2000).Draw(t, "read size")) {
		buffer = append(buffer, piece...)
		for used := -1; used != 0; {
			var err error
			if got, used, err = decoder.Decode(got, buffer); err != nil {
				t.Fatal(err)
			}
			clear(buffer[:used]) // which shows up a message that points into it
			buffer = buffer[used:]
		}
	}
	requireEqual(t, got, want)
}

func randomMessage(t *rapid.T) raft.Message {
	number := func() uint64 {
		return rapid.OneOf(rapid.Uint64Max(2), rapid.Just[uint64](math.MaxUint64), rapid.Uint64()).Draw(t, "number")
	}
	level := func() backend.Level { return backend.Level{Protocol: uint16(number()), App: uint16(number())} }
	data := func() []byte {
		part := rapid.SliceOfN(rapid.Byte(), 0, 8).Draw(t, "data")
		return append([]byte(nil), bytes.Repeat(part, rapid.IntRange(0, 40).Draw(t, "copies"))...)
	}
	ticket := func(number func() uint64) backend.Ticket {
		position := func() backend.Position { return backend.Position{Index: number(), Term: number()} }
		return backend.Ticket{Began: position(), Proof: position(), Vouched: number()%2 == 1}
	}
	if rapid.Bool().Draw(t, "idle") {
		seldom := func() uint64 { return rapid.Uint64Max(15).Draw(t, "seldom") / 15 } // so that many repeat, and some differ in one field
		return raft.Message{
			Type:  raft.MsgHeartbeat + raft.Type(rapid.IntRange(0, 1).Draw(t, "reply")),
			Group: backend.GroupID(rapid.IntRange(0, 5).Draw(t, "group")), Commit: rapid.Uint64Max(1).Draw(t, "commit"),
			Ticket: ticket(seldom), Accepted: seldom() == 1,
		}
	}
	m := raft.Message{
		Type: raft.Type(rapid.IntRange(1, int(raft.LastType)).Draw(t, "type")), Reject: number() == 1,
		Standing: backend.Standing(number()), Fitness: raft.Fitness(number()),
		Supports: level(), Pinned: level(), Needs: level(), Group: backend.GroupID(number()), Boot: number(),
		Incarnation: backend.Incarnation(number()), Credit: uint32(number()), Overdue: number()%2 == 1,
		Term: number(), Index: number(), LogTerm: number(), Commit: number(), Token: number(),
		Ticket: ticket(number), Accepted: number()%2 == 1,
		Kind: rapid.SampledFrom([]string{"", "kv", "directory"}).Draw(t, "kind"), Data: data(),
	}
	for i := range rapid.Uint64Max(3).Draw(t, "entries") {
		e := backend.Entry{Index: m.Index + 1 + i, Term: m.Term, Data: data()}
		if rapid.Bool().Draw(t, "odd") {
			e.Index, e.Term, e.Kind, e.Level = number(), number(), backend.EntryKind(number()), level()
		}
		m.Entries = append(m.Entries, e)
	}
	return m
}

// checkEachField changes one field at a time, found by reflection, so that it also
// fails when a field is added to Message or Entry and not to the dialect.
func checkEachField(t *testing.T, d wire.Dialect) {
	for typ := raft.MsgAppend; typ <= raft.LastType; typ++ {
		encoder, decoder := d.NewEncoder(), d.NewDecoder()
		m := raft.Message{Type: typ}
		var change func(v reflect.Value)
		change = func(v reflect.Value) {
			switch v.Kind() {
			case reflect.Struct:
				for i := range v.NumField() {
					if !slices.Contains([]string{"Type", "From", "To"}, v.Type().Field(i).Name) {
						change(v.Field(i))
					}
				}
			case reflect.Slice:
				v.Set(reflect.MakeSlice(v.Type(), 1, 1))
				change(v.Index(0))
			case reflect.String:
				v.SetString("kv")
			case reflect.Bool:
				v.SetBool(true)
			default:
				v.SetUint(7)
			}
			Pass(t, encoder, decoder, []raft.Message{m, m})
		}
		change(reflect.ValueOf(&m).Elem())
	}
}

// Golden checks that Samples encodes to the hex in a file, and decodes from it. The
// files are not to be made again: hosts in the field speak those bytes.
func Golden(t *testing.T, d wire.Dialect, path string) {
	got := d.NewEncoder().Encode(nil, Samples())
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatalf("%v; a new dialect's file should hold:\n%x", err, got)
	}
	want, err := hex.DecodeString(strings.Join(strings.Fields(string(text)), ""))
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(got, want) {
		t.Errorf("the bytes have changed:\n got %x\nwant %x", got, want)
	}
	msgs, err := wire.DecodeAll(d.NewDecoder(), nil, want)
	if err != nil {
		t.Fatal(err)
	}
	requireEqual(t, msgs, Samples())
}

// Fuzz gives d's decoder any bytes, both as they are and as the bodies of well-sealed
// frames, since a fuzzer cannot guess a checksum. What it accepts must be sendable again.
func Fuzz(f *testing.F, d wire.Dialect) {
	chunk := raft.Message{Type: raft.MsgChunk, Data: bytes.Repeat([]byte("afloat"), 50)}
	encoder, previous := d.NewEncoder(), []byte(nil)
	for _, m := range append(Samples(), chunk) {
		body := encoder.Encode(nil, []raft.Message{m})[wire.FrameHeaderBytes:]
		f.Add(previous, body)
		previous = body
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		_, _ = wire.DecodeAll(d.NewDecoder(), nil, first)
		if msgs, err := wire.DecodeAll(d.NewDecoder(), nil, append(Frame(first), Frame(second)...)); err == nil {
			Pass(t, d.NewEncoder(), d.NewDecoder(), msgs)
		}
	})
}

// Frame returns a well-sealed frame with any body.
func Frame(body []byte) []byte {
	frame := append(wire.BeginFrame(nil), body...)
	wire.SealFrame(frame)
	return frame
}
