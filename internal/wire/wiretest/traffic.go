package wiretest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

const boot = 0x1122334455667788

// Samples returns a short conversation that uses every field. The golden files hold it.
func Samples() []raft.Message {
	one, two := backend.FirstLevel, backend.Level{Protocol: 2, App: 3}
	ticket := backend.Ticket{Began: backend.Position{Index: 17, Term: 2}, Proof: backend.Position{Index: 290, Term: 3}}
	vouched := backend.Ticket{Began: ticket.Began, Proof: backend.Position{Index: 18, Term: 3}, Vouched: true}
	beat := func(group backend.GroupID, commit uint64) raft.Message {
		return raft.Message{Type: raft.MsgHeartbeat, Group: group, Boot: boot, Term: 4, Commit: commit}
	}
	return []raft.Message{
		{Type: raft.MsgAppend, Group: 7, Incarnation: 0xabcdef, Boot: boot, Term: 5, Index: 300, LogTerm: 4, Commit: 299, Needs: two, Kind: "kv", Entries: []backend.Entry{
			{Index: 301, Term: 4, Level: one, Data: []byte("pay")},
			{Index: 302, Term: 5, Level: two, Kind: backend.EntryNoop},
			{Index: 303, Term: 5, Level: two, Kind: backend.EntryNoop, Data: []byte("x")},
		}},
		{
			Type: raft.MsgAppendReply, Group: 7, Boot: boot, Term: 5, Index: 300, LogTerm: 3, Commit: 250, Reject: true, Overdue: true, Credit: 4096,
			Standing: backend.Proven, Fitness: raft.Copying, Supports: two, Pinned: one, Accepted: true, Ticket: ticket,
		},
		beat(1, 10), beat(2, 20), beat(3, 30),
		beat(1, 10), beat(2, 20), beat(3, 31),
		beat(2, 20),
		{Type: raft.MsgHeartbeatReply, Group: 2, Boot: boot, Term: 4, Index: 19, Token: 9, Standing: backend.Unproven, Ticket: vouched},
		{Type: raft.MsgForward, Group: 8, Token: 77, Entries: []backend.Entry{{Level: one, Data: []byte("set")}}},
		{Type: raft.MsgChunk, Group: 8, Index: 2, Token: 6, Needs: two, Kind: "kv", Data: []byte("chunk")},
	}
}

// Heartbeats returns one heartbeat for each of the given number of groups, which differ in term and commit index.
func Heartbeats(groups int) []raft.Message {
	random := rand.New(rand.NewPCG(1, 2))
	msgs := make([]raft.Message, groups)
	for i := range msgs {
		msgs[i] = raft.Message{
			Type: raft.MsgHeartbeat, Group: backend.GroupID(1 + 5*i), Boot: boot,
			Term: 1 + random.Uint64N(8), Commit: random.Uint64N(1 << 24),
		}
	}
	return msgs
}

// Appends returns an append for each of the given number of groups, with one entry of entryBytes.
func Appends(groups, entryBytes int) []raft.Message {
	msgs := Heartbeats(groups)
	for i := range msgs {
		m := &msgs[i]
		m.Type, m.Index, m.LogTerm = raft.MsgAppend, m.Commit+1, m.Term
		m.Entries = []backend.Entry{{Index: m.Index + 1, Term: m.Term, Level: backend.FirstLevel, Data: make([]byte, entryBytes)}}
	}
	return msgs
}

// Chunk returns a full chunk of made-up payment records, or else of random bytes.
func Chunk(compressible bool) []raft.Message {
	source := rand.NewChaCha8([32]byte{})
	random, data := rand.New(source), make([]byte, backend.ChunkBytes)
	_, _ = source.Read(data) // it cannot fail
	for text := data[:0]; compressible && len(text) < len(data)-100; {
		text = fmt.Appendf(text, `account:%08d{"currency":"EUR","amount":%d,"state":"settled"}`, random.IntN(1e8), random.IntN(1e5))
	}
	return []raft.Message{{Type: raft.MsgChunk, Group: 1, Boot: boot, Token: 1, Data: data}}
}

// Benchmark times d, for each message, on the kinds of traffic that a host sees.
func Benchmark(b *testing.B, d wire.Dialect) {
	replies, busy := Heartbeats(64), Heartbeats(800)
	for i := range replies {
		m := &replies[i]
		m.Type, m.Index, m.Commit = raft.MsgAppendReply, m.Commit, 0
		m.Standing, m.Supports, m.Pinned = backend.Proven, backend.FirstLevel, backend.FirstLevel
		m.Accepted, m.Ticket.Began, m.Ticket.Proof = true, backend.Position{Index: 1, Term: 1}, backend.Position{Index: m.Index / 2, Term: m.Term}
	}
	for i := range busy {
		busy[i].Commit += 4
	}
	for _, load := range []struct {
		name   string
		rounds [][]raft.Message
	}{
		{"IdleHeartbeats", [][]raft.Message{Heartbeats(800)}},
		{"BusyHeartbeats", [][]raft.Message{Heartbeats(800), busy}},
		{"OneAppend", [][]raft.Message{Appends(2, 128)[:1], Appends(2, 128)[1:]}},
		{"Appends", [][]raft.Message{Appends(64, 128)}},
		{"AppendReplies", [][]raft.Message{replies}},
		{"TextChunk", [][]raft.Message{Chunk(true)}},
		{"RandomChunk", [][]raft.Message{Chunk(false)}},
	} {
		b.Run(load.name, func(b *testing.B) { benchmarkRounds(b, d, load.rounds) })
	}
}

// benchmarkRounds repeats rounds on a connection that has seen them before.
func benchmarkRounds(b *testing.B, d wire.Dialect, rounds [][]raft.Message) {
	encoder, decoder := d.NewEncoder(), d.NewDecoder()
	for _, round := range append(rounds, rounds...) {
		Pass(b, encoder, decoder, round)
	}
	var streams [][]byte
	count, size := 0, 0
	for _, round := range rounds {
		stream := encoder.Encode(nil, round)
		streams, count, size = append(streams, stream), count+len(round), size+len(stream)
	}
	report := func(b *testing.B) {
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/msg")
		b.ReportMetric(float64(size)/float64(count), "bytes/msg")
	}
	b.Run("encode", func(b *testing.B) {
		var buf []byte
		for b.Loop() {
			for _, round := range rounds {
				buf = encoder.Encode(buf[:0], round)
			}
		}
		report(b)
	})
	b.Run("decode", func(b *testing.B) {
		var msgs []raft.Message
		var err error
		for b.Loop() {
			for _, stream := range streams {
				if msgs, err = wire.DecodeAll(decoder, msgs[:0], stream); err != nil {
					b.Fatal(err)
				}
			}
		}
		report(b)
	})
}
