package kit

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
)

const datedPrefix = "afloat-dated:"

// DatedID returns an idempotency key that never runs a command twice, however late it is retried. Once
// [Service.KeepIDs] has passed since made, [Command.Do] fails with [afloat.ErrTooOld], and has no further effect. An id
// without a date cannot be told from a new one once it is forgotten.
//
// Every retry must pass the same id and time, such as an invoice's number and the time at which it was stored. A time
// that is ahead of the service's by more than half of KeepIDs, or by more than an hour, gets [afloat.ErrInvalid].
func DatedID(id string, made time.Time) string {
	return datedPrefix + strconv.FormatInt(made.Unix(), 10) + ":" + id
}

// date limits the attempts under an id from [DatedID]. The zero date is that of any other id, and limits nothing.
//
// An attempt is sent only once the group's time has reached first, and is late from last on. A group keeps an id for
// longer than lies between the two. So whichever attempt runs the command, every other finds the id, or is late.
type date struct {
	known bool
	// first and last are in seconds since 1970.
	first, last int64
}

func (s *Service) dateOf(id string) date {
	rest, isDated := strings.CutPrefix(id, datedPrefix)
	if !isDated {
		return date{}
	}
	digits, _, _ := strings.Cut(rest, ":")
	made, _ := strconv.ParseInt(digits, 10, 62) // What is no number is too old, or too far ahead.
	return date{true, made - int64(s.longestCall()/time.Second), made + int64(s.keepIDs()/time.Second) + 1}
}

// bound returns the deadline of an attempt, given the one that it would have without a date. If the id seems not to be
// valid yet, the attempt only asks for the group's time.
func (d date) bound(until uint64) uint64 {
	switch {
	case !d.known:
		return until
	case int64(until)-int64(attemptLife/time.Second) < d.first:
		return alwaysLate
	}
	return min(until, uint64(max(d.last, alwaysLate)))
}

// check fails if the id is not valid at a time that its group has reported.
func (d date) check(now time.Time) error {
	switch {
	case d.known && now.Unix() >= d.last:
		return fmt.Errorf("the id's date is more than Service.KeepIDs ago: %w", afloat.ErrTooOld)
	case d.known && now.Unix() < d.first:
		return fmt.Errorf("the id's date is ahead of the service's time, %s: %w", now.UTC().Format(time.RFC3339), afloat.ErrInvalid)
	}
	return nil
}
