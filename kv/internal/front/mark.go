package front

import (
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// Redis libraries resend a write when a connection breaks, and a proxy cannot tell that from another caller's equal
// write. So a write runs only if its client shows that it cannot count twice. It must have a request id, or be marked
// as a first attempt, or come from a user that has promised never to resend.

// mark says that a command is a first attempt. A client sets it by writing exactly one letter of the command's name in
// lower case, and the mark is that letter's position. Redis and all earlier proxies ignore case, so the wrappers in
// clients/ work with those too. A handover cannot lose a mark, since each command carries its own.
type mark int

const (
	unmarked mark = iota
	leads         // InCRBY is a first attempt, whose client has had the replies to all that it sent before.
	follows       // INcRBY is a first attempt.
)

// noResendUser is the user name by which any client can promise never to send a write again. Its password is the usual one.
const noResendUser = "no-resend"

// resenders are the libraries that cannot keep that promise, since their cluster clients resend whatever their options say.
var resenders = []string{"go-redis", "redis-py", "ioredis"}

// neverResends reports whether the client has promised that, and has not named a library that is known to break it.
// A host's own server believes any library, since a wrapped one could not follow its redirects.
func (c *conn) neverResends() bool {
	named := func(library string) bool { return strings.HasPrefix(c.Library, library) }
	return c.NoResend && (c.front.InvitesRetries || !slices.ContainsFunc(resenders, named))
}

var replyUnsafe = resp.Error("UNSAFE not run: this client might send a write twice. " +
	"With redis-cli or redis-benchmark, add: --user no-resend -a PASSWORD (any word, if there is none). " +
	"With a library, wrap the client: goredis.Wrap(client) in Go, wrap(client) of afloat-redis in Python and Node. See docs/reference/redis.md")

func markOf(name []byte) (m mark) {
	for i, letter := range name {
		switch {
		case letter < 'a':
		case m != unmarked || i != int(leads) && i != int(follows):
			return unmarked
		default:
			m = mark(i)
		}
	}
	return m
}

// admits reports whether a read or a write may run. A write must show that it cannot be a resend, unless the options
// allow any write. Either way, the client of a write that does not show it is recorded for the status.
func (c *conn) admits(r *request) bool {
	if r.Reads() || r.ID.Seq != 0 || r.mark != unmarked || c.neverResends() {
		return true
	}
	c.noteUnmarkedWrite()
	return c.front.AllowUnmarkedWrites
}
