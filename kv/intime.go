package kv

import (
	"hash/maphash"
	"math"
	"time"

	"github.com/afloat-raft/afloat"
)

// By default, go-redis allows 5 s for sending a pipeline and 5 s for all of its replies. If either runs out, it
// sends the whole pipeline again. So its pipeline starts only once it has arrived whole, and what
// has not started in time is refused. node-redis gives up on a command after 5 s, and sends nothing
// again, so only the second rule holds for it. redis-py and ioredis wait for ever.

const (
	// startWithin is the time in which a command must be started, and answerWithin that in which it must be answered.
	startWithin, answerWithin = 3 * time.Second, 4 * time.Second
	// flushPause is allowed between two parts of a pipeline that is too large to be written at once.
	flushPause = 20 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

var (
	// replyLate is short, since a slow link may have to carry one for each command.
	replyLate       = errorReply("ERR not run: the pipeline is too long")
	replyUnanswered = errorReply("UNKNOWN the command may or may not be applied: its group did not answer before the client would time out")
)

// batch is what a client has sent in one go. For go-redis and redis-py that is a pipeline.
type batch struct {
	began           time.Time
	bytes, commands int
	longestWait     time.Duration // for any of its parts
	paused          time.Duration // see notePause
	gathering       bool          // more of it may be on its way, so none of it is started
	due             time.Time     // none of it is started after this
	refusal         []byte        // for what has not been started by then
	head            *batch        // the one before it, if that ended with a full packet, and so may have been part of the same pipeline
	cameBack        bool          // see noteReturn

	// These tell whether it is sent again: see repeats.
	digest     uint64
	wrote      bool
	replyBytes int
	parts      map[afloat.GroupID]part
	judged     bool // see reviewReplies
	slow       bool // it took too long to come for any of it to be started
}

// extendBatch notes n bytes of input, which took so long to come.
func (p *pipeline) extendBatch(n int, waited time.Duration) {
	if p.client != goRedis && p.client != nodeRedis && !p.mayBeRedisPy() {
		return
	}
	if !p.batch.gathering && (!p.input.midCommand || p.client == nodeRedis) {
		now := time.Now()
		before := p.batch
		p.batch, before.head = &batch{began: now, due: now.Add(startWithin), refusal: replyLate}, nil
		if p.mayBeRedisPy() {
			p.batch.due = now.Add(never)
		}
		if p.input.bulk {
			p.batch.head = before
		}
		if p.told == p.added {
			waited = 0 // the client had nothing to send
		}
	} else {
		p.notePause(waited)
	}
	p.batch.bytes += n
	p.batch.longestWait = max(p.batch.longestWait, waited)
}

// joinBatch gives a read or a write its deadline, if it has one.
func (p *pipeline) joinBatch(r *request) {
	b := p.batch
	if p.mayBeRedisPy() {
		b.commands++
		p.gatherWrite(r)
		return
	}
	if b.began.IsZero() {
		return
	}
	r.batch = b
	if p.client != goRedis {
		return
	}
	if b.commands++; b.commands == 1 {
		p.noteReturn(r)
	}
	b.digest = maphash.Comparable(digestSeed, [...]uint64{b.digest, maphash.Bytes(digestSeed, r.command)})
	if b.joinPart(r) || p.server.repeats.expected(b.digest) {
		b.due, b.refusal = b.began, replyRepeated
	}
	if b.gathering = true; p.overflowing {
		// There may be more refusals than it can read in time, and then it sends everything again. So none of it runs.
		b.due = b.began
	}
}

// endingSilence is how long nothing must follow a whole command, for the batch to count as whole.
func (p *pipeline) endingSilence() time.Duration {
	b := p.batch
	switch {
	case b.commands == 1 || !p.input.bulk:
		return 0
	case p.input.brimful:
		// A link that holds back the rest stops behind a full packet, whereas few whole pipelines just fill their last.
		return stallTime / 2
	case p.client != goRedis:
		return p.silenceOfRedisPy()
	case b.bytes >= smallBytes:
		return min(4*b.longestWait+flushPause, stallTime/2)
	}
	return min(4*b.longestWait, stallTime/2)
}

// reviewBatch ends the gathering of a batch that is whole. It returns how soon it must be called again.
func (p *pipeline) reviewBatch() time.Duration {
	b, in := p.batch, &p.input
	if !b.gathering || in.since.IsZero() || in.midCommand {
		return never
	}
	if left := p.endingSilence() - time.Since(in.since); left > 0 {
		return left
	}
	b.gathering = false
	// The refusals may take as long to go back as the commands took to come.
	if due := b.began.Add(startWithin - in.since.Sub(b.began)); p.client == goRedis && b.commands > 1 && due.Before(b.due) {
		b.due = due
	}
	b.slow = in.since.Sub(b.began) > startWithin/2
	p.work.Signal()
	return never
}

// reviewDeadlines gives up on the commands of go-redis's pipelines that are still under way when
// it must have their replies. It returns how soon the next deadline is.
func (p *pipeline) reviewDeadlines() time.Duration {
	for r := p.first; r != nil && p.client == goRedis; r = r.next {
		if r.reply != nil || r.batch == nil || r.batch.commands < 2 {
			continue
		}
		for _, deadline := range [...]time.Time{r.batch.due, r.batch.began.Add(answerWithin)} {
			if left := time.Until(deadline); left > 0 {
				return left
			}
		}
		if r.started {
			r.givenUp = true
			p.conclude(r, replyUnanswered)
		}
	}
	return never
}

// late reports whether it is too late to start r.
func (r *request) late() bool { return r.batch != nil && !time.Now().Before(r.batch.due) }
