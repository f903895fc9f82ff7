package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
)

// firstBackend is the backend that every release has. It is the rollback target of a host that no rollout has moved.
const firstBackend = "flat"

// WayBack describes the rollback path: whether the hosts can return to the old release on their own data, and what
// that would take.
type WayBack struct {
	State WayBackState `json:"state"`
	// Needs say what a rollback would require, and on which hosts, the worst first.
	Needs []string `json:"needs,omitempty"`
}

// WayBackState says whether a rollback is possible, judged by the host that is hardest to roll back.
type WayBackState string

// These states say how hard a rollback would be. [Status.Reversible] is true in the first three.
const (
	WayBackOpen     WayBackState = "open"     // every host is on its old backend, or writes to an attached mirror on it, and can be restarted
	WayBackUnknown  WayBackState = "unknown"  // no obstacle is known, but a rollback needs a link that has not recently passed a test
	WayBackNarrowed WayBackState = "narrowed" // some host must first copy or verify its store, or would be skipped as things stand
	WayBackBlocked  WayBackState = "blocked"  // some host cannot be rolled back until an operator has repaired it
	WayBackClosed   WayBackState = "closed"   // the fleet is committed, or a level has been raised
)

// hindrance is one obstacle to a rollback. Its text is a format string with one %s for the affected hosts.
type hindrance struct {
	state WayBackState
	text  string
}

var (
	mirrorDiffers  = hindrance{WayBackBlocked, "the mirror differs on %s: check the disk, run `afloat storage abort`, and going back needs a copy"}
	mirrorFails    = hindrance{WayBackBlocked, "the mirror has failed on %s: going back needs a disk that takes it"}
	noRoomForCopy  = hindrance{WayBackBlocked, "going back needs a copy on %s, for which the disk has no room"}
	noMirror       = hindrance{WayBackNarrowed, "going back needs a copy, room for it, and the new release, on %s"}
	mirrorPaused   = hindrance{WayBackNarrowed, "the mirror is paused on %s: going back needs the new release to bring it up to date"}
	mirrorBehind   = hindrance{WayBackNarrowed, "the mirror is detached, and catching up, on %s: until it has, going back without loss needs the new release's program"}
	mirrorUnsynced = hindrance{WayBackNarrowed, "the mirror is not synced for each write on %s: after a power loss, going back without loss would need the new release's program"}
	mirrorStale    = hindrance{WayBackNarrowed, "every replica is stale on %s: until one has caught up, going back after a power loss would need the new release's program"}
	hostCrashes    = hindrance{WayBackNarrowed, "the new release has crashed on %s: unless it stays up for long enough, going back there needs `afloat store rollback`"}
	hostRelapses   = hindrance{WayBackNarrowed, "the new release keeps dying on %s: unless it stays up for long enough, going back there needs `afloat store rollback`"}
	statesDiffer   = hindrance{WayBackNarrowed, "going back would pass over %s, until you have settled which replicas of their groups are right: see `afloat group refill`"}
	oldHasStopped  = hindrance{WayBackNarrowed, "the old release's state machine fails on %s: it may fail likewise on each host that goes back"}
	hostSilent     = hindrance{WayBackNarrowed, "no answer from %s: going back may need the new release's program there"}
	noDirectory    = hindrance{WayBackBlocked, "the directory has no leader on %s: until it has, hosts can go back only by hand"}
	hostNeeded     = hindrance{WayBackNarrowed, "going back would pass over %s, which some group cannot spare now: see `afloat rollout back --dry-run`"}
	hostCutOff     = hindrance{WayBackNarrowed, "no leader is heard on %s: a host that cannot reach the directory obeys no order to go back"}
	hostOutOfTouch = hindrance{WayBackNarrowed, "the admin ports of the directory's hosts do not answer on %s: until that route is mended, no order to go back is obeyed there"}
	hostStandsIn   = hindrance{WayBackNarrowed, "going back would pass over %s, until the stores there are accepted or their volumes mounted"}
	notEquipped    = hindrance{WayBackNarrowed, "the supervisor lacks the old release on %s, or has died: going back needs both, or a restart command"}
	badCertificate = hindrance{WayBackNarrowed, "going back would pass over %s, until the certificate's files there are mended"}
	cannotStart    = hindrance{WayBackNarrowed, "the old release could not start on %s: going back would pass over those hosts, until you mend what the notice names"}
	oldHasFailed   = hindrance{WayBackNarrowed, "the old release has failed on %s: going back needs what its log names to be mended"}
	otherFile      = hindrance{WayBackNarrowed, "the old program's file has changed on %s, or last ran under a supervisor that kept no record of it: going back starts whatever build that is now"}
	startTooOld    = hindrance{WayBackBlocked, "the rollout began on a build from before 4e5f285d, which cannot serve beside this one: restart %s on 4e5f285d, and go back with its command"}
	linksUntried   = hindrance{WayBackUnknown, "going back on %s needs links between other hosts that have not lately been shown to work"}
	routeUntried   = hindrance{WayBackUnknown, "the directory has not lately been shown to answer on %s: without that, no order to go back is obeyed there"}

	hindrances = []hindrance{
		noDirectory, mirrorDiffers, mirrorFails, noRoomForCopy, startTooOld, storeRefused,
		noMirror, mirrorPaused, mirrorBehind, mirrorUnsynced, mirrorStale, hostSilent, hostCrashes, hostRelapses, hostCutOff, hostOutOfTouch, hostNeeded, hostStandsIn, notEquipped, otherFile,
		statesDiffer, oldHasStopped, passwordRefused, viewerRefused,
		badCertificate, cannotStart, oldHasFailed,
		linksUntried, routeUntried,
	}
)

// hindranceOf returns the obstacle to switching a store back to the backend old. It returns the zero hindrance if the
// old release can open the store as it is.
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
	case st.MirrorUnsynced:
		return mirrorUnsynced
	case st.MirrorAttached:
		return hindrance{}
	}
	return mirrorBehind
}

// hindranceOn returns the obstacle to rolling a host back to the backend old. A host that already serves from old may
// still keep a second backend (a mirror) from an earlier rollout that was never committed. That mirror is then checked
// instead, since a full rollback would continue to it.
func (d *Directory) hindranceOn(r *Report, old string) hindrance {
	st, settled := &r.Storage, firstBackend
	if d.Commit != nil {
		settled = d.Commit.Goal.Backend
	}
	if earlier := cmp.Or(st.Mirror, st.Evicted); d.Rollout != nil && st.Authority == old && old != settled &&
		!slices.Contains([]string{"", st.Target, d.Rollout.To.Backend}, earlier) && !d.leftBackend(earlier) {
		old = earlier
	}
	what := hindranceOf(st, old)
	if what == (hindrance{}) && st.Authority != old && r.Replicas.Total > 0 && r.Replicas.Stale == r.Replicas.Total {
		return mirrorStale
	}
	return what
}

func (s *survey) wayBack() WayBack {
	if !s.reversible() {
		return WayBack{State: WayBackClosed}
	}
	hosts := map[hindrance][]afloat.HostID{}
	var silent []afloat.HostID
	for _, id := range s.present() {
		old := firstBackend
		if ends := s.dir.Rollout; ends != nil {
			old = ends.start(id).Backend
		}
		if r := s.reports[id]; r == nil {
			silent = append(silent, id)
		} else if what := s.dir.hindranceOn(r, old); what != (hindrance{}) {
			hosts[what] = append(hosts[what], id)
		}
	}
	if len(hosts) > 0 || s.dir.Rollout != nil { // otherwise nothing suggests that any host has moved
		hosts[hostSilent] = silent
	}
	if s.dir.Rollout != nil {
		s.foretellBack(hosts)
		s.foretellRefusedCredentials(hosts)
		s.foretellRefusedStores(hosts)
		hosts[linksUntried] = except(s.neededIfUntriedAreCut(), hosts[hostNeeded]...)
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

// foretellBack adds the hosts that a controller could not roll back for reasons other than their stores. It uses the
// same checks as the controller.
func (s *survey) foretellBack(hosts map[hindrance][]afloat.HostID) {
	back := course{action: actionBack, ends: s.dir.Rollout}
	away, restarted, disputed := false, map[afloat.HostID]bool{}, s.disputed()
	var failing []afloat.HostID
	for _, id := range sortedKeys(s.reports) {
		r, start := s.reports[id], back.ends.start(id)
		note := func(when bool, what hindrance) {
			if when {
				hosts[what] = append(hosts[what], id)
			}
		}
		// A store that no operator has confirmed says nothing about the state of the real store on the host's volume.
		note(r.Directory > 0 && errors.Is(back.standIn(s.dir, r), errStandIn), hostStandsIn)
		if r.runs(start) && slices.ContainsFunc(r.Adrift, func(own Replica) bool { return own.machineFails() }) {
			failing = append(failing, id)
		}
		if r.runs(start) && r.Storage.Authority == start.Backend {
			continue
		}
		away, restarted[id] = true, !r.runs(start)
		note(r.Replicas.Total > 0 && r.Replicas.Leaderless == r.Replicas.Total, hostCutOff)
		note(r.OutOfTouch, hostOutOfTouch)
		note(!r.OutOfTouch && slices.Contains(s.untried.routes, id), routeUntried)
		note(restarted[id] && start.isTooOld(), startTooOld)
		note(r.revived(), hostCrashes)
		note(!r.revived() && r.Relapses, hostRelapses)
		note(restarted[id] && slices.ContainsFunc(disputed, func(p Placement) bool { return p.Has(id) }), statesDiffer)
		note(restarted[id] && len(r.Installed) > 0 && !r.canStart(start.name()), notEquipped)
		note(restarted[id] && r.Certificate.Error != "", badCertificate)
		note(restarted[id] && r.Unstartable[start.name()] != "", cannotStart)
		note(r.fellBack(start), oldHasFailed)
		note(r.mayStray(start), otherFile)
	}
	if own := s.dir.Own; away && len(own.Hosts) > 0 && s.leads[DirectoryGroup] == nil && !s.followed(own) {
		hosts[noDirectory] = own.Hosts
	}
	if slices.Contains(slices.Collect(maps.Values(restarted)), true) {
		hosts[oldHasStopped] = failing
	}
	hosts[hostNeeded] = s.foreseeing(back).unspared(restarted)
}

// disputed returns the groups whose replicas are on record as differing, with none of them quarantined as the wrong one.
func (s *survey) disputed() []Placement {
	diverged := s.diverged()
	return slices.DeleteFunc(s.dir.all(), func(p Placement) bool {
		return diverged[p.Group] == nil || slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool {
			own := s.adrift(id, p.Group)
			return own != nil && own.Stopped != ""
		})
	})
}

// unspared returns those of the hosts to be restarted that a rollback would skip, because a group needs them.
func (s *survey) unspared(restarted map[afloat.HostID]bool) []afloat.HostID {
	claim, needed := cmp.Or(s.claim(), &Claim{}), map[afloat.HostID]bool{}
	// The hosts of a running controller's wave are only briefly drained or restarting, and a rollback would take them
	// over. So they are no obstacle, but the other hosts of their groups may be.
	inHand := func(id afloat.HostID) bool {
		return claim.Held && slices.Contains(claim.Hosts, id) && (s.reports[id] == nil || !s.reports[id].keepsItsDrain())
	}
	for _, p := range s.guarded() {
		lead := s.leaderOf(p.Group)
		if lead == nil && s.followed(p) {
			continue // a leadership transfer, or a leader that is already listed as silent
		}
		holdsUp := func(id afloat.HostID) bool {
			r := s.reports[id]
			return !inHand(id) && r != nil && (r.Replicas.Draining || lead != nil && !s.givenUp(id, p.Group) && s.unreliable(lead, id) != "")
		}
		for _, id := range p.Hosts {
			if !restarted[id] || needed[id] {
				continue
			}
			err, others := s.spare(id, []Placement{p}), except(p.Hosts, id)
			passes := (slices.ContainsFunc(others, inHand) || s.awaitsAiling(id, p)) && !slices.ContainsFunc(others, holdsUp)
			if s.threat(claim.strays(), []Placement{p}) != nil || errors.Is(err, errLastMajority) || err != nil && !passes {
				needed[id] = true
			}
		}
	}
	return sortedKeys(needed)
}

// awaitsAiling reports whether a healthy host only has to wait for its persistently unhealthy (ailing) peers, which are
// rolled back before it.
func (s *survey) awaitsAiling(host afloat.HostID, p Placement) bool {
	return !s.givenUp(host, p.Group) && slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return s.ailing[replicaID{id, p.Group}] })
}

// keepsOnlyForExport reports whether a host has out-of-date replicas, and keeps the files of a former backend that may
// have more of their data, but that no rollback can bring back.
func (r *Report) keepsOnlyForExport() bool {
	kept := r.Storage.Kept
	return len(kept) > 0 && kept[len(kept)-1].Stale && r.Replicas.Stale > 0
}

// newerCopies warns against a forced recovery from stale replicas whose hosts may keep newer data in another backend.
// It returns at most one problem.
func (s *survey) newerCopies() []string {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return !s.reports[id].keepsOnlyForExport() })
	if len(hosts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("stale, with a kept backend that may be newer, or older: %s; before you recover their groups, "+
		"stop those hosts, and save it with `afloat store export --kept`. It is newer only if the volume of the host's store was put back or came late", listed("host", hosts))}
}

// takenUpStale returns the hosts that have out-of-date replicas after `afloat store rollback`, and still keep the
// former primary backend from which those replicas could be restored. It also returns that backend's name.
func (s *survey) takenUpStale() (hosts []afloat.HostID, backend string) {
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id]; len(r.Storage.Kept) > 0 && r.Replicas.Stale > 0 && !r.keepsOnlyForExport() {
			hosts, backend = append(hosts, id), r.Storage.Kept[len(r.Storage.Kept)-1].Backend
		}
	}
	return hosts, backend
}
