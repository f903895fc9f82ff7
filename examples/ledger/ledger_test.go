package main

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestTheBooksBalanceThroughoutALiveUpgrade(t *testing.T) {
	c := startCluster(t, replicas+1)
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
	c.crash(3) // it comes back with its store, and no books
	lost, err := filepath.Glob(c.data(3) + "/book-*")
	check(t, err)
	for _, file := range lost {
		check(t, os.Remove(file))
	}
	c.start(3)
	c.awaitHealthy()
	c.crash(2) // it comes back with nothing
	check(t, os.RemoveAll(c.data(2)))
	c.start(2)
	c.awaitHealthy()
	c.afloat("host", "accept", "--host", "2")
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

func TestBooksAreAddedToARunningFleet(t *testing.T) {
	c := startCluster(t, replicas+1)
	clerks := c.hireClerks()
	const added = books + 2
	c.afloat("group", "add", "--total", fmt.Sprint(added))
	clerks.work()
	for _, h := range c.Hosts {
		c.eventually(func() bool { // each host learns of it in its own time
			status, _ := c.insist(h.ID, http.MethodGet, fmt.Sprint("/books/", added), nil)
			return status == http.StatusOK
		})
	}
	clerks.book(added, "first", Entry{Debit: "ada", Credit: "bob", Cents: 5})
	c.afloat("group", "checksum", "--group", "1")
	clerks.dismiss()
	for book, want := range clerks.books {
		if got := c.accounts(c.anyHost(), book); !maps.Equal(got, want) {
			t.Errorf("book %d is\n%v\nbut what was acknowledged comes to\n%v", book, got, want)
		}
	}
}
