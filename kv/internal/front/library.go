package front

import (
	"bytes"
	"time"
)

// library is a client library, as it names itself with CLIENT SETINFO. Only those that differ from the rest in a way that matters are told apart.
type library string

const nodeRedis, ioRedis, goRedis, redisPy library = "node-redis", "ioredis", "go-redis", "redis-py"

const (
	// answerWithin is how long a command may take. go-redis and redis-py send it again after 5 s, and it might then run twice.
	answerWithin = 4 * time.Second
	// longPatience replaces it for a client that sends nothing again because of a timeout, or only under a request id.
	longPatience = 15 * time.Second
	// leastFlight is the least time that a command is started with. One that could not end in time would end in doubt.
	leastFlight = time.Second
	// wakeBytes is what must be read from a full socket, before the sender's kernel is sure to take more from it.
	wakeBytes = 2 << 20
)

func libraryNamed(name []byte) library {
	for _, l := range [...]library{nodeRedis, ioRedis, goRedis, redisPy} {
		if bytes.HasPrefix(name, []byte(l)) {
			return l
		}
	}
	return ""
}

// shared reports whether all of the library's callers send on one connection, without waiting for each other's replies.
func (l library) shared() bool { return l == nodeRedis || l == ioRedis }

// deadline returns when a request that is started now must have its reply.
func (r *request) deadline(now time.Time) time.Time {
	switch {
	case r.tagged, r.library.shared():
		return now.Add(longPatience)
	case r.library == goRedis: // Its timeout is for all of a pipeline's replies. Those of other clients are for each reply.
		return r.arrived.Add(answerWithin)
	}
	return now.Add(answerWithin)
}

// backlog follows a client that is read only as fast as its commands are served. redis-py 8 also sends a pipeline again if it cannot write for 5 s.
type backlog struct {
	since time.Time // when the reader last began to wait for room, with wakeBytes not read since; or zero
	bytes int
}

func (b *backlog) waits(l library) {
	if l == redisPy && b.since.IsZero() {
		*b = backlog{since: time.Now()}
	}
}

func (b *backlog) read(n int) {
	if b.bytes += n; b.bytes >= wakeBytes && !b.tooSlow() {
		*b = backlog{}
	}
}

// tooSlow reports whether the rest of the pipeline must be refused, so that it can be read in time. That holds until the backlog is cleared.
func (b *backlog) tooSlow() bool {
	return !b.since.IsZero() && time.Since(b.since) > answerWithin-leastFlight
}
