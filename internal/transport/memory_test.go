package transport

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// process gives a transport a boot, and counts how often it is told that it was put back.
func process(boot uint64, told *atomic.Int64) setting {
	return func(o *Options, _ *limits) {
		o.Boot, o.PutBack = boot, func(error) { told.Add(1) }
	}
}

func TestAProcessThatHasForgottenAFrameIsToldBeforeAnyMessagePasses(t *testing.T) {
	for _, dials := range []bool{false, true} {
		var told atomic.Int64
		a, b := pair(t, process(7, &told), plain)
		a.reach(t, b, raft.MsgVote)
		must(t, a.Close())
		later := newHost(t, 1, process(8, &told)) // it has restarted since the moment to which it is put back
		later.SetPeer(2, b.addr)
		later.reach(t, b, raft.MsgHeartbeat)
		must(t, later.Close())

		back, other := newHost(t, 1, process(7, &told)), newHost(t, 3)
		from, to := b, back
		if dials {
			from, to = back, b
		}
		from.SetPeer(to.opts.Host, to.addr)
		if err := from.Greet(t.Context(), to.opts.Host); err == nil || told.Load() != 1 {
			t.Fatalf("the handshake ended with %v, and the process was told %d times", err, told.Load())
		}
		other.SetPeer(1, back.addr)
		if err := other.Greet(t.Context(), 1); err == nil || told.Load() != 1 {
			t.Fatalf("the handshake with a host that knows nothing ended with %v, and the process was told %d times", err, told.Load())
		}
	}
}

func TestAHostOfAnotherClusterCannotSayThatAProcessWasPutBack(t *testing.T) {
	var told atomic.Int64
	in := func(cluster founded) setting { return func(o *Options, _ *limits) { o.Identity = cluster } }
	a, b := pair(t, both(process(7, &told), in(1)), in(1))
	a.reach(t, b, raft.MsgVote)
	stranger := newHost(t, 1, process(7, &told), in(2))
	stranger.SetPeer(2, b.addr)
	b.SetPeer(1, stranger.addr)
	if stranger.Greet(t.Context(), 2) == nil || b.Greet(t.Context(), 1) == nil || told.Load() != 0 {
		t.Fatalf("a handshake succeeded, or the process was told so %d times", told.Load())
	}
}

// Two machines run under one id, and all ends dial, send and close at once. Each new connection overtakes frames on the last.
func TestNoProcessIsTakenForOneThatWasPutBackThoughItsConnectionsComeAndGo(t *testing.T) {
	for _, release := range []setting{plain, old} {
		var told atomic.Int64
		b := newHost(t, 2, process(0, &told), brisk, release)
		ends := []*host{b, newHost(t, 1, process(0, &told), brisk), newHost(t, 1, process(0, &told), brisk)}
		b.SetPeer(1, ends[1].addr)
		ends[1].SetPeer(2, b.addr)
		ends[2].SetPeer(2, b.addr)
		var running sync.WaitGroup
		for _, h := range ends {
			peer := 3 - h.opts.Host
			running.Go(func() {
				for range 200 {
					_ = h.Greet(t.Context(), peer) // another connection may replace this one at once
					for range 10 {
						h.Send(peer, []raft.Message{{Type: raft.MsgVote}, {Type: raft.MsgVote}, {Type: raft.MsgAppend}, {Type: raft.MsgChunk}})
					}
				}
			})
		}
		if running.Wait(); told.Load() != 0 || len(b.messages()) == 0 {
			t.Fatalf("%d processes were told that they were put back, and %d messages arrived", told.Load(), len(b.messages()))
		}
	}
}

// The process that was put back goes on writing to its connection, which is dead. Another transport stands for that.
func TestAProcessThatHasForgottenAFrameIsToldThoughItHasWrittenAsManyInVain(t *testing.T) {
	var told atomic.Int64
	a, b := pair(t, process(7, &told), plain)
	a.reach(t, b, raft.MsgVote)
	must(t, a.Close())

	back, nowhere := pair(t, process(7, &told), plain)
	for lane := range laneCount {
		for before := back.link().BytesSent; back.link().BytesSent-before < a.link().BytesSent; {
			back.reach(t, nowhere, []raft.Type{raft.MsgVote, raft.MsgAppend, raft.MsgChunk}[lane])
		}
	}
	must(t, nowhere.Close())
	b.SetPeer(1, back.addr)
	if err := b.Greet(t.Context(), 1); err == nil || told.Load() != 1 {
		t.Fatalf("the handshake ended with %v, and the process was told %d times", err, told.Load())
	}
}

// memoryFile is a TallyFile. What it holds at any moment is what a kill, or a snapshot, would leave.
type memoryFile struct {
	content atomic.Pointer[[]byte]
	full    atomic.Bool
	saves   atomic.Int64
}

func (f *memoryFile) LoadTallies() []byte {
	if content := f.content.Load(); content != nil {
		return *content
	}
	return nil
}

func (f *memoryFile) SaveTallies(content []byte) error {
	if f.saves.Add(1); f.full.Load() {
		return syscall.ENOSPC
	}
	content = slices.Clone(content)
	f.content.Store(&content)
	return nil
}

func (f *memoryFile) snapshot() *memoryFile {
	copied := &memoryFile{}
	copied.content.Store(f.content.Load())
	return copied
}

// machine starts a new process on a machine whose tallies are in a file.
func machine(file *memoryFile, told *atomic.Int64) setting {
	return both(process(0, told), func(o *Options, _ *limits) { o.Tallies, o.ElectionTimeout = file, 50*time.Millisecond })
}

// echoed returns the highest echo that h has had from the lineage of a peer that connected last.
func (h *host) echoed(peer *host) uint64 {
	echoes := h.tallies.echoesOf(peer.opts.Host)
	return echoes[len(echoes)-1].Read
}

// The snapshot is taken while the connection is open, so only the echoes on it can show that the machine ran on.
func TestAMachineThatIsPutBackIsToldThoughBothProcessesHaveRestarted(t *testing.T) {
	for _, release := range []setting{plain, old} {
		for _, typ := range []raft.Type{raft.MsgVote, raft.MsgAppend, raft.MsgChunk, 0} { // 0 stands for keepalives alone
			var told atomic.Int64
			fileA, fileB := &memoryFile{}, &memoryFile{}
			a, b := pair(t, both(machine(fileA, &told), release), machine(fileB, &told))
			a.reach(t, b, cmp.Or(typ, raft.MsgVote))
			snapshot := fileA.snapshot()
			read := a.tallies.meet(&wire.Hello{From: 2, Lineage: b.tallies.lineage}).read.Load()
			eventually(t, "host 2 has heard host 1 since", func() bool {
				if typ != 0 {
					b.sendOne(a, typ)
					a.sendOne(b, typ)
				} else {
					a.KeepConnected([]backend.HostID{2})
					b.KeepConnected([]backend.HostID{1})
				}
				return b.echoed(a) > read
			})
			must(t, errors.Join(a.Close(), b.Close()))

			back, b := pair(t, both(machine(snapshot, &told), release), machine(fileB, &told))
			if err := back.Greet(t.Context(), b.opts.Host); err == nil || told.Load() != 1 {
				t.Fatalf("type %d: the handshake ended with %v, and the process was told %d times", typ, err, told.Load())
			}
		}
	}
}

func TestNoMachineIsTakenForOneThatWasPutBackAfterKillsRebootsAndFailedSaves(t *testing.T) {
	var told atomic.Int64
	random := rand.New(rand.NewPCG(1, 2))
	files := []*memoryFile{{}, {}}
	ends := []*host{newHost(t, 1, machine(files[0], &told)), newHost(t, 2, machine(files[1], &told), old)}
	for round := range 150 {
		i := random.IntN(2)
		ends[i].SetPeer(ends[1-i].opts.Host, ends[1-i].addr)
		for range 1 + random.IntN(8) {
			ends[i].reach(t, ends[1-i], raft.MsgAppend)
			ends[1-i].reach(t, ends[i], raft.MsgVote)
		}
		if told.Load() != 0 {
			t.Fatalf("round %d: a process was told that it was put back", round)
		}
		files[i].full.Store(true) // a process that is killed saves nothing more
		must(t, ends[i].Close())
		if files[i] = files[i].snapshot(); random.IntN(3) == 0 {
			files[i] = &memoryFile{}
		}
		files[i].full.Store(random.IntN(4) == 0)
		ends[i] = newHost(t, ends[i].opts.Host, machine(files[i], &told))
	}
}

func TestAHostThatHasDroppedTheTallyOfALineageIsNotTakenForOneThatWasPutBack(t *testing.T) {
	var told atomic.Int64
	a, b := pair(t, process(0, &told), plain)
	a.reach(t, b, raft.MsgVote)
	for range 2 * rememberedLineages {
		twin := newHost(t, 2)
		twin.SetPeer(1, a.addr)
		twin.reach(t, a, raft.MsgVote)
	}
	if a.SetPeer(2, b.addr); a.Greet(t.Context(), 2) != nil || told.Load() != 0 {
		t.Fatalf("the handshake failed, or the process was told so %d times", told.Load())
	}
}

func TestAPeerThatAnnouncesNoLineageIsSentNoEcho(t *testing.T) {
	a := newHost(t, 1)
	raw, err := net.Dial("tcp", a.addr)
	must(t, err)
	defer raw.Close()
	_, err = raw.Write(wire.AppendHello(nil, &wire.Hello{Cluster: "pay", From: 2, To: 1, Dialects: []uint16{1}}))
	must(t, err)
	_, err = wire.ReadHello(raw)
	must(t, err)
	first := make([]byte, len(keepalive))
	if _, err = io.ReadFull(raw, first); err != nil || !bytes.Equal(first, keepalive) {
		t.Fatalf("the first frame begins with %x: %v", first, err)
	}
}

func TestAHostThatHearsNothingSavesNothing(t *testing.T) {
	var told atomic.Int64
	file := &memoryFile{}
	a, b := pair(t, both(machine(file, &told), brisk), brisk)
	a.reach(t, b, raft.MsgVote)
	eventually(t, "the saves end", func() bool {
		before := file.saves.Load()
		a.awaitTicks(t, a.limits.silenceTicks)
		return a.link().Connected && file.saves.Load() == before
	})
}
