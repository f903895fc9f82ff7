package afloattest_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/examples/upgrade"
)

func TestTheExamplePasses(t *testing.T) { rehearse(t) }

func TestAClusterInMemoryRunsOnTheFakeClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := afloattest.StartInMemory(t, 3, afloattest.Build{Kinds: []afloat.Kind{upgrade.Version2}})
		c.Create(1, "account")
		first := c.Leader(1).Leader()
		c.Isolate(first)
		time.Sleep(time.Minute)
		if err := upgrade.Deposit(c.Context(), c.Leader(1), 100); err != nil {
			t.Fatal(err)
		}
		c.Heal()
		c.WaitHealthy(1, c.IDs()...)
		if balance, err := c.Host(first).Group(1).Read(c.Context(), nil); string(balance) != "100" {
			t.Fatalf("the balance is %s, %v", balance, err)
		}
	})
}
