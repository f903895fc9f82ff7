//go:build known_failures

package fleet

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 3 answers when its replacement begins, and dies before host 4 has its copy. So host 4 votes first, and the driver and that host
// both die before host 3 is removed. See journal/fleet-9-a-vote-too-early.md.
func TestAGroupDoesNotNeedItsNewHostThoughTheOldOneDiedDuringTheMove(t *testing.T) {
	f := startWithSpare(t)
	leader := func() (Replica, error) {
		st, err := f.leaderOf(f.ctx, 1, []afloat.HostID{1, 2})
		return briefly(&st), err
	}
	die := sync.OnceValue(func() error {
		f.stop(3)
		return retry(f.ctx, forever, func() error {
			if lead, err := leader(); err != nil || !slices.Equal(lead.Unhealthy, []afloat.HostID{3}) {
				return errors.New("host 3 is not missed yet")
			}
			return nil
		})
	})
	c := f.newClient(ClientOptions{})
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if r.URL.Path == "/v1/group/change" {
			if err := die(); err != nil {
				return nil, err
			}
		}
		if lead, err := leader(); err == nil && slices.Contains(lead.Voters, 4) {
			return nil, final(errors.New("killed"))
		}
		return send()
	}}
	f.mustFail(c.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil), nil, "killed")
	f.stop(4)
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
	defer cancel()
	if err := retry(ctx, forever, func() error { _, err := f.agent(1).Host().Group(1).Propose(ctx, []byte("+")); return err }); err != nil {
		t.Fatalf("hosts 1 and 2 served group 1 without host 3, and are both up, but it takes no write: %v", err)
	}
}
