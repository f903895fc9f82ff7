package kv

import (
	"time"

	"github.com/afloat-raft/afloat/internal/rawtcp"
)

// The protocol does not mark where a pipeline ends. Yet a closed slot must stay closed until then,
// and a stopping host must read on until then. So the server judges by how the input arrives.
// A client that waits for a slow link fills every packet, so a wait in the middle of a command, or
// behind a full packet, is the link's. A wait behind a short packet is the client's own pause.
// A second of silence settles it, and the server can bring that about: a client that has sent its
// whole pipeline falls silent while the last reply is withheld.

const (
	// fullPacketBytes is less than a full packet carries on any link.
	fullPacketBytes = 512
	// ethernetBytes is what one carries on most links. A proxy may pass such packets on as they came.
	ethernetBytes = 1448
	// stallTime is the longest that a client may be silent in the middle of a pipeline.
	stallTime = refusalTime
	// doubt divides a wait that may be the link's. It still counts for a little, so that
	// a slot opens in the end for a client that is never silent, and always fills its packets.
	doubt = 30
)

// meter counts what arrives on a socket. It lies beneath TLS, whose records hide the packets.
type meter struct {
	*rawtcp.Conn
	// run is how much has arrived since a command last ended with nothing behind it.
	run int
	// atRest says that this is so now, and filled that the last read may have left some input in the socket.
	atRest, filled bool
	// TLS yields nothing until a record is whole. If it reads again though something has come, it
	// has part of one, and the pipeline, which is set after the handshake, is told so.
	came     bool
	pipeline *pipeline
}

func (m *meter) Read(p []byte) (int, error) {
	if m.came && m.pipeline != nil {
		m.pipeline.inputArrived(1, fullPacketBytes) // the record's bytes are counted when it is whole
		m.pipeline.awaitInput(true)
	}
	n, err := m.Conn.Read(p)
	if m.came = n > 0; m.came {
		if m.atRest && !m.filled {
			m.run = 0
		}
		m.run += n
		m.atRest, m.filled = false, n == len(p)
	}
	return n, err
}

// input is what a pipeline knows of its reader.
type input struct {
	arrivals uint64
	// The reader has waited since this time, or else it is zero.
	since       time.Time
	sinceRan    time.Duration // the same by the server's clock
	midCommand  bool          // or it waits for the first byte of a command
	bulk        bool          // what came last was a full packet or more
	brimful     bool          // and its last packet was full too
	packetBytes int           // what a full packet of this connection carries

	stop  func() // if set, it is called once the client is between pipelines
	timer *time.Timer
}

// awaitInput is called when the reader has added all that it has read.
func (p *pipeline) awaitInput(midCommand bool) {
	p.mu.Lock()
	p.input.since, p.input.sinceRan, p.input.midCommand = time.Now(), p.server.clock.now(), midCommand
	p.review()
	p.startReady()
}

// inputArrived is called before any of those n bytes is added. run is the meter's.
func (p *pipeline) inputArrived(n, run int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	in, o := &p.input, &p.order
	waited := time.Since(in.since)
	if n > 0 { // a stop, or the end of input, does not make a lone command into a pipeline
		o.pipelines = o.pipelines || p.lastKeyed > p.told
		if o.anyClosed() && !in.midCommand && !p.batch.gathering {
			p.countPause(p.silence())
		}
		p.extendBatch(n, waited)
		in.arrivals++
		// Each piece that redis-py writes may end with a short packet, though more is to follow.
		in.bulk = run >= fullPacketBytes || in.brimful && p.batch.gathering && p.mayBeRedisPy()
		in.brimful = run%in.packetBytes == 0 || run%ethernetBytes == 0
	}
	in.since = time.Time{}
}

// silence returns how long the reader has been waiting, less any time for which this host stood still.
func (p *pipeline) silence() time.Duration { return p.server.clock.now() - p.input.sinceRan }

// countPause brings the closed slots nearer to opening, by as much of a wait between two commands as was the client's.
func (p *pipeline) countPause(waited time.Duration) {
	o := &p.order
	switch {
	case waited >= stallTime && p.client == goRedis:
		// It has sent its whole pipeline, and sends nothing more until it has read every reply.
		o.open(func(*closure) bool { return true })
	case waited >= stallTime, !p.input.bulk, p.client == goRedis:
		o.breaks++
	case p.client.shared():
		waited /= doubt
	default: // withholding a reply will tell
		waited /= doubt * doubt
	}
	o.waitedSince(time.Now().Add(-waited))
}

// withholds reports whether the reply to the last command must wait, until more input comes or a silence shows that none will.
func (p *pipeline) withholds() bool {
	if p.ended || p.abandoned {
		return false
	}
	return p.batch.gathering || p.client == unknownClient && (p.order.lingers || p.input.stop != nil) && !p.blocked
}

// stopBetweenPipelines calls stop once the client is not in the midst of sending a pipeline. If its
// connection were closed before that, it would send all of it again, with the commands that were applied.
func (p *pipeline) stopBetweenPipelines(stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.input.stop = stop
	p.review()
	p.startLater()
}

// review does what is due by the time that has passed, and has itself called when more may be.
func (p *pipeline) review() {
	in, o := &p.input, &p.order
	next := p.reviewBatch()
	next = min(next, p.reviewDeadlines(), p.reviewReplies())
	if !in.since.IsZero() && (o.lingers || in.stop != nil) {
		silence := p.silence()
		if silence >= stallTime && o.lingers && !in.midCommand {
			o.lingers = false
			o.open(func(c *closure) bool { return time.Since(c.reported) >= refusalTime })
			p.work.Signal()
		}
		between := !in.midCommand && (!in.bulk || p.client == goRedis) || silence >= stallTime
		// A shared connection may never pause. Its client sends again only what has no answer.
		if in.stop != nil && !p.batch.gathering && (between || p.client.shared() && p.server.outOfTime.Load()) {
			in.stop()
			in.stop = nil
		}
		if silence < stallTime {
			next = min(next, stallTime-silence)
		}
	}
	switch {
	case next == never:
	case in.timer != nil:
		in.timer.Reset(next)
	default:
		in.timer = time.AfterFunc(next, func() {
			p.mu.Lock()
			p.review()
			p.startReady()
		})
	}
}
