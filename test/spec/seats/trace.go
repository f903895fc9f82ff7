package main

import (
	"fmt"
	"strings"
)

// shrink drops the steps of a failing schedule that it can do without.
func (m *model) shrink(trace []action, v verdict) []action {
	for again := true; again; {
		again = false
		for i := len(trace) - 1; i >= 0; i-- {
			s, shorter := m.start(), []action(nil)
			for k, a := range trace {
				if k != i && s.broken == holds && m.try(&s, a) {
					shorter = append(shorter, a)
				}
			}
			if m.check(&s) == v {
				trace, again, i = shorter, true, min(i, len(shorter))
			}
		}
	}
	return trace
}

func (s set) String() (letters string) {
	for h := range uint8(maxHosts) {
		if s.has(h) {
			letters += string(rune('A' + h))
		}
	}
	return "{" + letters + "}"
}

// name calls the first stores A0, B1 and so on: the host's letter, and the store's number.
func (s *state) name(i uint8) string { return fmt.Sprintf("%c%d", 'A'+s.stores[i].host, i) }

// narrate tells a schedule, a line for each step.
func (m *model) narrate(trace []action) string {
	var story strings.Builder
	s, leaders := m.start(), []string{"A0"}
	for _, a := range trace {
		before := s
		m.apply(&s, a)
		if a.kind == doStand {
			leaders = append(leaders, s.name(a.i))
		}
		story.WriteString("    " + s.tell(a, leaders) + [...]string{"", "; the reply is lost", "; the reply is late"}[min(a.fate, held)])
		for c := range s.nCampaigns {
			if was, is := before.campaigns[c], s.campaigns[c]; is.won && !was.won {
				fmt.Fprintf(&story, "; %s WINS", leaders[c])
			} else if is.commit > was.commit {
				fmt.Fprintf(&story, "; %s COMMITS %d", leaders[c], is.commit)
			}
		}
		story.WriteString("\n")
	}
	if v, on := m.unbounded().checkRecover(&s, nil, 0); m.recover && v != holds {
		for _, i := range on {
			fmt.Fprintf(&story, "    %s survives, with a log up to entry %d\n", s.name(i), s.stores[i].last)
		}
	}
	return story.String()
}

// tell describes the action that has just been taken.
func (s *state) tell(a action, leaders []string) string {
	who, by, e := s.name(a.i), leaders[a.c], &s.entries[s.nEntries]
	appends := fmt.Sprintf("%s appends entry %d", by, s.nEntries)
	switch a.kind {
	case doStand:
		return fmt.Sprintf("%s campaigns for term %d", who, a.x)
	case doVote:
		return who + " votes for " + by
	case doAppend:
		return fmt.Sprintf("%s takes the log of %s up to entry %d", who, by, a.x)
	case doLearn:
		return fmt.Sprintf("%s takes the log of %s up to entry %d, and learns what is committed", who, by, a.x)
	case doInstall:
		return who + " installs the snapshot of " + by
	case doDeliver:
		return fmt.Sprintf("a late reply of %s reaches %s", s.name(s.held[a.x].id), leaders[s.held[a.x].campaign])
	case doDrop:
		return who + " cuts what " + by + " has taken back"
	case doRead:
		return "a read arrives at " + by
	case doTakeBack:
		return fmt.Sprintf("%s steps down, and takes back entry %d", by, a.x)
	case doWrite:
		return appends + ", a write"
	case doRejoin, doReseat:
		return fmt.Sprintf("%s, a Rejoin for %s (boot %d, seat %d)", appends, s.name(e.id), e.boot, e.seat)
	case doRevoke:
		return fmt.Sprintf("%s, which takes the acceptance from host %c", appends, 'A'+a.x)
	case doConfirm:
		return fmt.Sprintf("%s, an Accept for host %c", appends, 'A'+a.x)
	case doAdd, doDismiss, doDemote, doReplace, doLeave:
		return fmt.Sprintf("%s: members %v, voters %v and %v", appends, e.members, e.before, e.after)
	case doVouch:
		return fmt.Sprintf("%s is vouched for, and shows entry %d as its proof", who, s.stores[a.i].proof)
	case doEmpty:
		return s.name(s.nStores-1) + " is a new store"
	case doLower:
		return s.name(s.nStores-1) + " is a stale copy of " + who
	case doWake:
		return who + map[bool]string{false: " starts, without a mark", true: " starts with its mark"}[s.stores[a.i].marked]
	case doCopy:
		if a.x == toVolume {
			return who + " moves to a volume, and leaves " + s.name(s.nStores-1) + " beneath it"
		}
		if a.x == 1 {
			return who + " moves to another machine, and leaves behind " + s.name(s.nStores-1) + " with its mark"
		}
		return s.name(s.nStores-1) + " is a byte copy of " + who
	}
	return who + map[uint8]string{
		doReboot: " reboots", doCrash: " restarts with its mark", doRelease: " may start, since the group is whole", doRetire: " is the only copy left",
		doCompact: " takes a snapshot", doDelete: " deletes its replica", doAccept: " is accepted",
	}[a.kind]
}
