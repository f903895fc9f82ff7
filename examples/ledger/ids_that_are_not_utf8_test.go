package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestARequestThatCannotBeBookedAsItWasSentIsRefused(t *testing.T) {
	const entry = `{"debit":"ada","credit":"bob","cents":1}`
	for _, tc := range []struct{ id, body string }{
		{"m\xfcller", entry},
		{"1", strings.Replace(entry, "ada", "m\xfcller", 1)},
		{"1", strings.Replace(entry, "bob", `\ud800`, 1)},
		{"1", entry + entry},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", strings.NewReader(tc.body))
		r.SetPathValue("verb", "transfer")
		r.SetPathValue("id", tc.id)
		if command(w, r, nil); w.Code != http.StatusBadRequest {
			t.Errorf("the id %q with the body %q got %d", tc.id, tc.body, w.Code)
		}
	}
}
