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
	q := NewInquiry(1, 7, othersOf(hosts), nil)
	for _, host := range othersOf(hosts) {
		if q.Take(host, a); q.MeetsFences() {
			return len(q.Unanswered())
		}
	}
	return -1
}

// The copy knows some hosts, and the fleet has grown by the time of the fence, which has counted every newcomer.
func TestSomeHostThatHasNotedAFenceAnswersThoughHalfOfTheFleetIsRestored(t *testing.T) {
	for hosts := LargeFleet; hosts <= 640; hosts += 1 + hosts/50 {
		for grown := range 20 {
			silent, noted := mostSilent(hosts, Answer{Hosts: hosts + grown}), FenceSize(hosts+grown)-grown
			if restoredOthers := hosts/2 - 1; silent >= 0 && noted-silent-restoredOthers < 1 {
				t.Errorf("of %d hosts that have grown by %d, %d have noted the fence, and %d may be silent", hosts, grown, noted, silent)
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
	q := NewInquiry(1, 7, othersOf(100), map[backend.HostID]bool{2: true, 3: true})
	for _, host := range othersOf(100)[2:] {
		q.Take(host, Answer{})
	}
	if q.MeetsFences() {
		t.Error("two may")
	}
	if q.Take(2, Answer{}); !q.MeetsFences() {
		t.Error("none may")
	}
}
