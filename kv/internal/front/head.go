package front

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/kv/internal/resend"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// A resend must get the head that its first attempt had, however each is cut up on its way. A cut within a command shows, so the reader
// waits for the rest. A cut between two commands does not. A client makes one within a head only ahead of a large command,
// as redis-py does, so the input of such clients is always taken to have been cut there.

// extendHead is given the latest piece's new input, once that is counted. It sets the head that the piece has so far.
func (p *pipeline) extendHead(input []byte, machine uint64, cutsAheadOfLarge bool) {
	last := p.latest()
	if p.lacksHead, p.beyondHead = false, 0; !last.open || last.Judged {
		return
	}
	p.first = append(p.first, input[:min(len(input), 2*fullPacketBytes-len(p.first))]...)
	last.Head = headOfInput(p.first, machine)
	small := resp.WholeCommands(p.first[:min(len(p.first), fullPacketBytes-1)])
	next := p.first[small:min(len(p.first), small+fullPacketBytes)]
	switch {
	case len(next) == 0:
	case resp.WholeCommands(next) > 0, len(p.first) >= fullPacketBytes && !cutsAheadOfLarge:
		last.open = false
	case len(next) < fullPacketBytes:
		if p.lacksHead = true; small > 0 && cutsAheadOfLarge { // If the rest is not waited for, it most likely belongs to a large command.
			last.Head, p.beyondHead = headOfInput(p.first[:small], machine), len(next)
		}
	default:
		lead := p.dropped
		if last.open = false; small > 0 {
			lead = piece{Head: headOfInput(p.first[:small], machine), Began: last.Began, Bytes: small, firstMember: last.firstMember}
			last.Head, last.Bytes, last.split = headOfInput(next, machine), last.Bytes-small, true
		}
		if lead.Bytes > 0 {
			p.Pieces = slices.Insert(p.Pieces, len(p.Pieces)-1, lead)
		}
	}
}

func headOfInput(input []byte, machine uint64) resend.Head {
	head := resend.Head(machine ^ xxhash.Sum64(input[:min(len(input), fullPacketBytes)]))
	if len(input) < fullPacketBytes {
		return head | 1
	}
	return head &^ 1
}

// judge is called at the piece's first write, and returns its final head. Large writes often begin alike, so all of that write counts.
func (p *piece) judge(write []byte) resend.Head {
	if p.Judged = true; p.Head%2 == 0 {
		p.Head ^= resend.Head(xxhash.Sum64(write)) &^ 1
	}
	return p.Head
}

// awaitHead reads on, if the input has ended within a command and too early to give its pipeline a head. It waits no longer than the writes would anyway.
func (c *conn) awaitHead() (err error) {
	g, in := &c.queue.guard, c.commands.In // Only the reader changes what is used here.
	if !g.lacksHead || !c.queue.gathers() || time.Since(g.latest().Began) >= gatherTime {
		return nil
	}
	c.headDue = g.latest().Began.Add(gatherTime)
	defer time.AfterFunc(time.Until(c.headDue), c.interrupt).Stop()
	for g.lacksHead && err == nil {
		_, err = in.Peek(in.Buffered() + 1)
	}
	if c.headDue = (time.Time{}); errors.Is(err, errInterrupted) {
		return nil
	}
	return err
}
