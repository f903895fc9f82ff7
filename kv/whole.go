package kv

import "time"

// redis-py reads nothing until it has sent a whole pipeline, and if its connection breaks before that, it sends all of it
// again. A stop must end, and cannot wait for a slow link. So no write of a pipeline starts until all of it has come, as
// for go-redis. redis-py 4 gives no name, so this holds for every client that gives none, unless it sends inline commands. Some of those
// never wait for a reply, and their pipelines never end. See journal/bugs/service/service-21-a-pipeline-that-outlasts-a-stop.md.

const (
	// pieceBytes is the least that redis-py writes at once, if more is to follow a whole command, unless the next is as large.
	pieceBytes = 6000
	// piecePause is allowed behind less than that, since a proxy may have cut it up anywhere.
	piecePause = 50 * time.Millisecond
	// streamTime is how much longer a client may have paused than its link has, before it is taken for one whose commands never end.
	streamTime = 2 * stallTime
)

// mayBeRedisPy reports whether the connection's writes wait for the end of their pipeline.
func (p *pipeline) mayBeRedisPy() bool { return p.client == unknownClient && !p.otherLibrary }

// mayBePiece reports whether redis-py may have sent the latest command and the one before it in one pipeline, though each
// came alone. Where it divides a pipeline between two commands, it has written more than pieceBytes on one side or the other.
func (p *pipeline) mayBePiece() bool {
	b := p.batch
	return p.mayBeRedisPy() && (b.bytes >= pieceBytes || b.head != nil && b.head.bytes >= pieceBytes)
}

// notePause counts a wait in the midst of a batch as the client's, or as its link's.
func (p *pipeline) notePause(waited time.Duration) {
	if p.input.midCommand || p.input.brimful {
		waited = -waited
	}
	p.batch.paused += waited
}

// gatherWrite has r, and all that follows it in its batch, wait for the batch's end. The reads before it may run twice.
// They wait only where they would be redirected, since the writes behind them would have to follow: see mustStay.
func (p *pipeline) gatherWrite(r *request) {
	if b := p.batch; b.gathering || !r.read || p.server.redirectsAll() {
		if r.batch, b.gathering = b, true; p.overflowing {
			b.due = b.began // it cannot be held to its end, so none of it runs
		}
		r.conn.stock.Store(true) // so that a stop reads on
	}
}

// silenceOfRedisPy is endingSilence for a batch of several commands and packets.
func (p *pipeline) silenceOfRedisPy() time.Duration {
	switch b := p.batch; {
	case b.paused >= streamTime:
		return 0
	case b.bytes >= pieceBytes:
		return stallTime / 2
	default:
		return min(4*b.longestWait+piecePause, stallTime/2)
	}
}
