//go:build known_failures

package main

import (
	"net/http"
	"testing"
)

// JSON turns every byte that is not UTF-8 into U+FFFD, so ids in Latin-1, or binary ones, fall together. To refuse them passes.
func TestTwoTransfersWithDifferentIDsAreNotTakenForOne(t *testing.T) {
	c := startCluster(t, replicas)
	var acknowledged int64
	for _, id := range []string{"rent-m%FCller", "rent-m%F6ller"} {
		if status, _ := c.insist(1, http.MethodPut, "/books/1/transfer/"+id, Entry{Debit: "ada", Credit: "bob", Cents: 100}); status == http.StatusNoContent {
			acknowledged += 100
		}
	}
	if got := c.accounts(1, 1)["bob"].Credits; got != acknowledged {
		t.Errorf("transfers of %d cents were acknowledged, and %d were booked", acknowledged, got)
	}
}
