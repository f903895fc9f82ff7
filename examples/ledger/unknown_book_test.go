package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// A host's copy of the directory may be from before the book was added.
func TestABookIsCalledUnknownOnlyIfTheDirectoryConfirmsIt(t *testing.T) {
	c := startCluster(t, replicas)
	if status, body := c.insist(1, http.MethodGet, "/books/5", nil); status != http.StatusNotFound {
		t.Errorf("a book that does not exist gets %d %s", status, body)
	}
	c.crash(2)
	c.crash(3)
	resp, err := http.Get("http://" + c.Hosts[0].Client + "/books/5")
	check(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a host that is alone answers %d", resp.StatusCode)
	}
}

func TestATransferThatNamesOneAccountIsRefused(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", strings.NewReader(`{"debt":"ada","credit":"bob","cents":5}`))
	r.SetPathValue("verb", "transfer")
	r.SetPathValue("id", "1")
	if command(w, r, nil); w.Code != http.StatusBadRequest {
		t.Errorf("it got %d", w.Code)
	}
}
