package runs

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// othersOf returns the hosts that host 1 knows in a fleet.
func othersOf(hosts int) (known []backend.HostID) {
	for id := 2; id <= hosts; id++ {
		known = append(known, backend.HostID(id))
	}
	return known
}

// mostSilent returns how many hosts may be silent for MeetsFences, if the others all give one answer; or -1.
func mostSilent(hosts int, a Answer) int {
	q := NewInquiry(Start{Host: 1, Store: 7, Known: othersOf(hosts), Roster: othersOf(hosts)})
	for _, host := range othersOf(hosts) {
		if q.Take(HostAnswer{host, a}); q.MeetsFences() {
			return len(q.Unanswered())
		}
	}
	return -1
}

// mostSilentSince is mostSilent for a copy since which some hosts have joined, and some of those that it knows have been retired.
// It counts only the silent hosts that are not retired.
func mostSilentSince(hosts, joined, retired int, knowsOfThat bool) int {
	const retiredEarlier = 9
	others := othersOf(hosts)
	q := NewInquiry(Start{Host: 1, Store: 7, Known: others, Roster: others, Retired: retiredEarlier})
	for _, host := range others[:retired] {
		if knowsOfThat {
			q.Drop(host)
		}
	}
	for i, host := range others[retired:] {
		if q.Take(HostAnswer{host, Answer{Hosts: hosts + retiredEarlier + joined}}); q.MeetsFences() {
			return len(others) - retired - i - 1
		}
	}
	return -1
}

// The fence has counted every newcomer, and every host that was retired after it.
func TestSomeHostThatHasNotedAFenceAnswersThoughHalfOfTheFleetIsRestored(t *testing.T) {
	for _, hosts := range []int{15, 16, 17, 18, 20, 39, 40, 41, 42, 79, 80, 81, 83, 120, 121, 150, 200, 201} {
		for change := range 8 * 8 * 2 {
			joined, retired := change%8, change/8%8
			silent := mostSilentSince(hosts, joined, retired, change >= 8*8)
			if silent <= 1 { // The rule for small fleets allows that much, and rests on no fence.
				continue
			}
			for goneBefore := range retired + 1 {
				for joinedBefore := range joined + 1 {
					noted := FenceSize(hosts+joinedBefore-goneBefore) - joinedBefore - (retired - goneBefore)
					if restoredOthers := hosts/2 - 1; noted-silent-restoredOthers < 1 {
						t.Errorf("of %d hosts, with %d joined and %d retired, %d have noted the fence, and %d may be silent", hosts, joined, retired, noted, silent)
					}
				}
			}
		}
	}
}

func TestALargeFleetDoesWithoutTwoInAHundredAndFencesWithoutAThird(t *testing.T) {
	for hosts := LargeFleet; hosts <= 2000; hosts++ {
		if MayBeSilent(hosts) < max(2, hosts/50) || hosts-1-FenceSize(hosts) < hosts/3 {
			t.Errorf("of %d hosts, %d may be silent, and a fence needs %d", hosts, MayBeSilent(hosts), FenceSize(hosts))
		}
	}
}

func TestASmallFleetNeverRestsOnFences(t *testing.T) {
	if got := mostSilent(LargeFleet-1, Answer{}); got != -1 {
		t.Errorf("it does with %d silent", got)
	}
}

func TestAHostThatHasLastHeardAnotherStoreIsAsGoodAsSilent(t *testing.T) {
	own, other := Point{Store: 7}, Point{Store: 8}
	if got := mostSilent(LargeFleet, Answer{Notes: []Point{other, own}}); got != 2 {
		t.Errorf("with the other store first, %d may be silent", got)
	}
	if got := mostSilent(LargeFleet, Answer{Notes: []Point{own, other}}); got != -1 {
		t.Errorf("with the other store last, %d may be silent", got)
	}
}

func TestAHostThatJoinsDisplacesAtMostOneKeeper(t *testing.T) {
	for hosts := 2; hosts < 300; hosts++ {
		after := Keepers(1, othersOf(hosts+1))
		if gone := slices.DeleteFunc(Keepers(1, othersOf(hosts)), func(id backend.HostID) bool { return slices.Contains(after, id) }); len(gone) > 1 {
			t.Errorf("host %d displaces %v", hosts+1, gone)
		}
	}
}

func TestOnlyOneMemberOfAHostsGroupsMayBeSilent(t *testing.T) {
	q := NewInquiry(Start{Host: 1, Store: 7, Known: othersOf(100), Roster: othersOf(100), Peers: map[backend.HostID]bool{2: true, 3: true}})
	for _, host := range othersOf(100)[2:] {
		q.Take(HostAnswer{host, Answer{}})
	}
	if q.MeetsFences() {
		t.Error("two may")
	}
	if q.Take(HostAnswer{2, Answer{}}); !q.MeetsFences() {
		t.Error("none may")
	}
}

// An old disk may know none of its keepers, so they must call it.
func TestMostOfAHostsKeepersHaveItAsAKeeper(t *testing.T) {
	for _, hosts := range []int{50, 150, 600} {
		all := append(othersOf(hosts), 1)
		keepers := map[backend.HostID][]backend.HostID{}
		for _, self := range all {
			keepers[self] = Keepers(self, without(all, []backend.HostID{self}))
		}
		for _, self := range all {
			if calling := countFunc(keepers[self], func(k backend.HostID) bool { return slices.Contains(keepers[k], self) }); calling < 2 {
				t.Errorf("among %d hosts, %d keepers call host %d", hosts, calling, self)
			}
		}
	}
}

// A start may be given more addresses than the store knew when it was copied.
func TestOnlyAsManyMayBeSilentAsTheRosterOnTheDiskAllows(t *testing.T) {
	for roster, want := range map[int]int{0: -1, 5: -1, 15: 2, 600: 17} {
		q, got := NewInquiry(Start{Host: 1, Store: 7, Known: othersOf(600), Roster: othersOf(roster)}), -1
		for _, host := range slices.Backward(othersOf(600)) {
			if q.Take(HostAnswer{host, Answer{}}); q.MeetsFences() && got < 0 {
				got = len(q.Unanswered())
			}
		}
		if got != want {
			t.Errorf("with a roster of %d, %d may be silent", roster, got)
		}
	}
}
