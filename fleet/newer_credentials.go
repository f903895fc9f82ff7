package fleet

import (
	"strings"

	"github.com/afloat-raft/afloat"
)

// Version 0.0.6 (4e5f285d) can start in a fleet that uses a read-only (viewer) certificate or a second password, but
// refuses the callers that present one. Status reports that as a consequence of rolling back. It never blocks a
// rollback, which may be urgent.

// NewerCredentials lists the credentials in use on a host that would stop working after a rollback to version 0.0.6.
type NewerCredentials struct {
	// Viewer means that a caller with a read-only certificate has called since the host started. SecondPassword means
	// that clients may currently use a second password.
	Viewer         bool `json:"viewer,omitempty"`
	SecondPassword bool `json:"second_password,omitempty"`
}

var (
	viewerRefused   = hindrance{WayBackNarrowed, "a viewer's certificate is in use on %s: the old build would refuse it, so scrapers would need --open-metrics"}
	passwordRefused = hindrance{WayBackNarrowed, "a second password is in force on %s: the old build would refuse it, so finish the rotation before going back"}
)

func (a *Agent) newerCredentials() NewerCredentials {
	return NewerCredentials{Viewer: a.viewerCalled.Load(), SecondPassword: a.options.SecondPassword != nil && a.options.SecondPassword()}
}

// foretellRefusedCredentials adds the hosts that a rollback would return to version 0.0.6 (4e5f285d), and that would
// then refuse some current caller.
func (s *survey) foretellRefusedCredentials(hosts map[hindrance][]afloat.HostID) {
	for _, id := range sortedKeys(s.reports) {
		if !s.hasLeftStart(id) || !strings.Contains(s.dir.Rollout.start(id).build(), "4e5f285") {
			continue
		}
		if s.reports[id].NewerCredentials.Viewer {
			hosts[viewerRefused] = append(hosts[viewerRefused], id)
		}
		if s.reports[id].NewerCredentials.SecondPassword {
			hosts[passwordRefused] = append(hosts[passwordRefused], id)
		}
	}
}
