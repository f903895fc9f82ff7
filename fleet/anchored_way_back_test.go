package fleet

import (
	"errors"
	"strings"
	"testing"
)

func TestAnAnchoredHostIsNotTakenBackToABuildWithoutAnchors(t *testing.T) {
	for build, barred := range map[string]bool{"v1/93481c6": true, "93481c6": true, "v1/1234567": false} {
		s := soundFleet()
		s.dir.Rollout = &Ends{From: Goal{"v1", "flat"}.withBuild(build), To: Goal{"v2", "pebble"}}
		for _, r := range s.reports {
			r.Directory, r.Accepted, r.Storage.Mirror, r.Storage.MirrorAttached = 1, true, "flat", true
		}
		s.reports[2].Anchored = true
		way := s.wayBack()
		if (way.State == WayBackBlocked) != barred || strings.Contains(strings.Join(way.Needs, "; "), "anchored store on host 2") != barred {
			t.Errorf("the way back to %s is %+v", build, way)
		}
		if err := (course{action: actionBack, ends: s.dir.Rollout}).standIn(s.dir, s.reports[2]); errors.Is(err, errAnchored) != barred {
			t.Errorf("of going back to %s, the driver says: %v", build, err)
		}
	}
}
