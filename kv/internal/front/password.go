package front

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// recheckEvery is how often the open connections are checked against the currently valid passwords.
const recheckEvery = 500 * time.Millisecond

// Connections whose password was withdrawn are closed evictionGap apart, or more quickly if that would take longer than
// evictionSpread in all.
const evictionGap, evictionSpread = 400 * time.Millisecond, 5 * time.Second

// digest is the SHA-256 of a password. Only digests are compared, so that the time taken shows nothing of a password, not even its length.
type digest [sha256.Size]byte

// digests returns the digests of the currently valid passwords. An empty password is never valid.
func (f *Front) digests() (all []digest) {
	for _, password := range f.Passwords() {
		if password != "" {
			all = append(all, sha256.Sum256([]byte(password)))
		}
	}
	return all
}

func (d *digest) among(all []digest) bool {
	found := 0
	for i := range all {
		found |= subtle.ConstantTimeCompare(d[:], all[i][:])
	}
	return found == 1
}

// authenticate handles AUTH, and returns its reply. A wrong password leaves the connection as it was, as in Redis. A
// server without a password accepts any.
func (c *conn) authenticate(user, password []byte) []byte {
	if c.front.Passwords != nil {
		given := digest(sha256.Sum256(password))
		if !given.among(c.front.digests()) || string(user) != "default" && string(user) != noResendUser {
			c.guessed = true
			return replyWrongPassword
		}
		c.admittedBy.Store(&given)
	}
	c.Authenticated, c.NoResend = true, string(user) == noResendUser
	c.guest.Admit()
	return resp.OK
}

// evictWithdrawn closes each connection whose password is no longer valid. It runs until emptied is closed.
func (f *Front) evictWithdrawn(emptied <-chan struct{}) {
	for ticks := time.Tick(recheckEvery); ; {
		select {
		case <-emptied:
			return
		case <-ticks:
		}
		var due []evictee
		inForce := f.digests()
		f.eachConn(func(c *conn) {
			if given := c.admittedBy.Load(); given != nil && !given.among(inForce) && !c.evictionDue.Swap(true) {
				due = append(due, evictee{c, c.lastInput.Load()})
			}
		})
		if len(due) > 0 {
			f.Logger.Info("closing connections whose password was withdrawn", "connections", len(due))
			go f.evictInTurn(due, emptied)
		}
	}
}

type evictee struct {
	conn      *conn
	lastInput int64
}

// evictInTurn closes connections one at a time, the most recently used first. A client's pool then loses the connection
// that it is using, and retries on one that still works. If all were closed together, every retry of one command could
// meet a closed connection.
func (f *Front) evictInTurn(due []evictee, emptied <-chan struct{}) {
	slices.SortFunc(due, func(a, b evictee) int { return cmp.Compare(b.lastInput, a.lastInput) })
	began, gap := time.Now(), min(evictionGap, evictionSpread/time.Duration(len(due)))
	for i, e := range due {
		select {
		case <-emptied:
			return
		case <-time.After(time.Duration(i)*gap - time.Since(began)):
		}
		if c := e.conn; c.admittedBy.Load().among(f.digests()) { // It has given another password meanwhile, or its own is in force again.
			c.evictionDue.Store(false)
		} else {
			c.eviction.Store(&departure{began: time.Now()})
			go c.seeOut(began.Add(lastReadTime + cutTime))
		}
	}
}

// seeOut ends a connection whose password was withdrawn, as a shutdown would: between two pipelines, after answering
// every command that was read. So a client that reconnects repeats nothing. A client that is still sending at the
// deadline is cut off.
func (c *conn) seeOut(deadline time.Time) {
	limit := time.After(time.Until(deadline))
	for ticks := time.Tick(wakeEvery); ; {
		c.interrupt()
		select {
		case <-c.readerEnded:
			return
		case <-limit:
			c.cut()
			return
		case <-ticks:
		}
	}
}
