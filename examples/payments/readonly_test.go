package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/kit"
)

func TestAReadOnlyReplicaShowsEachPaymentAndAnswersWithoutTheVoters(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 4, 1, 3)
	for _, h := range c.Hosts {
		c.start(h.ID, 0)
	}
	c.found()
	check(t, c.admin.Commit(c.ctx, fleet.Rollout{}))
	dir, err := c.admin.Directory(c.ctx)
	check(t, err)
	reader := c.Hosts[slices.IndexFunc(c.Hosts, func(h fleet.Host) bool { return !dir.Groups[0].Has(h.ID) })]
	check(t, c.admin.AddReadOnly(c.ctx, reader.ID, nil, nil))
	client, err := kit.Dial(c.ctx, c.Cluster)
	check(t, err)

	var at kit.Position
	expect := func(cents int64) {
		t.Helper()
		a, seen, err := balance.Peek(c.ctx, client, mint, at, struct{}{})
		if check(t, err); a.Cents != cents || seen.Group != at.Group || seen.Index < at.Index {
			t.Fatalf("a peek at %+v saw %d cents at %+v, want %d", at, a.Cents, seen, cents)
		}
		at = seen
	}
	const payments = 50
	for i := range int64(payments) {
		_, at, err = transfer.DoWithPosition(c.ctx, client, mint, fmt.Sprint(i), Payment{To: "ada", Cents: 1})
		check(t, err)
		expect(-i - 1)
	}
	for _, id := range dir.Groups[0].Hosts {
		c.kill(id)
	}
	expect(-payments)
}
