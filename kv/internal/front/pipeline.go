package front

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

const (
	// slowReplyBytes is the least that a link is believed to need a client's whole timeout for.
	// One that has just carried a pipeline is trusted with as many bytes more, up to trustedBytes.
	slowReplyBytes, trustedBytes = 4 << 10, 64 << 10
	// maxPieces bounds what a connection remembers of one pipeline.
	maxPieces = 128
	// fewCommands is so few that hardly ever does one of them end just where a packet does.
	fewCommands = 16
)

// piece is input that began behind a short packet, or when the connection was owed no reply. It is a
// pipeline, or a later part of one whose head was answered before the link had carried the rest.
type piece struct {
	Head              resend.Head
	Began             time.Time
	Waited            time.Duration // in the middle of commands
	Bytes, ReplyBytes int
	Commands          int
	// Judged says that a write without a request id has come in it or behind it, and that its head was then looked up.
	Judged bool
	// Whole says that it was most likely a pipeline by itself. It then counts only if the input behind it is unfinished or slow.
	Whole bool
	// Paused says that the client was silent behind it while its last reply was kept back, for longer than the link would explain.
	Paused bool `json:",omitempty"`

	split       bool          // it came together with the piece that leads it
	oneWrite    bool          // its head is that of its first member, which has used that up if it comes again alone
	open        bool          // its head is not complete
	longestGap  time.Duration // between two of its inputs
	ended       time.Time     // when its last input came, if another piece has begun
	firstMember int           // how many of the pipeline's members are ahead of it
}

// pipeline follows what may be one pipeline.
type pipeline struct {
	Pieces               []piece // the latest last
	LastInput, LastReply time.Time

	members  []resend.Head // see noteMember
	answered int           // how many of those are ahead of the last piece that began when no reply was owed

	first      []byte    // the beginning of the latest piece
	lacksHead  bool      // that ends within a command, and its head depends on what follows
	beyondHead int       // of those bytes, the ones that its head leaves out for now
	dropped    piece     // the one ahead of the latest, if it was short
	idle       time.Time // when the reader began to wait for the next input; or zero
	waiting    time.Time // since when the reader has waited in the middle of a command; or zero
}

func (p *pipeline) latest() *piece   { return &p.Pieces[len(p.Pieces)-1] }
func (p *pipeline) midCommand() bool { return !p.waiting.IsZero() }

// begin starts a piece.
func (p *pipeline) begin(now time.Time, timesOut bool) {
	// go-redis gives a pipeline one timeout to be written, and one for its replies. That of another client lasts while full packets keep coming.
	isOld := func(old piece) bool { return now.Sub(old.Began) > 2*longTimeout }
	if len(p.Pieces) > 0 {
		if p.latest().ended = p.LastInput; timesOut || p.latest().Bytes < fullPacketBytes || now.Sub(p.LastInput) > 2*longTimeout {
			p.Pieces = slices.DeleteFunc(p.Pieces, isOld)
		}
	}
	if p.dropped = (piece{}); len(p.Pieces) > 0 && p.latest().Bytes < fullPacketBytes {
		p.dropped, p.Pieces = *p.latest(), p.Pieces[:len(p.Pieces)-1]
	}
	for len(p.Pieces) >= maxPieces {
		at := maxPieces / 2
		if isOld(p.Pieces[1]) {
			at = 1
		}
		p.Pieces = slices.Delete(p.Pieces, at, at+1)
	}
	p.first = p.first[:0]
	p.Pieces = append(p.Pieces, piece{Began: now, open: true, firstMember: len(p.members)})
	p.forgetMembers(now)
}

// markIfWhole judges the latest piece, once it has ended. It is for a client that fills its packets.
func (p *pipeline) markIfWhole() {
	if len(p.Pieces) > 0 && p.latest().Commands <= fewCommands {
		p.latest().Whole = true
	}
}

func (p *pipeline) noteCommand() {
	if len(p.Pieces) > 0 {
		p.latest().Commands++
	}
}

func (p *pipeline) awaitInput(midCommand bool) {
	if p.waiting = (time.Time{}); len(p.Pieces) == 0 {
		return
	}
	now := time.Now()
	if p.idle.IsZero() { // A reader that is woken without input has not ended the silence.
		p.idle = now
	}
	if midCommand {
		p.waiting = now
	}
}

func (p *pipeline) noteInput(bytes int, now time.Time) {
	last := p.latest()
	if last.Bytes > 0 && !p.idle.IsZero() {
		last.longestGap = max(last.longestGap, now.Sub(p.idle))
	}
	if last.Bytes += bytes; p.midCommand() {
		last.Waited += now.Sub(p.waiting)
	}
	p.LastInput, p.waiting, p.idle = now, time.Time{}, time.Time{}
}

func (p *pipeline) noteReplies(bytes int) {
	if bytes > 0 && len(p.Pieces) > 0 {
		p.latest().ReplyBytes += bytes
		p.LastReply = time.Now()
	}
}

// trickles reports whether input has been coming for so long, and the reader has spent most of that time waiting in the middle of commands.
func (p *pipeline) trickles(limit time.Duration) bool {
	until := p.LastInput
	if p.midCommand() {
		until = time.Now()
	}
	waited := until.Sub(p.LastInput)
	pauses := 0 // One may have been a stall, just where a packet ended with a command.
	for _, part := range p.Pieces[:max(len(p.Pieces), 1)-1] {
		if part.Paused {
			pauses++
		}
	}
	for i, part := range slices.Backward(p.Pieces) {
		if part.Whole || part.Paused && pauses > 1 && i < len(p.Pieces)-1 {
			break
		}
		waited += part.Waited
		if took := until.Sub(part.Began); took >= limit && waited >= took*2/3 {
			return true
		}
	}
	return false
}

// repliesMayOutlast reports whether the replies were written after the limit, or are so large that they may have needed until then.
func (p *pipeline) repliesMayOutlast(limit time.Duration) bool {
	large := slices.ContainsFunc(p.Pieces, func(part piece) bool {
		return !part.Whole && part.ReplyBytes >= slowReplyBytes+min(part.Bytes, trustedBytes)
	})
	began := p.latest().Began
	return p.LastReply.Sub(began) >= limit || large && time.Since(began) >= limit
}

func (p *pipeline) heads() (heads []resend.Head) {
	mayGoOn := p.midCommand() || p.trickles(shortTimeout/2)
	for _, part := range p.Pieces {
		if part.Judged && (!part.Whole || mayGoOn) && !slices.Contains(heads, part.Head) {
			heads = append(heads, part.Head)
		}
	}
	return heads
}

var hostname = sync.OnceValue(func() string {
	name, _ := os.Hostname() // Without it, clients on loopback only count as one machine.
	return name
})

// machineOf returns a digest of the machine that a client is on. Clients on other machines may send the same bytes as ever.
func machineOf(client net.Addr) uint64 {
	machine, _, _ := net.SplitHostPort(client.String())
	if net.ParseIP(machine).IsLoopback() {
		machine = hostname()
	}
	return xxhash.Sum64String(machine)
}
