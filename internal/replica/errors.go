package replica

import (
	"errors"
	"fmt"
	"strings"

	"github.com/afloat-raft/afloat/backend"
)

// The errors are documented where package afloat exports them.
var (
	ErrNotApplied = errors.New("not applied")
	ErrUnknown    = errors.New("outcome unknown: retry only with the same request id")
	ErrResultLost = errors.New("applied earlier, but the result was not kept")

	ErrBusy        = refusal("overloaded, try again shortly")
	ErrUnavailable = refusal("no leader with a quorum answered in time, try again")
	ErrNoReplica   = refusal("this host holds no replica of the group")
	ErrLevel       = refusal("the request needs a feature level that the group has not activated")
	ErrTooOld      = refusal("the request id is older than the group remembers")
	ErrInvalid     = refusal("invalid request")
	ErrStopped     = refusal("the replica has stopped, try another host")
)

func refusal(why string) error { return fmt.Errorf("%s (%w)", why, ErrNotApplied) }

// unknown keeps an error's words, but takes back its claim that nothing was applied.
func unknown(cause error) error {
	return fmt.Errorf("%s (%w)", strings.ReplaceAll(cause.Error(), " (not applied)", ""), ErrUnknown)
}

// NotLeaderError refuses what only the leader can do.
type NotLeaderError struct {
	// Leader is 0 if none is known.
	Leader backend.HostID
}

func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "this host is not the leader, and knows of none; try again (not applied)"
	}
	return fmt.Sprintf("this host is not the leader; ask host %d (not applied)", e.Leader)
}

// Unwrap returns ErrNotApplied.
func (e *NotLeaderError) Unwrap() error { return ErrNotApplied }
