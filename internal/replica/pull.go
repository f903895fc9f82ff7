package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/status"
)

// A follower pulls a snapshot in chunks. So it is never sent more than it can write, and after a broken connection it
// continues where it was.
//
// It keeps a window of chunks in flight. The window grows until a few chunks queue, which shows in how much longer they
// take than the quickest one did. So it fills a link with a long round trip, and stays small on a slow link, where a
// queue would delay the other pulls.
//
// A late chunk is not requested again, or its copies would make the next one later still. The follower sends an inquiry
// instead. The sender's empty answer travels on the same lane as the chunks, so every chunk that has not arrived before
// that answer was lost.

var errWrongSum = errors.New("the pulled snapshot does not match its checksum")

// ChunkCounts counts, for each peer, the chunks that it has delivered to this host.
type ChunkCounts struct {
	PeerCounts
	// ahead counts, for each peer, the chunks that snapshot transfers have requested from it beyond the first of each
	// transfer. The transfers share a limit on that number.
	ahead PeerCounts
}

// pull is the receiver's state for one snapshot transfer.
type pull struct {
	from   backend.HostID
	header backend.Snapshot // the header as the sender has it
	writer *store.SnapshotWriter
	place  *background.Place
	// inflow is nil unless the snapshot is streamed straight into the state machine, without being stored.
	inflow *inflow
	// next is the number of the next chunk to write. asked has the chunks from there on that have been requested.
	next  uint64
	asked []askedChunk
	// window bounds the length of asked. quickest is the least time that a chunk has taken to arrive.
	window   int
	quickest time.Duration
	// ahead is how many chunks this transfer may request beyond its first. It is included in ChunkCounts.ahead.
	ahead   int
	writing bool
	// endHurry is set while a quorum waits for the chunk that is being written, so that the store's bandwidth budget is
	// lifted. Calling it restores the budget.
	endHurry func()
	// repairs is set if the snapshot is to replace damage, and not to catch up.
	repairs bool
	// requests numbers the requests for chunks, so that a reply which says that a chunk is not coming can name the
	// request that it means.
	requests uint64

	// askedAt is when a request was last sent, and movedAt when a chunk last arrived or was written. offeredAt is when
	// the sender was last known to lead, or repeated its offer of a repair.
	askedAt, movedAt, offeredAt time.Duration
	// senderChunks is how many chunks this host has received from the sender, for all groups. senderChunkAt is when
	// that count last changed.
	senderChunks  uint64
	senderChunkAt time.Duration
}

// askedChunk is a chunk that has been requested. It has no data until it has arrived.
type askedChunk struct {
	askedAt time.Duration
	// inFlight is how many chunks were in the window when this one was requested, itself included.
	inFlight int
	data     []byte
	last     bool
}

// startPull begins to pull the snapshot that the leader has offered, or moves a pull in progress to a new leader.
func (r *replica) startPull() {
	offer := r.node.Offer()
	if offer == nil {
		return
	}
	if p := r.pull; p != nil {
		switch {
		case p.from == r.node.Leader():
			return
		case p.header.Sum == offer.Sum && p.header.Position == offer.Position && !offer.Thin:
			r.shareWindow(0)
			p.from, p.header = r.node.Leader(), *offer
			r.askAgain() // the last leader may never answer, and a quorum may be waiting
			return
		case p.writing:
			return
		}
		r.endPull()
	}
	switch {
	case !offer.Thin:
		r.beginPull(r.node.Leader(), offer)
	case r.coroutine != nil: // The last stream is still being cancelled.
	case !r.takesStream():
		raft.Pull{Blob: offer.Blob, Stored: true}.Pack(r.node.Envelope(r.node.Leader()))
		r.node.ForgetOffer(offer.Blob)
	case !r.busy && r.beginPull(r.node.Leader(), offer):
		r.beginInflow()
	}
}

// beginPull starts to pull a snapshot from a host. It returns false if that has to wait.
func (r *replica) beginPull(from backend.HostID, header *backend.Snapshot) bool {
	if !r.mayCreateSnapshot() || !r.hasRoomToPull(header) {
		return false
	}
	place := r.enter(background.Pull, r.node.OfferIsUrgent())
	if place == nil {
		return false
	}
	writer := r.createSnapshot(place, header.Size)
	if writer != nil {
		r.pull = &pull{from: from, header: *header, writer: writer, place: place, window: 1, quickest: math.MaxInt64, movedAt: r.shard.host.Now}
		r.askForChunks()
	}
	return writer != nil
}

// shareWindow returns how many of the wanted chunks the pull may have in its window. It may always have one. The pulls
// from one peer share the rest, since their chunks share that peer's queue.
func (r *replica) shareWindow(wanted int) int {
	p, counts := r.pull, &r.shard.config.Chunks.ahead
	others := int(counts.add(p.from, 0)) - p.ahead
	ahead := max(0, min(wanted, r.shard.host.Limits.PullChunks-others)-1)
	counts.add(p.from, uint64(ahead-p.ahead))
	p.ahead = ahead
	return 1 + ahead
}

// askForChunks requests chunks until the pull's window is full.
func (r *replica) askForChunks() {
	p := r.pull
	for window := r.shareWindow(p.window); len(p.asked) < window && (p.header.Thin || r.chunkBytes(&p.header, p.next+uint64(len(p.asked))) > 0); {
		p.requests++
		r.sendPull(len(p.asked), false)
		p.asked = append(p.asked, askedChunk{askedAt: r.shard.host.Now, inFlight: len(p.asked) + 1})
	}
}

func (p *pull) pulledBytes(chunkBytes int64) int64 {
	return min(int64(p.next)*chunkBytes, cmp.Or(p.header.Size, math.MaxInt64)) // A stream has no size.
}

// firstMissing returns the index in asked of the first chunk that has not arrived, or -1.
func (p *pull) firstMissing() int {
	return slices.IndexFunc(p.asked, func(c askedChunk) bool { return c.data == nil })
}

// askAgain halves the window, and requests the chunks again from the first one that has not arrived.
func (r *replica) askAgain() {
	if p, i := r.pull, r.pull.firstMissing(); i >= 0 {
		p.asked, p.window = slices.Delete(p.asked, i, len(p.asked)), max(1, p.window/2)
		r.askForChunks()
	}
}

// sendPull requests the chunk at index i of the window. With inquiry set, it only asks whether that chunk is still to
// come.
func (r *replica) sendPull(i int, inquiry bool) {
	p := r.pull
	p.askedAt = r.shard.host.Now
	ask := raft.Pull{Blob: p.header.Blob, Chunk: p.next + uint64(i), Request: p.requests, Urgent: r.node.OfferIsUrgent(), Inquiry: inquiry}
	ask.Pack(r.node.Envelope(p.from))
}

func (r *replica) onChunk(m *raft.Message) {
	p, reply := r.pull, m.Chunk()
	if p == nil || m.From != p.from || reply.Blob != p.header.Blob || reply.Chunk-p.next >= uint64(len(p.asked)) {
		return
	}
	fits, last := r.judgeChunk(&reply)
	switch c := &p.asked[reply.Chunk-p.next]; {
	case c.data != nil:
	case reply.Gone && !p.writing:
		r.node.ForgetOffer(reply.Blob)
		r.endPull()
	case fits:
		c.data, c.last, p.movedAt = reply.Data, last, r.shard.host.Now
		r.shard.config.Chunks.add(p.from, 1)
		p.adaptWindow(c, r.shard.host.Limits.PullChunks)
		r.writeChunk()
	case len(reply.Data) == 0 && !reply.Gone && reply.NotWaiting == p.requests:
		r.askAgain()
	}
}

// judgeChunk reports whether a chunk has the size that its number calls for, and whether it is the last.
func (r *replica) judgeChunk(c *raft.Chunk) (fits, last bool) {
	switch header, size := &r.pull.header, int64(len(c.Data)); {
	case !header.Thin:
		return size > 0 && size == r.chunkBytes(header, c.Chunk), r.chunkBytes(header, c.Chunk+1) == 0
	case c.Last:
		return size > sha256.Size, true
	default:
		return size == r.shard.host.Limits.ChunkBytes, false
	}
}

// queuedChunks is how many chunks a pull lets queue, so that the link is never idle.
const queuedChunks = 2

// adaptWindow resizes the window when a chunk arrives. The first chunk only sets the baseline time for the others.
func (p *pull) adaptWindow(c *askedChunk, limit int) {
	took := p.movedAt - c.askedAt
	if p.quickest = min(p.quickest, took); p.next > 0 && took > 0 {
		// The link has delivered c.inFlight chunks in that time, so it holds this many without a queue.
		holds := int(time.Duration(c.inFlight) * p.quickest / took)
		p.window = min(p.window+1, holds+queuedChunks, limit)
	}
}

// writeChunk stores the next chunk, if it has arrived, while the later ones are on their way. After the last, it installs the snapshot.
func (r *replica) writeChunk() {
	p := r.pull
	if p.writing || len(p.asked) == 0 || p.asked[0].data == nil {
		return
	}
	chunk, header := p.asked[0], p.header
	p.asked, p.writing = slices.Delete(p.asked, 0, 1), true
	if p.next++; !chunk.last {
		r.askForChunks()
	}
	var err error
	clearFiles := r.clearUnknownFiles()
	write := func() {
		if err = clearFiles(); err != nil {
			return
		}
		if p.inflow == nil {
			err = p.store(chunk, &header)
		} else if err = p.inflow.take(chunk); err == nil && chunk.last {
			err = p.writer.Finish(&header)
		} else {
			r.shard.store.Spend(len(chunk.data)) // The state machine's files are as a rule on the store's disk.
		}
		r.shard.env.Yield()
	}
	r.hurryIfUrgent()
	r.background(write, func() {
		if p.endHurry != nil {
			p.endHurry()
			p.endHurry = nil
		}
		p.writing, p.movedAt = false, r.shard.host.Now
		if err == nil && chunk.last {
			r.received = status.Received{From: p.from, Index: header.Index}
		}
		switch {
		case !r.alive():
		case errors.Is(err, machine.ErrHasState):
			r.refusesStreams = true
		case err != nil:
			r.refusesStreams = r.refusesStreams || p.inflow != nil
			r.createLater(fmt.Errorf("store a snapshot from host %d: %w", p.from, err))
		case chunk.last && p.repairs:
			r.adoptRepair(&header)
		case chunk.last:
			r.node.Install(header)
		default:
			r.writeChunk()
			return
		}
		r.endPull()
	})
}

// store writes a chunk. After the last one it verifies the checksum, and updates the header to name this host's own
// blob.
func (p *pull) store(chunk askedChunk, header *backend.Snapshot) error {
	if _, err := p.writer.Write(chunk.data); err != nil || !chunk.last {
		return err
	}
	want := header.Sum
	if err := p.writer.Finish(header); err != nil || header.Sum == want {
		return err
	}
	return errWrongSum
}

// hurryIfUrgent lifts the store's bandwidth budget for the chunk that is being written, if a quorum now waits for the
// snapshot.
func (r *replica) hurryIfUrgent() {
	if p := r.pull; p.endHurry == nil && r.node.OfferIsUrgent() {
		p.endHurry = r.shard.store.Hurry()
	}
}

func (r *replica) endPull() {
	if r.pull.inflow != nil {
		r.endCoroutine(func(error) { r.busy = false })
	}
	r.shareWindow(0)
	r.shard.afterSync(r.pull.writer.Release) // By then the replica's stored state refers to the blob, or never will.
	r.pull.place.Leave()
	r.pull = nil
	r.shard.touch(r)
}

// tickPull inquires after a late chunk, or ends a pull that is of no more use.
func (r *replica) tickPull() {
	switch p := r.pull; {
	case p == nil:
	case p.writing:
		if r.hurryIfUrgent(); p.inflow != nil && r.shard.host.Elapsed(raft.Memory, p.movedAt) {
			p.place.Leave() // A state machine that is stuck must hold up no other group.
		}
	case r.hopeless(p) || !r.wants(p):
		r.endPull()
	case r.shard.host.Elapsed(raft.Patience, p.askedAt):
		r.sendPull(p.firstMissing(), true) // A pull that is not writing lacks its next chunk.
	}
}

// hopeless reports whether a pull's sender has gone, or delivers nothing. A late chunk is not enough: on a slow link it
// may wait behind the chunks of every other pull from that host.
func (r *replica) hopeless(p *pull) bool {
	h := &r.shard.host
	if p.from == r.node.Leader() { // On a slow link the leader also times out briefly now and then.
		p.offeredAt = h.Now
	}
	if chunks := r.shard.config.Chunks.add(p.from, 0); chunks != p.senderChunks {
		p.senderChunks, p.senderChunkAt = chunks, h.Now
	}
	return h.Elapsed(raft.QuietTime, max(p.movedAt, p.offeredAt)) || h.Elapsed(raft.ChunkTime, max(p.movedAt, p.senderChunkAt))
}

// wants reports whether a pull would still be of use.
func (r *replica) wants(p *pull) bool {
	if p.repairs {
		return r.mendedBy(&p.header)
	}
	return p.header.Index > r.node.Commit()
}
