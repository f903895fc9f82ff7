package front

import (
	"net"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// go-redis and redis-py send all of a pipeline again if their connection breaks while they write it. If none of it has run, that does no
// harm, and needs no refusal. So their writes start only when the pipeline seems whole: when its input has
// ended between two commands, and the client has been silent for longer than the link has made it wait so far.
//
// A pipeline that a cut has held up can also arrive after its resend has run. Its client has closed the connection by then, but the close
// leaves only when the pipeline is acknowledged. So a pipeline also waits for that round trip, if it begins
// a timeout after the last input, or if its first write ends a timeout after it began.

const (
	// gatherTime bounds the wait, since the client's time is running, and its commands may be a stream without end.
	gatherTime = 2 * closeTime
	// gapFactor is how many times its longest gap a pipeline must be followed by silence.
	gapFactor = 3
	// closeSlack is added to the round trips that a close is waited for.
	closeSlack = 10 * time.Millisecond
)

var replyGivenUp = resp.Error("ERR not run: the connection has ended just behind commands that came after a silence, as if they had timed out")

// gathering is a connection's wait for the end of its pipeline.
type gathering struct {
	// holds says that no command of the latest piece has started, and that none may.
	holds bool
	// listens says that the last reply is kept back, since a client that has sent all is silent without it.
	listens bool
	// closeWait, unless 0, says that the client may have given the latest piece up, and how long its close would take to come.
	closeWait time.Duration
	closeFrom time.Time // when closeWait was last set
	timer     *time.Timer
}

// gather is called at the first write of a pipeline.
func (q *queue) gather(runs bool) {
	q.gathering.holds = runs && q.gathers() && (q.gathering.holds || q.gathering.closeWait > 0 || len(q.lanes.bySlot) == 0)
}

// gathers reports whether the client may be one that sends whole pipelines again.
func (q *queue) gathers() bool {
	g := &q.guard
	return (g.claims() || g.arrays && q.conn.Library == unnamed) && !q.conn.mayBeIORedis()
}

// expectClose is called for a piece's input up to its first write. The client may have been trying to send that for so long.
func (q *queue) expectClose(trying time.Duration) {
	g, w := &q.guard, &q.gathering
	if w.closeWait == 0 && (!g.claims() || trying < g.Timeout) {
		return
	}
	w.closeWait, w.closeFrom = closeSlack, q.conn.arrived
	if tcp, ok := q.conn.socket.(*net.TCPConn); ok {
		w.closeWait += 2 * acknowledge(tcp)
	}
}

// awaitsClose reports whether a close now means that the client has given up the writes that are kept back.
func (q *queue) awaitsClose() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.gathering.holds && q.gathering.closeWait > 0
}

// awaitEnd is called when the reader begins to wait, and again whenever that wait may have become long enough.
func (q *queue) awaitEnd() {
	g, w := &q.guard, &q.gathering
	if len(g.Pieces) == 0 {
		w.holds, w.listens = false, false
		return
	}
	p := g.latest()
	silence := gapFactor * p.longestGap
	if p.Commands == 1 || p.Bytes < fullPacketBytes {
		silence = 0
	}
	between, silent, age := q.resting && !q.midRecord, time.Since(g.idle), time.Since(p.Began)
	hold := gatherTime - age
	if w.closeWait > 0 { // The close is behind all of the pipeline.
		hold = g.Timeout*4/5 - time.Since(w.closeFrom)
		if g.library == goRedis { // Its commands must start within three fifths.
			hold -= g.Timeout * 2 / 5
		}
	}
	if d := q.conn.departure(); d != nil && d.give == nil { // Its end may never be read.
		hold = gatherTime
	}
	switch {
	case between && (g.library == redisPy || g.library == goRedis && w.closeWait > 0): // redis-py ends each write to its socket with a command.
		hold = min(hold, max(min(silence, gatherTime), w.closeWait)-silent)
	case between:
		hold = min(hold, max(min(silence, tick), w.closeWait)-silent)
	}
	w.holds = w.holds && (hold > 0 || q.abandoned)

	// Pipelines that fill their link would soon pass for one that trickles in and times out. The silence tells them apart.
	listen := silence - silent
	p.Paused = w.listens && between && listen <= 0
	w.listens = between && listen > 0 && g.GoRedis && p.Judged && age+listen < g.Timeout*4/5 && g.trickles(g.Timeout/4)
	if w.holds && hold > 0 {
		q.awaitEndAgain(hold)
	} else if w.listens {
		q.awaitEndAgain(listen)
	}
}

func (q *queue) awaitEndAgain(wait time.Duration) {
	var timer *time.Timer
	timer = time.AfterFunc(wait, func() {
		q.mu.Lock()
		if q.gathering.timer == timer {
			q.awaitEnd()
			q.work.Signal()
		}
		q.startReady()
	})
	q.gathering.timer = timer
}

// endWait is called when the reader's wait has ended.
func (q *queue) endWait() {
	if w := &q.gathering; w.timer != nil {
		w.timer.Stop()
		w.timer, w.listens = nil, false
		q.work.Signal()
	}
}

// awaitRoom has the reader wait for earlier commands, which must then run though their pipeline is not whole.
func (q *queue) awaitRoom() {
	q.gathering.holds = q.gathering.holds && q.abandoned
	q.startLater()
	q.room.Wait()
}

// dropUnfinished refuses a pipeline of which nothing has run, and whose end will not be read.
func (q *queue) dropUnfinished() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.abandoned = q.abandoned || q.gathering.holds
}
