package fleet

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// A slip in a zone's name makes one more zone, and groups then get a majority in the real one. So a name that is only another spelling of
// a zone in use is refused: in a cluster file, at a join, and when a host changes its zone. The directory does not check it, since builds must agree on its commands.

// foldZone keeps what tells real zones apart: letters without their case, digits, and where one number ends and the next begins.
func foldZone(name string) string {
	var folded strings.Builder
	var last rune
	parted := false
	for _, r := range strings.ToLower(name) {
		if !unicode.IsLetter(r) && !unicode.IsDigit(r) {
			parted = true
			continue
		}
		if parted && unicode.IsDigit(last) && unicode.IsDigit(r) {
			folded.WriteByte('-')
		}
		folded.WriteRune(r)
		last, parted = r, false
	}
	return folded.String()
}

// checkZoneAmong returns an error if a host's zone is new among some hosts, and is missing or another spelling of one of theirs.
// An entry without a Raft address only tells an operator's commands where to call, and needs no zone.
func (h Host) checkZoneAmong(hosts []Host) error {
	isPeer := func(other Host) bool { return other.ID != h.ID && other.Raft != "" }
	if h.Raft == "" || slices.ContainsFunc(hosts, func(other Host) bool { return isPeer(other) && other.Zone == h.Zone }) {
		return nil
	}
	for _, other := range hosts {
		switch {
		case !isPeer(other):
		case h.Zone == "":
			return fmt.Errorf("host %d has no zone, and host %d is in zone %q; give every host its zone", h.ID, other.ID, other.Zone)
		case foldZone(h.Zone) == foldZone(other.Zone):
			return fmt.Errorf("host %d is in zone %q, and host %d in zone %q, which would count as two; spell them alike", h.ID, h.Zone, other.ID, other.Zone)
		}
	}
	return nil
}

// checkZoneNames checks the first host of each zone against those of the other zones. It returns the index of the one at fault.
func checkZoneNames(hosts []Host) (int, error) {
	var firsts []Host
	for i, h := range hosts {
		if h.Raft == "" || slices.ContainsFunc(firsts, func(first Host) bool { return first.Zone == h.Zone }) {
			continue
		}
		if len(firsts) > 0 && firsts[0].Zone == "" {
			return slices.Index(hosts, firsts[0]), firsts[0].checkZoneAmong([]Host{h})
		}
		if err := h.checkZoneAmong(firsts); err != nil {
			return i, err
		}
		firsts = append(firsts, h)
	}
	return 0, nil
}

// checkOwnZone refuses the zone that this host was given, if it would join the fleet with that, or change to it.
func (a *Agent) checkOwnZone(dir *Directory) error {
	if listed, isMember := dir.Host(a.self.ID); isMember && listed.Zone == a.self.Zone {
		return nil
	}
	if err := (Host{ID: a.self.ID, Zone: a.self.Zone}).checkSpelling(); err != nil {
		return final(err)
	}
	if err := a.self.checkZoneAmong(dir.Hosts); err != nil {
		return final(err)
	}
	return nil
}

// zoneNameNotices names a slip that a fleet has from an earlier build.
func (s *survey) zoneNameNotices() []string {
	if _, err := checkZoneNames(s.dir.Hosts); err != nil {
		return []string{err.Error() + ", and restart that host"}
	}
	return nil
}
