package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// firstBackend is the one that every release has. A host that no rollout has moved goes back to it.
const firstBackend = "flat"

// WayBack says whether the hosts can return to the old release on their own data, and what that would take.
type WayBack struct {
	State WayBackState `json:"state"`
	// Needs say what going back would take, and on which hosts, the worst first.
	Needs []string `json:"needs,omitempty"`
}

// WayBackState is that of the host for which going back is hardest.
type WayBackState string

// The states of the way back. [Status.Reversible] is true in the first two.
const (
	WayBackOpen     WayBackState = "open"     // every host is on its old backend, or writes to an attached mirror on it
	WayBackNarrowed WayBackState = "narrowed" // some host must first copy or verify, or does not answer
	WayBackBlocked  WayBackState = "blocked"  // some host cannot go back until an operator has mended it
	WayBackClosed   WayBackState = "closed"   // the fleet is committed, or a level has been raised
)

// hindrance is one thing that going back can take. Its text has a place for the hosts.
type hindrance struct {
	state WayBackState
	text  string
}

var (
	mirrorDiffers = hindrance{WayBackBlocked, "the mirror differs on %s: check the disk, run `afloat storage abort`, and going back needs a copy"}
	mirrorFails   = hindrance{WayBackBlocked, "the mirror has failed on %s: going back needs a disk that takes it"}
	noRoomForCopy = hindrance{WayBackBlocked, "going back needs a copy on %s, for which the disk has no room"}
	noMirror      = hindrance{WayBackNarrowed, "going back needs a copy, room for it, and the new release, on %s"}
	mirrorPaused  = hindrance{WayBackNarrowed, "the mirror is paused on %s: going back needs the new release to bring it up to date"}
	mirrorBehind  = hindrance{WayBackNarrowed, "the mirror is detached, and catching up, on %s: until it has, going back without loss needs the new release's program"}
	hostSilent    = hindrance{WayBackNarrowed, "no answer from %s: going back may need the new release's program there"}

	hindrances = []hindrance{mirrorDiffers, mirrorFails, noRoomForCopy, noMirror, mirrorPaused, mirrorBehind, hostSilent}
)

// hindranceOf returns the zero hindrance for a store that the old release can take as it is.
func hindranceOf(st *afloat.StorageStatus, old string) hindrance {
	switch {
	case st.Authority == old:
		return hindrance{}
	case st.Mirror != old && st.DiskFull:
		return noRoomForCopy
	case st.Mirror != old:
		return noMirror
	case st.Mismatch != "":
		return mirrorDiffers
	case st.Stage == afloat.StorageFailed:
		return mirrorFails
	case st.Stage == afloat.StoragePaused:
		return mirrorPaused
	case st.MirrorAttached:
		return hindrance{}
	}
	return mirrorBehind
}

func (s *survey) wayBack() WayBack {
	if !s.reversible() {
		return WayBack{State: WayBackClosed}
	}
	hosts := map[hindrance][]afloat.HostID{}
	var silent []afloat.HostID
	for _, h := range s.dir.Hosts {
		old := firstBackend
		if ends := s.dir.Rollout; ends != nil {
			old = ends.start(h.ID).Backend
		}
		if r := s.reports[h.ID]; r == nil {
			silent = append(silent, h.ID)
		} else if what := hindranceOf(&r.Storage, old); what != (hindrance{}) {
			hosts[what] = append(hosts[what], h.ID)
		}
	}
	if len(hosts) > 0 || s.dir.Rollout != nil { // otherwise nothing suggests that any host has moved
		hosts[hostSilent] = silent
	}
	way := WayBack{State: WayBackOpen}
	for _, what := range hindrances {
		if len(hosts[what]) == 0 {
			continue
		}
		if len(way.Needs) == 0 {
			way.State = what.state
		}
		way.Needs = append(way.Needs, fmt.Sprintf(what.text, listed("host", hosts[what])))
	}
	return way
}

// keepsOnlyForExport reports whether a host has stale replicas, and keeps a backend that may have more of them, but that no rollback can bring back.
func (r *Report) keepsOnlyForExport() bool {
	kept := r.Storage.Kept
	return len(kept) > 0 && kept[len(kept)-1].Stale && r.Replicas.Stale > 0
}

// newerCopies warns against a recovery from stale replicas whose hosts keep newer ones. It returns one problem, or none.
func (s *survey) newerCopies() []string {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return !s.reports[id].keepsOnlyForExport() })
	if len(hosts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("stale, with a kept backend that may be newer: %s; before you recover their groups, "+
		"stop those hosts, and restore each from what `afloat store export --kept` writes", listed("host", hosts))}
}

// takenUpStale returns the hosts that have stale replicas, and keep the former authority that could bring those back.
func (s *survey) takenUpStale() (hosts []afloat.HostID, backend string) {
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id]; len(r.Storage.Kept) > 0 && r.Replicas.Stale > 0 && !r.keepsOnlyForExport() {
			hosts, backend = append(hosts, id), r.Storage.Kept[len(r.Storage.Kept)-1].Backend
		}
	}
	return hosts, backend
}
