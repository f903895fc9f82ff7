package main

import (
	"maps"
	"net/http"
	"os"
	"testing"
)

func TestTheBooksBalanceThroughoutALiveUpgrade(t *testing.T) {
	c := startCluster(t)
	clerks := c.hireClerks()
	reverse := func(want int) {
		t.Helper()
		clerks.work()
		for _, h := range c.Hosts {
			if status, body := c.insist(h.ID, http.MethodPut, "/books/1/reverse/mistake", nil); status != want {
				t.Fatalf("host %d answers a reversal with %d %s, want %d", h.ID, status, body, want)
			}
		}
	}
	mistake := Entry{Debit: "ada", Credit: "bob", Cents: 1_000_000}
	clerks.book(1, "mistake", mistake)
	reverse(http.StatusNotImplemented)

	c.afloat("rollout", "forward", "--to-release", "v2")
	c.expectRelease("v2")
	reverse(http.StatusNotImplemented)
	c.afloat("rollout", "back")
	c.expectRelease("v1")

	c.crash(1) // it comes back on its own books
	c.start(1)
	c.awaitHealthy()
	c.crash(2) // it comes back with nothing
	check(t, os.RemoveAll(c.data(2)))
	c.start(2)
	c.awaitHealthy()
	clerks.work()

	c.afloat("rollout", "forward")
	c.afloat("rollout", "commit", "--yes")
	c.expectRelease("v2")
	reverse(http.StatusNoContent)
	clerks.note(1, Entry{Debit: mistake.Credit, Credit: mistake.Debit, Cents: mistake.Cents})

	clerks.dismiss()
	for book, want := range clerks.books {
		for _, h := range c.Hosts {
			if got := c.accounts(h.ID, book); !maps.Equal(got, want) {
				t.Errorf("host %d has book %d as\n%v\nbut what was acknowledged comes to\n%v", h.ID, book, got, want)
			}
		}
	}
}
