package upgrade_test

import (
	"context"
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/examples/upgrade"
)

func TestInterestIsPaidOnlyAfterTheUpgradeIsCommitted(t *testing.T) {
	before := afloattest.Build{Kinds: []afloat.Kind{upgrade.Version1}}
	after := afloattest.Build{Kinds: []afloat.Kind{upgrade.Version2}}
	expect := func(err, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	c := afloattest.Start(t, 3, before)
	c.Create(1, "account")

	// Roll forward, back and forward again. Each version restores the other's snapshots.
	for _, build := range []afloattest.Build{after, before, after} {
		for _, id := range c.IDs() {
			expect(c.Host(id).Group(1).Snapshot(c.Context()), nil)
			c.Restart(id, build)
			expect(upgrade.Deposit(c.Context(), c.Host(id).Group(1), 100), nil)
			expect(upgrade.PayInterest(c.Context(), c.Host(id).Group(1), 10), afloat.ErrLevel)
		}
	}

	// Commit. From here on there is no way back.
	expect(c.Lead(1, func(ctx context.Context, g *afloat.Group) error {
		return g.Upgrade(ctx, afloat.Level{Protocol: 1, App: 2})
	}), nil)
	c.Isolate(1)
	expect(upgrade.PayInterest(c.Context(), c.Leader(1), 10), nil)
	c.Heal()
	if balance, err := c.Host(1).Group(1).Read(c.Context(), nil); string(balance) != "990" {
		t.Fatalf("the balance is %s, %v", balance, err)
	}
	c.Stop(2)
	expect(c.Start(2, before), afloat.ErrStoreTooNew)
}
