package fleet

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 4 stands for one on a build from before the record of recoveries, which hands on the directory's version without it.
// Hosts 5 and 6 start while only that answers, and must take the same version again from a host that has the record.
func TestHostsThatWereGivenUpHearOfItThoughAnEarlierBuildHasShownThemTheSameVersion(t *testing.T) {
	f := startRecovered(t, func(f *testFleet) { f.secure() })
	dir, err := f.Directory(f.ctx)
	f.must(err)
	stripped := *dir
	stripped.Recoveries = nil
	f.stop(1, 2, 3, 4)
	f.impersonate(4, func(*http.Request) (any, error) { return &stripped, nil })
	for _, id := range []afloat.HostID{5, 6, 1, 2, 3} {
		f.must(f.start(id, "v1"))
	}
	f.must(retry(f.ctx, longPoll+5*time.Second, func() error {
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		if _, err := f.agent(5).Host().Group(1).Read(ctx, nil); err == nil {
			return errors.New("host 5 reaches the directory, and serves the history that was given up")
		}
		return nil
	}))
}

// The later version comes from a host on an earlier build, or from a replica of the directory that has been on one.
func TestAHostKeepsTheRecordOfARecoveryThatALaterVersionLacks(t *testing.T) {
	f := startRecovered(t, func(*testFleet) {})
	f.must(f.start(5, "v1"))
	stripped := f.agent(5).Directory().next()
	stripped.Recoveries = nil
	f.agent(5).offerOurs(stripped)
	f.must(retry(f.ctx, forever, func() error {
		if f.agent(5).Directory().Version < stripped.Version {
			return errAgain
		}
		return nil
	}))
	f.stop(1, 2, 3, 4, 5)
	f.must(f.start(5, "v1"))
	f.expectStopped(5)
}

func TestCopiesThatAreMergedHaveTheLaterVersionAndTheFullerRecord(t *testing.T) {
	type list = []afloat.Incarnation
	for _, c := range []struct{ earlier, later, want list }{
		{list{1, 2}, nil, list{1, 2}},
		{list{1, 2}, list{1}, list{1, 2}},
		{list{1, 2}, list{2}, list{1, 2}},
		{list{1}, list{1, 2}, list{1, 2}},
		{list{1, 2}, list{3}, list{3}},       // which is the one that counts
		{list{1, 2}, list{2, 1}, list{2, 1}}, // 1 was drawn again
	} {
		earlier := &Directory{Version: 1, Recoveries: afloat.Recoveries{1: c.earlier}}
		later := &Directory{Version: 2, Recoveries: afloat.Recoveries{1: c.later}}
		for _, got := range []*Directory{earlier.merge(later), later.merge(earlier)} {
			if got.Version != 2 || !slices.Equal(got.Recoveries[1], c.want) || !slices.Equal(later.Recoveries[1], c.later) {
				t.Errorf("%v gives version %d with %v", c, got.Version, got.Recoveries)
			}
		}
	}
}
