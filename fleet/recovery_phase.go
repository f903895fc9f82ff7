package fleet

import (
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// Hosts of 93481c62 and before give no [status.RecoveryPhase], and only say in these words why a replica has stopped.
const (
	rebuilding = "the group is being recovered from this replica"
	unrecorded = "its recovery is not on record"
	givenUp    = "a forced recovery has given this replica up"
)

// recoveryPhase returns a replica's phase in a forced recovery, or "", whichever build its host runs.
func recoveryPhase(st *afloat.GroupStatus) status.RecoveryPhase {
	switch {
	case st.Recovery != "":
		return st.Recovery
	case strings.HasPrefix(st.Stopped, rebuilding):
		return status.Rebuilding
	case strings.HasPrefix(st.Stopped, unrecorded):
		return status.Unrecorded
	case strings.HasPrefix(st.Stopped, givenUp):
		return status.GivenUp
	}
	return ""
}

// isUsable reports whether a replica runs, or only waits for the record.
func isUsable(st *afloat.GroupStatus) bool {
	return st.Stopped == "" || recoveryPhase(st) == status.Unrecorded
}

// maySurvive reports whether a group can be recovered from a replica. Only a build that gives the phase can do so from one that was given up.
func maySurvive(st *afloat.GroupStatus) bool { return isUsable(st) || st.Recovery == status.GivenUp }
