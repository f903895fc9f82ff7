package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestTheWayBackTo93481c62IsNarrowedByWhatItCannotStartWith(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.secure()
		f.programs, f.tellsNames = map[string]installed{"v1": {release: "v1", build: "93481c6"}, "v2": {release: "v2", build: "abcdef0"}}, true
		f.options[2] = Options{Cluster: f.file, NewFlags: true}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		path := filepath.Join(HostCerts(f.file.Certs, 3), "tls.crt")
		text, err := os.ReadFile(path)
		f.must(errors.Join(err, os.WriteFile(path, append([]byte("\ufeff"), text...), 0o600)))
		if way := f.awaitHealth().WayBack; way.State != WayBackNarrowed {
			t.Errorf("the way back is %v", way)
		}
		for id, why := range map[afloat.HostID]string{2: "without those flags", 3: "byte order mark"} {
			f.mustFail(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{id}}), ErrRefused, why)
		}
	})
}

func TestALeaderIsNotSafeToStopIfNoOtherVoterCanTryItsLinks(t *testing.T) {
	t.Parallel()
	s := newSurvey(Cluster{Hosts: hostsIn(3, 3), Groups: 1, Replicas: 3}.draft().next())
	for id := range afloat.HostID(3) {
		s.reports[id+1] = &Report{}
	}
	s.leads[1] = &Replica{Group: 1, Leader: 1, Voters: []afloat.HostID{1, 2, 3}}
	mustFail(t, s.checkLinksSeen(1), nil, "host drain --host 1")
	follower := s.checkLinksSeen(2)
	s.reports[3].Self.ID = 3
	if err := errors.Join(follower, s.checkLinksSeen(1)); err != nil {
		t.Error(err)
	}
}

func TestTheWayBackTo4e5f285dIsNarrowedByFlagsThatItLacks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.programs, f.tellsNames = map[string]installed{"v1": {release: "v1", build: "4e5f285"}, "v2": {release: "v2", build: "abcdef0"}}, true
		f.options[2] = Options{Cluster: f.file, NewerFlags: true}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		if way := f.awaitHealth().WayBack; way.State != WayBackNarrowed {
			t.Errorf("the way back is %v", way)
		}
		f.mustFail(f.Back(f.ctx, Rollout{Hosts: []afloat.HostID{2}}), ErrRefused, "without those flags")
	})
}
