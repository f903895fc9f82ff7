package fleet

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAskingWhoLeadsCostsNoMoreInALargerFleetAndNeedsNoDirectory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 9, 9, 3, "v1")
		c := f.newClient(ClientOptions{})
		dir, err := c.Directory(f.ctx)
		f.must(err)
		var requests atomic.Int32
		attachCord(c).after = func(*http.Request) { requests.Add(1) }
		awaitTrueLeader := func(p Placement) {
			f.must(retry(f.ctx, forever, func() error {
				requests.Store(0)
				if a := f.agent(c.Leaders(f.ctx)[p.Group]); a == nil || a.Host().Group(p.Group).Leader() != a.Self().ID {
					return errors.New("not the leader")
				}
				return nil
			}))
		}
		for _, p := range dir.Groups {
			if awaitTrueLeader(p); int(requests.Load()) > len(dir.Own.Hosts) {
				t.Fatalf("%d requests, in a fleet whose directory has %d replicas", requests.Load(), len(dir.Own.Hosts))
			}
		}

		f.stop(dir.Own.Hosts...)
		served := 0
		for _, p := range dir.Groups {
			if len(except(p.Hosts, dir.Own.Hosts...)) >= 2 {
				awaitTrueLeader(p)
				served++
			}
		}
		if served == 0 {
			t.Fatal("no group has outlived the directory")
		}
	})
}
