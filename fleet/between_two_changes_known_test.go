//go:build known_failures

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

// Before the commit a swap is two changes. The driver and the new host both die between them. See journal/fleet-9-a-vote-too-early.md.
func TestAGroupDoesNotNeedItsNewHostThoughARepairIsKilledBetweenTwoChanges(t *testing.T) {
	f := startWithSpare(t)
	f.stop(3)
	c := f.newClient(ClientOptions{})
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if st, err := f.leaderOf(r.Context(), 1, []afloat.HostID{1, 2}); err == nil && slices.Contains(briefly(&st).Voters, 4) {
			return nil, final(errors.New("killed"))
		}
		return send()
	}}
	plan, err := c.PlanRepair(f.ctx, nil)
	f.must(err)
	_ = c.Repair(f.ctx, plan, nil)
	f.stop(4)
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
	defer cancel()
	f.must(retry(ctx, forever, func() error { _, err := f.agent(1).Host().Group(1).Propose(ctx, []byte("+")); return err }))
}
