package main

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/route"
)

func TestTheFeeIsRehearsedCommittedAndTurnedOnAndOff(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 3, 4, 3)
	afloat := c.buildTool().succeeds
	for _, h := range c.Hosts {
		c.start(h.ID, 0)
	}
	client, k := c.found(), c.hireClerks()
	afloat(`next  sends credit to "fees": 1`, "rollout", "rehearse")
	afloat("Rehearsed payments from level 1 to 2", "rollout", "commit", "--yes")
	k.dismiss()

	var charged int64
	payAll := func(round string, slots route.Slot) {
		t.Helper()
		for i := range 20 {
			payer := fmt.Sprint("payer-", i)
			c.insist(http.MethodPut, fmt.Sprint(mint, "/transfers/", round, i), Payment{To: payer, Cents: 10})
			c.await("the payer has its money", func() bool {
				_, a := c.insist(http.MethodGet, payer, Payment{})
				return a.Cents == 10
			})
			if c.insist(http.MethodPut, payer+"/transfers/"+round, Payment{To: "shop", Cents: 10}); route.SlotOf(payer) < slots {
				charged += feeCents
			}
		}
		c.await("every message has arrived", func() bool {
			n, err := client.Undelivered(c.ctx)
			return err == nil && n == 0
		})
		if _, a := c.insist(http.MethodGet, fees, Payment{}); a.Cents != charged {
			t.Fatalf("after the round %q the fees are %d, want %d", round, a.Cents, charged)
		}
	}
	payAll("committed", 0)
	afloat("on for 50% of the slots", "switch", "fee", "--slots", "50%")
	c.kill(1)
	c.start(1, 0)
	payAll("half", route.Slots/2)
	c.awaitHealthy()
	c.kill(2)
	afloat("is off", "switch", "fee", "--off")
	payAll("off", 0)
	afloat("fee: off", "switch")
}
