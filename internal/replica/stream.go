package replica

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"io"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// From protocol level 3, a leader whose stored snapshots omit the application's state (thin ones) sends its state to a
// new replica as a stream. The bytes go from the leader's Snapshot to the follower's Restore, and neither store holds a
// copy.
//
// A stream is offered and pulled like a stored snapshot. But its header is marked as thin, and has neither a size nor a
// checksum, so the last chunk is marked and ends with the checksum. The follower's state machine makes its files
// durable, and is closed. Only then does the follower install a thin snapshot of its own. It then opens the files as it
// would after a restart, with every check of the history and index that they record.
//
// A Restore that is cut short may leave no state at all. So only a replica without a log, and without state in its
// files, takes a stream. Any other replica asks for a stored snapshot, and so does one whose state machine has failed
// on a stream.

// outflow is the leader's end of a streamed snapshot to one peer. It lasts until that peer has caught up. No regular
// snapshot is taken meanwhile, since that would compact the log that the peer needs.
type outflow struct {
	coroutine
	to    backend.HostID
	blob  uint64
	level backend.Level
	// chunks keeps the most recently produced chunks, in case the peer asks for them again. first is the number of
	// chunks[0].
	chunks []raft.Chunk
	first  uint64
	// wanted is how many chunks the peer has asked for, and urgent says that a quorum waits for them.
	wanted uint64
	urgent bool
	// making means that a job is producing the next chunk. complete means that the last chunk has been produced.
	making, complete bool
	// logBytes is the value that replica.logBytes had when the state was captured, so that the log's growth since can
	// be measured.
	logBytes          int64
	askedAt, neededAt time.Duration

	// Only the job that produces a chunk may use these fields. buffer is full at chunkBytes.
	buffer     []byte
	chunkBytes int
	sum        hash.Hash
}

// streamsTo returns the peer that should get a stream in place of a stored snapshot, or 0.
func (r *replica) streamsTo() (peer backend.HostID, urgent bool) {
	if !r.node.Snapshot().Thin || !r.takesThin() || !r.sharesSnapshots() {
		return 0, false
	}
	return r.node.NeedsStream()
}

// mustStream reports whether the state at an index should be captured for a stream. Just after another stream, a
// snapshot that is due goes first, or the streams to a peer that is stuck would keep the log from being compacted.
func (r *replica) mustStream(index uint64) bool {
	peer, urgent := r.streamsTo()
	if peer == 0 || r.outflow != nil || !urgent && r.shard.host.Now < r.compactsUntil && r.nextCapture() == captureToStore {
		return false
	}
	return r.node.HeaderAt(index).Levels.Active.Covers(raft.LevelStreams)
}

// streamIsOwed reports whether a peer needs a stream, and is not itself what that stream waits for.
func (r *replica) streamIsOwed() bool {
	peer, _ := r.streamsTo()
	return peer != 0 && (r.outflow == nil || r.outflow.making)
}

// beginOutflow offers the capture in r.taking to a peer as a stream. write is nil if the capture has failed.
func (r *replica) beginOutflow(write func(io.Writer) error) {
	s, t := r.shard, r.taking
	if t.place.Leave(); write == nil {
		r.taking = nil
		return
	}
	const streamed = 1 << 63 // No stored blob has such a number.
	o := &outflow{
		blob: streamed | (r.boot + uint64(s.rounds)), logBytes: r.logBytes, askedAt: s.host.Now, neededAt: s.host.Now,
		level: t.header.Levels.Active, chunkBytes: int(s.host.Limits.ChunkBytes), sum: sha256.New(),
	}
	o.run = func() error { return write(r.stream(nil, o, t.place)) }
	r.outflow = o
	r.beginCoroutine(&o.coroutine)
	if o.to, _ = r.streamsTo(); o.to == 0 || !r.alive() {
		r.endOutflow()
		return
	}
	header := t.header
	header.Thin, header.Blob = true, o.blob
	r.node.OfferStream(o.to, &header)
}

// Write fills the present chunk, and pauses the coroutine only when it has more bytes than fit. So the last chunk
// always has some of the state, which the peer keeps from its state machine until it has verified the checksum.
func (o *outflow) Write(p []byte) (written int, err error) {
	for written < len(p) {
		if len(o.buffer) == o.chunkBytes || o.cancelled {
			if err := o.pause(); err != nil {
				return written, err
			}
		}
		n := min(len(p)-written, o.chunkBytes-len(o.buffer))
		o.buffer = append(o.buffer, p[written:written+n]...)
		written += n
	}
	return written, nil
}

func (o *outflow) made() uint64 { return o.first + uint64(len(o.chunks)) }

func (r *replica) onStreamPull(ask raft.Pull) {
	o := r.outflow
	o.askedAt, o.urgent = r.shard.host.Now, ask.Urgent
	switch {
	case ask.Stored:
		r.storeInstead()
	case ask.Chunk < o.first:
		if r.refuseChunk(o.to, o.blob, ask.Chunk); ask.Chunk == 0 { // The peer has begun again.
			r.endOutflow()
		}
	case ask.Chunk >= o.made():
		o.wanted = max(o.wanted, min(ask.Chunk+1, o.made()+uint64(r.shard.host.Limits.PullChunks)))
		r.makeChunk()
	case ask.Inquiry:
		r.sendStreamed(raft.Chunk{Blob: o.blob, Chunk: ask.Chunk, NotWaiting: ask.Request})
	default:
		r.sendStreamed(o.chunks[ask.Chunk-o.first])
	}
}

func (r *replica) sendStreamed(chunk raft.Chunk) {
	m := r.node.Envelope(r.outflow.to)
	chunk.Pack(m)
	m.Require(r.kind, r.outflow.level)
}

// makeChunk has the state machine write the next chunk that the peer has asked for, and sends it.
func (r *replica) makeChunk() {
	o := r.outflow
	if o.making || o.complete || o.made() >= o.wanted {
		return
	}
	o.making = true
	chunk, urgent := raft.Chunk{Blob: o.blob, Chunk: o.made()}, o.urgent
	r.background(func() {
		o.buffer = make([]byte, 0, o.chunkBytes+sha256.Size)
		o.step()
		o.sum.Write(o.buffer)
		if chunk.Data, chunk.Last = o.buffer, o.done; chunk.Last {
			chunk.Data = o.sum.Sum(chunk.Data)
		}
		if !urgent {
			r.shard.store.Spend(len(chunk.Data))
		}
	}, func() {
		o.making, o.complete = false, chunk.Last
		if chunk.Last || r.outflow != o {
			r.releaseCapture()
		}
		switch {
		case r.outflow != o:
		case chunk.Last && o.err != nil:
			r.shard.config.Logger.Warn("could not stream the state to a peer", "group", r.group, "err", o.err)
			r.storeInstead()
		default:
			if o.chunks = append(o.chunks, chunk); len(o.chunks) > r.shard.host.Limits.PullChunks {
				o.chunks, o.first = slices.Delete(o.chunks, 0, 1), o.first+1
			}
			r.sendStreamed(chunk)
			r.makeChunk()
		}
	})
}

// tendOutflow ends a stream that is of no more use.
func (r *replica) tendOutflow() {
	o, h := r.outflow, &r.shard.host
	behind, answers, awaited := r.node.StreamedPeer(o.to, r.expendable)
	if answers {
		o.neededAt = h.Now
	}
	patience := raft.ChunkTime
	if o.wanted == 0 { // The peer is busy with other groups, and a fresh capture will need less log.
		patience = raft.Memory
	}
	// The log is kept for the peer only while it grows less than twice as fast as the stream, so that a slow peer
	// cannot fill the disk.
	logAllowed := h.Limits.MaxKeepBytes + 2*int64(o.made())*h.Limits.ChunkBytes
	if r.shard.space.Full {
		logAllowed = h.Limits.MaxKeepBytes
	}
	switch other, urgent := r.streamsTo(); {
	case !behind, h.Elapsed(raft.QuietTime, o.neededAt), urgent && !awaited:
		r.endOutflow()
	case !o.complete && (r.taking.cancelled.Load() || h.Elapsed(patience, o.askedAt)):
		r.endOutflow()
	case o.wanted > 0 && r.logBytes-o.logBytes > logAllowed:
		r.storeInstead()
	case other != 0 && other != o.to && h.Elapsed(raft.Memory, o.askedAt) && r.claimRoomForCopy():
		r.storeInstead() // Each peer pulls a stored snapshot at its own pace, whereas another stream might be cut short too.
	}
}

// storeInstead ends the stream, and has a full snapshot stored for the peer.
func (r *replica) storeInstead() {
	r.endOutflow()
	r.requestSnapshot(need{full: true})
}

func (r *replica) endOutflow() {
	o := r.outflow
	r.outflow, r.compactsUntil = nil, r.shard.host.In(raft.Timeout)
	r.node.OfferStream(o.to, nil)
	if !o.making && !o.complete {
		r.releaseCapture()
	}
}

func (r *replica) releaseCapture() {
	r.endCoroutine(func(err error) {
		if r.taking = nil; machine.NeedsReopening(err) {
			r.machineFailed(err, r.applied)
		}
	})
}

// inflow is the follower's end of a streamed snapshot. Only the pull's job may use it.
type inflow struct {
	coroutine
	sum hash.Hash
	// unread is what the state machine has yet to read of the latest chunk, and last says that no chunk follows.
	unread []byte
	last   bool
}

// takesStream reports whether the replica has no state that a stream could destroy, and needs no copy of the state in its store.
func (r *replica) takesStream() bool {
	return r.node.Empty() && r.thins() && !r.refusesStreams && !r.machine.IsOpen() && r.shard.proposers[r.group] == nil
}

// beginInflow makes the present snapshot transfer feed its chunks to a separate state machine object, which writes them
// to its own files. The store gets only a snapshot without the application's state.
func (r *replica) beginInflow() {
	p, in := r.pull, &inflow{sum: sha256.New()}
	m, header := r.shard.newMachine(r.kind, r.group, r.node.Incarnation()), p.header
	in.run = func() error {
		if in.cancelled {
			return errCancelled
		}
		return m.Fill(&header, r.stream(in, nil, p.place), p.writer)
	}
	p.inflow, r.busy = in, true
	r.beginCoroutine(&in.coroutine)
}

// take gives the state machine a chunk, and waits until it wants the next. After the last chunk, a snapshot without the
// application's state is written to the store.
func (in *inflow) take(chunk askedChunk) error {
	data, sum := chunk.data, []byte(nil)
	if chunk.last {
		data, sum = data[:len(data)-sha256.Size], data[len(data)-sha256.Size:]
	}
	if in.sum.Write(data); chunk.last && !bytes.Equal(in.sum.Sum(nil), sum) {
		return errWrongSum
	}
	in.unread, in.last = data, chunk.last
	in.step()
	return in.err
}

func (in *inflow) Read(p []byte) (int, error) {
	if len(in.unread) == 0 {
		if in.last {
			return 0, io.EOF
		}
		if err := in.pause(); err != nil {
			return 0, err
		}
	}
	n := copy(p, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}
