package fleet

import (
	"fmt"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
)

// Phase is what is being done to a host, or to the fleet.
type Phase string

// These are the phases of a host. In a rollback, the host's storage backend is migrated before it is restarted.
const (
	PhaseChecking     Phase = "checking" // waiting until its groups can spare it
	PhaseSnapshotting Phase = "snapshotting"
	PhaseDraining     Phase = "draining"
	PhaseRestarting   Phase = "restarting"
	PhaseCatchingUp   Phase = "catching-up"
	PhaseCopying      Phase = "copying"
	PhaseVerifying    Phase = "verifying"
	PhaseSwitching    Phase = "switching"
	PhaseComparing    Phase = "comparing"   // its replicas are compared with the others
	PhasePassedOver   Phase = "passed-over" // the others go on without it
	PhaseDone         Phase = "done"
)

// The phases of the fleet.
const (
	PhaseWave       Phase = "wave" // a wave was claimed
	PhaseSoaking    Phase = "soaking"
	PhaseMoving     Phase = "moving"    // replicas are changing hosts
	PhaseFounding   Phase = "founding"  // groups are being added
	PhaseWaiting    Phase = "waiting"   // an automatic repair has a reason not to act
	PhaseRehearsed  Phase = "rehearsed" // Detail is the report of a commit's rehearsal
	PhaseCommitted  Phase = "committed"
	PhaseRetrieving Phase = "retrieving" // a commit is about to restart hosts that slipped back
	PhaseRaising    Phase = "raising"
	PhaseDropping   Phase = "dropping"
	PhaseHalted     Phase = "halted"
)

// Event is a step of a controller's work.
type Event struct {
	Time  time.Time `json:"time"`
	Phase Phase     `json:"phase"`
	// Host is 0 for a step of the whole fleet.
	Host  afloat.HostID `json:"host,omitempty"`
	Wave  int           `json:"wave,omitempty"`
	Waves int           `json:"waves,omitempty"`
	// Done and Total count bytes for a host, and groups or hosts for the fleet.
	Done   int64  `json:"done,omitempty"`
	Total  int64  `json:"total,omitempty"`
	Detail string `json:"detail,omitempty"`
}

func (e Event) String() string {
	if e.Phase == PhaseRehearsed {
		return strings.TrimSpace(e.Detail)
	}
	s := string(e.Phase)
	switch {
	case e.Phase == PhaseWave:
		s = fmt.Sprintf("wave %d of %d", e.Wave, e.Waves)
	case e.Host != 0 && e.Total > 0:
		s = fmt.Sprintf("host %d: %s, %d%%", e.Host, e.Phase, min(100, 100*e.Done/e.Total))
	case e.Host != 0:
		s = fmt.Sprintf("host %d: %s", e.Host, e.Phase)
	case e.Total > 0:
		s = fmt.Sprintf("%s, %d of %d", e.Phase, e.Done, e.Total)
	}
	if e.Detail != "" {
		s += ": " + e.Detail
	}
	return s
}

// listed formats a noun and up to eight ids for a message, as in "hosts 1, 2, 3 and 97 more".
func listed[ID ~uint64](noun string, ids []ID) string {
	const most = 8
	var names []string
	for _, id := range ids[:min(len(ids), most)] {
		names = append(names, fmt.Sprint(id))
		if noun == "group" && afloat.GroupID(id) == DirectoryGroup {
			names[len(names)-1] = "directory"
		}
	}
	if len(ids) != 1 {
		noun += "s"
	}
	s := noun + " " + strings.Join(names, ", ")
	if len(ids) > most {
		s += fmt.Sprintf(" and %d more", len(ids)-most)
	}
	return s
}
