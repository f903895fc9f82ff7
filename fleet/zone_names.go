package fleet

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// A typo in a zone's name creates an extra zone, and groups may then get a majority of their voters in one real zone.
// So a name that is only another spelling of an existing zone is refused: in a cluster file, at a join, and when a host
// changes its zone. The fleet directory's state machine does not check this, since all builds must accept the same
// commands.

// foldZone normalizes a zone's name, so that different spellings compare equal. It keeps only the letters, in lower
// case, the digits, and the boundaries between numbers.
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

// checkZoneAmong returns an error if no other host is in h's zone, and that zone is empty or another spelling of one of
// theirs. An entry without a Raft address only tells an operator's commands where to call, and needs no zone.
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

// checkZoneNames checks the first host of each zone against those of the other zones. With an error, it returns the
// index of the host at fault.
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

// checkOwnZone checks the spelling of this host's zone, if the host is about to join the fleet or change its zone.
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

// zoneNameNotices reports a misspelled zone that an earlier build has let into the fleet directory.
func (s *survey) zoneNameNotices() []string {
	if _, err := checkZoneNames(s.dir.Hosts); err != nil {
		return []string{err.Error() + ", and restart that host"}
	}
	return nil
}
