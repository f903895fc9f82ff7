package fleet

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// afterReboots returns what status says of seven hosts, of which the first five have rebooted. Group 2 lacks host 5.
func afterReboots(change func(*Report)) (GroupSummary, string) {
	dir := Cluster{Hosts: hostsIn(7, 5), Groups: 2}.draft().next()
	dir.Own.Hosts, dir.Groups[0].Hosts, dir.Groups[1].Hosts = []afloat.HostID{1, 2, 3}, []afloat.HostID{1, 2, 3, 4, 5}, []afloat.HostID{1, 2, 3}
	s := newSurvey(dir)
	for id := afloat.HostID(1); id <= 7; id++ {
		r := &Report{HostStatus: afloat.HostStatus{ID: id, Accepted: true, AwaitsAnswers: id <= 5}}
		for _, p := range dir.HeldBy(id) {
			r.Adrift = append(r.Adrift, Replica{Group: p.Group, Standing: standingUnproven, Voters: p.Hosts})
		}
		change(r)
		s.add(r)
	}
	sum := s.summary()
	return sum, strings.Join(s.problems(sum), "\n")
}

func TestStatusAdvisesNoVouchingForThePeersOfAnOldCopy(t *testing.T) {
	sum, said := afterReboots(func(r *Report) {
		if r.ID == 5 {
			r.OldDisk, r.Accepted, r.Adrift[0].Standing = true, false, standingStale
		}
	})
	if len(sum.VouchFor) > 0 || strings.Contains(said, "host vouch") || !strings.Contains(said, "do not vouch, since the disk of host 5") {
		t.Errorf("a vouching is advised for hosts %v, and status says\n%s", sum.VouchFor, said)
	}
}

func TestStatusAdvisesAcceptingNewStoresWhereThatIsEnough(t *testing.T) {
	_, said := afterReboots(func(r *Report) { r.Accepted = r.ID <= 5 })
	if strings.Contains(said, "host vouch") || !strings.Contains(said, "`afloat host accept --host 6,7`") {
		t.Errorf("status says\n%s", said)
	}
}
