package front

import "github.com/afloat-raft/afloat/kv/internal/resp"

// No door can tell a resend from another caller's equal write. So a write runs only if its client shows that it cannot count
// twice: it has a request id, or is marked as a first attempt, or comes from a user that has promised never to resend.

// mark is the position of the only letter of a command's name that is in lower case. Redis and every earlier door
// ignore case, so the wrappers in clients/ work with those too. No handover can lose a mark, since each command has its own.
type mark int

const (
	unmarked mark = iota
	leads         // InCRBY is a first attempt, whose client has had the replies to all that it sent before.
	follows       // INcRBY is a first attempt.
)

// noResendUser is the user name by which any client can promise never to send a write again. Its password is the usual one.
const noResendUser = "no-resend"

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

// admits reports whether a read or a write may run. It lists the client of an unmarked write, even if those are allowed.
func (c *conn) admits(r *request) bool {
	if r.Reads() || r.ID.Seq != 0 || r.mark != unmarked || c.NoResend {
		return true
	}
	c.noteUnmarkedWrite()
	return c.front.AllowUnmarkedWrites
}
