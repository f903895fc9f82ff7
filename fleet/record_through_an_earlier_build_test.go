//go:build known_failures

package fleet

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 4 stands for one on a build from before the record of recoveries, which hands on the directory's version without it.
// Hosts 5 and 6 start while only that answers, and then take no other copy until the version changes. See journal/fleet-3-given-up-hosts.md.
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
