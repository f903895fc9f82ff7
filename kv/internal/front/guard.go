package front

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// A client that lacks a reply when it times out, or when its connection breaks, sends the same pipeline on another
// connection, perhaps to another door. So a connection whose replies are in doubt posts a notice that all doors hear, and a
// pipeline that a notice names gets UNKNOWN from its first write on. That is safe even if the pipeline is a new one.
// See journal/design/resends.md.

const (
	// reviewEvery is how often a connection in doubt is looked at, and how old the other doors' notices may be for a pipeline that is not claimed.
	reviewEvery = 100 * time.Millisecond
	// closeTime is how long a close may be noticed after the attempt that the client sent behind it.
	closeTime = 250 * time.Millisecond
	// lastTimeout is how long after a pipeline's last byte a close may still be its timeout, as a proxy passes that on.
	lastTimeout = longTimeout + 2*time.Second
)

// replyRepeated is short, since a slow link may have to carry one for each command.
var replyRepeated = resp.Error("UNKNOWN it may have run before a timeout")

// guard is what a connection knows of its last pipeline. It passes to the next door with the session.
type guard struct {
	pipeline
	Notice resend.Notice // the last that was posted, without its heads
	Posted time.Time
	// GoRedis says that the client is go-redis, or gives no name and writes as go-redis does.
	GoRedis bool
	// Timeout is the least time after which the client may give up.
	Timeout time.Duration
	// Members has the first writes of the last pipeline, on the way to the next door.
	Members []resend.Head `json:",omitempty"`

	library   library
	cutShort  bool          // the reader has stopped, perhaps within the pipeline
	arrays    bool          // its commands are not inline
	excess    int           // see chargeMembers
	freeing   bool          // a call of freeMembers is due
	oneByOne  bool          // its last write was a member of a lost pipeline
	converses bool          // its last piece came after all earlier input was answered
	refused   bool          // its last write was taken for a resend
	closing   bool          // see mayStillRead
	judging   bool          // the reader is looking a head up
	claimed   bool          // it is among the claimants
	lost      []resend.Head // those of its last notice, if that said Lost
	ending    ending        // the worst that is known
	review    *time.Timer   // set while a review is due
	stopped   bool          // the connection has ended, or moved
}

// ending is how a connection's input has ended.
type ending int

const (
	stillOpen ending = iota
	// halfClosed says that the client has closed its side between two commands. A script may do that and wait for the replies.
	halfClosed
	broken
	// truncated says that it has broken within a TLS record.
	truncated
)

// warnAfter leaves a notice a tenth of the client's timeout to reach the other doors.
func (g *guard) warnAfter() time.Duration { return g.Timeout * 9 / 10 }

// connection returns the number of the connection's notice.
func (g *guard) connection() uint64 {
	if g.Notice.Connection == 0 {
		g.Notice.Connection = rand.Uint64() | 1
	}
	return g.Notice.Connection
}

// claims reports whether the client comes back so soon after a break that its pipelines must be claimed.
func (g *guard) claims() bool { return g.GoRedis || g.library == redisPy }

// risk judges the last pipeline.
func (q *queue) risk(end ending) resend.Risk {
	g := &q.guard
	if len(q.startedHeads()) == 0 {
		return resend.None
	}
	if g.cutShort {
		return resend.Lost
	}
	late := time.Since(g.latest().Began) >= g.warnAfter()
	unanswered := q.untaken > 0 || g.judging || q.stuck || q.abandoned || g.midCommand() || end == truncated
	missing := unanswered && end >= broken || (late || g.claims() && end != stillOpen) && (unanswered || q.conn.hasUnsent())
	missing = missing || end >= broken && (g.closing || time.Since(g.LastReply) > closeTime) && q.conn.hasUnsent() // No acknowledgement is delayed so long.
	// Some libraries end every connection with a reset. go-redis and redis-py do not, so a proxy may have taken their replies and failed.
	// go-redis also times out without reading them, if its process was paused, and that may be for any time.
	missing = missing || g.claims() && end >= broken && (g.GoRedis && !g.refused || q.owed > 0 || time.Since(g.LastInput) < lastTimeout)
	// The rest of a pipeline that has begun to run may be missing because of a break, which only its client has seen.
	unfinished := g.GoRedis && g.midCommand() && g.latest().Judged && g.latest().Head%2 == 0 && !g.judging && !q.gathering.holds
	missing = missing || unfinished && time.Since(g.LastInput) >= closeTime-2*tick
	// A proxy acknowledges what it has not delivered, and passes a close on late, as if all were well.
	recent := g.GoRedis && time.Since(g.LastInput) < lastTimeout
	missing = missing || recent && g.trickles(g.warnAfter())
	hidden := unfinished || recent && g.repliesMayOutlast(g.warnAfter())
	switch {
	case !missing && !hidden && g.claims() && end == halfClosed && q.owed > 0: // Only the end of that write shows whether it came in time.
		return resend.Overdue
	case !missing && !hidden && end == halfClosed && q.mayStillRead():
		return resend.Possible
	case !missing && !hidden:
		return resend.None
	case end != stillOpen:
		return resend.Lost
	case missing && g.GoRedis: // Other libraries wait as long as replies keep coming.
		return resend.Overdue
	}
	return resend.Possible
}

// startedHeads returns the heads of the pipelines that have run a write, or still may.
func (q *queue) startedHeads() []resend.Head {
	p := q.guard.pipeline
	if q.gathering.holds && q.abandoned && len(p.Pieces) > 0 {
		held := 1
		if p.latest().split {
			held++
		}
		p.Pieces = p.Pieces[:len(p.Pieces)-held]
	}
	return p.heads()
}

// announce posts the connection's notice, unless the last one still says the same. It reports whether it did.
func (q *queue) announce(end ending) bool {
	g := &q.guard
	g.ending = max(g.ending, end)
	risk, heads := q.risk(g.ending), q.resentHeads(g.ending)
	ofIORedis := len(heads) > 0
	if risk != resend.None {
		heads = append(q.startedHeads(), heads...)
	} else if len(heads) > 0 {
		risk = resend.Lost
	}
	if risk == resend.Possible && g.ending == halfClosed {
		heads, g.closing = []resend.Head{q.conn.anyClosing()}, true
	}
	if risk == resend.None && g.ending >= broken && len(q.startedHeads()) > 0 && q.conn.hasUnsent() { // Unlike its head, these refuse no second run of a job.
		q.postMembers()
	}
	// Once a connection is lost, doors count its notice's versions on as they use it up. What it says later is a notice of its own.
	if g.Notice.Risk == resend.Lost {
		if !slices.ContainsFunc(heads, func(h resend.Head) bool { return !slices.Contains(g.lost, h) }) {
			q.postMembers() // The reader may have found more in the socket.
			return false
		}
		g.Notice = resend.Notice{}
	}
	if risk == g.Notice.Risk && (risk == resend.None || time.Since(g.Posted) < resend.Life/4) {
		return false
	}
	g.Notice.Connection = g.connection()
	g.Notice.Version++
	g.Notice.Risk, g.Notice.Life, g.Posted = risk, resend.Life, time.Now()
	n := g.Notice
	if risk == resend.Lost && !ofIORedis && q.wasIdle() {
		n.Life = 2 * goneAfter
	}
	if n.Heads = heads; risk == resend.Lost {
		g.lost = heads
		q.postMembers()
	}
	if ofIORedis {
		n.Rest = q.conn.anyWrite()
		q.keepWrites()
	} else if len(heads) > 0 {
		n.Rest = heads[0] // A pipeline most likely begins with the first piece, or with one of the last.
	}
	q.conn.front.Notices.Post(n)
	return true
}

// wasIdle reports whether the connection's replies had long been delivered. If it is then reset, a client that was paused sends again at once.
// More often a proxy has ended it for being idle, so its notice must not outlast that.
func (q *queue) wasIdle() bool {
	g := &q.guard
	return g.GoRedis && !g.cutShort && q.owed == 0 && !q.midCommand && min(time.Since(g.LastInput), time.Since(g.LastReply)) >= lastTimeout && !q.conn.hasUnsent()
}

// scheduleReview sees to it that the notice is out before the client can time out. The next attempt may come before this connection's close does.
func (q *queue) scheduleReview() {
	g := &q.guard
	if g.review != nil || g.stopped || len(g.Pieces) == 0 {
		return
	}
	wait := reviewEvery
	if left := g.warnAfter() - time.Since(g.Pieces[0].Began); left > 0 && g.Notice.Risk == resend.None {
		wait = left
	}
	g.review = time.AfterFunc(wait, q.review)
}

func (q *queue) review() {
	q.mu.Lock()
	g := &q.guard
	g.review = nil
	posted := !g.stopped && q.announce(stillOpen)
	if g.Notice.Risk != resend.None || len(g.Pieces) > 0 && time.Since(g.latest().Began) < g.warnAfter() {
		q.scheduleReview()
	}
	if q.mu.Unlock(); posted {
		q.conn.front.Backend.ShareNotices(time.Now())
	}
}

// guardForSuccessor returns what the next door needs to go on with the last pipeline, or nil.
func (q *queue) guardForSuccessor() *guard {
	q.mu.Lock()
	defer q.mu.Unlock()
	g := q.guard
	if len(g.heads()) == 0 && g.Notice.Risk == resend.None {
		return nil
	}
	g.Pieces = slices.Clone(g.Pieces)
	g.Members = slices.Clone(g.members[g.answered:min(len(g.members), g.answered+maxRecent/4)]) // A connection's state is bounded.
	g.Notice.Version += 1 << 16                                                                 // This door may post more before the connection has left.
	return &g
}

// resumeGuard takes over from the door that had the connection, if there was one.
func (q *queue) resumeGuard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if c := q.conn; c.Guard != nil {
		q.guard, c.Guard, q.wrote = *c.Guard, nil, true
		q.guard.library, q.guard.members = c.Library, q.guard.Members
		q.scheduleReview()
	}
}

// endGuard posts the connection's last notice. It is given stillOpen if another door has the connection now.
func (q *queue) endGuard(end ending) {
	q.mu.Lock()
	for end == halfClosed && q.untaken == 0 && q.owed > 0 && !q.stuck { // The last replies are being written.
		q.guard.ending = max(q.guard.ending, end)
		q.room.Wait()
	}
	g := &q.guard
	posted := !g.stopped && (max(end, g.ending) != stillOpen && q.announce(end) || g.claimed) // The door may be about to exit, and must leave no claim.
	q.dropClaim()
	if g.stopped = true; g.review != nil {
		g.review.Stop()
	}
	if q.mu.Unlock(); posted {
		q.conn.front.Backend.SendNotices()
		q.conn.front.Backend.ShareNotices(time.Now())
	}
}

// cutShort is called when the reader stops though its client may be within a pipeline. That client would miss replies, and send all of it again.
func (q *queue) cutShort() {
	q.dropUnfinished()
	q.mu.Lock()
	g := &q.guard
	g.cutShort = len(g.Pieces) > 0 && (q.conn.commands.In.Buffered() > 0 || g.latest().Bytes >= fullPacketBytes && time.Since(g.LastInput) < lastTimeout)
	posted := !g.stopped && q.announce(stillOpen)
	if q.mu.Unlock(); posted {
		q.conn.front.Backend.ShareNotices(time.Now())
	}
}

// mayBeRepeat reports whether a command may have run before. At a pipeline's first write it unlocks the mutex for a while.
func (q *queue) mayBeRepeat(r *request) bool {
	g := &q.guard
	if !r.mayCountTwice() {
		return false
	}
	c := q.conn
	repeat, claims := c.mayBeIORedis() && q.mayBeResent(r), g.claims() && !c.mayBeIORedis()
	reached := len(g.Pieces) - 1
	if reached > 0 && g.latest().split && c.commands.In.Buffered() >= g.latest().Bytes {
		reached--
	}
	var heads []resend.Head
	for i := reached; i >= 0 && !g.Pieces[i].Judged; i-- {
		if i == reached || g.Pieces[i].Bytes >= fullPacketBytes { // Behind a short one comes a large command, which has a head of its own.
			heads = append(heads, g.Pieces[i].judge(r.Entry))
		}
	}
	if len(heads) == 0 {
		return repeat
	}
	// The request is not in the queue yet, and any number of connections may wait here with one each.
	q.limits.heldBytes.Add(int64(len(r.Entry)))
	defer q.limits.heldBytes.Add(-int64(len(r.Entry)))
	if q.scheduleReview(); q.gathers() { // Without a name it may be redis-py 4, which comes back to this door before the reader has seen the break.
		q.claim()
	}
	q.gather(!repeat)
	began := time.Now()
	var unsaid []resend.Notice
	// A silent door may only be frozen. Those who were writing here already go on, and the others wait for it as long as they can.
	if silence := g.Timeout / 2; q.wrote {
		q.whileJudging(func() { c.hearNotices(heads, claims, goneAfter) })
	} else {
		q.whileJudging(func() { unsaid = c.hearNotices(heads, claims, silence) })
	}
	r.byLongHead = slices.ContainsFunc(heads, func(h resend.Head) bool { return h%2 == 0 && c.front.Notices.Mentions(h) })
	if !q.wrote && !claims && q.gathers() {
		heads = append(heads, c.anyClosing())
	}
	if !repeat && !q.abandoned && (len(unsaid) > 0 || slices.ContainsFunc(heads, c.front.Notices.Mentions)) {
		own := g.connection()
		q.gather(false) // It may use a notice up, so a break must leave another.
		q.whileJudging(func() { repeat = c.front.Notices.Assume(unsaid) || c.isNoticed(heads, own) })
		q.gather(!repeat)
	}
	if g.refused = repeat; r.library != goRedis { // Its time began with its pipeline.
		r.spent = time.Since(began)
	}
	return repeat
}

// whileJudging calls judge with the mutex unlocked.
func (q *queue) whileJudging(judge func()) {
	q.guard.judging = true
	q.mu.Unlock()
	judge()
	q.mu.Lock()
	q.guard.judging = false
}

// hearNotices returns when the board has what the other doors can say of some heads. It returns the notices of those that are silent.
func (c *conn) hearNotices(heads []resend.Head, claimed bool, silence time.Duration) []resend.Notice {
	switch f, trusted := c.front, time.Now().Add(-reviewEvery); {
	case claimed:
		return f.awaitRivals(silence, heads...)
	case c.opened.After(trusted): // It may replace a connection that has just broken.
		f.Backend.ShareNotices(c.opened)
	default:
		f.Backend.ShareNotices(trusted)
	}
	return nil
}

// isNoticed reports whether a pipeline must be refused. While the other connection is open, it waits a moment for that to end, or to get its replies.
func (c *conn) isNoticed(heads []resend.Head, own uint64) bool {
	for f, began := c.front, time.Now(); ; f.Backend.ShareNotices(time.Now()) {
		waited := time.Since(began) >= closeTime
		risk := resend.None
		for _, head := range heads {
			risk = max(risk, f.Notices.Judge(head, own, waited))
		}
		switch {
		case risk == resend.Lost:
			f.Backend.ShareNotices(time.Now()) // The notice may be used up.
			return true
		case risk == resend.None || waited:
			return risk != resend.None
		}
		time.Sleep(tick)
	}
}
