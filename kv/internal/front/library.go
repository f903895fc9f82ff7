package front

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// library is a client library, as it names itself with CLIENT SETINFO. Only those that differ from the rest in a way that matters are told apart.
type library string

const nodeRedis, ioRedis, goRedis, redisPy, otherLibrary, unnamed library = "node-redis", "ioredis", "go-redis", "redis-py", "other", ""

const (
	// go-redis sends a pipeline again after shortTimeout, and from 9.22 on after longTimeout. redis-py 8 waits that long for each reply.
	shortTimeout, longTimeout = 3 * time.Second, 5 * time.Second
	// answerWithin is how long a command may take: four fifths of the timeout.
	answerWithin = longTimeout * 4 / 5
	// longPatience replaces it for a client that sends nothing again because of a timeout, or only under a request id.
	longPatience = 15 * time.Second
	// wakeBytes is what must be read from a full socket, before the sender's kernel is sure to take more from it.
	wakeBytes = 2 << 20
)

func libraryNamed(name []byte) library {
	for _, l := range [...]library{nodeRedis, ioRedis, goRedis, redisPy} {
		if bytes.HasPrefix(name, []byte(l)) {
			return l
		}
	}
	return otherLibrary
}

// hasLongTimeout is given a version of go-redis.
func hasLongTimeout(version []byte) bool {
	var major, minor int
	_, err := fmt.Sscanf(string(version), "%d.%d", &major, &minor)
	return err == nil && (major > 9 || major == 9 && minor >= 22)
}

// writesLikeGoRedis reports whether input begins with an array whose command is in lower case.
// go-redis 8 and 9.0 give no name, and nor does redis-py 4, which writes commands in upper case.
func writesLikeGoRedis(input []byte) bool {
	letter := slices.IndexFunc(input, func(b byte) bool { return b >= 'A' })
	return input[0] == '*' && letter > 0 && input[letter] >= 'a'
}

// shared reports whether all of the library's callers send on one connection, without waiting for each other's replies.
func (l library) shared() bool { return l == nodeRedis || l == ioRedis }

// closesWhole reports whether the library never closes only its own side, and sends a whole pipeline again if its connection breaks.
func (l library) closesWhole() bool { return l == goRedis || l == redisPy }

// mayBeIORedis includes the versions up to 5.3, which give no name.
func (s *session) mayBeIORedis() bool { return s.Library == ioRedis || s.ChecksReady }

// deadline returns when a request that is started now must have its reply.
func (r *request) deadline(now time.Time) time.Time {
	switch {
	case r.tagged, r.library.shared():
		return now.Add(longPatience)
	case r.library == goRedis: // Its timeout is for all of a pipeline's replies. Those of other clients are for each reply.
		return r.arrived.Add(r.patience)
	}
	return now.Add(r.patience - r.spent)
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
	return !b.since.IsZero() && time.Since(b.since) > answerWithin*3/4
}
