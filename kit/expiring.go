package kit

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
)

const expiringPrefix = "afloat-expires:"

// ExpiringID returns an idempotency key that never runs a command twice, however late it is retried. From the time
// expires on, [Command.Do] fails with [afloat.ErrTooOld], and has no further effect. Any other id cannot be told from a
// new one once it is forgotten.
//
// Every retry must pass the same id and time, such as an invoice's number, and an hour after the invoice was stored.
// That time should be at most [Service.KeepIDs] away. If it is so far away that the id could be forgotten first, Do
// fails with [afloat.ErrInvalid].
func ExpiringID(id string, expires time.Time) string {
	return expiringPrefix + strconv.FormatInt(expires.Unix(), 10) + ":" + id
}

// lifetime limits the attempts under an id from [ExpiringID]. The zero lifetime is that of any other id, and limits nothing.
//
// An attempt is sent only once the group's time has reached first, and is late from last on. A group keeps an id for
// longer than lies between the two. So whichever attempt runs the command, every other finds the id, or is late. Only
// first depends on KeepIDs, so that holds between builds with different values too.
type lifetime struct {
	known bool
	// first and last are in seconds since 1970.
	first, last int64
}

func (s *Service) lifetimeOf(id string) lifetime {
	rest, expires := strings.CutPrefix(id, expiringPrefix)
	if !expires {
		return lifetime{}
	}
	digits, _, _ := strings.Cut(rest, ":")
	last, _ := strconv.ParseInt(digits, 10, 62) // What is no number is too old, or too far ahead.
	return lifetime{true, last - int64((s.keepIDs()+s.longestCall())/time.Second), last}
}

// bound returns the deadline of an attempt, given the one that it would have without a lifetime. If the id seems not to be
// valid yet, the attempt only asks for the group's time.
func (d lifetime) bound(until uint64) uint64 {
	switch {
	case !d.known:
		return until
	case int64(until)-int64(attemptLife/time.Second) < d.first:
		return alwaysLate
	}
	return min(until, uint64(max(d.last, alwaysLate)))
}

// check fails if the id is not valid at a time that its group has reported.
func (d lifetime) check(now time.Time) error {
	switch {
	case d.known && now.Unix() >= d.last:
		return fmt.Errorf("the id has expired: %w", afloat.ErrTooOld)
	case d.known && now.Unix() < d.first:
		return fmt.Errorf("the id expires more than Service.KeepIDs after the service's time, %s: %w", now.UTC().Format(time.RFC3339), afloat.ErrInvalid)
	}
	return nil
}
