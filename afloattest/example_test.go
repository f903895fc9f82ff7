package afloattest_test

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/examples/upgrade"
)

// rehearse is the body of a test: one host is upgraded, and another loses its disk.
func rehearse(t *testing.T) {
	before := afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: []afloat.Kind{upgrade.Version1}}
	after := afloattest.Build{Kinds: []afloat.Kind{upgrade.Version2}}
	c := afloattest.Start(t, 3, before)
	c.Create(1, "account")
	if err := upgrade.Deposit(c.Context(), c.Leader(1), 100); err != nil {
		t.Fatal(err)
	}

	c.Restart(1, after)
	c.Kill(2)
	c.Wipe(2)
	if err := c.Start(2, before); err != nil {
		t.Fatal(err)
	}
	c.WaitHealthy(1, 2)

	if balance, err := c.Host(2).Group(1).Read(c.Context(), nil); string(balance) != "100" {
		t.Fatalf("the balance is %s, %v", balance, err)
	}
}

// A cluster needs a test to belong to, so give rehearse to t.Run, or name it as a test.
func Example() { _ = rehearse }
