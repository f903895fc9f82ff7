package replica

import (
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

// blank is a state machine that keeps nothing.
type blank struct{}

func (blank) Apply([]*Command) error                        { return nil }
func (blank) Query(context.Context, []byte) ([]byte, error) { return nil, nil }
func (blank) Snapshot(Point) func(io.Writer) error          { return func(io.Writer) error { return nil } }
func (blank) Restore(Point, io.Reader) error                { return nil }

var blankKind = Kind{Name: "blank", New: func(backend.GroupID) StateMachine { return blank{} }}

// inline is a shard's world on one goroutine, where nobody listens.
type inline struct{ posted []func() }

func (*inline) Send(backend.HostID, []raft.Message) {}
func (e *inline) PostAndRun(f func())               { e.Post(f) }
func (e *inline) Post(f func())                     { e.posted = append(e.posted, f) }
func (e *inline) Yield()                            {}
func (e *inline) Background(job Job)                { job.Run(); e.Post(job.Finish) }

func (e *inline) Apply(jobs []Job) {
	for _, job := range jobs {
		e.Background(job)
	}
}

func (e *inline) round(s *Shard, elapsed time.Duration) {
	e.roundWithoutSync(s, elapsed)
	s.store.Flush()
}

func (e *inline) roundWithoutSync(s *Shard, elapsed time.Duration) {
	s.Advance(s.clock + elapsed)
	posted := e.posted
	e.posted = nil
	for _, f := range posted {
		f()
	}
	s.Flush()
}

// FuzzNoMessageMakesAShardPanic is for what this layer reads itself: forwarded
// writes, invitations, and snapshots on their way. Group 1 is led here, and group 2 by host 2.
func FuzzNoMessageMakesAShardPanic(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, []byte{0, 'x'})
	}
	f.Fuzz(func(t *testing.T, seed uint64, data []byte) {
		st, err := store.Open(store.Options{
			Dir: "/data", Host: 1, FS: disk.NewSim(1), Drivers: []backend.Driver{flat.Driver(flat.SegmentBytes(4 << 10))},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer st.Close()
		must(t, st.Accept())
		env, random := &inline{}, rand.New(rand.NewPCG(seed, 0))
		s := NewShard(Config{
			Host: 1, Boot: 1, Protocol: 2, Kinds: []Kind{blankKind}, Logger: slog.New(slog.DiscardHandler),
			ElectionTimeout: time.Second, RequestTimeout: time.Second, MaxPendingBytes: 1 << 20, KeepLogBytes: 1,
		}, env, st)
		for founding := create(s, 1, 1); !founding.ended; {
			env.round(s, 0)
		}
		for range 200 {
			env.round(s, 20*time.Millisecond)
			m := nonsense(random, data)
			s.Receive(&m)
		}
	})
}

func nonsense(random *rand.Rand, data []byte) raft.Message {
	small := func() uint64 { return []uint64{0, 0, 1, 1, 1, 2, random.Uint64N(200), 1<<64 - 1}[random.IntN(8)] }
	types := []raft.Type{
		raft.MsgInvite, raft.MsgSnapshot, raft.MsgChunk, raft.MsgForwardReply, raft.MsgPull, raft.MsgForward, raft.MsgFound, raft.MsgOtherHistory, raft.MsgChange, raft.MsgChangeReply,
		raft.MsgFoundReply, raft.MsgProbe, raft.MsgProbeReply,
	}
	i := random.IntN(len(types))
	m := raft.Message{
		Type: types[i], Group: backend.GroupID(2 - min(i/4, 1)), From: 2, Term: 1, Kind: blankKind.Name, Data: data,
		Incarnation: backend.Incarnation([]uint64{1, 1, 1, small()}[random.IntN(4)]),
		Boot:        small(), Token: small(), Index: small(), LogTerm: small(), Commit: small(),
		Entries: []backend.Entry{{Kind: backend.EntryKind(random.IntN(10)), Level: backend.FirstLevel, Data: data}},
	}
	if m.Type == raft.MsgSnapshot {
		m.Data = backend.AppendSnapshot(nil, &backend.Snapshot{
			Position: backend.Position{Index: small(), Term: 1}, Members: backend.Membership{{Host: 2, Role: backend.Voter}},
			Blob: small(), Size: int64([]uint64{uint64(len(data)), small()}[random.IntN(2)]), Sum: sha256.Sum256(data),
		})
	}
	return m
}
